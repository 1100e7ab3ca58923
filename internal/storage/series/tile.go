package series

import (
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/values/topology"
)

// tileID tells a tile, with the log that follows it, from all others. It is 0 for the empty tile of a new column.
type tileID uint64

var lastTileID atomic.Uint64

// tile holds every slot's blocks, side by side.
type tile struct {
	id tileID
	// blocks[starts[s]:starts[s+1]] are slot s's, oldest first. Only the last of them
	// can still grow.
	starts   []uint32
	blocks   []block.Header
	payloads payloads
	// archived holds, for each slot, the newest time that went to the archive.
	archived []int64
	// No reading in the tile or the archive is before oldest, and none is after newest.
	oldest, newest int64
	// shift is the logarithm of the width of step that suits the tile's rate of readings.
	shift uint8
	// marks say which of the tile's readings are too new for some reader. No stamp in them
	// is above lastMark.
	lastMark topology.Stamp
	marks    []marks
	// rollups holds, for each slot, the summary of the archived readings that no rollup
	// in the archive covers yet. It ends after the last slot that has some.
	rollups []scan.Summary
	// leaving is set once the archive has written the blocks at or below archived.
	// The tile keeps those until then. It is nil if there are none.
	leaving *atomic.Bool
}

func (t *tile) blocksOf(slot Slot) []block.Header {
	if int(slot) >= len(t.archived) {
		return nil
	}
	return t.blocks[t.starts[slot]:t.starts[slot+1]]
}

// startsAt reports whether a slot's first reading in the tile has some time.
func (t *tile) startsAt(slot Slot, time int64) bool {
	blocks := t.blocksOf(slot)
	return len(blocks) > 0 && blocks[0].First == time
}

// staying returns a slot's blocks that have not gone to the archive.
func (t *tile) staying(slot Slot) []block.Header {
	blocks := t.blocksOf(slot)
	for len(blocks) > 0 && blocks[0].Last <= t.archived[slot] {
		blocks = blocks[1:]
	}
	return blocks
}

func (t *tile) archivedOf(slot Slot) int64 {
	if int(slot) >= len(t.archived) {
		return never
	}
	return t.archived[slot]
}

func (t *tile) rollupOf(slot Slot) scan.Summary {
	if int(slot) >= len(t.rollups) {
		return scan.Summary{}
	}
	return t.rollups[slot]
}

func (t *tile) block(h *block.Header) block.Block { return t.payloads.block(h) }

// tileBuilder assembles a tile, slot by slot, in memory that it reuses.
type tileBuilder struct {
	tile
	// shares says that the shared payloads are another tile's. Otherwise they are ended.
	shares bool
	ended  []byte
	// held counts the readings that have not gone to the archive, and trimmed the slots that have only what a Trim has left.
	held, trimmed int
	// sensors counts the slots that have blocks, and rate is their readings in a microsecond.
	sensors, rate float64
}

// reset starts a tile that has some marks.
func (b *tileBuilder) reset(leaving *atomic.Bool, stamps []marks) {
	*b = tileBuilder{ended: b.ended[:0], tile: tile{
		starts: append(b.starts[:0], 0), blocks: b.blocks[:0], payloads: payloads{own: b.payloads.own[:0]}, archived: b.archived[:0], rollups: b.rollups[:0],
		oldest: math.MaxInt64, newest: never, leaving: leaving, marks: append(b.marks[:0], stamps...),
	}}
}

func (b *tileBuilder) add(from block.Block) {
	b.take(from.Header, append(b.payloads.own, from.Payload...))
}

func (b *tileBuilder) copyBlocks(from *tile, blocks []block.Header) {
	for i := range blocks {
		b.add(from.block(&blocks[i]))
	}
}

func (b *tileBuilder) encode(encoder *block.Encoder, times []int64, values []float64) {
	h, payloads := encoder.Encode(b.payloads.own, times, values)
	b.take(&h, payloads)
}

// take adds a block whose payload was appended to the builder's.
func (b *tileBuilder) take(h *block.Header, payloads []byte) {
	b.blocks = append(b.blocks, *h)
	b.blocks[len(b.blocks)-1].Offset, b.payloads.own = uint32(len(b.payloads.own)), payloads
}

// current returns the blocks of the slot that is being built.
func (b *tileBuilder) current() []block.Header { return b.blocks[b.starts[len(b.starts)-1]:] }

