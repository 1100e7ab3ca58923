package segment

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sort"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/values/keys"
)

// sheet has a run's readings in some times: each device's summaries of the middle, and the readings themselves in the grain at either end
// that windows cut. Dashboards' windows slide with the clock, so one sheet serves them all until they reach the next grain. It is immutable.
type sheet struct {
	// The table is nil if the ends have too many readings.
	*table
	// ends[endStarts[d]:endStarts[d+1]] are device d's. endStarts is nil if there are none.
	ends      readings
	endStarts []int32
}

func (s *sheet) bytes() int64 {
	if s.table == nil {
		return 0
	}
	return s.table.bytes() + 16*int64(len(s.ends.times)) + 4*int64(len(s.endStarts))
}

// A grain has up to about grainReadings of each device. Their widths are round, since so are the ends of many windows.
const grainReadings, mostEndReadings = 16, 1 << 16

var grains = [...]int64{second / 100, second / 10, second, 5 * second, 15 * second, minute, 5 * minute, 15 * minute, hour}

// sheetTimes says which sheet serves a window of a run, given its top table and a typical member.
func sheetTimes(r *run, top *table, window scan.Window, typical Member) (all, middle scan.Window) {
	period := float64(r.window.To-r.window.From) * float64(len(top.devices)) / float64(top.readings)
	grain := grains[max(sort.Search(len(grains), func(i int) bool { return float64(grains[i]) > grainReadings*period }), 1)-1]
	all, middle = r.window, r.window
	if window.From > all.From {
		all.From, middle.From = floorDiv(window.From, grain)*grain, floorDiv(window.From+grain-1, grain)*grain
	}
	if window.To < all.To {
		all.To, middle.To = floorDiv(window.To+grain, grain)*grain-1, floorDiv(window.To+1, grain)*grain-1
	} else if last := floorDiv(all.To, grain)*grain - grain - 1; typical.Window.To < all.To && typical.Window.To >= last {
		// Callers may have the last few readings of each device from elsewhere.
		d, found := slices.BinarySearch(top.devices, typical.Device)
		if found && len(top.of(d)) > 0 && top.rows[top.starts[d+1]-1].LastTime > typical.Window.To {
			middle.To = last
		}
	}
	return all, middle
}

// Sheets sums up one window of each of many neighbouring devices, a run at a time. It belongs to one goroutine.
type Sheets struct {
	// Onward says that the devices after these in their line will be read next.
	Onward bool

	// only is that of the queries that make sheets.
	only scan.Need
	runs []sheetRun
	// reached has for each member the time up to which it has been read, and from which it is left to a Reader.
	reached []scan.Window
	rest    []Member
	reader  Reader
	ends    readings
	// foreseen has the last run of each segment for which the disk has been told of a sheet.
	foreseen map[ID]*run
	helpers  sheetHelpers
}

// sheetRun is a run of a part.
type sheetRun struct {
	part *Part
	// runs starts with it, and goes on with the sensor's others.
	runs []run
	sheet
}

// Release lets go of what the last reads have loaded.
func (s *Sheets) Release() {
	s.helpers.stop()
	clear(s.foreseen)
}

// Read sets out[i] to the summary of what it can of member i's window. The members must rise, and their windows start with the given one and end no later.
// It returns what remains to be read of them, which comes after that and is valid until the next call, and whether it had to make a sheet.
func (s *Sheets) Read(files Files, sensor string, parts []Part, members []Member, window scan.Window, need scan.Need, out []scan.Summary) (rest []Member, made bool, err error) {
	defer func() { clear(s.runs) }()
	// Queries that need about the same share their sheets.
	switch clear(out); {
	case need&^(scan.NeedCount|scan.NeedSum) == 0:
		s.only = scan.NeedCount | scan.NeedSum
	case need&^cellFields == 0:
		s.only = cellFields
	default:
		s.only = 0
	}
	if made, err = s.load(files, sensor, parts, members, window); err != nil {
		return nil, false, err
	}
	s.reached = resize(s.reached, len(members))
	for i := range s.reached {
		s.reached[i] = scan.Window{From: math.MinInt64, To: math.MaxInt64}
	}
	for i := range s.runs {
		s.addRun(&s.runs[i], members, need, out)
	}
	s.rest = s.rest[:0]
	for i, m := range members {
		switch reached := s.reached[i]; {
		case reached.To == math.MaxInt64:
		case reached.To <= reached.From:
			out[i], s.rest = scan.Summary{}, append(s.rest, m)
		default:
			s.rest = append(s.rest, Member{Device: m.Device, Window: intersect(m.Window, scan.Window{From: reached.To, To: math.MaxInt64})})
		}
	}
	return s.rest, made, nil
}

