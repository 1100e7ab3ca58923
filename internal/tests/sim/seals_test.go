package sim

import (
	"context"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/values/catalog"
)

// sealedTables is the first of some tables that no audit reads.
const sealedTables = listTable + 200

// seal leaves what a commit does that fails after it has sealed some tables.
func (d doubt) seal(count catalog.TableID) error {
	var tables []backend.FencedTable
	for i := range count {
		tables = append(tables, backend.FencedTable{ID: sealedTables + i, Span: everything()})
	}
	return d.call(d.coordinator.server, func(ctx context.Context, r *router.Router) error {
		backend.TimesheetOf(ctx).ExpectManySteps()
		return r.Seal(ctx, tables)
	})
}

func (d doubt) writeSealed(count catalog.TableID, devices ...int) error {
	var rows []backend.Mutation
	for i := range count {
		for _, device := range devices {
			rows = append(rows, backend.Mutation{Table: sealedTables + i, Device: deviceKey(device), New: listRow([]int{0})})
		}
	}
	return d.call(d.bystander.server, func(ctx context.Context, r *router.Router) error { return r.Commit(ctx, rows) })
}

func TestManyTablesAreSoonSealedBetweenDistantNodes(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		distance{network: 30 * time.Millisecond}.drift(d)
		began := d.now
		if err := d.seal(300); err != nil || d.now-began > 5*time.Second {
			t.Errorf("after %v it gave %v", d.now-began, err)
		}
	})
}

func TestManySealsAreSoonRefusedWithoutAMajority(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		defer d.lose(5)()
		began := d.now
		if err := d.seal(300); err == nil || d.now-began > 2*time.Second {
			t.Errorf("after %v it gave %v", d.now-began, err)
		}
	})
}

func TestAWriteLiftsTheSealsOfManyTablesAndRangesInTime(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		d.splitAt(2, 3, 5, 6, 7)
		distance{network: 15 * time.Millisecond}.drift(d)
		d.expect("sealing", func() error { return d.seal(10) })
		d.expect("the next write", func() error { return d.writeSealed(10, 1, 2, 3, 4, 5, 6, 7) })
	})
}

func TestAWriteLiftsSealsWithoutTheRangesBetweenItsRows(t *testing.T) {
	stageDoubt(t, func(d doubt) {
		d.splitAt(6)
		d.place(6, d.voters[1]...)
		d.expect("sealing", func() error { return d.seal(2) })
		defer d.lose(5)()
		d.expect("the next write", func() error { return d.writeSealed(2, 1, 6) })
	})
}
