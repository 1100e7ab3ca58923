package storage

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/storage/rowtxn"
	"shoal/internal/values/types"
)

func TestASmallCommandOverLargeRowsHoldsFewOfThem(t *testing.T) {
	const count, rowBytes = 30, 1 << 20
	r, large := newWhole(t, vfs.NewMem()), []types.Value{types.NewText(strings.Repeat("x", rowBytes))}
	each := func(m backend.Mutation) (all []backend.Mutation) {
		for i := range count {
			m.Table, m.Device, m.RowKey = ordersTable, deviceA, fmt.Sprintf("%02d", i)
			all = append(all, m)
		}
		return all
	}
	expect(t, r, 1, change(command.Commit, request(1, deviceA), each(backend.Mutation{New: large})...), command.Done)

	for blind, most := range map[bool]int{false: rowtxn.MaxCheckedBytes + 2*rowBytes, true: rowBytes} {
		insert := change(command.Prepare, request(2, deviceA), each(backend.Mutation{New: rowOf(1), Blind: blind})...)
		result := expect(t, r, 2, insert, command.Conflicted)
		if size := len(result.Encode()); size > most || result.Conflicts[0].Newest == nil || blind && len(result.Conflicts) != count {
			t.Errorf("with blind = %v, %d conflicts take %d bytes", blind, len(result.Conflicts), size)
		}
	}

	replace := change(command.Prepare, request(3, deviceA), each(backend.Mutation{Old: []types.Value{}, Seen: 1, New: rowOf(1)})...)
	// Those that its check does not hold keep their versions all the same.
	expect(t, r, 3, replace, command.Done)
	expect(t, r, 4, decide(command.Resolve, replace.Request, command.Aborted, 0), command.Done)
	expect(t, r, 5, change(command.Commit, request(4, deviceA), each(backend.Mutation{Old: []types.Value{}, Seen: 1})...), command.Done)
	view := openAt(r, 4)
	defer view.Close()
	if found, err := readTable(view, ordersTable); err != nil || len(found) != count || found[count-1].row[0] != large[0] {
		t.Errorf("before their deletion there are %d rows; error %v", len(found), err)
	}
	expectRows(t, r, 5, nil)
}

// largeRows returns a range with some saved rows of a mebibyte, and the mutations that delete them.
func largeRows(t *testing.T, count int) (*Range, []backend.Mutation) {
	r, deletions := newWhole(t, vfs.NewMem()), []backend.Mutation(nil)
	for i := range count {
		m := backend.Mutation{Table: ordersTable, Device: deviceA, RowKey: fmt.Sprintf("%02d", i), New: []types.Value{types.NewText(strings.Repeat("x", 1<<20))}}
		expect(t, r, 1, change(command.Commit, request(byte(1+i), deviceA), m), command.Done)
		m.Old, m.Seen, m.New = []types.Value{}, 1, nil
		deletions = append(deletions, m)
	}
	check(t, save(r))
	return r, deletions
}

func TestIntentsHoldOnToNoSavedRow(t *testing.T) {
	r, deletions := largeRows(t, 4)
	prepare := change(command.Prepare, request(100, deviceA), deletions...)
	expect(t, r, 2, prepare, command.Done)
	var unsaved []weak.Pointer[byte]
	layers := r.rows.Layers()
	check(t, layers[len(layers)-1].Each(func(_ string, chain []byte) error {
		unsaved = append(unsaved, weak.Make(&chain[0]))
		return nil
	}))
	check(t, save(r))
	runtime.GC()
	held := slices.DeleteFunc(slices.Clone(unsaved), func(chain weak.Pointer[byte]) bool { return chain.Value() == nil })
	if locked := r.intents.First(prepare.Request.ID, 0); len(unsaved) != len(locked) || len(held) > 0 {
		t.Errorf("%d intents keep %d of %d chains in memory", len(locked), len(held), len(unsaved))
	}
}

func TestAChangeWeighsWhatItReplaces(t *testing.T) {
	r, deletions := largeRows(t, 3)
	deletions[1].Logged = true
	deletions[2].Old, deletions[2].New = nil, rowOf(1)
	if bytes, err := r.ReplacedBytes(deletions); err != nil || bytes>>20 != 3 {
		t.Errorf("a deletion, a logged one and an insertion weigh %d bytes; error %v", bytes, err)
	}
}
