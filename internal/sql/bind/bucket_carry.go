package bind

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// A bucket's ending can use columns, such as its zone, that the query drops before the bucket is used. This file
// carries them up the plan, beside the bucket. Buckets that only constants shape leave the plan as it is.

// sameOutput rewrites a node whose reader goes by the positions of its columns.
func (p bucketEnds) sameOutput(n plan.Node) plan.Node {
	wide := p.carry(n)
	n = arranged(wide, n.Output())
	p.narrowed[n] = wide
	return n
}

// arranged gives a node exactly the wanted columns.
func arranged(n plan.Node, wanted []plan.Column) plan.Node {
	if slices.Equal(n.Output(), wanted) {
		return n
	}
	return &plan.Project{Input: n, Columns: passThrough(wanted)}
}

// carry rewrites a node. The result has its columns, and those that their endings use, in any order.
func (p bucketEnds) carry(n plan.Node) plan.Node {
	switch n := n.(type) {
	case *plan.With:
		definition, own := p.carry(n.Definition), n.Definition.Output()
		p.definitions[n.ID] = slices.Concat(own, p.shaping(own, definition))
		return &plan.With{ID: n.ID, Fixed: n.Fixed, Definition: arranged(definition, p.definitions[n.ID]), Body: p.carry(n.Body)}
	case *plan.WithScan:
		return p.carryScan(*n)
	case *plan.SetOp:
		return p.carrySet(n)
	case *plan.Recursion:
		return p.carryRecursion(*n)
	}
	n = plan.Rewriter{Node: p.carry, Expr: p.fit}.InNode(n)
	switch n := n.(type) {
	case *plan.Project:
		for _, column := range n.Columns {
			p.endings[column.ID] = p.charged(p.endingOf(column.Expr))
		}
		n.Columns = append(n.Columns, passThrough(p.shaping(n.Output(), n.Input))...)
	case *plan.Scan:
		if n.Rollup != nil {
			p.endings[n.Columns[catalog.TimeColumn].ID] = p.endingOf(n.Rollup.Bucket)
		}
	case *plan.FunctionScan:
		p.endings[n.Columns[0].ID] = p.throughCollection(n.Columns[0].Type, n.Args)
	case *plan.Values:
		p.carryValues(n)
	case *plan.Window:
		p.followWindowCalls(n)
	case *plan.Aggregate:
		p.followAggregateCalls(n)
		for _, group := range n.Groups {
			if end := p.charged(p.endingOf(group.Expr)); end != nil {
				p.endings[group.ID] = p.ofGroup(n, end)
			}
		}
	}
	return n
}

// shaping returns the further columns of a node that the endings of some columns use.
func (p bucketEnds) shaping(columns []plan.Column, n plan.Node) []plan.Column {
	used := plan.ExprTraits(plan.Map(columns, func(c plan.Column) ending { return p.endings[c.ID] })...)
	return slices.DeleteFunc(slices.Clone(n.Output()), func(c plan.Column) bool { return !used.Uses(c) || plan.Has(columns, c.ID) })
}

// ofGroup restates an ending by an aggregate's output. A group's rows share their bucket, so any of them can shape it.
func (p bucketEnds) ofGroup(n *plan.Aggregate, e plan.Expr) plan.Expr {
	traits := plan.ExprTraits(e)
	switch i := slices.IndexFunc(n.Groups, func(group plan.Projection) bool { return same(group.Expr, e) }); {
	case !traits.Uses(n.Input.Output()...):
		return e
	case i >= 0:
		return n.Groups[i].Column()
	case traits.Uses(p.start, p.width, p.lost):
		return plan.Rewriter{Expr: func(operand plan.Expr) plan.Expr { return p.ofGroup(n, operand) }}.InExpr(e)
	}
	i := slices.IndexFunc(n.Calls, func(c plan.AggregateCall) bool {
		return c.Func == plan.AnyValue && c.Filter == nil && same(c.Args[0], e)
	})
	if i < 0 {
		i, n.Calls = len(n.Calls), append(n.Calls, plan.AggregateCall{Result: p.newColumn(e.ResultType()), Func: plan.AnyValue, Args: []plan.Expr{e}})
	}
	return n.Calls[i].Result
}

// renamed returns the endings of some columns, as they are once all of those have other ids.
func (p bucketEnds) renamed(from, to []plan.Column) []ending {
	names := map[plan.ColumnID]plan.Expr{}
	for i, c := range from {
		names[c.ID] = to[i]
	}
	return plan.Map(from, func(c plan.Column) ending { return plan.Substitute(p.charged(p.endings[c.ID]), names) })
}

func (p bucketEnds) like(columns []plan.Column) []plan.Column {
	return p.columnsFor(plan.AsExprs(columns))
}

func (p bucketEnds) carryScan(scan plan.WithScan) plan.Node {
	if defined := p.definitions[scan.ID]; defined != nil {
		scan.Columns = slices.Concat(scan.Columns, p.like(defined[len(scan.Columns):]))
		for i, end := range p.renamed(defined, scan.Columns) {
			p.endings[scan.Columns[i].ID] = end
		}
	}
	return &scan
}

