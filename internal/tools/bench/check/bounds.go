package check

import (
	"fmt"
	"math"

	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/workload"
)

// tally is the part of a group that bounds are kept for.
type tally struct {
	count, openOrders int64
	lastTime          fleet.Time
	// lastDevice, counted from 1, added its orders most recently.
	lastDevice int
}

// tallies sums one extreme of what a query could have seen.
type tallies struct {
	*table
	byGroup      []tally
	needLastTime bool
}

func (c *Checker) checkBounds(t *table) error {
	if kind := t.q.Kind; t.buckets > 1 && !kind.OnlyOpenOrders && !kind.Has(workload.ColumnOpenOrders) && !kind.Has(workload.ColumnLastTime) {
		return c.checkChartBounds(t)
	}
	needLastTime := t.q.Kind.Has(workload.ColumnLastTime)
	least := tallies{t, make([]tally, t.count()), needLastTime}
	most := tallies{t, make([]tally, t.count()), needLastTime}
	if t.buckets == 1 && !needLastTime && t.q.Devices.Len() > 1 && t.q.Sensor != AllSensors {
		c.tallyOneSensor(t, least.byGroup, most.byGroup)
	} else {
		c.tallySeries(t, &least, &most)
	}
	for group := range t.rowOf {
		if err := t.checkRow(group, &least.byGroup[group], &most.byGroup[group]); err != nil {
			return fmt.Errorf("%s %w", t.describe(group), err)
		}
	}
	return nil
}

// tallyOneSensor is tallySeries for many devices, each of which adds a count to one group.
func (c *Checker) tallyOneSensor(t *table, least, most []tally) {
	q := t.q
	c.ledger.eachRun(q, func(line *fleet.Line, devices fleet.Span, cuts []fleet.Time) {
		sure, possible := c.fleet.Counter(line, q.Sensor, q.LatestEdge, cuts[0]), c.fleet.Counter(line, q.Sensor, q.EarliestEdge, cuts[len(cuts)-1])
		exact := len(cuts) == 1 && q.EarliestEdge == q.LatestEdge
		for device := devices.First; device < devices.End; device++ {
			fewestOpen, mostOpen := c.ledger.orders[device].extremes(q)
			if q.Kind.OnlyOpenOrders && mostOpen == 0 {
				continue
			}
			group, count := t.blockOf(line, device), possible.Count(device)
			most[group].add(count, device, mostOpen)
			if q.Kind.OnlyOpenOrders && fewestOpen == 0 {
				continue
			}
			if !exact {
				count = sure.Count(device)
			}
			least[group].add(count, device, fewestOpen)
		}
	})
}

func (c *Checker) tallySeries(t *table, least, most *tallies) {
	onlyOpen := t.q.Kind.OnlyOpenOrders
	var line *fleet.Line
	sensors := make([]fleet.Series, 0, 8)
	c.ledger.eachDevice(t.q, func(state *deviceState) {
		if onlyOpen && state.mostOpen == 0 {
			return
		}
		if state.line != line {
			line, sensors = state.line, sensors[:0]
			for sensor := t.firstSensor; sensor < t.endSensor; sensor++ {
				sensors = append(sensors, c.fleet.Series(line, state.device, sensor))
			}
		}
		first, sure, possible := t.blockOf(line, state.device)*t.blockSize(), state.cuts[0], state.cuts[len(state.cuts)-1]
		for i := range sensors {
			series, group := &sensors[i], first+t.offset(t.firstSensor+i, 0)
			series.MoveTo(c.fleet, state.device, t.firstSensor+i)
			count := most.add(group, series, t.q.EarliestEdge, possible, state.device, state.mostOpen)
			switch {
			case onlyOpen && state.fewestOpen == 0:
			case t.buckets == 1 && sure == possible && t.q.EarliestEdge == t.q.LatestEdge && !least.needLastTime:
				least.byGroup[group].add(count, state.device, state.fewestOpen)
			default:
				least.add(group, series, t.q.LatestEdge, sure, state.device, state.fewestOpen)
			}
		}
	})
}

// checkChartBounds is checkBounds for buckets in which only counts have bounds. It counts the
// certain readings once, and the few doubtful ones at both ends apart.
func (c *Checker) checkChartBounds(t *table) error {
	certain, doubtful := make([]int64, t.count()), make([]int64, t.count())
	horizon := t.firstBucket + fleet.Time(t.buckets)*t.bucketWidth - 1
	c.ledger.eachDevice(t.q, func(state *deviceState) {
		first := t.blockOf(state.line, state.device) * t.blockSize()
		sure, possible := min(state.cuts[0], horizon), min(state.cuts[len(state.cuts)-1], horizon)
		for sensor := t.firstSensor; sensor < t.endSensor; sensor++ {
			series, group := c.fleet.Series(state.line, state.device, sensor), first+t.offset(sensor, 0)
			count := func(after, until fleet.Time, counts []int64) {
				if after < until {
					series.CountBuckets(after, until, t.firstBucket, t.bucketWidth, counts[group:][:t.buckets])
				}
			}
			count(t.q.EarliestEdge, min(t.q.LatestEdge, possible), doubtful)
			count(t.q.LatestEdge, sure, certain)
			count(max(t.q.LatestEdge, sure), possible, doubtful)
		}
	})
	for group := range t.rowOf {
		if err := t.checkRow(group, &tally{count: certain[group]}, &tally{count: certain[group] + doubtful[group]}); err != nil {
			return fmt.Errorf("%s %w", t.describe(group), err)
		}
	}
	return nil
}

// add adds a series' readings to the buckets that start at group, and returns how many the last got.
func (s *tallies) add(group int, series *fleet.Series, after, until fleet.Time, device int, openOrders int64) (count int64) {
	for bucket := range s.buckets {
		end := until
		if bucket < s.buckets-1 {
			end = min(until, s.firstBucket+fleet.Time(bucket+1)*s.bucketWidth-1)
		}
		sum := &s.byGroup[group+bucket]
		count = series.Count(after, end)
		if sum.add(count, device, openOrders); s.needLastTime && count > 0 {
			sum.lastTime = max(sum.lastTime, series.Newest(end))
		}
		after = max(after, end)
	}
	return count
}

func (t *tally) add(count int64, device int, openOrders int64) {
	if t.count += count; count > 0 && t.lastDevice != device+1 {
		t.lastDevice, t.openOrders = device+1, t.openOrders+openOrders
	}
}

func (t *table) checkRow(group int, least, most *tally) error {
	switch present := t.rowOf[group] != 0; {
	case !present && (least.count > 0 && !t.full() || t.count() == 1 && t.neverEmpty()):
		return fmt.Errorf("is missing; it has at least %d readings", least.count)
	case !present:
		return nil
	case most.count == 0 && !t.ungrouped():
		return fmt.Errorf("cannot have any readings")
	}
	for i, value := range t.row(int(t.rowOf[group])) {
		var low, high int64
		switch t.columns[i] {
		case workload.ColumnCount:
			low, high = least.count, most.count
		case workload.ColumnOpenOrders:
			low, high = least.openOrders, most.openOrders
		case workload.ColumnLastTime:
			low, high = int64(least.lastTime), int64(most.lastTime)
		default:
			continue
		}
		if math.IsNaN(value) && least.count > 0 || value < float64(low) || value > float64(high) {
			return fmt.Errorf("has %s %.0f; want from %d to %d", t.columns[i], value, low, high)
		}
	}
	return nil
}
