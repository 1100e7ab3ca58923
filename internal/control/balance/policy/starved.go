package policy

import (
	"fmt"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

const (
	// A machine is starved if its host withholds starvedShare of the time that it wants, and starvedFactor times what is usual.
	starvedShare, starvedFactor = 0.4, 3
	// Its voters leave after starvedFor, and later if they have much to copy. Most spells are shorter, and a slow voter
	// that does not lead delays its range only while another is down.
	starvedFor = 5 * time.Minute
)

func (c *Cluster) isStarved(node *backend.NodeStatus) bool {
	return node.MachineStolen >= max(starvedShare, starvedFactor*c.stolen)
}

// starvedVoter returns 0 if the range has none.
func (c *Cluster) starvedVoter(r *Range) topology.NodeID {
	for _, member := range r.Replicas {
		if c.isStarved(c.node(member.Node)) {
			return member.Node
		}
	}
	return 0
}

// moveOffStarved takes a voter off a machine that has long been starved, within the budget of the node that takes it.
func (p *Planner) moveOffStarved(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	from := c.starvedVoter(r)
	if from == 0 || c.outage || now-p.starvedSince < starvedFor+time.Duration(r.Bytes>>20)*alignWaitPerMiB {
		return Step{}, false
	}
	roomy := c.roomyFor(r)
	to := c.placeVoter(r, from, p.random, byWeight, func(node *backend.NodeStatus) bool { return roomy(node) && node.MachineStolen < starvedShare/2 })
	if to == nil {
		return Step{}, false
	}
	return Step{
		Kind: Move, From: from, To: to.ID, Claim: &Claim{Range: r.ID, Purpose: ForPacking, Work: r.share(), Weight: r.weight()},
		Reason: fmt.Sprintf("load: node %d's host has long withheld %.0f%% of its time", from, 100*c.node(from).MachineStolen),
	}, true
}
