package exec

import (
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/storage/tally"
	"shoal/internal/values/types"
)

// fusion makes one loop of a scan that merges devices, the joins by device above it, and the adding up.
//
// For each batch, the joins only say which devices are alike, and the scan adds their summaries to cells that stand
// for the whole line. No row is made. When the line ends, the operators run once more, to drain the cells: each class
// then poses as a device, and each join's right side is its distinct rows. So any filter or expression among them sees
// a row for each class of the line. A batch that does not fit is left to the operators.
type fusion struct {
	x     *execution
	scan  *summaryScan
	joins []*join
	// draining is set during that last run. entered says that the joins' lines have the current batch's rows.
	draining, entered bool

	// classes numbers the line's. A key is a position in sensors, and then one in each join's line, or none.
	classes *column.Table
	sensors []string
	keys    []*types.Vector
	// cells has a row of width for each class, which are the buckets from grid.Start on. None starts before from.
	cells tally.Table
	need  scan.Need
	grid  scan.Buckets
	from  int64
	width int
	// devices counts those of each class that have readings, if the scan asks.
	devices []int64
	held    account
}

const (
	// mostFusedCells bounds a line's cells, and mostFusedSensors its sensor names.
	mostFusedCells, mostFusedSensors = 1 << 15, 64
	// No line's summaries that are below ordinarySum add up to an overflow.
	ordinarySum = 1e100
)

// reset forgets the line.
func (f *fusion) reset() {
	if f.classes == nil {
		for range len(f.joins) + 1 {
			f.keys = append(f.keys, newVector(types.Int8))
		}
		f.classes = tableOf(f.keys)
	}
	f.classes.Reset()
	clear(f.sensors)
	f.sensors, f.devices, f.width, f.draining = f.sensors[:0], f.devices[:0], 0, false
	for _, j := range f.joins {
		if c := j.devices.classifier; c.line != nil {
			c.line.Reset()
		}
	}
}

// areOrdinary reports whether some summaries can be added with no check for an overflow.
func areOrdinary(summaries []scan.Summary) bool {
	total := 0.0
	for i := range summaries {
		if s := &summaries[i]; s.Count != 0 {
			total += math.Abs(s.Sum) + s.Spread
		}
	}
	return total < ordinarySum
}

// fit finds some of the batch's buckets among the line's, and returns the position of the first.
func (f *fusion) fit(buckets scan.Buckets, count int) (first int, fits bool) {
	from := f.scan.cells.from
	if f.width == 0 {
		f.need, f.grid, f.from, f.width = f.scan.need, buckets, from, count
		f.cells.Reset(0, f.need)
		if window := f.scan.bounds.window; buckets.Width > 0 && uint64(window.To-buckets.Start)/uint64(buckets.Width) >= uint64(count) {
			// The readings of other batches may go on a little longer.
			f.width += 2
		}
	}
	if buckets.Width != f.grid.Width || from != f.from || buckets.Start < f.grid.Start {
		return 0, false
	}
	steps, phase := uint64(buckets.Start-f.grid.Start), uint64(0)
	if buckets.Width > 0 {
		steps, phase = steps/uint64(buckets.Width), steps%uint64(buckets.Width)
	}
	return int(steps), phase == 0 && steps < uint64(f.width) && int(steps)+count <= f.width
}

// lineClasses returns the line's class for each of the batch's, or nil if the batch does not fit.
func (f *fusion) lineClasses(sensor int32, buckets scan.Buckets, count int, summaries []scan.Summary) (classes []int32, first int, _ error) {
	if f == nil || f.x.replica.apart || !areOrdinary(summaries) {
		return nil, 0, nil
	}
	firsts, name := f.scan.classes.firsts, f.scan.names.vectors[0].Strings[sensor]
	first, fits := f.fit(buckets, count)
	position := slices.Index(f.sensors, name)
	if !fits || (f.classes.Len()+len(firsts))*f.width > mostFusedCells || position < 0 && len(f.sensors) == mostFusedSensors {
		return nil, 0, nil
	}
	if position < 0 {
		position, f.sensors = len(f.sensors), append(f.sensors, name)
	}
	f.keys[0].Ints = column.Extended(f.keys[0].Ints[:0], len(firsts), int64(position))
	for i, j := range f.joins {
		c := j.devices.classifier
		if !f.entered {
			if err := c.enterLine(j); err != nil {
				return nil, 0, err
			}
		}
		rows := column.Resized(f.keys[i+1].Ints, len(firsts))
		for class, device := range firsts {
			rows[class] = int64(c.inLine[c.rows.of[device]])
		}
		f.keys[i+1].Ints = rows
	}
	f.entered, classes = true, f.classes.Add(f.keys, len(firsts))
	f.cells.Extend(f.classes.Len()*f.width, f.need)
	const cellBytes = 160
	return classes, first, f.x.charge(&f.held, f.classes.Footprint()+cellBytes*f.classes.Len()*f.width)
}

