package rules

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// maxMatches bounds the values that an index is asked for, and the rows that it may name. Past that, the table is read as without it.
const maxMatches = 1000

// Narrowed is a query whose scans of some tables are cut down to a few primary keys, which indexes give before it runs. Its conditions
// stay, so those keys need only include the right ones.
type Narrowed struct {
	logical plan.Node
	// parameters is how many the query has. The keys follow.
	parameters int
	probes     []*probe

	once     sync.Once
	compiled *exec.Query
	values   *exec.Query
}

// probe is one use of an index.
type probe struct {
	table *catalog.Table
	index *catalog.Index
	// arrays has, for each of the index's columns, the values that it may have.
	arrays []plan.Expr
}

// choices has an array for some columns. A row can only matter if it has one of those values there.
type choices map[plan.ColumnID]plan.Expr

// Narrow returns nil if no index is of use to a query.
func Narrow(logical plan.Node) *Narrowed {
	n, indexed := &Narrowed{}, false
	plan.Visitor{
		Node: func(node plan.Node) {
			scan, ok := node.(*plan.Scan)
			indexed = indexed || ok && scan.Table.Rules.Indexes != nil
		},
		Expr: func(e plan.Expr) {
			if p, ok := e.(plan.Param); ok {
				n.parameters = max(n.parameters, p.Index+1)
			}
		},
	}.WalkNode(logical)
	if !indexed {
		return nil
	}
	if n.logical = n.rewrite(logical, nil); n.probes == nil {
		return nil
	}
	return n
}

// rewrite takes the choices that hold of a node's rows further up. A join may pad more rows with NULLs for it, which no choice lets through.
func (n *Narrowed) rewrite(node plan.Node, above choices) plan.Node {
	var below choices
	switch node := node.(type) {
	case *plan.Scan:
		return n.narrowScan(node, above)
	case *plan.Filter:
		below = above.with(node.Where)
	case *plan.Join:
		if below = above; node.Kind == plan.InnerJoin {
			below = above.with(node.On)
		}
	case *plan.Limit:
		// The values are worked out before any row is read, and no error of theirs is raised.
		if node.IsBarrier() {
			below = above
		}
	case *plan.Project:
		below = choices{}
		for _, p := range node.Columns {
			if c, ok := p.Expr.(plan.Column); ok && above[p.ID] != nil {
				below[c.ID] = above[p.ID]
			}
		}
	}
	inExpr := plan.Rewriter{Node: func(inner plan.Node) plan.Node { return n.rewrite(inner, nil) }}
	inExpr.Expr = func(e plan.Expr) plan.Expr { return inExpr.InExpr(e) }
	return plan.Rewriter{Node: func(input plan.Node) plan.Node { return n.rewrite(input, below) }, Expr: inExpr.Expr}.InNode(node)
}

func (c choices) with(condition plan.Expr) choices {
	all := choices{}
	maps.Copy(all, c)
	note := func(key plan.Expr, of types.Type, array plan.Expr) {
		if relabel, ok := key.(*plan.Relabel); ok {
			key = relabel.Arg
		}
		column, ok := key.(plan.Column)
		if traits := plan.ExprTraits(array); ok && traits.Constant() && !traits.HasSubquery && !traits.NeedsSession && of.Array() != 0 && bind.Comparable(column.Type, of) {
			all[column.ID] = array
		}
	}
	list := func(key plan.Expr, values ...plan.Expr) {
		t := values[0].ResultType()
		note(key, t, &plan.Array{Elems: values, Type: t.Array()})
	}
	for _, e := range plan.Conjuncts(condition) {
		switch e := e.(type) {
		case *plan.Compare:
			if e.Op == plan.Equal {
				list(e.Left, e.Right)
				list(e.Right, e.Left)
			}
		case *plan.In:
			list(e.Arg, e.List...)
		case *plan.Quantified:
			if e.Op == plan.Equal && !e.All && e.Func == nil {
				note(e.Arg, e.Array.ResultType().Elem(), e.Array)
			}
		}
	}
	return all
}

func (n *Narrowed) narrowScan(scan *plan.Scan, known choices) plan.Node {
	table := scan.Table
	covered := func(columns []int) bool {
		return !slices.ContainsFunc(columns, func(at int) bool { return known[scan.Columns[at].ID] == nil })
	}
	// The primary key leads to a device, or in a small table to its rows, with no further round.
	if scan.Rollup != nil || table.Rules.Indexes == nil || covered(table.PrimaryKey[:FixedKeyParts(table)+1]) {
		return scan
	}
	withinLine := table.Kind != catalog.GlobalTable && covered(table.PrimaryKey[:FixedKeyParts(table)])
	var best *catalog.Index
	for i := range table.Rules.Indexes {
		index := &table.Rules.Indexes[i]
		if index.Building || index.Name == "" || !covered(index.Columns) || withinLine && !index.Unique {
			continue
		}
		if best == nil || index.Unique && !best.Unique || index.Unique == best.Unique && len(index.Columns) > len(best.Columns) {
			best = index
		}
	}
	if best == nil {
		return scan
	}
	first := n.parameters
	for _, p := range n.probes {
		first += len(p.table.PrimaryKey)
	}
	where := bind.AmongParameters(scan, table.PrimaryKey, 0, first)
	if where == nil {
		return scan
	}
	n.probes = append(n.probes, &probe{table, best, plan.Map(best.Columns, func(at int) plan.Expr { return known[scan.Columns[at].ID] })})
	return &plan.Filter{Input: scan, Where: where}
}

