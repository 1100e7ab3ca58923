package timeline

import (
	"math"

	"shoal/internal/values/wire"
)

// Downsample keeps at most n points, which is 3 or more, by Steinarsson's Largest-Triangle-Three-Buckets. The first and the last stay.
// The others are cut into equal runs. Each gives the point that makes the largest triangle with the one kept before and the next run's mean.
func Downsample(points []Point, n int) []Point {
	if n >= len(points) {
		return points
	}
	run := func(i int) []Point {
		edge := func(i int) int { return min(1+i*(len(points)-2)/(n-2), len(points)) }
		return points[edge(i):edge(i+1)]
	}
	kept := append(make([]Point, 0, n), points[0])
	for i := range n - 2 {
		corner, ahead := kept[i], run(i+1)
		var meanX, meanY float64
		for _, p := range ahead {
			meanX, meanY = meanX+float64(p.Time-corner.Time), meanY+(p.Value-corner.Value)
		}
		meanX, meanY = meanX/float64(len(ahead)), meanY/float64(len(ahead))
		best, largest := run(i)[0], -1.0
		for _, p := range run(i) {
			if area := math.Abs(meanX*(p.Value-corner.Value) - meanY*float64(p.Time-corner.Time)); area > largest {
				best, largest = p, area
			}
		}
		kept = append(kept, best)
	}
	return append(kept, points[len(points)-1])
}

// EncodePoints returns what DecodePoints reads.
func EncodePoints(points []Point) string { return string(appendPoints(nil, points...)) }

// DecodePoints reads a list of points.
func DecodePoints(encoded string) ([]Point, error) {
	return decode(encoded, func(in *wire.Reader) (points []Point) {
		for in.Len() > 0 {
			points = append(points, readPoint(in))
		}
		return points
	})
}
