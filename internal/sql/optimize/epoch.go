package optimize

import (
	"slices"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// groupEpochBuckets handles a group that uses floor(extract(epoch FROM t) / n), as Grafana's
// do. That cannot change within a date_bin of n seconds, so a lower aggregate groups by the
// bin, and the arithmetic on numerics is left for its few rows.
func (o *optimizer) groupEpochBuckets(n *plan.Aggregate) (*plan.Aggregate, plan.Node) {
	for i, group := range n.Groups {
		var bin plan.Expr
		var binned plan.Column
		var r plan.Rewriter
		r.Expr = func(e plan.Expr) plan.Expr {
			if steps := stepsOf(e); steps.whole && bin == nil {
				bin, binned = steps.bin(), o.newColumn(steps.time.Type)
				return plan.Substitute(e, map[plan.ColumnID]plan.Expr{steps.time.ID: binned})
			}
			return r.InExpr(e)
		}
		outer := r.Expr(group.Expr)
		if bin == nil || !isPlain(outer) || uses(outer, n.Input.Output()...) {
			continue
		}
		groups := slices.Clone(n.Groups)
		groups[i] = plan.Projection{ID: binned.ID, Expr: bin}
		if tellsBinsApart(outer) {
			columns := plan.Map(n.Output(), passThrough)
			columns[i].Expr = epochOfBin(outer)
			return &plan.Aggregate{Input: n.Input, Groups: groups, Calls: n.Calls}, &plan.Project{Columns: columns}
		}
		if all(n.Calls, canSplit) {
			lower, upper := o.splitAggregate(n)
			lower.Groups, upper.Groups[i].Expr = groups, outer
			return lower, upper
		}
	}
	return nil, nil
}

// tellsBinsApart reports whether e is a bin's number, times its width or not.
func tellsBinsApart(e plan.Expr) bool {
	if product := callArgs(e, "*"); len(product) == 2 {
		return microseconds(product[1]) > 0 && tellsBinsApart(product[0])
	}
	return stepsOf(e).floors
}

// binStart returns the bins if e is floor(extract(epoch FROM t) / n) * n.
func binStart(e plan.Expr) (_ steps, ok bool) {
	product := callArgs(e, "*")
	if len(product) != 2 {
		return steps{}, false
	}
	s := stepsOf(product[0])
	return s, s.floors && s.width == microseconds(product[1])
}

// epochOfBin returns e without a division of numerics, given that its time is the start of a bin.
func epochOfBin(e plan.Expr) plan.Expr {
	s, ok := binStart(e)
	if !ok || e.ResultType() != types.Numeric {
		return e
	}
	scale := callArgs(e, "*")[1].(plan.Const).Value.Numeric().Scale()
	epoch := call("extract", plan.Const{Value: types.NewText("epoch"), Type: types.Text}, s.time)
	return call("round", epoch, plan.Const{Value: types.NewInt(int64(scale)), Type: types.Int4})
}

// asDateBin returns to_timestamp(floor(extract(epoch FROM t) / n) * n) as a date_bin, and any other call as it is.
func asDateBin(e *plan.Call) plan.Expr {
	if e.Func.Name != "to_timestamp" || len(e.Args) != 1 {
		return e
	}
	seconds := e.Args[0]
	if args := callArgs(seconds, builtin.CastName); args != nil {
		seconds = args[0]
	}
	if s, ok := binStart(seconds); ok && s.width%types.Second == 0 {
		return s.bin()
	}
	return e
}

// steps describes a number that counts the steps of a width, in microseconds, from an origin to a time. The zero
// value is for any other number.
type steps struct {
	time          plan.Column
	width, origin int64
	// whole says that it is constant within each step from 1970 on, and floors that this is so at all times, and that it
	// differs between steps. final says that it no longer counts them.
	whole, floors, final bool
	// inexact says that a division has rounded it. A second could take it across the edge of a step.
	inexact bool
	// counted says that it is the quotient of a number that was whole.
	counted bool
}

// longestStep keeps products of widths from overflowing.
const longestStep = 1e9 * types.Second

func stepsOf(e plan.Expr) steps {
	op, ok := unlabelled(e).(*plan.Call)
	if !ok || len(op.Args) == 0 || len(op.Args) > 2 {
		return steps{}
	}
	name, last := op.Func.Name, op.Args[len(op.Args)-1]
	if time, _ := last.(plan.Column); (name == "extract" || name == "date_part") && textOf(op.Args[0]) == "epoch" && time.Type == types.Timestamptz {
		return steps{time: time, width: types.Second}
	}
	s := stepsOf(op.Args[0])
	switch remainder := callArgs(last, "%"); {
	case s.width == 0 || s.final:
	case len(op.Args) == 1:
		return s.rounded(op)
	case name == "-" && remainder != nil && same(remainder[0], op.Args[0]):
		if s = s.divided(remainder[1]); s.width > 0 {
			s.whole, s.final = true, true
			return s
		}
	case name == "/":
		s = s.divided(last)
		s.whole = s.width > 0 && op.Type.Kind() == types.KindInt
		return s
	case name == "*" && op.Type == types.Numeric && !s.whole && !s.inexact:
		if factor := microseconds(last); factor > 0 && s.width*types.Second%factor == 0 {
			s.width = s.width * types.Second / factor
			s.inexact = s.width > types.Second
			return s
		}
	}
	return steps{}
}

// divided returns the steps of a quotient that has yet to be rounded.
func (s steps) divided(divisor plan.Expr) steps {
	by := microseconds(divisor)
	switch {
	case by <= 0 || s.inexact && !s.whole:
		return steps{}
	case s.width == types.Second && !s.whole:
		s.width = by
	case by%types.Second == 0 && by/types.Second < longestStep/s.width:
		s.width *= by / types.Second
	default:
		return steps{}
	}
	return steps{time: s.time, width: s.width, origin: s.origin, inexact: true, counted: s.whole}
}

// rounded returns the steps of a call with one argument, which has s.
func (s steps) rounded(op *plan.Call) steps {
	name, isNumeric := op.Func.Name, op.Args[0].ResultType() == types.Numeric
	toInteger := name == builtin.CastName && (op.Type == types.Int4 || op.Type == types.Int8)
	switch {
	case s.whole && (toInteger || name == "floor" || name == builtin.CastName && op.Type == types.Numeric && op.Args[0].ResultType() != types.Float8):
		return s
	case s.whole:
	case name == "floor" || name == "trunc":
		s.whole, s.floors = true, name == "floor" && !s.counted
		return s
	case (toInteger || name == "round") && isNumeric && !s.counted && s.width%2 == 0:
		s.whole, s.origin = true, -s.width/2
		return s
	}
	return steps{}
}

// bin returns a rounding of the time within whose buckets a whole number is constant.
func (s steps) bin() plan.Expr {
	name := builtin.EpochBinName
	if s.floors {
		name = "date_bin"
	}
	return call(name, intervalOf(s.width), s.time, plan.Const{Value: types.NewTimestamp(s.origin), Type: types.Timestamptz})
}

func intervalOf(micros int64) plan.Expr {
	return plan.Const{Value: types.NewInterval(types.Duration{Micros: micros}), Type: types.Interval}
}

func callArgs(e plan.Expr, name string) []plan.Expr {
	if call, ok := e.(*plan.Call); ok && call.Func.Name == name {
		return call.Args
	}
	return nil
}

// textOf returns the value of a constant string, or "".
func textOf(e plan.Expr) string {
	constant, _ := unlabelled(e).(plan.Const)
	return constant.Value.Text()
}

// microseconds converts a width in seconds, if dividing by it cannot round across a
// bucket's edge. Otherwise it returns 0.
func microseconds(e plan.Expr) int64 {
	const longest = 1e9
	constant, _ := e.(plan.Const)
	switch seconds := constant.Value; seconds.Kind() {
	case types.KindInt:
		if seconds.Int() > 0 && seconds.Int() < longest {
			return seconds.Int() * types.Second
		}
	case types.KindFloat:
		if whole := int64(seconds.Float()); float64(whole) == seconds.Float() && whole < longest {
			return whole * types.Second
		}
	case types.KindNumeric:
		micros, err := seconds.Numeric().Multiply(types.NewDecimal(types.Second, 0))
		if err != nil {
			return 0
		}
		if whole, err := micros.Int(types.Int8); err == nil && micros.Compare(types.NewDecimal(whole, 0)) == 0 && whole < longest*types.Second {
			return whole
		}
	}
	return 0
}
