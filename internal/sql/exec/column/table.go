package column

import (
	"encoding/binary"
	"hash/maphash"
	"math"
	"math/bits"
	"math/rand/v2"

	"shoal/internal/system/cpu"
	"shoal/internal/values/types"
)

// Absent is the number that Table.Find gives to a key that the table lacks.
const Absent = -1

const (
	// A table of largeSlots no longer fits the first cache.
	minSlots, largeSlots = 64, 1 << 14
	// maxSeeds is far more than chance can use up.
	maxSeeds = 32
)

// Table numbers distinct keys from 0, in the order that it first sees them. A key is
// one row of several columns, in which NULL equals NULL.
//
// It matches keys by their 64-bit hashes alone, and then checks the matches a column at a
// time. If two keys turn out to share a hash, it takes another seed and starts over.
type Table struct {
	// Keys holds each key at the row with its number.
	Keys   []types.Vector
	hashes []uint64
	// slots holds a key's number plus one, or 0. Its length is a power of two, and at
	// least twice that of hashes.
	slots  []int32
	hasher hasher
	// batch and numbers have an element for each row of the latest call, and added lists
	// the rows whose keys were new.
	batch                  []uint64
	numbers, added, unsure []int32
	aside                  lookaside
}

// NewTable returns an empty table for keys of the given kinds.
func NewTable(kinds ...types.Kind) *Table {
	t := &Table{Keys: make([]types.Vector, len(kinds)), slots: make([]int32, minSlots), hasher: newHasher()}
	for i, kind := range kinds {
		t.Keys[i].Kind = kind
	}
	return t
}

// Len returns the number of keys.
func (t *Table) Len() int { return len(t.hashes) }

// Reset forgets all keys.
func (t *Table) Reset() {
	// The next use is likely to be about as large as this one.
	t.slots = t.slots[:min(len(t.slots), max(minSlots, 4<<bits.Len(uint(len(t.hashes)))))]
	clear(t.slots)
	t.hashes = t.hashes[:0]
	for i := range t.Keys {
		Truncate(&t.Keys[i])
	}
}

// Footprint estimates the bytes that t holds.
func (t *Table) Footprint() int {
	bytes := 8*len(t.hashes) + 4*len(t.slots) + 4*len(t.aside.numbers)
	for i := range t.Keys {
		bytes += Footprint(&t.Keys[i])
	}
	return bytes
}

// Add returns the number of each of n keys, adding those that are new. The result is
// valid until the next call.
func (t *Table) Add(keys []*types.Vector, n int) []int32 { return t.look(keys, n, true) }

// Find is Add, except that it adds nothing.
func (t *Table) Find(keys []*types.Vector, n int) []int32 { return t.look(keys, n, false) }

func (t *Table) look(keys []*types.Vector, n int, add bool) []int32 {
	if len(keys) == 1 && n >= scatteredRows {
		if numbers := t.lookAside(keys[0], n, add); numbers != nil {
			return numbers
		}
	}
	return t.lookAll(keys, n, add)
}

func (t *Table) lookAll(keys []*types.Vector, n int, add bool) []int32 {
	t.batch, t.numbers = Resized(t.batch, n), Resized(t.numbers, n)
	known := t.Len()
	// A branch that guesses wrong costs more than a row, so a small table that gets many rows is kept sparse.
	const manyRows, sparseness, mostSparseSlots = 512, 32, 1 << 13
	if n >= manyRows && len(t.slots) < min(sparseness*known, mostSparseSlots) {
		t.rebuild(min(sparseness<<bits.Len(uint(known)), mostSparseSlots))
	}
	for range maxSeeds {
		clear(t.batch)
		rest := keys
		if n >= manyRows && len(keys) > 1 && runLength(keys[0], 0, n) == n {
			first := keys[0].Slice(0, 1)
			t.hasher.mixIn(t.batch[:1], &first)
			Extended(t.batch[:1], n, t.batch[0])
			rest = keys[1:]
		}
		for _, key := range rest {
			t.hasher.mixIn(t.batch, key)
		}
		t.probe(add)
		right := true
		for i, key := range keys {
			if len(t.added) > 0 {
				Append(&t.Keys[i], key, t.added)
			}
			right = right && matches(&t.Keys[i], t.numbers, key)
		}
		if right {
			return t.numbers
		}
		t.reseed(known)
	}
	panic("BUG: two keys share a hash under every seed")
}

