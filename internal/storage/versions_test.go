package storage

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// seenAt is a mutation of deviceA's row, as it was at a stamp.
func seenAt(stamp topology.Stamp, to int64) backend.Mutation {
	m := mutation(deviceA, 0, to)
	m.Old, m.Seen = []types.Value{}, stamp
	return m
}

func TestConflictsCompareVersionsAndTellOfMoves(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	expect(t, r, 1, change(command.Commit, request(1, deviceA), mutation(deviceA, 0, 7)), command.Done)
	expect(t, r, 2, change(command.Commit, request(2, deviceA), seenAt(1, 7)), command.Done)
	got := expect(t, r, 3, change(command.Commit, request(3, deviceA), seenAt(1, 8)), command.Conflicted).Conflicts[0]
	if got.Stamp != 2 || got.Moved || !slices.Equal(got.Newest, rowOf(7)) {
		t.Fatalf("the conflict is %+v", got)
	}

	replaced := seenAt(2, 7)
	replaced.Moves = true
	expect(t, r, 4, change(command.Prepare, request(4, deviceA), replaced), command.Done)
	expect(t, r, 5, decide(command.Decide, request(4, deviceA), command.Committed, 0), command.Done)
	expect(t, r, 6, change(command.Commit, request(5, deviceA), seenAt(5, 9)), command.Done)
	for seen, moved := range map[topology.Stamp]bool{4: true, 5: false} {
		if got := expect(t, r, 7, change(command.Commit, request(6, deviceA), seenAt(seen, 1)), command.Conflicted).Conflicts[0]; got.Moved != moved {
			t.Errorf("for a row seen at %d the conflict is %+v", seen, got)
		}
	}
}

// Under a lead, many writes share a stamp.
func TestAMoveAtTheStampOfAnEarlierConflictIsNoDeletion(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	expect(t, r, 1, change(command.Commit, request(1, deviceA), mutation(deviceA, 0, 7)), command.Done)
	expect(t, r, 2, change(command.Commit, request(2, deviceA), seenAt(1, 8)), command.Done)
	first := expect(t, r, 2, change(command.Commit, request(3, deviceA), seenAt(1, 9)), command.Conflicted).Conflicts[0]

	leaves, again := mutation(deviceA, 8, 0), mutation(deviceA, 8, 9)
	leaves.New, leaves.Moves, again.Seen = nil, true, first.Stamp
	expect(t, r, 2, change(command.Commit, request(4, deviceA), leaves), command.Done)
	if got := expect(t, r, 2, change(command.Commit, request(5, deviceA), again), command.Conflicted).Conflicts[0]; !got.Moved {
		t.Errorf("the conflict is %+v", got)
	}
}

func TestAnUpdateCopiesFewOlderVersions(t *testing.T) {
	for _, padding := range []int{0, 100, 5000} {
		fs := vfs.NewCrashableMem()
		r, longest := newWhole(t, fs), 0
		const last = 300
		var old []types.Value
		for stamp := topology.Stamp(1); stamp <= last; stamp++ {
			m := backend.Mutation{Table: ordersTable, Device: deviceA, RowKey: "k", Old: old}
			if stamp%7 != 0 {
				m.New = append(rowOf(int64(stamp)), types.NewText(strings.Repeat("x", padding)))
			}
			id := command.RequestID{byte(stamp), byte(stamp >> 8)}
			expect(t, r, stamp, change(command.Commit, command.Request{ID: id, Anchor: deviceA, Deadline: last}, m), command.Done)
			chain, _ := r.rows.Get(string(idOf(&m).DiskKey(r.groups[0].Shelf)))
			old, longest = m.New, max(longest, len(chain))
			if stamp == last/2 {
				check(t, save(r))
			}
		}
		if longest > padding+1200 {
			t.Errorf("a row of %d bytes had a chain of %d", padding, longest)
		}
		peer := newWhole(t, vfs.NewMem())
		copied := stage(t, r.Export(), peer.store, r.id, r.span).Install(nil, []statemachine.Range{peer}, ignore).(*Range)
		for _, replica := range []*Range{r, copied, reopen(t, fs, r)[0]} {
			for stamp := range topology.Stamp(last + 1) {
				if stamp%7 == 0 {
					expectRows(t, replica, stamp, nil)
				} else {
					expectRows(t, replica, stamp, nil, int64(stamp))
				}
			}
		}
		r.Forget(last + 1)
		check(t, save(r))
		if left := keysOnDisk(r.store, keyspace.KindRow) + keysOnDisk(r.store, keyspace.KindUnsettled); left != 1 {
			t.Errorf("%d keys remain on disk", left)
		}
	}
}

func numberedRows(count int) (mutations []backend.Mutation) {
	for i := range count {
		mutations = append(mutations, backend.Mutation{Table: ordersTable, Device: deviceB, RowKey: fmt.Sprintf("%05d", i), New: rowOf(int64(i + 1))})
	}
	return mutations
}

