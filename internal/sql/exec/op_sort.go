package exec

import (
	"math"
	"slices"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/system/simd"
	"shoal/internal/values/types"
)

// sortKeys holds the values by which stored rows are ordered.
type sortKeys struct {
	order  column.Order
	exprs  operands
	stored []*types.Vector
}

func (b builder) sortKeys(keys []plan.SortKey, from source) sortKeys {
	exprs := plan.Map(keys, func(k plan.SortKey) plan.Expr { return k.Expr })
	return sortKeys{
		order: plan.Map(keys, func(k plan.SortKey) column.Direction {
			return column.Direction{Descending: k.Descending, NullsFirst: k.NullsFirst}
		}),
		exprs:  b.operands(exprs, from),
		stored: vectorsFor(exprs),
	}
}

func vectorsFor(exprs []plan.Expr) []*types.Vector {
	return plan.Map(exprs, func(e plan.Expr) *types.Vector { return newVector(e.ResultType()) })
}

func appendAll(vectors, from []*types.Vector, picked []int32) {
	for i, v := range vectors {
		column.Append(v, from[i], picked)
	}
}

type sorter struct {
	store
	input operator
	keys  sortKeys
	// computed has those of the stored keys that are not among the store's columns, and computedAt their positions.
	computed   []*types.Vector
	computedAt []int
	// wanted is how many of the first rows will be read.
	wanted int
	// trimmed says that the first wanted stored rows are in order, so that a row which
	// does not come before the last of them can be dropped.
	trimmed bool
	// inOrder says that sorted lists the rows as they are stored.
	inOrder           bool
	sorted, positions []int32
	flags             []int64
	kept              subset
	scratch           types.Vector
	keysHeld          account
}

// contest lets a scan see the sort that its rows go to.
type contest struct {
	first  plan.SortKey
	sorter *sorter
	// If the first key is just a column of a scan of summaries, these say which.
	scan *plan.SummaryScan
	stat plan.StatKind
}

// findStat looks for the stat that a column of n is.
func (c *contest) findStat(n plan.Node, key plan.Expr) {
	switch n := n.(type) {
	case *plan.Project:
		if i := slices.IndexFunc(n.Columns, func(p plan.Projection) bool { return plan.Expr(p.Column()) == key }); i >= 0 {
			c.findStat(n.Input, n.Columns[i].Expr)
		}
	case *plan.EachBatch, *plan.Filter:
		c.findStat(plan.Inputs(n)[0], key)
	case *plan.Join:
		if n.Kind != plan.FullJoin {
			c.findStat(n.Left, key)
		}
	case *plan.SummaryScan:
		if i := slices.IndexFunc(n.Stats, func(s plan.Stat) bool { return plan.Expr(s.Column) == key }); i >= 0 {
			c.scan, c.stat = n, n.Stats[i].Kind
		}
	}
}

// cutoff returns the first key of the last row that is still wanted, once the sort knows one.
func (c *contest) cutoff() (_ types.Value, known bool) {
	if c == nil || !c.sorter.trimmed {
		return types.Null(), false
	}
	return c.sorter.keys.stored[0].Get(c.sorter.wanted - 1), true
}

// accepts returns how the first key of a row that is wanted compares with the cutoff.
func (c *contest) accepts() builtin.Comparison {
	if c.first.Descending {
		return builtin.GreaterOrEqual
	}
	return builtin.LessOrEqual
}

func (b builder) sort(n *plan.Sort) operator {
	if b.comesSorted(n) {
		b.contest = nil
		return b.operator(n.Input)
	}
	if filter := b.sortedOnce(n); filter != nil {
		return b.filter(filter)
	}
	b.contest = &contest{first: n.Keys[0]}
	b.contest.findStat(n.Input, n.Keys[0].Expr)
	b.contest.sorter = b.sorter(b.operator(n.Input), n.Keys)
	return b.contest.sorter
}

func (b builder) sorter(input operator, keys []plan.SortKey) *sorter {
	s := &sorter{store: b.store(input), input: unrenamed(input), keys: b.sortKeys(keys, input), wanted: math.MaxInt32}
	for i, key := range keys {
		if c, ok := key.Expr.(plan.Column); ok && input.column(c) != nil {
			s.keys.stored[i] = s.column(c)
		} else {
			s.computed, s.computedAt = append(s.computed, s.keys.stored[i]), append(s.computedAt, i)
		}
	}
	return s
}

func (s *sorter) run(next sink) error {
	if err := s.load(); err != nil {
		return err
	}
	return s.x.pushPicked(s.sorted, next)
}

// load stores the input, and lists its rows in order in s.sorted.
func (s *sorter) load() error {
	s.clear()
	if err := s.input.run(s); err != nil {
		return err
	}
	return s.sort()
}

func (s *sorter) clear() {
	s.reset()
	truncate(s.computed)
	s.trimmed = false
}