// load lists the runs, oldest first, with their sheets.
func (s *Sheets) load(files Files, sensor string, parts []Part, members []Member, window scan.Window) (made bool, _ error) {
	span := keys.Span{Start: members[0].Device, End: members[len(members)-1].Device.Next()}
	// listPart appends a part's runs with their top tables.
	listPart := func(dst []sheetRun, files Files, p *Part) ([]sheetRun, error) {
		x, err := files.index(p.Ref)
		if err != nil {
			return dst, err
		}
		own := p.Span.Intersect(span)
		for runs := x.from(sensor, own.Start); len(runs) > 0 && runs[0].first < own.End && err == nil; runs = runs[1:] {
			if r := (sheetRun{part: p, runs: runs}); overlap(runs[0].window, window) {
				r.table, err = files.topTable(p.Ref, &runs[0], s.Onward)
				dst = append(dst, r)
			}
		}
		return dst, err
	}
	s.runs = s.runs[:0]
	var uncached []*Part
	var refs []Ref
	for i := range parts {
		if runs, err := listPart(s.runs, files.cachedOnly(), &parts[i]); err == nil {
			s.runs = runs
		} else {
			uncached, refs = append(uncached, &parts[i]), append(refs, parts[i].Ref)
		}
	}
	loaded := make([][]sheetRun, len(uncached))
	err := files.sideBySide(refs, func(files Files, i int) (err error) {
		loaded[i], err = listPart(nil, files, uncached[i])
		return err
	})
	s.runs = append(s.runs, slices.Concat(loaded...)...)
	slices.SortFunc(s.runs, func(a, b sheetRun) int { return cmp.Compare(a.runs[0].window.From, b.runs[0].window.From) })
	for i := 0; i < len(s.runs) && err == nil; i++ {
		var isNew bool
		isNew, err = s.cut(files, sensor, &s.runs[i], members, window)
		made = made || isNew
	}
	return made, err
}

// cut replaces a run's top table, which is the sheet of all its times, with that of a window.
func (s *Sheets) cut(files Files, sensor string, r *sheetRun, members []Member, window scan.Window) (made bool, _ error) {
	own := &r.runs[0]
	if own.window.From < -farthest || own.window.To > farthest {
		r.sheet = sheet{}
		return false, nil
	}
	inRun := members[sort.Search(len(members)-1, func(i int) bool { return members[i].Device >= own.first }):]
	all, middle := sheetTimes(own, r.table, window, inRun[0])
	if middle == own.window {
		return false, nil
	}
	key := cacheKey{r.part.ID, own.chunks.offset, sheetSize - int64(s.only), [4]int64{all.From, middle.From, middle.To, all.To}}
	cut, err := cached(files, key, func() (*sheet, error) {
		made = true
		if next := s.foresee(files, r, all, middle); window.From > own.window.From || window.To < own.window.To {
			s.helpers.start(files, sensor, *r.part, next, window, s.only)
		}
		return s.make(files, sensor, r, all, middle)
	})
	if err == nil {
		r.sheet = *cut
	}
	return made, err
}

var errDenseEnds = errors.New("the ends of a sheet have too many readings")

func (s *Sheets) make(files Files, sensor string, r *sheetRun, all, middle scan.Window) (*sheet, error) {
	s.reader.Reset(files, sensor, []Part{{r.part.Ref, keys.Span{Start: keys.Min, End: keys.Max}, everyTime}}, true)
	defer s.reader.Release()
	n := len(r.devices)
	made := &sheet{table: &table{devices: r.devices, starts: make([]int32, n+1), rows: make([]row, 0, n), borrows: true}, endStarts: make([]int32, n+1)}
	s.ends.times, s.ends.values = s.ends.times[:0], s.ends.values[:0]
	for d, device := range r.devices {
		var own row
		s.reader.Seek(Query{Device: device, Window: all, Summaries: true, Only: s.only})
		s.reader.query.summarized = middle
		if err := s.takePieces(middle, &own.Summary); errors.Is(err, errDenseEnds) {
			return new(sheet), nil
		} else if err != nil {
			return nil, err
		}
		if own.Count > 0 {
			made.rows = append(made.rows, own)
		}
		made.starts[d+1], made.endStarts[d+1] = int32(len(made.rows)), int32(len(s.ends.times))
	}
	made.ends = readings{slices.Clone(s.ends.times), slices.Clone(s.ends.values)}
	return made, nil
}

