package exec

import (
	"slices"
	"sort"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// fewToIndex is how many rows are quicker to test than to index.
const fewToIndex = 64

// lookup holds rows that are the same for each outer row, and finds those that a filter above may pass for the current one.
// It keeps their order. It groups them by the columns that the filter equates, and searches a group by each bounded column that is in order.
type lookup struct {
	*once
	keys   []*types.Vector
	wanted operands
	bounds []lookupBound
	table  *column.Table
	// listed has the rows group by group, and starts says where each begins, and then their end. They hold for indexed, an epoch.
	listed, starts, numbers []int32
	indexed                 uint64
	indexHeld               account
}

// lookupBound is a comparison of a held column with one value.
type lookupBound struct {
	values  *types.Vector
	accepts builtin.Comparison
	limit   operand
	// direction is 1 if the column never falls within a group, -1 if it never rises, and 0 if it does both or has a NULL.
	direction int
}

// isFetched reports whether n is rows that have come over the network, at most renamed or in another order.
func isFetched(n plan.Node) bool {
	switch n := n.(type) {
	case *plan.Project:
		return !slices.ContainsFunc(n.Columns, func(p plan.Projection) bool { return !isColumn(p.Expr) }) && isFetched(n.Input)
	case *plan.Sort:
		return !slices.ContainsFunc(n.Keys, func(k plan.SortKey) bool { return !isColumn(k.Expr) }) && isFetched(n.Input)
	case *plan.Shipped, *plan.Gather:
		return true
	}
	return false
}

// lookupTests returns the comparisons by which a lookup can serve a filter. Each has one of the input's columns on its left.
func (b builder) lookupTests(n *plan.Filter) (tests []*plan.Compare) {
	if b.outer == nil || b.plain || !isFetched(n.Input) || !plan.NodeTraits(n.Input).Constant() || plan.ExprTraits(n.Where).Volatile {
		return nil
	}
	own := n.Input.Output()
	for _, condition := range plan.Conjuncts(n.Where) {
		compare, ok := condition.(*plan.Compare)
		if !ok || compare.Op == plan.NotEqual || compare.Op >= plan.Distinct {
			continue
		}
		if !isAmong(compare.Left, own) {
			compare = &plan.Compare{Op: compare.Op.Swapped(), Left: compare.Right, Right: compare.Left}
		}
		if other := plan.ExprTraits(compare.Right); isAmong(compare.Left, own) && !other.Uses(own...) && !other.HasSubquery && !other.NeedsSession {
			tests = append(tests, compare)
		}
	}
	return tests
}

// sortedOnce returns what gives a sort's rows if its input is sorted only once, and then filtered for each outer row, or nil.
func (b builder) sortedOnce(n *plan.Sort) *plan.Filter {
	filter, ok := n.Input.(*plan.Filter)
	if !ok {
		return nil
	}
	swapped := &plan.Filter{Input: &plan.Sort{Input: filter.Input, Keys: n.Keys}, Where: filter.Where}
	if b.lookupTests(swapped) == nil {
		return nil
	}
	return swapped
}

func (b builder) lookup(input plan.Node, tests []*plan.Compare) operator {
	l, inner := &lookup{}, b
	// All the rows are wanted, and are held only here.
	inner.outer, inner.contest = nil, nil
	rows := inner.operator(input)
	l.once = &once{heldRows: heldRows{store: b.store(rows), input: rows}, stops: b.stops}
	var keys, wanted []plan.Expr
	for _, test := range tests {
		c, _ := test.Left.(plan.Column)
		if test.Op == plan.Equal {
			l.keys, keys, wanted = append(l.keys, l.column(c)), append(keys, c), append(wanted, test.Right)
		} else {
			l.bounds = append(l.bounds, lookupBound{values: l.column(c), accepts: comparisonOf(test.Op), limit: b.scalar(test.Right)})
		}
	}
	if l.wanted = b.operands(wanted, sources{}); keys != nil {
		l.table = tableFor(keys)
	}
	return l
}

func (l *lookup) run(next sink) error {
	if err := l.fill(); err != nil {
		return err
	}
	if l.n <= fewToIndex || l.failure != nil {
		return l.once.run(next)
	}
	if l.indexed != l.x.epoch {
		if err := l.index(); err != nil {
			return err
		}
		l.indexed = l.x.epoch
	}
	found, err := l.find()
	if err != nil {
		// The filter reports it, if any row gets that far.
		return l.once.run(next)
	}
	// A limit above mostly wants the first.
	for size := 1; len(found) > 0; size = min(8*size, batchRows) {
		size = min(size, len(found))
		if err := l.x.pushPicked(found[:size], next); err != nil {
			return err
		}
		found = found[size:]
	}
	return nil
}

func (l *lookup) index() error {
	if err := l.numberGroups(); err != nil {
		return err
	}
	l.starts = column.Extended(l.starts[:0], int(slices.Max(l.numbers))+2, 0)
	for _, group := range l.numbers {
		l.starts[group]++
	}
	for group := range l.starts[1:] {
		l.starts[group+1] += l.starts[group]
	}
	l.listed = column.Resized(l.listed, l.n)
	for row, group := range slices.Backward(l.numbers) {
		l.starts[group]--
		l.listed[l.starts[group]] = int32(row)
	}
	for i := range l.bounds {
		l.bounds[i].direction = l.directionOf(l.bounds[i].values)
	}
	return l.x.pace(l.n)
}

func (l *lookup) numberGroups() error {
	const rowBytes = 12
	if l.table == nil {
		l.numbers = column.Extended(l.numbers[:0], l.n, 0)
		return l.x.charge(&l.indexHeld, rowBytes*l.n)
	}
	l.table.Reset()
	l.numbers = l.numbers[:0]
	some := plan.Map(l.keys, func(key *types.Vector) *types.Vector { return &types.Vector{Kind: key.Kind} })
	for from := 0; from < l.n; from += batchRows {
		l.picked = column.Consecutive(l.picked, from, min(from+batchRows, l.n))
		truncate(some)
		appendAll(some, l.keys, l.picked)
		if err := l.x.paceKeys(some...); err != nil {
			return err
		}
		l.numbers = append(l.numbers, l.table.Add(some, len(l.picked))...)
		if err := l.x.charge(&l.indexHeld, rowBytes*l.n+l.table.Footprint()); err != nil {
			return err
		}
	}
	return nil
}

func (l *lookup) directionOf(values *types.Vector) int {
	if slices.Contains(values.Nulls, true) {
		return 0
	}
	rises, falls := false, false
	for i := 1; i < len(l.listed) && (!rises || !falls); i++ {
		if earlier, row := l.listed[i-1], l.listed[i]; l.numbers[earlier] == l.numbers[row] {
			order := types.Compare(values.Get(int(earlier)), values.Get(int(row)))
			rises, falls = rises || order < 0, falls || order > 0
		}
	}
	switch {
	case !falls:
		return 1
	case !rises:
		return -1
	}
	return 0
}

// find returns the rows for the current outer row.
func (l *lookup) find() ([]int32, error) {
	found := l.listed
	if l.table != nil {
		wanted, err := l.wanted.eval(rows{n: 1})
		if err != nil {
			return nil, err
		}
		group := l.table.Find(wanted, 1)[0]
		if group == column.Absent {
			return nil, nil
		}
		found = l.listed[l.starts[group]:l.starts[group+1]]
	}
	for i := range l.bounds {
		bound := &l.bounds[i]
		limit, err := bound.limit.value()
		if err != nil || limit.IsNull() {
			return nil, err
		}
		if bound.direction == 0 {
			continue
		}
		// The rows that pass are either the first or the last ones.
		leads := bound.accepts.Holds(-bound.direction)
		edge := sort.Search(len(found), func(i int) bool {
			return bound.accepts.Holds(types.Compare(bound.values.Get(int(found[i])), limit)) != leads
		})
		if leads {
			found = found[:edge]
		} else {
			found = found[edge:]
		}
	}
	return found, nil
}
