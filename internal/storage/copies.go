package storage

import (
	"time"

	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// A request that sets no deadline may have been held up on its way, while its sender sent it again and its readings were deleted.
// Most of those are late. This file keeps out the others, which no reading that is left follows.

// readingID names a reading of the current Write.
type readingID struct {
	device keys.Key
	table  catalog.TableID
	sensor string
	time   int64
}

func (a *appender) idOf(s correctedSensor, time int64) readingID {
	return readingID{keys.Key(a.runs.Device), s.table, s.name, time}
}

// findCopies lists those of the current run's readings after a time that may be copies of deleted ones.
func (a *appender) findCopies(s correctedSensor, stamp topology.Stamp, after int64) {
	arrived := a.envelope.Guard.Arrived
	if arrived == 0 || s.Deleted <= a.envelope.Guard.After {
		return
	}
	deletedAt := arrived - int64(stamp-s.Deleted)*time.Millisecond.Microseconds()
	for _, at := range a.runs.Times {
		stretch, barred := s.Barred.Covering(at)
		if !barred || at <= after {
			continue
		}
		// Where only the stretch is known, a sensor whose clock was fast must be able to go on.
		if had, known := a.hadReading(s, at); had || !known && (at <= deletedAt || at == stretch.From || at == stretch.To) {
			if a.copies == nil {
				a.copies = map[readingID]bool{}
			}
			a.copies[a.idOf(s, at)] = true
		}
	}
}

// hadReading reports whether a sensor has had a reading at a time, deleted or not, if the memory of every replica can tell.
func (a *appender) hadReading(s correctedSensor, at int64) (had, known bool) {
	if !a.r.sealed.Holds(keys.Key(a.runs.Device)) {
		return false, false
	}
	slot, known := a.group.Current().Slots[a.device], true
	for layer, tombstones := range s.Layers {
		switch column := a.findLayer(s, layer); {
		case len(tombstones) > 0 && tombstones[0].Stamp == 0 && at <= tombstones[0].To:
			// A Reclaim has taken that part.
			known = false
		case column == nil:
		case column.IsSealed(slot, at):
			known = false
		case column.MayHave(slot, []int64{at}):
			return true, true
		}
	}
	return false, known
}

// isCopy reports whether findCopies has listed one of the current run's readings.
func (a *appender) isCopy(s correctedSensor, time int64) bool {
	return len(a.copies) > 0 && a.copies[a.idOf(s, time)]
}
