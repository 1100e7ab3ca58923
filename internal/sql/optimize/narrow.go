package optimize

import (
	"slices"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// narrowWith leaves out of a With the rows that none of its scans lets pass. It comes after push.
func (o *optimizer) narrowWith(n plan.Node) plan.Node {
	with, ok := n.(*plan.With)
	if !ok || plan.NodeTraits(with.Definition).Volatile {
		return n
	}
	var filters []*plan.Filter
	scans := 0
	plan.Visitor{Node: func(n plan.Node) {
		if scanOf(n, with) != nil {
			scans++
		} else if filter, ok := n.(*plan.Filter); ok && scanOf(filter.Input, with) != nil {
			filters = append(filters, filter)
		}
	}}.WalkNode(with.Body)
	if scans == 0 || len(filters) < scans {
		return with
	}
	var conditions []plan.Expr
	var loose []int
	for i, own := range with.Definition.Output() {
		if tests := testsOfColumn(filters, i, with.Definition.Output()); tests != nil {
			conditions = append(conditions, plan.Conjuncts(factor(&plan.Or{Args: tests}))...)
		} else if isStored(with.Definition, own) {
			loose = append(loose, i)
		}
	}
	// Scans that test different columns narrow none of them alone.
	tests := plan.Map(filters, func(filter *plan.Filter) plan.Expr { return testOf(filter, loose, with.Definition.Output()) })
	if !slices.Contains(tests, nil) {
		conditions = append(conditions, &plan.Or{Args: tests})
	}
	if conditions != nil {
		with.Definition = o.push(with.Definition, conditions)
	}
	return with
}

// testsOfColumn takes the filters of all a With's scans. It returns tests of column i of its own,
// one of which holds for each row that a scan needs. It returns nil if there are none such.
func testsOfColumn(filters []*plan.Filter, i int, own []plan.Column) (tests []plan.Expr) {
	for _, filter := range filters {
		if test := testOf(filter, []int{i}, own); test != nil {
			tests = append(tests, test)
		} else if !followsOuterScan(filter, filters, i) {
			return nil
		}
	}
	return tests
}

// isStored reports whether a column of n is one of its only table, or a rounding of such a time. A test of another
// could fail on rows that n leaves out, or come between a join and the summaries below it.
func isStored(n plan.Node, c plan.Column) bool {
	switch n := n.(type) {
	case *plan.Scan:
		return true
	case *plan.Filter:
		return isStored(n.Input, c)
	case *plan.Project, *plan.Aggregate:
		through, _ := transparent(n)
		e := replacementsOf(through)[c.ID]
		if rounded := roundedTime(e); rounded != nil {
			e = rounded
		}
		below, ok := e.(plan.Column)
		return ok && isStored(plan.Inputs(n)[0], below)
	default:
		return false
	}
}

// testOf returns what a scan's filter says of the columns at some positions, in terms of the With's own, or nil.
func testOf(filter *plan.Filter, positions []int, own []plan.Column) plan.Expr {
	columns := filter.Output()
	return weaken(filter.Where, func(e plan.Expr) plan.Expr {
		for _, i := range positions {
			if comparesOnly(e, columns[i], columns) && len(plan.ExprTraits(e).Free) == 1 {
				return trueOnFailure(renamed([]plan.Expr{e}, columns[i:i+1], own[i:i+1])[0], own[i])
			}
		}
		return nil
	})
}

// trueOnFailure makes a test of c against constants pass all rows if one of those fails. The test has left behind
// whatever guards it, so only the scan's own filter may raise its error.
func trueOnFailure(test plan.Expr, c plan.Column) plan.Expr {
	var failures []plan.Expr
	plan.Rewriter{Expr: func(operand plan.Expr) plan.Expr {
		if hasCall(operand) {
			failures = append(failures, &plan.Fails{Arg: operand})
		}
		return operand
	}}.InExpr(test)
	if test = withSoundPattern(test); failures == nil {
		return test
	}
	compare := comparisonOn(test, c, []plan.Column{c})
	if compare == nil || c.Type != types.Timestamptz {
		return &plan.Or{Args: append(failures, test)}
	}
	// Only as bounds do tests of a time narrow what is read.
	bound := func(op plan.CompareOp) plan.Expr {
		return switchedBound(&plan.Compare{Op: op, Left: c, Right: compare.Right}, failures)
	}
	if compare.Op == plan.Equal {
		return plan.Conjoin(bound(plan.GreaterOrEqual), bound(plan.LessOrEqual))
	}
	return bound(compare.Op)
}

// withSoundPattern widens a LIKE, so that its pattern has the same prefix and cannot end in an escape.
func withSoundPattern(test plan.Expr) plan.Expr {
	like, ok := test.(*plan.Call)
	if !ok || like.Func.Name != "~~" || like.Args[1].ResultType() != types.Text {
		return test
	}
	pattern := like.Args[1]
	for _, step := range [][2]string{{"rtrim", `\`}, {"||", "%"}} {
		f, err := builtin.Resolve(step[0], []types.Type{types.Text, types.Text})
		if err != nil {
			panic("BUG: " + err.Error())
		}
		pattern = &plan.Call{Func: f, Args: []plan.Expr{pattern, plan.Const{Value: types.NewText(step[1]), Type: types.Text}}, Type: types.Text}
	}
	return &plan.Call{Func: like.Func, Args: []plan.Expr{like.Args[0], pattern}, Type: like.Type}
}

func hasCall(e plan.Expr) (found bool) {
	plan.Visitor{Expr: func(e plan.Expr) {
		_, isCall := e.(*plan.Call)
		found = found || isCall
	}}.WalkExpr(e)
	return found
}

// followsOuterScan reports whether a scan wants only rows that equal, in column i, the current row of an enclosing scan.
// Whatever tests kept that row in the With keep those too.
func followsOuterScan(filter *plan.Filter, filters []*plan.Filter, i int) bool {
	inner := filter.Output()[i]
	return slices.ContainsFunc(plan.Conjuncts(filter.Where), func(e plan.Expr) bool {
		compare := comparisonOn(e, inner, filter.Output())
		return compare != nil && compare.Op == plan.Equal && slices.ContainsFunc(filters, func(outer *plan.Filter) bool {
			return isColumn(compare.Right, outer.Output()[i])
		})
	})
}
