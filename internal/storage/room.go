package storage

import (
	"shoal/internal/contract/scan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// Cramped reports whether a compaction has lately found no room.
func (s *Store) Cramped() bool { return s.db.Cramped() }

// OwedBytes is about the room that the rows which are only in memory will take, in Pebble's log and then in a table.
func (s *Store) OwedBytes() int64 {
	return 2 * (s.unsavedBytes.Load() + s.writer.QueuedBytes())
}

// RowsWithin returns the front of a span whose rows of a table take about some bytes of disk, and what they
// take. That has at least one device. Any goroutine may call it.
func (r *Range) RowsWithin(table catalog.TableID, span keys.Span, most int64) (front keys.Span, bytes int64, _ error) {
	view, err := r.Open(Read{Span: span, Stamp: noStamp})
	if err != nil {
		return span, 0, err
	}
	defer view.Close()
	front = span
	err = view.Batches(func(visited scan.Batch) error {
		b := visited.(*batch)
		for names, step := b.Devices(), len(b.Devices()); len(names) > 0 && front == span; {
			size, err := r.store.db.Usage(b.group.DeviceRows(table, names[0], names[step-1]))
			switch over := bytes+int64(size) > most; {
			case err != nil:
				return err
			case over && step > 1:
				step = 1
			case over && bytes > 0:
				front.End = b.group.Line.Device(names[0])
			default:
				names, bytes = names[step:], bytes+int64(size)
			}
		}
		return nil
	})
	return front, bytes, err
}