// takeCells adds the summaries of each bucket and class of the batch, or reports that it cannot. f may be nil.
func (f *fusion) takeCells(sensor int32, buckets scan.Buckets, cells []scan.Summary) (taken bool, _ error) {
	if f == nil {
		return false, nil
	}
	count := len(cells) / f.scan.classes.Count
	classes, first, err := f.lineClasses(sensor, buckets, count, cells)
	for own, class := range classes {
		for bucket := range count {
			f.cells.AddSummary(int(class)*f.width+first+bucket, &cells[bucket*len(classes)+own])
		}
	}
	return classes != nil, err
}

// takeDevices is takeCells for a summary of each device, which it also counts.
func (f *fusion) takeDevices(sensor int32, summaries []scan.Summary) (taken bool, _ error) {
	classes, _, err := f.lineClasses(sensor, scan.Buckets{}, 1, summaries)
	if classes == nil {
		return false, err
	}
	f.devices = column.Extended(f.devices, f.classes.Len(), 0)
	for i, own := range f.scan.classes.Of {
		if s := &summaries[i]; s.Count != 0 {
			f.cells.AddSummary(int(classes[own]), s)
			f.devices[classes[own]]++
		}
	}
	return true, err
}

// enterLine adds the batch's distinct rows to the line's.
func (c *classifier) enterLine(j *join) error {
	c.inLine = append(c.inLine[:0], none)
	if len(c.rows.distinct) == 0 || c.rows.count == 0 {
		c.inLine = append(c.inLine, 0)
		return nil
	}
	if c.line == nil {
		c.line = tableOf(j.stored.vectors)
	}
	c.keys = c.keys[:0]
	for i := range c.rows.distinct {
		c.keys = append(c.keys, &c.rows.distinct[i])
	}
	c.inLine = append(c.inLine, c.line.Add(c.keys, c.rows.count)...)
	return j.x.charge(&c.held, 2*c.line.Footprint())
}

// drain pushes the line's rows through the operators, and forgets the line.
func (f *fusion) drain(operators operator, next sink) error {
	if f == nil || f.classes.Len() == 0 {
		return nil
	}
	for i, j := range f.joins {
		j.storeLine(f.classes.Keys[i+1].Ints)
	}
	f.draining = true
	err := operators.run(next)
	f.reset()
	return err
}

// storeLine makes the right side the line's distinct rows, of which it is given the one for each class.
func (j *join) storeLine(rows []int64) {
	j.stored.reset()
	j.stored.n = int(truth(len(j.stored.vectors) == 0))
	if line := j.devices.classifier.line; line != nil {
		for i, v := range j.stored.vectors {
			column.Append(v, &line.Keys[i], nil)
		}
		j.stored.n = line.Len()
	}
	j.stored.appendNulls(1)
	j.own = chains{rows: j.stored.n, heads: narrow(j.own.heads, rows), links: column.Extended(j.own.links[:0], j.stored.n, none)}
	j.chains = j.own
}

// pushCells is the scan's run while the line is drained.
func (f *fusion) pushCells(next sink) error {
	s := f.scan
	s.next, s.summaries = next, column.Resized(s.summaries, f.classes.Len()*f.width)
	f.cells.Summaries(s.summaries)
	s.clearRows()
	found := s.summaries[:0]
	for class, sensor := range f.classes.Keys[0].Ints {
		for bucket, cell := range s.summaries[class*f.width:][:f.width] {
			if cell.Count == 0 {
				continue
			}
			found, s.owners = append(found, cell), append(s.owners, int32(class))
			if s.function != nil {
				times := s.times.vectors[0]
				times.Ints = append(times.Ints, max(f.grid.Start+int64(bucket)*f.grid.Width, f.from))
			}
			if s.counted != nil {
				s.counted.Ints = append(s.counted.Ints, f.devices[class])
			}
		}
		if s.sensor != nil {
			s.sensor.Strings = column.Extended(s.sensor.Strings, len(s.owners), f.sensors[sensor])
		}
		if len(found) >= batchRows || class == f.classes.Len()-1 {
			if err := s.sets[0].append(found, false); err != nil {
				return err
			}
			if err := s.flush(); err != nil {
				return err
			}
			found = found[:0]
		}
	}
	return nil
}
