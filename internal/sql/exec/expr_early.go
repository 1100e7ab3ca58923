package exec

import (
	"errors"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/plan"
	"shoal/internal/values/sqlstate"
)

// A limit, EXISTS or ANY can end its input within a batch. The rest of that batch must not show,
// neither by a call that changes the session nor by an error.

// stopping returns a builder for a query whose reader may not want all its rows.
func (b builder) stopping() builder {
	b.stops, b.singly = true, b.singly || b.changesSession
	return b
}

// readsAllFirst reports whether n hands on no row before its input has ended.
func readsAllFirst(n plan.Node) bool {
	switch n.(type) {
	case *plan.Aggregate, *plan.Sort:
		return true
	default:
		return false
	}
}

// stopsEarly reports whether a subquery of some kind can have its answer before its last row.
func stopsEarly(kind plan.SubqueryKind) bool {
	return kind == plan.ExistsSubquery || kind == plan.AnySubquery
}

// hasEarlyStop reports whether some part of n may not read all of its input.
func hasEarlyStop(n plan.Node) (found bool) {
	plan.Visitor{
		Node: func(n plan.Node) {
			switch n := n.(type) {
			case *plan.Limit:
				found = found || n.Count != nil
			case *plan.Join:
				found = found || n.Lateral && (n.Kind == plan.SemiJoin || n.Kind == plan.AntiJoin)
			}
		},
		Expr: func(e plan.Expr) {
			subquery, ok := e.(*plan.Subquery)
			found = found || ok && stopsEarly(subquery.Kind)
		},
	}.WalkNode(n)
	return found
}

// streamingCalls returns a join with its sides swapped, if that lets a limit end the session's calls
// on its right, and the left reads no devices, so that it can be stored.
func (b builder) streamingCalls(n *plan.Join) *plan.Join {
	if !b.stops || !b.changesSession || n.Kind != plan.InnerJoin || !treeMayCallSession(n.Right) || treeMayCallSession(n.Left) {
		return n
	}
	readsDevices := false
	plan.Visitor{Node: func(n plan.Node) {
		gather, ok := n.(*plan.Gather)
		readsDevices = readsDevices || ok && !gather.Global
	}}.WalkNode(n.Left)
	if readsDevices {
		return n
	}
	return &plan.Join{Left: n.Right, Right: n.Left, On: n.On}
}

// loopsOver reports whether a join had better read its right side anew for each left row. With no key
// to look up, storing the rows of a With again would only compute those that are not wanted.
func (b builder) loopsOver(n *plan.Join) bool {
	right := n.Right
	for len(plan.Inputs(right)) == 1 && !plan.ExprTraits(plan.Exprs(right)...).Volatile {
		switch right.(type) {
		case *plan.Project, *plan.Filter:
			right = plan.Inputs(right)[0]
		default:
			return false
		}
	}
	_, isWith := right.(*plan.WithScan)
	return isWith && b.stops && b.changesSession && n.Kind != plan.FullJoin && !slices.ContainsFunc(plan.Conjuncts(n.On), func(e plan.Expr) bool {
		_, _, isKey := plan.Equality(e, n.Left.Output(), n.Right.Output())
		return isKey
	})
}

// isOfOneRow reports whether err is due to the values of some row.
func isOfOneRow(err error) bool {
	failure, ok := errors.AsType[*sqlstate.Error](err)
	return ok && (pgerrcode.IsDataException(failure.Code) || failure.Code == pgerrcode.CardinalityViolation)
}

// isOfItsArguments reports whether an expression's error is due to what it was given, and not to the node or the cluster.
func isOfItsArguments(err error) bool {
	failure, ok := errors.AsType[*sqlstate.Error](err)
	return isOfOneRow(err) || ok && (pgerrcode.IsFeatureNotSupported(failure.Code) ||
		pgerrcode.IsSyntaxErrororAccessRuleViolation(failure.Code) || pgerrcode.IsProgramLimitExceeded(failure.Code))
}

// retrier is true for an operator whose reader may stop early, and whose expressions can be worked out twice.
type retrier bool

func (b builder) retrier() retrier { return retrier(b.stops && !b.splits) }

// retry takes a batch that failed before any of it was handed on, and pushes it again a row at a
// time. So the error counts only if the reader gets as far as its row.
func (allowed retrier) retry(err error, r rows, push func(rows) error) error {
	if !bool(allowed) || r.n == 1 || !isOfOneRow(err) {
		return err
	}
	for i := range r.n {
		// A page that ended here would go on after the batch, and so miss its error.
		if err := push(pick([]int32{r.at(i)})); err != nil && !errors.Is(err, errResumable) {
			return err
		}
	}
	return err
}
