package legacy

import (
	"bytes"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/chunks"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/series"
	"shoal/internal/storage/writer"
	"shoal/internal/system/cpu"
	"shoal/internal/values/wire"
)

// eachBlock visits the keys of a gap's blocks, while visit returns true.
func (h *History) eachBlock(task *cpu.Task, g Gap, visit func(key []byte, at *pebble.Iterator) (bool, error)) error {
	return h.owner.WithBlocks(g.span, func(iterator *pebble.Iterator) error {
		var later []byte
		for valid := iterator.SeekGE(g.from); valid; {
			prefix := bytes.Clone(iterator.Key()[:keyspace.BlockPrefixLength])
			start, end := keyspace.Bounds(prefix, g.span)
			if bytes.Compare(start, g.from) < 0 {
				start = g.from
			}
			wanted := keyspace.BlockPartition(prefix) >= keyspace.PartitionOf(g.since)
			for valid = iterator.SeekGE(start); wanted && valid && bytes.Compare(iterator.Key(), end) < 0; {
				_ = task.Yield() // Nothing cancels it.
				if key := iterator.Key(); keyspace.BlockTime(key) < g.since {
					later = keyspace.AppendTime(append(later[:0], key[:len(key)-keyspace.TimeLength]...), g.since)
					valid = iterator.SeekGE(later)
					continue
				}
				more, err := visit(iterator.Key(), iterator)
				if !more {
					return err
				}
				valid = iterator.Next()
			}
			valid = valid && iterator.SeekGE(keyspace.PrefixEnd(prefix))
		}
		return nil
	})
}

// Serve implements statemachine.History. A piece is the gap that was asked for, the key at which to go on (or none), the times
// below which the peer's blocks have expired, the keys that it has lost, whether it has a doubted hole, a false flag, and then keys and blocks.
func (h *History) Serve(want []byte) ([]byte, error) {
	in, err := chunks.Open(want)
	if err != nil {
		return nil, err
	}
	task, g, peerSealed, stop := h.store.transfer(), readGap(&in), &sealed.State{Spans: keyspace.ReadRuns(&in)}, in.Bytes()
	// Keys only stop being lost, so those from before the blocks are read are enough.
	own := h.lastGap()
	if !(Pull{h}).Complete() {
		return nil, scan.ErrHistoryMissing
	}
	_ = task.Enter() // Nothing cancels it.
	defer task.Pause()
	skip := make(map[uint64]bool, in.Len()/8)
	for in.Len() > 0 {
		skip[in.Fixed()] = true
	}
	if err := errors.Join(in.Err(), h.prepare(task, g)); err != nil {
		return nil, err
	}
	var next []byte
	blocks := make([]byte, 0, chunks.Bytes+chunks.Bytes/16)
	err = h.eachBlock(task, g, func(key []byte, at *pebble.Iterator) (bool, error) {
		if len(blocks) >= chunks.Bytes || len(stop) > 0 && bytes.Compare(key, stop) >= 0 {
			next = bytes.Clone(key)
			return false, nil
		}
		value, err := at.ValueAndErr()
		if len(skip) == 0 || !skip[xxhash.Sum64(key)] {
			blocks = wire.AppendBytes(wire.AppendBytes(blocks, key), value)
		}
		return err == nil, err
	})
	if err != nil {
		return nil, err
	}
	// Sealed blocks are deleted, so the peer must first apply that seal.
	for _, own := range h.owner.SealedSince(g.span) {
		if !peerSealed.Covers(own) {
			return nil, scan.ErrHistoryMissing
		}
	}
	piece := h.store.Expired.Load().Append(wire.AppendBytes(g.append(chunks.Start(nil)), next))
	return chunks.Finish(append(own.appendLoss(piece), blocks...)), nil
}

// prepare makes sure that the disk has every block that a gap needs. Replicas fold at
// different moments, so some that the peer has archived may still be in memory here.
func (h *History) prepare(task *cpu.Task, g Gap) error {
	contents := h.owner.Contents()
	if contents.Appends < g.appends || !h.span.Covers(g.span) {
		return scan.ErrHistoryMissing
	}
	if h.flushed.Load() >= g.appends {
		return h.store.Db.Err()
	}
	archive := &Archiver{Store: h.store}
	// A cut does not hold back the blocks that the peer's source had archived before it.
	leaving := contents.flush(archive, archive, &sealed.State{Spans: contents.Sealed.Copy().Spans}, func() {
		// A flush may wait for the writer, which may wait for this core.
		task.Pause()
		archive.Flush()
		_ = task.Yield() // Nothing cancels it.
	})
	task.Pause()
	if err := errors.Join(h.store.Writer.Submit(writer.NewJob(nil))(), h.store.awaitArchived(leaving)); err != nil {
		return err
	}
	h.flushed.Store(contents.Appends)
	return nil
}

// awaitArchived waits until the disk has the blocks that some snapshots count as archived. A command
// shows a fold at once, but hands its blocks to the writer only when it ends.
func (s *Store) awaitArchived(snapshots []series.Snapshot) error {
	for _, snapshot := range snapshots {
		for snapshot.Leaving() && s.Db.Err() == nil {
			select {
			case <-s.Closing:
				return disk.ErrRetired
			case <-time.After(time.Millisecond):
			}
		}
	}
	return s.Db.Err()
}
