package storage

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/keyspace"
)

// Under the race detector this also shows that an estimate shares nothing with Pebble's own work on its tables.
func TestDiskUsageIsEstimatedBesideFlushes(t *testing.T) {
	s, done := newWhole(t, vfs.NewMem()).store, make(chan struct{})
	from, end := []byte{keyspace.KindBlock}, []byte{keyspace.KindBlock + 1}
	var estimating sync.WaitGroup
	for range 2 {
		estimating.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					must(s.db.Usage(from, end))
				}
			}
		})
	}
	const tables, valueBytes = 100, 10_000
	for i := range tables {
		check(t, s.db.Set([]byte{keyspace.KindBlock, byte(i)}, make([]byte, valueBytes), nil))
		check(t, s.db.Compact(t.Context(), from, end, false))
	}
	close(done)
	estimating.Wait()
	if all, none := must(s.db.Usage(from, end)), must(s.db.Usage([]byte{keyspace.KindRow}, from)); all < tables*valueBytes || all > 2*tables*valueBytes || none != 0 {
		t.Errorf("the blocks take %d bytes, and the rows %d", all, none)
	}
}
