package bind

import (
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/optimize"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// A roll-up is bound as any view is. Its scan of readings then becomes one of parts, which its aggregate merges.

// Rollup returns how the parts of a roll-up are made, or why its query cannot be kept exact. Frozen is nil if c lacks that table.
func Rollup(c *catalog.Catalog, view *catalog.View) (_ *plan.Rollup, err error) {
	defer catch(&err)
	_, parts := newBinder(c, &parse.Statement{}).rollup(view)
	return parts.Rollup, nil
}

func (b *binder) rollup(view *catalog.View) (r relation, parts *plan.Scan) {
	b.views = append(b.views, view.Name)
	b.inStored(view.Query, view.Uses, func(tree *pg.Node) {
		for used := range view.Uses {
			if b.catalog.Views[used] != nil {
				b.refuseInRollup("Define it on the table itself. A plain view can join or regroup a roll-up.", "reading the view %s", used)
			}
		}
		node := tree.GetSelectStmt()
		if node.WithClause != nil {
			b.refuseInRollup(useView, "WITH")
		}
		r = b.finish(b.query(node, nil))
		parts = b.readParts(b.groupingOf(r.node), view)
		r = b.shared(node, r)
	})
	b.views = b.views[:len(b.views)-1]
	return named(r.node, plan.Map(view.Columns, func(c catalog.Column) string { return c.Name })), parts
}

const (
	useView    = "Keep the roll-up to one GROUP BY over a table of readings, and put the rest in a plain view on top of it."
	useBucket  = "Write GROUP BY plant, line, device, sensor, time_bucket('1 day', ts, 'Europe/Berlin')."
	useMerging = "It can use count, sum, avg, min, max, first, last, the variances, the standard deviations, bool_and, bool_or, time_weight, counter_agg and state_agg, each with a FILTER."
)

func (b *binder) refuseInRollup(hint, format string, args ...any) {
	b.failWithHint(nowhere, pgerrcode.FeatureNotSupported, hint, "%s is not supported in a roll-up", fmt.Sprintf(format, args...))
}

// groupingOf returns the aggregate that a roll-up's rows come from.
func (b *binder) groupingOf(n plan.Node) *plan.Aggregate {
	if traits := plan.NodeTraits(n); traits.HasSubquery || traits.Volatile {
		b.refuseInRollup(useView, "a subquery or a volatile function")
	}
	for {
		switch top := n.(type) {
		case *plan.Aggregate:
			return top
		case *plan.Project, *plan.Filter, *plan.Sort, *plan.Window:
			n = plan.Inputs(n)[0]
		case *plan.Scan, *plan.Join, *plan.Values:
			b.refuseInRollup(useBucket, "a query without GROUP BY")
		default:
			b.refuseInRollup(useView, "LIMIT, DISTINCT, gap filling, a set operation or a grouping set")
		}
	}
}

// rollupMaker takes apart the aggregate of a roll-up.
type rollupMaker struct {
	*binder
	plan.Rollup
	scan *plan.Scan
}

// readParts changes an aggregate of readings into one of their parts, and returns its scan.
func (b *binder) readParts(n *plan.Aggregate, view *catalog.View) *plan.Scan {
	m := &rollupMaker{binder: b, Rollup: plan.Rollup{View: view.ID, Frozen: b.catalog.FrozenTable(view.Name)}}
	from, where := n.Input, plan.Expr(nil)
	if filter, ok := from.(*plan.Filter); ok {
		from, where = filter.Input, filter.Where
	}
	if m.findReadings(from, true); m.scan == nil {
		b.refuseInRollup(useView, "a query of no table of readings")
	}
	plan.Visitor{Expr: func(e plan.Expr) {
		if m.varies(e) {
			b.refuseInRollup(useView, "a join on the time or the value of readings")
		}
	}}.WalkNode(from)
	n.Input = filter(from, m.takeConditions(where))
	bucket := b.newColumn(types.Timestamptz)
	for i := range n.Groups {
		n.Groups[i].Expr = m.ofBucket(n.Groups[i].Expr, bucket)
	}
	if m.Bucket == nil {
		b.refuseInRollup(useBucket, "GROUP BY without time_bucket")
	}
	m.checkSignals(n, where)
	n.Calls = m.takeCalls(n.Calls)
	for i := range n.Calls {
		// A join may repeat a part. That counts once in a summary, as a repeated reading does.
		n.Calls[i].Distinct = n.Calls[i].Func == plan.JoinSummaries && from != plan.Node(m.scan)
	}
	states := plan.Map(m.States, func(c plan.AggregateCall) plan.Column { return c.Result })
	m.scan.Columns, m.scan.Rollup = slices.Concat(m.Columns[:catalog.TimeColumn], []plan.Column{bucket}, states), &m.Rollup
	return m.scan
}

// findReadings looks through FROM. whole says that no outer join adds rows in place of n's.
func (m *rollupMaker) findReadings(n plan.Node, whole bool) {
	switch n := n.(type) {
	case *plan.Join:
		m.findReadings(n.Left, whole && n.Kind != plan.FullJoin)
		m.findReadings(n.Right, whole && n.Kind == plan.InnerJoin)
	case *plan.Scan:
		switch {
		case n.Table.Kind != catalog.SeriesTable:
		case n.Table.Source != 0:
			m.refuseInRollup(useView, "reading the frozen parts of %s", n.Table.RollupName())
		case m.scan != nil || !whole:
			m.refuseInRollup(useView, "a join of two tables of readings, or an outer join to readings,")
		default:
			m.scan, m.Source, m.Columns = n, n.Table, n.Columns
		}
	default:
		m.refuseInRollup(useView, "DISTINCT, or anything but tables in FROM,")
	}
}

// varies reports whether e can differ between one sensor's readings.
func (m *rollupMaker) varies(e plan.Expr) bool {
	return plan.ExprTraits(e).Uses(m.Columns[catalog.TimeColumn:]...)
}

// unsteady names something that keeps an expression from giving the same for a reading at any time and in any session, or returns "".
func (m *rollupMaker) unsteady(e plan.Expr) (cause string) {
	plan.Visitor{Expr: func(e plan.Expr) {
		switch e := e.(type) {
		case plan.Column:
			if !plan.Has(m.Columns, e.ID) {
				cause = "the joined column " + m.columns[e.ID].name
			}
		case *plan.Call:
			// A definition's literals are kept in a spelling that all sessions read alike.
			isLiteral := len(e.Args) == 1 && e.Args[0].ResultType() == types.Unknown
			if e.Func.Volatility != builtin.Immutable && !isLiteral || e.Func.NeedsSession {
				cause = fmt.Sprintf("%q, which depends on the session or the present time,", e.Func.Name)
			}
		}
	}}.WalkExpr(e)
	return cause
}

func (m *rollupMaker) checkSteady(exprs ...plan.Expr) {
	for _, e := range exprs {
		if cause := m.unsteady(e); cause != "" {
			m.refuseInRollup("Name the time zone, as in ts AT TIME ZONE 'Europe/Berlin', or apply this to the roll-up's results.", "applying %s to single readings", cause)
		}
	}
}

// takeConditions keeps those that choose readings, and returns those that can be tested on parts.
func (m *rollupMaker) takeConditions(where plan.Expr) (onParts plan.Expr) {
	for _, condition := range plan.Conjuncts(where) {
		if m.varies(condition) {
			m.checkSteady(condition)
		} else {
			onParts = plan.Conjoin(onParts, condition)
		}
		if m.unsteady(condition) == "" {
			m.Where = plan.Conjoin(m.Where, condition)
		}
	}
	return onParts
}

// ofBucket returns a key of GROUP BY in terms of the bucket.
func (m *rollupMaker) ofBucket(e plan.Expr, bucket plan.Column) plan.Expr {
	call, _ := e.(*plan.Call)
	_, isColumn := e.(plan.Column)
	switch {
	case call != nil && call.Func.Name == "time_bucket" && call.Args[1] == plan.Expr(m.Columns[catalog.TimeColumn]) && call.Func.CanFollow(1):
		if m.checkSteady(call); len(plan.ExprTraits(slices.Delete(slices.Clone(call.Args), 1, 2)...).Free) > 0 || m.Bucket != nil && !same(m.Bucket, call) {
			m.refuseInRollup(useBucket, "a second time_bucket, or one whose width, zone or origin varies,")
		}
		m.Bucket = call
		return bucket
	case isColumn && m.varies(e):
		m.refuseInRollup(useBucket, "grouping by the value, or by the time other than through time_bucket,")
	}
	return plan.Rewriter{Expr: func(e plan.Expr) plan.Expr { return m.ofBucket(e, bucket) }}.InExpr(e)
}

// checkSignals refuses a summary of a group that can have several signals, since the parts of those could not be joined.
func (m *rollupMaker) checkSignals(n *plan.Aggregate, where plan.Expr) {
	for _, c := range n.Calls {
		if !c.Func.SumsUpSignal() {
			continue
		}
		conditions := slices.Concat(plan.Conjuncts(where), plan.Conjuncts(c.Filter))
		for position, name := range m.Columns[:catalog.TimeColumn] {
			pins := func(e plan.Expr) bool {
				compare, ok := e.(*plan.Compare)
				return ok && compare.Op == plan.Equal && (compare.Left == plan.Expr(name) && plan.ExprTraits(compare.Right).Constant() ||
					compare.Right == plan.Expr(name) && plan.ExprTraits(compare.Left).Constant())
			}
			if !slices.ContainsFunc(conditions, pins) && !slices.ContainsFunc(n.Groups, func(p plan.Projection) bool { return p.Expr == plan.Expr(name) }) {
				column := m.Source.Columns[position].Name
				m.refuseInRollup(fmt.Sprintf("Each group must be one signal. Group by %[1]s too, or choose one with %[1]s = '...' in WHERE or FILTER.", column), "%s of more than one %s", c.Func, column)
			}
		}
		if c.Func == plan.TimeWeight && !plan.ExprTraits(c.Args[0]).Constant() {
			m.refuseInRollup(useMerging, "time_weight with a method that varies")
		}
	}
}

// takeCalls keeps the states that some calls need, and returns the calls that merge those.
func (m *rollupMaker) takeCalls(calls []plan.AggregateCall) (merges []plan.AggregateCall) {
	time := plan.Expr(m.Columns[catalog.TimeColumn])
	for _, c := range calls {
		switch {
		case c.Func > plan.Last && !c.Func.SumsUpSignal() || c.Func >= plan.BitAnd && c.Func <= plan.BitXor:
			m.refuseInRollup(useMerging, "the aggregate %s", c.Func)
		case c.Distinct || len(c.Order) > 0:
			m.refuseInRollup(useMerging, "%s with DISTINCT or ORDER BY", c.Func)
		case c.Func.SumsUpSignal() && c.Args[c.Func.TimeArgument()] != time, !c.Func.SumsUpSignal() && len(c.Args) == 2 && c.Args[1] != time:
			m.refuseInRollup(useMerging, "%s in another order than that of time", c.Func)
		}
		m.checkSteady(append(slices.Clip(c.Args), c.Filter)...)
	}
	m.States, merges = optimize.SplitCalls(calls, m.Columns, plan.ColumnID(len(m.columns)-1))
	for _, state := range m.States {
		m.newColumn(state.Result.Type)
	}
	m.splitExactSums(merges)
	counts := map[plan.AggregateFunc]int{}
	for _, state := range m.States {
		if t := state.Result.Type; !slices.Contains(freezable, t.Kind()) && !state.Func.SumsUpSignal() {
			m.refuseInRollup("Aggregate a double precision, and cast or round the result.", "an aggregate of type %s", t)
		}
		name := state.Func.String()
		if counts[state.Func]++; counts[state.Func] > 1 {
			name += fmt.Sprint(counts[state.Func])
		}
		m.Names = append(m.Names, name+":")
	}
	return merges
}

// splitExactSums replaces each state that is a numeric sum of integers with the sums of their upper and lower 32 bits.
func (m *rollupMaker) splitExactSums(merges []plan.AggregateCall) {
	wholes := map[plan.ColumnID]plan.Expr{}
	half := plan.Const{Value: types.NewInt(1 << 32), Type: types.Int8}
	for i, state := range m.States {
		if state.Func != plan.Sum || state.Result.Type != types.Numeric || state.Args[0].ResultType().Kind() != types.KindInt {
			continue
		}
		sumOf := func(operator string) (plan.AggregateCall, plan.Expr) {
			sum := plan.AggregateCall{Result: m.newColumn(types.Int8), Func: plan.Sum, Args: []plan.Expr{m.operator(nowhere, operator, state.Args[0], half)}, Filter: state.Filter}
			return sum, m.coerce(nowhere, sum.Result, types.Numeric, builtin.Implicit)
		}
		upperState, upper := sumOf("/")
		lowerState, lower := sumOf("%")
		m.States[i] = upperState
		m.States, wholes[state.Result.ID] = append(m.States, lowerState), m.operator(nowhere, "+", m.operator(nowhere, "*", upper, half), lower)
	}
	for i := range merges {
		merges[i].Args = plan.Map(merges[i].Args, func(arg plan.Expr) plan.Expr { return plan.Substitute(arg, wholes) })
	}
}

// freezable has the kinds of states that one double precision can stand for, or else two halves.
var freezable = []types.Kind{types.KindFloat, types.KindInt, types.KindBool, types.KindTimestamp, types.KindDate, types.KindTime}

// HiddenMatch is a query that has a row if a DELETE may be meant for readings which a roll-up counts and its table
// hides. The row has the earliest time that the DELETE asks for.
type HiddenMatch struct {
	Rollup string
	Query  plan.Node
}

// hiddenMatches goes by the conditions on names and the plain bounds on the time, since parts tell no more.
func (b *binder) hiddenMatches(m matches) (found []HiddenMatch) {
	names, time := m.scan.Columns[:catalog.TimeColumn], m.scan.Columns[catalog.TimeColumn]
	for _, frozen := range b.catalog.FrozenTables(m.scan.Table.ID) {
		_, parts := b.rollup(b.catalog.Views[frozen.RollupName()])
		parts.Rollup.OnlyHidden = true
		copy(parts.Columns, names)
		bucket, own := parts.Columns[catalog.TimeColumn], parts.Rollup.Columns[catalog.TimeColumn]
		earliest := []plan.Expr{plan.Const{Value: types.NewTimestamp(types.MinusInfinity), Type: time.Type}}
		var where plan.Expr
		for _, condition := range plan.Conjuncts(m.condition) {
			traits := plan.ExprTraits(condition)
			bound, _ := condition.(*plan.Compare)
			if bound != nil && bound.Right == plan.Expr(time) {
				bound = &plan.Compare{Op: bound.Op.Swapped(), Left: time, Right: bound.Left}
			}
			switch {
			case traits.Volatile || len(traits.Withs) > 0:
			case !slices.ContainsFunc(traits.Free, func(c plan.Column) bool { return !plan.Has(names, c.ID) }):
				where = plan.Conjoin(where, condition)
			case bound == nil || bound.Left != plan.Expr(time) || bound.Op == plan.NotEqual || bound.Op >= plan.Distinct || !plan.ExprTraits(bound.Right).Constant():
			default:
				if bound.Op <= plan.LessOrEqual {
					where = plan.Conjoin(where, &plan.Compare{Op: plan.LessOrEqual, Left: bucket, Right: bound.Right})
				}
				if bound.Op == plan.Equal || bound.Op >= plan.Greater {
					start := plan.Substitute(parts.Rollup.Bucket, map[plan.ColumnID]plan.Expr{own.ID: bound.Right})
					where, earliest = plan.Conjoin(where, &plan.Compare{Op: plan.GreaterOrEqual, Left: bucket, Right: start}), append(earliest, bound.Right)
				}
			}
		}
		one := &plan.Limit{Input: filter(parts, where), Count: plan.Const{Value: types.NewInt(1), Type: types.Int8}}
		found = append(found, HiddenMatch{frozen.RollupName(), &plan.Project{Input: one, Columns: []plan.Projection{b.project(b.call(nowhere, "greatest", earliest...))}}})
	}
	return found
}
