package policy

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// repair keeps the wanted number of voters on separate machines that are staying. It never
// drops a voter that it cannot replace, since a dead node may yet return.
func (p *Planner) repair(_ time.Duration, r *Range, c *Cluster) (Step, bool) {
	current, wanted := voters(r.Range), c.WantedVoters(r.ID)
	claim := &Claim{Range: r.ID, Purpose: ForRepair, Weight: r.weight()}
	silent := slices.DeleteFunc(voters(r.Range), func(id topology.NodeID) bool { return c.node(id).IsUp() })
	for _, id := range slices.Concat(silent, without(voters(r.Range), silent)) {
		node := c.node(id)
		if !isLeaving(node) {
			continue
		}
		// A voter too many needs no successor, which might never arrive. But an odd number of voters needs the
		// same majority with one fewer, so one that answers is not simply dropped while another is silent.
		if len(current) > wanted && (!node.IsUp() || len(silent) == 0 || len(current)%2 == 0) {
			return Step{Kind: DropVoter, From: id, Reason: leavingReason(node)}, true
		}
		if to := p.placeForRepair(r, id, c); to != nil {
			return Step{Kind: Move, From: id, To: to.ID, Claim: claim, Reason: leavingReason(node)}, true
		}
	}
	reason := fmt.Sprintf("repair: the range has %d of %d voters", len(current), wanted)
	if len(current) < wanted && (len(current) != backend.WantedVoters || c.mayGrow(r)) {
		if to := p.placeForRepair(r, 0, c); to != nil {
			return Step{Kind: AddVoter, To: to.ID, Claim: claim, Reason: reason}, true
		}
		// A third copy is worth a try with no slack. It is given up if it does fill the disk.
		bare := *r
		bare.Bytes = backend.WithoutSlack(r.Bytes)
		if to := p.placeForRepair(&bare, 0, c); to != nil && len(current) < backend.WantedVoters {
			claim.Bytes = bare.Bytes
			return Step{Kind: AddVoter, To: to.ID, Claim: claim, Reason: reason}, true
		}
	}
	if len(current) > wanted && r.Settled && r.CaughtUp {
		return Step{Kind: DropVoter, From: c.leastNeeded(r), Reason: reason}, true
	}
	for _, id := range current {
		if id == r.Leader || !c.SharesMachine(id, without(voters(r.Range), []topology.NodeID{id})) {
			continue
		}
		if to := p.placeForRepair(r, id, c); to != nil {
			return Step{Kind: Move, From: id, To: to.ID, Claim: claim, Reason: fmt.Sprintf("repair: node %d shares machine %q with another voter", id, c.node(id).Machine)}, true
		}
	}
	return Step{}, false
}

// LacksVoter reports whether a range has too few voters, or one that is not staying.
func (c *Cluster) LacksVoter(r *topology.Range) bool {
	current := voters(r)
	return len(current) < c.WantedVoters(r.ID) || slices.ContainsFunc(current, func(id topology.NodeID) bool { return isLeaving(c.node(id)) })
}

// mayGrow reports whether a range should go from three voters to five. A fourth raises the majority
// to three, so with one of them silent the range could not lose the newcomer.
func (c *Cluster) mayGrow(r *Range) bool {
	live := make([]backend.NodeStatus, len(c.live))
	for i, node := range c.live {
		live[i] = *node
	}
	silent := func(id topology.NodeID) bool { return c.node(id).State != backend.NodeLive }
	return r.Settled && !slices.ContainsFunc(voters(r.Range), silent) && backend.VotersFor(r.ID, backend.SpreadMachines(live)) > backend.WantedVoters
}

// leastNeeded returns the follower whose going leaves the other voters best spread over machines, zones and disks.
func (c *Cluster) leastNeeded(r *Range) topology.NodeID {
	crowding := func(id topology.NodeID) int {
		others := without(voters(r.Range), []topology.NodeID{id})
		if c.SharesMachine(id, others) {
			return len(r.Replicas)
		}
		return c.inZone(c.node(id).Zone, others)
	}
	return slices.MaxFunc(without(voters(r.Range), []topology.NodeID{r.Leader}), func(a, b topology.NodeID) int {
		return cmp.Or(cmp.Compare(crowding(a), crowding(b)), cmp.Compare(c.node(a).Weight, c.node(b).Weight))
	})
}

