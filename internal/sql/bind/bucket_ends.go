package bind

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// Functions such as interpolated_delta take a bucket's start and width. Those do not say on which zone's clock
// the bucket ends, so this file works that out from the call that made the start.

// An ending computes a bucket's end from the stand-ins for its start and for the width that a function is given.
// It gives NULL if that is not the bucket's width. A time that is no bucket has a nil ending.
type ending = plan.Expr

// bucketEnds holds the state of a pass over a finished plan, from its leaves up.
type bucketEnds struct {
	*binder
	// start and width are the stand-ins. lost is the ending of buckets whose zone could not be carried along.
	start, width, lost plan.Column
	// mingled stands for whether the start may be another time, which is a bucket only if it lies on their grid.
	mingled plan.Column
	// endings holds those of columns. Every column that one uses is visible wherever its own column is.
	endings map[plan.ColumnID]ending
	// definitions holds the output of each With's definition.
	definitions map[int][]plan.Column
	// narrowed holds the nodes that sameOutput has returned, each as it was with the columns that it carried.
	narrowed map[plan.Node]plan.Node
}

func coversBucket(f *builtin.Function) bool {
	return f.Argument("start") >= 0 && f.Argument("interval") >= 0
}

// fitWidths gives each function that covers a bucket the time that really passes in it.
func (b *binder) fitWidths(n plan.Node) plan.Node {
	if !b.coversBuckets {
		return n
	}
	p := bucketEnds{
		b, b.newColumn(types.Timestamptz), b.newColumn(types.Interval), b.newColumn(types.Timestamptz), b.newColumn(types.Bool),
		map[plan.ColumnID]ending{}, map[int][]plan.Column{}, map[plan.Node]plan.Node{},
	}
	return p.sameOutput(n)
}

func (p bucketEnds) fit(e plan.Expr) plan.Expr {
	e = plan.Rewriter{Node: p.sameOutput, Expr: p.fit}.InExpr(e)
	call, ok := e.(*plan.Call)
	if !ok || !coversBucket(call.Func) {
		return e
	}
	start, width := call.Args[call.Func.Argument("start")], &call.Args[call.Func.Argument("interval")]
	switch end := p.endingOf(start); {
	case end == nil:
	case !plan.ExprTraits(end).Uses(p.lost):
		end = plan.Substitute(end, map[plan.ColumnID]plan.Expr{p.start.ID: start, p.width.ID: *width, p.mingled.ID: truth(false)})
		*width = p.charged(&plan.Coalesce{Args: []plan.Expr{p.timeBetween(start, end), *width}})
	case len(plan.ExprTraits(*width).Free) == 0:
		p.failWithHint(nowhere, pgerrcode.InvalidParameterValue, "Give each bucket's own width, as in extract(epoch FROM finish - start) * interval '1 second'.",
			"%s cannot tell where its buckets end, since what shapes each does not pass INTERSECT, EXCEPT, a recursion, an array or an ordered set", call.Func.Name)
	}
	return call
}

// charged counts the size of an expression that repeats others.
func (p bucketEnds) charged(e plan.Expr) plan.Expr {
	plan.Visitor{Expr: func(plan.Expr) { p.step() }}.WalkExpr(e)
	return e
}

func (p bucketEnds) endingOf(e plan.Expr) ending {
	if e == nil {
		return nil
	}
	if _, ok := timesIn(e.ResultType()); !ok {
		return nil
	}
	switch e := e.(type) {
	case plan.Column:
		return p.endings[e.ID]
	case *plan.Coalesce:
		last := len(e.Args) - 1
		return p.endingOf(&plan.Case{Else: e.Args[last], Whens: plan.Map(e.Args[:last], func(arg plan.Expr) plan.When {
			return plan.When{Condition: &plan.Not{Arg: &plan.IsNull{Arg: arg}}, Result: arg}
		})})
	case *plan.Case:
		conditions := plan.Map(e.Whens, func(w plan.When) plan.Expr { return w.Condition })
		return p.choose(conditions, append(plan.Map(e.Whens, func(w plan.When) ending { return p.endingOf(w.Result) }), p.endingOf(e.Else)))
	case *plan.Array:
		return p.pooled(e.Type, e.Elems)
	case *plan.Call:
		return p.endingOfCall(e)
	case *plan.Subquery:
		return p.endingOfSubquery(e)
	}
	return nil
}

// common returns the ending that all the buckets among some alternatives share. The other times, such as a series
// that fills their gaps, then count as such buckets too, if they lie on their grid.
func (p bucketEnds) common(alternatives ...ending) (shared ending, ok bool) {
	mingle := func(end ending) ending {
		return plan.Substitute(end, map[plan.ColumnID]plan.Expr{p.mingled.ID: truth(true)})
	}
	for _, end := range alternatives {
		if shared == nil {
			shared = end
		} else if end != nil && !same(mingle(end), mingle(shared)) {
			return shared, false
		}
	}
	if slices.ContainsFunc(alternatives, func(end ending) bool { return end == nil || !same(end, shared) }) {
		shared = mingle(shared)
	}
	return shared, true
}

