package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

func TestOnlyTheRowsOfSensorsAreWarmedAndOnlyWhileThereIsRoom(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	expectWarm := func(stamp topology.Stamp, want bool) {
		t.Helper()
		check(t, r.WarmRows(nil, stamp, func(table catalog.TableID) bool { return table == ordersTable }))
		if got := r.groups[0].Rows.Get(ordersTable, stamp, 1) != nil; got != want {
			t.Errorf("at %d, that the rows are cached is %v", stamp, got)
		}
	}
	expect(t, r, 1, change(command.Commit, request(1, deviceA), mutation(deviceA, 0, 1)), command.Done)
	expectWarm(1, false)
	appendReadings(r, 2, steady(deviceA, epoch, 1))
	expectWarm(2, true)
	expect(t, r, 3, change(command.Commit, request(2, deviceA), mutation(deviceA, 1, 2)), command.Done)
	expectWarm(3, true)
	r.store.rowCache.SetLimit(r.store.rowCache.Bytes())
	expect(t, r, 4, change(command.Commit, request(3, deviceA), mutation(deviceA, 2, 3)), command.Done)
	expectWarm(4, false)
}
