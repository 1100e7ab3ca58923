package storage

import (
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

func openWithin(r *Range, stamp topology.Stamp, scope scan.Scope) *View {
	view := openAt(r, stamp)
	view.Narrow(scope)
	return view
}

func TestASnapshotFromBeforeAFreeingIsRefused(t *testing.T) {
	const cutoff = epoch + 3600*second
	for name, change := range map[string]command.Change{
		"retention": {Kind: command.ForgetSensors, Table: readingsTable, Span: keyspace.Everything, Before: cutoff},
		"truncate":  {Kind: command.DropTable, Table: readingsTable},
		"rejected":  {Kind: command.ForgetRejected, Table: rejectedTable, Span: keyspace.Everything, Before: cutoff},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			r, readings := newWhole(t, disk), steady(deviceB, epoch, 50)
			appendReadings(r, 1, readings)
			for i := range readings {
				readings[i].Table = rejectedTable
			}
			r.Apply(1, command.Rejection{Reason: "late", Received: epoch}.Encode(nil, readings))
			r.Apply(2, change.Encode(nil))
			expectGuarded := func(where string, r *Range) {
				t.Helper()
				read := func(stamp topology.Stamp, scope scan.Scope) error {
					view := openWithin(r, stamp, scope)
					defer view.Close()
					return view.Batches(func(scan.Batch) error { return nil })
				}
				all := scan.TableScope{Table: change.Table, Cutoff: math.MinInt64}
				if err := read(1, all); !errors.Is(err, ErrTooOld) {
					t.Errorf("%s, the older snapshot gave the error %v", where, err)
				}
				check(t, errors.Join(read(2, all), read(1, scan.TableScope{Table: ordersTable, Cutoff: math.MinInt64})))
				if change.Before != 0 {
					check(t, read(1, scan.TableScope{Table: change.Table, Cutoff: cutoff}))
				}
			}
			expectGuarded("at once", r)
			other := newWhole(t, vfs.NewMem())
			expectGuarded("on a new replica", stage(t, r.Export(), other.store, 1, keyspace.Everything).Install(nil, []statemachine.Range{other}, ignore).(*Range))
			left, right := splitAt(r, deviceB)
			expectGuarded("after a split", right)
			r = left.Merge(right, statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
			expectGuarded("after a merge and a restart", reopen(t, disk, r)[0])
		})
	}
}

func TestAnOpenViewNoticesThatItsRowsWereFreed(t *testing.T) {
	r, readings := newWhole(t, vfs.NewMem()), steady(deviceA, epoch, 50)
	for i := range readings {
		readings[i].Table = rejectedTable
	}
	r.Apply(1, command.Rejection{Reason: "late", Received: epoch}.Encode(nil, readings))
	check(t, save(r))
	view := openWithin(r, 1, scan.TableScope{Table: rejectedTable, Cutoff: math.MinInt64})
	defer view.Close()
	expect(t, r, 2, command.Change{Kind: command.ForgetRejected, Table: rejectedTable, Span: keyspace.Everything, Before: epoch + 1}, command.Done)
	check(t, save(r))
	if rows, err := readTable(view, rejectedTable); !errors.Is(err, ErrTooOld) {
		t.Fatalf("the view shows %d of %d rows, with the error %v", len(rows), len(readings), err)
	}
}

func TestAReaderThatStopsEarlyNoticesADroppedTable(t *testing.T) {
	r, enough := newWhole(t, vfs.NewMem()), errors.New("enough")
	appendReadings(r, 1, steady(deviceA, epoch, 50))
	view := openAt(r, 1)
	defer view.Close()
	expect(t, r, 2, command.Change{Kind: command.DropTable, Table: readingsTable}, command.Done)
	if err := view.Batches(func(scan.Batch) error { return enough }); !errors.Is(err, ErrRetired) {
		t.Fatalf("the read ended with %v", err)
	}
}

// One deletion reaches two ranges of a node. It frees no block in the first, and many in the second.
func TestAPurgeIsRememberedAfterAPowerCut(t *testing.T) {
	const count = 20_000
	disk := vfs.NewCrashableMem()
	whole := newWhole(t, disk)
	appendReadings(whole, 1, append(steady(deviceA, epoch, 10), steady(deviceB, epoch, count)...))
	left, right := splitAt(whole, deviceB)
	doomed := scan.Window{From: epoch, To: epoch + count*4*second}
	left.Apply(3, tombstonesOf(left, sensorID{readingsTable, deviceA, "s"}, 2, math.MinInt64, doomed).Encode(nil))
	right.Apply(3, tombstonesOf(right, sensorID{readingsTable, deviceB, "s"}, 2, math.MinInt64, doomed).Encode(nil))
	check(t, errors.Join(save(left), save(right), purgeAsBefore(left, 3), purgeAsBefore(right, 3)))
	if got, err := countFrom(reopen(t, disk)[1], 2, math.MinInt64); !errors.Is(err, ErrTooOld) {
		t.Fatalf("the snapshot from before the deletion shows %d of %d readings; error %v", got, count, err)
	}
}

// readAcrossDrop returns the error of a read of the readings that was open while the orders were dropped.
func readAcrossDrop(t *testing.T, r *Range) error {
	appendReadings(r, 1, steady(deviceA, epoch, 5000))
	view := openAt(r, 1)
	defer view.Close()
	expect(t, r, 2, command.Change{Kind: command.DropTable, Table: ordersTable}, command.Done)
	count, err := countReadings(view)
	if err == nil && count != 5000 {
		t.Errorf("the read counts %d readings", count)
	}
	return err
}

func TestDroppingATableThatARangeNeverHeldEndsNoneOfItsReads(t *testing.T) {
	check(t, readAcrossDrop(t, newWhole(t, vfs.NewMem())))
}

func TestDroppingATableEndsNoReadOfAnotherInItsRange(t *testing.T) {
	for dropped, want := range map[catalog.TableID]error{ordersTable: nil, readingsTable: ErrRetired} {
		r := newWhole(t, vfs.NewMem())
		expect(t, r, 1, change(command.Insert, command.Request{}, mutation(deviceA, 0, 1)), command.Done)
		appendReadings(r, 2, steady(deviceA, epoch, 5000))
		view, unscoped := openWithin(r, 2, scan.TableScope{Table: readingsTable, Cutoff: math.MinInt64}), openAt(r, 2)
		expect(t, r, 3, command.Change{Kind: command.DropTable, Table: dropped}, command.Done)
		check(t, save(r))
		if count, err := countReadings(view); !errors.Is(err, want) || err == nil && count != 5000 {
			t.Errorf("with table %d dropped, the read counts %d readings, with the error %v", dropped, count, err)
		}
		if _, err := countReadings(unscoped); !errors.Is(err, ErrRetired) {
			t.Errorf("a view that may read any table ended with %v", err)
		}
		view.Close()
		unscoped.Close()
	}
}

func TestDroppingATableOfReadingsEndsNoReadOfRows(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	expect(t, r, 1, change(command.Insert, command.Request{}, mutation(deviceA, 0, 1)), command.Done)
	appendReadings(r, 2, steady(deviceA, epoch, 5000))
	view := openWithin(r, 2, scan.TableScope{Table: ordersTable, Cutoff: math.MinInt64})
	defer view.Close()
	expect(t, r, 3, command.Change{Kind: command.DropTable, Table: readingsTable}, command.Done)
	check(t, save(r))
	if rows, err := readTable(view, ordersTable); err != nil || len(rows) != 1 {
		t.Errorf("the view shows %d rows, with the error %v", len(rows), err)
	}
}
