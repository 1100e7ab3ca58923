package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
)

// maxShippedRows is the largest LIMIT under which a relation is sent to the replicas.
const maxShippedRows = 10_000

// placeSteps is what placing a node counts for. It looks at much of what is below.
const placeSteps = 64

// distribute decides where each node runs. If every scan reads the same one device, that
// is all at its replica. Otherwise regions grow from the scans as far as they can, and end
// in a partial aggregate or top-N where one applies.
func (o *optimizer) distribute(root plan.Node) plan.Node {
	if with, ok := root.(*plan.With); ok && with.Fixed {
		return o.placeWith(with, o.distribute)
	}
	if spans := onlyDevice(root); spans != nil && !repeatsVolatile(root) {
		whole := placer{o: o, single: true}
		if gather, ok := whole.gather(plan.Fragment{Root: whole.central(root), Single: true}, spans); ok {
			return gather
		}
	}
	return placer{o: o}.central(root)
}

func (o *optimizer) placeWith(n *plan.With, place func(plan.Node) plan.Node) plan.Node {
	definition := place(n.Definition)
	o.large[n.ID] = !isSmall(definition) && contains(n.Definition, func(n plan.Node) bool {
		scan, ok := n.(*plan.WithScan)
		return isUnbounded(n) || ok && o.large[scan.ID]
	})
	return &plan.With{ID: n.ID, Fixed: n.Fixed, Definition: definition, Body: place(n.Body)}
}

// repeatsVolatile reports whether a volatile query runs for each outer row. Parts of it could not be
// computed ahead and sent along.
func repeatsVolatile(root plan.Node) (found bool) {
	plan.Visitor{
		Node: func(n plan.Node) {
			join, ok := n.(*plan.Join)
			found = found || ok && join.Lateral && plan.NodeTraits(join.Right).Volatile
		},
		Expr: func(e plan.Expr) {
			if subquery, ok := e.(*plan.Subquery); ok && !found {
				traits := plan.NodeTraits(subquery.Input)
				found = traits.Volatile && len(traits.Free) > 0
			}
		},
	}.WalkNode(root)
	return found
}

// onlyDevice returns the spans of the one device that all scans read, or nil.
func onlyDevice(root plan.Node) plan.Expr {
	var scans []plan.Expr
	plan.Visitor{Node: func(n plan.Node) {
		if devices := devicesOf(n); devices != nil {
			scans = append(scans, spansOf(devices))
		}
	}}.WalkNode(root)
	if len(scans) == 0 {
		return nil
	}
	var key []plan.Expr
	for part := range plan.KeyParts {
		common, _ := partition(pinnedBy(scans[0], part), func(e plan.Expr) bool {
			return plan.ExprTraits(e).Constant() && all(scans, func(spans plan.Expr) bool { return indexOf(pinnedBy(spans, part), e) >= 0 })
		})
		if len(common) == 0 {
			return nil
		}
		key = append(key, equals(plan.KeyColumn(part), common[0]))
	}
	return plan.Conjoin(key...)
}

type placer struct {
	o *optimizer
	// single says that the whole plan will be one fragment.
	single bool
	// outer holds the columns of enclosing queries that run at the receiving node.
	outer []plan.Column
}

// placed is a region, or else a node for the receiving node.
type placed struct {
	region *region
	node   plan.Node
}

func (p placer) within(columns []plan.Column) placer {
	if !p.single {
		p.outer = slices.Concat(p.outer, columns)
	}
	return p
}

// central returns n at the receiving node, with the same columns in the same order.
func (p placer) central(n plan.Node) plan.Node {
	return &plan.Project{Input: p.finish(p.place(n)), Columns: plan.Map(n.Output(), passThrough)}
}

func (p placer) finish(input placed) plan.Node {
	if input.region == nil {
		return input.node
	}
	return p.collect(input.region, func(rows plan.Node) plan.Node { return rows })
}

// collect returns the rows of a region, after a step that each replica applies to its share.
func (p placer) collect(r *region, step func(plan.Node) plan.Node) plan.Node {
	if p.single {
		return step(r.node)
	}
	gather, ok := p.gather(plan.Fragment{Root: step(&plan.EachBatch{Input: r.node})}, r.spans)
	if !ok {
		panic("a region cannot run at the replicas")
	}
	gather.Ordered = r.ordered
	return gather
}

