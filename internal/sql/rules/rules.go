// Package rules holds a transaction's rows to their tables' constraints, keeps their indexes, and reads by those.
//
// A commit checks only the rows that it writes, so every rule that spans rows is made a conflict over one row:
//
//   - An index's entries are rows, which change in the same commit as theirs. Two rows with one unique value need the same entry.
//   - A commit that gives a row a foreign key writes its parent's entry again, unchanged, and expects only its value. So such commits do
//     not fail each other. One that deletes the entry expects it not to have been written since the snapshot at which it found no children.
//
// A Keeper belongs to one statement. Any goroutine may use Plans and a Query.
package rules

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// Keeper works on what a transaction sees: a snapshot, and its own writes.
type Keeper struct {
	Context context.Context
	// Env has the snapshot, and the plants that the transaction is limited to.
	Env exec.Env
	// Catalog has the transaction's own definitions.
	Catalog *catalog.Catalog
	Writes  *commit.WriteSet
	Plans   *Plans
	// Charge pays for a row that is added to Writes, and returns its backend.Mutation.StoredExcess.
	Charge func(row []types.Value) (excess int, err error)
	// ChargeFound pays for a stored row that is kept meanwhile.
	ChargeFound func(row []types.Value) error
	// Deferred reports whether a foreign key waits for the commit.
	Deferred func(*catalog.ForeignKey) bool
	// Acted is set once a foreign key's action has read rows.
	Acted bool
	// Deleted counts the rows that Apply has seen go, with those of cascades.
	Deleted int
}

// Plans keeps the compiled queries of tables, which never change once they are planned against. The zero value is empty.
type Plans struct {
	byKey sync.Map
	count atomic.Int64
}

// maxPlans is how many are kept before all are forgotten, with those of tables that are gone.
const maxPlans = 2048

// planKey names a query by the tables that it depends on, its job, and which of their rules it is for.
type planKey struct {
	table, other *catalog.Table
	job, rule    string
	index        catalog.TableID
}

// query is a compiled plan.
type query struct {
	whole    *exec.Query
	narrowed *Narrowed
	tables   []*catalog.Table
}

func (k *Keeper) compile(logical plan.Node) (q *query, err error) {
	q = &query{narrowed: Narrow(logical)}
	plan.Visitor{Node: func(n plan.Node) {
		if scan, ok := n.(*plan.Scan); ok {
			q.tables = append(q.tables, scan.Table)
		}
	}}.WalkNode(logical)
	q.whole, err = exec.Compile(nil, k.Catalog.ClusterVersion, logical)
	return q, err
}

func (k *Keeper) planned(key planKey, logical func() (plan.Node, error)) (*query, error) {
	if found, ok := k.Plans.byKey.Load(key); ok {
		return found.(*query), nil
	}
	root, err := logical()
	if err != nil {
		return nil, err
	}
	q, err := k.compile(root)
	if err != nil {
		return nil, err
	}
	if k.Plans.count.Add(1)%maxPlans == 0 {
		k.Plans.byKey.Clear()
	}
	k.Plans.byKey.Store(key, q)
	return q, nil
}

// everyPlant returns an Env that sees the stored rows of all plants. Whoever uses it must show none of them.
func (k *Keeper) everyPlant(args []types.Value) *exec.Env {
	env := k.Env
	env.Plants, env.Only, env.Changes, env.Params, env.InParts = nil, nil, nil, args, false
	return &env
}

// run runs a query over what the transaction sees, in every plant. input is the rows of bind.InputTable.
func (k *Keeper) run(q *query, args []types.Value, input [][]types.Value, emit func([][]types.Value) error) error {
	env := k.everyPlant(args)
	env.Virtual, env.Growing = func(string) ([][]types.Value, error) { return input, nil }, nil
	for _, table := range q.tables {
		env.Changes = k.withChanges(env.Changes, table)
	}
	narrowed, _, err := k.Resolve(q.narrowed, env)
	if err != nil {
		return err
	}
	if narrowed == nil {
		narrowed = q.whole
	}
	return narrowed.Run(k.Context, env, emit)
}

func (k *Keeper) withChanges(all map[catalog.TableID]exec.Changes, table *catalog.Table) map[catalog.TableID]exec.Changes {
	if !slices.Contains(k.Writes.Tables, table.ID) {
		return all
	}
	if all == nil {
		all = map[catalog.TableID]exec.Changes{}
	}
	all[table.ID] = k.Writes.Changes(table)
	return all
}

// Run runs a query that is needed only once, over what the transaction sees.
func (k *Keeper) Run(logical plan.Node, emit func([][]types.Value) error) error {
	q, err := k.compile(logical)
	if err != nil {
		return err
	}
	return k.run(q, nil, nil, emit)
}

// find returns what the transaction sees under the keys of some rows of target, which is owner or the entries of one of its indexes.
func (k *Keeper) find(owner, target *catalog.Table, rows [][]types.Value) (commit.StoredRows, error) {
	found, wanted := commit.StoredRows{}, map[commit.RowID]bool{}
	var unknown [][]types.Value
	for _, row := range rows {
		id := commit.Identify(target, row)
		if own, changed := k.Writes.Row(id); changed {
			found[id] = own
		} else if !wanted[id] && target.ID < catalog.FirstPrivateID {
			wanted[id], unknown = true, append(unknown, row)
		}
	}
	if unknown == nil {
		return found, nil
	}
	q, err := k.planned(planKey{table: owner, job: "find", index: target.ID}, func() (plan.Node, error) { return bind.Lookup(target, FixedKeyParts(target)), nil })
	if err != nil {
		return nil, err
	}
	for args := range Lookups(target, unknown) {
		err := q.whole.Run(k.Context, k.everyPlant(args), func(stored [][]types.Value) error {
			for _, row := range stored {
				id := commit.Identify(target, row)
				if !wanted[id] {
					continue
				}
				if found[id] = slices.Clone(row); !target.IsEntries {
					if err := k.ChargeFound(row); err != nil {
						return err
					}
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// replace adds to the writes the change of a row that the transaction sees. Either version may be nil.
func (k *Keeper) replace(id commit.RowID, old, next []types.Value) error {
	excess, err := k.Charge(slices.Concat(old, next))
	m := backend.Mutation{Old: old, New: next}
	if old != nil {
		m.Seen, m.StoredExcess = k.Env.Snapshot.Stamp, excess
	}
	k.Writes.SetRow(id, m)
	return err
}
