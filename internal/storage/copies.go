package storage

import (
	"time"

	"shoal/internal/storage/command"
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
func (a *appender) findCopies(s correctedSensor, after int64) {
	if a.envelope.Guard.Arrived == 0 || s.Deleted <= a.envelope.Guard.After {
		return
	}
	for _, at := range a.runs.Times {
		_, barred := s.Barred.Covering(at)
		if !barred || at <= after {
			continue
		}
		if had, known := a.hadReading(s, at); had || !known {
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

// needsDeletedTimes reports whether a sensor whose readings are all deleted must stay in memory, since its clock was fast.
// Without their times, the readings of its mended clock would pass for copies. through is a stamp that has passed.
func needsDeletedTimes(newest int64, deleted, through topology.Stamp) bool {
	const sentWithin = 15 * time.Second
	return time.Since(time.UnixMicro(newest)) < sentWithin && through < deleted+command.DeletedFor
}
