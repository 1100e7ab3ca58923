// Package peers remembers what a node has seen of the others: how quick they are, whether they answer, and
// how many repeats it can still afford to send them.
//
// It does no I/O, and is told the time. All that it holds is a hint. Any goroutine may use a Table.
package peers

import (
	"cmp"
	"math"
	"sync"
	"time"

	"shoal/internal/values/topology"
)

const (
	// baseCost keeps differences of a few microseconds from deciding a choice.
	baseCost = time.Millisecond
	// Each request that a node has not answered yet costs its work, and at least costPerRequest.
	costPerRequest = 200 * time.Microsecond
	// busyAversion makes a node that is a quarter busier cost about twice as much, so
	// reads even out the nodes' load before any queue forms.
	busyAversion = 3
	// A node that lacked data, or that a hedge outran, is avoided: it costs avoidedFactor times
	// as much. The time for that doubles while it keeps happening.
	avoidedFactor              = 16
	minAvoidance, maxAvoidance = 40 * time.Millisecond, 2 * time.Second
	// shunFor is long beside the wait of the requests that find a server cut off, so that few do.
	shunFor = 5 * time.Second
	// delayHalfLife fades what is known of a node, so that a slow one is tried again.
	delayHalfLife = 500 * time.Millisecond

	// StallAfter is the least silence that counts as a stall, of another node or of this one.
	StallAfter = 30 * time.Millisecond
	// maxEcho caps what one probe can teach, since it may have sat out a long pause.
	maxEcho = 250 * time.Millisecond
	// A node is far while the last probe that it answered took farEcho or more.
	farEcho = 100 * time.Millisecond
	// longQuiet is how long a sign of life counts for a wary caller.
	longQuiet = 2 * time.Second
	// The time between probes of a quiet node grows with its silence and its delay.
	minProbeGap, maxProbeGap = 20 * time.Millisecond, 500 * time.Millisecond

	// MinHedgeDelay is the least that a read waits for a hedge, on top of its work.
	MinHedgeDelay = 4 * time.Millisecond
	// It otherwise waits for hedgeMultiple times the usual delay.
	hedgeMultiple = 3
)

// Peer is what was known of one node at some moment.
type Peer struct {
	// delay is a moving average, as of sampled, of the part of a round trip that
	// was not the work itself: the network, queues, and waiting for a stamp to close.
	delay, sampled time.Duration
	// roundTrip is the same for the network and the node's queues alone.
	roundTrip time.Duration
	// farness is the round trip of the last probe if the node is far, and otherwise 0. It does not fade.
	farness time.Duration
	// echoedFor is when the latest probe that it has answered was sent.
	echoedFor time.Duration
	// busy is the share of its cores that the node spent on reads, as of sampled.
	busy     float64
	inFlight int
	// quietSince is when the node last answered, or got a request while it had none.
	quietSince time.Duration
	// Heard is when the node last answered a request or a probe, or 0.
	Heard time.Duration
	// owedSince is when the first light read since Heard was sent, or 0. It outlasts
	// the read, which a hedge usually ends long before the node would count as stalled.
	owedSince time.Duration
	// Suspected holds until the node is heard from again.
	Suspected bool
	// probedSince is when the first probe since Heard was sent, or 0. It is at most probedAt, unless this node has stalled.
	probedSince, probedAt time.Duration
	// The node is avoided for avoidance, until avoidedUntil.
	avoidance, avoidedUntil time.Duration
	shunnedUntil            time.Duration
	window                  window
	credit                  credit
	// turns holds when each kind is next due.
	turns [turnKinds]time.Duration
}

func (p *Peer) halfLives(now time.Duration) time.Duration {
	return max(now-p.sampled, 0) / delayHalfLife
}

// RoundTrip estimates that of a probe.
func (p Peer) RoundTrip(now time.Duration) time.Duration { return p.roundTrip >> p.halfLives(now) }

