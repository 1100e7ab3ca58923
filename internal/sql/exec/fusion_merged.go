package exec

import (
	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// This file is the part of a summaryScan that reads a class of devices at a time. What the fusion does not take
// is returned for each batch, as the readings of each class's first device.

// mostCells bounds the buckets times the classes of one read. Past it most would be empty.
const mostCells = 1 << 14

// manyDevices are quicker to read into buckets together, from the index by time, than one by one.
const manyDevices = 16

func (s *summaryScan) readMerged(batch scan.ClassBatch) error {
	if s.classes == nil {
		s.classes = new(batchClasses)
	}
	all := s.classes
	for i := range s.sensors.n {
		sensor := s.sensors.at(i)
		devices := s.holdersOf(sensor)
		switch {
		case len(devices) == 0:
			continue
		case i > 0 && !s.mayBeSparse():
		case s.fusion != nil:
			s.classes = s.fusion.narrow(all, devices)
		default:
			s.classes.Devices = devices
			s.classes.setApart()
		}
		window, buckets, count := s.gridOf(batch, sensor)
		var err error
		switch {
		case count > 0:
			err = s.readCells(batch, sensor, window, buckets, count)
		case s.hasFewGrids(window):
			for rest := window; rest.From <= rest.To && err == nil; rest.From = window.To + 1 {
				window, buckets, count = s.firstGrid(rest)
				err = s.readCells(batch, sensor, window, buckets, count)
			}
		default:
			for k := 0; k < len(devices) && err == nil; k++ {
				err = s.readSeries(devices[k], sensor)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// firstGrid returns the start of a window, as far as its buckets are even, with bucketsOf that.
func (s *summaryScan) firstGrid(window scan.Window) (_ scan.Window, buckets scan.Buckets, count int) {
	s.enterCells(window.From)
	window.To = min(window.To, s.cells.until)
	buckets, count = s.bucketsOf(window)
	return window, buckets, count
}

// hasFewGrids reports whether a window is a few parts with even buckets, as between changes of the clocks.
func (s *summaryScan) hasFewGrids(rest scan.Window) bool {
	const mostGrids = 16
	for i := 0; i < mostGrids && rest.From <= rest.To; i++ {
		part, _, count := s.firstGrid(rest)
		if count == 0 {
			return false
		}
		rest.From = part.To + 1
	}
	return rest.From > rest.To
}

// extents is a scan.ClassBatch or a scan.Line.
type extents interface {
	Extent(table catalog.TableID, sensor int) scan.Window
}

// gridOf returns a window that has all the readings of the scan's, with its buckets. Their count is 0 if that
// is empty, or if they are uneven or too many.
func (s *summaryScan) gridOf(devices extents, sensor int32) (window scan.Window, buckets scan.Buckets, count int) {
	if window = s.bounds.window; s.roundings == nil {
		return window, buckets, 1
	}
	if buckets, count = s.bucketsOf(window); count == 0 {
		// The window may be open at one end, or far longer than the readings go.
		extent := devices.Extent(s.table, int(sensor))
		if window = (scan.Window{From: max(window.From, extent.From), To: min(window.To, extent.To)}); window.From <= window.To {
			buckets, count = s.bucketsOf(window)
		}
	}
	return window, buckets, count
}

// bucketsOf returns a window's buckets, and a count of 0 if they are uneven or too many.
func (s *summaryScan) bucketsOf(window scan.Window) (_ scan.Buckets, count int) {
	s.enterCells(window.From)
	width := s.cells.width
	start, ok := types.SubtractInts(window.From, s.cells.into(window.From))
	last := uint64(window.To-start) / uint64(width)
	if !ok || window.To > s.cells.until || last >= uint64(mostCells/s.classes.Count) {
		return scan.Buckets{}, 0
	}
	return scan.Buckets{Start: start, Width: width}, int(last) + 1
}

// readCells adds a row for each bucket of each class that has readings in it.
func (s *summaryScan) readCells(batch scan.ClassBatch, sensor int32, window scan.Window, buckets scan.Buckets, count int) error {
	firsts, classes := s.classes.firsts, s.classes.Classes
	if s.counted != nil {
		s.present = column.Resized(s.present, len(firsts))
		classes.Present = s.present
	}
	if err := s.refiner.share(s.sets, sensor, classes.Devices, window, buckets); err != nil {
		return err
	}
	for _, set := range s.sets {
		set.cells = column.Resized(set.cells, count*len(firsts))
		var err error
		if s.refines() {
			err = s.refiner.refineCells(batch, set, sensor, classes, window, buckets)
		} else {
			err = batch.SummarizeClasses(s.table, int(sensor), classes, window, buckets, s.need, set.cells)
		}
		if err != nil {
			return err
		}
		classes.Present = nil
	}
	cells := s.sets[0].cells
	if err := s.x.charge(&s.held, summaryBytes*len(cells)*len(s.sets)); err != nil {
		return err
	}
	if taken, err := s.fusion.take(sensor, buckets); taken || err != nil {
		return err
	}
	if !s.refines() && s.needsExtremes(cells) {
		return s.readCells(batch, sensor, window, buckets, count)
	}
	s.kept = s.kept[:0]
	for bucket := range count {
		for class, owner := range firsts {
			if cell := bucket*len(firsts) + class; cells[cell].Count != 0 {
				if s.counted != nil {
					s.counted.Ints = append(s.counted.Ints, s.present[class])
				}
				s.owners, s.kept = append(s.owners, owner), append(s.kept, int32(cell))
			}
		}
		if s.roundings != nil {
			times := s.times.vectors[0]
			times.Ints = column.Extended(times.Ints, len(s.owners), max(buckets.Start+int64(bucket)*buckets.Width, s.cells.from))
		}
		if len(s.owners) >= batchRows || bucket == count-1 {
			if err := s.appendKept(s.final); err != nil {
				return err
			}
			if err := s.finishRows(sensor); err != nil {
				return err
			}
		}
	}
	return nil
}

// appendKept gives the stats a row for each of the cells in s.kept, and empties that. It overwrites earlier cells.
func (s *summaryScan) appendKept(final bool) error {
	kept := s.kept
	s.kept = s.kept[:0]
	for i := 0; i < len(s.sets) && len(kept) > 0; i++ {
		cells := s.sets[i].cells
		found := cells[kept[0] : kept[len(kept)-1]+1]
		if len(found) > len(kept) {
			found = column.Gathered(found, cells, kept)
		}
		if err := s.sets[i].append(found, final); err != nil {
			return err
		}
	}
	return nil
}
