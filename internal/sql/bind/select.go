package bind

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
)

// selection is a SELECT whose clauses are being bound.
type selection struct {
	node  *pg.SelectStmt
	scope *scope
	// targets is the select list, followed by what only ORDER BY and DISTINCT ON need.
	targets []column
	visible int
	// locked is the last of the targets, which are for FOR UPDATE.
	locked int

	// input is FROM, filtered by where.
	input         plan.Node
	where, having plan.Expr
	// groups is the keys of GROUP BY. Without ROLLUP and the like, they make the only set.
	groups []plan.Expr
	sets   []groupingSet
	// groupedTargets holds the positions of the targets that are keys of grouping sets.
	// doubledKeys holds the expressions that several of them share.
	groupedTargets []int
	doubledKeys    []plan.Expr
	// In order and distinctOn, a Param stands for the target at its index.
	order      []plan.SortKey
	distinct   bool
	distinctOn []plan.Expr
	volatile   bool
}

// clauses binds the expressions of a SELECT, all in terms of its input rows.
func (b *binder) clauses(node *pg.SelectStmt, outer *scope) *selection {
	s, volatile := newScope(outer, namespace{}, clause{}), b.volatile
	s.level.windowDefinitions = b.windowClause(node.WindowClause)
	from := b.fromClause(node.FromClause, nil, s)
	s.namespace = from.namespace
	s.level.hasSets = slices.ContainsFunc(node.GroupClause, func(item *pg.Node) bool { return item.GetGroupingSet() != nil })
	q := &selection{node: node, scope: s, sets: []groupingSet{nil}}
	q.targets = b.targetList(node.TargetList, s.in(listClause("SELECT")))
	q.visible = len(q.targets)
	q.where = b.condition(node.WhereClause, s.in(conditionClause("WHERE")))
	q.input = filter(from.node, q.where)
	q.having = b.condition(node.HavingClause, s.in(clause{name: "HAVING", aggregates: true}))

	target := func(key *pg.Node) plan.Expr { return plan.Param{Index: b.findTarget(key, q)} }
	s.in(listClause("ORDER BY"))
	q.order = b.sortKeys(node.SortClause, target)
	for _, item := range node.GroupClause {
		q.sets = b.combineSets(q.sets, b.groupingSets(item, q))
	}
	q.distinct = len(node.DistinctClause) == 1 && node.DistinctClause[0].Node == nil
	if q.distinct {
		if len(q.targets) > q.visible {
			b.fail(parse.Location(node.SortClause[0].GetSortBy().Node), pgerrcode.InvalidColumnReference,
				"for SELECT DISTINCT, ORDER BY expressions must appear in select list")
		}
		for i := range q.targets {
			q.targets[i].expr = b.known(q.targets[i].expr)
		}
	} else {
		s.in(listClause("DISTINCT ON"))
		q.distinctOn = plan.Map(b.flatten(node.DistinctClause), target)
	}
	if len(node.LockingClause) > 0 {
		b.checkLockable(q)
		rows := b.lockedTargets(node, from, s)
		q.targets, q.locked = append(q.targets, rows...), len(rows)
	}
	q.volatile = b.volatile > volatile
	return q
}

func (b *binder) selectQuery(node *pg.SelectStmt, outer *scope) relation {
	q := b.clauses(node, outer)
	if len(q.doubledKeys) > 0 {
		b.checkDoubledKeys(q)
	}
	b.checkSetsBeforeDistinct(q)
	input, late := b.projectTargets(b.aboveWhere(q), q)
	if q.distinct {
		input = b.distinct(input, q)
	}
	for i := range q.order {
		q.order[i].Expr = q.target(q.order[i].Expr)
	}
	if len(q.distinctOn) > 0 {
		input = b.distinctOn(input, node, plan.Map(q.distinctOn, q.target), q.order)
	}
	input = b.sortAndLimit(input, q.order, node, q.scope)
	whole := computeLate(input, late)
	if !b.existential[node] || !q.hasRowIfInputHas() {
		return relation{whole, append(slices.Clip(q.targets[:q.visible]), q.targets[len(q.targets)-q.locked:]...)}
	}
	rows := q.input
	if limit, ok := input.(*plan.Limit); ok {
		rows = &plan.Limit{Input: rows, Count: limit.Count}
	}
	// An enclosing query that groups must still see the columns that the dropped parts refer to.
	kept := plan.NodeTraits(rows)
	if dropped := slices.DeleteFunc(slices.Clone(plan.NodeTraits(whole).Free), func(c plan.Column) bool { return kept.Uses(c) }); len(dropped) > 0 {
		rows = &plan.Project{Input: rows, Columns: plan.Map(dropped, func(c plan.Column) plan.Projection { return b.project(c) })}
	}
	return relation{node: rows}
}

