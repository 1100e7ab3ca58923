package disk

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/keyspace"
)

// The tests of this file pin what the package needs of Pebble, and Pebble does not promise.

func TestATableThatIsCutShortCountsAsDamage(t *testing.T) {
	options := Options{FS: vfs.Default, Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	d := must(Open(options))
	batch := d.NewBatch()
	Set(batch, rowKey(liveName), []byte(liveName))
	check(t, errors.Join(d.Commit(batch, pebble.Sync), d.Settle()))
	d.StopUpkeep()
	check(t, d.Close())
	check(t, os.Truncate(must(filepath.Glob(filepath.Join(options.Dir, "pebble", "*.sst")))[0], 1))
	if _, err := Open(options); !errors.Is(err, ErrDamaged) {
		t.Errorf("opening it gave %v", err)
	}
}

func TestManifestsAreRenewedByAddingTables(t *testing.T) {
	d := withDeletedRow(t, vfs.NewMem(), 0)
	before := d.manifests.Load()
	check(t, d.renewManifest(t.Context()))
	if started := d.manifests.Load() - before; started < 2 {
		t.Errorf("%d manifests were started", started)
	}
	d.StopUpkeep()
	check(t, d.Close())
}

func TestEveryCompactionThatWaitsGetsItsTurn(t *testing.T) {
	d := openIn(t, vfs.NewMem())
	var writers sync.WaitGroup
	for writer := range 8 {
		writers.Go(func() {
			for round := range 20 {
				batch, key := d.NewBatch(), rowKey(fmt.Sprint(writer, round))
				Set(batch, key, nil)
				if err := errors.Join(d.Commit(batch, pebble.NoSync), d.Compact(t.Context(), key, append(key, 0), false)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	if levels := must(d.SSTables(pebble.WithKeyRangeFilter([]byte{keyspace.KindRow}, []byte{keyspace.KindRow + 1}))); len(levels[0]) > 0 {
		t.Errorf("%d tables of rows were left uncompacted", len(levels[0]))
	}
	d.StopUpkeep()
	check(t, d.Close())
}