func (b *tileBuilder) endSlot(archived int64, rollup *scan.Summary) {
	if rollup != nil && rollup.Count > 0 {
		b.rollups = append(append(b.rollups, make([]scan.Summary, len(b.archived)-len(b.rollups))...), *rollup)
	}
	if archived != never {
		b.oldest = never
	}
	if blocks := b.current(); len(blocks) > 0 {
		first, last, gaps := blocks[0].First, blocks[len(blocks)-1].Last, -1
		for i := range blocks {
			if gaps += int(blocks[i].Count); blocks[i].Last > archived {
				b.held += int(blocks[i].Count)
			}
		}
		if len(blocks) == 1 && archived == last-1 {
			b.trimmed++
		}
		b.oldest, b.newest = min(b.oldest, first), max(b.newest, last)
		b.sensors, b.rate = b.sensors+1, b.rate+float64(gaps)/float64(uint64(last-first)|1)
	}
	b.starts = append(b.starts, uint32(len(b.blocks)))
	b.archived = append(b.archived, archived)
}

// copySlot adds a slot as another tile has it, with some of its blocks.
func (b *tileBuilder) copySlot(from *tile, slot Slot, blocks []block.Header) {
	b.copyBlocks(from, blocks)
	b.endSlot(from.archivedOf(slot), new(from.rollupOf(slot)))
}

// finish returns the tile, and an empty log of some form with room for at least so many entries. They lie in one object that has
// no pointers, and the log also gets whatever the allocator adds to that.
func (b *tileBuilder) finish(form logForm, entries int) (tile, log) {
	words := wordsOf(b.blocks) + wordsOf(b.archived) + wordsOf(b.starts) + wordsOf(b.payloads.own) + logWords(form, entries)
	for _, fold := range b.marks {
		if fold.isShort() {
			words += wordsOf(fold.encoded)
		}
	}
	body := newBody(words)
	t := b.tile
	t.id = tileID(lastTileID.Add(1))
	t.starts, t.archived, t.blocks = keep(&body, b.starts), keep(&body, b.archived), keep(&body, b.blocks)
	t.payloads.own, t.rollups = keep(&body, b.payloads.own), append([]scan.Summary(nil), b.rollups...)
	if !b.shares {
		t.payloads.shared = append([]byte(nil), b.ended...)
	}
	t.shift = uint8(bits.Len64(uint64(min(stepReadings*max(b.sensors, 1)/b.rate, 1<<maxStepShift))|1) - 1)
	t.marks = append([]marks(nil), b.marks...)
	for i, fold := range t.marks {
		if t.lastMark = fold.newest; fold.isShort() {
			t.marks[i].encoded = keep(&body, fold.encoded)
		}
	}
	// A Writer outlives the columns that it has served.
	clear(b.marks)
	b.payloads.shared = nil
	if entries == 0 {
		body = nil
	}
	return t, logIn(body, form)
}

// body is the unused rest of an object.
type body []uint64

func newBody(words int) body {
	b := slices.Grow(body(nil), words)
	return b[:cap(b)]
}

// plain types have no pointers, and need no more alignment than a word.
type plain interface {
	uint8 | uint32 | int64 | uint64 | block.Header
}

func wordsOf[T plain](list []T) int { return wordsFor[T](len(list)) }

func wordsFor[T plain](n int) int { return (n*int(unsafe.Sizeof(*new(T))) + 7) / 8 }

// carve takes an empty list, with room for n elements, from the start of a body.
func carve[T plain](b *body, n int) []T {
	if n == 0 {
		return nil
	}
	taken := (*b)[:wordsFor[T](n)]
	*b = (*b)[len(taken):]
	return unsafe.Slice((*T)(unsafe.Pointer(&taken[0])), n)[:0]
}

func keep[T plain](b *body, list []T) []T { return append(carve[T](b, len(list)), list...) }

// Two of a log's lists may each leave most of a word unused.
const logPaddingWords = 2

func logWords(form logForm, entries int) int {
	if entries == 0 {
		return 0
	}
	return (entries*form.entryBytes()+7)/8 + logPaddingWords
}

// logIn returns an empty log that fills a body.
func logIn(b body, form logForm) log {
	entries := max(len(b)-logPaddingWords, 0) * 8 / form.entryBytes()
	return log{carve[Slot](&b, entries), carve[uint64](&b, entries*form.width()), carve[uint32](&b, entries*form.width()), form}
}
