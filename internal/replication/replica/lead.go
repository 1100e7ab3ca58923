package replica

import (
	"math"
	"time"

	"shoal/internal/clock"
	"shoal/internal/values/topology"
)

const (
	// Closing ahead costs a mark a tick, and closing on demand one for each read and write. But the ranges that
	// a node leads share each tick's frames and syncs, so once they have aheadAloneReads of those
	// a second together, aheadSharedReads are enough for one more.
	aheadAloneReads  = float64(time.Second / tickInterval)
	aheadSharedReads = aheadAloneReads / 10
	// aheadRareReads is what is left of one read after 10 s. That is enough where no writer would notice the lead.
	aheadRareReads = 5e-5
	// readsPerUrgentWrite is how many reads it takes to make up for a write that waits out the lead.
	// So the reads of an UPDATE, or of a short transaction, never start one.
	readsPerUrgentWrite = 3
	// aheadLinger is how long a range goes on closing ahead once its reads no longer call for it.
	aheadLinger = 500 * time.Millisecond

	// leastLead is the limit below which marks cannot last from beat to beat.
	leastLead = 2 * minPeriod
	// A range that has a margin under slowMargin and waitedForWrites urgent writes a second closes every quickInterval. A client
	// that writes one statement at a time otherwise gets only one through in each beat.
	slowMargin      = 20 * time.Millisecond
	waitedForWrites = 20
	quickInterval   = 2 * time.Millisecond

	// The margin is reviewed after marginInterval and marginReads. It grows if more than one read in
	// growAbove has waited, and shrinks if fewer than one in shrinkBelow have.
	marginInterval         = 250 * time.Millisecond
	marginReads            = 50
	growAbove, shrinkBelow = 100, 400
	minMargin              = 3 * time.Millisecond
)

// leadControl chooses a range's lead: none if it is seldom read, and otherwise the time until it
// next closes and a margin for the mark to reach every replica and follower. The margin is as short as lets nearly
// all readers find their stamp closed. Only a leader updates it.
type leadControl struct {
	// These count events that fade over about a second, as of updatedAt.
	reads, urgentWrites, otherWrites float64
	updatedAt                        time.Duration
	// usualMargin falls with margin, and rises only slowly.
	margin, usualMargin time.Duration
	// commitTime runs from proposing an entry to releasing it. The last that counted did so at timedAt.
	commitTime usualTime
	timedAt    time.Duration
	// roundTrip is the time in which a majority nearly always answers.
	roundTrip time.Duration
	// window is the demand since windowFrom.
	window     Demand
	windowFrom time.Duration
}

// forPiece returns what a new range starts with. It may have few of the reads, and all the writers who wait in line.
func (c *leadControl) forPiece() leadControl {
	return leadControl{
		margin: c.margin, usualMargin: c.usualMargin, commitTime: c.commitTime, roundTrip: c.roundTrip,
		urgentWrites: min(c.urgentWrites, 2*waitedForWrites), updatedAt: c.updatedAt,
	}
}

// closesAhead is what the range's leader has decided, as far as this replica knows.
func (c *closer) closesAhead() bool { return c.replica.host.now < c.aheadUntil }

// lead is how far ahead of the clock a range that closes ahead does so.
func (c *closer) lead() time.Duration {
	if c.control.isWaitedFor() {
		// Writes do not wait for the next mark, so they need no part of this.
		return min(quickInterval+max(c.control.margin, c.control.roundTrip/2), c.replica.host.settings.Lead)
	}
	return min(c.replica.host.beat.period+c.control.currentMargin(), c.replica.host.settings.Lead)
}

// closeAheadTo returns the stamp that is to be closed, when the clock is about now. That is the last one before those of the next beat's writes.
func (c *closer) closeAheadTo(now topology.Stamp) topology.Stamp {
	h := c.replica.host
	if c.control.isWaitedFor() {
		// The lead ends at the next write's stamp.
		return now + max(clock.Ticks(c.lead()), 1) - 1
	}
	next := min(max(h.beat.nextStamp, now), now+2*clock.Ticks(h.beat.period))
	return min(floorFor(next, c.control.currentMargin(), h.clock.Tempo()), now+clock.Ticks(h.settings.Lead))
}

// floorFor returns the floor of a write that is proposed at now. The stamp above it is due at a round of the clock.
func floorFor(now topology.Stamp, margin time.Duration, tempo clock.Tempo) topology.Stamp {
	round := clock.Ticks(tempo.Round())
	return (now+clock.Ticks(margin)+round-1)/round*round - 1
}

// spareTime returns how long word that more than a stamp is closed may be kept back at one hop, before readers would notice.
func (c *closer) spareTime(closed topology.Stamp) time.Duration {
	h := c.replica.host
	now := h.clock.Estimate()
	if !c.closesAhead() || now == 0 || closed <= max(now, c.demand.Stamp) {
		return 0
	}
	// The frame has to get there, and its writes have to be applied.
	left := max(time.Duration(closed-now)*clock.Tick-(h.liveness.usualRoundTrip()+clock.Tick)/2, 0)
	// Copies further on may need the rest.
	if c.replica.feeds() || c.control.margin > minMargin {
		left /= 2
	}
	return min(left, tickInterval/2)
}

