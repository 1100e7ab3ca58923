package replica

import (
	"time"

	"shoal/internal/clock"
	"shoal/internal/values/topology"
)

// At each beat, a node's ranges that close ahead propose the writes that have gathered, and close up to the
// stamp of the next beat's. Beats follow the cluster clock, so that a voter's one sync serves the appends of all its leaders.

const (
	// The time between beats is minPeriod doubled some times, or a multiple of tickInterval up to maxPeriod.
	minPeriod, maxPeriod = tickInterval / 4, 3 * tickInterval
	// It is what the clock's Tempo says at least, unless Settings.Lead asks for less. Only a node with few peers, which are near, has it under a tick.
	quickPeers, quickRoundTrip = 8, 2 * time.Millisecond
	// A period allows that much for each range that closes ahead.
	periodPerRange = tickInterval / 128
	// A beat comes so long after a round of the clock at any tempo, when the writes which that round let go have reached their leaders.
	afterRound = 2 * time.Millisecond
	// maxGather is the longest that the entries of a beat wait for those of the other nodes.
	maxGather = 2 * time.Millisecond
)

// beat is a Host's one periodic timer. It runs ticks and beats, at the same wake-ups.
type beat struct {
	host   *Host
	period time.Duration
	// wakeAt is the next wake-up, and wokeAt was the last. Timers set for another time do nothing.
	wakeAt, wokeAt time.Duration
	// stalled sums how much later than usual the wake-ups were since the last tick.
	stalled time.Duration
	// The next tick is due about tickAt, and the next beat at nextAt, when the clock should come to nextStamp.
	tickAt, nextAt time.Duration
	nextStamp      topology.Stamp
	// patient counts the writes that could have waited for the next beat. usuallyPatient is a moving mean of that.
	patient        int
	usuallyPatient float64
	// due is set from a beat until its flush.
	due bool
}

func (b *beat) step() time.Duration { return min(b.period, tickInterval) }

func (b *beat) wakeIn(delay time.Duration) {
	h := b.host
	at := h.now + delay
	b.wakeAt = at
	h.scheduler.After(delay, h.step(func() {
		if b.wakeAt == at {
			b.wake()
		}
	}))
}

// stalledNow is stalled, with the wake-up that is overdue. A timer is always a little late.
func (b *beat) stalledNow() time.Duration {
	return b.stalled + max(b.host.now-b.wakeAt-tickInterval/4, 0)
}

func (b *beat) wake() {
	h := b.host
	b.stalled, b.wokeAt = b.stalledNow(), b.wakeAt
	soon := h.now + b.step()/2
	if soon >= b.tickAt {
		if h.tick(b.stalled); h.stopped {
			return
		}
		b.tickAt, b.stalled = h.now+tickInterval, 0
	}
	if soon >= b.nextAt {
		b.strike()
	}
	b.schedule()
}

func (b *beat) schedule() {
	switch h := b.host; {
	case h.now < h.busyUntil:
		_, in := b.next(b.step())
		b.wakeIn(in)
	case len(h.ordered)+len(h.liveness.peers) == 0:
		// A spare node has nothing to time, and wakes with its other periodic jobs.
		b.wakeIn((h.now + reviewInterval).Truncate(reviewInterval) - h.now)
	default:
		b.wakeIn(idleTickInterval)
	}
}

// next returns the stamp of the next beat of a period that is not too near, and the time until then.
func (b *beat) next(period time.Duration) (topology.Stamp, time.Duration) {
	soonest := b.step() / 4
	stamp, in := b.host.clock.Next(clock.Ticks(period), soonest)
	if stamp, in = stamp+clock.Ticks(afterRound), in+afterRound; in-period >= soonest {
		return stamp - clock.Ticks(period), in - period
	}
	return stamp, in
}

func (b *beat) strike() {
	h := b.host
	b.period = b.choosePeriod()
	b.patient, b.usuallyPatient = 0, b.usuallyPatient+(float64(b.patient)-b.usuallyPatient)/16
	stamp, in := b.next(b.period)
	b.nextStamp, b.nextAt = stamp, h.now+in
	for _, r := range h.ordered {
		if r.leading != nil && r.usable() {
			r.beatLeader()
		}
	}
	b.due = true
	h.flushSoon()
}

// isShared counts a patient write, and reports whether its beat is likely to have others. Each sync serves about three leaders.
func (b *beat) isShared() bool {
	b.patient++
	return 3*b.usuallyPatient >= 1
}

// choosePeriod spends syncs and frames on writers' time only where they are cheap, and where the margin does not make writes slow anyway.
func (b *beat) choosePeriod() time.Duration {
	h := b.host
	led, limit := &h.led, h.settings.Lead
	if led.ahead == 0 {
		return tickInterval
	}
	margin := led.margins / time.Duration(led.ahead)
	wanted := max(h.clock.Tempo().Beat(), time.Duration(led.ahead)*periodPerRange, min(margin/2, 2*tickInterval))
	if h.config.Cores == 1 || h.liveness.watched > quickPeers || h.liveness.meanRoundTrip() > quickRoundTrip {
		wanted = max(wanted, tickInterval)
	}
	period := minPeriod
	for longer := 2 * period; period < wanted && longer <= min(maxPeriod, limit*2/3); longer += min(longer, tickInterval) {
		period = longer
	}
	return period
}

// gatherUntil returns when the appends of the nearest beat should have come from all nodes.
func (b *beat) gatherUntil() time.Duration {
	h := b.host
	gather := min(h.liveness.usualRoundTrip()*3/4, maxGather)
	if b.wakeAt-h.now < gather {
		return b.wakeAt + gather
	}
	return b.wokeAt + gather
}
