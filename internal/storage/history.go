package storage

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/chunks"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/expiry"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/series"
	"shoal/internal/storage/writer"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// maxListed bounds the blocks that one want says its range has.
const maxListed = 16384

// gap is a span whose archived blocks a range may lack.
type gap struct {
	span keys.Span
	// appends is that of the snapshot that left the gap. A peer needs as many.
	appends uint64
	// since is a time before which the range lacks no block's end.
	since int64
	// from is the key of the next block to ask for. After a restart it is nil again.
	from []byte
	// hole says that the range has pulled these blocks, or should have had them, and is known to lack some.
	hole bool
	// lost holds the keys of a hole that a damaged disk may have lost. unmet holds those before from that
	// the peers had lost too, which are the next hole's.
	lost, unmet keyspace.Runs
	// doubted says that a hole may have blocks which are not among lost, and which the audit may not see. unproven says
	// that some blocks before from came from a peer which could not settle that, so the next hole is doubted.
	doubted, unproven bool
	// excused says that a majority has found nothing in a doubted hole, so the range answers as if it had none. unexcused says
	// that some blocks before from came from a peer whose doubt was not, so the next hole is excused only if this one is.
	excused, unexcused bool
}

// history is a range's statemachine.History. Replicas archive the same blocks under the same
// keys, so a range asks for a run of keys and names those in it that it has.
type history struct {
	owner    *Range
	complete atomic.Bool
	// holed says that the only gap is a hole.
	holed atomic.Bool
	// damaged says that the hole has lost keys.
	damaged atomic.Bool
	// settled, once no voter can fill the hole, covers all that the range lacks.
	settled atomic.Pointer[gap]
	// refilled says that blocks have come since the last purge began.
	refilled atomic.Bool
	// flushed is a count of appends whose old blocks have all gone to the archive.
	flushed atomic.Uint64

	// mu is held while a change to gaps is queued for the writer.
	mu    sync.Mutex
	gaps  []gap
	ended bool
}

// History implements statemachine.Range.
func (r *Range) History() statemachine.History { return &r.history }

// begin gives a new range its share of some gaps, and has j save them. If wasComplete is
// false, the blocks that closed earlier gaps may not be durable before j is.
func (h *history) begin(j *writer.Job, gaps []gap, wasComplete bool) {
	var holes []gap
	for _, g := range gaps {
		switch g.span = g.span.Intersect(h.owner.span); {
		case g.span.Empty():
		case g.hole:
			g.from, g.unmet, g.unproven, g.unexcused = nil, nil, false, false
			holes = withHole(holes, g)
		default:
			h.gaps = append(h.gaps, g)
		}
	}
	h.gaps = append(h.gaps, holes...)
	h.complete.Store(wasComplete)
	h.save(j)
}

// end stops the range from taking more history, and returns its gaps.
func (h *history) end(j *writer.Job) []gap {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ended = true
	disk.Remove(j.Batch, keyspace.RangeKey(keyspace.KindMissing, h.owner.id))
	disk.Remove(j.Batch, keyspace.RangeKey(keyspace.KindHole, h.owner.id))
	return h.gaps
}

func (h *history) save(j *writer.Job) {
	for _, kind := range gapKinds {
		var record []byte
		for _, g := range h.gaps {
			if g.hole == (kind == keyspace.KindHole) {
				record = g.appendRecord(record)
			}
		}
		if key := keyspace.RangeKey(kind, h.owner.id); record == nil {
			disk.Remove(j.Batch, key)
		} else {
			disk.Set(j.Batch, key, record)
		}
	}
	gaps := h.gaps
	j.OnWritten = append(j.OnWritten, func() { h.show(gaps) })
}

// gapKinds are those of the keys that hold a range's gaps, in the order in which they are pulled.
var gapKinds = [...]byte{keyspace.KindMissing, keyspace.KindHole}

// show tells readers of gaps that are on disk.
func (h *history) show(gaps []gap) {
	h.complete.Store(len(gaps) == 0 || gaps[0].excused)
	h.settled.Store(nil)
	h.damaged.Store(len(gaps) > 0 && len(gaps[len(gaps)-1].lost) > 0)
	h.holed.Store(len(gaps) > 0 && gaps[0].hole)
}

func (h *history) load() error {
	for _, kind := range gapKinds {
		gaps, err := readGaps(h.owner.store.db, kind, h.owner.id)
		if err != nil {
			return err
		}
		h.gaps = append(h.gaps, gaps...)
	}
	h.show(h.gaps)
	return nil
}

func readGaps(db *disk.DB, kind byte, id topology.RangeID) (gaps []gap, _ error) {
	record, err := db.Lookup(keyspace.RangeKey(kind, id))
	in := wire.NewReader(record)
	for in.Len() > 0 {
		g := readExtent(&in)
		if g.hole = kind == keyspace.KindHole; g.hole {
			g.readLoss(&in)
		}
		gaps = append(gaps, g)
	}
	return gaps, errors.Join(err, in.Err())
}

