package rows

import (
	"math/rand/v2"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/system/stall"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

const (
	// A ledger keeps up to derivedValues of at most mostDerivedBytes.
	derivedValues, mostDerivedBytes = 16, 32 << 10
	// rememberedMisses is how many keys a ledger can tell that it has missed before.
	rememberedMisses = 16
)

// derivedSet is what queries have computed from a table's rows. All copies of a ledger share it, and it changes. A value is kept once its key has
// been missed twice, so keys that never come again displace nothing. The hashes are only hints.
type derivedSet struct {
	hashes [derivedValues]atomic.Uint32
	values [derivedValues]atomic.Pointer[derived]
	missed [rememberedMisses]atomic.Uint32
}

type derived struct {
	key   scan.DerivedKey
	value scan.DerivedValue
	// stamp is any at which the value is right.
	stamp atomic.Uint64
	bytes int
}

// Derived is scan.DerivingBatch.Derived, at a stamp that a ledger from c serves.
func (c *Cache) Derived(l *Ledger, columns scan.Columns, key scan.DerivedKey, stamp topology.Stamp) scan.Derived {
	set := l.derived
	d := set.find(key)
	if d == nil {
		return scan.Derived{Wanted: set.missed[key.Hash%rememberedMisses].Swap(key.Hash) == key.Hash}
	}
	kept := topology.Stamp(d.stamp.Load())
	stall.Here()
	// A ledger is sure to list only the changes up to the stamps that were closed before it was loaded.
	if kept > stamp {
		if l = c.Peek(l.id, stamp, int(l.devices)); l == nil || l.derived != set {
			return scan.Derived{}
		}
	}
	if kept < l.floor {
		return scan.Derived{Wanted: true}
	}
	found := scan.Derived{Value: d.value, Stale: l.Between(kept, stamp, columns)}
	// A value stays above the floor for as long as it is used.
	if last := len(l.changes) - 1; found.Stale.IsEmpty() && stamp > kept && last >= 0 && l.changes[last].reach > kept {
		d.stamp.Store(uint64(stamp))
	}
	return found
}

func (s *derivedSet) find(key scan.DerivedKey) *derived {
	for i := range s.hashes {
		if s.hashes[i].Load() != key.Hash {
			continue
		}
		if d := s.values[i].Load(); d != nil && d.key == key {
			return d
		}
	}
	return nil
}

// PrefetchDerived starts to load a table's value whose key has that hash.
func (c *Cache) PrefetchDerived(id catalog.TableID, hash uint32) {
	l := c.find(id)
	for i := 0; l != nil && i < derivedValues; i++ {
		if d := l.derived.values[i].Load(); d != nil && l.derived.hashes[i].Load() == hash {
			d.value.Prefetch()
			return
		}
	}
}

// KeepDerived is scan.DerivingBatch.KeepDerived, for a value at a stamp that a ledger in c serves.
func (b *Budget) KeepDerived(c *Cache, l *Ledger, read scan.RowRead, key scan.DerivedKey, stamp topology.Stamp, value scan.DerivedValue, bytes int) {
	if bytes > mostDerivedBytes {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	set, place := l.derived, rand.IntN(derivedValues)
	for i := range set.values {
		d := set.values[i].Load()
		if d != nil && d.key == key && d.stamp.Load() > uint64(stamp) {
			return
		} else if d == nil || d.key == key {
			place = i
			break
		}
	}
	fresh := &derived{key: key, value: value, bytes: bytes}
	fresh.stamp.Store(uint64(stamp))
	set.values[place].Store(fresh)
	set.hashes[place].Store(key.Hash)
	if b.joined == nil {
		b.joined = map[catalog.TableID]scan.Columns{}
	}
	b.joined[read.Table] |= read.Columns
	b.countLocked(c)
	b.makeRoomLocked()
}

// reaches reports whether some value is of a stamp or a later one.
func (s *derivedSet) reaches(stamp topology.Stamp) bool {
	for i := range s.values {
		if d := s.values[i].Load(); d != nil && d.stamp.Load() >= uint64(stamp) {
			return true
		}
	}
	return false
}

func (s *derivedSet) bytes() (bytes int) {
	for i := range s.values {
		if d := s.values[i].Load(); d != nil {
			bytes += d.bytes
		}
	}
	return bytes
}
