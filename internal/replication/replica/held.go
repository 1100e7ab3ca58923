package replica

import (
	"sync/atomic"
	"unsafe"

	"shoal/internal/values/topology"
)

// heldMarks has the newest mark that the node has taken of each range. It copies them to Config.Shared, so
// that they are forgotten only with the machine's memory.
type heldMarks struct {
	host    *Host
	byRange map[topology.RangeID]heldMark
	// forgotten is at or above every mark that the node has taken and lost. It is never until that is known.
	forgotten topology.Stamp
	// head and slots lie in Config.Shared. head is nil if that is not in use.
	head  *sharedHead
	slots []sharedMark
}

type heldMark struct {
	mark
	// own says that this run made the mark, and so has seen every one of its term.
	own  bool
	slot int
}

// Stores to shared memory are atomic so that they happen in order, wherever the process is killed.
// Another layout must keep the runs at other offsets, so that neither takes the other's marks for whole.
type sharedHead struct {
	forgotten atomic.Uint64
	// run is the one whose marks these are, or 0 while they are not whole.
	run atomic.Uint64
	// inherited is the run before, while the marks are as that left them. A run that is killed as it starts may never reach the disk.
	inherited atomic.Uint64
}

// sharedMark is free if rangeID is 0. A new mark is written beside the old one, which current then leaves.
type sharedMark struct {
	rangeID, current atomic.Uint64
	marks            [2]struct{ term, index, closed atomic.Uint64 }
}

// restore takes the marks of the run before, if they are there. Those of any other run are not the disk's newest.
func (x *heldMarks) restore() {
	h := x.host
	x.byRange, x.forgotten = map[topology.RangeID]heldMark{}, never
	if h.identity.epochIsNew {
		x.forgotten = 0
	}
	if h.config.Shared == nil {
		return
	}
	x.layOut()
	runs := h.identity.runs
	isLastRun := func(id *atomic.Uint64) bool { return runID(id.Load()) == runs[len(runs)-2].id }
	whole := !h.identity.epochIsNew && (isLastRun(&x.head.run) || isLastRun(&x.head.inherited))
	if whole {
		x.forgotten = topology.Stamp(x.head.forgotten.Load())
		x.head.inherited.Store(uint64(runs[len(runs)-2].id))
	} else {
		x.change()
	}
	x.head.run.Store(0)
	for i := range x.slots {
		slot := &x.slots[i]
		if id, m := topology.RangeID(slot.rangeID.Load()), &slot.marks[slot.current.Load()%2]; whole && id != 0 {
			x.byRange[id] = heldMark{mark: mark{m.term.Load(), m.index.Load(), topology.Stamp(m.closed.Load())}, slot: i}
		} else {
			slot.rangeID.Store(0)
		}
	}
	x.head.forgotten.Store(uint64(x.forgotten))
	x.head.run.Store(uint64(h.identity.run()))
}

// change comes before any change to the marks.
func (x *heldMarks) change() {
	if x.head != nil {
		x.head.inherited.Store(0)
	}
}

func (x *heldMarks) layOut() {
	data := x.host.config.Shared.Bytes()
	rest := data[unsafe.Sizeof(sharedHead{}):]
	x.head = (*sharedHead)(unsafe.Pointer(&data[0]))
	x.slots = unsafe.Slice((*sharedMark)(unsafe.Pointer(&rest[0])), len(rest)/int(unsafe.Sizeof(sharedMark{})))
}

// bound takes a stamp at or above every mark that was lost.
func (x *heldMarks) bound(stamp topology.Stamp) {
	if x.forgotten = min(x.forgotten, stamp); x.head != nil {
		x.head.forgotten.Store(uint64(x.forgotten))
	}
}

// forgottenUpTo returns forgotten, or else starts the read of the clock that will tell it.
func (x *heldMarks) forgottenUpTo() (stamp topology.Stamp, known bool) {
	if x.forgotten == never {
		x.host.clock.read()
	}
	return x.forgotten, x.forgotten != never
}

// hold comes before a mark is shown to a reader or a peer.
func (x *heldMarks) hold(id topology.RangeID, taken mark, own bool) {
	held, known := x.byRange[id]
	if held.newer(taken) == held.mark {
		return
	}
	x.change()
	if !known {
		held.slot = x.freeSlot()
	}
	if x.byRange[id] = (heldMark{taken, own, held.slot}); x.head == nil {
		return
	}
	slot := &x.slots[held.slot]
	next := slot.current.Load() + 1
	m := &slot.marks[next%2]
	m.term.Store(taken.term)
	m.index.Store(taken.index)
	m.closed.Store(uint64(taken.closed))
	slot.current.Store(next)
	slot.rangeID.Store(uint64(id))
}

// freeSlot gives up the shared memory if it has no room.
func (x *heldMarks) freeSlot() int {
	for slot := 0; x.head != nil; slot++ {
		if slot == len(x.slots) {
			if err := x.host.config.Shared.Grow(); err != nil {
				x.host.logger.Warn("shared memory is full, so restarts of this node may end open snapshots", "error", err)
				x.head.run.Store(0)
				x.head, x.slots = nil, nil
				break
			}
			x.layOut()
		}
		if x.slots[slot].rangeID.Load() == 0 {
			return slot
		}
	}
	return 0
}

// drop forgets the mark of a range that the node has durably given up.
func (x *heldMarks) drop(id topology.RangeID) {
	if held, known := x.byRange[id]; known && x.head != nil {
		x.change()
		x.slots[held.slot].rangeID.Store(0)
	}
	delete(x.byRange, id)
}
