package replica

import (
	"time"

	"shoal/internal/clock"
)

// All nodes tick together. So a voter's one sync serves the appends of all its leaders, and each of them gets one answer.

// gatherFor is the longest that entries of a tick wait for those of the other nodes.
const gatherFor = 2 * time.Millisecond

// isGathering reports whether records that have waited since the given time should go on waiting for some node's tick.
func (h *Host) isGathering(since time.Duration) bool {
	if h.now >= since+gatherFor {
		return false
	}
	for _, p := range h.liveness.peers {
		if (p.beatAt + tickInterval - since).Abs() < gatherFor {
			return true
		}
	}
	return h.ledBefore.ahead > 0 && h.tickAt < since+gatherFor
}

// beatError returns a part of how late this tick is on the cluster clock.
func (h *Host) beatError(late time.Duration) time.Duration {
	now := h.clock.Estimate()
	if now == 0 || late > tickInterval/4 {
		return 0
	}
	phase := time.Duration(now%clock.Ticks(tickInterval))*clock.Tick + clock.Tick/2 - late
	if phase > tickInterval/2 {
		phase -= tickInterval
	}
	return phase / 8
}
