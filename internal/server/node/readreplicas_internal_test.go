package node

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func TestCopiesGiveWayOnAFullDisk(t *testing.T) {
	disk, full := vfs.NewMem(), false
	copies := &copyStore{diskFull: func() bool { return full }, options: storage.Options{FS: disk, Dir: copiesName, Logger: slog.New(slog.DiscardHandler), Volatile: true}}
	staged, err := copies.Import(&topology.Range{ID: 3, Span: keys.Span{Start: keys.FirstDevice, End: keys.Max}})
	if err != nil || copies.Err() != nil {
		t.Fatal(err, copies.Err())
	}
	staged.Abort()
	if full = true; copies.Err() == nil {
		t.Error("the copies go on")
	}
	copies.Reset()
	if _, err := disk.Stat(copiesName); err == nil {
		t.Error("their files stay")
	}
	if full = false; copies.Err() != nil {
		t.Errorf("with room again: %v", copies.Err())
	}
}
