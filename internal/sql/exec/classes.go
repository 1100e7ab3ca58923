package exec

import (
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// Devices are of one class if the joins above a scan pair them with equal rows. A scan that merges
// devices returns each class's readings as those of its first device, so the joins need no more
// than to tell the classes apart.

// mostCells bounds the buckets times the classes of one read. Past it most would be empty.
const mostCells = 1 << 14

// classifier divides the current devices' classes by the rows that a join has stored for them.
type classifier struct {
	rows *column.Table
	// renumbered holds 1 + the new class of an old class and a distinct row, counted from 1, and
	// used lists where it is set.
	renumbered [scan.MaxBatchDevices * (scan.MaxBatchDevices + 1)]uint8
	used       []uint16
}

// number gives equal stored rows equal numbers. It returns none if a device has several rows, or
// if they have numerics or floats, which can be equal and yet look different.
func (c *classifier) number(j *join) []int32 {
	stored := j.stored.vectors
	if len(stored) == 0 || j.repeats || slices.ContainsFunc(stored, func(v *types.Vector) bool {
		return v.Kind.Layout() != types.LayoutInts && v.Kind.Layout() != types.LayoutStrings
	}) {
		return nil
	}
	if c.rows == nil {
		c.rows = column.NewTable(plan.Map(stored, func(v *types.Vector) types.Kind { return v.Kind })...)
	}
	c.rows.Reset()
	return c.rows.Add(stored, j.stored.n)
}

// classify needs the join to have been built.
func (c *classifier) classify(j *join) {
	replica, numbers := j.x.replica, j.distinct
	switch {
	case len(numbers) > 0:
	case !j.filtersLeft() && (j.repeats || len(j.stored.vectors) > 0 && j.rows > 0):
		for i, device := range replica.devices {
			replica.classes[device] = uint8(i)
		}
		return
	case j.needsMatch():
		return
	}
	for _, device := range replica.devices {
		pair := uint16(replica.classes[device]) * (scan.MaxBatchDevices + 1)
		if row := j.heads[device]; row != none && len(numbers) > 0 {
			pair += uint16(numbers[row]) + 1
		} else if row != none {
			pair++
		}
		if c.renumbered[pair] == 0 {
			c.used = append(c.used, pair)
			c.renumbered[pair] = uint8(len(c.used))
		}
		replica.classes[device] = c.renumbered[pair] - 1
	}
	for _, pair := range c.used {
		c.renumbered[pair] = 0
	}
	c.used = c.used[:0]
}

// merger is the part of a summaryScan that merges devices.
type merger struct {
	classes scan.Classes
	// firsts holds each class's first device.
	firsts []int32
}

// number lists the classes of some devices in the order of their first devices.
func (m *merger) number(devices []int32, classes *[scan.MaxBatchDevices]uint8) {
	var numbers [scan.MaxBatchDevices]uint8
	of := column.Resized(m.classes.Of, len(devices))
	m.firsts = m.firsts[:0]
	for i, device := range devices {
		number := &numbers[classes[device]]
		if *number == 0 {
			m.firsts = append(m.firsts, device)
			*number = uint8(len(m.firsts))
		}
		of[i] = *number - 1
	}
	m.classes = scan.Classes{Devices: devices, Of: of, Count: len(m.firsts)}
}

// readMerged reads the current devices a class at a time.
func (s *summaryScan) readMerged(batch scan.ClassBatch) error {
	s.merger.number(s.devices, &s.x.replica.classes)
	for i := range s.sensors.n {
		var err error
		if sensor := s.sensors.at(i); s.function == nil {
			err = s.readCells(batch, sensor, s.bounds.window, scan.Buckets{}, 1)
		} else {
			err = s.readMergedBuckets(batch, sensor)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *summaryScan) readMergedBuckets(batch scan.ClassBatch, sensor int32) error {
	window := s.bounds.window
	buckets, count := s.bucketsOf(window)
	if count == 0 {
		// The window may be open at one end, or far longer than the readings go.
		extent := batch.Extent(s.table, int(sensor))
		window = (scan.Window{From: max(window.From, extent.From), To: min(window.To, extent.To)})
		if window.From > window.To {
			return nil
		}
		buckets, count = s.bucketsOf(window)
	}
	if count > 0 {
		return s.readCells(batch, sensor, window, buckets, count)
	}
	for _, device := range s.devices {
		if err := s.readSeries(device, sensor); err != nil {
			return err
		}
	}
	return nil
}

// bucketsOf returns a window's buckets, and a count of 0 if they are uneven or too many.
func (s *summaryScan) bucketsOf(window scan.Window) (_ scan.Buckets, count int) {
	if window.From < s.cells.from || window.From > s.cells.until {
		s.cells = s.cellsFrom(window.From)
	}
	width := s.cells.width
	_, phase := types.FloorDivide(s.cells.origin, width)
	_, into := types.FloorDivide(window.From, width)
	_, into = types.FloorDivide(into-phase, width)
	start, ok := types.SubtractInts(window.From, into)
	last := uint64(window.To-start) / uint64(width)
	if !ok || window.To > s.cells.until || last >= uint64(mostCells/s.merger.classes.Count) {
		return scan.Buckets{}, 0
	}
	return scan.Buckets{Start: start, Width: width}, int(last) + 1
}

// readCells adds a row for each bucket of each class that has readings in it.
func (s *summaryScan) readCells(batch scan.ClassBatch, sensor int32, window scan.Window, buckets scan.Buckets, count int) error {
	firsts := s.merger.firsts
	s.summaries = column.Resized(s.summaries, count*len(firsts))
	cells, found := s.summaries, 0
	if err := batch.SummarizeClasses(s.table, int(sensor), s.merger.classes, window, buckets, s.need, cells); err != nil {
		return err
	}
	if s.needsExtremes(cells) {
		return s.readCells(batch, sensor, window, buckets, count)
	}
	for bucket := range count {
		for class, owner := range firsts {
			if cell := bucket*len(firsts) + class; cells[cell].Count != 0 {
				s.owners = append(s.owners, owner)
				if found < cell {
					cells[found] = cells[cell]
				}
				found++
			}
		}
		if s.function != nil {
			times := s.times.vectors[0]
			times.Ints = column.Extended(times.Ints, len(s.owners), max(buckets.Start+int64(bucket)*buckets.Width, s.cells.from))
		}
	}
	_, err := s.add(cells[:found], sensor)
	return err
}
