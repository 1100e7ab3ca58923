package series

import (
	"math"
	"slices"
	"sort"
	"unsafe"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// A slot's readings up to its sealed time lie in segments. Unless the Archive takes the slot's blocks, those leave
// memory only once they end by then. Replicas agree on sealed times, and need not agree on blocks.

// Sealed returns a slot's sealed time, or math.MinInt64.
func (s Snapshot) Sealed(slot Slot) int64 { return s.sealed.of(slot) }

// Repeated returns the times at which memory may repeat a slot's sealed readings. They can be none.
func (s Snapshot) Repeated(slot Slot) scan.Window {
	repeated := scan.Window{From: never + 1, To: s.Sealed(slot)}
	if archived := s.archivedOf(slot); archived != never {
		repeated.From = min(archived+1, s.blocksOf(slot)[0].First)
	}
	return repeated
}

// SealedTimes returns those of all slots.
func (s Snapshot) SealedTimes() Progress { return s.sealed }

// SealedSlots counts those that have a sealed time.
func (s Snapshot) SealedSlots() (count int) {
	for _, time := range s.sealed {
		if time != never {
			count++
		}
	}
	return count
}

// limitsAt returns, for each slot, the time after which its readings are above a stamp.
func (s Snapshot) limitsAt(stamp topology.Stamp) (limits [slots]int64) {
	for slot := range limits {
		limits[slot] = math.MaxInt64
	}
	for _, fold := range after(s.marks, stamp) {
		for m := range fold.all() {
			if m.stamp > stamp {
				limits[m.slot] = min(limits[m.slot], m.time-1)
			}
		}
	}
	for i := s.filled - 1; i >= 0 && s.log.stamp(i) > stamp; i-- {
		limits[s.log.slots[i]] = min(limits[s.log.slots[i]], s.log.time(i)-1)
	}
	return limits
}

// VisibleThrough returns the time after which a slot's readings are above a stamp, or math.MaxInt64.
func (s Snapshot) VisibleThrough(slot Slot, stamp topology.Stamp) int64 {
	return s.limitsAt(stamp)[slot]
}

// Seal raises some slots' sealed times to cover their readings at a stamp. The column
// must have nothing unpublished, and must have kept all the stamps above that one. No reader will be below oldest.
func (w *Writer) Seal(c *Column, among []Slot, stamp, oldest topology.Stamp, archive Archive) {
	s, risen := c.Snapshot(), false
	limits := s.limitsAt(stamp)
	sealed := slices.Clone(c.sealed)
	for len(sealed) < len(c.newest) {
		sealed = append(sealed, never)
	}
	for _, slot := range among {
		if limit := min(limits[slot], c.Newest(slot)); limit > sealed.of(slot) {
			sealed[slot], risen = limit, true
		}
	}
	if !risen {
		return
	}
	c.sealed = sealed
	// A backlog's blocks go now, as its column may never fold again. The usual few wait for a fold.
	const usualBlocks = 4
	if len(s.blocks) <= usualBlocks*c.sensors && archive.KeepsRecent() {
		c.share(&s.tile)
		return
	}
	if w.fold(&s.tile, new(log), c.foldTerms(oldest, archive)); w.next.leaving == nil {
		w.shedNext()
	}
	w.install(c, &c.log, 1)
}

// AppendSealed appends the snapshot's sealed times, or nothing if it has none.
func (s Snapshot) AppendSealed(dst []byte) []byte {
	var last int64
	for _, time := range s.sealed {
		dst, last = wire.AppendInt(dst, time-last), time
	}
	return dst
}

// ReadSealed gives a column that has just been read the times that AppendSealed wrote.
func (c *Column) ReadSealed(encoded []byte) error {
	in, time := wire.NewReader(encoded), int64(0)
	for c.sealed = nil; in.Len() > 0; c.sealed = append(c.sealed, time) {
		time += in.Int()
	}
	c.share(&c.shared.Load().tile)
	return in.Err()
}

// uncachedSealed reports whether a slot has a part of a window only in segments, which the cache neither has nor should.
func (r *Reader) uncachedSealed(slot Slot, window scan.Window) (bool, error) {
	if r.sealed.of(slot) == never {
		return false, nil
	}
	older, hasOlder := r.older(slot, r.visible(slot, window))
	if !hasOlder {
		return false, nil
	}
	kept := r.column.cached.Load().get(slot)
	if !kept.holds(older) && r.worthCaching(slot, older, kept) {
		if err := r.fillCache(slot, older); err != nil {
			return false, err
		}
		kept = r.column.cached.Load().get(slot)
	}
	return !kept.holds(older), nil
}

// inSegmentsThrough returns a time up to which segments have all of a slot's readings. That is later than where memory begins, unless
// its first reading is one that a trim has left, since segments may have lost that.
func (r *Reader) inSegmentsThrough(slot Slot) int64 {
	archived := r.tile.archivedOf(slot)
	if archived == never {
		return never
	}
	blocks := r.tile.blocksOf(slot)
	if blocks[0].First <= archived+1 || !r.history.HasAllSealed() {
		return min(archived, blocks[0].First-1)
	}
	// The log is read by itself, also what is sealed of it.
	return max(archived, min(r.sealed.of(slot), blocks[len(blocks)-1].Last))
}

// readSealed reads that part, and returns the rest of the window. Making blocks of those readings would take longer
// than decoding them. Its functions go to the heap, so callers make them only for this call.
func (r *Reader) readSealed(slot Slot, window scan.Window, buckets scan.Buckets, need scan.Need, summary func(*scan.Summary), readings func([]int64, []float64)) (scan.Window, error) {
	older := r.visible(slot, window)
	// A chunk ends at the sealed time, so going on to there spares decoding one.
	if through := r.inSegmentsThrough(slot); through <= older.To {
		older.To = through
	} else {
		older, _ = r.older(slot, older)
	}
	sealed, err := r.history.Pieces(slot, older, buckets, need, summary, readings)
	if sealed {
		window.From = older.To + 1
	}
	return window, err
}

// AddRun adds one slot's readings to a class, a bucket at a time.
func (f *frame) AddRun(class int, times []int64, values []float64) {
	for len(times) > 0 {
		start, count := f.startOf(times[0]), len(times)
		if width := uint64(f.buckets.Width); width > 0 && uint64(times[count-1]-start) >= width {
			count = sort.Search(count, func(i int) bool { return uint64(times[i]-start) >= width })
		}
		var s scan.Summary
		block.AddReadings(&s, times[:count], values[:count], f.need)
		f.cells.AddSummary(f.firstCell(times[0])+class, &s)
		times, values = times[count:], values[count:]
	}
}

// Unsealed is about how much memory no segment has, which is 0 only if that is nothing.
type Unsealed struct {
	// Overdue is the part of Bytes that would otherwise have left.
	Bytes, Overdue int64
}

// Add adds other to u.
func (u *Unsealed) Add(other Unsealed) {
	u.Bytes, u.Overdue = u.Bytes+other.Bytes, u.Overdue+other.Overdue
}

// Unsealed measures the snapshot.
func (s Snapshot) Unsealed() Unsealed {
	u := s.unsealed
	if s.filled > s.sealedLength {
		u.Bytes += 2 * int64(s.filled)
	}
	return u
}

func (t *tile) measureUnsealed(sealed Progress) (u Unsealed) {
	for slot := range Slot(len(t.archived)) {
		blocks, through := t.blocksOf(slot), sealed.of(slot)
		past := pastBlocks(blocks, true)
		for i := len(blocks) - 1; i >= 0 && blocks[i].Last > through; i-- {
			size := int64(blocks[i].Size) + int64(unsafe.Sizeof(blocks[i]))
			if u.Bytes += size; i < past {
				u.Overdue += size
			}
		}
	}
	return u
}
