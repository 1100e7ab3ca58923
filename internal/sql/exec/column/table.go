package column

import (
	"hash/maphash"
	"math/bits"

	"shoal/internal/types"
)

// Absent is the number that Table.Find gives to a key that the table lacks.
const Absent = -1

const minSlots = 64

// Table numbers distinct keys from 0, in the order that it first sees them. A key is
// one row of several columns, in which NULL equals NULL.
type Table struct {
	// Keys holds each key at the row with its number.
	Keys   []types.Vector
	hashes []uint64
	// slots holds a key's number plus one, or 0. Its length is a power of two, and at
	// least twice that of hashes.
	slots []int32
	seed  maphash.Seed
	// batch and numbers have an element for each row of the latest call.
	batch   []uint64
	numbers []int32
}

// NewTable returns an empty table for keys of the given kinds.
func NewTable(kinds ...types.Kind) *Table {
	t := &Table{Keys: make([]types.Vector, len(kinds)), slots: make([]int32, minSlots), seed: maphash.MakeSeed()}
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
	bytes := 8*len(t.hashes) + 4*len(t.slots)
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
	t.hash(keys, n)
	numbers := Resized(t.numbers, n)
	t.numbers = numbers
	for row, hash := range t.batch {
		mask := uint64(len(t.slots) - 1)
		for slot := hash & mask; ; slot = (slot + 1) & mask {
			number := t.slots[slot] - 1
			if number == Absent && add {
				number = t.insert(keys, row, slot)
			} else if number != Absent && (t.hashes[number] != hash || !t.holds(number, keys, row)) {
				continue
			}
			numbers[row] = number
			break
		}
	}
	return numbers
}

func (t *Table) holds(number int32, keys []*types.Vector, row int) bool {
	for i, key := range keys {
		held := &t.Keys[i]
		switch {
		case len(key.Nulls)|len(held.Nulls) != 0:
			if !types.Equal(held.Get(int(number)), key.Get(row)) {
				return false
			}
		case key.Kind == types.KindText:
			if held.Strings[number] != key.Strings[row] {
				return false
			}
		case key.Kind <= types.KindTimestamp:
			if held.Ints[number] != key.Ints[row] {
				return false
			}
		case !types.Equal(held.Get(int(number)), key.Get(row)):
			return false
		}
	}
	return true
}

func (t *Table) insert(keys []*types.Vector, row int, slot uint64) int32 {
	for i, key := range keys {
		held := &t.Keys[i]
		switch {
		case len(key.Nulls)|len(held.Nulls) != 0 || key.Kind > types.KindText || key.Kind == types.KindFloat:
			held.Append(key.Get(row))
		case key.Kind == types.KindText:
			held.Strings = append(held.Strings, key.Strings[row])
		default:
			held.Ints = append(held.Ints, key.Ints[row])
		}
	}
	t.hashes = append(t.hashes, t.batch[row])
	t.slots[slot] = int32(len(t.hashes))
	if 2*len(t.hashes) > len(t.slots) {
		t.grow()
	}
	return int32(len(t.hashes) - 1)
}

func (t *Table) grow() {
	t.slots = Resized(t.slots, 4*len(t.slots))
	clear(t.slots)
	mask := uint64(len(t.slots) - 1)
	for number, hash := range t.hashes {
		slot := hash & mask
		for t.slots[slot] != 0 {
			slot = (slot + 1) & mask
		}
		t.slots[slot] = int32(number + 1)
	}
}

// hash sets t.batch. A NULL leaves its row's hash as it is.
func (t *Table) hash(keys []*types.Vector, n int) {
	batch := Resized(t.batch, n)
	t.batch = batch
	clear(batch)
	for _, key := range keys {
		switch key.Kind.Layout() {
		case types.LayoutInts:
			for row, value := range key.Ints[:n] {
				if !key.IsNull(row) {
					batch[row] = mix(batch[row], uint64(value))
				}
			}
		case types.LayoutStrings:
			// Names come in long runs, which are hashed once.
			last, hash := "", uint64(0)
			for row, value := range key.Strings[:n] {
				if key.IsNull(row) {
					continue
				}
				if hash == 0 || value != last {
					last, hash = value, maphash.String(t.seed, value)
				}
				batch[row] = mix(batch[row], hash)
			}
		default:
			for row := range batch {
				if !key.IsNull(row) {
					batch[row] = mix(batch[row], types.Hash(key.Get(row)))
				}
			}
		}
	}
}

func mix(hash, value uint64) uint64 {
	const goldenRatio, offset = 0x9e3779b97f4a7c15, 0x2545f4914f6cdd1d
	high, low := bits.Mul64(bits.RotateLeft64(hash, 27)^value^offset, goldenRatio)
	return high ^ low
}
