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

type tree = btree.BTreeG[entry]

// Layer is the chains that changed between two saves. They never change, and are let go
// once the disk holds them. Any goroutine may use a Layer.
type Layer struct {
	chains atomic.Pointer[tree]
	bytes  int
}

// Bytes returns about the most that writing a sealed layer takes.
func (l *Layer) Bytes() int { return l.bytes }

func newLayer(chains *tree) *Layer {
	l := new(Layer)
	l.chains.Store(chains)
	return l
}

// Each visits the layer's chains in key order, and stops at the first error.
func (l *Layer) Each(visit func(key string, chain []byte) error) (err error) {
	if chains := l.chains.Load(); chains != nil {
		chains.Ascend(func(e entry) bool {
			err = visit(e.key, e.chain)
			return err == nil
		})
	}
	return err
}

// Written says that the disk holds the layer. Layers must be written in the order in
// which they were sealed.
func (l *Layer) Written() { l.chains.Store(nil) }

func (l *Layer) isWritten() bool { return l.chains.Load() == nil }

// Layers is a range's layers, oldest first. It is immutable.
type Layers []*Layer

// Overlay takes hold of what the disk may lack. Going from new to old, it never holds a
// layer without those that override it.
func (layers Layers) Overlay() (o Overlay) {
	for _, layer := range slices.Backward(layers) {
		if chains := layer.chains.Load(); chains != nil {
			o = append(o, chains)
		}
	}
	return o
}

// Overlay is chains that take the place of those on disk, newest first.
type Overlay []*tree

// cursor reads a tree's entries in ever longer runs, as the tree has no iterator that can pause.
type cursor struct {
	chains *tree
	end    string
	// head is the next entry, and has no key at the end. ahead follows it, and more says that it may not be all.
	head  entry
	ahead []entry
	more  bool
	// run is how many entries were last read ahead.
	run int
}

func (c *cursor) seek(from string) {
	const longestRun = 128
	c.head, c.more = entry{}, false
	if c.run > 0 {
		c.ahead = make([]entry, 0, c.run)
	}
	c.chains.AscendRange(entry{key: from}, entry{key: c.end}, func(e entry) bool {
		if c.head.key == "" {
			c.head = e
		} else {
			c.ahead = append(c.ahead, e)
		}
		c.more = len(c.ahead) == c.run
		return !c.more
	})
	c.run = min(2*c.run+1, longestRun)
}

func (c *cursor) next() {
	switch {
	case len(c.ahead) > 0:
		c.head, c.ahead = c.ahead[0], c.ahead[1:]
	case c.more:
		c.seek(c.head.key + "\x00")
	default:
		c.head = entry{}
	}
}

// Scan visits the rows from key from up to end, in order, until visit returns false.
// disk must have been opened after the overlay was taken. A visit's arguments are valid
// only during it.
func (o Overlay) Scan(disk *pebble.Iterator, from, end []byte, visit func(key, chain []byte) bool) error {
	cursors, stop := make([]cursor, len(o)), string(end)
	for i, chains := range o {
		cursors[i] = cursor{chains: chains, end: stop}
		cursors[i].seek(string(from))
	}
	disk.SetBounds(from, end)
	for valid := disk.First(); ; {
		var next entry
		for i := range cursors {
			if head := cursors[i].head; head.key != "" && (next.key == "" || head.key < next.key) {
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
		for i := range cursors {
			if cursors[i].head.key == next.key {
				cursors[i].next()
			}
		}
	}
}

// Before returns a key from which up to end neither the disk nor any layer has more than count
// chains. Unless that key is from, one of them has just that many.
func (o Overlay) Before(disk *pebble.Iterator, from, end []byte, count int) ([]byte, error) {
	start := string(from)
	for _, chains := range o {
		left := count
		chains.DescendRange(entry{key: string(end)}, entry{key: start}, func(e entry) bool {
			if e.key != string(end) {
				left--
			}
			if left == 0 {
				start = e.key
			}
			return left > 0
		})
	}
	disk.SetBounds([]byte(start), end)
	for valid, left := disk.Last(), count; valid; valid = disk.Prev() {
		left--
		if left == 0 {
			return slices.Clone(disk.Key()), nil
		}
	}
	return []byte(start), disk.Error()
}

// Changes collects a range's changed chains until the disk holds them. It belongs
// to one goroutine. The zero Changes is empty.
type Changes struct {
	sealed Layers
	newest *tree
	// bytes is that of the next layer.
	bytes int
}

// Get returns a row's chain, if the disk may lack it.
func (c *Changes) Get(key string) ([]byte, bool) { return c.GetOver(c.Sealed(), key) }

// Sealed takes hold of the chains that are on their way to the disk.
func (c *Changes) Sealed() Overlay { return c.sealed.Overlay() }

// GetOver is Get for a disk as it was at some time after Sealed was called.
func (c *Changes) GetOver(sealed Overlay, key string) ([]byte, bool) {
	if c.newest != nil {
		if e, ok := c.newest.Get(entry{key: key}); ok {
			return e.chain, true
		}
	}
	for _, chains := range sealed {
		if e, ok := chains.Get(entry{key: key}); ok {
			return e.chain, true
		}
	}
	return nil, false
}

// Set replaces a row's chain, which must not change afterwards.
func (c *Changes) Set(key string, chain []byte) {
	const degree = 8
	if c.newest == nil {
		c.newest = btree.NewG(degree, func(a, b entry) bool { return a.key < b.key })
	}
	// A row may take two records, both with its key.
	const recordBytes = 4
	c.bytes += len(chain)
	if old, replaced := c.newest.ReplaceOrInsert(entry{key, chain}); replaced {
		c.bytes -= len(old.chain)
	} else {
		c.bytes += 2 * (recordBytes + len(key))
	}
}

// Bytes returns about what the changes since the last Seal take.
func (c *Changes) Bytes() int { return c.bytes }

// Seal returns what changed since the last Seal, for the caller to write.
func (c *Changes) Seal() *Layer {
	layer := newLayer(c.newest)
	layer.bytes, c.bytes = c.bytes, 0
	c.sealed, c.newest = slices.DeleteFunc(append(slices.Clip(c.sealed), layer), (*Layer).isWritten), nil
	return layer
}

// Inherit takes on the sealed layers of a range that is being split or merged.
func (c *Changes) Inherit(from *Changes) {
	// Neighbours may share layers from the range that they were split from. Those stay
	// in front, where each side's later layers override them.
	for _, layer := range from.sealed {
		if !slices.Contains(c.sealed, layer) {
			c.sealed = append(slices.Clip(c.sealed), layer)
		}
	}
}

// Layers returns the changes so far.
func (c *Changes) Layers() Layers {
	if c.newest == nil {
		return c.sealed
	}
	return append(slices.Clip(c.sealed), newLayer(c.newest.Clone()))
}
