package rows

import "unsafe"

// maxSlabBytes bounds what one surviving row can keep in memory.
const maxSlabBytes = 64 << 10

// Arena packs the keys and chains of one command into a few slabs, so that a large commit does not
// leave the collector millions of objects to mark. The zero value is empty. It belongs to one goroutine.
type Arena struct {
	slab []byte
	// total is what has been kept. Slabs grow with it, so a small command wastes nothing.
	total int
}

// Keep returns lasting copies, which must not be changed.
func (a *Arena) Keep(key, chain []byte) (string, []byte) {
	size := len(key) + len(chain)
	if size > cap(a.slab)-len(a.slab) {
		a.slab = make([]byte, 0, max(size, min(a.total/4, maxSlabBytes)))
	}
	start := len(a.slab)
	a.slab, a.total = append(append(a.slab, key...), chain...), a.total+size
	kept := a.slab[start:len(a.slab):len(a.slab)]
	return unsafe.String(unsafe.SliceData(kept), len(key)), kept[len(key):]
}

// KeepText returns a lasting copy.
func (a *Arena) KeepText(text string) string {
	kept, _ := a.Keep([]byte(text), nil)
	return kept
}
