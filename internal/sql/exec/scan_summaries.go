package exec

import (
	"math"
	"reflect"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// summaryBytes is what a summary takes, with its row.
const summaryBytes = 72

type summaryScan struct {
	*seriesScan
	// final is the plan's Final.
	final bool
	node  *plan.SummaryScan
	stats outputs
	// sets begins with the stats that have no filter. need is what they all need.
	sets    []*statSet
	need    scan.Need
	refiner *refiner
	// contest is nil unless the rows go to a sort by one of the stats.
	contest  *contest
	sortKeys types.Vector
	classes  *batchClasses
	present  []int64
	// kept lists the sets' cells that are to become rows.
	kept []int32
	// fusion is nil unless the scan merges devices. counted is its DevicesStat, or nil.
	fusion  *fusion
	counted *types.Vector
	// summaries holds those that have not been copied to stats yet.
	summaries, refined []scan.Summary

	roundings []rounding
	cells     cells
	times     outputs
	visit     func(start int64, summary *scan.Summary)
	held      account
}

func (b builder) summaryScan(n *plan.SummaryScan) operator {
	s := &summaryScan{final: n.Final, seriesScan: b.seriesScan(n.Series), node: n}
	s.sets, s.refiner = []*statSet{{filters: []*bounds{s.bounds}, open: true}}, newRefiner(s.seriesScan)
	filters := []plan.Bounds{{}}
	if b.contest != nil && b.contest.scan == n && n.Value.Type != types.Text {
		s.contest = b.contest
	}
	if n.MergesDevices {
		s.fusion, b.fusion.scan = b.fusion, s
	}
	for _, stat := range n.Stats {
		if stat.Kind == plan.DevicesStat {
			s.counted = s.stats.add(stat.Column)
			continue
		}
		i := slices.IndexFunc(filters, func(other plan.Bounds) bool { return reflect.DeepEqual(other, stat.Filter) })
		if i < 0 {
			i, filters = len(filters), append(filters, stat.Filter)
			s.sets = append(s.sets, &statSet{filters: []*bounds{s.bounds, b.bounds(stat.Filter)}})
		}
		set := s.sets[i]
		set.need, set.kinds, set.vectors = set.need|needFor(stat.Kind), append(set.kinds, stat.Kind), append(set.vectors, s.stats.add(stat.Column))
	}
	for _, set := range s.sets {
		s.need |= set.need | set.judging()
	}
	if s.need == 0 {
		s.need = scan.NeedLast
	}
	if len(n.Roundings) > 0 {
		if len(s.sets) > 1 || n.Values != nil || s.bounds.hasCurves() {
			s.need |= scan.NeedEnds
		}
		s.roundings = plan.Map(n.Roundings, b.rounding)
		times := s.times.add(n.Time)
		s.visit = func(start int64, summary *scan.Summary) {
			times.Ints, s.summaries = append(times.Ints, max(start, s.cells.from)), append(s.summaries, *summary)
		}
	}
	return s
}

func (s *summaryScan) column(c plan.Column) *types.Vector {
	return sources{&s.stats, &s.times, s.seriesScan}.column(c)
}

func (s *summaryScan) run(next sink) error {
	if f, r := s.fusion, s.x.replica; f != nil {
		if f.draining {
			return f.pushCells(next)
		}
		all := r.devices
		defer func() { r.devices = all }()
		s.classes = f.classesOf(r)
		r.devices = s.classes.Devices
	}
	ok, err := s.begin(next)
	if !ok {
		return err
	}
	if err := s.settleStats(); err != nil {
		return err
	}
	s.clearRows()
	switch batch, merges := s.x.replica.batch.(scan.ClassBatch); {
	case merges && (s.node.MergesDevices || s.roundings != nil && len(s.devices) >= manyDevices):
		err = s.readMerged(batch)
	case s.roundings != nil:
		err = s.eachSeries(s.readSeries)
	default:
		err = s.readWhole()
	}
	if err != nil {
		return err
	}
	return s.flush()
}

// settleStats works out the filters and the buckets of a run.
func (s *summaryScan) settleStats() (err error) {
	for _, set := range s.sets[1:] {
		if set.open, err = set.filters[1].settle(); err != nil {
			return err
		}
	}
	for i := range s.roundings {
		r := &s.roundings[i]
		if r.values, err = r.operands.values(r.values[:0]); err != nil {
			return err
		}
	}
	if s.roundings != nil {
		s.cells = s.cellsFrom(s.bounds.window.From)
	}
	return nil
}

func (s *summaryScan) readWhole() error {
	for i := range s.sensors.n {
		sensor := s.sensors.at(i)
		holders := s.holdersOf(sensor)
		if len(holders) == 0 {
			continue
		}
		devices := holders
		if s.node.AnyDevice {
			devices = devices[:1]
		}
		found, err := s.readDevices(sensor, devices)
		if err == nil && found == 0 && len(devices) < len(holders) {
			_, err = s.readDevices(sensor, holders)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *summaryScan) readDevices(sensor int32, devices []int32) (found int, err error) {
	summaries := column.Resized(s.summaries, len(devices))
	s.summaries = summaries
	if err := s.x.replica.batch.Summarize(s.table, int(sensor), devices, s.bounds.window, s.need, summaries); err != nil {
		return 0, err
	}
	if s.needsExtremes(summaries) {
		return s.readDevices(sensor, devices)
	}
	if cutoff, known := s.contest.cutoff(); known && !s.refines() && areOrdinary(summaries) {
		s.dropBeaten(summaries, cutoff)
	}
	for found < len(summaries) && summaries[found].Count != 0 {
		found++
	}
	s.owners = append(s.owners, devices[:found]...)
	for position := found + 1; position < len(summaries); position++ {
		if summaries[position].Count != 0 {
			summaries[found], s.owners = summaries[position], append(s.owners, devices[position])
			found++
		}
	}
	return s.add(summaries[:found], sensor)
}

// dropBeaten empties the summaries that would come after a sort's cutoff.
func (s *summaryScan) dropBeaten(summaries []scan.Summary, cutoff types.Value) {
	keys, wanted := &s.sortKeys, scan.Window{From: math.MinInt64, To: math.MaxInt64}
	column.Truncate(keys)
	appendStat(keys, s.contest.stat, summaries)
	last := cutoff.Int()
	if cutoff.Kind() == types.KindFloat {
		last = rank(cutoff.Float())
	}
	for _, key := range keys.Floats {
		keys.Ints = append(keys.Ints, rank(key))
	}
	narrowTo(&wanted, s.contest.accepts(), last)
	for i, key := range keys.Ints {
		if key < wanted.From || key > wanted.To {
			summaries[i].Count = 0
		}
	}
}

func (s *summaryScan) readSeries(device, sensor int32) error {
	rest, batch := s.bounds.window, s.x.replica.batch
	if s.cells.from > rest.From || s.cells.until < rest.To {
		// The zone's offset changes, perhaps for ever, so keep to the times that have readings.
		s.one[0], s.summaries = device, column.Resized(s.summaries, 1)
		if err := batch.Summarize(s.table, int(sensor), s.one[:], rest, scan.NeedEnds, s.summaries); err != nil || s.summaries[0].Count == 0 {
			return err
		}
		rest = scan.Window{From: s.summaries[0].FirstTime, To: s.summaries[0].LastTime}
	}
	for s.summaries = s.summaries[:0]; rest.From <= rest.To; {
		s.enterCells(rest.From)
		part := scan.Window{From: rest.From, To: min(rest.To, s.cells.until)}
		if err := batch.SummarizeBuckets(s.table, int(sensor), device, part, s.cells.origin, s.cells.width, s.need, s.visit); err != nil {
			return err
		}
		rest.From = part.To + 1
	}
	if s.needsExtremes(s.summaries) {
		times := s.times.vectors[0]
		times.Ints = times.Ints[:len(times.Ints)-len(s.summaries)]
		return s.readSeries(device, sensor)
	}
	if err := s.x.charge(&s.held, summaryBytes*len(s.summaries)); err != nil {
		return err
	}
	s.owners = column.Extended(s.owners, len(s.owners)+len(s.summaries), device)
	_, err := s.add(s.summaries, sensor)
	return err
}

// refines reports whether some stats leave out readings that are in the scan's window.
func (s *summaryScan) refines() bool { return s.bounds.testsReadings() || len(s.sets) > 1 }

// add completes the rows whose owners were just added, and returns how many it keeps.
func (s *summaryScan) add(summaries []scan.Summary, sensor int32) (kept int, err error) {
	if s.refines() {
		kept, err = s.addRefined(summaries, sensor)
	} else {
		kept, err = len(summaries), s.sets[0].append(summaries, s.final)
	}
	if err != nil {
		return 0, err
	}
	return kept, s.finishRows(sensor)
}

// finishRows completes the rows whose stats were just added.
func (s *summaryScan) finishRows(sensor int32) (err error) {
	for _, v := range s.stats.vectors {
		if v.Kind == types.KindText && err == nil {
			err = s.decodeTexts(v, sensor)
		}
	}
	s.labelRows(sensor)
	if err != nil || len(s.owners) < batchRows && s.textBytes < batchTextBytes {
		return err
	}
	return s.flush()
}

func (s *summaryScan) addRefined(summaries []scan.Summary, sensor int32) (kept int, _ error) {
	first, starts := len(s.owners)-len(summaries), s.times.vectors
	for i, set := range s.sets {
		s.refined = s.refined[:0]
		unrefined, window := summaries, s.bounds.window
		if cut := set.cut(window); s.roundings == nil && cut != window && cut.From <= cut.To && len(summaries) > 0 {
			var err error
			if unrefined, err = s.refiner.summarize(set.checkedNeed()|set.judging(), sensor, s.owners[first:][:len(summaries)], cut); err != nil {
				return 0, err
			}
			window = cut
		}
		for position, summary := range unrefined {
			row := first + position
			if s.roundings != nil {
				window = scan.Window{From: summary.FirstTime, To: summary.LastTime}
			}
			if err := s.refiner.refine(&summary, set, s.owners[row], sensor, window); err != nil {
				return 0, err
			}
			if i == 0 && summary.Count == 0 {
				continue
			}
			to := len(s.refined)
			s.refined, summaries[to], s.owners[first+to] = append(s.refined, summary), summaries[position], s.owners[row]
			if s.roundings != nil {
				starts[0].Ints[first+to] = starts[0].Ints[row]
			}
		}
		summaries = summaries[:len(s.refined)]
		if err := set.append(s.refined, s.final); err != nil {
			return 0, err
		}
	}
	s.owners = s.owners[:first+len(summaries)]
	if s.roundings != nil {
		starts[0].Ints = starts[0].Ints[:len(s.owners)]
	}
	return len(summaries), nil
}

func appendStat(v *types.Vector, kind plan.StatKind, summaries []scan.Summary) {
	switch kind {
	case plan.CountStat:
		v.Ints = appendEach(v.Ints, summaries, func(s *scan.Summary) int64 { return s.Count })
	case plan.SumStat:
		v.Floats = appendEach(v.Floats, summaries, func(s *scan.Summary) float64 { return s.Sum })
	case plan.SpreadStat:
		v.Floats = appendEach(v.Floats, summaries, func(s *scan.Summary) float64 { return s.Spread })
	case plan.MinStat:
		v.Floats = appendEach(v.Floats, summaries, func(s *scan.Summary) float64 { return s.Min })
	case plan.MaxStat:
		v.Floats = appendEach(v.Floats, summaries, func(s *scan.Summary) float64 { return s.Max })
	case plan.FirstTimeStat:
		v.Ints = appendEach(v.Ints, summaries, func(s *scan.Summary) int64 { return s.FirstTime })
	case plan.LastTimeStat:
		v.Ints = appendEach(v.Ints, summaries, func(s *scan.Summary) int64 { return s.LastTime })
	case plan.FirstStat:
		v.Floats = appendEach(v.Floats, summaries, func(s *scan.Summary) float64 { return s.First })
	case plan.LastStat:
		v.Floats = appendEach(v.Floats, summaries, func(s *scan.Summary) float64 { return s.Last })
	}
}

func appendEach[T any](dst []T, summaries []scan.Summary, field func(*scan.Summary) T) []T {
	for i := range summaries {
		dst = append(dst, field(&summaries[i]))
	}
	return dst
}

func (s *summaryScan) flush() error {
	if len(s.owners) == 0 {
		return nil
	}
	s.key.fill(s.owners)
	if s.counted != nil {
		s.counted.Ints = column.Extended(s.counted.Ints, len(s.owners), 1)
	}
	r, err := s.take()
	if err == nil {
		err = s.next.push(r)
	}
	s.clearRows()
	return err
}

func (s *summaryScan) clearRows() {
	s.clear()
	s.stats.truncate()
	s.times.truncate()
}
