package rows

import (
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/btree"
)

type entry struct {
	key   string
	chain []byte
}

// Layer is the chains that changed between two saves. It is immutable.
type Layer struct {
	tree *btree.BTreeG[entry]
	// written is set once the disk holds the layer. It is nil for the newest layer.
	written *atomic.Bool
}

// Each visits the layer's chains in key order, and stops at the first error.
func (l Layer) Each(visit func(key string, chain []byte) error) (err error) {
	if l.tree != nil {
		l.tree.Ascend(func(e entry) bool {
			err = visit(e.key, e.chain)
			return err == nil
		})
	}
	return err
}

// first returns the layer's first entry from key from up to end, if there is one.
func (l Layer) first(from, end string) (found entry) {
	l.tree.AscendRange(entry{key: from}, entry{key: end}, func(e entry) bool {
		found = e
		return false
	})
	return found
}

// Overlay is layers that take the place of what the disk holds, oldest first. It is
// immutable, and any goroutine may use it.
type Overlay []Layer

// Get returns a row's chain, if the overlay has it.
func (o Overlay) Get(key string) ([]byte, bool) {
	for _, layer := range slices.Backward(o) {
		if e, ok := layer.tree.Get(entry{key: key}); ok {
			return e.chain, true
		}
	}
	return nil, false
}

// Scan visits the rows from key from up to end, in order, until visit returns false.
// disk must be at least as new as the overlay. A visit's arguments are valid only
// during it.
func (o Overlay) Scan(disk *pebble.Iterator, from, end []byte, visit func(key, chain []byte) bool) error {
	heads, stop := make([]entry, len(o)), string(end)
	for i, layer := range o {
		heads[i] = layer.first(string(from), stop)
	}
	disk.SetBounds(from, end)
	for valid := disk.First(); ; {
		var next entry
		for _, head := range heads {
			if head.key != "" && (next.key == "" || head.key <= next.key) {
				next = head
			}
		}
		for ; valid && (next.key == "" || string(disk.Key()) <= next.key); valid = disk.Next() {
			chain, err := disk.ValueAndErr()
			if err != nil || string(disk.Key()) != next.key && !visit(disk.Key(), chain) {
				return err
			}
		}
		if err := disk.Error(); err != nil || next.key == "" || !visit([]byte(next.key), next.chain) {
			return err
		}
		for i := range heads {
			if heads[i].key == next.key {
				heads[i] = o[i].first(next.key+"\x00", stop)
			}
		}
	}
}

// Changes collects a range's changed chains until the disk holds them. It belongs
// to one goroutine. The zero Changes is empty.
type Changes struct {
	saving Overlay
	newest *btree.BTreeG[entry]
}

// Get returns a row's chain, if the disk may lack it.
func (c *Changes) Get(key string) ([]byte, bool) {
	if c.newest != nil {
		if e, ok := c.newest.Get(entry{key: key}); ok {
			return e.chain, true
		}
	}
	return c.saving.Get(key)
}

// Set replaces a row's chain, which must not change afterwards.
func (c *Changes) Set(key string, chain []byte) {
	const degree = 8
	if c.newest == nil {
		c.newest = btree.NewG(degree, func(a, b entry) bool { return a.key < b.key })
	}
	c.newest.ReplaceOrInsert(entry{key, chain})
}

// Seal returns what changed since the last Seal, for the caller to put on disk and
// then set written. Layers must be written in the order that they were sealed.
func (c *Changes) Seal(written *atomic.Bool) Layer {
	layer := Layer{c.newest, written}
	if c.newest != nil {
		c.saving, c.newest = append(slices.Clip(c.saving), layer), nil
	}
	return layer
}

// Inherit takes on the sealed layers of a range that is being split or merged.
func (c *Changes) Inherit(from *Changes) {
	// Neighbours may share layers from the range that they were split from. Those stay
	// in front, where each side's later layers override them.
	merged := slices.Clip(c.saving)
	for _, layer := range from.saving {
		if !slices.Contains(merged, layer) {
			merged = append(merged, layer)
		}
	}
	c.saving = merged
	// One side may have dropped a layer that overrides one that the other still has.
	c.Trim()
}

// Trim forgets the layers that the disk holds, and reports whether there were any.
func (c *Changes) Trim() bool {
	isWritten := func(l Layer) bool { return l.written.Load() }
	if !slices.ContainsFunc(c.saving, isWritten) {
		return false
	}
	// Going from new to old, a layer is never kept after a newer one was dropped.
	var kept Overlay
	for _, layer := range slices.Backward(c.saving) {
		if !isWritten(layer) {
			kept = append(kept, layer)
		}
	}
	slices.Reverse(kept)
	c.saving = kept
	return true
}

// Overlay returns the changes so far.
func (c *Changes) Overlay() Overlay {
	if c.newest == nil {
		return c.saving
	}
	return append(slices.Clip(c.saving), Layer{tree: c.newest.Clone()})
}
