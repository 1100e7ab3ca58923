package bind

import (
	"slices"
	"strconv"
	"strings"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

const keptPrefix = "kept "

// KeptPosition returns which of Change.Kept a plan.Virtual stands for, if any.
func KeptPosition(name string) (position int, ok bool) {
	digits, ok := strings.CutPrefix(name, keptPrefix)
	position, _ = strconv.Atoi(digits)
	return position, ok
}

// keeper takes out of a change's plans the parts that have one result for the whole statement, but
// might give another if they ran again. A plan.Virtual takes the place of each.
type keeper struct {
	change *Change
	// definitions has the Fixed Withs that have been met, and withs the names of those that are kept, by
	// their ids. parts has the names of the rest.
	definitions map[int]plan.Node
	withs       map[int]string
	parts       map[plan.Node]string
}

func newKeeper(change *Change) *keeper {
	return &keeper{change: change, definitions: map[int]plan.Node{}, withs: map[int]string{}, parts: map[plan.Node]string{}}
}

func (k *keeper) add(n plan.Node) string {
	n = k.rewrite(n, false)
	k.change.Kept = append(k.change.Kept, n)
	return keptPrefix + strconv.Itoa(len(k.change.Kept)-1)
}

// share makes a plan that runs only once use the Withs that other plans have kept.
func (k *keeper) share(n plan.Node) plan.Node {
	var r plan.Rewriter
	r.Node = func(n plan.Node) plan.Node {
		if with, ok := n.(*plan.With); ok && k.withs[with.ID] != "" {
			return r.Node(with.Body)
		}
		if scan, ok := n.(*plan.WithScan); ok && k.withs[scan.ID] != "" {
			return &plan.Virtual{Name: k.withs[scan.ID], Columns: scan.Columns}
		}
		return r.InNode(n)
	}
	r.Expr = func(e plan.Expr) plan.Expr { return r.InExpr(e) }
	return r.Node(n)
}

// peel returns a plan without the Fixed Withs at its top.
func (k *keeper) peel(n plan.Node) plan.Node {
	for with, ok := n.(*plan.With); ok && with.Fixed; with, ok = n.(*plan.With) {
		k.definitions[with.ID], n = with.Definition, with.Body
	}
	return n
}

// keepAll takes out the Withs, the subqueries, and what the changed rows, which come from target, are joined to.
func (k *keeper) keepAll(n, target plan.Node) plan.Node {
	var r plan.Rewriter
	r.Expr = k.rewriter(true).Expr
	r.Node = func(n plan.Node) plan.Node {
		join, _ := n.(*plan.Join)
		switch {
		case n == target:
			return target
		case join != nil && join.Lateral && leadsTo(join.Left, target):
			// The right side runs anew for each row.
			lateral := *join
			lateral.Left, lateral.Right = r.Node(join.Left), k.rewrite(join.Right, true)
			if join.On != nil {
				lateral.On = r.Expr(join.On)
			}
			return &lateral
		case leadsTo(n, target), join != nil && !join.Lateral && !plan.ExprTraits(join.On).Volatile:
			return r.InNode(n)
		case qualifies(n):
			return k.keep(n, n)
		}
		return k.rewrite(n, true)
	}
	return r.Node(k.peel(n))
}

func leadsTo(n, target plan.Node) bool {
	return n == target || slices.ContainsFunc(plan.Inputs(n), func(input plan.Node) bool { return leadsTo(input, target) })
}

// keep returns what stands for a part, of which the rows of query are all that is needed.
func (k *keeper) keep(part, query plan.Node) plan.Node {
	if k.parts[part] == "" {
		k.parts[part] = k.add(query)
	}
	return &plan.Virtual{Name: k.parts[part], Columns: part.Output()}
}

func (k *keeper) rewrite(n plan.Node, subqueries bool) plan.Node {
	return k.rewriter(subqueries).Node(n)
}

func (k *keeper) rewriter(subqueries bool) plan.Rewriter {
	var r plan.Rewriter
	r.Node = func(n plan.Node) plan.Node {
		n = k.peel(n)
		scan, ok := n.(*plan.WithScan)
		if !ok || !scan.Fixed {
			return r.InNode(n)
		}
		if k.withs[scan.ID] == "" {
			k.withs[scan.ID] = k.add(k.definitions[scan.ID])
		}
		return &plan.Virtual{Name: k.withs[scan.ID], Columns: scan.Columns}
	}
	r.Expr = func(e plan.Expr) plan.Expr {
		subquery, ok := e.(*plan.Subquery)
		// An array also has an order.
		if !ok || !subqueries || !qualifies(subquery.Input) && (subquery.Kind != plan.ArraySubquery || !plan.NodeTraits(subquery.Input).Closed()) {
			return r.InExpr(e)
		}
		needed := subquery.Input
		if subquery.Kind == plan.ExistsSubquery || subquery.Kind == plan.ScalarSubquery {
			// A second row is enough to refuse a scalar subquery.
			needed = &plan.Limit{Input: needed, Count: plan.Const{Type: types.Int8, Value: types.NewInt(2)}}
		}
		return plan.Rewriter{Expr: r.Expr, Node: func(plan.Node) plan.Node { return k.keep(subquery.Input, needed) }}.InExpr(e)
	}
	return r
}

// qualifies reports whether a node can run by itself, and may give other rows each time. Its Fixed Withs are kept apart.
func qualifies(n plan.Node) bool {
	traits := plan.NodeTraits(n)
	return traits.Closed() && (traits.Volatile || plan.DriftOf(n, false) != plan.Steady)
}
