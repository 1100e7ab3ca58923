package exec

import (
	"slices"
	"strings"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
)

// An operator works out each expression for a whole batch before the next. That shows if one call
// changes the session and another depends on it, as with nextval and currval, or a limit ends them. Such calls get one row at a time.

// sessionCall returns e if it is a call that changes the session or reads what another changes.
func sessionCall(e plan.Expr) *plan.Call {
	if call, ok := e.(*plan.Call); ok && (changesSession(call) || slices.Contains([]string{"currval", "lastval", "current_setting"}, call.Func.Name)) {
		return call
	}
	return nil
}

// changesSession reports whether a call has an effect that lasts, on the session or through it on the cluster.
func changesSession(call *plan.Call) bool {
	name := call.Func.Name
	return slices.Contains([]string{"nextval", "setval", "set_config", "pg_cancel_backend", "pg_terminate_backend", "pg_stat_statements_reset"}, name) ||
		strings.HasPrefix(name, "shoal.") || strings.HasSuffix(name, "_retention_policy")
}

// ChangesSession reports whether some call in a plan has an effect that lasts. A run that may stop early makes such calls a row at a time.
func ChangesSession(root plan.Node) bool {
	return slices.ContainsFunc(sessionCalls(root), changesSession)
}

func sessionCalls(root plan.Node) (calls []*plan.Call) {
	plan.Visitor{Expr: func(e plan.Expr) {
		if call := sessionCall(e); call != nil {
			calls = append(calls, call)
		}
	}}.WalkNode(root)
	return calls
}

// callsInterfere reports whether the order of a plan's calls can change their results.
func callsInterfere(calls []*plan.Call) bool {
	if len(calls) < 2 || !slices.ContainsFunc(calls, changesSession) {
		return false
	}
	// A table's serial columns each have a sequence of their own.
	sequences := map[plan.Const]bool{}
	for _, call := range calls {
		if call.Func.Name != "nextval" {
			return true
		}
		name, known := call.Args[0].(plan.Const)
		if !known || sequences[name] {
			return true
		}
		sequences[name] = true
	}
	return false
}

// withLiveSettings returns a logical plan in which current_setting is volatile, if the plan calls set_config.
func withLiveSettings(root plan.Node) plan.Node {
	sets := false
	var r plan.Rewriter
	r.Node = func(n plan.Node) plan.Node { return r.InNode(n) }
	r.Expr = func(e plan.Expr) plan.Expr {
		e = r.InExpr(e)
		if call := sessionCall(e); call != nil && call.Func.Name == "current_setting" {
			live := *call.Func
			live.Volatility, call.Func = builtin.Volatile, &live
		} else if call != nil {
			sets = sets || call.Func.Name == "set_config"
		}
		return e
	}
	if live := r.Node(root); sets {
		return live
	}
	return root
}

// mayCallSession reports whether n's own work on a row has a call of the session, or reads a With, which may have one.
func mayCallSession(n plan.Node) (found bool) {
	for _, e := range plan.Exprs(n) {
		callFinder(&found).WalkExpr(e)
	}
	join, ok := n.(*plan.Join)
	return found || ok && join.Lateral && treeMayCallSession(join.Right)
}

func treeMayCallSession(n plan.Node) (found bool) {
	callFinder(&found).WalkNode(n)
	return found
}

func callFinder(found *bool) plan.Visitor {
	return plan.Visitor{
		Node: func(n plan.Node) {
			_, isWith := n.(*plan.WithScan)
			*found = *found || isWith
		},
		Expr: func(e plan.Expr) { *found = *found || sessionCall(e) != nil },
	}
}

// oneByOne pushes its input's rows one at a time.
type oneByOne struct {
	operator
	x    *execution
	one  [1]int32
	next sink
}

func (o *oneByOne) run(next sink) error {
	o.next = next
	return o.operator.run(o)
}

func (o *oneByOne) push(r rows) error {
	for i := range r.n {
		o.one[0] = r.at(i)
		if err := o.x.pushPicked(o.one[:], o.next); err != nil {
			return err
		}
	}
	return nil
}
