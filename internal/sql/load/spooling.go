package load

import (
	"cmp"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/spool"
	"shoal/internal/system/cpu"
	"shoal/internal/values/sqlstate"
)

// streams reports whether the statement's readings are saved through a stream.
func (l *Loader) streams() bool { return l.Backfills || l.spool != nil }

func (l *Loader) openStream() backend.ReadingStream {
	options := backend.WriteOptions{By: l.By, Since: l.Snapshot.Stamp, Charge: l.chargeDevice, OnlyStatuses: l.OnlyStatuses}
	if l.Backfills {
		return l.Writer.BackfillReadings(options)
	}
	return l.Writer.StreamReadings(options)
}

func (l *Loader) yield() error { return cpu.Yield(l.ctx) }

// endBatch makes way for the next one. Any of its devices may come again, so it is not saved yet.
func (l *Loader) endBatch() (err error) {
	if a := l.aside; a != nil {
		// A batch must be one run, since only what a run has of a device is sure to be sorted together.
		l.aside = nil
		defer a.spool.Close()
		if err := l.readBack(a); err != nil {
			return err
		}
	}
	if l.spool == nil {
		// Each batch of a stream waits for a turn of its own.
		l.turn.Leave()
		if l.spool, err = l.Spools.Open(); err != nil {
			return err
		}
	}
	if err := l.Statement.Charge(spool.RunBytes); err != nil {
		return err
	}
	err = l.spool.Add(l.batch, l.yield)
	clear(l.batch)
	l.batch = l.batch[:0]
	return err
}

// saveSpooled saves the readings by device, one batch while the next is being read. It leaves the last in l.batch.
func (l *Loader) saveSpooled() error {
	err := l.endBatch()
	l.batchText = 0
	if err != nil {
		return err
	}
	for segments, err := range l.spool.Devices() {
		if err == nil {
			err = l.saveDevice(segments)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// saveDevice keeps a device's readings in one batch, unless they are too many to appear together anyway.
func (l *Loader) saveDevice(segments []spool.Segment) (err error) {
	count, size := 0, 0
	for _, segment := range segments {
		count, size = count+segment.Readings, size+segment.Bytes
	}
	whole := count <= backend.AtomicReadings
	switch {
	case !whole:
	case size <= batchTextBytes:
		err = l.makeRoom(count, size)
	case l.Backfills, l.Overwrites && l.Table.StoresLate:
		err = l.makeLongBatch(size)
	default:
		return l.saveTogether(segments, count)
	}
	for i := 0; i < len(segments) && err == nil; i++ {
		before := len(l.batch)
		if !whole {
			err = l.makeRoom(segments[i].Readings, segments[i].Bytes)
		}
		if err == nil {
			l.batch, err = segments[i].AppendTo(l.batch)
			l.batchText += segments[i].Bytes
		}
		if err == nil && len(l.batch)/readingsPerYield != before/readingsPerYield {
			err = cpu.Yield(l.ctx)
		}
	}
	return err
}

// makeRoom starts a new batch if this one cannot take some readings.
func (l *Loader) makeRoom(count, size int) error {
	if len(l.batch) == 0 || len(l.batch)+count <= l.batchLength && l.batchText+size <= batchTextBytes {
		return nil
	}
	l.batchText = 0
	return l.startSaving()
}

// makeLongBatch gets the memory for a batch of one device's long texts, and lets go of all others. A backfill
// checks a sensor's readings against each other, so it must have them all at once.
func (l *Loader) makeLongBatch(size int) error {
	if err := cmp.Or(l.makeRoom(0, size), l.awaitSaved()); err != nil {
		return err
	}
	clear(l.saving[:cap(l.saving)])
	clear(l.batch[:cap(l.batch)])
	return l.chargeDevice(size)
}

// chargeDevice gets the memory to hold one device's readings at once.
func (l *Loader) chargeDevice(size int) error {
	more := max(size-l.chargedText, 0)
	l.chargedText += more
	err := l.Statement.Charge(more)
	if err == nil {
		return nil
	}
	refusal := *sqlstate.From(err)
	refusal.Hint = "A backfill, a correction or a write of late readings holds all of one device's texts at once. Send them in several statements."
	return &refusal
}

// saveTogether saves a device whose readings are few, and yet too large for a batch.
func (l *Loader) saveTogether(segments []spool.Segment, count int) error {
	if err := l.awaitSaved(); err != nil {
		return err
	}
	l.Statement.Pause()
	var result batchResult
	result.rejections, result.err = l.stream.WriteTogether(l.ctx, spool.InOrder(segments, batchTextBytes))
	return l.count(count, result)
}

// JoinTransaction leaves the readings to the commit, for a statement that has turned out not to be its transaction's last.
func (l *Loader) JoinTransaction() error {
	if l.spool != nil {
		if err := l.unspool(); err != nil {
			return err
		}
	}
	for _, reading := range l.batch {
		l.Statement.AddReading(reading, l.Snapshot.Stamp)
	}
	l.batch = l.batch[:0]
	return nil
}

// unspool moves the spooled readings to the transaction. They come by device, and are numbered in the order of their lines.
func (l *Loader) unspool() error {
	file := l.spool
	l.spool = nil
	defer file.Close()
	var readings []backend.Reading
	// Each of places has a reading's line in its upper half, and its position in the transaction in the lower.
	var places []uint64
	first := len(l.Statement.Readings())
	for segments, err := range file.Devices() {
		for i := 0; i < len(segments) && err == nil; i++ {
			if err = cmp.Or(l.Statement.Charge(segments[i].Bytes+readingBytes*segments[i].Readings), l.yield()); err != nil {
				break
			}
			readings, err = segments[i].AppendTo(readings[:0])
			for _, reading := range readings {
				places = cpu.Append(places, uint64(reading.Line)<<32|uint64(first+len(places)))
				l.Statement.AddReading(reading, l.Snapshot.Stamp)
			}
		}
		if err != nil {
			return err
		}
	}
	slices.Sort(places)
	all := l.Statement.Readings()
	for rank, place := range places {
		all[uint32(place)].Line = int32(first + rank + 1)
	}
	return nil
}
