package storage

import (
	"fmt"
	"strings"
	"testing"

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
