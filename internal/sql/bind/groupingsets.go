package bind

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// maxGroupingArguments is how many bits the result of GROUPING has.
const maxGroupingArguments = 31

// groupingSet holds positions in a selection's groups.
type groupingSet = []int

// groupingCall is a call of GROUPING.
type groupingCall struct {
	node   *pg.GroupingFunc
	args   []plan.Expr
	result plan.Column
}

// groupingSets binds an item of GROUP BY, and returns the sets that it stands for.
func (b *binder) groupingSets(node *pg.Node, q *selection) (sets []groupingSet) {
	list := node.GetGroupingSet()
	if list == nil {
		return []groupingSet{plan.Map(b.fields(node), func(key *pg.Node) int {
			q.groups = append(q.groups, q.distinguish(b.groupKey(key, q)))
			if len(q.groups) > maxColumns {
				b.failTooManyColumns(nowhere)
			}
			return len(q.groups) - 1
		})}
	}
	if list.Kind != pg.GroupingSetKind_GROUPING_SET_SETS {
		sets = []groupingSet{nil}
	}
	for _, item := range list.Content {
		switch inner := b.groupingSets(item, q); list.Kind {
		case pg.GroupingSetKind_GROUPING_SET_ROLLUP:
			sets = append(b.combineSets(sets[:1], inner), sets...)
		case pg.GroupingSetKind_GROUPING_SET_CUBE:
			sets = b.combineSets(sets, append(inner, nil))
		default:
			sets = append(sets, inner...)
		}
		b.checkCount(list.Location, len(sets), "grouping sets")
	}
	return sets
}

// spelled keeps apart what PostgreSQL takes for different keys of grouping sets, though they are bound alike, such as the
// two forms of CASE. It marks them with calls of COALESCE that have one argument.
func (l *level) spelled(node *pg.Node, e plan.Expr) plan.Expr {
	if l == nil || !l.hasSets || slices.Contains([]string{"WHERE", "FILTER", aggregateClause}, l.clause.name) {
		return e
	}
	marks := 0
	switch kind := node.GetAExpr().GetKind(); {
	case node.GetCaseExpr().GetArg() != nil, node.GetNullTest().GetNulltesttype() == pg.NullTestType_IS_NOT_NULL,
		kind == pg.A_Expr_Kind_AEXPR_IN && lastName(node.GetAExpr().Name) == "<>", kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN,
		kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM, node.GetSubLink().GetSubLinkType() == pg.SubLinkType_ALL_SUBLINK:
		marks = 1
	case node.GetBooleanTest() != nil, kind == pg.A_Expr_Kind_AEXPR_NULLIF:
		// These can equal one of those above.
		marks = 2
	}
	for range marks {
		e = &plan.Coalesce{Args: []plan.Expr{e}}
	}
	return e
}

// distinguish returns the key for an expression, which is the target at a position unless that
// is negative. Two targets with one expression are two keys, as one set can have just one of them.
func (q *selection) distinguish(key plan.Expr, position int) plan.Expr {
	if !q.scope.level.hasSets {
		return key
	}
	if position < 0 {
		position = slices.IndexFunc(q.targets, func(target column) bool { return same(unwrapped(target.expr), unwrapped(key)) })
	}
	if position < 0 {
		return key
	}
	key = q.targets[position].expr
	if slices.Contains(q.groupedTargets, position) {
		return key
	}
	for slices.ContainsFunc(q.groups, func(other plan.Expr) bool { return same(other, key) }) {
		q.doubledKeys = append(q.doubledKeys, key)
		key = &plan.Relabel{Arg: key, Type: key.ResultType()}
	}
	q.targets[position].expr, q.groupedTargets = key, append(q.groupedTargets, position)
	return key
}

// unwrapped undoes what distinguish did to a key.
func unwrapped(key plan.Expr) plan.Expr {
	if wrapper, ok := key.(*plan.Relabel); ok && wrapper.Type == wrapper.Arg.ResultType() {
		return unwrapped(wrapper.Arg)
	}
	return key
}

// checkDoubledKeys refuses any other use of an expression that is two keys, as it could mean either.
func (b *binder) checkDoubledKeys(q *selection) {
	uses := plan.Conjuncts(q.having)
	for position, target := range q.targets {
		if !slices.Contains(q.groupedTargets, position) {
			uses = append(uses, target.expr)
		}
	}
	for _, call := range q.scope.level.groupingCalls {
		uses = append(uses, call.args...)
	}
	for _, window := range q.scope.level.windows {
		uses = append(uses, plan.Exprs(window)...)
	}
	for _, key := range q.doubledKeys {
		if contains(uses, func(e plan.Expr) bool { return same(e, key) }) {
			b.refuse(nowhere, "a further use of an expression that grouping sets have under two names")
		}
	}
}

// combineSets returns the union of each left set with each right one.
func (b *binder) combineSets(left, right []groupingSet) (sets []groupingSet) {
	b.checkCount(nowhere, len(left)*len(right), "grouping sets")
	for _, l := range left {
		for _, r := range right {
			sets = append(sets, slices.Concat(l, r))
		}
	}
	return sets
}

