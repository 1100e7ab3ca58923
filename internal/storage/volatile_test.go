package storage

import (
	"errors"
	"log/slog"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/keyspace"
)

// copyOf returns a copy of a range in a new volatile store.
func copyOf(t testing.TB, source *Range, fs vfs.FS, dir string) *Range {
	s := must(Open(Options{FS: fs, Dir: dir, Logger: slog.New(slog.DiscardHandler), Volatile: true}))
	t.Cleanup(func() { _ = s.Close() })
	return stage(t, source.Export(), s, 1, keyspace.Everything).Install(nil, nil, ignore).(*Range)
}

func TestACopyLeavesUnmigratedHistoryToTheVoters(t *testing.T) {
	const count = 2000
	source := newWhole(t, vfs.NewMem())
	appendReadings(source, 1, steady(deviceA, epoch, count))
	copied := copyOf(t, source, vfs.NewMem(), "copies")
	if _, err := countFrom(copied, 1, math.MinInt64); !errors.Is(err, scan.ErrHistoryMissing) {
		t.Errorf("a read of missing history gave %v", err)
	}
	expectCount(t, copied, 1, epoch+(count-100)*5*second, 100)
}
