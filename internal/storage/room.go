package storage

import (
	"errors"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/keyspace"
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

// ReplacedBytes returns the size of the stored rows that some mutations change or delete. Applying those writes
// the rows again, for earlier snapshots, and once more for a table's log. Any goroutine may call it.
func (r *Range) ReplacedBytes(mutations []backend.Mutation) (bytes int64, _ error) {
	// rowBytes stands for a chain's stamps, and for the marker that has it pruned.
	const rowBytes = 48
	view, err := r.Open(Read{Span: r.span, Stamp: noStamp})
	if err != nil {
		return 0, err
	}
	defer view.Close()
	overlay := view.contents.rows.Overlay()
	stored, err := view.newIterator(nil)
	if err != nil {
		return 0, err
	}
	for i := 0; i < len(mutations) && err == nil; i++ {
		m := &mutations[i]
		group := view.contents.groups.Holding(m.Device)
		if m.Old == nil || group == nil {
			continue
		}
		key, size := keyspace.RowID{Table: m.Table, Device: m.Device, Key: m.RowKey}.DiskKey(group.Shelf), 0
		err = overlay.Scan(stored, key, append(slices.Clip(key), 0), func(_, chain []byte) bool {
			size = len(chain)
			return false
		})
		if size += rowBytes + 2*len(key); m.Logged {
			size *= 2
		}
		bytes += int64(size)
	}
	if err = errors.Join(err, stored.Close()); err != nil {
		return 0, r.store.db.ReadFailed(err)
	}
	return bytes, nil
}
