package policy

import (
	"fmt"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/topology"
)

const (
	// maxReplicas bounds the members that one leader feeds.
	maxReplicas = 64
	// maxQuickMoveBytes is the most history that can move within a second or two.
	maxQuickMoveBytes = 64 << 20
	// A node must be over its tolerance for crowdedAfter before it sheds a range, which
	// gives a hot range's spreading time to show. The pieces of a split are that
	// spreading, so for youngFor they wait only youngCrowdedAfter.
	crowdedAfter      = 4 * time.Second
	youngCrowdedAfter = time.Second
	youngFor          = 10 * time.Second
	// A node keeps its leadership of a range for leadAtLeast, and unless it leads
	// leaderTolerance more, and half as many again, as another voter. Leadership also
	// leaves slow nodes, and this must not send it straight back.
	leadAtLeast     = 20 * time.Second
	leaderTolerance = 3
)

// addReadReplica thins out the reads of a hot range that cannot be cut.
func (p *Planner) addReadReplica(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	if now-p.hotSince < HotAfter {
		return Step{}, false
	}
	return p.oneMoreReader(r, c, fmt.Sprintf("load: reads take %.0f ms/s on each of %d replicas, and no cut would part them",
		r.ReadLoad/float64(len(r.Replicas)), len(r.Replicas)))
}

func (p *Planner) oneMoreReader(r *Range, c *Cluster, reason string) (Step, bool) {
	// A new replica pays for every write, so it must take on more than that in reads.
	if len(r.Replicas) >= maxReplicas || r.ReadLoad/float64(len(r.Replicas)+1) < 2*r.WriteLoad {
		return Step{}, false
	}
	candidates := slices.DeleteFunc(slices.Clone(c.live), func(node *cluster.NodeStatus) bool {
		_, member := r.ReplicaOn(node.ID)
		return member
	})
	to := cheapest(candidates, p.random, byWork)
	if to == nil {
		return Step{}, false
	}
	return Step{Kind: AddReadReplica, To: to.ID, Reason: reason}, true
}

func (p *Planner) dropReadReplica(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	readers := readReplicas(r.Range)
	if len(readers) == 0 || now-p.surplusSince < CoolAfter {
		return Step{}, false
	}
	return Step{
		Kind: DropReadReplica, From: c.costliest(readers, byWork).ID,
		Reason: fmt.Sprintf("cooled: reads have fallen to %.0f ms/s", r.ReadLoad),
	}, true
}

// crowdedVoters returns the range's voters that are over their tolerance, where this
// range is a real part of the cause.
func (c *Cluster) crowdedVoters(r *Range) []topology.NodeID {
	return slices.DeleteFunc(voters(r.Range), func(id topology.NodeID) bool {
		excess := c.node(id).WorkMillisPerSecond - c.work
		return excess <= c.workTolerance() || r.share() <= min(excess/8, c.fairShare()/3)
	})
}

// moveForLoad takes a range's load off a crowded node: by moving the voter if that
// is quick or the load is writes, and otherwise by adding a reader elsewhere.
func (p *Planner) moveForLoad(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	crowded := c.crowdedVoters(r)
	wait := crowdedAfter
	if now < p.youngUntil {
		wait = youngCrowdedAfter
	}
	if len(crowded) == 0 || now-p.crowdedSince < wait {
		return Step{}, false
	}
	from := c.node(crowded[p.random.IntN(len(crowded))])
	reason := fmt.Sprintf("load: node %d works %.0f ms/s against a mean of %.0f, %.0f of it on this range",
		from.ID, from.WorkMillisPerSecond, c.work, r.share())
	if r.Bytes > maxQuickMoveBytes && r.share() > c.fairShare()/2 {
		if step, ok := p.oneMoreReader(r, c, reason); ok {
			return step, true
		}
	}
	// Every node with room counts as equally good, or the pieces of a split would all
	// make for the same one.
	to := c.placeVoter(r, from.ID, p.random, func(node *cluster.NodeStatus) float64 {
		return max(node.WorkMillisPerSecond, c.work-r.share())
	}, anywhere)
	if to == nil || to.WorkMillisPerSecond+1.5*r.share() > from.WorkMillisPerSecond {
		return Step{}, false
	}
	if _, reader := r.ReplicaOn(to.ID); reader {
		return Step{}, false
	}
	claim := &Claim{Range: r.ID, Purpose: ForLoad, Work: r.share(), Weight: Weight(r.Sensors, r.Bytes)}
	return Step{Kind: Move, From: from.ID, To: to.ID, Claim: claim, Reason: reason}, true
}

// moveForWeight evens out data. It leaves alone a range with much load, whose move
// would undo moveForLoad.
func (p *Planner) moveForWeight(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	from := c.costliest(voters(r.Range), byWeight)
	if now < p.weighFrom || float64(from.Weight) <= c.weight || len(readReplicas(r.Range)) > 0 {
		return Step{}, false
	}
	atHome := c.atHome(r.Range)
	to := c.placeVoter(r, from.ID, p.random, byWeight, func(node *cluster.NodeStatus) bool { return atHome(node) || c.worthLeaving(r, node) })
	weight := Weight(r.Sensors, r.Bytes)
	if to == nil || !c.worthMoving(weight, from.Weight, to.Weight) || to.WorkMillisPerSecond+r.share() > c.work+c.workTolerance() {
		return Step{}, false
	}
	return Step{
		Kind: Move, From: from.ID, To: to.ID,
		Claim: &Claim{Range: r.ID, Purpose: ForWeight, Work: r.share(), Weight: weight, Followed: !atHome(to)},
		Reason: fmt.Sprintf("size: node %d holds %d sensors in %d replicas, and node %d holds %d in %d",
			from.ID, from.Sensors, from.Replicas, to.ID, to.Sensors, to.Replicas),
	}, true
}

// worthMoving reports whether two nodes differ by enough that moving some weight between
// them leaves them closer, with no reason to move it back.
func (c *Cluster) worthMoving(weight, from, to int64) bool {
	return float64(from-to) > max(1.5*float64(weight), 0.15*c.weight)
}

// moveLeader evens out leadership, among ranges that nobody is waiting on.
func (p *Planner) moveLeader(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	var followers []*cluster.NodeStatus
	for _, id := range voters(r.Range) {
		if node := c.node(id); id != r.Leader && node.State == cluster.NodeLive {
			followers = append(followers, node)
		}
	}
	from, to := c.node(r.Leader), cheapest(followers, p.random, byLeaders)
	if to == nil || now-p.leadingSince < leadAtLeast || from.Leaders-to.Leaders <= max(leaderTolerance, to.Leaders/2) ||
		r.ID == topology.MetaRange || r.share() > c.fairShare()/2 {
		return Step{}, false
	}
	return Step{
		Kind: TransferLeader, From: from.ID, To: to.ID, Claim: &Claim{Range: r.ID, Purpose: ForLeaders},
		Reason: fmt.Sprintf("leaders: node %d leads %d ranges and node %d leads %d", from.ID, from.Leaders, to.ID, to.Leaders),
	}, true
}
