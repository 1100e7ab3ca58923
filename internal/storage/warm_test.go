package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// hasTable reports whether the first group's orders are cached.
func hasTable(r *Range, stamp topology.Stamp, devices int) bool {
	return tableWith(r.groups[0].Rows.Peek(ordersTable, stamp, devices), scan.Column(0)) != nil
}

func TestOnlyTheJoinedRowsOfSensorsAreWarmedAndOnlyWhileThereIsRoom(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	budget := &r.store.rowCache
	expectWarm := func(stamp topology.Stamp, limit int64, want bool) {
		t.Helper()
		budget.SetLimit(0)
		budget.SetLimit(limit)
		check(t, r.WarmRows(nil, stamp, func(table catalog.TableID) bool { return table == ordersTable }))
		if got := hasTable(r, stamp, 1); got != want {
			t.Errorf("at %d, that the rows are cached is %v", stamp, got)
		}
	}
	join := func(stamp topology.Stamp) {
		view := openAt(r, stamp)
		defer view.Close()
		check(t, view.Batches(func(b scan.Batch) error {
			read := scan.RowRead{Table: ordersTable, Columns: scan.Column(0)}
			err := b.ScanRows(read, func(scan.Rows) bool { return true })
			b.(scan.DerivingBatch).KeepDerived(read, scan.DerivedKey{Plan: t}, derivedRows{}, 0)
			return err
		}))
	}
	expect(t, r, 1, change(command.Commit, request(1, deviceA), mutation(deviceA, 0, 1)), command.Done)
	join(1)
	expectWarm(1, 1<<20, false)
	appendReadings(r, 2, steady(deviceA, epoch, 1))
	expectWarm(2, 1<<20, true)
	expectWarm(2, 0, false)

	r = newWhole(t, vfs.NewMem())
	budget = &r.store.rowCache
	expect(t, r, 1, change(command.Commit, request(1, deviceA), mutation(deviceA, 0, 1)), command.Done)
	appendReadings(r, 2, steady(deviceA, epoch, 1))
	expectWarm(2, 1<<20, false)
}