// hasRowIfInputHas reports whether FROM, WHERE and LIMIT alone decide if a query has a row.
// Under EXISTS, PostgreSQL then computes nothing else of it.
func (q *selection) hasRowIfInputHas() bool {
	l := q.scope.level
	return q.node.LimitOffset == nil && q.having == nil && l.gapFill == nil && len(l.aggregates)+len(l.groupingCalls)+len(l.windows)+len(l.sets) == 0 && !l.hasSets
}

// computeLate adds columns to the sorted rows. As in PostgreSQL, they are also computed for those that OFFSET skips.
func computeLate(n plan.Node, late []plan.Projection) plan.Node {
	if late == nil {
		return n
	}
	if limit, ok := n.(*plan.Limit); ok && limit.Offset != nil {
		limit.Input = computeLate(limit.Input, late)
		return limit
	}
	return &plan.Project{Input: n, Columns: append(passThrough(n.Output()), late...)}
}

// isLate reports whether a target uses the session in a way that shows for which rows it is computed, and in what order.
func (q *selection) isLate(position int) bool {
	if !q.volatile || q.distinct || len(q.order) == 0 && (q.node.LimitCount == nil || len(q.distinctOn) > 0) {
		return false
	}
	// PostgreSQL does not look into subqueries for this.
	usesSession := false
	var r plan.Rewriter
	r.Expr = func(e plan.Expr) plan.Expr {
		call, ok := e.(*plan.Call)
		usesSession = usesSession || ok && call.Func.NeedsSession && call.Func.Volatility == builtin.Volatile
		return r.InExpr(e)
	}
	r.Expr(q.targets[position].expr)
	isTarget := func(key plan.Expr) bool { return key.(plan.Param).Index == position }
	return usesSession && !slices.ContainsFunc(q.distinctOn, isTarget) && !slices.ContainsFunc(q.order, func(key plan.SortKey) bool { return isTarget(key.Expr) })
}

// checkSetsBeforeDistinct refuses the case in which PostgreSQL runs set-returning functions only
// for the rows that DISTINCT ON keeps.
func (b *binder) checkSetsBeforeDistinct(q *selection) {
	sets := q.scope.level.sets
	if len(sets) == 0 || len(q.distinctOn) == 0 || len(q.order) == 0 {
		return
	}
	keys := slices.Concat(q.distinctOn, plan.Map(q.order, func(key plan.SortKey) plan.Expr { return key.Expr }))
	if !contains(plan.Map(keys, q.target), func(e plan.Expr) bool {
		return slices.ContainsFunc(sets, func(set *plan.FunctionScan) bool { return e == plan.Expr(set.Columns[0]) })
	}) {
		b.refuse(nowhere, "DISTINCT ON with a set-returning function that it does not sort by")
	}
}

// target returns the target that an item of order or distinctOn stands for.
func (q *selection) target(item plan.Expr) plan.Expr { return q.targets[item.(plan.Param).Index].expr }

func filter(input plan.Node, where plan.Expr) plan.Node {
	if where == nil {
		return input
	}
	return &plan.Filter{Input: input, Where: where}
}

func (b *binder) windowClause(nodes []*pg.Node) []*pg.WindowDef {
	b.checkCount(nowhere, len(nodes), "windows")
	definitions := plan.Map(nodes, (*pg.Node).GetWindowDef)
	for i, d := range definitions {
		if slices.ContainsFunc(definitions[:i], func(earlier *pg.WindowDef) bool { return earlier.Name == d.Name }) {
			b.fail(d.Location, pgerrcode.WindowingError, "window %q is already defined", d.Name)
		}
	}
	return definitions
}

