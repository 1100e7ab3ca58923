package legacy

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/chunks"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/expiry"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/writer"
	"shoal/internal/values/wire"
)

// maxListed bounds the blocks that one want says its range has.
const maxListed = 16384

// Pull is a range's statemachine.History. It pulls only what a snapshot has left out, and leaves holes to Mend.
type Pull struct{ *History }

// Complete implements statemachine.History.
func (p Pull) Complete() bool { return p.complete.Load() || p.holed.Load() }

// Want implements statemachine.History.
func (p Pull) Want() []byte {
	if p.Complete() {
		return nil
	}
	return p.History.Want()
}

// Fill implements statemachine.History.
func (p Pull) Fill(piece []byte) error {
	if err := p.History.Fill(piece); !errors.Is(err, ErrHole) {
		return err
	}
	return nil
}

// Want describes the next missing piece, or returns nil. A want is a gap, the spans that the range has sealed, the key before which to stop (or none), and hashes of the keys to skip.
func (h *History) Want() []byte {
	h.mu.Lock()
	gaps := h.gaps
	h.mu.Unlock()
	if len(gaps) == 0 {
		return nil
	}
	want := h.owner.Contents().Sealed.Copy().Spans.Append(gaps[0].append(chunks.Start(nil)))
	stop, listed := h.listBlocks(gaps[0])
	return chunks.Finish(append(wire.AppendBytes(want, stop), listed...))
}

// listBlocks returns hashes of the first keys that the range has in a gap, and the key after them, if any.
func (h *History) listBlocks(g Gap) (stop, listed []byte) {
	s := h.store
	task := s.transfer()
	defer task.Pause()
	err := h.eachBlock(task, g, func(key []byte, _ *pebble.Iterator) (bool, error) {
		if len(listed) == 8*maxListed {
			stop = bytes.Clone(key)
			return false, nil
		}
		listed = wire.AppendFixed(listed, xxhash.Sum64(key))
		return true, nil
	})
	if err != nil {
		// Asking for everything is still right, and Fill will report a lasting failure.
		s.Options.Logger.Debug("cannot list a range's history", "range", h.id, "error", err)
		return nil, nil
	}
	return stop, listed
}

// Fill stores what Serve returned. After the last piece of a gap, it returns ErrHole if some blocks are missing still.
func (h *History) Fill(piece []byte) error {
	in, err := chunks.Open(piece)
	if err != nil {
		return err
	}
	j, task := writer.NewJob(nil), h.store.transfer()
	_ = task.Enter() // Nothing cancels it.
	defer task.Pause()
	j.Batch = h.store.Db.NewBatchWithSize(len(piece) + len(piece)/16)
	asked, next, expired := readGap(&in), bytes.Clone(in.Bytes()), expiry.Read(&in)
	var peer Gap
	peer.readLoss(&in)
	for in.Len() > 0 {
		key, value := in.Bytes(), in.Bytes()
		if len(key) < keyspace.BlockPrefixLength+keyspace.TimeLength || key[0] != keyspace.KindBlock {
			in.Fail()
		}
		disk.Set(j.Batch, key, value)
	}
	if err := in.Err(); err != nil {
		return err
	}
	task.Pause()
	h.store.raiseExpired(j, expired)
	h.noteUnmet(asked, next, peer)
	if len(next) > 0 {
		return h.advance(j, asked, next, nil)
	}
	// The gap stays open until all that was pulled is on disk, and has been checked.
	if err := h.advance(j, asked, []byte{keyspace.KindBlock + 1}, nil); err != nil {
		return err
	}
	asked.from = []byte{keyspace.KindBlock + 1}
	hole, err := h.findHole(task, asked)
	task.Pause()
	if err == nil {
		hole = h.withUnmet(hole)
		err = h.advance(writer.NewJob(nil), asked, nil, hole)
	}
	if err == nil && hole != nil {
		h.warnOf(hole)
		return ErrHole
	}
	return err
}

// noteUnmet is for a piece that is about to be stored, from a peer with the given hole.
func (h *History) noteUnmet(asked Gap, next []byte, peer Gap) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(peer.lost) == 0 && !peer.doubted || !h.wants(asked) {
		return
	}
	h.gaps = slices.Clone(h.gaps)
	g := &h.gaps[0]
	g.unmet = g.unmet.Union(g.stillLost(next, peer.lost, h.owner.Contents().Tables))
	g.unproven = g.unproven || g.doubted || peer.doubted && !g.hole
}

// withUnmet adds to the hole that an audit has found, if any, what the first gap's pull has left lost or in doubt.
func (h *History) withUnmet(found *Gap) *Gap {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.gaps) == 0 {
		return found
	}
	g := h.gaps[0]
	hole := Gap{span: g.span, appends: g.appends, since: math.MinInt64, hole: true, lost: g.unmet, doubted: g.unproven && h.mayHideHoles()}
	if len(hole.lost) == 0 && !hole.doubted {
		return found
	}
	if found != nil {
		hole = hole.joined(*found)
	}
	return &hole
}

// wants needs mu.
func (h *History) wants(asked Gap) bool {
	return len(h.gaps) > 0 && bytes.Equal(h.gaps[0].append(nil), asked.append(nil))
}

// advance writes j, and moves the first gap on to next. If that is empty it closes the gap, but for any hole.
func (h *History) advance(j *writer.Job, asked Gap, next []byte, hole *Gap) error {
	wait, err := h.queue(j, asked, next, hole)
	if err != nil {
		return err
	}
	return wait()
}

func (h *History) queue(j *writer.Job, asked Gap, next []byte, hole *Gap) (wait func() error, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ended {
		return nil, disk.ErrRetired
	}
	if !h.wants(asked) {
		return nil, errors.New("the piece of history is not the one that is wanted now")
	}
	j.Durable = len(next) == 0
	if j.Durable {
		if h.gaps = h.gaps[1:]; hole != nil {
			h.gaps = withHole(h.gaps, *hole)
		}
		h.save(j)
	} else {
		h.gaps = slices.Clone(h.gaps)
		h.gaps[0].from = next
	}
	return h.store.Writer.Submit(j), nil
}
