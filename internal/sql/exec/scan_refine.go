package exec

import (
	"cmp"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/aggregate"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/tally"
	"shoal/internal/values/types"
)

// statSet is the columns of a summaryScan that have the same conditions of their own, or none.
type statSet struct {
	// filters ends with those conditions, after the scan's.
	filters []*bounds
	need    scan.Need
	kinds   []plan.StatKind
	vectors []*types.Vector
	// open says that the filters can pass something in the current run.
	open bool
	// cells holds the summary of each bucket of each class, in a read by class.
	cells []scan.Summary
}

// cut returns the part of a window that the set covers, which may be empty.
func (set *statSet) cut(window scan.Window) scan.Window {
	if !set.open {
		return scan.Window{From: latest, To: earliest}
	}
	own := set.filters[len(set.filters)-1].window
	return scan.Window{From: max(window.From, own.From), To: min(window.To, own.To)}
}

// cutCells empties the set's cells, and returns the part of a window that it covers, with the buckets and the cells
// from its start on. Those are nil if it covers none.
func (set *statSet) cutCells(window scan.Window, buckets scan.Buckets, classes int) (scan.Window, scan.Buckets, []scan.Summary) {
	clear(set.cells)
	if window = set.cut(window); window.From > window.To {
		return window, buckets, nil
	}
	var skipped int64
	if buckets.Width > 0 {
		skipped = int64(uint64(window.From-buckets.Start) / uint64(buckets.Width))
	}
	buckets.Start += skipped * buckets.Width
	return window, buckets, set.cells[int(skipped)*classes:]
}

func (set *statSet) judge(s *scan.Summary) howMany {
	least := allPass
	for _, filter := range set.filters {
		least = min(least, filter.judge(s))
	}
	return least
}

func needFor(kind plan.StatKind) scan.Need {
	return [...]scan.Need{
		plan.CountStat: scan.NeedCount, plan.SumStat: scan.NeedSum, plan.SpreadStat: scan.NeedSpread,
		plan.MinStat: scan.NeedExtremes, plan.MaxStat: scan.NeedExtremes, plan.FirstTimeStat: scan.NeedEnds,
		plan.LastTimeStat: scan.NeedLast, plan.FirstStat: scan.NeedEnds, plan.LastStat: scan.NeedLast,
	}[kind]
}

// append adds a row for each summary. That of no readings has a count, and otherwise NULLs.
// If the sums are final, no aggregate will look for an overflow in them.
func (set *statSet) append(summaries []scan.Summary, final bool) error {
	if markOverflows(summaries, set.need) && final {
		return aggregate.Overflow()
	}
	for i, kind := range set.kinds {
		v := set.vectors[i]
		old := v.Len()
		appendStat(v, kind, summaries)
		if len(set.filters) == 1 || kind == plan.CountStat {
			continue
		}
		for len(v.Nulls) < v.Len() {
			row := len(v.Nulls) - old
			v.Nulls = append(v.Nulls, row >= 0 && summaries[row].Count == 0)
		}
	}
	return nil
}

// checkedNeed is the set's need, with what markOverflows may look at.
func (set *statSet) checkedNeed() scan.Need {
	if set.need&needMoments != 0 {
		return set.need | scan.NeedExtremes
	}
	return set.need
}

// refiner narrows summaries to the readings that pass some bounds. It reads the readings only
// where the extremes leave that open.
type refiner struct {
	scan    *seriesScan
	set     *statSet
	summary [1]scan.Summary
	pass    scan.Pass
	err     error

	// ofDevices holds a summary for each device, and passing the devices whose readings all pass.
	ofDevices []scan.Summary
	// whole is like ofDevices, for the scan's window and all its sets. It is empty unless they share it.
	whole   []scan.Summary
	passing scan.Classes
	// While buckets has a width, readings go to their class's cells instead of to summary.
	buckets scan.Buckets
	class   int32
	cells   tally.Table
	placed  []int32
}

func newRefiner(s *seriesScan) *refiner {
	r := &refiner{scan: s}
	r.pass.Settles = r.settles
	r.pass.Visit = func(times []int64, values []float64) bool {
		if r.pass.Untimed {
			times = nil
		}
		for i, filter := range r.set.filters {
			if i == len(r.set.filters)-1 && r.buckets.Width == 0 && r.set.need == scan.NeedCount {
				if count, decided := filter.count(values); decided {
					r.summary[0].Count += count
					return true
				}
			}
			times, values, r.err = filter.keep(times, values)
			if r.err != nil {
				return false
			}
		}
		if r.buckets.Width > 0 {
			r.addToCells(times, values)
			return true
		}
		if r.set.need&^scan.NeedCount == 0 {
			r.summary[0].Count += int64(len(values))
		} else if len(times) > 0 {
			block.AddReadings(&r.summary[0], times, values, r.set.checkedNeed())
		} else if len(values) > 0 {
			block.AddValues(&r.summary[0], values, r.set.checkedNeed())
		}
		return r.set.need != 0 || r.summary[0].Count == 0
	}
	return r
}

// settles takes some readings by their summary, if none passes, or all pass and lie in one bucket.
func (r *refiner) settles(s *scan.Summary) bool {
	least, width := r.set.judge(s), uint64(r.buckets.Width)
	if least != allPass {
		return least == nonePass
	}
	if width == 0 {
		block.Merge(&r.summary[0], s, r.set.cellNeed())
		return true
	}
	bucket := uint64(s.FirstTime-r.buckets.Start) / width
	if bucket != uint64(s.LastTime-r.buckets.Start)/width {
		return false
	}
	r.cells.AddSummary(int(bucket)*r.passing.Count+int(r.class), s)
	return true
}