func (h *history) Complete() bool { return h.complete.Load() }

// A want is a gap, the spans that the range has sealed, the key before which to stop (or none), and hashes of the keys to skip.
func (h *history) Want() []byte {
	h.mu.Lock()
	gaps := h.gaps
	h.mu.Unlock()
	if len(gaps) == 0 {
		return nil
	}
	want := h.owner.Sealed().Copy().Spans.Append(gaps[0].append(chunks.Start(nil)))
	stop, listed := h.listBlocks(gaps[0])
	return chunks.Finish(append(wire.AppendBytes(want, stop), listed...))
}

// listBlocks returns hashes of the first keys that the range has in a gap, and the key after them, if any.
func (h *history) listBlocks(g gap) (stop, listed []byte) {
	s := h.owner.store
	task := s.transfer(false)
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
		s.options.Logger.Debug("cannot list a range's history", "range", h.owner.id, "error", err)
		return nil, nil
	}
	return stop, listed
}

// appendExtent appends all but from.
func (g gap) appendExtent(dst []byte) []byte {
	return wire.AppendInt(wire.AppendUint(keys.AppendSpan(dst, g.span), g.appends), g.since)
}

// appendRecord appends what is saved of a gap.
func (g gap) appendRecord(dst []byte) []byte {
	if dst = g.appendExtent(dst); !g.hole {
		return dst
	}
	return g.appendLoss(dst)
}

// appendLoss appends what a hole is known or feared to lack.
func (g gap) appendLoss(dst []byte) []byte {
	return wire.AppendBool(wire.AppendBool(g.lost.Append(dst), g.doubted), g.excused)
}

func (g *gap) readLoss(in *wire.Reader) {
	g.lost, g.doubted, g.excused = keyspace.ReadRuns(in), in.Bool(), in.Bool()
}

func readExtent(in *wire.Reader) gap {
	return gap{span: keys.ReadSpan(in), appends: in.Uint(), since: in.Int()}
}

func (g gap) append(dst []byte) []byte { return wire.AppendBytes(g.appendExtent(dst), g.from) }

func readGap(in *wire.Reader) gap {
	g := readExtent(in)
	g.from = in.Bytes()
	return g
}

