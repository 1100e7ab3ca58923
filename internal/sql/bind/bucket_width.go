package bind

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// Functions such as interpolated_delta take a bucket's start and width. Those do not say on which zone's clock
// the bucket ends, so this file follows the start back to the call that made it.

// derive records the expressions from which a column takes its values.
func (b *binder) derive(c plan.Column, from ...plan.Expr) {
	if c.Type == types.Timestamptz {
		b.derived[c.ID] = from
	}
}

// columnsFor returns a new column for the values of each expression.
func (b *binder) columnsFor(exprs []plan.Expr) []plan.Column {
	return plan.Map(exprs, func(e plan.Expr) plan.Column { return plan.Column{ID: b.project(e).ID, Type: e.ResultType()} })
}

// bucketings returns the different calls that make an expression's buckets, each with nil for its time.
func (b *binder) bucketings(e plan.Expr) (calls []*plan.Call) {
	seen := map[plan.ColumnID]bool{}
	for left := []plan.Expr{e}; len(left) > 0; left = left[1:] {
		b.step()
		switch e := left[0].(type) {
		case plan.Column:
			if !seen[e.ID] {
				seen[e.ID], left = true, append(left, b.derived[e.ID]...)
			}
		case *plan.Coalesce:
			left = append(left, e.Args...)
		case *plan.Call:
			time := e.Func.Argument("ts")
			if e.Func.Name == "date_trunc" && len(e.Args) == 3 {
				time = 1
			} else if e.Func.Name != "time_bucket" {
				continue
			}
			call := &plan.Call{Func: e.Func, Args: slices.Clone(e.Args), Type: e.Type}
			if call.Args[time] = nil; !slices.ContainsFunc(calls, func(other *plan.Call) bool { return same(other, call) }) {
				calls = append(calls, call)
			}
		}
	}
	return calls
}

// fitWidth gives a function that covers a bucket the time that really passes in it.
func (b *binder) fitWidth(at int32, call *plan.Call) *plan.Call {
	startAt, widthAt := call.Func.Argument("start"), call.Func.Argument("interval")
	if startAt < 0 || widthAt < 0 {
		return call
	}
	fresh := func(e plan.Expr) plan.Expr { return plan.Substitute(e, nil) }
	varies := func(e plan.Expr) bool {
		return e != nil && (len(plan.ExprTraits(e).Free) > 0 || plan.ExprTraits(e).HasSubquery || plan.ExprTraits(e).Volatile)
	}
	start, width := call.Args[startAt], call.Args[widthAt]
	found := b.bucketings(start)
	if len(found) == 0 {
		return call
	}
	bucketing, traits := found[0], plan.ExprTraits(start, width)
	if len(found) > 1 || slices.ContainsFunc(bucketing.Args, varies) || traits.HasSubquery || traits.Volatile {
		if own := plan.ExprTraits(start); !own.HasSubquery && !own.Volatile && !slices.ContainsFunc(found, hasOwnClock) {
			inUTC := func() plan.Expr {
				return b.call(at, "timezone", plan.Const{Value: types.NewText("UTC"), Type: types.Text}, fresh(start))
			}
			call.Args[widthAt] = b.timeBetween(at, inUTC(), b.operator(at, "+", inUTC(), width))
		} else if !varies(width) {
			b.failWithHint(at, pgerrcode.InvalidParameterValue, "Give each bucket's own width, as in extract(epoch FROM finish - start) * interval '1 second'.",
				"%s cannot tell where its buckets end, since their zone or width is not one constant", call.Func.Name)
		}
		return call
	}
	args := func() []plan.Expr {
		if bucketing.Func.Name == "date_trunc" {
			return plan.Map([]plan.Expr{width, start, bucketing.Args[2]}, fresh)
		}
		all := slices.Clone(bucketing.Args)
		all[slices.Index(all, nil)] = start
		return plan.Map(all, fresh)
	}
	var end plan.Expr
	whole := &plan.Compare{Op: plan.Equal}
	if own := bucketing.Func.Argument("bucket_width"); own >= 0 {
		next, err := bucketing.Func.Sibling(builtin.NextBucketName)
		b.check(at, err)
		end, whole.Left, whole.Right = b.apply(at, next, args()), fresh(width), args()[own]
	} else {
		end, whole.Left, whole.Right = b.call(at, builtin.NextBucketName, args()...), fresh(start), b.call(at, "time_bucket", args()...)
	}
	call.Args[widthAt] = &plan.Case{Whens: []plan.When{{Condition: whole, Result: b.timeBetween(at, fresh(start), end)}}, Else: width}
	return call
}

// hasOwnClock reports whether a call's buckets may end elsewhere than at their start plus their width in UTC.
func hasOwnClock(bucketing *plan.Call) bool {
	f := bucketing.Func
	return f.Name == "date_trunc" || f.Argument("timezone") >= 0 || f.Argument("offset") >= 0
}

// timeBetween returns an interval with no days or months, which is as long in every zone.
func (b *binder) timeBetween(at int32, start, end plan.Expr) plan.Expr {
	seconds := b.call(at, "date_part", plan.Const{Value: types.NewText("epoch"), Type: types.Text}, b.operator(at, "-", end, start))
	return b.operator(at, "*", plan.Const{Value: types.NewInterval(types.Duration{Micros: types.Second}), Type: types.Interval}, seconds)
}
