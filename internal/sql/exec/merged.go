package exec

import (
	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/values/types"
)

// This file is the part of a summaryScan that reads a class of devices at a time. What the fusion does not take
// is returned for each batch, as the readings of each class's first device.

// mostCells bounds the buckets times the classes of one read. Past it most would be empty.
const mostCells = 1 << 14

func (s *summaryScan) readMerged(batch scan.ClassBatch) error {
	s.classes.number(s.devices, s.x.replica)
	for i := range s.sensors.n {
		var err error
		switch sensor := s.sensors.at(i); {
		case s.counted != nil:
			err = s.readCounted(sensor)
		case s.function == nil:
			err = s.readCells(batch, sensor, s.bounds.window, scan.Buckets{}, 1)
		default:
			err = s.readMergedBuckets(batch, sensor)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readCounted is for a scan that must know how many devices of each class have readings.
func (s *summaryScan) readCounted(sensor int32) error {
	s.summaries = column.Resized(s.summaries, len(s.devices))
	if err := s.x.replica.batch.Summarize(s.table, int(sensor), s.devices, s.bounds.window, s.need, s.summaries); err != nil {
		return err
	}
	if taken, err := s.fusion.takeDevices(sensor, s.summaries); taken || err != nil {
		return err
	}
	_, err := s.readDevices(sensor, s.devices)
	return err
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
	if !ok || window.To > s.cells.until || last >= uint64(mostCells/s.classes.Count) {
		return scan.Buckets{}, 0
	}
	return scan.Buckets{Start: start, Width: width}, int(last) + 1
}

// readCells adds a row for each bucket of each class that has readings in it.
func (s *summaryScan) readCells(batch scan.ClassBatch, sensor int32, window scan.Window, buckets scan.Buckets, count int) error {
	firsts := s.classes.firsts
	s.summaries = column.Resized(s.summaries, count*len(firsts))
	cells, found := s.summaries, 0
	if err := batch.SummarizeClasses(s.table, int(sensor), s.classes.Classes, window, buckets, s.need, cells); err != nil {
		return err
	}
	if taken, err := s.fusion.takeCells(sensor, buckets, cells); taken || err != nil {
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
