package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// A With that is held only because its sums can drift may be far larger than what its scans need.
// Each scan can then compute its own groups, provided that a group's sums are the same in all of
// them. plan.Agreed sees to that: the first to be computed stand for the rest of the statement.

// computeApart returns a With's body with the definition written in at each scan, or nil. It does so if
// each scan's conditions narrow the groups by some column that is not among those narrowed for all.
func (o *optimizer) computeApart(with *plan.With, narrowed []bool) plan.Node {
	if !with.Fixed || !canAgree(with.Definition) {
		return nil
	}
	results, own := resultColumns(with.Definition), with.Definition.Output()
	narrows := func(filter *plan.Filter) bool {
		var keys, further []plan.Column
		for i, c := range filter.Output() {
			if !results[own[i].ID] {
				keys = append(keys, c)
				if !narrowed[i] {
					further = append(further, c)
				}
			}
		}
		return slices.ContainsFunc(plan.Conjuncts(filter.Where), func(e plan.Expr) bool {
			return !isVolatile(e) && uses(e, further...) && usesOnly(e, keys, filter.Output())
		})
	}
	scans, narrow := 0, 0
	plan.Visitor{Node: func(n plan.Node) {
		if scanOf(n, with) != nil {
			scans++
		} else if filter, ok := n.(*plan.Filter); ok && scanOf(filter.Input, with) != nil && narrows(filter) {
			narrow++
		}
	}}.WalkNode(with.Body)
	if narrow < scans || !o.affords(scans*nodeSize(with.Definition)) {
		return nil
	}
	// The copies of one scan get the same ids, by which copiedScans knows them.
	copies := map[plan.ColumnID]plan.Node{}
	var r plan.Rewriter
	r.Expr = func(e plan.Expr) plan.Expr { return r.InExpr(e) }
	r.Node = func(n plan.Node) plan.Node {
		filter, ok := n.(*plan.Filter)
		if !ok || scanOf(filter.Input, with) == nil {
			return r.InNode(n)
		}
		id := filter.Output()[0].ID
		if copies[id] == nil {
			copies[id] = o.agreeingCopy(with)
			o.written = append(o.written, writtenScan{id, copies[id]})
		}
		return o.push(withColumns(copies[id], filter.Output()), plan.Conjuncts(r.Expr(filter.Where)))
	}
	return r.Node(with.Body)
}

// writtenScan is what has taken the place of the WithScan whose first column has the id.
type writtenScan struct {
	id         plan.ColumnID
	definition plan.Node
}

// isCopied reports whether n is one of the copied scans, or a WithScan for which one was written in.
func (o *optimizer) isCopied(n plan.Node, copied map[plan.ColumnID]bool) bool {
	scan, ok := n.(*plan.WithScan)
	return copied[scanID(n)] || ok && slices.ContainsFunc(o.written, func(w writtenScan) bool {
		return plan.Has(scan.Columns, w.id) && contains(w.definition, func(n plan.Node) bool { return copied[scanID(n)] })
	})
}

func nodeSize(n plan.Node) (parts int) {
	plan.Visitor{Node: func(plan.Node) { parts++ }, Expr: func(plan.Expr) { parts++ }}.WalkNode(n)
	return parts
}

// canAgree reports whether a query can drift, and only in the digits of groups that depend on no outer row.
func canAgree(root plan.Node) bool {
	return plan.DriftOf(root, false) == plan.DigitsDrift && !contains(root, func(n plan.Node) bool {
		switch n := n.(type) {
		case *plan.Aggregate:
			return plan.OwnDrift(n) != plan.Steady && !plan.NodeTraits(n).Closed()
		case *plan.Scan, *plan.Virtual, *plan.Changed, *plan.WithScan, *plan.Values, *plan.FunctionScan,
			*plan.Filter, *plan.Project, *plan.Join, *plan.Sort, *plan.SetOp, *plan.DistinctOn, *plan.Window:
			return plan.OwnDrift(n) != plan.Steady
		default:
			return true
		}
	})
}

