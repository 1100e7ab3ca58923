package clock

import (
	"time"

	"shoal/internal/values/topology"
)

// estimator follows the keepers' counters, which are thought to have come to anchor at anchorAt. No answer depends on it.
type estimator struct {
	anchor   topology.Stamp
	anchorAt time.Duration
}

func (e *estimator) projected(now time.Duration) topology.Stamp {
	return e.anchor + topology.Stamp((now-e.anchorAt)/Tick)
}

// dueAt returns when the counters come to a stamp.
func (e *estimator) dueAt(stamp topology.Stamp) time.Duration {
	return e.anchorAt + time.Duration(min(max(stamp, e.anchor)-e.anchor, forgottenLeap))*Tick
}

// next is Clock.Next.
func (e *estimator) next(now time.Duration, period topology.Stamp, after time.Duration) (stamp topology.Stamp, in time.Duration) {
	stamp = e.projected(now + after)
	stamp += period - stamp%period
	return stamp, e.dueAt(stamp) - now
}

// guess is at most limit above a stamp that was read, and 0 if nothing is known.
func (e *estimator) guess(now time.Duration, read, limit topology.Stamp) topology.Stamp {
	if e.anchor == 0 || read == 0 {
		return 0
	}
	return min(e.projected(now), read+limit)
}

// follow takes the counter of an answer. The anchor stays at the earliest moment that fits, which is nearest the tick.
func (e *estimator) follow(m *message, now time.Duration) {
	ticked := now - m.sinceTick
	earlier := m.counter >= e.anchor && ticked < e.dueAt(m.counter)
	if e.anchor == 0 || earlier || m.sentAt >= e.anchorAt && m.counter+1 < e.projected(m.sentAt) {
		e.anchor, e.anchorAt = m.counter, ticked
	}
}