// compile leaves compiled nil if the narrowed query is past some limit. The whole one may still run.
func (n *Narrowed) compile(c *catalog.Catalog) {
	values := &plan.Values{Rows: make([][]plan.Expr, 1)}
	for _, p := range n.probes {
		for _, array := range p.arrays {
			values.Columns = append(values.Columns, plan.Column{ID: plan.ColumnID(len(values.Columns) + 1), Type: array.ResultType()})
			values.Rows[0] = append(values.Rows[0], array)
		}
	}
	var err error
	if n.values, err = exec.Compile(nil, c.ClusterVersion, values); err == nil {
		n.compiled, _ = exec.Compile(nil, c.ClusterVersion, n.logical)
	}
}

// Resolve asks the indexes of a query, which may be nil, and adds their keys to the parameters of its Env. It returns what to run
// with that and a line about each index, or nil if the whole query is to run.
func (k *Keeper) Resolve(n *Narrowed, env *exec.Env) (_ *exec.Query, lines []string, _ error) {
	if n == nil {
		return nil, nil, nil
	}
	if n.once.Do(func() { n.compile(k.Catalog) }); n.compiled == nil {
		return nil, nil, nil
	}
	var arrays []types.Value
	// The whole query will raise an error in these, if it comes to need them.
	if n.values.Run(k.Context, k.everyPlant(env.Params), func(rows [][]types.Value) error {
		arrays = slices.Clone(rows[0])
		return nil
	}) != nil {
		return nil, nil, k.Context.Err()
	}
	params := slices.Clone(env.Params[:n.parameters])
	for _, p := range n.probes {
		found, few, err := k.matches(p, arrays[:len(p.arrays)])
		if err != nil || !few {
			return nil, nil, err
		}
		arrays = arrays[len(p.arrays):]
		found = slices.DeleteFunc(found, func(entry []types.Value) bool {
			return p.table.IsByPlant() && !env.Plants.Allows(entry[p.table.DigestColumn()+1].Text())
		})
		params = append(params, candidates(plan.Map(found, p.table.KeyOfEntry), p.table.PrimaryKey)...)
		lines = append(lines, fmt.Sprintf("Look up keys of %s in the index %s  (rows=%d)", p.table.Name, p.index.Name, len(found)))
	}
	env.Params = params
	return n.compiled, lines, nil
}

// matches returns the entries that have some of the values for each column, unless those are too many.
func (k *Keeper) matches(p *probe, arrays []types.Value) (found [][]types.Value, few bool, _ error) {
	if c := k.Env.Snapshot.Catalog; c.IsChanging(p.table) {
		return nil, false, nil
	}
	rows := [][]types.Value{make([]types.Value, len(p.table.Columns))}
	for i, array := range arrays {
		if array.IsNull() {
			return nil, true, nil
		}
		if len(rows)*array.Len() > maxMatches {
			return nil, false, nil
		}
		var longer [][]types.Value
		for _, value := range array.Elements() {
			for _, row := range rows {
				longer = append(longer, slices.Clone(row))
				longer[len(longer)-1][p.index.Columns[i]] = value
			}
		}
		rows = longer
	}
	var starts [][]types.Value
	for _, row := range rows {
		if digest := p.table.Digest(p.index.Columns, row); digest != "" {
			starts = append(starts, p.table.EntryStart(digest))
		}
	}
	found, err := k.entriesOf(p, starts)
	found = append(found, k.keptEntries(p, starts)...)
	return found, len(found) <= maxMatches, err
}

// keptEntries returns those that begin in some ways of the stored rows that the transaction has written again with the same entry.
// Its writes lack such an entry, and another's commit may have taken it from the snapshot since.
func (k *Keeper) keptEntries(p *probe, starts [][]types.Value) (kept [][]types.Value) {
	if !slices.Contains(k.Writes.Tables, p.table.ID) {
		return nil
	}
	at, wanted := p.table.DigestColumn(), map[string]bool{}
	for _, start := range starts {
		wanted[start[at].Text()] = true
	}
	for _, m := range k.Writes.Mutations() {
		if m.Table != p.table.ID || m.Old == nil || m.New == nil {
			continue
		}
		if row := p.table.Widen(m.New); wanted[p.table.Digest(p.index.Columns, row)] {
			kept = append(kept, p.table.Entry(p.index, row))
		}
	}
	return kept
}

// entriesOf returns the entries that begin in some ways. It stops once they are more than maxMatches.
func (k *Keeper) entriesOf(p *probe, starts [][]types.Value) (found [][]types.Value, _ error) {
	entries := p.table.Entries(p.index)
	byDigest := *entries
	byDigest.PrimaryKey = entries.PrimaryKey[:p.table.DigestColumn()+1]
	q, err := k.planned(planKey{table: p.table, job: "match", index: p.index.ID}, func() (plan.Node, error) {
		return &plan.Limit{Input: bind.Among(entries, byDigest.PrimaryKey, FixedKeyParts(entries)), Count: plan.Const{Type: types.Int8, Value: types.NewInt(maxMatches + 1)}}, nil
	})
	if err != nil {
		return nil, err
	}
	changes := k.withChanges(nil, entries)
	for args := range Lookups(&byDigest, starts) {
		env := k.everyPlant(args)
		env.Changes = changes
		err := q.whole.Run(k.Context, env, func(rows [][]types.Value) error {
			found = append(found, plan.Map(rows, slices.Clone)...)
			return nil
		})
		if err != nil || len(found) > maxMatches {
			return found, err
		}
	}
	return found, nil
}
