package series

import (
	"slices"

	"shoal/internal/values/topology"
)

// Adopted is a slot that has just got its only reading. Segments have that, and earlier ones from First on.
type Adopted struct {
	Slot  Slot
	First int64
}

// Adopt has the slots show their segments from a stamp on, which is the newest. The column must have nothing unpublished,
// and readers at that stamp must get a copy of it, as its index lacks those readings. No reader will be below oldest.
func (w *Writer) Adopt(c *Column, adopted []Adopted, stamp, oldest topology.Stamp, archive Archive) {
	w.foldLog(c, oldest, archive)
	t := &w.next
	c.sealed = slices.Concat(c.sealed, slices.Repeat(Progress{never}, max(0, len(c.newest)-len(c.sealed))))
	for _, a := range adopted {
		c.sealed[a.Slot], t.archived[a.Slot] = c.newest[a.Slot], c.newest[a.Slot]-1
		w.marks.add(mark{stamp, a.Slot, a.First})
	}
	t.marks, t.oldest, t.trimmed = w.marks.finish(t.marks), never, t.trimmed+len(adopted)
	w.install(c, new(log), 1)
}
