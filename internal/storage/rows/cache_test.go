package rows

import (
	"runtime"
	"testing"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

func rowOf(values ...types.Value) []byte { return types.AppendRow(nil, values) }

// oneRow is a table of one row in a group of one device, with its cache.
type oneRow struct {
	t      *testing.T
	budget *Budget
	cache  Cache
	chain  Chain
	number uint64
}

func newOneRow(t *testing.T, budget *Budget) *oneRow {
	r := &oneRow{t: t, budget: budget}
	r.set(10, types.NewInt(1), types.NewInt(1))
	return r
}

func (r *oneRow) set(stamp topology.Stamp, values ...types.Value) {
	r.chain.Add(Version{Stamp: stamp, Row: rowOf(values...)})
	r.changed(stamp, stamp)
}

func (r *oneRow) changed(from, stamp topology.Stamp) {
	r.number++
	r.budget.Changed(&r.cache, &Change{Table: 1, Devices: 1, Chain: &r.chain, Encoded: r.chain.Append(nil), From: from, Stamp: stamp, Number: r.number})
}

// startRead returns the end of a read of the whole table.
func (r *oneRow) startRead(stamp topology.Stamp) (finish func()) {
	encoded, number := r.chain.Append(nil), r.number
	return func() {
		r.budget.Expect(&r.cache, 1, 1)
		b := NewLastingBuilder(scan.AllColumns, stamp, false)
		defer b.Release()
		if _, err := b.Add(0, nil, encoded); err != nil {
			r.t.Fatal(err)
		}
		r.budget.Put(&r.cache, 1, 1, b, true, number)
	}
}

func (r *oneRow) ledger(stamp topology.Stamp) *Ledger { return r.cache.Ledger(1, stamp, 1) }

func (r *oneRow) firstColumn(stamp topology.Stamp) types.Value {
	b := NewBuilder(scan.Column(0), stamp, nil)
	defer b.Release()
	if done, err := b.Patch(r.ledger(stamp), 0, 0); !done || err != nil {
		r.t.Fatalf("the row at %d is not patched: %v", stamp, err)
	}
	piece, _ := b.Piece()
	return piece.Columns[0].Get(0)
}

func TestAChangeMattersOnlyToItsColumnsAndAcrossItsStamp(t *testing.T) {
	r := newOneRow(t, &Budget{limitBytes: 1 << 20})
	r.startRead(15)()
	r.set(20, types.NewInt(1), types.NewInt(2))
	l := r.ledger(15)
	if r.ledger(9) != nil || r.cache.Ledger(1, 15, 2) != nil {
		t.Error("the ledger serves what it does not know")
	}
	for stamp := topology.Stamp(10); stamp < 30; stamp++ {
		for position, want := range []bool{false, stamp >= 20} {
			columns := scan.Column(position)
			if l.Between(15, stamp, columns).Has(0) != want || (l.Version(15, columns) != l.Version(stamp, columns)) != want {
				t.Errorf("that column %d differs at %d should be %v", position, stamp, want)
			}
		}
	}
}

// A busy node's readers are always overtaken by a change.
func TestTableThatAChangeOvertookIsKeptAndPatched(t *testing.T) {
	r := newOneRow(t, &Budget{limitBytes: 1 << 20})
	for stamp := topology.Stamp(20); stamp <= 30; stamp += 10 {
		finish := r.startRead(stamp - 5)
		r.set(stamp, types.NewInt(int64(stamp)))
		if finish(); (r.ledger(stamp) != nil) != (stamp == 30) {
			t.Fatal("only the second reader's ledger has listed the change that overtook it")
		}
	}
	if before, after := r.firstColumn(29), r.firstColumn(30); before.Int() != 20 || after.Int() != 30 {
		t.Errorf("the row was %v, and then %v", before, after)
	}
}

func TestTableWithAnIntentIsNotKeptByALedgerThatMissedItsEnd(t *testing.T) {
	r := newOneRow(t, &Budget{limitBytes: 1 << 20})
	r.chain.Locked, r.chain.Intent = true, Version{Stamp: 20, Row: rowOf(types.NewInt(2))}
	r.changed(20, 20)
	slow := r.startRead(30)
	r.chain.Resolve(command.Decision{Outcome: command.Committed, Stamp: 25})
	r.changed(20, 31)
	r.startRead(29)()
	if slow(); r.firstColumn(30).Int() != 2 {
		t.Error("the commit is lost")
	}
}

type someValue struct{}

func (someValue) Prefetch() {}

func TestDerivedValuesAreKeptOnceAskedTwiceAndOutliveTheirTable(t *testing.T) {
	budget := &Budget{limitBytes: 1 << 20}
	r := newOneRow(t, budget)
	r.startRead(25)()
	key, before, read := scan.DerivedKey{Plan: t, Args: "open", Hash: 7}, budget.Bytes(), scan.AllRows(1)
	find := func(key scan.DerivedKey) scan.Derived { return r.cache.Derived(r.ledger(25), read.Columns, key, 25) }
	if find(key).Wanted {
		t.Error("a key is wanted at first sight")
	}
	if !find(key).Wanted {
		t.Error("a key that came again is not wanted")
	}
	budget.KeepDerived(&r.cache, r.ledger(25), read, key, 25, someValue{}, 100)
	if got := find(key).Value; got != (someValue{}) || budget.Bytes() != before+100 {
		t.Errorf("got %v, at a charge of %d", got, budget.Bytes()-before)
	}
	if got := find(scan.DerivedKey{Plan: t, Args: "closed", Hash: 7}).Value; got != nil {
		t.Errorf("another key with the same hash found %v", got)
	}
	if budget.SetLimit(budget.Bytes() - 1); r.ledger(25).Table != nil || find(key).Value == nil {
		t.Error("the table was not evicted alone")
	}
	if budget.SetLimit(0); r.ledger(25) != nil || budget.Bytes() != 0 {
		t.Errorf("%d bytes are left", budget.Bytes())
	}
}

func TestBudgetKeepsWhatIsInUse(t *testing.T) {
	budget := &Budget{limitBytes: 1 << 20}
	busy := newOneRow(t, budget)
	busy.startRead(25)()
	limit := 6 * budget.Bytes()
	budget.SetLimit(limit)
	others := make([]*oneRow, 50)
	defer runtime.KeepAlive(others)
	for i := range others {
		busy.cache.UseTables()
		others[i] = newOneRow(t, budget)
		others[i].startRead(25)()
		if l := busy.ledger(25); l == nil || l.Table == nil || budget.Bytes() > limit {
			t.Fatalf("at step %d, with %d bytes, the busy ledger is %v", i, budget.Bytes(), l)
		}
	}
}

func TestCachesThatAreGoneStopCounting(t *testing.T) {
	budget := &Budget{limitBytes: 1 << 30}
	for range 10 {
		newOneRow(t, budget).startRead(25)()
	}
	for deadline := time.Now().Add(time.Minute); budget.Bytes() > 0; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are still counted", budget.Bytes())
		}
	}
}

