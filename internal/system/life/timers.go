package life

import (
	"sync/atomic"
	"time"

	"shoal/internal/values/topology"
)

// PeerTimer bounds how far a peer's timer was ahead of this node's Age at a time. The zero value bounds nothing.
type PeerTimer struct {
	// Of names the timer, since a peer's next one has nothing to do with it.
	Of            uint64
	MostAhead, At time.Duration
}

// timerSlots is how many peers' timers outlast the process. Any one of them exposes a restore.
const timerSlots = 32

// timerSlot is free while of is 0.
type timerSlot struct {
	of, node      atomic.Uint64
	mostAhead, at atomic.Int64
}

// PeerTimer returns what KeepPeerTimer was last given for a node, unless another has taken its place.
func (l *Lives) PeerTimer(node topology.NodeID) PeerTimer {
	slot := &l.Memory.timers[node%timerSlots]
	if slot.node.Load() != uint64(node) {
		return PeerTimer{}
	}
	return PeerTimer{slot.of.Load(), time.Duration(slot.mostAhead.Load()), time.Duration(slot.at.Load())}
}

// KeepPeerTimer has one caller at a time.
func (l *Lives) KeepPeerTimer(node topology.NodeID, timer PeerTimer) {
	slot := &l.Memory.timers[node%timerSlots]
	slot.of.Store(0)
	slot.node.Store(uint64(node))
	slot.mostAhead.Store(int64(timer.MostAhead))
	slot.at.Store(int64(timer.At))
	slot.of.Store(timer.Of)
}
