// Package policy decides when a range splits, moves, merges or is repaired.
//
// Decisions depend only on their arguments, so they can be tested and simulated
// without a cluster. A range's leader keeps one Planner for it. Every node keeps
// one Ledger, through which it may decline its part in a move, because many leaders
// act at once on the same, slightly old, loads. Neither is safe for concurrent use.
//
// Loads are milliseconds of CPU a second. Whatever a rule does at some level of
// load, the rule that undoes it waits for half that level, and for CoolAfter.
package policy

import (
	"cmp"
	"math/rand/v2"
	"time"

	"shoal/internal/router/rangeload"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	// HotAfter is how long a range must be hot before anything is done about it.
	HotAfter = 500 * time.Millisecond
	// surgeFor is long enough for a split and the step after it.
	surgeFor = time.Second
	// writesHotAfter is longer, because a bulk load passes through a range in about a
	// second, and cuts made behind it help nothing.
	writesHotAfter = 1500 * time.Millisecond
	// CoolAfter is how long a range must be cool before its spreading is undone.
	CoolAfter = 30 * time.Second
	// handOverWait keeps a new leader from undoing, for size, a move that brought it there.
	handOverWait = 3 * time.Second
	// Tries is how many steps a leader may propose for a range in one tick, while nodes
	// decline them.
	Tries = 4
	// refillAfter lets a zone that has returned drop its stale replicas before it takes new ones.
	refillAfter = 2 * time.Second
	// HoldAfterOrder is how long a range stays where it was told to go.
	HoldAfterOrder = time.Minute
)

// Kind is what a Step does. It is the text of shoal.events.kind.
type Kind string

// The kinds of step.
const (
	Split          Kind = "split"
	Merge          Kind = "merge"
	Move           Kind = "move"
	AddVoter       Kind = "add_voter"
	DropVoter      Kind = "drop_voter"
	TransferLeader Kind = "transfer_leader"
	// These two record that read replicas have come and gone, which they do of their own accord.
	AddReadReplica  Kind = "add_read_replica"
	DropReadReplica Kind = "drop_read_replica"
)

// Step is one change to one range.
type Step struct {
	Kind  Kind
	Range topology.RangeID
	// Generation is that of the description which the step was worked out from.
	Generation uint64
	// From loses a replica or the leadership, and To gains it.
	From, To topology.NodeID
	// Cuts are a split's new boundaries, in order.
	Cuts []keys.Key
	// Companions are the nodes to which later steps will move the other voters.
	Companions []topology.NodeID
	// Claim is what the step's Parties must admit first, if anything.
	Claim  *Claim
	Reason string
}

// Range is what a leader knows of its range.
type Range struct {
	*topology.Range
	Leader topology.NodeID
	// Settled says that every member is live and staying, and CaughtUp that none lags.
	Settled, CaughtUp bool
	// Sensors counts a device that has only rows as one.
	Sensors, Bytes int64
	// SealedBytes is the part of Bytes that lies in segments. The pieces of a line would each need all of those.
	SealedBytes int64
	// ReadReplicas keep a copy for their own reads. They are in order.
	ReadReplicas []topology.NodeID
	// ReadLoad is the sum over the replicas and read replicas. WriteLoad is what each of them pays.
	ReadLoad, WriteLoad float64
	Reads, Writes       []rangeload.Sample
	// DeviceRuns lists the range's data in key order. It may be slow.
	DeviceRuns func() []Run
}

// Run is some neighbouring devices of one line.
type Run struct {
	Start   keys.Key
	Sensors int64
}

// Weight measures a replica's data, in sensors. History counts a sensor for each
// MiB, which is about a month of one, and an empty range still costs its upkeep.
func Weight(sensors, bytes int64) int64 { return 500 + sensors + bytes>>20 }

func (r *Range) weight() int64 { return Weight(r.Sensors, r.Bytes) }

// share is the load on one replica or read replica.
func (r *Range) share() float64 { return r.shareAmong(len(r.Replicas) + len(r.ReadReplicas)) }

// heat is the load that one replica would have without read replicas. They hide a hot range from its
// replicas, but it is worth cutting all the same: each of them pays for all of it.
func (r *Range) heat() float64 { return r.shareAmong(len(r.Replicas)) }

func (r *Range) shareAmong(replicas int) float64 {
	return r.ReadLoad/float64(replicas) + r.WriteLoad
}

// voters lists the nodes of the range's members, those that are on their way in or out included.
func voters(r *topology.Range) []topology.NodeID {
	ids := make([]topology.NodeID, len(r.Replicas))
	for i, member := range r.Replicas {
		ids[i] = member.Node
	}
	return ids
}

// Planner decides for one range, and remembers for how long things have been so.
type Planner struct {
	random *rand.Rand
	// Each is the last time at which its condition was false.
	hotSince, coolSince, crowdedSince, starvedSince, loadingSince time.Duration
	// survivors is how many nodes were live at the last tick, if that was in an outage.
	survivors int
	// returnedAt is when one of the others last came back, or 0.
	returnedAt time.Duration
	// The writes that fill a range are no sign of a hot spot.
	growth, clusterGrowth growth
	// generation is the range's. reshapedAt is when that last changed, or 0.
	generation                                                 uint64
	reshapedAt                                                 time.Duration
	leadingSince, weighFrom, holdUntil, youngUntil, surgeUntil time.Duration
}