// resultColumns returns the columns in a query that come from the calls of its aggregates and windows. No condition on them saves any work.
func resultColumns(root plan.Node) map[plan.ColumnID]bool {
	var nodes []plan.Node
	plan.Visitor{Node: func(n plan.Node) { nodes = append(nodes, n) }}.WalkNode(root)
	results := map[plan.ColumnID]bool{}
	isResult := func(c plan.Column) bool { return results[c.ID] }
	for _, n := range slices.Backward(nodes) {
		switch n := n.(type) {
		case *plan.Aggregate:
			for _, call := range n.Calls {
				results[call.Result.ID] = true
			}
		case *plan.Window:
			for _, call := range n.Calls {
				results[call.Result.ID] = true
			}
		case *plan.Project:
			for _, p := range n.Columns {
				results[p.ID] = slices.ContainsFunc(plan.ExprTraits(p.Expr).Free, isResult)
			}
		case *plan.SetOp:
			for i, c := range n.Columns {
				results[c.ID] = isResult(n.Left.Output()[i]) || isResult(n.Right.Output()[i])
			}
		}
	}
	return results
}

// agreeingCopy returns a definition that canAgree, with new ids for its columns, and with the results that can drift agreed.
func (o *optimizer) agreeingCopy(with *plan.With) plan.Node {
	fresh := map[plan.ColumnID]plan.Column{}
	plan.Visitor{Node: func(n plan.Node) {
		for _, c := range plan.Defined(n) {
			fresh[c.ID] = o.newColumn(c.Type)
		}
	}}.WalkNode(with.Definition)
	var r plan.Rewriter
	r.Expr = func(e plan.Expr) plan.Expr {
		if c, ok := e.(plan.Column); ok {
			return plan.Column{ID: fresh[c.ID].ID, Type: c.Type}
		}
		return r.InExpr(e)
	}
	r.Node = func(n plan.Node) plan.Node {
		copied := redefine(r.InNode(n), func(c plan.Column) plan.Column { return fresh[c.ID] })
		if original, ok := n.(*plan.Aggregate); ok && plan.OwnDrift(n) != plan.Steady {
			return o.agree(original, copied.(*plan.Aggregate))
		}
		return copied
	}
	return r.Node(with.Definition)
}

// agree returns the rows of copied, with results that are the same as in all other copies of original. It changes copied.
func (o *optimizer) agree(original, copied *plan.Aggregate) plan.Node {
	keys := plan.Map(copied.Groups, plan.Projection.Column)
	project := &plan.Project{Input: copied, Columns: plan.Map(keys, passThrough)}
	for i, call := range copied.Calls {
		if call.Result.Type.Kind() != types.KindFloat {
			project.Columns = append(project.Columns, passThrough(call.Result))
			continue
		}
		copied.Calls[i].Result = o.newColumn(call.Result.Type)
		agreed := plan.NewAgreed(original.Calls[i].Result.ID, copied.Calls[i].Result, keys)
		project.Columns = append(project.Columns, plan.Projection{ID: call.Result.ID, Expr: agreed})
	}
	return project
}

// redefine returns a node that a Rewriter has copied, with other columns in place of those that it defines or passes through.
func redefine(n plan.Node, column func(plan.Column) plan.Column) plan.Node {
	projection := func(p plan.Projection) plan.Projection {
		return plan.Projection{ID: column(p.Column()).ID, Expr: p.Expr}
	}
	switch n := n.(type) {
	case *plan.Scan:
		return &plan.Scan{Table: n.Table, Columns: plan.Map(n.Columns, column)}
	case *plan.Virtual:
		return &plan.Virtual{Name: n.Name, Columns: plan.Map(n.Columns, column)}
	case *plan.Changed:
		return &plan.Changed{Table: n.Table, Removed: n.Removed, Columns: plan.Map(n.Columns, column)}
	case *plan.WithScan:
		return &plan.WithScan{ID: n.ID, Fixed: n.Fixed, Large: n.Large, Columns: plan.Map(n.Columns, column)}
	case *plan.Values:
		n.Columns = plan.Map(n.Columns, column)
	case *plan.FunctionScan:
		n.Columns = plan.Map(n.Columns, column)
	case *plan.SetOp:
		n.Columns = plan.Map(n.Columns, column)
	case *plan.Project:
		n.Columns = plan.Map(n.Columns, projection)
	case *plan.Aggregate:
		n.Groups = plan.Map(n.Groups, projection)
		for i, call := range n.Calls {
			n.Calls[i].Result = column(call.Result)
		}
	case *plan.Window:
		for i, call := range n.Calls {
			n.Calls[i].Result = column(call.Result)
		}
	}
	return n
}
