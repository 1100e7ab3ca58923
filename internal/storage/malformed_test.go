package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
)

func TestACommandThatMakesNoSenseFailsAlone(t *testing.T) {
	r, commit := newWhole(t, vfs.NewMem()), change(command.Commit, request(1, deviceA), mutation(deviceA, 0, 1))
	for _, whole := range [][]byte{
		command.EncodeWrite(nil, command.Terms{}, oneText(readingsTable, "x", 2, 2)),
		command.Rejection{Reason: "late"}.Encode(nil, oneText(rejectedTable, "x", 2, 2)),
		commit.Encode(nil),
	} {
		for _, length := range []int{1, 4, len(whole) - 1} {
			if got := apply(r, 1, whole[:length]); got.Status == command.Done || got.Status == command.Failed || r.store.Err() != nil {
				t.Fatalf("%d bytes of a command of kind %d answer %d, and the store's error is %v", length, whole[1], got.Status, r.store.Err())
			}
		}
	}
	expect(t, r, 2, commit, command.Done)
	check(t, save(r))
}

func TestARowThatMakesNoSenseFailsOnlyWhatTouchesIt(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	expect(t, r, 1, change(command.Commit, request(1, deviceA), mutation(deviceA, 0, 1)), command.Done)
	check(t, save(r))
	check(t, r.store.db.Set(keyspace.RowID{Table: ordersTable, Device: deviceA, Key: "k"}.DiskKey(r.shelves[0]), []byte{0, 1}, pebble.Sync))
	if _, err := numbers(r, 1, nil); err == nil || errors.Is(err, ErrDamaged) {
		t.Fatalf("reading it gives %v", err)
	}
	if got := apply(r, 2, new(change(command.Commit, request(2, deviceB), mutation(deviceA, 1, 2))).Encode(nil)); got.Status == command.Done {
		t.Fatal("it was changed")
	}
	expect(t, r, 3, change(command.Commit, request(3, deviceB), mutation(deviceB, 0, 1)), command.Done)
	check(t, save(r))
}