// growth remembers when a size last rose by a twentieth.
type growth struct {
	at   time.Duration
	size float64
}

func (g *growth) observe(now time.Duration, size float64) {
	if size > 1.05*g.size {
		*g = growth{now, size}
	}
}

// NewPlanner starts to plan for a range. Times count from any fixed moment.
func NewPlanner(now time.Duration, random *rand.Rand) *Planner {
	return &Planner{random: random, hotSince: now, coolSince: now, crowdedSince: now, starvedSince: now, loadingSince: now, leadingSince: now, weighFrom: now + handOverWait}
}

// Piece returns the planner of a piece of the range. It remembers for how long the
// range has been hot and its nodes crowded, so that it can be spread at once.
func (p *Planner) Piece(now time.Duration) *Planner {
	piece := NewPlanner(now, p.random)
	piece.hotSince, piece.crowdedSince, piece.weighFrom = p.hotSince, p.crowdedSince, p.weighFrom
	piece.clusterGrowth, piece.reshapedAt = p.clusterGrowth, now
	piece.youngUntil, piece.surgeUntil = now+youngFor, p.surgeUntil
	return piece
}

// Surge says that the range's reads on one node have just risen above the SurgeLoad, and
// reports whether that is news.
func (p *Planner) Surge(now time.Duration) bool {
	if p.Surging(now) {
		return false
	}
	p.hotSince, p.surgeUntil = min(p.hotSince, now-HotAfter), now+surgeFor
	return true
}

// Surging reports whether the range is being spread because of a surge.
func (p *Planner) Surging(now time.Duration) bool { return now < p.surgeUntil }

// Hold keeps the range where an operator, or a neighbour that will merge with it,
// is putting it.
func (p *Planner) Hold(now time.Duration) { p.holdUntil = now + HoldAfterOrder }

// Held reports whether the range is being kept in place. It then starts no merge, or
// its two neighbours could pull it back and forth.
func (p *Planner) Held(now time.Duration) bool { return now < p.holdUntil }

// Observe takes in the range's load. It is called at every tick.
func (p *Planner) Observe(now time.Duration, r *Range, c *Cluster) {
	if r.heat() <= c.fairShare() {
		p.hotSince = now
	}
	if r.heat() > c.fairShare()/2 {
		p.coolSince = now
	}
	if p.survivors > 0 && len(c.live) > p.survivors {
		p.holdUntil, p.returnedAt = max(p.holdUntil, now+CoolAfter), now
	}
	if p.survivors = 0; c.outage {
		p.survivors = len(c.live)
	}
	if !c.loading {
		p.loadingSince = now
	}
	p.clusterGrowth.observe(now, c.weight)
	p.growth.observe(now, float64(r.Sensors))
	if c.overfull(r) {
		// The range is about to move, which may be all that its load needs.
		p.growth.at = now
	}
	if p.generation != 0 && p.generation != r.Generation {
		p.reshapedAt = now
	}
	p.generation = r.Generation
	if len(c.crowdedVoters(r)) == 0 {
		p.crowdedSince = now
	}
	if c.starvedVoter(r) == 0 {
		p.starvedSince = now
	}
}

// Spread returns the step that a hot range needs, if any. It may be taken during a move,
// which can last for minutes.
func (p *Planner) Spread(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	switch {
	case !c.Balancing:
		return Step{}, false
	case now-p.hotSince < HotAfter || r.heat() <= c.fairShare():
		return firstStep(now, r, c, splitForReadReplicas)
	}
	return firstStep(now, r, c, p.splitForLoad)
}

// Next returns the most urgent of the range's other steps, if it needs one. It is called
// while no change to the range is under way.
func (p *Planner) Next(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	rules := []rule{p.repair}
	if r.Settled && r.CaughtUp {
		rules = append(rules, p.moveForZones)
	}
	if c.Balancing {
		rules = append(rules, p.splitForSize, p.splitAtLines)
	}
	switch {
	case !c.Balancing || !r.Settled || p.Held(now):
	case len(r.ReadReplicas) > len(r.Replicas) && r.WriteLoad < c.fairShare():
		// A move would stall the whole tree that its voters feed. Their other ranges leave instead.
		rules = append(rules, p.leadFromPromptest, p.leadFromQuietest)
	case c.overfull(r):
		// The members of such a range may well lag until it has left them.
		rules = append(rules, p.moveHome, p.moveForWeight, p.moveForZones, p.moveForLoad)
	case r.CaughtUp && p.awaitsCopies(now, c):
		rules = append(rules, p.leadFromPromptest, p.moveForRelief)
	case r.CaughtUp:
		rules = append(rules, p.moveHome, p.leadFromPromptest, p.moveForRelief, p.moveOffStarved, p.moveForLoad, p.moveForWeight, p.moveToPool, p.moveLeader)
	}
	return firstStep(now, r, c, rules...)
}

type rule func(time.Duration, *Range, *Cluster) (Step, bool)

func firstStep(now time.Duration, r *Range, c *Cluster, rules ...rule) (Step, bool) {
	for _, rule := range rules {
		if step, ok := rule(now, r, c); ok {
			step.Range, step.Generation = r.ID, r.Generation
			if step.Claim != nil && step.Kind != TransferLeader {
				step.Claim.Bytes, step.Claim.Sensors = cmp.Or(step.Claim.Bytes, r.Bytes), r.Sensors
			}
			return step, true
		}
	}
	return Step{}, false
}
