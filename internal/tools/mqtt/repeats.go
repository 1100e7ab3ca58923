package mqtt

import (
	"math"
	"time"
)

// crossingTime is how long after an acknowledgement a copy may arrive that the broker sent before it.
const crossingTime = time.Minute

// repeats knows the messages that a broker sends again because it got no acknowledgement. One with no timestamp would get a second time.
//
// A message that was lost on its way is marked as resent too, and may equal an earlier one. So it counts as
// a repeat only if its id cannot have been given out again. In doubt it is doubled, and not lost.
type repeats struct {
	last map[uint16]receipt
	// count is of the messages so far, and connection of the connections. reusesIDs says that the broker does not use up the ids before it starts again.
	count, connection int
	reusesIDs         bool
}

type receipt struct {
	hash               fingerprint
	number, connection int
	// acknowledgedAt is zero until then.
	acknowledgedAt time.Time
}

// novelty says what to do with a message.
type novelty uint8

const (
	isNew novelty = iota
	// isRepeat needs only an acknowledgement.
	isRepeat
	// isCopy has or will get one on this connection. A second could meet another message under the same id.
	isCopy
)

// judge tells whether a message has come before, and notes it.
func (r *repeats) judge(m *message) novelty {
	if r.last == nil {
		r.last = map[uint16]receipt{}
	}
	hash := m.fingerprint()
	last, isKnown := r.last[m.packetID]
	isRecent, isOwed := isKnown && r.count-last.number < math.MaxUint16/2, isKnown && last.acknowledgedAt.IsZero()
	switch {
	case !isKnown || !m.isResent || last.hash != hash:
	case last.connection == r.connection && (isOwed || time.Since(last.acknowledgedAt) < crossingTime):
		return isCopy
	case isOwed || isRecent && !r.reusesIDs:
		r.last[m.packetID] = receipt{hash: hash, number: last.number, connection: r.connection}
		return isRepeat
	}
	if r.count, r.reusesIDs = r.count+1, r.reusesIDs || isRecent; !isOwed {
		r.last[m.packetID] = receipt{hash: hash, number: r.count, connection: r.connection}
	}
	return isNew
}

func (r *repeats) acknowledge(packetIDs []uint16) (acknowledged []fingerprint) {
	now := time.Now()
	for _, id := range packetIDs {
		if last, isKnown := r.last[id]; isKnown {
			last.acknowledgedAt = now
			r.last[id], acknowledged = last, append(acknowledged, last.hash)
		}
	}
	return acknowledged
}