// keepLast drops all the stored rows but the last n.
func (s *sorter) keepLast(n int) {
	for _, vectors := range [][]*types.Vector{s.vectors, s.computed} {
		for _, v := range vectors {
			last := v.Slice(s.n-n, s.n)
			column.Truncate(v)
			column.Append(v, &last, nil)
		}
	}
	s.n = n
}

func (s *sorter) sort() (err error) {
	s.sorted = column.Sequence(s.sorted, s.n)
	if s.inOrder, err = s.keys.order.InOrder(s.keys.stored, s.n, s.x.yield); s.inOrder || err != nil {
		s.sorted = s.sorted[:min(s.n, s.wanted)]
		return err
	}
	s.sorted, err = s.keys.order.Sorted(s.keys.stored, s.sorted, s.wanted, s.x.yield)
	return err
}

// contenders returns the positions of those of n rows that come before the last that is wanted.
func (s *sorter) contenders(keys []*types.Vector, n int) []int32 {
	first, last, accepted := keys[0], s.keys.stored[0].Slice(s.wanted-1, s.wanted), simd.Less|simd.Equal
	if s.keys.order[0].Descending {
		accepted = simd.Greater | simd.Equal
	}
	s.flags, s.positions = column.Resized(s.flags, n), column.Resized(s.positions, n)
	switch plain := len(first.Nulls) == 0 && !last.IsNull(0); {
	case plain && first.Kind.Layout() == types.LayoutInts:
		simd.CompareInts(s.flags, first.Ints, last.Ints, accepted)
	case plain && first.Kind == types.KindFloat && simd.CompareFloats(s.flags, first.Floats, last.Floats, accepted):
	default:
		s.flags = column.Extended(s.flags[:0], n, 1)
	}
	return slices.DeleteFunc(simd.Positions(s.positions, s.flags), func(row int32) bool {
		return s.keys.order.Compare(keys, int(row), s.keys.stored, s.wanted-1) >= 0
	})
}

func (s *sorter) push(r rows) error {
	var keys []*types.Vector
	if s.trimmed || len(s.computed) > 0 {
		var err error
		if keys, err = s.keys.exprs.eval(r); err != nil {
			return err
		}
	}
	var positions []int32
	if s.trimmed {
		if positions = s.contenders(keys, r.n); len(positions) == 0 {
			return nil
		}
		s.kept.whole, s.kept.positions = r, positions
		r = s.kept.rows()
	}
	for i, v := range s.computed {
		column.Append(v, keys[s.computedAt[i]], positions)
	}
	if err := s.store.push(r); err != nil {
		return err
	}
	const spareRows = 64
	if s.n > 2*s.wanted+spareRows {
		if err := s.trim(); err != nil {
			return err
		}
	}
	return s.x.charge(&s.keysHeld, footprint(s.computed)+column.SortBytes*s.n)
}

// trim drops the stored rows that cannot be wanted.
func (s *sorter) trim() error {
	if err := s.sort(); err != nil {
		return err
	}
	for _, vectors := range [][]*types.Vector{s.vectors, s.computed} {
		for _, v := range vectors {
			s.scratch.Gather(v, s.sorted)
			*v, s.scratch = s.scratch, *v
		}
	}
	s.n, s.trimmed = len(s.sorted), true
	return nil
}

// distinctOn stores the best row so far for each key.
type distinctOn struct {
	store
	pager
	input    operator
	keys     operands
	groups   *column.Table
	order    sortKeys
	one      [1]int32
	keysHeld account
}

func (b builder) distinctOn(n *plan.DistinctOn) operator {
	input := b.operator(n.Input)
	return &distinctOn{
		store: b.store(input), input: input,
		keys: b.operands(n.Keys, input), groups: tableFor(n.Keys), order: b.sortKeys(n.Order, input),
	}
}

func (d *distinctOn) run(next sink) error {
	d.reset()
	d.groups.Reset()
	truncate(d.order.stored)
	if err := d.input.run(d); err != nil {
		return err
	}
	return d.pushAll(d.x, d.n, next)
}

func (d *distinctOn) push(r rows) error {
	keys, err := d.keys.eval(r)
	if err != nil {
		return err
	}
	order, err := d.order.exprs.eval(r)
	if err != nil {
		return err
	}
	if err := d.x.paceKeys(keys...); err != nil {
		return err
	}
	for i, group := range d.groups.Add(keys, r.n) {
		if int(group) == d.n {
			d.one[0] = int32(i)
			appendAll(d.order.stored, order, d.one[:])
			d.one[0] = r.at(i)
			d.append(pick(d.one[:]))
			d.n++
		} else if d.order.order.Compare(order, i, d.order.stored, int(group)) < 0 {
			replaceRow(d.order.stored, int(group), order, i)
			replaceRow(d.vectors, int(group), d.originals, int(r.at(i)))
		}
	}
	return d.x.charge(&d.keysHeld, d.groups.Footprint()+footprint(d.order.stored)+footprint(d.vectors))
}

func replaceRow(vectors []*types.Vector, row int, from []*types.Vector, fromRow int) {
	for i, v := range vectors {
		v.Set(row, from[i].Get(fromRow))
	}
}