// choose returns the alternative of the first condition that holds, or else the last.
func (p bucketEnds) choose(conditions []plan.Expr, alternatives []ending) ending {
	first, agree := p.common(alternatives...)
	if agree {
		return first
	}
	choice := &plan.Case{}
	for i, end := range alternatives {
		if choice.Else = end; end == nil {
			choice.Else = plan.Const{Value: types.Null(), Type: first.ResultType()}
		}
		if i < len(conditions) {
			choice.Whens = append(choice.Whens, plan.When{Condition: conditions[i], Result: choice.Else})
		}
	}
	return choice
}

func (p bucketEnds) endingOfCall(call *plan.Call) ending {
	start := plan.Column{ID: p.start.ID, Type: call.Type}
	// of makes the call again, for another time.
	of := func(f *builtin.Function, position int, time plan.Expr) plan.Expr {
		again := &plan.Call{Func: f, Args: slices.Clone(call.Args), Type: call.Type}
		again.Args[position] = time
		return again
	}
	ifEqual := func(left, right, end plan.Expr) ending {
		return &plan.Case{
			Whens: []plan.When{{Condition: &plan.Compare{Op: plan.Equal, Left: left, Right: right}, Result: end}},
			Else:  plan.Const{Value: types.Null(), Type: call.Type},
		}
	}
	switch f := call.Func; {
	case f.Name == "time_bucket":
		next, err := f.Sibling(builtin.NextBucketName)
		p.check(nowhere, err)
		bucket := of(f, f.Argument("ts"), start).(*plan.Call)
		onGrid := &plan.Case{Whens: []plan.When{{Condition: p.mingled, Result: bucket}}, Else: start}
		return ifEqual(p.width, call.Args[f.Argument("bucket_width")], ifEqual(start, onGrid, p.apply(nowhere, next, slices.Clone(bucket.Args))))
	case f.Name == builtin.ConstrainName:
		return p.endingOf(call.Args[0])
	case f.Name == "greatest" || f.Name == "least":
		wins := plan.Map(call.Args, func(arg plan.Expr) plan.Expr { return p.charged(&plan.Compare{Op: plan.Equal, Left: arg, Right: call}) })
		return p.choose(wins[:len(wins)-1], plan.Map(call.Args, p.endingOf))
	case f.Name == "date_trunc" && len(call.Args) == 2 && call.Type == types.Timestamptz:
		// These buckets are on the session's clock already, and must not take the ending of others.
		return plan.Const{Value: types.Null(), Type: call.Type}
	case f.Name == "date_trunc":
		grid := func(name string) plan.Expr {
			return p.call(nowhere, name, append([]plan.Expr{p.width, start}, call.Args[2:]...)...)
		}
		end := grid(builtin.NextBucketName)
		return ifEqual(start, grid("time_bucket"), ifEqual(end, of(f, 1, end), end))
	case f.Name == "timezone" && len(call.Args) == 2 && call.Type == types.Timestamptz:
		if local := p.endingOf(call.Args[1]); local != nil {
			return of(f, 1, plan.Substitute(local, map[plan.ColumnID]plan.Expr{start.ID: p.earliestLocal(call.Args[0], start)}))
		}
	}
	return p.throughCollection(call.Type, call.Args)
}

// earliestLocal returns a moment's time on a zone's clock. Where the clock springs forward, that is the time before it does.
func (p bucketEnds) earliestLocal(zone, moment plan.Expr) plan.Expr {
	tick := plan.Const{Value: types.NewInterval(types.Duration{Micros: 1}), Type: types.Interval}
	now, before := p.call(nowhere, "timezone", zone, moment), p.operator(nowhere, "+", p.call(nowhere, "timezone", zone, p.operator(nowhere, "-", moment, tick)), tick)
	return &plan.Case{Whens: []plan.When{{Condition: &plan.Compare{Op: plan.Less, Left: before, Right: now}, Result: before}}, Else: now}
}

// timeBetween returns an interval with no days or months, which is as long in every zone.
func (b *binder) timeBetween(start, end plan.Expr) plan.Expr {
	seconds := b.call(nowhere, "date_part", plan.Const{Value: types.NewText("epoch"), Type: types.Text}, b.operator(nowhere, "-", end, start))
	return b.operator(nowhere, "*", plan.Const{Value: types.NewInterval(types.Duration{Micros: types.Second}), Type: types.Interval}, seconds)
}

func truth(value bool) plan.Expr { return plan.Const{Value: types.NewBool(value), Type: types.Bool} }
