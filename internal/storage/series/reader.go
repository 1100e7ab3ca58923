package series

import (
	"bytes"
	"math"
	"slices"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/prefetch"
	"shoal/internal/storage/tally"
	"shoal/internal/values/topology"
)

// History is a cursor over the archived blocks of the column that is being read.
type History interface {
	// Seek starts on a slot's blocks that overlap the window. None that ends after
	// newest is needed.
	Seek(slot Slot, window scan.Window, newest int64, backward bool) error
	// Next returns the next block, which is valid until the next call. After the last,
	// it returns one whose Header is nil.
	Next() (block.Block, error)
	// Rollups appends a slot's rollups that lie wholly in the window, oldest first. Each
	// takes up where the one before it ends.
	Rollups(slot Slot, window scan.Window, dst []scan.Summary) ([]scan.Summary, error)
	// Pieces visits a sealed slot's readings in the window, oldest first, with summaries in place of some that lie in one bucket.
	// Unless the ends are needed, a summary's times may only bound its readings'. For any other slot it does nothing.
	Pieces(slot Slot, window scan.Window, buckets scan.Buckets, need scan.Need, summary func(*scan.Summary), readings func([]int64, []float64)) (sealed bool, _ error)
	// Sums sets out[i] to the summary of the readings of wanted[i] from the window's start up to through[i], unless some are not sealed. isDear
	// says that it took about as long as Pieces would have, and that the next such read will not.
	Sums(wanted []Slot, window scan.Window, through []int64, need scan.Need, out []scan.Summary) (sealed, isDear bool, _ error)
	// Pass visits a sealed slot's readings in the window, and reports whether the visitor wants more. For any other slot it does nothing.
	Pass(slot Slot, window scan.Window, pass scan.Pass) (sealed, more bool, _ error)
	// HasAllSealed reports whether segments are sure to have the sealed readings that memory still repeats.
	HasAllSealed() bool
	// Await gives up the core until a channel is closed, or for so long.
	Await(done <-chan struct{}, patience time.Duration)
	// Slots returns how many slots it can seek. The column may have gained more since.
	Slots() int
	// HeldFrom returns the time before which Seek fails.
	HeldFrom() int64
}

// Reader reads one column as of one stamp. It belongs to one goroutine, and must not
// be used from inside its own visits.
type Reader struct {
	history History
	caches  *Caches
	column  *Column
	tile    *tile
	sealed  Progress
	// wide says that the call under way reads many slots. coming holds those that its pass over the
	// blocks has yet to read, in the window of passing.
	wide    bool
	coming  []tally.Move
	passing scan.Window
	// log is the visible part of the column's log. None of it is before logFrom, or after logTo.
	log            log
	logFrom, logTo int64
	// limited says that the tile has readings above the stamp. Then limits holds each
	// slot's newest visible time.
	limited bool
	limits  [slots]int64

	frame frame
	cells tally.Table
	// apart and slotCells have a cell for each slot, on its way to that of its class.
	apart      frame
	slotCells  tally.Table
	lastPoints [slots]point
	// merging and frontEdge are for building line fronts, and snapshots for reading one.
	snapshots [partGroups]Snapshot
	merging   frame
	frontEdge frontEdge
	sums      sealedSums
	coverer   coverer
	builder   pageBuilder
	// misses counts the reads that the cache could have spared, and copied is what one of them read.
	misses  uint
	copied  run
	buckets bucketer
	offered scan.Summary
	rollups []scan.Summary
	placed  []int32
	rows    []tierRow
	times   []int64
	values  []float64
}

// Reset points the reader at a column.
func (r *Reader) Reset(c *Column, stamp topology.Stamp, history History, caches *Caches) {
	s := c.Snapshot()
	visible := s.filled
	if topology.Stamp(s.lastStamp.Load()) > stamp {
		visible = s.log.through(stamp, visible)
	}
	r.history, r.tile, r.sealed, r.log = history, &s.tile, s.sealed, s.log
	r.log.cut(visible)
	r.caches, r.column, r.wide, r.coming = caches, c, false, nil
	r.limited, r.logFrom, r.logTo = s.lastMark > stamp, s.earliest.Load(), never
	if visible > 0 {
		r.logTo = s.latest.Load()
	}
	if !r.limited {
		return
	}
	for slot := range r.limits {
		r.limits[slot] = math.MaxInt64
	}
	for _, fold := range after(s.marks, stamp) {
		for m := range fold.all() {
			if m.stamp > stamp {
				r.limits[m.slot] = min(r.limits[m.slot], m.time-1)
			}
		}
	}
}

