package optimize

import (
	"slices"

	"shoal/internal/sql/plan"
)

// innerJoins is some relations and the conditions on their product.
type innerJoins struct {
	relations  []plan.Node
	conditions []plan.Expr
	// classes holds the columns that the conditions make equal.
	classes [][]plan.Column
}

func (j *innerJoins) collect(o *optimizer, n plan.Node) {
	switch n := n.(type) {
	case *plan.Join:
		if n.Kind == plan.InnerJoin && !n.Lateral {
			j.collect(o, n.Left)
			j.collect(o, n.Right)
			j.conditions = appendNew(j.conditions, plan.Map(plan.Conjuncts(n.On), inSubqueries(o.pushOwn))...)
			return
		}
	case *plan.Filter:
		if _, overJoin := n.Input.(*plan.Join); overJoin && !isVolatile(n.Where) {
			j.collect(o, n.Input)
			j.conditions = appendNew(j.conditions, plan.Map(plan.Conjuncts(n.Where), inSubqueries(o.pushOwn))...)
			return
		}
	}
	j.relations = append(j.relations, n)
}

// orderJoins rebuilds a tree of inner joins, whatever order it was written in. The largest
// relation streams past the others, and each next one is the most closely tied to those
// before it, so that joins on the device key come together.
func (o *optimizer) orderJoins(root *plan.Join, conditions []plan.Expr) plan.Node {
	j, scope := &innerJoins{}, root.Output()
	j.collect(o, root)
	volatile, conditions := partition(appendNew(j.conditions, conditions...), isVolatile)
	known := slices.Concat(conditions, slices.Concat(plan.Map(j.relations, facts)...))
	j.conditions, j.classes = appendNew(conditions, infer(known, scope)...), equalColumns(known, scope)
	for i, relation := range j.relations {
		own := j.take(relation.Output(), scope)
		j.relations[i] = o.push(relation, behindSwitches(known, own))
	}
	// What is left of the equalities between columns is made anew from the classes.
	j.conditions = slices.DeleteFunc(j.conditions, func(e plan.Expr) bool {
		_, _, ok := columnEquality(e, scope)
		return ok
	})
	result := j.remove(j.first())
	for len(j.relations) > 0 {
		next := j.remove(j.closest(result.Output()))
		on := append(j.equalities(result.Output(), next.Output()), j.take(slices.Concat(result.Output(), next.Output()), scope)...)
		result = o.innerJoin(result, next, on)
	}
	return filtered(result, volatile)
}

func (o *optimizer) innerJoin(left, right plan.Node, on []plan.Expr) plan.Node {
	if prefersLookup(right, left, on) {
		left, right = right, left
	}
	if prefersLookup(left, right, on) {
		return &plan.Join{Left: left, Right: o.push(right, on), Lateral: true}
	}
	return &plan.Join{Left: left, Right: right, On: plan.Conjoin(on...)}
}

// take removes and returns the conditions that use only the given columns of scope.
func (j *innerJoins) take(columns, scope []plan.Column) (taken []plan.Expr) {
	taken, j.conditions = partition(j.conditions, func(e plan.Expr) bool { return usesOnly(e, columns, scope) })
	return taken
}

func (j *innerJoins) remove(i int) plan.Node {
	relation := j.relations[i]
	j.relations = slices.Delete(j.relations, i, i+1)
	return relation
}

// first prefers readings, unless another relation gives them their time windows, and
// then anything that is stored by device.
func (j *innerJoins) first() int {
	for _, series := range j.relations {
		for i, other := range j.relations {
			if other != series && seriesBelow(series) != nil && prefersLookup(other, series, slices.Concat(j.conditions, j.equalities(other.Output(), series.Output()))) {
				return i
			}
		}
	}
	for _, test := range []func(plan.Node) bool{readsSeries, readsDevices} {
		if i := slices.IndexFunc(j.relations, func(n plan.Node) bool { return contains(n, test) }); i >= 0 {
			return i
		}
	}
	return 0
}

func (j *innerJoins) closest(joined []plan.Column) (best int) {
	bestTies := -1
	for i, relation := range j.relations {
		own := relation.Output()
		ties := 2 * len(j.equalities(joined, own))
		if ties == 0 && slices.ContainsFunc(j.conditions, func(e plan.Expr) bool { return uses(e, own...) && uses(e, joined...) }) {
			ties++
		}
		if ties > bestTies {
			best, bestTies = i, ties
		}
	}
	return best
}

// equalities ties together all the columns of each class that both sides have.
func (j *innerJoins) equalities(left, right []plan.Column) (conditions []plan.Expr) {
	for _, class := range j.classes {
		inRight, others := partition(class, func(c plan.Column) bool { return plan.Has(right, c.ID) })
		if len(inRight) == 0 {
			continue
		}
		inLeft, _ := partition(others, func(c plan.Column) bool { return plan.Has(left, c.ID) })
		for i, a := range inLeft {
			for position, b := range inRight {
				if i == 0 || position == 0 {
					conditions = append(conditions, equals(a, b))
				}
			}
		}
	}
	return conditions
}
