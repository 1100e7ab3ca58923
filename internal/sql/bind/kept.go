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
	// withs has the names of the statement's own WITH queries by their ids, and parts those of the rest.
	withs map[int]string
	parts map[plan.Node]string
}

func newKeeper(change *Change) *keeper {
	return &keeper{change: change, withs: map[int]string{}, parts: map[plan.Node]string{}}
}

func (k *keeper) add(n plan.Node) string {
	k.change.Kept = append(k.change.Kept, k.rewrite(n, false))
	return keptPrefix + strconv.Itoa(len(k.change.Kept)-1)
}

// keepWiths takes out the WITH queries at the top of a plan, and nothing else.
func (k *keeper) keepWiths(n plan.Node) plan.Node { return k.rewrite(k.peel(n), false) }

func (k *keeper) peel(n plan.Node) plan.Node {
	for with, ok := n.(*plan.With); ok; with, ok = n.(*plan.With) {
		if k.withs[with.ID] == "" {
			k.withs[with.ID] = k.add(with.Definition)
		}
		n = with.Body
	}
	return n
}

// keepAll takes out the subqueries too, and what the changed rows, which come from target, are joined to.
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
		case k.qualifies(n):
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
		if scan, ok := n.(*plan.WithScan); ok && k.withs[scan.ID] != "" {
			return &plan.Virtual{Name: k.withs[scan.ID], Columns: scan.Columns}
		}
		return r.InNode(n)
	}
	r.Expr = func(e plan.Expr) plan.Expr {
		subquery, ok := e.(*plan.Subquery)
		if !ok || !subqueries || !k.qualifies(subquery.Input) {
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

// qualifies reports whether a node can run by itself, and may give other rows each time.
func (k *keeper) qualifies(n plan.Node) bool {
	n = k.rewrite(n, false)
	var defined, used []int
	live := false
	plan.Visitor{Node: func(n plan.Node) {
		switch n := n.(type) {
		case *plan.With:
			defined = append(defined, n.ID)
		case *plan.Recursion:
			defined = append(defined, n.ID)
		case *plan.WithScan:
			used = append(used, n.ID)
		case *plan.Virtual:
			_, isKept := KeptPosition(n.Name)
			live = live || !isKept
		case *plan.Limit, *plan.DistinctOn, *plan.Window, *plan.Aggregate:
			live = true
		}
	}}.WalkNode(n)
	traits := plan.NodeTraits(n)
	return (live || traits.Volatile) && len(traits.Free) == 0 && !slices.ContainsFunc(used, func(id int) bool { return !slices.Contains(defined, id) })
}
