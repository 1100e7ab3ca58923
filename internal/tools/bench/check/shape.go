package check

import (
	"math"
	"slices"

	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/workload"
)

// shape is the part of a summary that only some queries need. Values are in thousandths, and times in seconds.
type shape struct {
	kept          bool
	above, floors int64
	cubes         float64
	// meanTime counts from the start of the window. The other two sum products of distances from the means.
	meanTime, timeByTime, timeByValue float64
	// maxStep is right only for one sensor's readings, merged oldest first.
	first, maxStep int64
	// A percentile is not computed, but tested: claimed is the answer's, and below and atMost count the values beside it.
	claimed, fraction float64
	below, atMost     int64
}

func needsShape(kind *workload.Query) bool {
	return slices.ContainsFunc(kind.Columns, func(c workload.Column) bool { return c > workload.ColumnRMS })
}

// summaryIn returns the summary of one of a group's readings.
func (s *search) summaryIn(group int, reading fleet.Reading) summary {
	one, kind := summaryOf(reading), s.q.Kind
	if !s.keepsShapes {
		return one
	}
	value, distance := float64(reading.Thousandths)/1000, float64(reading.Thousandths)-1000*kind.Threshold
	one.shape = shape{
		kept: true, above: oneIf(value > kind.Threshold), floors: int64(math.Floor(value)), cubes: distance * distance * distance,
		meanTime: float64(reading.Time-s.q.EarliestEdge) / float64(fleet.Second), first: reading.Thousandths, fraction: kind.Fraction,
	}
	if row := s.rowOf[group]; row != 0 && kind.Fraction > 0 {
		claimed := s.row(int(row))[slices.Index(s.columns, workload.ColumnPercentile)]
		if !math.IsNaN(claimed) {
			one.shape.claimed, one.shape.below, one.shape.atMost = claimed, oneIf(value < claimed), oneIf(value <= claimed)
		}
	}
	return one
}

func oneIf(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

// merge is given both counts, the distance from s's mean value to the other's, and s's last reading.
func (s *shape) merge(other *shape, a, b, distance float64, last fleet.Reading) {
	elapsed, step := other.meanTime-s.meanTime, other.first-last.Thousandths
	s.timeByTime += other.timeByTime + elapsed*elapsed*a*b/(a+b)
	s.timeByValue += other.timeByValue + elapsed*distance*a*b/(a+b)
	s.meanTime += elapsed * b / (a + b)
	s.above, s.floors, s.cubes = s.above+other.above, s.floors+other.floors, s.cubes+other.cubes
	s.maxStep, s.below, s.atMost = max(s.maxStep, other.maxStep, step, -step), s.below+other.below, s.atMost+other.atMost
}

// percentile returns the one that was claimed if it is right, and otherwise an infinity on the side where the right one lies.
func (s *shape) percentile(count int64) float64 {
	switch rank := int64(math.Ceil(s.fraction * float64(count))); {
	case rank <= s.below:
		return math.Inf(-1)
	case rank > s.atMost:
		return math.Inf(1)
	}
	return s.claimed
}