// above returns n at the receiving node, over inputs that are there already.
func (p placer) above(n plan.Node, inputs ...plan.Node) placed {
	inner := p.within(slices.Concat(plan.Map(inputs, plan.Node.Output)...))
	return placed{node: plan.Rewriter{Expr: inSubqueries(inner.central)}.InNode(withInputs(n, inputs...))}
}

func withInputs(n plan.Node, inputs ...plan.Node) plan.Node {
	return plan.Rewriter{Node: func(plan.Node) (next plan.Node) {
		next, inputs = inputs[0], inputs[1:]
		return next
	}}.InNode(n)
}

func (p placer) place(n plan.Node) placed {
	p.o.effort.Step(placeSteps)
	if devices := devicesOf(n); devices != nil {
		// The subqueries of a scan do not use its columns, so they run before it.
		n = p.above(n).node
		return placed{region: scanRegion(n, devicesOf(n))}
	}
	switch n := n.(type) {
	case *plan.RowScan:
		return placed{node: p.global(p.withKeys(n))}
	case *plan.Join:
		return p.join(n)
	case *plan.Limit:
		if n.IsBarrier() {
			// Nothing moves below it from here on.
			return p.place(n.Input)
		}
		return p.limit(n)
	case *plan.With:
		return placed{node: p.o.placeWith(n, p.central)}
	case *plan.WithScan:
		return placed{node: &plan.WithScan{ID: n.ID, Fixed: n.Fixed, Large: p.o.large[n.ID], Columns: n.Columns}}
	case *plan.Filter, *plan.Project, *plan.Aggregate, *plan.DistinctOn, *plan.Window, *plan.Sort:
		if filter, ok := n.(*plan.Filter); ok && isGlobalScan(filter.Input) {
			return p.filterGlobal(filter)
		}
		input := p.place(plan.Inputs(n)[0])
		if input.region == nil {
			return p.above(n, input.node)
		}
		return p.overRegion(n, input.region)
	default:
		return p.above(n, plan.Map(plan.Inputs(n), p.central)...)
	}
}

func isGlobalScan(n plan.Node) bool {
	_, ok := n.(*plan.RowScan)
	return ok && devicesOf(n) == nil
}

// withKeys places the subqueries that give a small table's keys. They run before its scan and
// apart from it, so they are no part of a fragment that holds all else.
func (p placer) withKeys(scan plan.Node) plan.Node { return placer{o: p.o}.above(scan).node }

func (p placer) global(rows plan.Node) plan.Node {
	gather, _ := p.gather(plan.Fragment{Root: &plan.EachBatch{Input: rows}}, nil)
	gather.Global = true
	return gather
}

// filterGlobal keeps the conditions on outer rows at the receiving node, so that the table
// is fetched once.
func (p placer) filterGlobal(n *plan.Filter) placed {
	own := n.Input.Output()
	early, late := partition(plan.Conjuncts(n.Where), func(e plan.Expr) bool {
		traits := plan.ExprTraits(e)
		return isPlain(e) && !traits.NeedsSession && usesOnly(e, own, traits.Free)
	})
	rows := p.global(filtered(p.withKeys(n.Input), early))
	if len(late) == 0 {
		return placed{node: rows}
	}
	return p.above(filtered(nil, late), rows)
}