func (p *Peer) delayAt(now time.Duration) time.Duration { return p.delay >> p.halfLives(now) }

func (p *Peer) busyAt(now time.Duration) float64 { return p.busy / float64(1+p.halfLives(now)) }

// Cost estimates what a request of so much work would lose to waiting. A node that has
// just stalled gets costlier by the moment, long before anyone suspects it.
func (p Peer) Cost(now, work time.Duration) time.Duration {
	delay := p.delayAt(now)
	if p.inFlight > 0 {
		delay = max(delay, now-p.quietSince)
	}
	waiting := baseCost + delay + time.Duration(p.inFlight)*max(costPerRequest, work)
	if p.Avoided(now) {
		waiting *= avoidedFactor
	}
	return time.Duration(float64(waiting) * math.Exp(busyAversion*p.busyAt(now)))
}

// UsualDelay returns how long light reads have lately taken, besides their work.
func (t *Table) UsualDelay() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.usualDelay
}

// UsualCost is Cost for a node that may be asked seldom. What is known of it fades to the usual delay, and not to none.
func (t *Table) UsualCost(p Peer, now time.Duration) time.Duration {
	usual := t.UsualDelay()
	p.delay, p.sampled = usual+(p.delay-usual)>>p.halfLives(now), now
	return p.Cost(now, 0)
}

// FarCost is what slow answers to probes add to the cost of a request that is not timed.
func (p Peer) FarCost() time.Duration { return avoidedFactor * p.farness }

// LongestTrip is how long a round trip may take before the link has become slower than it was known to be.
func (p Peer) LongestTrip() time.Duration { return farEcho + 2*p.farness }

// IsFartherThan reports whether the last probe that the node answered took longer than a trip of at least LongestTrip.
func (p Peer) IsFartherThan(trip time.Duration) bool { return p.farness > trip }

// WasProbedSince reports whether a probe has been sent since some time.
func (p Peer) WasProbedSince(at time.Duration) bool { return p.probedAt >= at }

// HasEchoedSince reports whether such a probe has been answered.
func (p Peer) HasEchoedSince(at time.Duration) bool { return p.echoedFor >= at }

// Avoided reports whether the node has lately lacked data, or been outrun.
func (p Peer) Avoided(now time.Duration) bool { return now < p.avoidedUntil }

// Shunned reports whether the node has lately handed a request back, since it could not reach the range.
func (p Peer) Shunned(now time.Duration) bool { return now < p.shunnedUntil }

// Down reports whether the node is suspected or has owed a reply for long, or, for a wary caller, has long been quiet.
func (p Peer) Down(now time.Duration, wary bool) bool {
	owing := p.owedSince != 0 && now-p.owedSince > StallAfter+2*p.RoundTrip(now)
	return p.Suspected || owing || wary && (p.Heard == 0 || now-p.Heard > longQuiet)
}

// ProbeDue reports whether the node may be probed now. A thousand nodes that all probed
// a struggling one at will would keep it from recovering.
func (p Peer) ProbeDue(now time.Duration) bool {
	return p.probedAt == 0 || now-p.probedAt >= min(max(minProbeGap, (p.probedAt-cmp.Or(p.probedSince, p.probedAt))/2, 4*p.RoundTrip(now)), maxProbeGap)
}

// Congested reports whether a window bounds the reads to the node. Otherwise it is not Full.
func (p Peer) Congested(now time.Duration) bool { return now < p.window.until }

// OwesEcho reports whether the node has been probed since it was last heard from.
func (p Peer) OwesEcho() bool { return p.probedSince != 0 }

// SilentFor reports whether the node has left probes unanswered for so long. One that was lately
// overloaded has a reason to.
func (p Peer) SilentFor(now, length time.Duration) bool {
	return p.OwesEcho() && now-p.probedSince >= length && !p.Congested(now)
}

