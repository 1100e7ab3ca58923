package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
)

func recordAt(r *Range, stamp topology.Stamp, of command.Request) command.Decision {
	view := openAt(r, stamp)
	defer view.Close()
	return must(view.Decision(of))
}

func TestAPendingRecordKeepsItsIntentsUntilItIsResolved(t *testing.T) {
	disk := vfs.NewCrashableMem()
	r, txn := newWhole(t, disk), request(1, deviceA)
	propose := func(stamp topology.Stamp, outcome command.Outcome, want command.Decision) {
		t.Helper()
		if got := expect(t, r, stamp, decide(command.Decide, txn, outcome, 12), command.Done).Decision; got != want {
			t.Fatalf("the proposal %d at %d left the record %+v, want %+v", outcome, stamp, got, want)
		}
	}
	ready, disputed := command.Decision{Outcome: command.Ready, Stamp: 10}, command.Decision{Outcome: command.Disputed, Stamp: 10}
	expect(t, r, 5, change(command.Prepare, txn, mutation(deviceA, 0, 1)), command.Done)
	propose(10, command.Ready, ready)
	propose(11, command.Ready, ready)
	propose(12, command.Aborted, ready)
	r = reopen(t, disk, r)[0]
	// The request's deadline has passed.
	propose(200, command.Disputed, disputed)
	propose(201, command.Confirmed, disputed)
	expect(t, r, 202, change(command.Insert, request(2, deviceA), mutation(deviceA, 0, 2)), command.Blocked)
	if abandoned := must(r.Unreleased(11)); len(abandoned) != 1 || abandoned[0].ID != txn.ID {
		t.Fatalf("the sweep finds %+v", abandoned)
	}

	expect(t, r, 203, decide(command.Resolve, txn, command.Committed, 15), command.Done)
	expect(t, r, 204, decide(command.Release, txn, 0, 0), command.Done)
	expectRows(t, r, 14, nil)
	expectRows(t, r, 15, nil, 1)
	if before, during := recordAt(r, 9, txn), recordAt(r, 10, txn); before.Outcome != command.Undecided || during != (command.Decision{Outcome: command.Committed, Stamp: 15}) {
		t.Errorf("readers find the records %+v and %+v", before, during)
	}
}

func TestAConfirmedRecordCannotBeDisputed(t *testing.T) {
	r, txn := newWhole(t, vfs.NewMem()), request(1, deviceA)
	expect(t, r, 10, decide(command.Decide, txn, command.Ready, 0), command.Done)
	for _, outcome := range []command.Outcome{command.Confirmed, command.Disputed, command.Aborted, command.Ready} {
		if got := expect(t, r, 11, decide(command.Decide, txn, outcome, 12), command.Done).Decision; got != (command.Decision{Outcome: command.Confirmed, Stamp: 12}) {
			t.Fatalf("the proposal %d left the record %+v", outcome, got)
		}
	}
}

// A Prepare that is cut anew after a split meets what its earlier copy left.
func TestThePartsOfACommitDoNotBlockEachOther(t *testing.T) {
	r, first, second := newWhole(t, vfs.NewMem()), request(1, deviceA), request(1, deviceB)
	second.ID = first.ID.Commit().Part(1)
	expect(t, r, 1, change(command.Prepare, first, mutation(deviceA, 0, 1), mutation(deviceB, 0, 2)), command.Done)
	expect(t, r, 2, change(command.Prepare, second, mutation(deviceB, 0, 2)), command.Done)
	expect(t, r, 4, decide(command.Resolve, first, command.Committed, 3), command.Done)
	expectRows(t, r, 4, nil, 1, 2)
}
