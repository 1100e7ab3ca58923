package optimize

import (
	"maps"
	"slices"

	"shoal/internal/sql/plan"
)

// settleWiths leaves a With only where its rows are needed more than once, or must not be computed
// again. Those that are Fixed go to the top of the plan, once each. Any other is written in at its scan.
func settleWiths(root plan.Node) plan.Node {
	s := &settler{scans: map[int]int{}, definitions: map[int]plan.Node{}, lifted: map[int]bool{}, large: map[int]bool{}}
	s.count(root, 1)
	if len(s.definitions) == 0 {
		return root
	}
	root = s.node(root)
	return around(root, s.top)
}

// settleOrigins leaves an Origin only on calls whose results are needed more than once.
func (o *optimizer) settleOrigins(root plan.Node) plan.Node {
	needed := countOrigins(root)
	if len(needed) == 0 {
		return root
	}
	if slices.Max(slices.Collect(maps.Values(needed))) > 1 {
		root = prune(root)
		needed = countOrigins(root)
	}
	return o.everywhere(root, func(n plan.Node) plan.Node {
		if aggregate, ok := n.(*plan.Aggregate); ok {
			for i, call := range aggregate.Calls {
				if needed[call.Origin] < 2 {
					aggregate.Calls[i].Origin = 0
				}
			}
		}
		return n
	})
}

func countOrigins(root plan.Node) map[int]int {
	counts := map[int]int{}
	count := func(n plan.Node) {
		if aggregate, ok := n.(*plan.Aggregate); ok {
			for _, call := range aggregate.Calls {
				if call.Origin != 0 {
					counts[call.Origin]++
				}
			}
		}
	}
	plan.Visitor{Node: func(n plan.Node) {
		count(n)
		if recursion, ok := n.(*plan.Recursion); ok {
			// Its step runs again.
			plan.Visitor{Node: count}.WalkNode(recursion.Step)
		}
	}}.WalkNode(root)
	return counts
}

type settler struct {
	// scans counts how often each With is read.
	scans       map[int]int
	definitions map[int]plan.Node
	// top holds the Fixed Withs that stay, each after those that it reads.
	top           []*plan.With
	lifted, large map[int]bool
}

// count notes the scans in n, which runs the given number of times.
func (s *settler) count(n plan.Node, times int) {
	var r plan.Rewriter
	r.Expr = func(e plan.Expr) plan.Expr { return r.InExpr(e) }
	r.Node = func(n plan.Node) plan.Node {
		switch n := n.(type) {
		case *plan.With:
			if s.definitions[n.ID] == nil {
				s.definitions[n.ID] = n.Definition
			}
			r.Node(n.Body)
		case *plan.WithScan:
			first := s.scans[n.ID] == 0
			s.scans[n.ID] += times
			if definition := s.definitions[n.ID]; first && definition != nil {
				s.count(definition, 1)
			}
		case *plan.Recursion:
			r.Node(n.Initial)
			s.count(n.Step, 2)
		default:
			r.InNode(n)
		}
		return n
	}
	r.Node(n)
}

func (s *settler) stays(id int) bool {
	return s.scans[id] > 1 || s.scans[id] == 1 && plan.NodeTraits(s.definitions[id]).Volatile
}

func (s *settler) expr(e plan.Expr) plan.Expr {
	return plan.Rewriter{Node: s.node, Expr: s.expr}.InExpr(e)
}

func (s *settler) definition(id int) plan.Node {
	definition := s.node(s.definitions[id])
	s.large[id] = returnsReadings(definition)
	return definition
}

