package ask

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
	// delayHalfLife fades what is known of a node, so that a slow one is tried again.
	delayHalfLife = 500 * time.Millisecond

	// maxEcho caps what one probe can teach, since it may have sat out a long pause.
	maxEcho = 250 * time.Millisecond
	// A node is far while the last probe that it answered took farEcho or more.
	farEcho = 100 * time.Millisecond
	// longQuiet is how long a sign of life counts for a wary caller.
	longQuiet = 2 * time.Second
	// The time between probes of a quiet node grows with its silence and its delay.
	minProbeGap, maxProbeGap = 20 * time.Millisecond, 500 * time.Millisecond

	// A read is hedged after hedgeMultiple times the usual delay, on top of its work.
	hedgeMultiple = 3
	minHedgeDelay = 4 * time.Millisecond
)

// peers is what this node has seen of the others' speed. Any goroutine may use it.
type peers struct {
	mutex sync.Mutex
	nodes map[topology.NodeID]*peer
	// usualDelay is a moving average of the delays of all answered light reads.
	usualDelay time.Duration
	// networkDelay follows the quicker round trips to any node, so one slow node does not raise it.
	networkDelay time.Duration
	// stalledUntil is the end of this node's last stall.
	stalledUntil time.Duration
}

type peer struct {
	// delay is a moving average, as of sampled, of the part of a round trip that
	// was not the work itself: the network, queues, and waiting for a stamp to close.
	delay, sampled time.Duration
	// roundTrip is the same for the network and the node's queues alone.
	roundTrip time.Duration
	// farness is the round trip of the last probe if the node is far, and otherwise 0. It does not fade.
	farness time.Duration
	// busy is the share of its cores that the node spent on reads, as of sampled.
	busy     float64
	inFlight int
	// quietSince is when the node last answered, or got a request while it had none.
	quietSince time.Duration
	// heard is when the node last answered a request or a probe.
	heard time.Duration
	// owedSince is when the first light read since heard was sent, or 0. It outlasts
	// the read, which a hedge usually ends long before the node would count as stalled.
	owedSince time.Duration
	// suspected holds until the node is heard from again.
	suspected bool
	// probedSince is when the first probe since heard was sent, or 0.
	probedSince, probedAt time.Duration
	// The node is avoided for avoidance, until avoidedUntil.
	avoidance, avoidedUntil time.Duration
	window                  window
}

func (p *peer) delayAt(now time.Duration) time.Duration {
	return p.delay >> (max(now-p.sampled, 0) / delayHalfLife)
}

func (p *peer) roundTripAt(now time.Duration) time.Duration {
	return p.roundTrip >> (max(now-p.sampled, 0) / delayHalfLife)
}

func (p *peer) busyAt(now time.Duration) float64 {
	return p.busy / float64(1+max(now-p.sampled, 0)/delayHalfLife)
}

func (p *peers) peerLocked(node topology.NodeID) *peer {
	found := p.nodes[node]
	if found == nil {
		found = &peer{}
		p.nodes[node] = found
	}
	return found
}

// cost estimates what a request to node would lose to waiting. A node that has
// just stalled gets costlier by the moment, long before anyone suspects it.
func (p *peers) cost(node topology.NodeID, now, work time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	seen := p.peerLocked(node)
	delay := seen.delayAt(now)
	if seen.inFlight > 0 {
		delay = max(delay, now-seen.quietSince)
	}
	waiting := baseCost + delay + time.Duration(seen.inFlight)*max(costPerRequest, work)
	if now < seen.avoidedUntil {
		waiting *= avoidedFactor
	}
	return time.Duration(float64(waiting) * math.Exp(busyAversion*seen.busyAt(now)))
}

// checkFar returns a node's farness, for a caller that will send a probe if one is due.
func (p *peers) checkFar(node topology.NodeID, now time.Duration) (farness time.Duration, probeDue bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	seen := p.peerLocked(node)
	return seen.farness, seen.farness > 0 && seen.probeDue(now)
}

func (p *peers) avoid(node topology.NodeID, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	seen := p.peerLocked(node)
	if now < seen.avoidedUntil {
		return
	}
	if now-seen.avoidedUntil > seen.avoidance {
		seen.avoidance = 0
	}
	seen.avoidance = min(max(2*seen.avoidance, minAvoidance), maxAvoidance)
	seen.avoidedUntil = now + seen.avoidance
}

func (p *peers) isAvoided(node topology.NodeID, now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now < p.peerLocked(node).avoidedUntil
}

func (p *peers) roundTrip(node topology.NodeID, now time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.peerLocked(node).roundTripAt(now)
}

func (p *peers) heard(node topology.NodeID, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	seen := p.peerLocked(node)
	seen.heard, seen.owedSince, seen.probedSince, seen.suspected = now, 0, 0, false
}

func (p *peers) heardAfter(node topology.NodeID, since time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.peerLocked(node).heard > since
}

// suspect puts node under suspicion, unless it has been heard from after since.
func (p *peers) suspect(node topology.NodeID, since time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if seen := p.peerLocked(node); seen.heard <= since {
		seen.suspected = true
	}
}

func (p *peers) isSuspect(node topology.NodeID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.peerLocked(node).suspected
}

