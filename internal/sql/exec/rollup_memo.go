package exec

import (
	"cmp"
	"slices"
	"sort"
	"time"
	"unique"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// A replica remembers the parts that it has made of sealed readings, a period of time at a time. The view's own aggregate
// joins the pieces of a bucket. Periods start near a multiple of their length, so that a window which moves keeps most of its own.
var periodLengths = [...]int64{16 * 24 * hourMicros, 24 * hourMicros, 3 * hourMicros}

const (
	hourMicros = int64(time.Hour / time.Microsecond)
	// A batch's parts are remembered only if they take under mostRememberedBytes. More would push each other out before they were used.
	mostRememberedBytes = 32 << 20
)

// period is immutable once it is remembered.
type period struct {
	scan.Window
	key scan.Digest
	// parts has the columns of the live plan.
	parts []*types.Vector
}

// partBytes is about what one takes that has some columns.
func partBytes(columns int) int { return 12 * (columns + 1) }

func (p *period) count() int {
	if p.parts == nil {
		return 0
	}
	return p.parts[0].Len()
}

func (p *period) add(columns []*types.Vector, picked []int32) {
	first := p.count()
	for i, v := range columns {
		if i == len(p.parts) {
			p.parts = append(p.parts, &types.Vector{Kind: v.Kind})
		}
		column.Append(p.parts[i], v, picked)
	}
	// A name must not keep alive the larger text that it may be a part of.
	for names, last, i := p.parts[1].Strings, "", first; i < len(names); i++ {
		if names[i] != last {
			last = unique.Make(names[i]).Value()
		}
		names[i] = last
	}
}

// recorder deals the rows of one run of the live plan to its periods, which meet at the edges of buckets.
type recorder struct {
	periods []*period
	picked  []int32
}

func (c *recorder) add(columns []*types.Vector, r rows) {
	for i, buckets := 0, columns[2].Ints; i < r.n && c.periods != nil; {
		k := sort.Search(len(c.periods)-1, func(k int) bool { return c.periods[k].To >= buckets[r.at(i)] })
		p := c.periods[k]
		for c.picked, i = append(c.picked[:0], r.at(i)), i+1; i < r.n && p.From <= buckets[r.at(i)] && buckets[r.at(i)] <= p.To; i++ {
			c.picked = append(c.picked, r.at(i))
		}
		p.add(columns, c.picked)
	}
}

// readLive returns the parts of the readings in a window.
func (s *rollupScan) readLive(window scan.Window) error {
	memo, canRemember := s.x.replica.batch.(scan.Memo)
	// The live plan knows when a condition on the names may fail.
	if !canRemember || s.chooseSensors(slices.Clone(s.x.replica.batch.Sensors(s.node.Source))) != nil {
		return s.runLive(window)
	}
	periods, err := s.sealedPeriods(memo, window)
	// A long run reads distant files well, and a short one is not lost when a costly query is canceled.
	const growth, fewReadings = 8, 4 << 20
	for most := growth; len(periods) > 0 && err == nil; {
		n, before := 1, s.x.replica.readings
		if err = s.runLive(scan.Window{From: window.From, To: periods[0].From - 1}); err != nil {
			break
		}
		if known, found := memo.Recall(periods[0].key).(*period); found {
			err = s.replay(known)
		} else {
			for n < len(periods) && periods[n].To-periods[0].From < int64(most)*periodLengths[1] && s.followsAtEdge(periods[n-1], periods[n]) && memo.Recall(periods[n].key) == nil {
				n++
			}
			if err = s.record(memo, periods[:n]); s.x.replica.readings-before < fewReadings {
				most = min(growth*most, longestPastDays)
			}
		}
		window.From, periods = periods[n-1].To+1, periods[n:]
	}
	if err != nil {
		return err
	}
	return s.runLive(window)
}

// longestPastDays keeps a stray reading from making periods of the centuries after it.
const longestPastDays = 3660

// sealedPeriods returns the longest that there are, in order.
func (s *rollupScan) sealedPeriods(memo scan.Memo, window scan.Window) (periods []*period, _ error) {
	sensors, label := make([]int32, s.sensors.n), wire.AppendUint(wire.AppendUint(nil, s.node.View), len(s.node.States))
	for i := range sensors {
		sensors[i] = s.sensors.at(i)
	}
	for _, state := range s.node.States {
		label = wire.AppendBytes(label, state.Name)
	}
	// The parts have these numbers.
	for _, device := range s.devices {
		label = wire.AppendUint(label, int(device))
	}
	sealed, err := memo.Sealed(s.node.Source, sensors, s.devices, window)
	if err != nil {
		return nil, err
	}
	const longestPast = longestPastDays * 24 * hourMicros
	extent := sealed.Extent()
	at, last := max(window.From, extent.From, max(extent.To, earliest+longestPast)-longestPast), min(window.To, extent.To)
	if at > last {
		return nil, nil
	}
	edge := s.grid.End(s.x.functions, at)
	if buckets := (last-at)/min(s.grid.End(s.x.functions, edge)-edge, periodLengths[0]) + 1; float64(buckets)*float64(len(sensors)*len(s.devices)*partBytes(len(s.liveRows))) > mostRememberedBytes {
		return nil, nil
	}
	for at <= last {
		var next period
		found := false
		for i := 0; i < len(periodLengths) && !found; i++ {
			if next.Window = s.periodAt(at, periodLengths[i]); window.From <= next.From && next.To <= window.To {
				next.key, found = sealed.Digest(label, next.Window)
			}
		}
		if at = next.To + 1; found {
			periods, window.From = append(periods, &next), at
		}
	}
	return periods, nil
}

func (s *rollupScan) periodAt(at, length int64) scan.Window {
	edge := func(multiple int64) int64 {
		if next := s.grid.End(s.x.functions, multiple-1); multiple <= next && next < multiple+length {
			return next
		}
		return multiple
	}
	multiple := at - (at%length+length)%length
	if at < edge(multiple) {
		multiple -= length
	}
	return scan.Window{From: edge(multiple), To: edge(multiple+length) - 1}
}

func (s *rollupScan) followsAtEdge(last, next *period) bool {
	return next.From == last.To+1 && s.grid.End(s.x.functions, last.To) == next.From
}

func (s *rollupScan) record(memo scan.Memo, periods []*period) error {
	s.recorder = recorder{periods: periods, picked: s.recorder.picked}
	defer func() { s.recorder.periods = nil }()
	if err := s.runLive(scan.Window{From: periods[0].From, To: periods[len(periods)-1].To}); err != nil {
		return err
	}
	for _, p := range s.recorder.periods {
		const vectorBytes = 160
		memo.Remember(p.key, p, int64(p.count()*partBytes(len(p.parts))+len(p.parts)*vectorBytes))
	}
	return nil
}

func (s *rollupScan) replay(p *period) (err error) {
	c := &s.recorder
	for i, count := 0, p.count(); i < count && err == nil; {
		for c.picked = c.picked[:0]; i < count && len(c.picked) < batchRows; i++ {
			c.picked = append(c.picked, int32(i))
		}
		err = s.pushParts(p.parts, pick(c.picked))
	}
	return cmp.Or(err, s.x.pace(0))
}