// overRegion places a node whose one input is a region.
func (p placer) overRegion(n plan.Node, r *region) placed {
	if filter, ok := n.(*plan.Filter); ok {
		return p.filter(filter, r)
	}
	local, ok := p.localize(n, r)
	if !ok {
		return p.above(n, p.finish(placed{region: r}))
	}
	switch local := local.(type) {
	case *plan.Project:
		return placed{region: r.project(local.Columns)}
	case *plan.Aggregate:
		return p.aggregate(n, local, r)
	case *plan.Window:
		if r.separates(local.Partition) {
			local.Input, local.Partition = r.node, r.byNumber(local.Partition)
			return placed{region: r.with(local)}
		}
	case *plan.DistinctOn:
		if r.separates(local.Keys) && isOneRowEach(r.node, local.Keys) {
			return placed{region: r}
		}
		if r.separates(local.Keys) {
			local.Input, local.Keys = r.node, r.byNumber(local.Keys)
			return placed{region: r.with(local)}
		}
		if isSelfContained(n) {
			return p.above(n, p.collect(r, func(rows plan.Node) plan.Node { return withInputs(local, rows) }))
		}
	case *plan.Sort:
		if sorted := r.sorted(local); sorted != nil && contains(r.node, isUnbounded) {
			return placed{node: p.finish(placed{region: sorted})}
		}
	}
	return p.above(n, p.finish(placed{region: r}))
}

// isSelfContained reports whether a node's expressions can run again on rows that have left
// their batch.
func isSelfContained(n plan.Node) bool { return all(plan.Exprs(n), isPlain) }

func (p placer) filter(n *plan.Filter, r *region) placed {
	var local, rest []plan.Expr
	for _, condition := range plan.Conjuncts(n.Where) {
		if tied, ok := p.localize(&plan.Filter{Where: condition}, r); ok {
			local = append(local, plan.Exprs(tied)...)
		} else {
			rest = append(rest, condition)
		}
	}
	result := placed{region: r.with(filtered(r.node, local))}
	if len(rest) == 0 {
		return result
	}
	return p.above(filtered(nil, rest), p.finish(result))
}

// aggregate places n, whose form for the replicas is local.
func (p placer) aggregate(n plan.Node, local *plan.Aggregate, r *region) placed {
	if len(local.Groups) > 0 && r.separates(plan.Projected(local.Groups)) {
		return placed{region: r.aggregate(p.o.markRising(local, r.node))}
	}
	if p.single {
		return p.above(n, p.finish(placed{region: r}))
	}
	if !all(local.Calls, canSplit) {
		return p.aggregateRows(n, r)
	}
	lower, upper := p.o.splitAggregate(local)
	upper.Input = p.collect(r, func(rows plan.Node) plan.Node { return withInputs(lower, rows) })
	return placed{node: upper}
}

// aggregateRows places an aggregate at the receiving node. The replicas work out its buckets, which take far less to send than times.
func (p placer) aggregateRows(n plan.Node, r *region) placed {
	aggregate, _ := plan.Rewriter{}.InNode(n).(*plan.Aggregate)
	own := r.node.Output()
	columns := plan.Map(own, passThrough)
	for i, group := range aggregate.Groups {
		if time, ok := roundedTime(group.Expr).(plan.Column); ok && plan.Has(own, time.ID) && isPlain(group.Expr) {
			bucket := p.o.newColumn(group.Expr.ResultType())
			columns, aggregate.Groups[i].Expr = append(columns, plan.Projection{ID: bucket.ID, Expr: group.Expr}), bucket
		}
	}
	if len(columns) > len(own) {
		r = r.with(&plan.Project{Input: r.node, Columns: columns})
	}
	return p.above(aggregate, p.finish(placed{region: r}))
}

// limit has each replica send only as many rows as could be wanted.
func (p placer) limit(n *plan.Limit) placed {
	sort, sorted := n.Input.(*plan.Sort)
	count := rowsNeeded(n)
	if p.single || count == nil || !isPlain(count) || sorted && !isSelfContained(sort) {
		return p.above(n, p.finish(p.place(n.Input)))
	}
	if limited, ok := p.limitGlobal(n, count); ok {
		return limited
	}
	below := n.Input
	if sorted {
		below = sort.Input
	}
	input := p.place(below)
	order := func(rows plan.Node) plan.Node {
		if sorted {
			return withInputs(sort, rows)
		}
		return rows
	}
	r := input.region
	if r == nil || sorted && plan.ExprTraits(plan.Exprs(sort)...).NeedsSession {
		return p.above(n, order(p.finish(input)))
	}
	// Reading in key order can stop early. A line's few ranges are still asked at once, and their rows sorted again.
	atReplica := order
	if sorted && cost(r.node) > 0 {
		if inOrder := r.sorted(sort); inOrder != nil {
			inOrder.ordered = len(r.pinned(plan.LinePart)) == 0
			r, sorted, atReplica = inOrder, !inOrder.ordered, func(rows plan.Node) plan.Node { return rows }
		}
	}
	return p.above(n, order(p.collect(r, func(rows plan.Node) plan.Node { return &plan.Limit{Input: atReplica(rows), Count: count} })))
}