// takePieces sums up those of the reader's query that lie in the middle, and adds the others to the ends.
func (s *Sheets) takePieces(middle scan.Window, sum *scan.Summary) error {
	for len(s.ends.times) <= mostEndReadings {
		piece, err := s.reader.Next()
		if piece.Done() {
			return err
		}
		if piece.Summary != nil {
			block.Merge(sum, piece.Summary, ^scan.Need(0))
		}
		for i := range piece.Cells {
			block.Merge(sum, &piece.Cells[i], ^scan.Need(0))
		}
		times, values := piece.Times, piece.Values
		i, j := positionsOf(times, middle)
		if i < j {
			block.AddReadings(sum, times[i:j], values[i:j], ^scan.Need(0))
		}
		s.ends.times, s.ends.values = append(append(s.ends.times, times[:i]...), times[j:]...), append(append(s.ends.values, values[:i]...), values[j:]...)
	}
	return errDenseEnds
}

// positionsOf returns those between which some times lie in a window. They are equal if that is empty.
func positionsOf(times []int64, w scan.Window) (first, end int) {
	first, _ = slices.BinarySearch(times, w.From)
	if end = len(times); first < end && times[end-1] > w.To {
		end, _ = slices.BinarySearch(times, w.To+1)
	}
	return first, max(first, end)
}

// foresee has the disk start on what a run's sheet needs, and on the same of the next runs if they will be read too.
// It returns those next runs, unless it has done so before.
func (s *Sheets) foresee(files Files, r *sheetRun, all, middle scan.Window) (ahead []run) {
	const mostRuns = 16
	runs := r.runs[:1]
	if s.Onward {
		runs = r.runs[:min(len(r.runs), mostRuns)]
	}
	for i := range runs {
		next := &runs[i]
		if last := s.foreseen[r.part.ID]; last != nil && compareRuns(*next, *last) <= 0 && next.sensor == last.sensor {
			continue
		}
		if !sameLine(next.first, runs[0].first) {
			break
		}
		if first, end := next.leavesIn(all); first < end {
			start := next.leaves[first].table.offset
			files.prefetch(r.part.Ref, extent{start, next.leaves[end-1].table.end() - start})
			if all.From > runs[0].window.From && (all.From < middle.From || all.From%hour != 0) {
				files.prefetch(r.part.Ref, next.leaves[first].chunks)
			}
			if middle.To < runs[0].window.To && (all.To > middle.To || (all.To+1)%hour != 0) {
				files.prefetch(r.part.Ref, next.leaves[end-1].chunks)
			}
		}
		if s.foreseen == nil {
			s.foreseen = map[ID]*run{}
		}
		if s.foreseen[r.part.ID] = next; i > 0 && next.sensor == runs[0].sensor {
			ahead = append(ahead, *next)
		}
	}
	return ahead
}

// addRun adds a run's readings of each member, unless some are not wanted or may repeat another run's.
func (s *Sheets) addRun(r *sheetRun, members []Member, need scan.Need, out []scan.Summary) {
	own := &r.runs[0]
	position := func(device keys.Key) int {
		return sort.Search(len(members), func(i int) bool { return members[i].Device >= device })
	}
	m, end := position(max(r.part.Span.Start, own.first)), position(min(r.part.Span.End, own.last.Next()))
	if r.table == nil {
		for ; m < end; m++ {
			s.reached[m].To = min(s.reached[m].To, own.window.From)
		}
		return
	}
	for d := 0; m < end && d < len(r.devices); {
		switch order := cmp.Compare(r.devices[d], members[m].Device); {
		case order < 0:
			d++
		case order > 0:
			m++
		default:
			r.addDevice(d, members[m].Window, need, &s.reached[m], &out[m])
			d, m = d+1, m+1
		}
	}
}

func (s *sheet) addDevice(d int, window scan.Window, need scan.Need, reached *scan.Window, sum *scan.Summary) {
	rows, extent := s.of(d), noTimes
	var times []int64
	var values []float64
	if s.endStarts != nil {
		times, values = s.ends.times[s.endStarts[d]:s.endStarts[d+1]], s.ends.values[s.endStarts[d]:s.endStarts[d+1]]
		if i, j := positionsOf(times, window); i < j {
			extent = scan.Window{From: times[i], To: times[j-1]}
			times, values = times[i:j], values[i:j]
		} else {
			times = nil
		}
	}
	before := len(times)
	if len(rows) > 0 {
		widen(&extent, rows[0].FirstTime, rows[len(rows)-1].LastTime)
		if before > 0 && times[before-1] > rows[0].FirstTime {
			before, _ = slices.BinarySearch(times, rows[0].FirstTime)
		}
	}
	if extent.From > extent.To {
		return
	}
	if extent.From <= reached.From || extent.To > window.To || extent.To >= reached.To {
		reached.To = min(reached.To, extent.From)
		return
	}
	if reached.From = extent.To; before > 0 {
		block.AddReadings(sum, times[:before], values[:before], need)
	}
	for i := range rows {
		block.Merge(sum, &rows[i].Summary, need)
	}
	if before < len(times) {
		block.AddReadings(sum, times[before:], values[before:], need)
	}
}