// eachBlock visits the keys of a gap's blocks, while visit returns true.
func (h *history) eachBlock(task *cpu.Task, g gap, visit func(key []byte, at *pebble.Iterator) (bool, error)) error {
	s, p := h.owner.store, diskPin(g.span)
	if err := s.pins.add(p, h.owner); err != nil {
		return err
	}
	defer s.pins.remove(p)
	from := g.from
	if len(from) == 0 {
		from = []byte{keyspace.KindBlock}
	}
	err := s.db.Iterate(from, []byte{keyspace.KindBlock + 1}, func(iterator *pebble.Iterator) error {
		if p.lost(nil) {
			return ErrRetired
		}
		var later []byte
		for valid := iterator.First(); valid; {
			prefix := bytes.Clone(iterator.Key()[:keyspace.BlockPrefixLength])
			start, end := keyspace.Bounds(prefix, g.span)
			wanted := keyspace.BlockPartition(prefix) >= keyspace.PartitionOf(g.since)
			for valid = iterator.SeekGE(start); wanted && valid && bytes.Compare(iterator.Key(), end) < 0; {
				yield(task)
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
	if err != nil {
		return s.db.ReadFailed(err)
	}
	return nil
}

// A piece is the gap that was asked for, the key at which to go on (or none), the times
// below which the peer's blocks have expired, the keys that it has lost, whether it has a doubted hole and whether that is excused, and then keys and blocks.
func (h *history) Serve(want []byte) ([]byte, error) {
	in, err := chunks.Open(want)
	if err != nil {
		return nil, err
	}
	task, g, peerSealed, stop := h.owner.store.transfer(false), readGap(&in), &sealed.State{Spans: keyspace.ReadRuns(&in)}, in.Bytes()
	// Keys only stop being lost, so those from before the blocks are read are enough.
	own := h.lastGap()
	if !h.Complete() && !h.Holed() {
		return nil, scan.ErrHistoryMissing
	}
	enter(task)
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
	for _, own := range h.owner.sealedSince(g.span) {
		if !peerSealed.Covers(own) {
			return nil, scan.ErrHistoryMissing
		}
	}
	piece := h.owner.store.expired.Load().Append(wire.AppendBytes(g.append(chunks.Start(nil)), next))
	return chunks.Finish(append(own.appendLoss(piece), blocks...)), nil
}

// prepare makes sure that the disk has every block that a gap needs. Replicas fold at
// different moments, so some that the peer has archived may still be in memory here.
func (h *history) prepare(task *cpu.Task, g gap) error {
	r := h.owner
	appends := r.publishedAppends.Load()
	if appends < g.appends || !r.span.Covers(g.span) {
		return scan.ErrHistoryMissing
	}
	if h.flushed.Load() >= g.appends {
		return r.store.Err()
	}
	var w series.Writer
	var leaving []series.Snapshot
	// A cut does not hold back the blocks that the peer's source had archived before it.
	archive := archiver{store: r.store, sealed: &sealed.State{Spans: r.Sealed().Copy().Spans}}
	for _, e := range r.published.Load().groups {
		for _, t := range e.Layout.Load().Tables() {
			for i, column := range t.Columns {
				// The layout is loaded after the snapshot, so that it names all of its slots.
				snapshot := column.Snapshot()
				archive.target = target{e.Line, e.Layout.Load(), t.ID, t.Sensors[i]}
				w.Flush(snapshot, e.Line.Phase(t.Sensors[i]), &archive)
				if snapshot.Leaving() {
					leaving = append(leaving, snapshot)
				}
			}
		}
		// A flush may wait for the writer, which may wait for this core.
		task.Pause()
		archive.flush()
		yield(task)
	}
	task.Pause()
	if err := errors.Join(r.store.writer.Submit(writer.NewJob(nil))(), r.store.awaitArchived(leaving)); err != nil {
		return err
	}
	h.flushed.Store(appends)
	return nil
}

// awaitArchived waits until the disk has the blocks that some snapshots count as archived. A command
// shows a fold at once, but hands its blocks to the writer only when it ends.
func (s *Store) awaitArchived(snapshots []series.Snapshot) error {
	for _, snapshot := range snapshots {
		for snapshot.Leaving() && s.Err() == nil {
			select {
			case <-s.closing:
				return ErrRetired
			case <-time.After(time.Millisecond):
			}
		}
	}
	return s.Err()
}

func (h *history) Fill(piece []byte) error {
	in, err := chunks.Open(piece)
	if err != nil {
		return err
	}
	j, task := writer.NewJob(nil), h.owner.store.transfer(false)
	enter(task)
	defer task.Pause()
	j.Batch = h.owner.store.db.NewBatchWithSize(len(piece) + len(piece)/16)
	asked, next, expired := readGap(&in), bytes.Clone(in.Bytes()), expiry.Read(&in)
	var peer gap
	peer.readLoss(&in)
	if in.Len() > 0 && h.lastGap().excused {
		defer h.owner.forgetArchive()
	}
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
	h.owner.store.raiseExpired(j, expired)
	h.noteUnmet(asked, next, peer)
	if len(next) > 0 {
		return h.advance(j, asked, next, nil)
	}
	// The gap stays open until all that was pulled is on disk, and has been checked.
	if err := h.advance(j, asked, []byte{keyspace.KindBlock + 1}, nil); err != nil {
		return err
	}
	asked.from = []byte{keyspace.KindBlock + 1}
	hole, err := h.owner.findHole(task, asked)
	task.Pause()
	if err == nil {
		hole = h.withUnmet(hole)
		err = h.advance(writer.NewJob(nil), asked, nil, hole)
	}
	if err == nil && hole != nil {
		if !hole.excused {
			h.warnOf(hole)
		}
		return statemachine.ErrHole
	}
	return err
}

// noteUnmet is for a piece that is about to be stored, from a peer with the given hole.
func (h *history) noteUnmet(asked gap, next []byte, peer gap) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(peer.lost) == 0 && !peer.doubted || !h.wants(asked) {
		return
	}
	h.gaps = slices.Clone(h.gaps)
	g := &h.gaps[0]
	g.unmet = g.unmet.Union(g.stillLost(next, peer.lost, h.owner.published.Load().tables))
	g.unproven = g.unproven || g.doubted || peer.doubted && !g.hole
	g.unexcused = g.unexcused || !peer.excused
}

// withUnmet adds to the hole that an audit has found, if any, what the first gap's pull has left lost or in doubt.
func (h *history) withUnmet(found *gap) *gap {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.gaps) == 0 {
		return found
	}
	g := h.gaps[0]
	hole := gap{span: g.span, appends: g.appends, since: math.MinInt64, hole: true, lost: g.unmet, doubted: g.unproven && h.owner.mayHideHoles()}
	hole.excused = len(hole.lost) == 0 && (g.excused || !g.hole && !g.unexcused)
	if len(hole.lost) == 0 && !hole.doubted {
		return found
	}
	if found != nil {
		hole = hole.joined(*found)
	}
	return &hole
}

// wants needs mu.
func (h *history) wants(asked gap) bool {
	return len(h.gaps) > 0 && bytes.Equal(h.gaps[0].append(nil), asked.append(nil))
}

// advance writes j, and moves the first gap on to next. If that is empty it closes the gap, but for any hole.
func (h *history) advance(j *writer.Job, asked gap, next []byte, hole *gap) error {
	wait, err := h.queue(j, asked, next, hole)
	if err != nil {
		return err
	}
	return wait()
}

func (h *history) queue(j *writer.Job, asked gap, next []byte, hole *gap) (wait func() error, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ended {
		return nil, ErrRetired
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
	return h.owner.store.writer.Submit(j), nil
}