func TestReplicasResolveTheSameIntentsAtEachStep(t *testing.T) {
	fs := vfs.NewCrashableMem()
	r, txn, mutations := newWhole(t, fs), request(1, deviceB), numberedRows(10)
	expect(t, r, 1, change(command.Prepare, txn, mutations[5:]...), command.Done)
	expect(t, r, 1, change(command.Prepare, txn, mutations[:5]...), command.Done)
	for _, replica := range []*Range{reopen(t, fs, r)[0], r} {
		decision, step := decide(command.Decide, txn, command.Committed, 0), decide(command.Resolve, txn, command.Committed, 2)
		named := step
		decision.Limit, step.Limit, named.Mutations = 3, 3, mutations[9:]
		expect(t, replica, 2, decision, command.Done)
		expect(t, replica, 3, named, command.Done)
		expect(t, replica, 3, step, command.Unfinished)
		expectRows(t, replica, 3, map[command.RequestID]command.Decision{txn.ID: {}}, 1, 2, 3, 4, 5, 6, 10)
		expect(t, replica, 4, step, command.Done)
		expectRows(t, replica, 2, nil, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
	}
}

func TestUnreleasedRecordsAreFound(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	expect(t, r, 1, change(command.Commit, request(1, deviceA), mutation(deviceA, 0, 1)), command.Done)
	for id := range byte(3) {
		expect(t, r, topology.Stamp(2+id), decide(command.Decide, request(2+id, deviceB), command.Committed, 0), command.Done)
	}
	expect(t, r, 5, decide(command.Release, request(2, deviceB), 0, 0), command.Done)
	if got := must(r.Unreleased(4)); !slices.Equal(got, []command.Request{{ID: command.RequestID{3}, Anchor: deviceB, Deadline: 3}}) {
		t.Fatalf("unreleased are %+v", got)
	}
}

func TestScanKeysReadsOnlyItsRanges(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	mutations := numberedRows(5000)
	expect(t, r, 1, change(command.Insert, command.Request{}, mutations[:4001]...), command.Done)
	check(t, save(r))
	expect(t, r, 1, change(command.Insert, command.Request{}, mutations[4001:]...), command.Done)
	view := openAt(r, 1)
	defer view.Close()
	ranges := []scan.KeyRange{{End: "00001"}, {From: "03996", End: "04006"}, {From: "04999", End: scan.AfterKeys}}
	for _, backward := range []bool{false, true} {
		var pieces [][]int64
		check(t, view.Batches(func(b scan.Batch) error {
			return b.ScanKeys(scan.RowRead{Table: ordersTable, Columns: scan.AllColumns, Devices: []int32{0}}, ranges, backward, func(rows scan.Rows) bool {
				pieces = append(pieces, slices.Clone(rows.Columns[0].Ints))
				return true
			})
		}))
		if backward {
			slices.Reverse(pieces)
		}
		if !slices.Equal(slices.Concat(pieces...), []int64{1, 3997, 3998, 3999, 4000, 4001, 4002, 4003, 4004, 4005, 4006, 5000}) {
			t.Errorf("the scan visited %v", pieces)
		}
	}
}

func TestATableThatKeepsBeingSoughtIsCached(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	expect(t, r, 1, change(command.Insert, command.Request{}, numberedRows(5000)...), command.Done)
	view := openAt(r, 1)
	defer view.Close()
	lookups := 0
	for ; !hasTable(r, 1, 1) && lookups < 10_000; lookups++ {
		check(t, view.Batches(func(b scan.Batch) error {
			return b.ScanKeys(scan.RowRead{Table: ordersTable, Columns: scan.AllColumns, Devices: []int32{0}}, []scan.KeyRange{{From: "00007", End: "00008"}}, true, func(scan.Rows) bool { return true })
		}))
	}
	if lookups < 100 || lookups > 1000 {
		t.Errorf("the table was cached after %d lookups", lookups)
	}
}

func TestManyRangesCostNoMoreSeeksThanADeviceHasRows(t *testing.T) {
	const span, apart = 20_000, 500
	r := newWhole(t, vfs.NewMem())
	var stored []backend.Mutation
	var ranges []scan.KeyRange
	var want []int64
	for i, m := range numberedRows(span) {
		// The rows are far apart, but for some neighbours. A third of the keys are not asked for.
		isStored := i%apart == 0 || i/100 == 77
		if isStored {
			stored = append(stored, m)
		}
		if i%3 == 0 {
			ranges = append(ranges, scan.KeyRange{From: m.RowKey, End: "0"})
			continue
		}
		if ranges = append(ranges, scan.KeyRange{From: m.RowKey, End: m.RowKey + "\x00"}); isStored {
			want = append(want, int64(i+1))
		}
	}
	expect(t, r, 1, change(command.Insert, command.Request{}, stored...), command.Done)
	view := openAt(r, 1)
	defer view.Close()
	var got []int64
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	check(t, view.Batches(func(b scan.Batch) error {
		return b.ScanKeys(scan.RowRead{Table: ordersTable, Columns: scan.AllColumns, Devices: []int32{0}}, ranges, false, func(rows scan.Rows) bool {
			got = append(got, rows.Columns[0].Ints...)
			return true
		})
	}))
	// Each seek allocates.
	if runtime.ReadMemStats(&after); !slices.Equal(got, want) || after.Mallocs-before.Mallocs > span {
		t.Errorf("%d allocations found %v", after.Mallocs-before.Mallocs, got)
	}
}
