package timeline

import (
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/wire"
)

// Area is the area under a signal, in its unit times microseconds.
type Area struct {
	Ends
	// Linear joins the points by straight lines. Otherwise each value holds until the next.
	Linear bool
	Sum    float64
}

// IsLinear reads the method of time_weight.
func IsLinear(method string) (bool, error) {
	switch method = strings.TrimSpace(method); {
	case strings.EqualFold(method, "linear"), strings.EqualFold(method, "trapezoidal"):
		return true, nil
	case strings.EqualFold(method, "locf"):
		return false, nil
	}
	return false, sqlstate.Errorf(pgerrcode.InvalidParameterValue, "the method of time_weight must be 'Linear' or 'LOCF'")
}

// AreaAt returns that of one point.
func AreaAt(p Point, linear bool) Area { return Area{Ends: Ends{p, p}, Linear: linear} }

// Extend adds later points, whose times rise.
func (a *Area) Extend(points []Point, pace Pace) {
	for _, p := range Paced(points, pace) {
		a.Sum, a.Last = a.Sum+a.between(a.Last, p), p
	}
}

func (a Area) between(from, to Point) float64 {
	height := from.Value
	if a.Linear {
		height = (from.Value + to.Value) / 2
	}
	return height * float64(to.Time-from.Time)
}

// at returns the signal at a time between two points.
func (a Area) at(from, to Point, time int64) Point {
	if !a.Linear {
		return Point{time, from.Value}
	}
	return Point{time, from.Value + (to.Value-from.Value)*share(from, to, time)}
}

// Widen extends the area to each edge of its bucket at which the signal is known. A held value needs no next point for that.
func (a Area) Widen(b Bucket, previous, next *Ends) (Area, error) {
	if err := b.check(a.Ends, previous, next); err != nil {
		return a, err
	}
	if previous != nil && b.Start < a.First.Time {
		edge := a.at(previous.Last, a.First, b.Start)
		a.Sum, a.First = a.Sum+a.between(edge, a.First), edge
	}
	edge := Point{b.End, a.Last.Value}
	if next != nil {
		edge = a.at(a.Last, next.First, b.End)
	} else if a.Linear {
		return a, nil
	}
	a.Sum, a.Last = a.Sum+a.between(a.Last, edge), edge
	return a, nil
}

// Across returns the area in a later bucket that has no points. A straight line is known only if there is a next point.
func (a Area) Across(b Bucket, next *Ends) (_ Area, known bool, err error) {
	from, to := a.Last, a.Last
	if err := b.checkEmpty(&a.Ends, next); err != nil || a.Linear && next == nil {
		return a, false, err
	} else if next != nil {
		to = next.First
	}
	a.Ends = Ends{a.at(from, to, b.Start), a.at(from, to, b.End)}
	a.Sum = a.between(a.First, a.Last)
	return a, true, nil
}

// Encode returns what DecodeArea reads.
func (a Area) Encode() string {
	return string(wire.AppendFloat(wire.AppendBool(appendPoints(nil, a.First, a.Last), a.Linear), a.Sum))
}

// DecodeArea reads an Area.
func DecodeArea(encoded string) (Area, error) {
	return decode(encoded, func(in *wire.Reader) Area { return Area{Ends{readPoint(in), readPoint(in)}, in.Bool(), in.Float()} })
}
