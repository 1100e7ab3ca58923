package gossip

import (
	"slices"
	"time"

	"shoal/internal/values/topology"
)

// A node that was cut off comes back suspecting sound nodes, and in a large cluster few know a newer beat of those.
// So its suspicions are only rumours. They are passed on, which has them refuted, and count only if they are not.

const (
	// returningFor outlasts the suspicions that a node brings back.
	returningFor = 30 * time.Second
	// believeAfter lets a rumour cross the largest cluster, and its refutation too.
	believeAfter = 20 * time.Second
)

// liveness is in order of gravity.
type liveness byte

const (
	isUp liveness = iota
	isRumoured
	isDown
)

func (e *entry) liveness() liveness {
	switch {
	case e.down:
		return isDown
	case e.rumouredUntil != 0:
		return isRumoured
	}
	return isUp
}

func (e *entry) isReturning(now time.Duration) bool {
	return e.down || e.returnedAt != 0 && now-e.returnedAt < returningFor
}

func (t *table) noteRumour(now time.Duration, id topology.NodeID) {
	if e := t.entry(id); e.rumouredUntil == 0 {
		e.rumouredUntil, t.rumoured = now+believeAfter, append(t.rumoured, id)
	}
}

func (t *table) believeRumours(now time.Duration) {
	t.rumoured = slices.DeleteFunc(t.rumoured, func(id topology.NodeID) bool {
		if until := t.entry(id).rumouredUntil; until != 0 && now >= until {
			t.setDown(now, id, true)
		}
		return t.entry(id).rumouredUntil == 0
	})
}
