package timeline

import (
	"cmp"
	"math"

	"shoal/internal/values/wire"
)

// Downsample keeps at most n points, which is 3 or more, by Steinarsson's Largest-Triangle-Three-Buckets. The first and the last stay.
// The others are cut into equal runs. Each gives the point that makes the largest triangle with the one kept before and the next run's mean.
func Downsample(points []Point, n int, pace Pace) []Point {
	if n >= len(points) {
		return points
	}
	run := func(i int) []Point {
		edge := func(i int) int { return min(1+i*(len(points)-2)/(n-2), len(points)) }
		return points[edge(i):edge(i+1)]
	}
	kept := append(make([]Point, 0, n), points[0])
	for i := range n - 2 {
		if !pace.Step() {
			break
		}
		corner, ahead := kept[i], run(i+1)
		var meanX, meanY float64
		for _, p := range Paced(ahead, pace) {
			meanX, meanY = meanX+float64(p.Time-corner.Time), meanY+rise(corner, p)
		}
		meanX, meanY = meanX/float64(len(ahead)), meanY/float64(len(ahead))
		best, largest := run(i)[0], -1.0
		for _, p := range Paced(run(i), pace) {
			if area := math.Abs(meanX*rise(corner, p) - meanY*float64(p.Time-corner.Time)); area > largest {
				best, largest = p, area
			}
		}
		kept = append(kept, best)
	}
	return append(kept, points[len(points)-1])
}

// rise is the difference of two values, on a scale at which no sum of them, or product with a time, overflows.
func rise(from, to Point) float64 {
	const scale = 0x1p-70
	return to.Value*scale - from.Value*scale
}

// MaxPointBytes bounds an encoded point.
const MaxPointBytes = 18

// EncodePoints returns what EachPoint reads.
func EncodePoints(points []Point, pace Pace) string {
	dst := make([]byte, 0, MaxPointBytes*len(points))
	for _, p := range Paced(points, pace) {
		dst = appendPoints(dst, p)
	}
	return string(dst)
}

// EachPoint reads a list of points, and stops at visit's first error.
func EachPoint(encoded string, visit func(Point) error) error {
	stopped, err := decode(encoded, func(in *wire.Reader) (err error) {
		for in.Len() > 0 && err == nil {
			if p := readPoint(in); in.Err() == nil {
				err = visit(p)
			}
		}
		return err
	})
	return cmp.Or(stopped, err)
}
