package storage

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

var (
	deviceA = keys.Device("p", "l", "a")
	deviceB = keys.Device("p", "l", "b")
)

func request(id byte, anchor keys.Key) command.Request {
	return command.Request{ID: command.RequestID{id}, Anchor: anchor, Deadline: 100}
}

// rowOf returns a row of one number, or no row for 0.
func rowOf(n int64) []types.Value {
	if n == 0 {
		return nil
	}
	return []types.Value{types.NewInt(n)}
}

func mutation(device keys.Key, from, to int64) backend.Mutation {
	return backend.Mutation{Table: ordersTable, Device: device, RowKey: "k", Old: rowOf(from), New: rowOf(to)}
}

func change(kind command.Kind, r command.Request, mutations ...backend.Mutation) command.Change {
	return command.Change{Kind: kind, Request: r, Mutations: mutations}
}

func decide(kind command.Kind, r command.Request, outcome command.Outcome, stamp topology.Stamp) command.Change {
	return command.Change{Kind: kind, Request: r, Decision: command.Decision{Outcome: outcome, Stamp: stamp}, Span: keys.Point(deviceB)}
}

func expect(t *testing.T, r *Range, stamp topology.Stamp, c command.Change, want command.Status) command.Result {
	t.Helper()
	result := apply(r, stamp, c.Encode(nil))
	if result.Status != want {
		t.Fatalf("command %d at stamp %d answered %+v, want status %d", c.Kind, stamp, result, want)
	}
	return result
}

func numbers(r *Range, stamp topology.Stamp, known map[command.RequestID]command.Decision) (all []int64, err error) {
	view := must(r.Open(Read{Span: r.span, Stamp: stamp, Known: known}))
	defer view.Close()
	rows, err := readTable(view, ordersTable)
	for _, row := range rows {
		all = append(all, row.row[0].Int())
	}
	return all, err
}

func expectRows(t *testing.T, r *Range, stamp topology.Stamp, known map[command.RequestID]command.Decision, want ...int64) {
	t.Helper()
	if got, err := numbers(r, stamp, known); err != nil || !slices.Equal(got, want) {
		t.Fatalf("rows at stamp %d are %v with error %v, want %v", stamp, got, err, want)
	}
}

func splitAt(r *Range, cut keys.Key) (left, right *Range) {
	parts := r.Split([]statemachine.Part{{ID: r.id, Span: keys.Span{Start: r.span.Start, End: cut}}, {ID: r.id + 1, Span: keys.Span{Start: cut, End: r.span.End}}}, ignore)
	return parts[0].(*Range), parts[1].(*Range)
}

// reopen saves a store's ranges, and recovers them from a copy of what was synced.
func reopen(t *testing.T, fs *vfs.MemFS, ranges ...*Range) (recovered []*Range) {
	for _, r := range ranges {
		check(t, save(r))
	}
	s := must(openOn(fs.CrashClone(vfs.CrashCloneCfg{}), "data"))
	t.Cleanup(func() { _ = s.Close() })
	for _, r := range must(s.Recover()) {
		recovered = append(recovered, r.Data.(*Range))
	}
	return recovered
}

func TestRetriedCommitAppliesOnce(t *testing.T) {
	fs := vfs.NewCrashableMem()
	r := newWhole(t, fs)
	first := change(command.Commit, request(1, deviceA), mutation(deviceA, 0, 1), mutation(deviceB, 0, 2))
	expect(t, r, 5, first, command.Done)
	expect(t, r, 6, change(command.Commit, request(2, deviceA), mutation(deviceA, 1, 0), mutation(deviceB, 2, 0)), command.Done)

	left, right := splitAt(r, deviceB)
	left = reopen(t, fs, left, right)[0]
	if got := expect(t, left, 7, first, command.Done).Decision.Stamp; got != 5 {
		t.Fatalf("the retry was stamped %d, want the first attempt's 5", got)
	}
	expect(t, left, 8, change(command.Prepare, first.Request, mutation(deviceA, 0, 1)), command.Decided)
	expect(t, left, 101, first, command.Expired)
	expectRows(t, left, 101, nil)
	expectRows(t, left, 5, nil, 1)
}