// targetList binds a select list or RETURNING.
func (b *binder) targetList(nodes []*pg.Node, s *scope) (targets []column) {
	for _, node := range nodes {
		target := node.GetResTarget()
		if star := target.Val.GetColumnRef(); star != nil && lastName(star.Fields) == "" {
			columns := s.columns
			if len(star.Fields) > 1 {
				columns = b.findItem(star, s).columns
			} else if len(s.items) == 0 {
				b.fail(star.Location, pgerrcode.SyntaxError, "SELECT * with no tables specified is not valid")
			}
			for _, c := range columns {
				targets = append(targets, column{name: c.name, expr: b.use(star.Location, c.expr)})
			}
		} else {
			targets = append(targets, column{targetName(target), b.expr(target.Val, s), target.Val})
		}
		if len(targets) > maxColumns {
			b.failTooManyColumns(target.Location)
		}
	}
	return targets
}

// findOutput returns the position of the output column that a bare name or number means.
func (b *binder) findOutput(construct string, node *pg.Node, outputs []column) (position int, found bool) {
	if constant := node.GetAConst(); constant != nil {
		if constant.GetIval() == nil {
			b.fail(constant.Location, pgerrcode.SyntaxError, "non-integer constant in %s", construct)
		}
		number := int(constant.GetIval().Ival)
		if number < 1 || number > len(outputs) {
			b.fail(constant.Location, pgerrcode.InvalidColumnReference, "%s position %d is not in select list", construct, number)
		}
		return number - 1, true
	}
	name := bareName(node)
	for i, output := range outputs {
		switch {
		case output.name != name:
		case !found:
			position, found = i, true
		case !same(outputs[position].expr, output.expr):
			b.fail(parse.Location(node), pgerrcode.AmbiguousColumn, "%s %q is ambiguous", construct, name)
		}
	}
	return position, found
}

// bareName returns the name of an unqualified column reference, or "".
func bareName(node *pg.Node) string {
	if fields := node.GetColumnRef().GetFields(); len(fields) == 1 {
		return lastName(fields)
	}
	return ""
}

// findTarget returns the position of the target that an item of ORDER BY or DISTINCT
// ON means, and adds one if need be.
func (b *binder) findTarget(node *pg.Node, q *selection) int {
	if i, found := b.findOutput(q.scope.level.clause.name, node, q.targets[:q.visible]); found {
		q.targets[i].expr = b.known(q.targets[i].expr)
		return i
	}
	e := b.known(b.expr(node, q.scope))
	if i := slices.IndexFunc(q.targets, func(target column) bool { return same(target.expr, e) }); i >= 0 {
		return i
	}
	if len(q.targets) == maxColumns {
		b.failTooManyColumns(parse.Location(node))
	}
	q.targets = append(q.targets, column{expr: e})
	return len(q.targets) - 1
}

// flatten replaces the row constructors in a list by their fields.
func (b *binder) flatten(nodes []*pg.Node) []*pg.Node {
	return slices.Concat(plan.Map(nodes, b.fields)...)
}

// groupKey binds an item of GROUP BY. position is that of the target which it names, or -1.
func (b *binder) groupKey(node *pg.Node, q *selection) (key plan.Expr, position int) {
	s := q.scope.in(clause{name: "GROUP BY"})
	// An input column hides an output column of the same name.
	if _, isInput := b.findColumn(parse.Location(node), s.columns, bareName(node)); isInput {
		return b.expr(node, s), -1
	}
	i, found := b.findOutput("GROUP BY", node, q.targets[:q.visible])
	if !found {
		return b.known(b.expr(node, s)), -1
	}
	q.targets[i].expr = b.known(q.targets[i].expr)
	if q.targets[i].source != nil && (s.level.gapFill == nil || q.targets[i].expr != plan.Expr(s.level.gapFill.bucket)) {
		// This finds the aggregates, windows and the like that cannot be grouped by.
		b.expr(q.targets[i].source, s)
	}
	return q.targets[i].expr, i
}

