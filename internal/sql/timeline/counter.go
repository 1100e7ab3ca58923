package timeline

import "shoal/internal/values/wire"

// Counter sums up a signal that only rises, except when it is reset to zero.
type Counter struct {
	Ends
	// Lost is the sum of the values from which it was reset.
	Lost                    float64
	Points, Changes, Resets int64
	// Second and NextToLast are the ends' neighbours, if it has two points or more.
	Second, NextToLast Point
}

// CounterAt returns that of one point.
func CounterAt(p Point) Counter { return Counter{Ends: Ends{p, p}, Points: 1} }

// Extend adds later points, whose times rise.
func (c *Counter) Extend(points []Point, pace Pace) {
	for _, p := range Paced(points, pace) {
		c.add(p)
	}
}

func (c *Counter) add(p Point) {
	if p.Value != c.Last.Value {
		c.Changes++
	}
	if p.Value < c.Last.Value {
		c.Lost, c.Resets = c.Lost+c.Last.Value, c.Resets+1
	}
	if c.Points++; c.Points == 2 {
		c.Second = p
	}
	c.NextToLast, c.Last = c.Last, p
}

// FirstStep returns the counter of only the first two points, or of the only one.
func (c Counter) FirstStep() Counter { return c.step(c.First, c.Second) }

// LastStep is FirstStep for the last two.
func (c Counter) LastStep() Counter { return c.step(c.NextToLast, c.Last) }

func (c Counter) step(from, to Point) Counter {
	if c.Points < 2 {
		return c
	}
	c = CounterAt(from)
	c.add(to)
	return c
}

// Increase returns how far the counter has counted.
func (c Counter) Increase() float64 { return c.Last.Value - c.First.Value + c.Lost }

// Widen extends the counter to each edge of its bucket that has a neighbour beyond it, as if it had counted evenly across.
// A reset between two points comes just after the first.
func (c Counter) Widen(b Bucket, previous, next *Ends) (Counter, error) {
	if err := b.check(c.Ends, previous, next); err != nil {
		return c, err
	}
	if previous != nil && b.Start < c.First.Time {
		c.First = countAt(previous.Last, c.First, b.Start)
	}
	if next != nil {
		if next.First.Value < c.Last.Value {
			c.Lost += c.Last.Value
		}
		c.Last = countAt(c.Last, next.First, b.End)
	}
	return c, nil
}

// Across returns what is counted in a later bucket that has no points. That is known only if there is a next point.
func (c Counter) Across(b Bucket, next *Ends) (_ Counter, known bool, err error) {
	if err := b.checkEmpty(&c.Ends, next); err != nil || next == nil {
		return c, false, err
	}
	return Counter{Ends: Ends{countAt(c.Last, next.First, b.Start), countAt(c.Last, next.First, b.End)}}, true, nil
}

func countAt(from, to Point, time int64) Point {
	if to.Value < from.Value {
		from.Value = 0
	}
	return Point{time, from.Value + (to.Value-from.Value)*share(from, to, time)}
}

// Encode returns what DecodeCounter reads.
func (c Counter) Encode() string {
	dst := wire.AppendFloat(appendPoints(nil, c.First, c.Last), c.Lost)
	dst = wire.AppendInt(wire.AppendInt(wire.AppendInt(dst, c.Points), c.Changes), c.Resets)
	return string(appendPoints(dst, c.Second, c.NextToLast))
}

// DecodeCounter reads a Counter.
func DecodeCounter(encoded string) (Counter, error) {
	return decode(encoded, func(in *wire.Reader) Counter {
		return Counter{Ends{readPoint(in), readPoint(in)}, in.Float(), in.Int(), in.Int(), in.Int(), readPoint(in), readPoint(in)}
	})
}