// carryValues numbers the rows, if their buckets differ.
func (p bucketEnds) carryValues(n *plan.Values) {
	number := p.newColumn(types.Int8)
	var numbers, isRow []plan.Expr
	for i := range n.Rows {
		numbers = append(numbers, plan.Const{Value: types.NewInt(int64(i)), Type: number.Type})
		isRow = append(isRow, &plan.Compare{Op: plan.Equal, Left: number, Right: numbers[i]})
	}
	differ := false
	for i, c := range n.Columns {
		p.endings[c.ID] = p.charged(p.choose(isRow, plan.Map(n.Rows, func(row []plan.Expr) ending { return p.endingOf(row[i]) })))
		differ = differ || plan.ExprTraits(p.endings[c.ID]).Uses(number)
	}
	if differ {
		n.Columns = append(slices.Clip(n.Columns), number)
		for i := range n.Rows {
			n.Rows[i] = append(n.Rows[i], numbers[i])
		}
	}
}

// carryRecursion adds no column, which could keep equal rows apart. A series whose step makes no buckets has none.
func (p bucketEnds) carryRecursion(n plan.Recursion) plan.Node {
	endingsOf := func(part plan.Node) []ending {
		hidden := p.narrowed[part].Output()
		return plan.Map(p.renamed(part.Output(), n.Columns), func(end ending) ending {
			if plan.ExprTraits(end).Uses(hidden...) {
				return p.lost
			}
			return end
		})
	}
	n.Initial, p.definitions[n.ID] = p.sameOutput(n.Initial), n.Columns
	for i, end := range endingsOf(n.Initial) {
		p.endings[n.Columns[i].ID] = end
	}
	n.Step = p.sameOutput(n.Step)
	for i, end := range endingsOf(n.Step) {
		id := n.Columns[i].ID
		if shared, agree := p.common(p.endings[id], end); !agree {
			end = p.lost
		} else if end != nil {
			end = shared
		}
		p.endings[id] = end
	}
	return &n
}

func (p bucketEnds) carrySet(n *plan.SetOp) plan.Node {
	left, right := p.carry(n.Left), p.carry(n.Right)
	leftOwn, rightOwn := n.Left.Output(), n.Right.Output()
	leftEnds, rightEnds := p.renamed(leftOwn, n.Columns), p.renamed(rightOwn, n.Columns)
	for i, c := range n.Columns {
		end, agree := leftEnds[i], true
		if n.Kind == plan.Union {
			end, agree = p.common(end, rightEnds[i])
		}
		if p.endings[c.ID] = end; agree && !plan.ExprTraits(end).Uses(slices.Concat(left.Output(), right.Output())...) {
			continue
		}
		if n.Kind == plan.Union {
			return p.markSides(n, [2]plan.Node{left, right})
		}
		p.endings[c.ID] = p.lost
	}
	return &plan.SetOp{Kind: n.Kind, All: n.All, Left: arranged(left, leftOwn), Right: arranged(right, rightOwn), Columns: n.Columns}
}

// markSides widens a union by a column that says which side a row is from, and by the columns that shape each side's buckets.
func (p bucketEnds) markSides(n *plan.SetOp, sides [2]plan.Node) plan.Node {
	visible, isLeft := n.Columns, p.newColumn(types.Bool)
	if !n.All {
		visible = p.like(visible)
	}
	union := &plan.SetOp{Kind: plan.Union, All: true, Columns: append(slices.Clip(visible), isLeft)}
	own := [2][]plan.Column{n.Left.Output(), n.Right.Output()}
	var rows, ends [2][]plan.Expr
	for side := range sides {
		rows[side] = append(plan.AsExprs(own[side]), truth(side == 0))
	}
	for side, node := range sides {
		shaping := p.shaping(own[side], node)
		carried := p.like(shaping)
		union.Columns, ends[side] = append(union.Columns, carried...), p.renamed(slices.Concat(own[side], shaping), slices.Concat(visible, carried))
		for _, c := range shaping {
			rows[side], rows[1-side] = append(rows[side], c), append(rows[1-side], plan.Const{Value: types.Null(), Type: c.Type})
		}
	}
	union.Left = &plan.Project{Input: sides[0], Columns: plan.Map(rows[0], p.project)}
	union.Right = &plan.Project{Input: sides[1], Columns: plan.Map(rows[1], p.project)}
	distinct := &plan.Aggregate{Input: union}
	for i, c := range n.Columns {
		p.endings[c.ID] = p.choose([]plan.Expr{isLeft}, []ending{ends[0][i], ends[1][i]})
		distinct.Groups = append(distinct.Groups, plan.Projection{ID: c.ID, Expr: visible[i]})
	}
	if n.All {
		return union
	}
	for _, c := range n.Columns {
		p.endings[c.ID] = p.ofGroup(distinct, p.endings[c.ID])
	}
	return distinct
}