// currentMargin leaves time for nearly every write to commit, and then for a mark to get round.
func (c *leadControl) currentMargin() time.Duration {
	return max(c.margin, minMargin, c.commitTime.mean+4*c.commitTime.deviation+c.markAllowance())
}

// writeMargin is how far ahead of the clock a write is stamped. Where clients wait for each, it barely covers a usual
// commit. Readers seldom notice the others, since the clock shows few stamps before some write has committed at them.
func (c *leadControl) writeMargin() time.Duration {
	if c.isWaitedFor() {
		return max(c.margin, c.commitTime.mean-clock.Tick, clock.Tick)
	}
	return c.currentMargin()
}

func (c *leadControl) isWaitedFor() bool {
	return c.hasWritersInLine() && max(c.margin, c.commitTime.mean+c.markAllowance()) < slowMargin
}

// hasWritersInLine reports whether clients wait for one write in order to make the next. A longer margin then builds queues.
func (c *leadControl) hasWritersInLine() bool { return c.urgentWrites >= waitedForWrites }

// markAllowance is half of what a mark takes to get round. A reader takes the other half to learn of its stamp.
func (c *leadControl) markAllowance() time.Duration { return c.roundTrip / 2 }

// timeCommit leaves out the entries that were in flight when the last was timed, so that a stall counts once.
func (c *leadControl) timeCommit(proposedAt, now time.Duration) {
	if proposedAt >= c.timedAt {
		c.commitTime.add(now - proposedAt)
		c.timedAt = now
	}
}

// usualTime is a moving mean and deviation, as TCP keeps of round trips.
type usualTime struct{ mean, deviation time.Duration }

// add gives a stall little weight, since it says little about the next time.
func (u *usualTime) add(took time.Duration) {
	excess := min(took-u.mean, u.mean+tickInterval)
	u.mean, u.deviation = u.mean+excess/8, u.deviation+(excess.Abs()-u.deviation)/8
}

// high is seldom exceeded.
func (u *usualTime) high() time.Duration { return u.mean + 2*u.deviation }

// reviewLead takes in a leader's demand at every tick.
func (c *closer) reviewLead() {
	h, led := c.replica.host, &c.replica.led
	control, demand := &c.control, c.demand
	c.demand = Demand{Stamp: demand.Stamp}
	control.roundTrip = c.replica.majorityRoundTrip()
	fade := math.Exp(-(h.now - control.updatedAt).Seconds())
	control.reads, control.updatedAt = control.reads*fade+float64(demand.Reads), h.now
	control.urgentWrites, control.otherWrites = control.urgentWrites*fade, control.otherWrites*fade
	// Writes alone never start a lead, however many would share a tick.
	surplus := control.reads - readsPerUrgentWrite*control.urgentWrites
	saved := surplus + min(control.otherWrites, surplus)
	if surplus >= aheadSharedReads {
		led.reads = saved
	}
	if (surplus >= aheadSharedReads || surplus >= aheadRareReads && control.urgentWrites < aheadRareReads) && max(h.led.reads+led.reads, h.ledBefore.reads) >= aheadAloneReads {
		c.aheadUntil = max(c.aheadUntil, h.now+aheadLinger)
	}
	if waitedFor := c.closesAhead() && control.isWaitedFor(); c.replica.local.waitedFor.Swap(waitedFor) != waitedFor && waitedFor {
		// The margin has had no part so far, and readers would wait until it had grown.
		control.margin = max(control.margin, minMargin)
	}
	if !c.closesAhead() {
		control.window, control.windowFrom, control.margin, control.usualMargin = Demand{}, h.now, 0, 0
		return
	}
	led.ahead, led.margins = 1, control.currentMargin()
	control.window = control.window.Add(demand)
	if h.now-control.windowFrom >= marginInterval && control.window.Reads+control.window.Waits >= marginReads {
		control.margin = min(control.nextMargin(), h.settings.Lead-h.beat.step())
		control.usualMargin = min(control.margin, control.usualMargin+max(control.usualMargin, minMargin)/16)
		control.window, control.windowFrom = Demand{}, h.now
	}
}

func (c *leadControl) nextMargin() time.Duration {
	switch window := c.window; {
	case window.Waits*4 > window.Reads:
		return 2 * c.writeMargin()
	case window.Waits*growAbove > window.Reads:
		return c.writeMargin() * 5 / 4
	case window.Waits*shrinkBelow < window.Reads && c.hasWritersInLine():
		// What one stall has added is soon given back.
		return min(c.margin*7/8, c.usualMargin+(c.margin-c.usualMargin)/4)
	case window.Waits*shrinkBelow < window.Reads:
		return c.margin * 7 / 8
	}
	return c.margin
}