func TestChangesThatNobodyReadsTakeBoundedMemory(t *testing.T) {
	budget := &Budget{limitBytes: 1 << 30}
	r := newOneRow(t, budget)
	r.startRead(15)()
	for stamp := topology.Stamp(20); stamp < 20*mostChanges; stamp++ {
		r.chain.Prune(stamp - 1)
		if r.set(stamp, types.NewInt(int64(stamp))); budget.Bytes() > mostChangeBytes {
			t.Fatalf("the cache has %d bytes at %d", budget.Bytes(), stamp)
		}
	}
}

// A recovery can give a column's position to one of another type, if no row is left with the first.
func TestAColumnDoesNotKeepTheKindOfRowsThatAreGone(t *testing.T) {
	r, want := newOneRow(t, &Budget{limitBytes: 1 << 20}), types.NewText("new")
	r.startRead(25)()
	if r.set(30, want); r.firstColumn(35) != want {
		t.Errorf("read %v, want %v", r.firstColumn(35), want)
	}
}

func TestAReaderThatFellBehindIsNotGivenALaterValue(t *testing.T) {
	key, read := scan.DerivedKey{Plan: t, Hash: 7}, scan.AllRows(1)
	for name, meanwhile := range map[string]func(*oneRow){
		"the ledger went on":       func(*oneRow) {},
		"the ledger was evicted":   func(r *oneRow) { r.cache.drop(ledgerPart) },
		"the ledger was made anew": func(r *oneRow) { r.cache.drop(ledgerPart); r.startRead(25)() },
		"the list of changes was trimmed": func(r *oneRow) {
			for i := range topology.Stamp(2 * mostChanges) {
				r.set(40+i, types.NewInt(3), types.NewInt(1))
			}
		},
	} {
		r := newOneRow(t, &Budget{limitBytes: 1 << 20})
		r.startRead(25)()
		early := r.ledger(25)
		r.set(30, types.NewInt(2), types.NewInt(1))
		r.budget.KeepDerived(&r.cache, r.ledger(35), read, key, 35, someValue{}, 100)
		meanwhile(r)
		if found := r.cache.Derived(early, read.Columns, key, 25); found.Value != nil && !found.Stale.Has(0) {
			t.Errorf("%s: a value from after a change passes for one from before it", name)
		}
	}
}