// placeForRepair picks a node in the range's home if it can, then a roomy one, and then any
// that can hold the range. Shunned nodes come last.
func (p *Planner) placeForRepair(r *Range, from topology.NodeID, c *Cluster) *backend.NodeStatus {
	if r.ID == topology.MetaRange && len(c.nodes) > crowdNodes {
		// The pool would otherwise move a cell's data away from it.
		spare := *c
		spare.pool = slices.DeleteFunc(slices.Clone(c.live), func(node *backend.NodeStatus) bool { return c.inUse[node.Machine] })
		if to := spare.placeVoter(r, from, p.random, byWeight, c.isRoomy); to != nil {
			return to
		}
	}
	atHome := c.atHome(r)
	roomyAtHome := func(node *backend.NodeStatus) bool { return atHome(node) && c.isRoomy(node) }
	bearsAtHome := func(node *backend.NodeStatus) bool { return atHome(node) && c.canBear(node) }
	for _, allowed := range []func(*backend.NodeStatus) bool{roomyAtHome, bearsAtHome, c.standIns(r), c.isRoomy, anywhere} {
		if to := c.placeVoter(r, from, p.random, byWeight, allowed); to != nil {
			return to
		}
	}
	if len(c.shunned) > 0 {
		return p.placeForRepair(r, from, c.Shunning(nil))
	}
	return nil
}

func leavingReason(node *backend.NodeStatus) string {
	return fmt.Sprintf("repair: node %d is %s", node.ID, node.State)
}

// crowdsZone reports whether a voter's zone has more than its share of the range's voters.
func (c *Cluster) crowdsZone(r *Range, id topology.NodeID) bool {
	return c.inZone(c.node(id).Zone, voters(r.Range)) > (len(r.Replicas)+c.zones-1)/max(c.zones, 1)
}

// CrowdsZone reports whether some zone has more than its share of a range's voters, none of which is on its way in or out.
func (c *Cluster) CrowdsZone(r *Range) bool {
	return AtRest(r.Range) && slices.ContainsFunc(voters(r.Range), func(id topology.NodeID) bool { return c.crowdsZone(r, id) })
}

// UndoesSpread reports whether a move would take a voter that can stay to a zone that has more of the others. None is planned
// or allowed that does, so such a move began while its voter was dead or draining.
func (c *Cluster) UndoesSpread(r *topology.Range, from, to topology.NodeID) bool {
	others := without(voters(r), []topology.NodeID{from})
	return c.node(from).State == backend.NodeLive && !c.SharesMachine(from, others) && c.inZone(c.node(to).Zone, others) > c.inZone(c.node(from).Zone, others)
}

// moveForZones spreads voters over zones that had no live node when they were placed. No order holds that up, since none may crowd a zone.
func (p *Planner) moveForZones(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	current := voters(r.Range)
	atHome := c.atHome(r)
	strays := slices.DeleteFunc(voters(r.Range), func(id topology.NodeID) bool { return atHome(c.node(id)) })
	if r.ID == topology.MetaRange {
		// Cells mean nothing to it, and a new leader has every node to call.
		strays = without(voters(r.Range), []topology.NodeID{r.Leader})
	}
	for _, id := range slices.Concat(strays, without(voters(r.Range), strays)) {
		if !c.crowdsZone(r, id) {
			continue
		}
		zone := c.node(id).Zone
		together := c.inZone(zone, current)
		if to := p.placeForRepair(r, id, c); to != nil && c.inZone(to.Zone, current) < together-1 && p.mayRefill(now, c, atHome(to)) {
			return Step{
				Kind: Move, From: id, To: to.ID,
				Claim:  &Claim{Range: r.ID, Purpose: ForZones, Weight: r.weight()},
				Reason: fmt.Sprintf("zones: %d voters are in zone %q", together, zone),
			}, true
		}
	}
	return Step{}, false
}

// mayRefill reports whether a node may take a voter for its zone's sake. A zone returns node by node,
// and the first would get every voter. So for a while, only a node of the range's own cell does.
func (p *Planner) mayRefill(now time.Duration, c *Cluster, atHome bool) bool {
	since := now - p.returnedAt
	return p.returnedAt == 0 || since >= CoolAfter || atHome && c.cells != nil && since >= refillAfter
}