func (t *Table) probe(add bool) {
	t.added = t.added[:0]
	if add {
		t.hashes = cpu.Grown(t.hashes, len(t.batch))
	}
	numbers := t.numbers[:len(t.batch)]
	if len(t.slots) >= largeSlots {
		t.probeLarge(add)
		return
	}
	for row := 0; ; row++ {
		found, slot := find(t.slots, t.hashes, t.batch[row:], numbers[row:])
		if row += found; row == len(numbers) {
			return
		}
		t.miss(row, slot, add)
	}
}

// probeLarge first tries each row's own slot, in loops with no branch to guess, so that their cache misses overlap.
func (t *Table) probeLarge(add bool) {
	numbers, slots, held, mask := t.numbers[:len(t.batch)], t.slots, t.hashes, uint64(len(t.slots)-1)
	for row, hash := range t.batch {
		numbers[row] = max(slots[hash&mask]-1, 0)
	}
	t.unsure = Sequence(t.unsure, len(numbers))
	unsure := t.unsure
	if n := 0; len(held) > 0 {
		for row, hash := range t.batch {
			differing := held[numbers[row]] ^ hash
			unsure[n], n = int32(row), n+int((differing|-differing)>>63)
		}
		unsure = unsure[:n]
	}
	for _, row := range unsure {
		if found, slot := find(t.slots, t.hashes, t.batch[row:row+1], numbers[row:]); found == 0 {
			t.miss(int(row), slot, add)
		}
	}
}

// miss numbers a row whose hash the table lacks, given the slot for it.
func (t *Table) miss(row int, slot uint64, add bool) {
	if t.numbers[row] = Absent; add {
		t.numbers[row] = int32(len(t.hashes))
		t.slots[slot], t.hashes, t.added = t.numbers[row]+1, append(t.hashes, t.batch[row]), append(t.added, int32(row))
		if 2*len(t.hashes) > len(t.slots) {
			t.rebuild(4 * len(t.slots))
		}
	}
}

// find numbers some hashes up to the first that the table lacks. It returns how many that is, and the slot for that one.
func find(slots []int32, held, wanted []uint64, numbers []int32) (found int, slot uint64) {
	mask, numbers := uint64(len(slots)-1), numbers[:len(wanted)]
	for row, hash := range wanted {
		for slot = hash & mask; ; slot = (slot + 1) & mask {
			number := slots[slot] - 1
			if number == Absent {
				return row, slot
			}
			if held[number] == hash {
				numbers[row] = number
				break
			}
		}
	}
	return len(wanted), 0
}

// matches reports whether each row of key equals the row of held that numbers gives it.
func matches(held *types.Vector, numbers []int32, key *types.Vector) bool {
	if len(held.Nulls)|len(key.Nulls) == 0 {
		switch key.Kind.Layout() {
		case types.LayoutInts:
			return matchesAll(held.Ints, numbers, key.Ints)
		case types.LayoutStrings:
			return matchesAll(held.Strings, numbers, key.Strings)
		case types.LayoutFloats:
			// NaN is not equal to itself here.
			if matchesAll(held.Floats, numbers, key.Floats) {
				return true
			}
		case types.LayoutValues:
		}
	}
	for row, number := range numbers {
		if number != Absent && !types.Equal(held.Get(int(number)), key.Get(row)) {
			return false
		}
	}
	return true
}

func matchesAll[T int64 | float64 | string](held []T, numbers []int32, key []T) bool {
	key = key[:len(numbers)]
	for row, number := range numbers {
		if number != Absent && held[number] != key[row] {
			return false
		}
	}
	return true
}

