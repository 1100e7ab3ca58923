package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

func rejectOne(r *Range, stamp, since topology.Stamp) command.Status {
	return apply(r, stamp, command.Rejection{Reason: "late", Received: int64(stamp), Since: since}.Encode(nil, oneText(rejectedTable, "x", 1, 1))).Status
}

func TestARepeatedRejectUndoesNoDeletion(t *testing.T) {
	key := command.AppendRejectedKey(nil, "s00000", epoch, types.NewText("x"))
	deletion := backend.Mutation{Table: rejectedTable, Device: deviceA, RowKey: string(key), Old: []types.Value{}, Seen: 10}
	for _, kind := range []command.Kind{command.Commit, command.Prepare} {
		fs := vfs.NewCrashableMem()
		r := newWhole(t, fs)
		rejectOne(r, 10, 9)
		expect(t, r, 20, change(kind, request(1, deviceA), deletion), command.Done)
		expect(t, r, 21, decide(command.Decide, request(1, deviceA), command.Committed, 0), command.Done)
		// A replica that is catching up forgets all before the entry that it has reached.
		last := 9 + command.RejectLifetime
		r.Forget(last)
		r = reopen(t, fs, r)[0]
		if rejectOne(r, last, 9) != command.Done || countRejected(t, r, last, "x") != 0 {
			t.Error("a repeat brought the row back")
		}
		r.Forget(last + 100)
		check(t, save(r))
		if rows := keysOnDisk(r.store, keyspace.KindRow); rows > 1 {
			t.Errorf("%d rows are left, beside the request's record", rows-1)
		}
		if rejectOne(r, last+100, 9) != command.Expired || countRejected(t, r, last+100, "x") != 0 {
			t.Error("a very late repeat brought the row back")
		}
		if rejectOne(r, last+101, last+100) != command.Done || countRejected(t, r, last+101, "x") != 1 {
			t.Error("a later request's reading was not kept")
		}
	}
}

// Replicas pack differently, and only a row that is not packed leaves a trace when it expires.
func TestAnExpiredRejectedReadingIsKeptAgain(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	rejectOne(r, 10, 9)
	missing := backend.Mutation{Table: rejectedTable, Device: deviceA, RowKey: string(command.AppendRejectedKey(nil, "s00000", epoch, types.NewText("x")))}
	expect(t, r, 11, change(command.Commit, request(1, deviceA), missing), command.Conflicted)
	expect(t, r, 20, command.Change{Kind: command.ForgetRejected, Table: rejectedTable, Span: keyspace.Everything, Before: 15}, command.Done)
	rejectOne(r, 21, 19)
	if before, after := countRejected(t, r, 20, "x"), countRejected(t, r, 21, "x"); before != 0 || after != 1 {
		t.Errorf("there are %d rows once it has expired, and then %d", before, after)
	}
}