// checkSuspect is isSuspect for a caller that will send a probe if one is due. It
// also avoids a node that has owed a reply for long, and, for a wary caller, one that
// has long been quiet.
func (p *peers) checkSuspect(node topology.NodeID, now time.Duration, wary bool) (suspected, probeDue bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	seen := p.peerLocked(node)
	owing := seen.owedSince != 0 && now-seen.owedSince > stallAfter+2*seen.roundTripAt(now)
	suspected = seen.suspected || owing || (wary && (seen.heard == 0 || now-seen.heard > longQuiet))
	return suspected, suspected && seen.probeDue(now)
}

// probeDue reports whether node may be probed now. A thousand nodes that all probed
// a struggling one at will would keep it from recovering.
func (p *peers) probeDue(node topology.NodeID, now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.peerLocked(node).probeDue(now)
}

func (p *peer) probeDue(now time.Duration) bool {
	return p.probedAt == 0 || now-p.probedAt >= min(max(minProbeGap, (p.probedAt-cmp.Or(p.probedSince, p.probedAt))/2, 4*p.roundTripAt(now)), maxProbeGap)
}

func (p *peers) probed(node topology.NodeID, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	seen := p.peerLocked(node)
	seen.probedSince, seen.probedAt = cmp.Or(seen.probedSince, now), now
}

// silentFor reports whether node has left probes unanswered for so long. One that was lately
// overloaded has a reason to.
func (p *peers) silentFor(node topology.NodeID, now, length time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	seen := p.peerLocked(node)
	return seen.probedSince != 0 && now-seen.probedSince >= length && seen.window.until <= now
}

// stalled records a time in which this node did not run. That counts against no other.
func (p *peers) stalled(from, until time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	from = max(from, p.stalledUntil)
	if until-from < stallAfter {
		return
	}
	p.stalledUntil = until
	for _, seen := range p.nodes {
		if seen.probedSince != 0 && seen.probedSince < until {
			seen.probedSince = min(seen.probedSince+until-from, until)
		}
	}
}

// owesEcho reports whether node has been probed since it was last heard from.
func (p *peers) owesEcho(node topology.NodeID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.peerLocked(node).probedSince != 0
}

// echoed records the round trip of a probe.
func (p *peers) echoed(node topology.NodeID, now, roundTrip, backlog time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	seen := p.peerLocked(node)
	seen.farness = 0
	if roundTrip >= farEcho {
		seen.farness = roundTrip
	}
	roundTrip = min(max(roundTrip, 0), maxEcho)
	seen.sample(now, roundTrip, roundTrip, backlog)
	p.sampleNetworkLocked(roundTrip)
}

func (p *peers) sampleNetworkLocked(delay time.Duration) {
	if change := min(delay, maxEcho) - p.networkDelay; change > 0 {
		p.networkDelay += change / 4
	} else {
		p.networkDelay += 3 * change / 4
	}
}

// expect returns the round trip of a node that is about to be called. One that has not been
// measured lately is taken to be like the others. In a large cluster that is most of them,
// and a slow network would otherwise make each call stall, and be probed, and be repeated.
func (p *peers) expect(node topology.NodeID, now time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	seen := p.peerLocked(node)
	if (seen.sampled == 0 || now-seen.sampled > delayHalfLife) && seen.roundTripAt(now) < p.networkDelay {
		seen.delay, seen.roundTrip = max(seen.delayAt(now), p.networkDelay), p.networkDelay
		seen.busy, seen.sampled = seen.busyAt(now), now
	}
	return seen.roundTripAt(now)
}

// asked records that a light read was sent to node, and returns how long it may
// take before it counts as late. Either answered or abandoned follows.
func (p *peers) asked(node topology.NodeID, now time.Duration) (hedgeDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	seen := p.peerLocked(node)
	if seen.inFlight == 0 {
		seen.quietSince = now
	}
	seen.inFlight++
	seen.owedSince = cmp.Or(seen.owedSince, now)
	return p.hedgeDelayLocked()
}

// answered records the reply to a light read.
func (p *peers) answered(node topology.NodeID, read outcome) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	seen := p.peerLocked(node)
	seen.window.adjust(read, seen.inFlight)
	seen.inFlight--
	seen.quietSince = read.ended
	seen.sample(read.ended, read.delay, read.delay-read.waited, read.backlog)
	p.sampleNetworkLocked(read.delay - read.waited)
	if read.refused {
		return
	}
	seen.busy = read.busy
	// One stall must not put off the hedges that would hide the next.
	p.usualDelay += (min(read.delay, 2*p.hedgeDelayLocked()) - p.usualDelay) / 32
}

// full reports whether node has no room for another light read from this one.
func (p *peers) full(node topology.NodeID, now time.Duration, cheap bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	seen := p.peerLocked(node)
	return seen.window.full(now, seen.inFlight, cheap)
}

// abandoned records that node had not replied after waited.
func (p *peers) abandoned(node topology.NodeID, now, waited time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	seen := p.peerLocked(node)
	seen.inFlight--
	if waited > seen.delayAt(now) {
		seen.sample(now, waited, seen.roundTripAt(now), 0)
	}
}

// sample takes a delay, and the node's own word of how long a read would wait there.
func (p *peer) sample(now, delay, roundTrip, backlog time.Duration) {
	known, knownTrip := p.delayAt(now), p.roundTripAt(now)
	p.roundTrip = max(knownTrip+(roundTrip-knownTrip)/4, backlog)
	p.delay, p.busy, p.sampled = max(known+(delay-known)/4, backlog), p.busyAt(now), now
}

func (p *peers) hedgeDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.hedgeDelayLocked()
}

func (p *peers) hedgeDelayLocked() time.Duration {
	return max(minHedgeDelay, hedgeMultiple*p.usualDelay)
}