// Wide reports whether the call under way reads many slots.
func (r *Reader) Wide() bool { return r.wide }

// Release lets go of the column's memory.
func (r *Reader) Release() { r.history, r.caches, r.column, r.tile, r.log = nil, nil, nil, nil, log{} }

// visible narrows a window to what the reader may see of a slot's blocks.
func (r *Reader) visible(slot Slot, window scan.Window) scan.Window {
	if r.limited {
		window.To = min(window.To, r.limits[slot])
	}
	return window
}

// older returns the part of a window that only History holds, if there is one.
func (r *Reader) older(slot Slot, window scan.Window) (scan.Window, bool) {
	archived := r.tile.archivedOf(slot)
	if window.From > archived || archived == never {
		return window, false
	}
	window.To = min(window.To, archived, r.tile.blocksOf(slot)[0].First-1)
	return window, window.From <= window.To
}

// blockVisitor is given the positions from i up to j of a block, and returns false to stop.
type blockVisitor func(b block.Block, i, j int) bool

// blocks visits the positions that lie in the window, in each of a slot's blocks that
// has some. It reports whether visit never returned false.
func (r *Reader) blocks(slot Slot, window scan.Window, backward bool, visit blockVisitor) (bool, error) {
	window = r.visible(slot, window)
	older, hasOlder := r.older(slot, window)
	if hasOlder && !backward {
		if more, err := r.archivedBlocks(slot, older, false, visit); !more {
			return false, err
		}
	}
	if !visitBlocks(r.tile.blocksOf(slot), &r.tile.payloads, window, backward, visit) {
		return false, nil
	}
	if hasOlder && backward {
		return r.archivedBlocks(slot, older, true, visit)
	}
	return true, nil
}

func visitBlocks(headers []block.Header, payloads *payloads, window scan.Window, backward bool, visit blockVisitor) bool {
	for k := range headers {
		if backward {
			k = len(headers) - 1 - k
		}
		if h := &headers[k]; h.First > window.To && !backward {
			break
		} else if h.Last >= window.From && h.First <= window.To {
			b := payloads.block(h)
			if i, j := b.Locate(window.From, window.To); i < j && !visit(b, i, j) {
				return false
			}
		}
	}
	return true
}

// archivedBlocks is blocks for a window that only History holds.
func (r *Reader) archivedBlocks(slot Slot, window scan.Window, backward bool, visit blockVisitor) (bool, error) {
	cached := r.column.cached.Load()
	kept := cached.get(slot)
	if kept.holds(window) {
		cached.noteHit()
		return visitBlocks(kept.from(window.From), &payloads{own: kept.payloads}, window, backward, visit), nil
	}
	if r.worthCaching(slot, window, kept) {
		if err := r.fillCache(slot, window); err != nil {
			return false, err
		}
		if kept = r.column.cached.Load().get(slot); kept.holds(window) {
			return visitBlocks(kept.from(window.From), &payloads{own: kept.payloads}, window, backward, visit), nil
		}
	}
	return r.storedBlocks(slot, window, backward, visit)
}

// storedBlocks is archivedBlocks without the cache.
func (r *Reader) storedBlocks(slot Slot, window scan.Window, backward bool, visit blockVisitor) (bool, error) {
	if err := r.history.Seek(slot, window, r.tile.archived[slot], backward); err != nil {
		return false, err
	}
	for {
		b, err := r.history.Next()
		if err != nil || b.Header == nil {
			return err == nil, err
		}
		if i, j := b.Locate(window.From, window.To); i < j && !visit(b, i, j) {
			return false, nil
		}
	}
}

