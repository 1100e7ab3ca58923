package exec

import (
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/aggregate"
	"shoal/internal/sql/plan"
	"shoal/internal/storage/block"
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
	scan *seriesScan
	set  *statSet
	// timed says that the set needs times.
	timed   bool
	summary [1]scan.Summary
	visit   func(times []int64, values []float64) bool
	err     error
}

func newRefiner(s *seriesScan) *refiner {
	r := &refiner{scan: s}
	r.visit = func(times []int64, values []float64) bool {
		if !r.timed {
			times = nil
		}
		for _, filter := range r.set.filters {
			times, values, r.err = filter.keep(times, values)
			if r.err != nil {
				return false
			}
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

// refine narrows s, which is of all a sensor's readings in a window, to what a set covers.
func (r *refiner) refine(s *scan.Summary, set *statSet, device, sensor int32, window scan.Window) error {
	batch, own := r.scan.x.replica.batch, set.filters[len(set.filters)-1].window
	cut := scan.Window{From: max(window.From, own.From), To: min(window.To, own.To)}
	if !set.open || cut.From > cut.To {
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
	least := allPass
	for _, filter := range set.filters {
		least = min(least, filter.judge(s))
	}
	if least == allPass || least == somePass && set.need == 0 {
		return nil
	}
	r.set, r.summary[0], r.err = set, (scan.Summary{}), nil
	if least != nonePass {
		r.timed = set.need&(scan.NeedEnds|scan.NeedLast) != 0 || slices.ContainsFunc(set.filters, (*bounds).hasCurves)
		if err := r.scan.readings(sensor, device, cut, false, r.timed, r.visit); err != nil {
			return err
		}
	}
	*s = r.summary[0]
	return r.err
}

// judging returns what a summary must have for the set's filters to judge it.
func (set *statSet) judging() scan.Need {
	for _, filter := range set.filters {
		if len(filter.values) > 0 {
			return scan.NeedExtremes
		}
	}
	return 0
}
