package replica

import "time"

// A node with many replicas would spend more on their ticks than on their writes. So one that has nothing to time rests: it takes
// only every so many ticks, until Raft has work for it, a reader waits or its range comes into use.

// maxRestTicks keeps a resting replica's watch on its peers from lapsing.
const maxRestTicks = uint64(watchLinger / 2 / tickInterval)

// restTicks returns every how many ticks a resting replica takes one.
func (h *Host) restTicks() uint64 {
	if h.now >= h.busyUntil || h.draining || h.tuning.TickedReplicas == 0 {
		return 1
	}
	return min(uint64(len(h.ordered)/h.tuning.TickedReplicas)+1, maxRestTicks)
}

// sitsOut reports whether the replica does without the present tick.
func (r *replica) sitsOut(restTicks uint64) bool {
	return r.resting && (r.host.ticks+uint64(r.id))%restTicks != 0
}

func (h *Host) tickReplicas(restTicks uint64) {
	h.led, h.ledBefore = ledRanges{}, h.led
	for _, r := range h.ordered {
		if !r.sitsOut(restTicks) {
			r.led = ledRanges{}
			r.tick()
			r.resting = restTicks > 1 && r.mayRest()
		}
		h.led.add(r.led)
	}
}

func (r *replica) mayRest() bool {
	now := r.host.now
	if !r.usable() || r.dirty || r.leader == 0 || r.rejoin != nil || len(r.changes)+len(r.answers.held) > 0 || r.state.reshaping() ||
		r.readers.unmet() || now < r.readers.stalledUntil || !r.host.liveness.live(r.leader) {
		return false
	}
	l := r.leading
	return l == nil || l.opening == nil && l.successor == 0 && !l.administering && r.writes.queued.bytes == 0 && len(l.unreleased)+len(l.uncounted) == 0
}

// ledRanges sums up, over one tick, the ranges that a node leads.
type ledRanges struct {
	// reads counts what calls for a lead, and ahead the ranges that have one, whose margins are summed.
	reads   float64
	ahead   int
	margins time.Duration
}

func (l *ledRanges) add(other ledRanges) {
	l.reads, l.ahead, l.margins = l.reads+other.reads, l.ahead+other.ahead, l.margins+other.margins
}
