package rows

import (
	"testing"

	"shoal/internal/contract/scan"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// tableAt builds a table of one row that changed at stamps 10 and 20.
func tableAt(t *testing.T, stamp topology.Stamp) *Table {
	row := types.AppendRow(nil, []types.Value{types.NewInt(1)})
	chain := Chain{Versions: []Version{{Stamp: 10, Row: row}, {Stamp: 20, Row: row}}}
	b := NewBuilder(1, 1, stamp, nil)
	if _, err := b.Add(0, chain.Append(nil)); err != nil {
		t.Fatal(err)
	}
	return b.Finish()
}

func TestCachedTableServesOnlyItsStamps(t *testing.T) {
	budget, cache := Budget{limitBytes: 1 << 20}, new(Cache)
	expect := func(first, end topology.Stamp) {
		t.Helper()
		for stamp := range topology.Stamp(40) {
			if got, want := cache.Get(1, stamp, 1) != nil, stamp >= first && stamp < end; got != want || cache.Get(1, stamp, 2) != nil {
				t.Fatalf("a hit at stamp %d is %v, want %v", stamp, got, want)
			}
		}
	}
	budget.Put(cache, tableAt(t, 15), 0)
	expect(10, 20)
	budget.Put(cache, tableAt(t, 25), 0)
	budget.Put(cache, tableAt(t, 15), 0)
	expect(20, 40)
	cache.Changed(1, 0, 1, 30, 1)
	budget.Put(cache, tableAt(t, 25), 0)
	expect(20, 30)
}

// A busy node's readers are always overtaken by a change. If their tables were never kept, each
// would have more to read than the last.
func TestTableThatAChangeOvertookIsKeptUpToThatChange(t *testing.T) {
	budget, cache, kept := Budget{limitBytes: 1 << 20}, new(Cache), 0
	const readers = 3 * maxRecent
	for number := range uint64(readers) {
		stamp := topology.Stamp(100 + 10*number)
		built := tableAt(t, stamp)
		cache.Changed(1, 0, 1, stamp+5, number+1)
		budget.Put(cache, built, number)
		if cache.Get(1, stamp+4, 1) == built {
			kept++
		}
		if _, valid := cache.Base(1, 1, nil); cache.Get(1, stamp+5, 1) != nil || len(valid) > 0 && valid[0].Holds(stamp+5) {
			t.Fatalf("table %d is used past the change that overtook it", number)
		}
	}
	if kept < readers-3 {
		t.Fatalf("%d of %d tables were kept", kept, readers)
	}
}

type someValue struct{}

func (someValue) Prefetch() {}

func TestDerivedValuesAreKeptOnceAskedTwiceAndCharged(t *testing.T) {
	budget, cache, table := Budget{limitBytes: 1 << 20}, new(Cache), tableAt(t, 25)
	budget.Put(cache, table, 0)
	key, before := scan.DerivedKey{Plan: t, Args: "open", Hash: 7}, budget.usedBytes
	if _, wanted := table.Derived(key); wanted {
		t.Error("a key is wanted at first sight")
	}
	if _, wanted := table.Derived(key); !wanted {
		t.Error("a key that came again is not wanted")
	}
	budget.KeepDerived(cache, table, key, someValue{}, 1000)
	if value, _ := table.Derived(key); value != (someValue{}) || budget.usedBytes != before+1000 {
		t.Errorf("got %v, at a charge of %d", value, budget.usedBytes-before)
	}
	if value, _ := table.Derived(scan.DerivedKey{Plan: t, Args: "closed", Hash: 7}); value != nil {
		t.Errorf("another key with the same hash found %v", value)
	}
}

func TestBudgetKeepsWhatIsInUse(t *testing.T) {
	var one Cache
	one.put(tableAt(t, 25), 0)
	budget, caches := Budget{limitBytes: 4 * one.bytes()}, make([]Cache, 50)
	for i := range caches {
		budget.Put(&caches[i], tableAt(t, 25), 0)
		if caches[0].Get(1, 25, 1) == nil {
			t.Fatalf("the busy table was dropped at step %d", i)
		}
	}
	kept := 0
	for i := range caches {
		kept += len(caches[i].all())
	}
	if kept != 4 {
		t.Fatalf("%d tables are kept, want 4", kept)
	}
}

// A recovery can give a column's position to one of another type, if no row is left with the first.
func TestAColumnDoesNotKeepTheKindOfRowsThatAreGone(t *testing.T) {
	want := types.NewText("new")
	chain := Chain{Versions: []Version{{Stamp: 30, Row: types.AppendRow(nil, []types.Value{want})}}}
	b := NewBuilder(1, 1, 35, nil)
	b.Rebase(tableAt(t, 25))
	if _, err := b.Add(0, chain.Append(nil)); err != nil {
		t.Fatal(err)
	}
	if got := b.Finish().Columns[0].Get(0); got != want {
		t.Errorf("read %v, want %v", got, want)
	}
}
