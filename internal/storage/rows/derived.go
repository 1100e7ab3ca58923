package rows

import (
	"math/rand/v2"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/values/catalog"
)

const (
	// A table keeps up to derivedValues of at most mostDerivedBytes.
	derivedValues, mostDerivedBytes = 16, 32 << 10
	// rememberedMisses is how many keys a table can tell that it has missed before.
	rememberedMisses = 16
)

// derivedSet is what queries have computed from a table's rows. A value is kept once its key has
// been missed twice, so keys that never come again displace nothing. The hashes are only hints.
type derivedSet struct {
	hashes [derivedValues]atomic.Uint32
	values [derivedValues]atomic.Pointer[derived]
	missed [rememberedMisses]atomic.Uint32
}

type derived struct {
	key   scan.DerivedKey
	value scan.DerivedValue
	bytes int
}

// Derived is scan.DerivingBatch.Derived.
func (t *Table) Derived(key scan.DerivedKey) (value scan.DerivedValue, wanted bool) {
	set := &t.derived
	for i := range set.hashes {
		if set.hashes[i].Load() != key.Hash {
			continue
		}
		if d := set.values[i].Load(); d != nil && d.key == key {
			return d.value, false
		}
	}
	return nil, set.missed[key.Hash%rememberedMisses].Swap(key.Hash) == key.Hash
}

// PrefetchDerived starts to load a table's value whose key has that hash.
func (c *Cache) PrefetchDerived(id catalog.TableID, hash uint32) {
	for _, t := range c.all() {
		for i := 0; t.id == id && i < derivedValues; i++ {
			if d := t.derived.values[i].Load(); d != nil && t.derived.hashes[i].Load() == hash {
				d.value.Prefetch()
				return
			}
		}
	}
}

// KeepDerived is scan.DerivingBatch.KeepDerived, for a table in c.
func (b *Budget) KeepDerived(c *Cache, t *Table, key scan.DerivedKey, value scan.DerivedValue, bytes int) {
	if bytes > mostDerivedBytes {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	set, place := &t.derived, rand.IntN(derivedValues)
	for i := range set.values {
		if d := set.values[i].Load(); d == nil || d.key == key {
			place = i
			break
		}
	}
	set.values[place].Store(&derived{key, value, bytes})
	set.hashes[place].Store(key.Hash)
	b.chargeLocked(c)
}

// expect counts as missed once the keys that an earlier set of the same table kept values for.
func (s *derivedSet) expect(earlier *derivedSet) {
	for i := range earlier.values {
		if hash := earlier.hashes[i].Load(); earlier.values[i].Load() != nil {
			s.missed[hash%rememberedMisses].Store(hash)
		}
	}
}

func (s *derivedSet) bytes() (bytes int) {
	for i := range s.values {
		if d := s.values[i].Load(); d != nil {
			bytes += d.bytes
		}
	}
	return bytes
}
