package optimize

import (
	"errors"
	"slices"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// simplifyNode puts a node and its expressions in the forms that later rules look for.
func (o *optimizer) simplifyNode(n plan.Node) plan.Node {
	switch n := (plan.Rewriter{Expr: o.simplify}).InNode(n).(type) {
	case *plan.SetOp:
		if n.Kind == plan.Union && !n.All {
			n.All = true
			return distinct(n)
		}
		if !n.All {
			n.Left, n.Right = distinct(n.Left), distinct(n.Right)
		}
		return n
	case *plan.Filter:
		if contains(n.Input, readsSeries) {
			n.Where = plan.Conjoin(plan.Map(plan.Conjuncts(n.Where), stopClock)...)
		}
		return n
	case *plan.Project:
		return o.pickFirsts(n)
	case *plan.Aggregate:
		n.Calls = plan.Map(n.Calls, simplifyCall)
		return n
	default:
		return n
	}
}

func distinct(n plan.Node) plan.Node {
	columns := plan.Map(n.Output(), passThrough)
	return &plan.Project{Input: &plan.Aggregate{Input: n, Groups: appendNew(nil, columns...)}, Columns: columns}
}

func (o *optimizer) simplify(e plan.Expr) plan.Expr {
	o.effort.Step(1)
	switch e := (plan.Rewriter{Expr: o.simplify}).InExpr(e).(type) {
	case *plan.Call:
		if bin := asDateBin(e); bin != plan.Expr(e) {
			return bin
		}
		return o.fold(e)
	case *plan.Compare:
		e.Left, e.Right = unlabelled(e.Left), unlabelled(e.Right)
		if constant, ok := e.Right.(plan.Const); ok && e.Op == plan.Equal && constant.Value == types.NewBool(true) {
			return e.Left
		}
		if optional := optionalComparison(e); optional != nil {
			return optional
		}
		return e
	case *plan.In:
		e.Arg = unlabelled(e.Arg)
		if len(e.List) == 1 {
			return equals(e.Arg, unlabelled(e.List[0]))
		}
		return e
	case *plan.Not:
		return negate(e.Arg)
	case *plan.Or:
		return factor(e)
	default:
		return e
	}
}

// optionalComparison spells out c = coalesce(x, c), in which a NULL x switches the test off. It
// returns nil for anything else.
func optionalComparison(e *plan.Compare) plan.Expr {
	c, isColumn := e.Left.(plan.Column)
	choice, ok := e.Right.(*plan.Coalesce)
	if !isColumn || !ok || len(choice.Args) != 2 || !same(choice.Args[1], e.Left) || !plan.ExprTraits(choice.Args[0]).Constant() {
		return nil
	}
	off := &plan.IsNull{Arg: choice.Args[0]}
	return &plan.Or{Args: []plan.Expr{
		plan.Conjoin(off, &plan.Compare{Op: e.Op, Left: c, Right: c}),
		plan.Conjoin(negate(off), &plan.Compare{Op: e.Op, Left: c, Right: choice.Args[0]}),
	}}
}

func unlabelled(e plan.Expr) plan.Expr {
	if relabel, ok := e.(*plan.Relabel); ok {
		return unlabelled(relabel.Arg)
	}
	return e
}

// maxFoldedBytes bounds the arguments and the result of a call that is folded. Larger values are left to the run, which
// counts their memory and can be interrupted.
const maxFoldedBytes = 256

// foldSteps is what a folded call counts for.
const foldSteps = 64

var errNotFolded = errors.New("the value is too large to fold")

// foldMeter ends a call that would make a large value, which nothing counts during planning.
type foldMeter struct{}

func (foldMeter) Yield() error { return nil }

func (foldMeter) HoldPatterns(int) error { return nil }

func (foldMeter) Hold(bytes int) error {
	if bytes > maxFoldedBytes {
		return errNotFolded
	}
	return nil
}

// fold computes an immutable call on constants. One that fails is left to fail if it runs.
func (o *optimizer) fold(call *plan.Call) plan.Expr {
	if call.Func.Volatility != builtin.Immutable || call.Func.NeedsSession {
		return call
	}
	args := make([]types.Value, len(call.Args))
	for i, arg := range call.Args {
		constant, ok := unlabelled(arg).(plan.Const)
		if !ok || constant.Value.WrittenBytes() > maxFoldedBytes {
			return call
		}
		args[i] = constant.Value
	}
	value, err := call.Func.Call(&builtin.Env{Meter: foldMeter{}}, args)
	o.effort.Step(foldSteps + value.WrittenBytes())
	if err != nil || len(value.Text()) > maxFoldedBytes {
		return call
	}
	return plan.Const{Value: value, Type: call.Type}
}

func negate(e plan.Expr) plan.Expr {
	switch e := e.(type) {
	case *plan.Not:
		return e.Arg
	case *plan.Compare:
		return &plan.Compare{Op: e.Op.Negated(), Left: e.Left, Right: e.Right}
	case *plan.And:
		return &plan.Or{Args: plan.Map(e.Args, negate)}
	case *plan.Or:
		return &plan.And{Args: plan.Map(e.Args, negate)}
	default:
		return &plan.Not{Arg: e}
	}
}

// factor turns (a AND b) OR (a AND c) into a AND (b OR c).
func factor(or *plan.Or) plan.Expr {
	branches := plan.Map(or.Args, plan.Conjuncts)
	if slices.ContainsFunc(branches, func(branch []plan.Expr) bool { return len(branch) > maxCompared }) {
		return or
	}
	common, _ := partition(branches[0], func(e plan.Expr) bool {
		return all(branches, func(branch []plan.Expr) bool { return indexOf(branch, e) >= 0 }) && !isVolatile(e)
	})
	if len(common) == 0 {
		return or
	}
	rests := plan.Map(branches, func(branch []plan.Expr) plan.Expr {
		return plan.Conjoin(slices.DeleteFunc(branch, func(e plan.Expr) bool { return indexOf(common, e) >= 0 })...)
	})
	if slices.Contains(rests, nil) {
		return plan.Conjoin(common...)
	}
	return plan.Conjoin(append(common, &plan.Or{Args: rests})...)
}

// dropSorts removes the sorts below n whose order it does not keep or use.
func dropSorts(n plan.Node) plan.Node {
	ignoresOrder := false
	switch n := n.(type) {
	case *plan.Sort:
		ignoresOrder = true
	case *plan.Join:
		ignoresOrder = !n.Lateral
	case *plan.Aggregate:
		ignoresOrder = all(n.Calls, func(c plan.AggregateCall) bool {
			return !slices.Contains([]plan.AggregateFunc{plan.ArrayAgg, plan.StringAgg, plan.AnyValue, plan.First, plan.Last}, c.Func)
		})
	}
	if !ignoresOrder {
		return n
	}
	return plan.Rewriter{Node: unsorted}.InNode(n)
}

func unsorted(n plan.Node) plan.Node {
	switch n := n.(type) {
	case *plan.Sort:
		return n.Input
	case *plan.Filter, *plan.Project, *plan.Join:
		if traits := plan.ExprTraits(plan.Exprs(n)...); traits.Volatile && traits.NeedsSession {
			// A sequence numbers the rows in their order.
			return n
		}
		return plan.Rewriter{Node: unsorted}.InNode(n)
	default:
		return n
	}
}

// isStrict reports whether e is NULL whenever all the given columns are.
func isStrict(e plan.Expr, columns []plan.Column) bool {
	strict := func(e plan.Expr) bool { return isStrict(e, columns) }
	switch e := e.(type) {
	case plan.Column:
		return plan.Has(columns, e.ID)
	case *plan.Relabel:
		return strict(e.Arg)
	case *plan.Call:
		return e.Func.Strict && slices.ContainsFunc(e.Args, strict)
	case *plan.Compare:
		return e.Op < plan.Distinct && (strict(e.Left) || strict(e.Right))
	case *plan.In:
		return strict(e.Arg)
	case *plan.Not:
		return strict(e.Arg)
	default:
		return false
	}
}

// rejectsNulls reports whether a condition cannot be true when all the columns are NULL.
func rejectsNulls(e plan.Expr, columns []plan.Column) bool {
	rejects := func(e plan.Expr) bool { return rejectsNulls(e, columns) }
	switch e := e.(type) {
	case *plan.And:
		return slices.ContainsFunc(e.Args, rejects)
	case *plan.Or:
		return all(e.Args, rejects)
	case *plan.Quantified:
		return !e.All && e.Func == nil && isStrict(e.Arg, columns)
	case *plan.Not:
		if test, ok := e.Arg.(*plan.IsNull); ok {
			return isStrict(test.Arg, columns)
		}
	}
	return isStrict(e, columns)
}