// sample takes a delay, and the node's own word of how long a read would wait there.
func (p *Peer) sample(now, delay, roundTrip, backlog time.Duration) {
	known, knownTrip := p.delayAt(now), p.RoundTrip(now)
	p.roundTrip = max(knownTrip+(roundTrip-knownTrip)/4, backlog)
	p.delay, p.busy, p.sampled = max(known+(delay-known)/4, backlog), p.busyAt(now), now
}

// Table holds a Peer for each node.
type Table struct {
	Budget Budget
	self   topology.NodeID

	mutex sync.Mutex
	nodes map[topology.NodeID]*Peer
	// usualDelay is a moving average of the delays of all answered light reads.
	usualDelay time.Duration
	// networkDelay follows the quicker round trips to any node, so one slow node does not raise it.
	networkDelay time.Duration
	// stalledUntil is the end of this node's last stall.
	stalledUntil time.Duration
	// Some node's cheap reads are bounded by a window until congestedUntil.
	congestedUntil time.Duration
}

// New returns the Table of a node that has seen nothing yet.
func New(self topology.NodeID) *Table { return &Table{self: self, nodes: map[topology.NodeID]*Peer{}} }

// lock returns a node's entry, which the caller may change until it unlocks mutex.
func (t *Table) lock(node topology.NodeID) *Peer {
	t.mutex.Lock()
	found := t.nodes[node]
	if found == nil {
		found = new(Peer)
		t.nodes[node] = found
	}
	return found
}

// Of returns what is known of a node now.
func (t *Table) Of(node topology.NodeID) Peer {
	defer t.mutex.Unlock()
	return *t.lock(node)
}

// Avoid makes a node cost more for a while.
func (t *Table) Avoid(node topology.NodeID, now time.Duration) {
	seen := t.lock(node)
	defer t.mutex.Unlock()
	if seen.Avoided(now) {
		return
	}
	if now-seen.avoidedUntil > seen.avoidance {
		seen.avoidance = 0
	}
	seen.avoidance = min(max(2*seen.avoidance, minAvoidance), maxAvoidance)
	seen.avoidedUntil = now + seen.avoidance
}

// Shun has other servers asked before a node for a while.
func (t *Table) Shun(node topology.NodeID, now time.Duration) {
	seen := t.lock(node)
	defer t.mutex.Unlock()
	seen.shunnedUntil = now + shunFor
}

// Heard records a sign of life.
func (t *Table) Heard(node topology.NodeID, now time.Duration) {
	seen := t.lock(node)
	defer t.mutex.Unlock()
	seen.Heard, seen.owedSince, seen.probedSince, seen.Suspected = now, 0, 0, false
}

// Suspect puts a node under suspicion, unless it has been heard from after since.
func (t *Table) Suspect(node topology.NodeID, since time.Duration) {
	seen := t.lock(node)
	defer t.mutex.Unlock()
	seen.Suspected = seen.Suspected || seen.Heard <= since
}

// TakeProbe reports whether the budget allows a probe of a node, and that can bear one. If so, the caller sends it.
func (t *Table) TakeProbe(node topology.NodeID, now time.Duration) bool {
	seen := t.lock(node)
	defer t.mutex.Unlock()
	if node != t.self && (seen.isSwamped(now) && !seen.HasTurn(probeTurn, now) || !t.Budget.Spend(Probe, now)) {
		return false
	}
	t.spaceTurnLocked(seen, probeTurn, now)
	seen.probedSince, seen.probedAt = cmp.Or(seen.probedSince, now), now
	return true
}

// Stalled records a time in which this node did not run. That counts against no other.
func (t *Table) Stalled(from, until time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	from = max(from, t.stalledUntil)
	if until-from < StallAfter {
		return
	}
	t.stalledUntil = until
	for _, seen := range t.nodes {
		if seen.probedSince != 0 && seen.probedSince < until {
			seen.probedSince = min(seen.probedSince+until-from, until)
		}
	}
}

