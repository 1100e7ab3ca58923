package check

import (
	"math"

	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/workload"
)

// summary aggregates readings, in thousandths. The zero value has none.
type summary struct {
	count, sum, min, max int64
	// deviation is the sum of the squared distances from the mean.
	deviation  float64
	last       fleet.Reading
	openOrders int64
	shape      shape
}

func summaryOf(reading fleet.Reading) summary {
	value := reading.Thousandths
	return summary{count: 1, sum: value, min: value, max: value, last: reading}
}

func (s *summary) merge(other summary) {
	if other.count == 0 {
		return
	}
	if s.count == 0 {
		*s = other
		return
	}
	a, b := float64(s.count), float64(other.count)
	distance := float64(other.sum)/b - float64(s.sum)/a
	s.deviation += other.deviation + distance*distance*a*b/(a+b)
	if s.shape.kept {
		s.shape.merge(&other.shape, a, b, distance, s.last)
	}
	s.count += other.count
	s.sum += other.sum
	s.min, s.max = min(s.min, other.min), max(s.max, other.max)
	s.openOrders += other.openOrders
	if other.last.Time > s.last.Time {
		s.last = other.last
	}
}

// value returns an aggregate column as SQL gives it, with NaN for NULL.
func (s *summary) value(column workload.Column) float64 {
	switch {
	case column == workload.ColumnCount:
		return float64(s.count)
	case column == workload.ColumnOpenOrders:
		return float64(s.openOrders)
	case column == workload.ColumnAbove:
		return float64(s.shape.above)
	case s.count == 0:
		return math.NaN()
	}
	switch column {
	case workload.ColumnSum:
		return float64(s.sum) / 1000
	case workload.ColumnAvg:
		return float64(s.sum) / 1000 / float64(s.count)
	case workload.ColumnMin:
		return float64(s.min) / 1000
	case workload.ColumnMax:
		return float64(s.max) / 1000
	case workload.ColumnStddev:
		return math.Sqrt(s.deviation/float64(s.count-1)) / 1000 // 0/0 is NULL for one reading.
	case workload.ColumnLastTime:
		return float64(s.last.Time)
	case workload.ColumnLastValue:
		return float64(s.last.Thousandths) / 1000
	case workload.ColumnPercentile:
		return s.shape.percentile(s.count)
	case workload.ColumnRMS:
		mean := float64(s.sum) / float64(s.count)
		return math.Sqrt(s.deviation/float64(s.count)+mean*mean) / 1000
	case workload.ColumnCubes:
		return s.shape.cubes / 1e9
	case workload.ColumnFloors:
		return float64(s.shape.floors)
	case workload.ColumnSlope:
		return s.shape.timeByValue / s.shape.timeByTime / 1000
	case workload.ColumnMaxStep:
		if s.count == 1 {
			return math.NaN()
		}
		return float64(s.shape.maxStep) / 1000
	default:
		panic("BUG: " + column.String() + " is not an aggregate")
	}
}
