package mqtt

import (
	"hash/maphash"
	"math"
)

// repeats knows the messages that a broker sends again because it got no acknowledgement. One with no timestamp would get a second time.
//
// A message that was lost on its way is marked as resent too, and may equal an earlier one. So it counts as
// a repeat only if its id cannot have been given out again. In doubt it is doubled, and not lost.
type repeats struct {
	seed maphash.Seed
	last map[uint16]receipt
	// count is of the messages so far. reusesIDs says that the broker does not use up the ids before it starts again.
	count     int
	reusesIDs bool
}

type receipt struct {
	hash           uint64
	number         int
	isAcknowledged bool
}

// has reports whether a message has come before, and otherwise notes it.
func (r *repeats) has(m *message) bool {
	if r.last == nil {
		r.seed, r.last = maphash.MakeSeed(), map[uint16]receipt{}
	}
	hash := maphash.Comparable(r.seed, [2]uint64{maphash.String(r.seed, m.topic), maphash.Bytes(r.seed, m.payload)})
	last, isKnown := r.last[m.packetID]
	isRecent := isKnown && r.count-last.number < math.MaxUint16/2
	if isKnown && m.isResent && last.hash == hash && (!last.isAcknowledged || isRecent && !r.reusesIDs) {
		r.last[m.packetID] = receipt{hash, last.number, false}
		return true
	}
	if r.count, r.reusesIDs = r.count+1, r.reusesIDs || isRecent; !isKnown || last.isAcknowledged {
		r.last[m.packetID] = receipt{hash, r.count, false}
	}
	return false
}

func (r *repeats) acknowledge(packetIDs []uint16) {
	for _, id := range packetIDs {
		if last, isKnown := r.last[id]; isKnown {
			r.last[id] = receipt{last.hash, last.number, true}
		}
	}
}
