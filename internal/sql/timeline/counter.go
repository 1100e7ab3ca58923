package timeline

import "shoal/internal/values/wire"

// Counter sums up a signal that only rises, except when it is reset to zero.
type Counter struct {
	Ends
	// Lost is the sum of the values from which it was reset.
	Lost                    float64
	Points, Changes, Resets int64
}

// NewCounter needs at least one point, and no two at one time.
func NewCounter(points []Point) Counter {
	c := Counter{Ends: Ends{points[0], points[len(points)-1]}, Points: int64(len(points))}
	for i := 1; i < len(points); i++ {
		before, after := points[i-1].Value, points[i].Value
		if after != before {
			c.Changes++
		}
		if after < before {
			c.Lost, c.Resets = c.Lost+before, c.Resets+1
		}
	}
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
	at := func(from, to Point, time int64) Point {
		if to.Value < from.Value {
			from.Value = 0
		}
		return Point{time, from.Value + (to.Value-from.Value)*share(from, to, time)}
	}
	if previous != nil && b.Start < c.First.Time {
		c.First = at(previous.Last, c.First, b.Start)
	}
	if next != nil {
		if next.First.Value < c.Last.Value {
			c.Lost += c.Last.Value
		}
		c.Last = at(c.Last, next.First, b.End)
	}
	return c, nil
}

// Encode returns what DecodeCounter reads.
func (c Counter) Encode() string {
	dst := wire.AppendFloat(appendPoints(nil, c.First, c.Last), c.Lost)
	return string(wire.AppendInt(wire.AppendInt(wire.AppendInt(dst, c.Points), c.Changes), c.Resets))
}

// DecodeCounter reads a Counter.
func DecodeCounter(encoded string) (Counter, error) {
	return decode(encoded, func(in *wire.Reader) Counter {
		return Counter{Ends{readPoint(in), readPoint(in)}, in.Float(), in.Int(), in.Int(), in.Int()}
	})
}
