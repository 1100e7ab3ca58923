// Package timeline summarises a signal in the order of time: the area under it, a counter's
// increase, its states, and the points that keep its shape.
//
// Each summary is made from points that are in order, and travels in SQL as a string of bytes. Clients can
// write any bytes there, so decoding trusts nothing. Times are Unix microseconds. Nothing here has state.
package timeline

import (
	"iter"
	"unsafe"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/wire"
)

// Point is a value at a time.
type Point struct {
	Time  int64
	Value float64
}

// Pace is told of the work in a long loop, and reports whether that should go on. If not, the result is of no use.
type Pace interface {
	// Step counts one item.
	Step() bool
	// Pass counts a tight loop over some points.
	Pass(points int) bool
}

// Paced yields points with their positions, for as long as pace allows.
func Paced(points []Point, pace Pace) iter.Seq2[int, Point] {
	const atOnce = 1 << 12
	return func(yield func(int, Point) bool) {
		for i, p := range points {
			if i%atOnce == 0 && !pace.Pass(min(atOnce, len(points)-i)) || !yield(i, p) {
				return
			}
		}
	}
}

// CheckTime refuses the times, infinite ones among them, of which two may be too far apart to subtract.
func CheckTime(time int64) error {
	if time <= -1<<62 || time >= 1<<62 {
		return sqlstate.Errorf(pgerrcode.DatetimeFieldOverflow, "a time that is infinite, or over 140,000 years away, has no place in a timeline")
	}
	return nil
}

// Ends is the first and the last point of a summary.
type Ends struct{ First, Last Point }

// Edges lets generic code reach the Ends of any summary.
func (e Ends) Edges() Ends { return e }

// Span returns the time between them.
func (e Ends) Span() int64 { return e.Last.Time - e.First.Time }

// Bucket is the time from Start up to End.
type Bucket struct{ Start, End int64 }

// check fails unless a summary lies in the bucket, and its neighbours, which may be nil, before and after it.
func (b Bucket) check(own Ends, previous, next *Ends) error {
	if own.First.Time < b.Start || own.Last.Time >= b.End || previous != nil && previous.Last.Time >= b.Start || next != nil && next.First.Time < b.End {
		return sqlstate.Errorf(pgerrcode.InvalidParameterValue, "the summary must lie within the interval, the previous one before it, and the next one after it")
	}
	return nil
}

// checkEmpty is check for a bucket that has no summary.
func (b Bucket) checkEmpty(previous, next *Ends) error {
	start := Point{Time: b.Start}
	return b.check(Ends{start, start}, previous, next)
}

// share returns how far a time is on the way from one point to another.
func share(from, to Point, time int64) float64 {
	return float64(time-from.Time) / float64(to.Time-from.Time)
}

func appendPoints(dst []byte, points ...Point) []byte {
	for _, p := range points {
		dst = wire.AppendFloat(wire.AppendInt(dst, p.Time), p.Value)
	}
	return dst
}

func readTime(in *wire.Reader) int64 {
	time := in.Int()
	if CheckTime(time) != nil {
		in.Fail()
	}
	return time
}

func readPoint(in *wire.Reader) Point { return Point{readTime(in), in.Float()} }

// readerOf reads a summary in place, since it may be large.
func readerOf(encoded string) wire.Reader {
	return wire.NewReader(unsafe.Slice(unsafe.StringData(encoded), len(encoded)))
}

// decode reads all of a summary.
func decode[T any](encoded string, read func(*wire.Reader) T) (T, error) {
	in := readerOf(encoded)
	summary := read(&in)
	if in.Err() != nil || in.Len() > 0 {
		return summary, sqlstate.Errorf(pgerrcode.InvalidBinaryRepresentation, "the value is no summary of its type")
	}
	return summary, nil
}