func (b *binder) groupingCall(node *pg.GroupingFunc, s *scope) plan.Expr {
	at, mark, l := node.Location, len(b.references), s.level
	enclosing := l.clause
	args := plan.Map(b.exprs(node.Args, s.in(clause{name: "GROUPING"})), b.known)
	s.in(enclosing)
	switch {
	case b.innermostLevel(b.references[mark:], s) != l:
		b.refuse(at, "GROUPING of an outer query's columns")
	case !enclosing.aggregates:
		b.fail(at, pgerrcode.GroupingError, "grouping operations are not allowed in %s", enclosing.name)
	case len(args) > maxGroupingArguments:
		b.fail(at, pgerrcode.TooManyArguments, "GROUPING must have fewer than %d arguments", maxGroupingArguments+1)
	}
	for _, earlier := range l.groupingCalls {
		if same(earlier.args, args) {
			return earlier.result
		}
	}
	call := groupingCall{node, args, b.newColumn(types.Int4)}
	l.groupingCalls = append(l.groupingCalls, call)
	b.checkCount(at, len(l.groupingCalls), "calls of GROUPING")
	return call.result
}

// aggregateSets returns the union of one Aggregate for each grouping set, with the columns
// of g and its level. Each gets its own binding of the query, so that it can run at the
// replicas like any other. Every binding finds the same keys and calls in the same order.
func (b *binder) aggregateSets(q *selection, g *grouping) plan.Node {
	if g.level.gapFill != nil || q.volatile {
		b.refuse(nowhere, "%s or a volatile function in a query with grouping sets", gapFillName)
	}
	if slices.ContainsFunc(q.groups, func(key plan.Expr) bool { return plan.ExprTraits(key).Constant() }) {
		b.refuse(nowhere, "a constant in a grouping set")
	}
	if len(g.groups) > len(b.newGrouping(g.level, q.groups).groups) {
		b.refuse(nowhere, "a column that only a primary key groups, in a query with grouping sets")
	}
	var seen [][]plan.ColumnID
	var union plan.Node
	// What can drift by itself is shared already, but not what does so for each outer row.
	var shared *plan.With
	if plan.DriftOf(q.input, false) == plan.RowsDrift {
		shared = &plan.With{Definition: q.input}
		shared.ID, shared.Fixed = b.withID(nil, q.input, true)
	}
	for nth, set := range q.sets {
		keys := slices.Compact(slices.Sorted(slices.Values(plan.Map(set, func(position int) plan.ColumnID {
			key, _ := g.find(q.groups[position])
			return key.ID
		}))))
		if q.node.GroupDistinct && slices.ContainsFunc(seen, func(other []plan.ColumnID) bool { return slices.Equal(other, keys) }) {
			continue
		}
		seen = append(seen, keys)
		again := b.clauses(q.node, q.scope.parent)
		if shared != nil {
			again.input = &plan.WithScan{ID: shared.ID, Fixed: shared.Fixed, Columns: again.input.Output()}
		}
		if branch := b.aggregateSet(again, nth); union == nil {
			union = branch
		} else {
			union = &plan.SetOp{Kind: plan.Union, All: true, Left: union, Right: branch, Columns: b.columnsFor(plan.AsExprs(branch.Output()))}
		}
	}
	if shared != nil {
		shared.Body, union = union, shared
	}
	columns := slices.Concat((&plan.Aggregate{Groups: g.groups, Calls: g.level.aggregates}).Output(),
		plan.Map(g.level.groupingCalls, func(call groupingCall) plan.Column { return call.result }))
	renamed := &plan.Project{Input: union}
	for i, c := range union.Output() {
		renamed.Columns = append(renamed.Columns, plan.Projection{ID: columns[i].ID, Expr: c})
	}
	return renamed
}

// aggregateSet groups by one set. Its columns are every set's keys, the aggregates, and
// the calls of GROUPING.
func (b *binder) aggregateSet(q *selection, nth int) plan.Node {
	l := q.scope.level
	all := b.newGrouping(l, q.groups)
	own := b.newGrouping(l, plan.Map(q.sets[nth], func(position int) plan.Expr { return q.groups[position] }))
	row := plan.Map(all.groups, func(key plan.Projection) plan.Expr {
		if c, grouped := own.find(key.Expr); grouped {
			return c
		}
		return plan.Const{Type: key.Expr.ResultType()}
	})
	for _, call := range l.aggregates {
		row = append(row, call.Result)
	}
	for _, call := range l.groupingCalls {
		var bits int64
		for i, arg := range call.args {
			if _, isKey := all.find(arg); !isKey {
				b.fail(parse.Location(call.node.Args[i]), pgerrcode.GroupingError, "arguments to GROUPING must be grouping expressions of the associated query level")
			}
			bits <<= 1
			if _, grouped := own.find(arg); !grouped {
				bits++
			}
		}
		row = append(row, plan.Const{Value: types.NewInt(bits), Type: types.Int4})
	}
	return &plan.Project{Input: &plan.Aggregate{Input: q.input, Groups: own.groups, Calls: l.aggregates}, Columns: plan.Map(row, b.project)}
}