// refine narrows s, which is of all a sensor's readings in a window, to what a set covers.
func (r *refiner) refine(s *scan.Summary, set *statSet, device, sensor int32, window scan.Window) error {
	batch, cut := r.scan.x.replica.batch, set.cut(window)
	if cut.From > cut.To {
		*s = scan.Summary{}
		return nil
	}
	if cut != window {
		r.scan.one[0] = device
		if err := batch.Summarize(r.scan.table, int(sensor), r.scan.one[:], cut, set.checkedNeed()|set.judging(), r.summary[:]); err != nil {
			return err
		}
		*s = r.summary[0]
	}
	least := set.judge(s)
	if least == allPass || least == somePass && set.need == 0 {
		return nil
	}
	r.set, r.summary[0], r.buckets, r.err = set, scan.Summary{}, scan.Buckets{}, nil
	if least != nonePass {
		r.pass.Untimed = set.need&(scan.NeedEnds|scan.NeedLast) == 0 && !slices.ContainsFunc(set.filters, (*bounds).hasCurves)
		if err := r.scan.readings(sensor, device, cut, r.pass); err != nil {
			return err
		}
	}
	*s = r.summary[0]
	return r.err
}

// summarize returns a summary for each device, which is valid until the next call.
func (r *refiner) summarize(need scan.Need, sensor int32, devices []int32, window scan.Window) ([]scan.Summary, error) {
	r.ofDevices = column.Resized(r.ofDevices, len(devices))
	return r.ofDevices, r.scan.x.replica.batch.Summarize(r.scan.table, int(sensor), devices, window, need, r.ofDevices)
}

// share comes before the refineCells of some sets. If one of them needs each device's summary of the whole window, all then use those.
func (r *refiner) share(sets []*statSet, sensor int32, devices []int32, window scan.Window, buckets scan.Buckets) error {
	r.whole = r.whole[:0]
	if len(sets) == 1 || buckets.Width > 0 || !slices.ContainsFunc(sets, func(set *statSet) bool { return set.testsReadings() && set.cut(window) == window }) {
		return nil
	}
	var need scan.Need
	for _, set := range sets {
		need |= set.cellNeed() | set.judging()
	}
	r.whole = column.Resized(r.whole, len(devices))
	return r.scan.x.replica.batch.Summarize(r.scan.table, int(sensor), devices, window, need, r.whole)
}

func (set *statSet) testsReadings() bool {
	return slices.ContainsFunc(set.filters, (*bounds).testsReadings)
}

// refineCells is scan.ClassBatch.SummarizeClasses, into a set's cells, for the readings that it covers.
func (r *refiner) refineCells(batch scan.ClassBatch, set *statSet, sensor int32, classes scan.Classes, window scan.Window, buckets scan.Buckets) error {
	clear(classes.Present)
	shares := len(r.whole) > 0 && set.cut(window) == window
	window, buckets, cells := set.cutCells(window, buckets, classes.Count)
	if cells == nil {
		return nil
	}
	need := set.cellNeed()
	judging := need | set.judging()
	if buckets.Width > 0 {
		judging = scan.NeedExtremes
	}
	var summaries []scan.Summary
	var err error
	switch {
	case shares:
		r.ofDevices = append(r.ofDevices[:0], r.whole...)
		summaries = r.ofDevices
	case set.testsReadings():
		summaries, err = r.summarize(judging, sensor, classes.Devices, window)
	default:
		return batch.SummarizeClasses(r.scan.table, int(sensor), classes, window, buckets, need, cells)
	}
	r.cells.Reset(len(cells), need)
	r.passing = scan.Classes{Devices: r.passing.Devices[:0], Of: r.passing.Of[:0], Count: classes.Count}
	for i := 0; i < len(summaries) && err == nil; i++ {
		switch device, class, s := classes.Devices[i], classes.Of[i], &summaries[i]; {
		case buckets.Width == 0:
			err = r.refine(s, set, device, sensor, window)
			r.cells.AddSummary(int(class), s)
			if classes.Present != nil {
				classes.Present[class] += min(s.Count, 1)
			}
		case set.judge(s) == allPass:
			r.passing.Devices, r.passing.Of = append(r.passing.Devices, device), append(r.passing.Of, class)
		case set.judge(s) != nonePass:
			r.set, r.buckets, r.class, r.pass.Untimed, r.err = set, buckets, int32(class), false, nil
			if err = r.scan.readings(sensor, device, window, r.pass); err == nil {
				err = cmp.Or(r.err, r.scan.x.pace(int(s.Count)))
			}
		}
	}
	if err == nil && len(r.passing.Devices) > 0 {
		err = batch.SummarizeClasses(r.scan.table, int(sensor), r.passing, window, buckets, need, cells)
		for i := range cells {
			r.cells.AddSummary(i, &cells[i])
		}
	}
	r.cells.Summaries(cells)
	return err
}

// addToCells adds readings, oldest first, to the buckets of r.class.
func (r *refiner) addToCells(times []int64, values []float64) {
	r.placed = column.Resized(r.placed, len(times))
	var cell int32
	width, start := uint64(r.buckets.Width), uint64(0)
	for i, time := range times {
		if elapsed := uint64(time - r.buckets.Start); elapsed-start >= width {
			bucket := elapsed / width
			cell, start = int32(bucket)*int32(r.passing.Count), bucket*width
		}
		r.placed[i] = cell + r.class
	}
	r.cells.AddReadings(r.placed, times, values)
}

// cellNeed is what the set's cells keep in a scan that refines.
func (set *statSet) cellNeed() scan.Need { return set.checkedNeed() | scan.NeedCount }

// judging returns what a summary must have for the set's filters to judge it.
func (set *statSet) judging() scan.Need {
	for _, filter := range set.filters {
		if len(filter.values) > 0 {
			return scan.NeedExtremes
		}
	}
	return 0
}