// reseed keeps the first n keys, under new hashes.
func (t *Table) reseed(n int) {
	t.hasher, t.hashes = newHasher(), t.hashes[:n]
	clear(t.hashes)
	for i := range t.Keys {
		t.Keys[i] = t.Keys[i].Slice(0, n)
		t.hasher.mixIn(t.hashes, &t.Keys[i])
	}
	t.rebuild(len(t.slots))
}

func (t *Table) rebuild(slots int) {
	t.slots = Resized(t.slots, slots)
	clear(t.slots)
	mask := uint64(slots - 1)
	var pacer cpu.Pacer
	for number, hash := range t.hashes {
		if number%64 == 63 {
			pacer.Step()
		}
		slot := hash & mask
		for t.slots[slot] != 0 {
			slot = (slot + 1) & mask
		}
		t.slots[slot] = int32(number + 1)
	}
}

// hasher is one of a family of hash functions, in which no two keys always collide.
type hasher struct {
	// Each of these is drawn by itself, or the terms that they are in could cancel.
	left, right, null, length uint64
	long                      maphash.Seed
	scratch                   []byte
}

func newHasher() hasher {
	return hasher{left: rand.Uint64(), right: rand.Uint64(), null: rand.Uint64(), length: rand.Uint64(), long: maphash.MakeSeed()}
}

// mix folds two words into a hash.
func (h *hasher) mix(hash, a, b uint64) uint64 {
	high, low := bits.Mul64(a^h.left^hash, b^h.right)
	return high ^ low
}

// mixIn folds each row of a column into its hash.
func (h *hasher) mixIn(hashes []uint64, key *types.Vector) {
	switch layout := key.Kind.Layout(); {
	case layout == types.LayoutInts && len(key.Nulls) == 0:
		for row, value := range key.Ints[:len(hashes)] {
			hashes[row] = h.mix(hashes[row], uint64(value), 0)
		}
	case layout == types.LayoutFloats && len(key.Nulls) == 0:
		for row, value := range key.Floats[:len(hashes)] {
			hashes[row] = h.mix(hashes[row], floatWord(value), 0)
		}
	case layout == types.LayoutStrings:
		h.mixStrings(hashes, key)
	default:
		for row := range hashes {
			hashes[row] = h.mix(hashes[row], h.word(key.Get(row)), 0)
		}
	}
}

// word returns a number that equal values share.
func (h *hasher) word(value types.Value) uint64 {
	switch {
	case value.IsNull():
		return h.null
	case value.Kind().Layout() == types.LayoutInts:
		return uint64(value.Int())
	case value.Kind() != types.KindFloat:
		h.scratch = types.AppendKey(h.scratch[:0], value)
		return maphash.Bytes(h.long, h.scratch)
	}
	return floatWord(value.Float())
}

func floatWord(value float64) uint64 {
	if value != value {
		return math.MaxUint64
	}
	// The sum is never the negative zero.
	return math.Float64bits(value + 0)
}

// mixStrings reads a short string as two words, which may overlap.
func (h *hasher) mixStrings(hashes []uint64, key *types.Vector) {
	for row, s := range key.Strings[:len(hashes)] {
		var a, b uint64
		n := len(s)
		switch {
		case key.IsNull(row):
			a, n = h.null, 0
		case n > 16:
			a = maphash.String(h.long, s)
		case n >= 8:
			a, b = binary.LittleEndian.Uint64([]byte(s)), binary.LittleEndian.Uint64([]byte(s[n-8:]))
		case n >= 4:
			a, b = uint64(binary.LittleEndian.Uint32([]byte(s))), uint64(binary.LittleEndian.Uint32([]byte(s[n-4:])))
		case n > 0:
			a = uint64(s[0]) | uint64(s[n/2])<<8 | uint64(s[n-1])<<16
		}
		hashes[row] = h.mix(hashes[row]+uint64(n)*h.length, a, b)
	}
}