func TestARepeatFindsItsRecordAmongManyWhereverTheRangeHasGone(t *testing.T) {
	const commits, lifetime = 400, 50
	fs := vfs.NewCrashableMem()
	r, lasting := newWhole(t, fs), request(255, deviceB)
	commit := func(n int64) command.Change {
		device := []keys.Key{deviceA, deviceB}[n%2]
		own := command.Request{ID: command.RequestID{byte(n >> 8), byte(n)}, Anchor: device, Deadline: topology.Stamp(n + lifetime)}
		return change(command.Commit, own, mutation(device, max(n-2, 0), n))
	}
	expect(t, r, 1, decide(command.Decide, lasting, command.Committed, 0), command.Done)
	for n := int64(1); n <= commits; n++ {
		expect(t, r, topology.Stamp(n), commit(n), command.Done)
	}
	expectRecords := func(r *Range) {
		t.Helper()
		for n := int64(commits - lifetime); n <= commits; n++ {
			if got := expect(t, r, commits, commit(n), command.Done).Decision.Stamp; got != topology.Stamp(n) {
				t.Fatalf("the repeat of commit %d was stamped %d", n, got)
			}
		}
		expect(t, r, commits, commit(commits-lifetime-1), command.Expired)
		expect(t, r, commits, change(command.Prepare, lasting, mutation(deviceB, commits-1, 1)), command.Decided)
	}
	expectRecords(r)
	other := newWhole(t, vfs.NewMem())
	expectRecords(stage(t, r.Export(), other.store, 1, keyspace.Everything).Install(nil, []statemachine.Range{other}, ignore).(*Range))
	left, right := splitAt(r, deviceB)
	r = left.Merge(right, statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
	expectRecords(r)
	expectRecords(reopen(t, fs, r)[0])
}

func TestConflictChangesNothing(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	expect(t, r, 1, change(command.Commit, request(1, deviceA), mutation(deviceB, 0, 2)), command.Done)
	got := expect(t, r, 2, change(command.Commit, request(2, deviceA), mutation(deviceA, 0, 1), mutation(deviceB, 3, 4)), command.Conflicted)
	if len(got.Conflicts) != 1 || got.Conflicts[0].Mutation != 1 || !slices.Equal(got.Conflicts[0].Newest, rowOf(2)) {
		t.Fatalf("conflicts are %+v", got.Conflicts)
	}
	expectRows(t, r, 2, nil, 2)

	widened := mutation(deviceB, 2, 5)
	widened.Old = append(widened.Old, types.NewText("added later"))
	expect(t, r, 3, change(command.Commit, request(3, deviceA), widened), command.Done)

	inserted := expect(t, r, 4, change(command.Insert, command.Request{}, mutation(deviceA, 0, 7), mutation(deviceA, 0, 8), mutation(deviceB, 0, 9)), command.Done)
	if !slices.Equal(inserted.Skipped, []int{1, 2}) {
		t.Fatalf("insert skipped %v", inserted.Skipped)
	}
	expectRows(t, r, 4, nil, 7, 5)
}

func TestCommandsOutsideTheSpanChangeNothing(t *testing.T) {
	left, _ := splitAt(newWhole(t, vfs.NewMem()), deviceB)
	both := []backend.Mutation{mutation(deviceA, 0, 1), mutation(deviceB, 0, 2)}
	for _, kind := range []command.Kind{command.Commit, command.Insert, command.Prepare} {
		expect(t, left, 1, change(kind, request(1, deviceA), both...), command.OutOfSpan)
	}
	for _, kind := range []command.Kind{command.Decide, command.Resolve, command.Release} {
		expect(t, left, 1, decide(kind, request(1, deviceB), command.Committed, 1), command.OutOfSpan)
	}
	if got := appendReadings(left, 1, []backend.Reading{{Device: deviceA}, {Device: deviceB}}); got.Status != command.OutOfSpan {
		t.Fatalf("append answered %+v", got)
	}
	if runs := left.DeviceRuns(); len(runs) != 0 {
		t.Fatalf("the range has devices %v", runs)
	}
}

func TestIntentsFollowTheirRows(t *testing.T) {
	fs := vfs.NewCrashableMem()
	r := newWhole(t, fs)
	txn := request(1, deviceA)
	expect(t, r, 1, change(command.Commit, request(9, deviceB), mutation(deviceB, 0, 2)), command.Done)
	expectRows(t, r, 1, nil, 2)
	prepare := change(command.Prepare, txn, mutation(deviceA, 0, 1), mutation(deviceB, 2, 3))
	expect(t, r, 5, prepare, command.Done)
	expect(t, r, 6, prepare, command.Done)

	left, right := splitAt(r, deviceB)
	recovered := reopen(t, fs, left, right)
	left = recovered[0]
	peer := newWhole(t, vfs.NewMem())
	right = stage(t, recovered[1].Export(), peer.store, right.id, right.span).Install(nil, []statemachine.Range{peer}, ignore).(*Range)
	if got := right.intents.First(txn.ID, 0); right.intents.Requests() != 1 || len(got) != 1 || got[0].Device != deviceB {
		t.Fatalf("intents are %+v", got)
	}
	if got := expect(t, right, 7, change(command.Commit, request(2, deviceB), mutation(deviceB, 2, 4)), command.Blocked); got.Blocker != txn {
		t.Fatalf("blocked by %+v", got.Blocker)
	}

	expectRows(t, right, 4, nil, 2)
	_, err := numbers(right, 5, nil)
	if met, ok := errors.AsType[*command.IntentError](err); !ok || !slices.Equal(met.Requests, []command.Request{txn}) {
		t.Fatalf("reading an intent gave %v", err)
	}
	expectRows(t, right, 20, map[command.RequestID]command.Decision{txn.ID: {}}, 2)

	decision := expect(t, left, 10, decide(command.Decide, txn, command.Committed, 0), command.Done).Decision
	if again := expect(t, left, 11, decide(command.Decide, txn, command.Aborted, 0), command.Done).Decision; again != decision || decision.Stamp != 10 {
		t.Fatalf("decided %+v and then %+v", decision, again)
	}
	expectRows(t, left, 9, nil)
	expectRows(t, left, 10, nil, 1)
	known := map[command.RequestID]command.Decision{txn.ID: decision}
	expectRows(t, right, 9, known, 2)
	expectRows(t, right, 10, known, 3)

	// The commit lands in the range's past, under what earlier readers have cached.
	expect(t, right, 21, decide(command.Resolve, txn, command.Committed, 10), command.Done)
	expectRows(t, right, 20, nil, 3)
	expectRows(t, right, 9, nil, 2)
	if left.intents.Requests()+right.intents.Requests() != 0 {
		t.Fatal("intents remain")
	}

	// A stray repeat of the prepare finds the row as it expects, and still has no effect.
	expect(t, right, 22, change(command.Commit, request(3, deviceB), mutation(deviceB, 3, 2)), command.Done)
	expect(t, right, 23, change(command.Prepare, txn, mutation(deviceB, 2, 3)), command.Done)
	expectRows(t, right, 23, known, 2)
	expect(t, right, 24, decide(command.Resolve, txn, command.Committed, 10), command.Done)
	expectRows(t, right, 24, nil, 2)
}

func TestRecordsLastUntilReleasedAndPastTheDeadline(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	txn, late := request(1, deviceA), request(2, deviceA)
	expect(t, r, 5, change(command.Prepare, late, mutation(deviceB, 0, 1)), command.Done)
	expect(t, r, 10, decide(command.Decide, txn, command.Committed, 0), command.Done)
	expect(t, r, 101, decide(command.Decide, late, command.Committed, 0), command.Expired)
	expectRows(t, r, 101, nil)
	expect(t, r, 500, decide(command.Release, txn, 0, 0), command.Done)
	for stamp, want := range map[topology.Stamp]command.Outcome{9: command.Undecided, 10: command.Committed, 499: command.Committed, 501: command.Undecided} {
		view := openAt(r, stamp)
		if got := must(view.Decision(txn)); got.Outcome != want {
			t.Errorf("the record at stamp %d is %+v, want outcome %d", stamp, got, want)
		}
		view.Close()
	}
	check(t, save(r))
	r.Forget(501)
	check(t, save(r))
	if left := keysOnDisk(r.store, keyspace.KindRow) + keysOnDisk(r.store, keyspace.KindUnsettled); left != 0 {
		t.Fatalf("%d keys remain on disk", left)
	}
}

func TestAbortFencesADelayedCommit(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	expect(t, r, 1, decide(command.Decide, request(1, deviceA), command.Aborted, 0), command.Done)
	expect(t, r, 2, change(command.Commit, request(1, deviceA), mutation(deviceA, 0, 1)), command.Decided)
	expectRows(t, r, 2, nil)
}

func keysOnDisk(s *Store, kind byte) (count int) {
	_ = s.db.Each([]byte{kind}, []byte{kind + 1}, func(_, _ []byte) error {
		count++
		return nil
	})
	return count
}

func TestDroppedTablesLeaveTheDisk(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	for _, device := range []keys.Key{deviceA, deviceB} {
		appendReadings(r, 1, steady(device, epoch, 5000))
		expect(t, r, 1, change(command.Insert, command.Request{}, mutation(device, 0, 1)), command.Done)
	}
	expect(t, r, 1, change(command.Prepare, request(1, deviceA), mutation(deviceB, 1, 2)), command.Done)
	left, right := splitAt(r, deviceB)
	for _, table := range left.Tables() {
		expect(t, left, 2, command.Change{Kind: command.DropTable, Table: table}, command.Done)
	}
	r = left.Merge(right, statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
	appendReadings(r, 3, steady(deviceA, 2*epoch, 2000))
	expect(t, r, 3, change(command.Insert, command.Request{}, mutation(deviceA, 0, 1)), command.Done)
	check(t, save(r))
	if size, keys := r.Size(), keysOnDisk(r.store, keyspace.KindRow)+keysOnDisk(r.store, keyspace.KindBlock); size.Sensors != 0 || keys != 0 || len(r.Tables())+r.intents.Requests() != 0 {
		t.Fatalf("%+v, %d keys and tables %v remain", size, keys, r.Tables())
	}
	if _, err := numbers(r, 1, nil); !sqlstate.Is(err, pgerrcode.UndefinedTable) {
		t.Fatalf("reading a dropped table gave %v", err)
	}
}

func TestLargeTableStreamsAndStaysOutOfMemory(t *testing.T) {
	const count, rowBytes = 3000, 8 << 10
	r := newWhole(t, vfs.NewMem())
	for i := range count {
		row := []types.Value{types.NewInt(int64(i)), types.NewText(fmt.Sprint(i, strings.Repeat("x", rowBytes)))}
		m := backend.Mutation{Table: ordersTable, Device: []keys.Key{deviceA, deviceB}[2*i/count], RowKey: fmt.Sprintf("%05d", i), New: row}
		expect(t, r, 1, change(command.Insert, command.Request{}, m), command.Done)
		if i == count*3/4 {
			check(t, save(r))
		}
	}
	view := openAt(r, 1)
	next, pieces := int64(0), 0
	check(t, view.Batches(func(b scan.Batch) error {
		return b.ScanRows(scan.AllRows(ordersTable), func(rows scan.Rows) bool {
			for _, n := range rows.Columns[0].Ints {
				next++
				if n != next-1 {
					t.Fatalf("row %d came in place of %d", n, next-1)
				}
			}
			pieces++
			return true
		})
	}))
	view.Close()
	if next != count || pieces < count*rowBytes/pieceBytes+1 {
		t.Fatalf("%d rows came in %d pieces", next, pieces)
	}
	check(t, save(r))
	if len(r.published.Load().rows.Overlay()) != 0 || hasTable(r, 1, 2) {
		t.Fatal("the table is still in memory")
	}
}

func TestBadNamesDoNotStopTheStore(t *testing.T) {
	r, bad := newWhole(t, vfs.NewMem()), keys.Device("p", "l", "a\x00b")
	if got := appendReadings(r, 1, append(steady(deviceA, epoch, 2), steady(bad, epoch, 1)...)); !slices.Equal(got.Skipped, []int{2}) {
		t.Fatalf("append answered %+v", got)
	}
	expect(t, r, 2, change(command.Commit, request(1, deviceA), mutation(deviceA, 0, 1), mutation(bad, 0, 1)), command.Failed)
	expect(t, r, 2, change(command.Commit, request(1, bad), mutation(deviceA, 0, 1)), command.Failed)
	check(t, save(r))
	expectRows(t, r, 2, nil)
	expectCount(t, r, 2, math.MinInt64, 2)
}