// decode returns a block's readings from position i up to j, in the reader's memory.
func (r *Reader) decode(b block.Block, i, j int) ([]int64, []float64) {
	times, values := r.decodeValues(b, i, j)
	b.DecodeTimes(i, times)
	return times, values
}

// decodeValues is decode, except that it sets only the last of the times.
func (r *Reader) decodeValues(b block.Block, i, j int) ([]int64, []float64) {
	r.times, r.values = slices.Grow(r.times[:0], j-i)[:j-i], slices.Grow(r.values[:0], j-i)[:j-i]
	r.times[j-i-1] = b.Time(j - 1)
	b.DecodeValues(i, r.values)
	return r.times, r.values
}

// logged returns a slot's readings in the log and the window, in the reader's memory.
func (r *Reader) logged(slot Slot, window scan.Window) ([]int64, []float64) {
	if window.To < r.logFrom || window.From > r.logTo {
		return nil, nil
	}
	// The positions are listed first, so that the cache misses of their readings overlap.
	positions, owners := r.placed[:0], r.log.slots
	for i := 0; ; {
		skipped := bytes.IndexByte(owners[i:], slot)
		if skipped < 0 {
			break
		}
		// A fast sensor's readings come many at a time.
		for i += skipped; i < len(owners) && owners[i] == slot; i++ {
			positions = append(positions, int32(i))
		}
	}
	r.placed = positions
	_, times, values := r.scratch(len(positions))
	for k, i := range positions {
		times[k], values[k] = r.log.time(int(i)), r.log.value(int(i))
	}
	first, end := 0, len(times)
	for first < end && times[first] < window.From {
		first++
	}
	for first < end && times[end-1] > window.To {
		end--
	}
	return times[first:end], values[first:end]
}

// Readings is scan.Batch.Readings for one slot.
func (r *Reader) Readings(slot Slot, window scan.Window, backward bool, visit func([]int64, []float64) bool) error {
	return r.Pass(slot, window, scan.Pass{Backward: backward, Visit: visit})
}

// Pass is scan.PassBatch.Pass for one slot.
func (r *Reader) Pass(slot Slot, window scan.Window, pass scan.Pass) (err error) {
	need := ^scan.Need(0)
	if pass.Untimed {
		need &^= needEnds
	}
	visit := func(b block.Block, i, j int) bool {
		const fewReadings = 16
		if pass.Settles != nil && j-i > fewReadings {
			r.offered = scan.Summary{}
			if b.AddTo(&r.offered, i, j, need); pass.Settles(&r.offered) {
				return true
			}
		}
		if pass.Untimed {
			return pass.Visit(r.decodeValues(b, i, j))
		}
		return pass.Visit(r.decode(b, i, j))
	}
	visitOlder := func() (more bool) {
		more, err = r.passOlder(slot, window, pass, visit)
		return more && err == nil
	}
	visitTile := func() bool {
		return visitBlocks(r.tile.blocksOf(slot), &r.tile.payloads, r.visible(slot, window), pass.Backward, visit)
	}
	visitLog := func() bool {
		times, values := r.logged(slot, window)
		return len(times) == 0 || pass.Visit(times, values)
	}
	if pass.Backward {
		_ = visitLog() && visitTile() && visitOlder()
	} else {
		prefetch.Slice(r.tile.blocksOf(slot))
		prefetchPayloads(r.tile.blocksOf(slot), &r.tile.payloads, window, wholeBlocks)
		_ = visitOlder() && visitTile() && visitLog()
	}
	return err
}

// passOlder is Pass for what only History holds. It reports whether the pass goes on.
func (r *Reader) passOlder(slot Slot, window scan.Window, pass scan.Pass, visit blockVisitor) (more bool, _ error) {
	older, hasOlder := r.older(slot, r.visible(slot, window))
	if !hasOlder {
		return true, nil
	}
	sealed, err := r.uncachedSealed(slot, window)
	if sealed {
		sealed, more, err = r.history.Pass(slot, older, pass)
	}
	if sealed || err != nil {
		return more, err
	}
	return r.archivedBlocks(slot, older, pass.Backward, visit)
}