func (s *settler) node(n plan.Node) plan.Node {
	switch n := n.(type) {
	case *plan.With:
		if n.Fixed || !s.stays(n.ID) {
			return s.node(n.Body)
		}
		return &plan.With{ID: n.ID, Definition: s.definition(n.ID), Body: s.node(n.Body)}
	case *plan.WithScan:
		switch {
		case s.definitions[n.ID] == nil:
			return n
		case !s.stays(n.ID):
			return withColumns(s.definition(n.ID), n.Columns)
		case n.Fixed && !s.lifted[n.ID]:
			with := &plan.With{ID: n.ID, Fixed: true, Definition: s.definition(n.ID)}
			s.top, s.lifted[n.ID] = append(s.top, with), true
		}
		return &plan.WithScan{ID: n.ID, Fixed: n.Fixed, Large: s.large[n.ID], Columns: n.Columns}
	default:
		return plan.Rewriter{Node: s.node, Expr: s.expr}.InNode(n)
	}
}

// withColumns returns n with other ids for its columns.
func withColumns(n plan.Node, columns []plan.Column) plan.Node {
	project := &plan.Project{Input: n}
	for i, c := range n.Output() {
		project.Columns = append(project.Columns, plan.Projection{ID: columns[i].ID, Expr: c})
	}
	return project
}

// scanID tells a table's scan from all others but its copies. It is 0 for any other node, and for
// a small table, whose rows always come in one order.
func scanID(n plan.Node) plan.ColumnID {
	if devices := devicesOf(n); devices != nil {
		return devices.Key[plan.PlantPart].ID
	}
	if scan, ok := n.(*plan.Scan); ok && readsDevices(n) {
		return scan.Columns[scan.Table.PrimaryKey[plan.PlantPart]].ID
	}
	return 0
}

// copiedScans returns the scans that a finished plan holds more than once, as when a condition
// both chooses the ranges to ask and is tested there.
func copiedScans(root plan.Node) map[plan.ColumnID]bool {
	seen, copied := map[plan.ColumnID]bool{}, map[plan.ColumnID]bool{}
	var v plan.Visitor
	v.Node = func(n plan.Node) {
		if gather, ok := n.(*plan.Gather); ok {
			v.WalkNode(gather.Fragment.Root)
		}
		if id := scanID(n); seen[id] {
			copied[id] = true
		} else if id != 0 {
			seen[id] = true
		}
	}
	v.WalkNode(root)
	return copied
}

// sharer computes some subqueries once for each run of the query that has them, in a With around it.
// It takes only those that do not depend on that query's own rows.
type sharer struct {
	o      *optimizer
	wanted func(*plan.Subquery) bool
	// fixed holds the Withs for the top of the plan, each after those that it reads.
	fixed   []*plan.With
	changed bool
}

// shareSubqueries takes a plan whose Withs are settled, and returns nil if it has no wanted subquery.
func (o *optimizer) shareSubqueries(root plan.Node, wanted func(*plan.Subquery) bool) plan.Node {
	s := &sharer{o: o, wanted: wanted}
	if root = s.top(root); !s.changed {
		return nil
	}
	return root
}

func (s *sharer) top(n plan.Node) plan.Node {
	with, ok := n.(*plan.With)
	if ok = ok && with.Fixed; ok {
		n = with.Definition
	}
	s.fixed = nil
	n = s.query(n)
	fixed := s.fixed
	if ok {
		n = &plan.With{ID: with.ID, Fixed: true, Definition: n, Body: s.top(with.Body)}
	}
	return around(n, fixed)
}

func around(n plan.Node, withs []*plan.With) plan.Node {
	for _, with := range slices.Backward(withs) {
		with.Body, n = n, with
	}
	return n
}