func (p placer) join(n *plan.Join) placed {
	left := p.place(n.Left)
	if n.Lateral {
		return p.lateralJoin(n, left)
	}
	right := p.place(n.Right)
	if n.Kind == plan.InnerJoin && left.region == nil {
		left, right = right, left
	}
	var on plan.Expr
	staysLocal := left.region != nil && n.Kind != plan.FullJoin
	if staysLocal {
		local, ok := p.localize(n, left.region)
		on, staysLocal = plan.Conjoin(plan.Exprs(local)...), ok
	}
	if staysLocal && right.region != nil {
		if joined := joinByDevice(n.Kind, left.region, right.region, plan.Conjuncts(on)); joined != nil {
			return placed{region: joined}
		}
	}
	fitToSend := right.region == nil && isSmall(right.node)
	if r := right.region; r != nil && !p.single && (n.Kind == plan.SemiJoin || n.Kind == plan.AntiJoin) {
		right = placed{node: p.distinctMatches(r, n.On)}
		fitToSend = staysLocal && contains(left.region.node, isUnbounded) && !contains(r.node, isUnbounded)
	}
	if staysLocal && fitToSend && !p.single {
		return placed{region: left.region.with(&plan.Join{Kind: n.Kind, Left: left.region.node, Right: right.node, On: on})}
	}
	return p.above(n, p.finish(left), p.finish(right))
}

// distinctMatches returns the right side of a join for which only whether there is a match
// matters, so that each replica sends a row once.
func (p placer) distinctMatches(r *region, on plan.Expr) plan.Node {
	tested, _ := partition(r.node.Output(), func(c plan.Column) bool { return uses(on, c) })
	return p.collect(r, func(rows plan.Node) plan.Node {
		if len(tested) == 0 {
			return &plan.Limit{Input: rows, Count: bigint(1)}
		}
		return &plan.Aggregate{Input: rows, Groups: plan.Map(tested, passThrough)}
	})
}

func (p placer) lateralJoin(n *plan.Join, left placed) placed {
	if r := left.region; r != nil {
		t := &rowPlacer{placer: p, row: r, ok: true}
		join := plan.Rewriter{Expr: t.expr}.InNode(withInputs(n, r.node, t.node(n.Right)))
		if t.ok {
			return placed{region: r.with(join)}
		}
	} else if n.Kind == plan.InnerJoin && n.On == nil && isSmall(left.node) && !p.single && isOneScan(n.Right) {
		// Each replica runs the right side for each of a few rows, unless they choose its devices.
		if r := p.place(n.Right).region; r != nil && !uses(r.spans, left.node.Output()...) {
			return placed{region: r.with(withInputs(n, left.node, r.node))}
		}
	}
	outer := p.finish(left)
	return p.above(n, outer, p.within(outer.Output()).central(n.Right))
}

// isOneScan reports whether n reads one table, and needs nothing else of the receiving node
// than values.
func isOneScan(n plan.Node) bool {
	traits := plan.NodeTraits(n)
	return !traits.HasSubquery && !traits.NeedsSession && !contains(n, func(n plan.Node) bool { return len(plan.Inputs(n)) > 1 })
}

// isSmall reports whether a relation at the receiving node is fit to send to the replicas.
func isSmall(n plan.Node) bool {
	switch n := n.(type) {
	case *plan.Gather:
		return n.Global
	case *plan.WithScan:
		return !n.Large
	case *plan.Aggregate:
		if len(n.Groups) == 0 {
			return true
		}
	case *plan.Limit:
		if count, ok := n.Count.(plan.Const); ok && !count.Value.IsNull() && count.Value.Int() <= maxShippedRows {
			return true
		}
	}
	return all(plan.Inputs(n), isSmall)
}
