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
	// unproven is set from a reboot until all replicas have rejoined.
	unproven bool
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

// sharedVersion names the layout of sharedHead and sharedMark. A program takes any other for memory that was lost.
const sharedVersion = 1

// Stores to shared memory are atomic so that they happen in order, wherever the process is killed.
type sharedHead struct {
	// version comes first in every layout. It is 0 while the marks are not whole.
	version, forgotten atomic.Uint64
	// run is the one whose marks these are. Until that is on the disk, the run before it is named too.
	run, previousRun atomic.Uint64
}

// sharedMark is free if rangeID is 0. A new mark is written beside the old one, which current then leaves.
type sharedMark struct {
	rangeID, current atomic.Uint64
	marks            [2]struct{ term, index, closed atomic.Uint64 }
}

// restore takes the marks of the disk's last run, if they are there. Those of any other are not the disk's newest.
// last is 0 if that run was in another epoch. proven says that its life goes on, as under a trusted anchor, and that it had rejoined.
func (x *heldMarks) restore(last runID, proven bool) {
	h := x.host
	proven = proven && last != 0
	x.byRange, x.forgotten = map[topology.RangeID]heldMark{}, never
	if h.identity.epochIsNew {
		x.forgotten = 0
	}
	if h.config.Shared == nil {
		x.unproven = !proven && !h.identity.epochIsNew
		return
	}
	x.layOut()
	survived := x.head.names(last)
	if !survived {
		if !h.identity.epochIsNew {
			h.logger.Info("shared memory holds nothing of this node's last run, as after a reboot")
		}
		x.head.version.Store(0)
		clear(h.config.Shared.Bytes())
		x.head.forgotten.Store(uint64(x.forgotten))
		x.head.version.Store(sharedVersion)
	}
	x.forgotten = topology.Stamp(x.head.forgotten.Load())
	for i := range x.slots {
		slot := &x.slots[i]
		if id, m := topology.RangeID(slot.rangeID.Load()), &slot.marks[slot.current.Load()%2]; id != 0 {
			x.byRange[id] = heldMark{mark: mark{m.term.Load(), m.index.Load(), topology.Stamp(m.closed.Load())}, slot: i}
		}
	}
	_, noted := x.byRange[unprovenKey]
	x.setUnproven((x.unproven || noted || !survived && !proven) && !h.identity.epochIsNew)
	x.passOn(last)
}

// unprovenKey is no range's id. A mark under it has unproven outlast the process.
const unprovenKey = FirstLeftoverID

func (x *heldMarks) setUnproven(unproven bool) {
	if x.unproven = unproven; !unproven {
		x.drop(unprovenKey)
	} else if x.head != nil {
		x.hold(unprovenKey, mark{term: 1}, false)
	}
}

func (s *sharedHead) names(id runID) bool {
	return s.version.Load() == sharedVersion && id != 0 && (runID(s.run.Load()) == id || runID(s.previousRun.Load()) == id)
}

// passOn gives the marks of last to the run that has just been recorded. A kill may leave either as the disk's last.
func (x *heldMarks) passOn(last runID) {
	if x.head == nil {
		return
	}
	x.head.previousRun.Store(uint64(last))
	x.head.run.Store(uint64(x.host.identity.run()))
	x.host.disk.afterSync(func() {
		if x.head != nil {
			x.head.previousRun.CompareAndSwap(uint64(last), 0)
		}
	})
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

// doubt allows for marks that were lost up to now.
func (x *heldMarks) doubt() {
	x.forgotten = never
	x.bound(never)
	for id, held := range x.byRange {
		held.own = false
		x.byRange[id] = held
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
				x.head.version.Store(0)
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
		x.slots[held.slot].rangeID.Store(0)
	}
	delete(x.byRange, id)
}
