package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/catalog"
)

func barrierOf(version uint64, r *Range, tables ...catalog.TableID) command.Change {
	return command.Change{Kind: command.Barrier, Catalog: version, Tables: tables, Span: r.span}
}

func admitted(version uint64, c command.Change) command.Change {
	c.Catalog = version
	return c
}

func TestABarrierRefusesWhatAnOlderCatalogAdmitted(t *testing.T) {
	disk := vfs.NewCrashableMem()
	r := newWhole(t, disk)
	expectBarred := func(r *Range, version uint64) {
		t.Helper()
		for _, kind := range []command.Kind{command.Commit, command.Prepare} {
			expect(t, r, 2, admitted(version-1, change(kind, request(1, deviceB), mutation(deviceB, 0, 1))), command.Outdated)
		}
	}
	expect(t, r, 1, barrierOf(5, r, ordersTable), command.Done)
	expect(t, r, 1, barrierOf(3, r, ordersTable), command.Done)
	expectBarred(r, 5)
	other := newWhole(t, vfs.NewMem())
	expectBarred(stage(t, r.Export(), other.store, 1, keyspace.Everything).Install(nil, []statemachine.Range{other}, ignore).(*Range), 5)
	whole := barrierOf(9, r, ordersTable)
	left, right := splitAt(r, deviceB)
	expectBarred(right, 5)
	expect(t, right, 2, whole, command.OutOfSpan)
	expect(t, right, 2, barrierOf(7, right, ordersTable), command.Done)
	r = reopen(t, disk, left.Merge(right, statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range))[0]
	expectBarred(r, 7)
	expect(t, r, 3, admitted(7, change(command.Commit, request(1, deviceB), mutation(deviceB, 0, 1))), command.Done)
}

func TestABarrierMeetsTheIntentsOnItsTables(t *testing.T) {
	r, writer := newWhole(t, vfs.NewMem()), request(2, deviceB)
	expect(t, r, 1, admitted(1, change(command.Prepare, writer, mutation(deviceB, 0, 1))), command.Done)
	expect(t, r, 2, barrierOf(1, r, rejectedTable), command.Done)
	if got := expect(t, r, 2, barrierOf(2, r, rejectedTable, ordersTable), command.Blocked); got.Blocker != writer {
		t.Fatalf("the blocker is %+v", got.Blocker)
	}
	expect(t, r, 3, decide(command.Decide, writer, command.Aborted, 0), command.Done)
	expect(t, r, 3, admitted(1, change(command.Prepare, request(3, deviceB), mutation(deviceB, 0, 1))), command.Outdated)
	expect(t, r, 3, barrierOf(2, r, ordersTable), command.Done)
}

func TestARepeatOfACommitIsAnsweredAsBeforeABarrier(t *testing.T) {
	r, commit := newWhole(t, vfs.NewMem()), change(command.Commit, request(1, deviceA), mutation(deviceA, 0, 1))
	expect(t, r, 1, commit, command.Done)
	expect(t, r, 2, barrierOf(2, r, ordersTable), command.Done)
	expect(t, r, 3, commit, command.Done)
}