// aboveWhere adds all that lies between WHERE and the select list: grouping, gap filling,
// HAVING, windows and set-returning functions.
func (b *binder) aboveWhere(q *selection) plan.Node {
	l, input, having := q.scope.level, q.input, q.having
	if l.gapFill == nil && len(l.fills) > 0 {
		b.refuse(l.fills[0].at, "locf or interpolate without %s", gapFillName)
	}
	if l.gapFill != nil && len(q.node.GroupClause) == 0 {
		b.refuse(l.gapFill.at, "%s outside GROUP BY", gapFillName)
	}
	if len(q.node.GroupClause) > 0 || len(l.aggregates) > 0 || len(l.groupingCalls) > 0 || having != nil {
		g := b.newGrouping(l, q.groups)
		if having != nil {
			having = g.Expr(having)
		}
		g.rewriteLevel(q.targets)
		input = (&plan.Aggregate{Input: input, Groups: g.groups, Calls: l.aggregates})
		if len(q.sets) > 1 || len(l.groupingCalls) > 0 {
			input = b.aggregateSets(q, g)
		}
		if l.gapFill != nil {
			input = b.fillGaps(input, l, g, q.input)
		}
		input = filter(input, having)
	}
	for _, window := range l.windows {
		window.Input, input = input, window
	}
	switch len(l.sets) {
	case 0:
		return input
	case 1:
		return &plan.Join{Left: input, Right: l.sets[0], Lateral: true}
	}
	zipped, _ := b.zip(l.sets)
	return &plan.Join{Left: input, Right: zipped, Lateral: true}
}

// rewriteLevel rewrites the targets, and what the level computes for them after grouping.
func (g *grouping) rewriteLevel(targets []column) {
	for i := range targets {
		targets[i].expr = g.Expr(targets[i].expr)
	}
	exprsOnly, l := plan.Rewriter{Expr: g.Expr}, g.level
	for i, window := range l.windows {
		l.windows[i] = exprsOnly.InNode(window).(*plan.Window)
	}
	for _, set := range l.sets {
		set.Args = plan.Map(set.Args, g.Expr)
	}
	for i, f := range l.fills {
		l.fills[i].value, l.fills[i].Fill = g.Expr(f.value), exprsOnly.InFill(f.Fill)
	}
}

// projectTargets computes the targets that are not pending, and makes them columns. It leaves the late ones to its caller.
func (b *binder) projectTargets(input plan.Node, q *selection) (_ plan.Node, late []plan.Projection) {
	project := &plan.Project{Input: input}
	for i, target := range q.targets {
		if _, isPending := target.expr.(*pending); isPending {
			continue
		}
		projection := b.project(target.expr)
		if q.isLate(i) {
			late = append(late, projection)
		} else {
			project.Columns = append(project.Columns, projection)
		}
		q.targets[i].expr = projection.Column()
	}
	if late == nil {
		return project, nil
	}
	needed := plan.ExprTraits(plan.Map(late, func(p plan.Projection) plan.Expr { return p.Expr })...)
	for _, c := range input.Output() {
		if needed.Uses(c) {
			project.Columns = append(project.Columns, plan.Projection{ID: c.ID, Expr: c})
		}
	}
	return project, late
}

func (b *binder) distinct(input plan.Node, q *selection) plan.Node {
	aggregate := &plan.Aggregate{Input: input}
	for i, target := range q.targets {
		group := b.project(target.expr)
		aggregate.Groups, q.targets[i].expr = append(aggregate.Groups, group), group.Column()
	}
	return aggregate
}

func (b *binder) distinctOn(input plan.Node, node *pg.SelectStmt, keys []plan.Expr, order []plan.SortKey) plan.Node {
	isKey := func(key plan.SortKey) bool { return slices.Contains(keys, key.Expr) }
	leading := 0
	for leading < len(order) && isKey(order[leading]) {
		leading++
	}
	for _, key := range keys {
		if leading < len(order) && !slices.ContainsFunc(order[:leading], func(k plan.SortKey) bool { return k.Expr == key }) {
			b.fail(parse.Location(node.DistinctClause[0]), pgerrcode.InvalidColumnReference,
				"SELECT DISTINCT ON expressions must match initial ORDER BY expressions")
		}
	}
	return &plan.DistinctOn{Input: input, Keys: keys, Order: slices.DeleteFunc(slices.Clone(order), isKey)}
}