// Echoed records the round trip of a probe.
func (t *Table) Echoed(node topology.NodeID, now, roundTrip, backlog time.Duration) {
	seen := t.lock(node)
	defer t.mutex.Unlock()
	seen.farness, seen.echoedFor = 0, max(seen.echoedFor, now-roundTrip)
	if roundTrip >= farEcho {
		seen.farness = roundTrip
	}
	roundTrip = min(max(roundTrip, 0), maxEcho)
	seen.sample(now, roundTrip, roundTrip, backlog)
	t.sampleNetworkLocked(roundTrip)
}

func (t *Table) sampleNetworkLocked(delay time.Duration) {
	if change := min(delay, maxEcho) - t.networkDelay; change > 0 {
		t.networkDelay += change / 4
	} else {
		t.networkDelay += 3 * change / 4
	}
}

// Expect returns the round trip of a node that is about to be called. One that has not been
// measured lately is taken to be like the others. In a large cluster that is most of them,
// and a slow network would otherwise make each call stall, and be probed, and be repeated.
func (t *Table) Expect(node topology.NodeID, now time.Duration) time.Duration {
	seen := t.lock(node)
	defer t.mutex.Unlock()
	if (seen.sampled == 0 || now-seen.sampled > delayHalfLife) && seen.RoundTrip(now) < t.networkDelay {
		seen.delay, seen.roundTrip = max(seen.delayAt(now), t.networkDelay), t.networkDelay
		seen.busy, seen.sampled = seen.busyAt(now), now
	}
	return seen.RoundTrip(now)
}

// Asked records that a light read was sent to a node, and returns HedgeDelay. Either Answered or Abandoned follows.
func (t *Table) Asked(node topology.NodeID, now time.Duration) time.Duration {
	seen := t.lock(node)
	defer t.mutex.Unlock()
	if seen.inFlight == 0 {
		seen.quietSince = now
	}
	seen.inFlight, seen.owedSince = seen.inFlight+1, cmp.Or(seen.owedSince, now)
	return t.hedgeDelayLocked()
}

// Answered records the reply to a light read.
func (t *Table) Answered(node topology.NodeID, read Outcome) {
	seen := t.lock(node)
	defer t.mutex.Unlock()
	// What one window holds back goes to the next node, which need not then be overloaded for as long.
	seen.window.adjust(read, seen.inFlight, read.Ended < t.congestedUntil && !read.Costly)
	if !seen.window.costly {
		t.congestedUntil = max(t.congestedUntil, seen.window.until)
	}
	seen.inFlight, seen.quietSince = seen.inFlight-1, read.Ended
	seen.sample(read.Ended, read.Delay, read.Delay-read.Waited, read.Backlog)
	t.sampleNetworkLocked(read.Delay - read.Waited)
	if !read.Refused {
		seen.busy = read.Busy
		// One stall must not put off the hedges that would hide the next.
		t.usualDelay += (min(read.Delay, 2*t.hedgeDelayLocked()) - t.usualDelay) / 32
	}
}

// Abandoned records that a node had not replied to a light read after waited.
func (t *Table) Abandoned(node topology.NodeID, now, waited time.Duration) {
	seen := t.lock(node)
	defer t.mutex.Unlock()
	if seen.inFlight--; waited > seen.delayAt(now) {
		seen.sample(now, waited, seen.RoundTrip(now), 0)
	}
}

// Full reports whether a node has no room for another light read from this one.
func (t *Table) Full(node topology.NodeID, now time.Duration, cheap bool) bool {
	seen := t.lock(node)
	defer t.mutex.Unlock()
	return seen.window.full(now, seen.inFlight, cheap)
}

// HedgeDelay returns how long a light read may take, besides its work, before it counts as late.
func (t *Table) HedgeDelay() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.hedgeDelayLocked()
}

func (t *Table) hedgeDelayLocked() time.Duration {
	return max(MinHedgeDelay, hedgeMultiple*t.usualDelay)
}
