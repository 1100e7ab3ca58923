package storage

import (
	"math"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
)

// A command shows a column's fold before it hands the fold's blocks to the writer.
func TestHistoryFromAPeerInTheMiddleOfACommandIsWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 2000
		source, peer := newWhole(t, vfs.NewMem()), newWhole(t, vfs.NewMem())
		readings := steady(deviceA, epoch, count)
		appendReadings(source, 1, readings)
		added := stage(t, source.Export(), must(openOn(vfs.NewMem(), "data")), 1, keyspace.Everything).Install(nil, nil, ignore).(*Range)
		t.Cleanup(func() { _ = added.store.Close() })

		// The peer counts the snapshot's command as applied, and folds its readings in the next.
		appendReadings(peer, 1, readings[:1])
		peer.beginChange()
		check(t, peer.appender.appendRuns(command.EncodeReadings(nil, readings[1:]), 1, 0, new(command.Result)))
		peer.appender.leaveGroup()
		pulled := make(chan struct{})
		go func() {
			defer close(pulled)
			pull(t, added, peer)
		}()
		synctest.Wait()
		peer.appender.end()
		peer.endChange()
		<-pulled
		if got, err := countFrom(added, 1, math.MinInt64); err != nil || got != count {
			t.Fatalf("the new replica has %d of %d readings; error %v", got, count, err)
		}
	})
}