func (s *sharer) query(root plan.Node) plan.Node {
	var withs []*plan.With
	var r plan.Rewriter
	r.Node = func(n plan.Node) plan.Node {
		switch n := n.(type) {
		case *plan.With, *plan.Recursion:
			return plan.Rewriter{Node: s.query}.InNode(n)
		case *plan.Join:
			if n.Lateral {
				return withInputs(plan.Rewriter{Expr: r.Expr}.InNode(n), r.Node(n.Left), s.shareSamples(s.query(n.Right)))
			}
		}
		return r.InNode(n)
	}
	r.Expr = func(e plan.Expr) plan.Expr {
		e = plan.Rewriter{Node: s.query, Expr: r.Expr}.InExpr(e)
		subquery, ok := e.(*plan.Subquery)
		if ok && subquery.Kind == plan.ExistsSubquery {
			subquery.Input = s.shareSamplesOfExists(subquery.Input)
		}
		if !ok || !s.wanted(subquery) {
			return e
		}
		traits := plan.NodeTraits(subquery.Input)
		if contains(root, func(n plan.Node) bool { return traits.Uses(plan.Defined(n)...) }) {
			return e
		}
		if with := s.share(subquery, traits.Closed()); with.Fixed {
			s.fixed = append(s.fixed, with)
		} else {
			withs = append(withs, with)
		}
		return e
	}
	rewritten := r.Node(root)
	return around(rewritten, withs)
}

// shareSamples takes the query of an EXISTS or a LATERAL. If that only joins and filters, it is as good as a join with the
// outer rows. So the volatile queries in its FROM that refer to no outer row run once, as in PostgreSQL.
func (s *sharer) shareSamples(n plan.Node) plan.Node {
	if plan.NodeTraits(n).Closed() {
		return n
	}
	return s.shareSamplesBelow(n)
}

func (s *sharer) shareSamplesBelow(n plan.Node) plan.Node {
	switch n.(type) {
	case *plan.Project, *plan.Filter, *plan.Join:
	default:
		return n
	}
	if !plan.NodeTraits(n).Volatile || plan.ExprTraits(plan.Exprs(n)...).Volatile {
		return n
	}
	return plan.Rewriter{Node: func(input plan.Node) plan.Node {
		if traits := plan.NodeTraits(input); !isQueryInFrom(input, n) || !traits.Volatile || !traits.Closed() {
			return s.shareSamplesBelow(input)
		}
		with, scan := s.newWith(input, true)
		s.fixed = append(s.fixed, with)
		return withColumns(scan, input.Output())
	}}.InNode(n)
}

// shareSamplesOfExists also looks below the query's own order and limit.
func (s *sharer) shareSamplesOfExists(n plan.Node) plan.Node {
	switch n.(type) {
	case *plan.Project, *plan.Sort, *plan.Limit:
		return plan.Rewriter{Node: s.shareSamplesOfExists}.InNode(n)
	default:
		return s.shareSamples(n)
	}
}

// isQueryInFrom reports whether an input of a projection, filter or join is a query of its own, and not a clause of its parent's.
func isQueryInFrom(input, parent plan.Node) bool {
	switch input.(type) {
	case *plan.Aggregate, *plan.Join:
		return false
	case *plan.Project, *plan.Sort, *plan.Limit:
		// A query's own order and limit lie above its select list.
		return true
	default:
		_, selects := parent.(*plan.Project)
		return !selects && len(plan.Inputs(input)) > 0
	}
}

// share makes a subquery read a new With.
func (s *sharer) share(subquery *plan.Subquery, fixed bool) *plan.With {
	with, scan := s.newWith(subquery.Input, fixed)
	subquery.Input, subquery.Test = scan, renamed([]plan.Expr{subquery.Test}, with.Definition.Output(), scan.Columns)[0]
	return with
}

// newWith returns a With, which has no body yet, and a scan of it.
func (s *sharer) newWith(definition plan.Node, fixed bool) (*plan.With, *plan.WithScan) {
	s.o.lastWith, s.changed = s.o.lastWith+1, true
	with := &plan.With{ID: s.o.lastWith, Fixed: fixed, Definition: definition}
	return with, &plan.WithScan{ID: with.ID, Fixed: fixed, Large: returnsReadings(definition), Columns: s.o.newColumns(definition.Output())}
}

// scanOf returns n if it is a scan of the given With.
func scanOf(n plan.Node, with *plan.With) *plan.WithScan {
	if scan, ok := n.(*plan.WithScan); ok && scan.ID == with.ID {
		return scan
	}
	return nil
}
