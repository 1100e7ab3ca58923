package legacy

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/chunks"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/expiry"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/writer"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// DeleteStrayBlocks deletes a span's blocks and rollups that end after what its groups have archived,
// and with allRollups the other rollups too.
func (s *Store) DeleteStrayBlocks(batch *pebble.Batch, span keys.Span, groups group.Index, allRollups bool) error {
	return s.Db.EachRun([]byte{keyspace.KindBlock}, keyspace.BlockPrefixLength, span, func(at *pebble.Iterator, from, end []byte) error {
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

// LacksSince is as in statemachine.Revivable.
func (h *History) LacksSince() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	since := int64(nothingMissed)
	for _, g := range h.gaps {
		since = min(since, g.since)
	}
	return since
}

// eagerArchiver archives every block that has ended.
type eagerArchiver struct{ *Archiver }

func (eagerArchiver) KeepsRecent() bool { return false }

// Salvage is as in statemachine.Revivable. A piece is the sender's expiry list, and then keys and blocks.
func (h *History) Salvage(since int64, from []byte) (piece, next []byte, err error) {
	s := h.store
	if from == nil {
		// The replica that asks is ahead, and has archived blocks that are still in memory here.
		archive := &Archiver{Store: s}
		h.owner.Contents().flush(archive, eagerArchiver{archive}, nil, archive.Flush)
		if err := s.Writer.Submit(writer.NewJob(nil))(); err != nil {
			return nil, nil, err
		}
	}
	task := s.Options.CPU.Start(context.Background(), "")
	defer task.Pause()
	var blocks []byte
	err = h.eachBlock(task, Gap{span: h.span, since: since, from: from}, func(key []byte, at *pebble.Iterator) (bool, error) {
		if len(blocks) >= chunks.Bytes {
			next = bytes.Clone(key)
			return false, nil
		}
		value, err := at.ValueAndErr()
		blocks = wire.AppendBytes(wire.AppendBytes(blocks, key), value)
		return err == nil, err
	})
	return chunks.Finish(append(s.Expired.Load().Append(chunks.Start(nil)), blocks...)), next, err
}

// AddSalvaged is as in statemachine.Revivable.
func (h *History) AddSalvaged(piece []byte) error {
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
		if from, end := keyspace.Bounds(key[:keyspace.BlockPrefixLength], h.span); bytes.Compare(key, from) >= 0 && bytes.Compare(key, end) < 0 {
			disk.Set(j.Batch, key, value)
		}
	}
	if err := in.Err(); err != nil {
		return err
	}
	h.store.raiseExpired(j, expired)
	return h.store.Writer.Submit(j)()
}
