package storage

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
	"shoal/internal/values/wire"
)

// fenceOf returns a command that only the logs of release 0.3.0 have.
func fenceOf(table catalog.TableID, r command.Request) command.Change {
	return command.Change{Kind: command.Fence, Request: r, Table: table, Span: keyspace.Everything}
}

func TestAFenceKeepsNewKeysOutUntilItIsResolved(t *testing.T) {
	disk := vfs.NewCrashableMem()
	r, owner, writer := newWhole(t, disk), request(1, deviceA), request(2, deviceB)
	expect(t, r, 1, fenceOf(ordersTable, owner), command.Done)
	expectFenced := func(where string, r *Range) {
		t.Helper()
		for _, kind := range []command.Kind{command.Commit, command.Prepare, command.Insert} {
			if got := apply(r, 2, new(change(kind, writer, mutation(deviceB, 0, 1))).Encode(nil)); got.Status != command.Blocked || got.Blocker != owner {
				t.Fatalf("%s, command %d answered %+v", where, kind, got)
			}
		}
	}
	expectFenced("at once", r)
	other := newWhole(t, vfs.NewMem())
	expectFenced("on a new replica", stage(t, r.Export(), other.store, 1, keyspace.Everything).Install(nil, []statemachine.Range{other}, ignore).(*Range))
	left, right := splitAt(r, deviceB)
	expectFenced("after a split", right)
	expect(t, left, 2, decide(command.Decide, owner, command.Aborted, 0), command.Done)
	expect(t, left, 2, change(command.Commit, request(3, deviceA), mutation(deviceA, 0, 1)), command.Done)
	r = reopen(t, disk, left.Merge(right, statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range))[0]
	expectFenced("after a merge and a restart", r)

	elsewhere := mutation(deviceB, 0, 1)
	elsewhere.Table++
	expect(t, r, 3, change(command.Commit, request(4, deviceB), elsewhere), command.Done)
	expect(t, r, 3, decide(command.Resolve, owner, command.Aborted, 0), command.Done)
	expect(t, r, 3, change(command.Commit, writer, mutation(deviceB, 0, 1)), command.Done)
}

func TestAFenceKeepsRejectedReadingsOutUntilItsDeadline(t *testing.T) {
	r, owner, readings := newWhole(t, vfs.NewMem()), request(1, deviceA), steady(deviceB, epoch, 1)
	readings[0].Table = rejectedTable
	reject := command.Rejection{Reason: "late", Received: epoch}.Encode(nil, readings)
	expect(t, r, 1, fenceOf(rejectedTable, owner), command.Done)
	if got := apply(r, owner.Deadline, reject); got.Status != command.Blocked || got.Blocker != owner {
		t.Fatalf("at the deadline, a Reject answered %+v", got)
	}
	expect(t, r, owner.Deadline+1, fenceOf(rejectedTable, owner), command.Expired)
	if got := apply(r, owner.Deadline+1, reject); got.Status != command.Done {
		t.Fatalf("after the deadline, a Reject answered %+v", got)
	}
}

func TestOnlyTheLatestSealOfATableStays(t *testing.T) {
	r, writer := newWhole(t, vfs.NewMem()), request(1, deviceB)
	earlier := command.Request{ID: command.CommitID{1}.Part(math.MaxInt32), Anchor: deviceA, Deadline: writer.Deadline}
	later := command.Request{ID: command.CommitID{2}.Part(math.MaxInt32), Anchor: deviceA, Deadline: writer.Deadline + 1}
	expect(t, r, 1, fenceOf(ordersTable, earlier), command.Done)
	expect(t, r, 1, fenceOf(ordersTable, later), command.Done)
	write := change(command.Commit, writer, mutation(deviceB, 0, 1))
	if got := expect(t, r, 2, write, command.Blocked); got.Blocker != later {
		t.Fatalf("the blocker is %+v", got.Blocker)
	}
	// A copy of the earlier command comes late.
	expect(t, r, 2, fenceOf(ordersTable, earlier), command.Done)
	expect(t, r, 2, decide(command.Resolve, earlier, command.Aborted, 0), command.Done)
	expect(t, r, 2, write, command.Blocked)
	expect(t, r, 2, decide(command.Resolve, later, command.Aborted, 0), command.Done)
	expect(t, r, 2, write, command.Done)
}

// Release 0.3.0 ended a range's record after its fences, and a Commit before its catalog.
func TestAFenceOfAnEarlierReleaseStillRefusesTheCommitsOfItsLog(t *testing.T) {
	r, owner := newWhole(t, vfs.NewMem()), request(1, deviceA)
	expect(t, r, 1, fenceOf(ordersTable, owner), command.Done)
	record := r.appendHeader(nil)
	in := wire.NewReader(record[:len(record)-1])
	r.header = readHeader(&in)
	check(t, in.Err())
	commit := new(change(command.Commit, request(2, deviceB), mutation(deviceB, 0, 1))).Encode(nil)
	commit = commit[:len(commit)-2]
	if got := apply(r, 2, commit); got.Status != command.Blocked || got.Blocker != owner {
		t.Fatalf("behind the fence, it answered %+v", got)
	}
	expect(t, r, 3, decide(command.Resolve, owner, command.Aborted, 0), command.Done)
	if got := apply(r, 4, commit); got.Status != command.Done {
		t.Fatalf("afterwards it answered %+v", got)
	}
}
