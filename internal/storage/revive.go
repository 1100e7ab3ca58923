package storage

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/chunks"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/expiry"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/series"
	"shoal/internal/storage/writer"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

var _ statemachine.Revivable = (*Range)(nil)

// Revive implements statemachine.Revivable. A range that lacks blocks loses all its rollups: they
// may cover readings that never came, and a reader takes neighbouring ones to have nothing between them.
func (r *Range) Revive(parts []statemachine.Part, done func(error)) []statemachine.Range {
	s, j := r.store, writer.NewJob(done)
	r.beginChange()
	defer r.endChange()
	lacking := !r.history.Complete()
	r.retire(j)
	if lacking {
		for _, e := range r.groups {
			e.ForgetRollups()
		}
	}
	ranges, rest, from := make([]statemachine.Range, len(parts)), r.groups, r.span.Start
	for i, part := range parts {
		if from < part.Span.Start {
			r.giveUp(j, keys.Span{Start: from, End: part.Span.Start})
			_, rest = rest.Cut(part.Span.Start, &r.appender.writer)
		}
		var groups group.Index
		groups, rest = rest.Cut(part.Span.End, &r.appender.writer)
		revived := s.newRange(part.ID, part.Span, r.header, groups)
		revived.inherit(r)
		revived.history.begin(j, nil, false)
		j.Fills = append(j.Fills, func(batch *pebble.Batch) error { return s.deleteStrayBlocks(batch, part.Span, groups, lacking) })
		revived.capture(j, part.State)
		ranges[i], from = revived, part.Span.End
	}
	if from < r.span.End {
		r.giveUp(j, keys.Span{Start: from, End: r.span.End})
	}
	// The search for stray blocks must see those that are queued.
	queued := writer.NewJob(func(error) {})
	queued.Barrier = true
	s.writer.Add(queued)
	s.writer.Add(j)
	return ranges
}

// giveUp has j delete the rows and blocks of some keys of a retired range.
func (r *Range) giveUp(j *writer.Job, span keys.Span) {
	s := r.store
	s.pins.revoke(span)
	for _, used := range r.shelves {
		j.Sweep(func() error { return s.deleteRows(used, span) })
	}
	j.Sweep(func() error { return s.db.DeleteRuns([]byte{keyspace.KindBlock}, keyspace.BlockPrefixLength, span) })
}

// eachColumn visits the published columns, each with its phase.
func (r *Range) eachColumn(visit func(target, uint8, *series.Column)) {
	for _, e := range r.published.Load().groups {
		l := e.Layout.Load()
		for _, t := range l.Tables() {
			for i, column := range t.Columns {
				visit(target{e.Line, l, t.ID, t.Sensors[i]}, e.Line.Phase(t.Sensors[i]), column)
			}
		}
	}
}

// deleteStrayBlocks deletes a span's blocks and rollups that end after what its groups have archived,
// and with allRollups the other rollups too.
func (s *Store) deleteStrayBlocks(batch *pebble.Batch, span keys.Span, groups group.Index, allRollups bool) error {
	return s.db.EachRun([]byte{keyspace.KindBlock}, keyspace.BlockPrefixLength, span, func(at *pebble.Iterator, from, end []byte) error {
		table := blockTable(from)
		if allRollups && table == keyspace.RollupTable(table) {
			return batch.DeleteRange(from, end, nil)
		}
		for at.Valid() && bytes.Compare(at.Key(), end) < 0 {
			sensor := bytes.Clone(at.Key()[:len(at.Key())-keyspace.TimeLength])
			stray, next := sensor, keyspace.PrefixEnd(sensor)
			if archived, found := lastArchived(groups, table&^keyspace.RollupTable(0), sensor[keyspace.BlockPrefixLength:]); found {
				stray = append(keyspace.AppendTime(slices.Clip(sensor), archived), 0)
			}
			for at.SeekGE(stray); at.Valid() && bytes.Compare(at.Key(), next) < 0; at.Next() {
				disk.Remove(batch, at.Key())
			}
		}
		return at.Error()
	})
}

func blockTable(key []byte) catalog.TableID { return catalog.TableID(binary.BigEndian.Uint32(key[1:])) }

// lastArchived returns the end of the newest block that a sensor has archived. name is its device and sensor as in a block's key.
func lastArchived(x group.Index, table catalog.TableID, name []byte) (last int64, found bool) {
	device := keys.Key(name[:keyspace.DeviceLength(string(name))])
	in := wire.NewReader(name[len(device):])
	g := x.Holding(device)
	if g == nil {
		return 0, false
	}
	l := g.Layout.Load()
	t := l.Table(table)
	if t == nil {
		return 0, false
	}
	sensor, found := slices.BinarySearch(t.Sensors, string(in.Bytes()))
	if !found {
		return 0, false
	}
	position, _ := slices.BinarySearch(l.Names, string(group.OwnName(g.Line, device)))
	return t.Columns[sensor].Snapshot().Archived(l.Slots[position])
}

// LacksSince implements statemachine.Revivable.
func (r *Range) LacksSince() int64 {
	r.history.mu.Lock()
	defer r.history.mu.Unlock()
	since := int64(nothingMissed)
	for _, g := range r.history.gaps {
		since = min(since, g.since)
	}
	return since
}

// eagerArchiver archives every block that has ended.
type eagerArchiver struct{ *archiver }

func (eagerArchiver) KeepsRecent() bool { return false }

// Salvage implements statemachine.Revivable. A piece is the sender's expiry list, and then keys and blocks.
func (r *Range) Salvage(since int64, from []byte) (piece, next []byte, err error) {
	s := r.store
	if from == nil {
		// The replica that asks is ahead, and has archived blocks that are still in memory here.
		var w series.Writer
		archive := &archiver{store: s}
		r.eachColumn(func(t target, phase uint8, column *series.Column) {
			archive.target = t
			w.Flush(column.Snapshot(), phase, eagerArchiver{archive})
			archive.flush()
		})
		if err := s.writer.Submit(writer.NewJob(nil))(); err != nil {
			return nil, nil, err
		}
	}
	task := s.transfer(true)
	defer task.Pause()
	var blocks []byte
	err = r.history.eachBlock(task, gap{span: r.span, since: since, from: from}, func(key []byte, at *pebble.Iterator) (bool, error) {
		if len(blocks) >= chunks.Bytes {
			next = bytes.Clone(key)
			return false, nil
		}
		value, err := at.ValueAndErr()
		blocks = wire.AppendBytes(wire.AppendBytes(blocks, key), value)
		return err == nil, err
	})
	return chunks.Finish(append(s.expired.Load().Append(chunks.Start(nil)), blocks...)), next, err
}

// AddSalvaged implements statemachine.Revivable.
func (r *Range) AddSalvaged(piece []byte) error {
	in, err := chunks.Open(piece)
	if err != nil {
		return err
	}
	j, expired := writer.NewJob(nil), expiry.Read(&in)
	for in.Len() > 0 {
		key, value := in.Bytes(), in.Bytes()
		if len(key) < keyspace.BlockPrefixLength+keyspace.TimeLength || key[0] != keyspace.KindBlock {
			return wire.ErrMalformed
		}
		if from, end := keyspace.Bounds(key[:keyspace.BlockPrefixLength], r.span); bytes.Compare(key, from) >= 0 && bytes.Compare(key, end) < 0 {
			disk.Set(j.Batch, key, value)
		}
	}
	if err := in.Err(); err != nil {
		return err
	}
	r.store.raiseExpired(j, expired)
	return r.store.writer.Submit(j)()
}
