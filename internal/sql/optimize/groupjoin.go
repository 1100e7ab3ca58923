package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
)

// joinAggregates computes a correlated aggregate for all outer rows at once, by grouping on
// what it compares with them and joining.
func (o *optimizer) joinAggregates(n plan.Node) plan.Node {
	switch n := n.(type) {
	case *plan.Join:
		return o.joinLateralAggregate(n)
	case *plan.Filter, *plan.Project, *plan.Aggregate:
		input := plan.Inputs(n)[0]
		// Copies of a subquery have the same columns, so they must share one join.
		joined := map[plan.ColumnID]plan.Expr{}
		var r plan.Rewriter
		r.Expr = func(e plan.Expr) plan.Expr {
			subquery, ok := e.(*plan.Subquery)
			if !ok || subquery.Kind != plan.ScalarSubquery {
				return r.InExpr(e)
			}
			item, _ := subquery.Input.(*plan.Project)
			result := item.Columns[0]
			if known := joined[result.ID]; known != nil {
				return known
			}
			if _, isEnd := item.Input.(*plan.Limit); isEnd && !isStrict(result.Expr, item.Input.Output()) {
				return e
			}
			join, counts := o.groupJoin(input, item.Input, withInputs(n, input))
			if join == nil {
				return e
			}
			input, joined[result.ID] = join, plan.Substitute(result.Expr, replacementsOf(counts))
			return joined[result.ID]
		}
		n = r.InNode(n)
		return withInputs(n, input)
	default:
		return n
	}
}

func (o *optimizer) joinLateralAggregate(n *plan.Join) plan.Node {
	on, isConstant := n.On.(plan.Const)
	if !n.Lateral || n.Kind != plan.InnerJoin && (n.Kind != plan.LeftJoin || !isConstant || !on.Value.Bool()) {
		return n
	}
	join, counts := o.groupJoin(n.Left, n.Right, n.Left)
	if join == nil {
		return n
	}
	if _, isEnd := n.Right.(*plan.Limit); isEnd {
		join.(*plan.Join).Kind = n.Kind
	}
	return filtered(redefined(join, n.Output(), counts), plan.Conjuncts(n.On))
}

// redefined returns some columns of n, a few of which are computed anew.
func redefined(n plan.Node, columns []plan.Column, computed []plan.Projection) plan.Node {
	replacements := replacementsOf(computed)
	return &plan.Project{Input: n, Columns: plan.Map(columns, func(c plan.Column) plan.Projection {
		return plan.Projection{ID: c.ID, Expr: plan.Substitute(c, replacements)}
	})}
}

// groupJoin returns outer with the columns of a subquery, except for its counts, which have
// yet to be computed. It returns nil unless the subquery is an aggregate with no groups, or a device's newest
// or oldest reading, and depends on outer only through equalities. user is outer, or the node above it.
func (o *optimizer) groupJoin(outer, subquery, user plan.Node) (join plan.Node, counts []plan.Projection) {
	if limit, ok := subquery.(*plan.Limit); ok && isWide(outer) && !contains(outer, readsSeries) {
		return joinEnds(outer, limit), nil
	}
	aggregate, ok := subquery.(*plan.Aggregate)
	if !ok || len(aggregate.Groups) > 0 || !isWide(outer) {
		return nil, nil
	}
	own := outer.Output()
	input, conditions := pullConditions(aggregate.Input, own)
	grouped := &plan.Aggregate{Input: input, Calls: slices.Clone(aggregate.Calls)}
	for i, condition := range conditions {
		left, right, ok := plan.Equality(condition, own, input.Output())
		if !ok || !isPlain(condition) || !cannotFail(condition) || !usesOnly(left, own, plan.ExprTraits(left).Free) {
			return nil, nil
		}
		conditions[i] = equals(left, o.group(grouped, right))
	}
	if traits := plan.NodeTraits(grouped); len(conditions) == 0 || len(traits.Free) > 0 || traits.Volatile || failsOnSomeRows(grouped) {
		return nil, nil
	}
	// One device that is compared with its peers needs only one group.
	if device, ok := pinnedDevice(user); ok && !uses(plan.Conjoin(conditions...), device) {
		return nil, nil
	}
	for i, call := range grouped.Calls {
		if call.Func == plan.Count {
			grouped.Calls[i].Result = o.newColumn(call.Result.Type)
			counts = append(counts, plan.Projection{ID: call.Result.ID, Expr: &plan.Coalesce{Args: []plan.Expr{grouped.Calls[i].Result, bigint(0)}}})
		}
	}
	return &plan.Join{Kind: plan.LeftJoin, Left: outer, Right: grouped, On: plan.Conjoin(conditions...)}, counts
}

// joinEnds returns outer with the newest or oldest reading of each row's device, or nil if a limit asks for something else.
func joinEnds(outer plan.Node, limit *plan.Limit) plan.Node {
	sort, ok := limit.Input.(*plan.Sort)
	if !ok || limit.Offset != nil || !isNumber(limit.Count, 1) || len(sort.Keys) > 1 {
		return nil
	}
	input, conditions := pullConditions(sort.Input, outer.Output())
	scan := seriesBelow(input)
	if traits := plan.NodeTraits(input); scan == nil || len(traits.Free) > 0 || traits.Volatile || failsOnSomeRows(input) ||
		!isColumn(sort.Keys[0].Expr, scan.Columns[catalog.TimeColumn]) || len(conditions) != plan.KeyParts {
		return nil
	}
	key := plan.Map(scan.Columns[:plan.KeyParts], func(c plan.Column) plan.Expr { return c })
	if !contains(outer, func(n plan.Node) bool {
		rows, _ := n.(*plan.Scan)
		return readsDevices(n) && all([]int{plan.PlantPart, plan.LinePart, plan.DevicePart}, func(part int) bool {
			return indexOf(pins(plan.Conjoin(conditions...), scan.Columns[part], scan.Columns), plan.Expr(rows.Columns[rows.Table.PrimaryKey[part]])) >= 0
		})
	}) {
		return nil
	}
	return &plan.Join{Kind: plan.LeftJoin, Left: outer, Right: &plan.DistinctOn{Input: input, Keys: key, Order: sort.Keys}, On: plan.Conjoin(conditions...)}
}

// isWide reports whether n has rows for all the devices that it reads, in no order. For a
// few chosen rows, running a subquery for each reads less.
func isWide(n plan.Node) bool {
	return contains(n, readsDevices) && len(plan.NodeTraits(n).Free) == 0 && !contains(n, func(n plan.Node) bool {
		switch n.(type) {
		case *plan.Limit, *plan.Sort:
			return true
		default:
			return false
		}
	})
}

// pinnedDevice returns a column of device names that a filter in n sets to one value.
func pinnedDevice(n plan.Node) (device plan.Column, found bool) {
	if filter, ok := n.(*plan.Filter); ok {
		found = contains(filter.Input, func(n plan.Node) bool {
			if readsDevices(n) {
				device = deviceColumn(n)
			}
			return readsDevices(n) && len(pins(filter.Where, device, filter.Output())) > 0
		})
	}
	for _, input := range plan.Inputs(n) {
		if !found {
			device, found = pinnedDevice(input)
		}
	}
	return device, found
}

// failsOnSomeRows reports whether reading more rows than n would could raise an error.
func failsOnSomeRows(n plan.Node) (fails bool) {
	plan.Visitor{Expr: func(e plan.Expr) {
		switch e.(type) {
		case *plan.Call, *plan.Subquery:
			fails = fails || !plan.ExprTraits(e).Constant()
		}
	}}.WalkNode(n)
	return fails
}
