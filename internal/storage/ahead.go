package storage

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/chunks"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/writer"
	"shoal/internal/system/cpu"
	"shoal/internal/values/wire"
)

// A command can make rows that are thousands of times its own size, and a committed one must be
// applied. So once the store's unsaved rows pass their share of memory, a range writes its own to
// the disk ahead of its save, with the chains that they replace. The save drops those undo records.
// A start puts back any that it finds, so that the log is replayed on just what was saved.
// A range that has some is marked among the records, so that a rescue knows who is hit if they cannot be read.

// Unsaved rows may take unsavedPercent of the node's memory, up to maxUnsavedBytes.
const unsavedPercent, maxUnsavedBytes = 10, 512 << 20

// unsavedSteps is how finely that share is counted. A range with less than one step writes nothing ahead.
const unsavedSteps = 256

// rowsAhead is what a range has done about its rows since its last save.
type rowsAhead struct {
	// counted is the range's part of Store.unsavedBytes.
	counted int64
	// writes counts the times that rows went ahead. What was read of the disk before one lacks them.
	writes uint32
}

// limitRows keeps the unsaved rows within their share, and may wait for the disk. A reader that joins the
// disk with an older overlay must find the rows so far consistent, as it would after a save.
func (r *Range) limitRows() {
	s, size := r.store, int64(r.rows.Bytes())
	if size-r.ahead.counted < s.maxUnsaved/unsavedSteps {
		return
	}
	total := s.unsavedBytes.Add(size - r.ahead.counted)
	r.ahead.counted = size
	if total > s.maxUnsaved {
		r.writeAhead()
	}
}

// writeAhead leaves its errors to the store, which fails. The rows then stay in memory.
func (r *Range) writeAhead() {
	// The chains to put back are read from the disk, which must have the earlier saves.
	if r.store.writer.Submit(writer.UnsyncedJob())() != nil {
		return
	}
	j := writer.UnsyncedJob()
	layer := r.seal(j)
	r.ahead.writes++
	// What was published holds on to the layer.
	r.hiddenChanged = true
	if err := r.recordUndo(layer); err != nil {
		_ = r.store.db.Fail(err)
	}
	_ = r.store.writer.Submit(j)()
	// The log is no measure of these rows, and a start would undo and redo them all.
	if needsSave := r.store.options.NeedsSave; needsSave != nil {
		needsSave(r.id)
	}
}

// recordUndo writes the chains that the disk has under a layer's keys. They may be far larger than the
// layer, so they go in pieces. A piece whose rows never follow puts back what is there already.
func (r *Range) recordUndo(layer *rows.Layer) error {
	s := r.store
	if s.options.Volatile {
		return nil
	}
	var record []byte
	prefix, count := binary.BigEndian.AppendUint32(keyspace.RangeKey(keyspace.KindUndo, r.id), r.ahead.writes), uint32(0)
	flush := func() error {
		j := writer.UnsyncedJob()
		disk.Set(j.Batch, keyspace.RangeKey(keyspace.KindAhead, r.id), []byte{1})
		disk.Set(j.Batch, binary.BigEndian.AppendUint32(prefix, count), record)
		record, count = record[:0], count+1
		return s.writer.Submit(j)()
	}
	err := s.db.Iterate(nil, nil, func(stored *pebble.Iterator) error {
		var pacer cpu.Pacer
		return layer.Each(func(key string, _ []byte) error {
			pacer.Step()
			old, err := disk.Seek(stored, []byte(key))
			record = wire.AppendBytes(wire.AppendBytes(record, key), old)
			if err == nil && len(record) >= chunks.Bytes {
				err = flush()
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	return flush()
}

// keepAhead has j, which saves or ends the range, drop its undo records.
func (r *Range) keepAhead(j *writer.Job) {
	if r.ahead.writes > 0 {
		prefix := keyspace.RangeKey(keyspace.KindUndo, r.id)
		_ = j.Batch.DeleteRange(prefix, keyspace.PrefixEnd(prefix), nil) // As for set.
		disk.Remove(j.Batch, keyspace.RangeKey(keyspace.KindAhead, r.id))
		r.ahead.writes = 0
	}
}

// undoAhead takes back the rows that went ahead of a save which never came, newest first.
func (s *Store) undoAhead() error {
	err := s.db.Iterate([]byte{keyspace.KindUndo}, []byte{keyspace.KindUndo + 1}, func(records *pebble.Iterator) error {
		for valid := records.Last(); valid; valid = records.Prev() {
			record, err := records.ValueAndErr()
			batch, in := s.db.NewBatch(), wire.NewReader(record)
			for err == nil && in.Len() > 0 {
				_, err = storeChain(batch, in.Bytes(), in.Bytes(), 0, nil)
			}
			if err = errors.Join(err, in.Err()); err != nil {
				return errors.Join(err, batch.Close())
			}
			disk.Remove(batch, records.Key())
			if err := s.db.Commit(batch, pebble.NoSync); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.db.Each([]byte{keyspace.KindAhead}, []byte{keyspace.KindAhead + 1}, func(mark, _ []byte) error {
		batch := s.db.NewBatch()
		disk.Remove(batch, mark)
		return s.db.Commit(batch, pebble.NoSync)
	})
}
