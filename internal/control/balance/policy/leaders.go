package policy

import (
	"fmt"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

const (
	// A node keeps its leadership of a range for leadAtLeast, and unless it leads
	// leaderTolerance more, and half as many again, as another voter. Leadership also
	// leaves slow nodes, and this must not send it straight back.
	leadAtLeast     = 20 * time.Second
	leaderTolerance = 3
	// A range that is widely followed leaves a leader whose machine is over hurriedBusy, for one that is
	// quieter by quieterBy.
	hurriedBusy, quieterBy = 0.55, 0.15
	// Any range leaves a leader whose host withholds stolenLead more of its time than another voter's, or
	// crowdedStolenLead more if that leads two thirds of its ranges.
	stolenLead, crowdedStolenLead = 0.15, 0.25
)

// leadFromQuietest moves the leadership of a range that many follow off a busy machine. Every copy
// is late whenever the leader is, and the lead hides the handover.
func (p *Planner) leadFromQuietest(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	from := c.node(r.Leader)
	to := from
	for _, id := range voters(r.Range) {
		if node := c.node(id); node.State == backend.NodeLive && node.MachineBusy < to.MachineBusy && node.Machine != from.Machine && asPrompt(node, from) {
			to = node
		}
	}
	if !r.CaughtUp || now-p.leadingSince < handOverWait || from.MachineBusy < max(hurriedBusy, to.MachineBusy+quieterBy) {
		return Step{}, false
	}
	return Step{
		Kind: TransferLeader, From: from.ID, To: to.ID,
		Reason: fmt.Sprintf("load: node %d's machine is %.0f%% busy, and node %d's %.0f%%", from.ID, 100*from.MachineBusy, to.ID, 100*to.MachineBusy),
	}, true
}

// leadFromPromptest moves the leadership off a virtual machine that its host keeps waiting. Reads and
// writes wait for the leader, but only for the quicker of the other two voters.
func (p *Planner) leadFromPromptest(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	from := c.node(r.Leader)
	// Leading is load, and a full machine's host withholds more. So all of a cell's ranges seldom go to one node.
	prompter := slices.DeleteFunc(voters(r.Range), func(id topology.NodeID) bool {
		node := c.node(id)
		return node.State != backend.NodeLive || from.MachineStolen < node.MachineStolen+stolenLead ||
			3*node.Leaders >= 2*node.Replicas && node.Leaders > leaderTolerance && from.MachineStolen < node.MachineStolen+crowdedStolenLead
	})
	if !r.CaughtUp || now-p.leadingSince < handOverWait || len(prompter) == 0 {
		return Step{}, false
	}
	to := c.costliest(prompter, func(node *backend.NodeStatus) float64 {
		return -node.MachineStolen - stolenLead*float64(node.Leaders)/float64(max(node.Replicas, 1))
	})
	return Step{
		Kind: TransferLeader, From: from.ID, To: to.ID, Claim: &Claim{Range: r.ID, Purpose: ForLeaders},
		Reason: fmt.Sprintf("leaders: node %d's host withholds %.0f%% of its time, and node %d's %.0f%%", from.ID, 100*from.MachineStolen, to.ID, 100*to.MachineStolen),
	}, true
}

// asPrompt reports whether leadership that went from one node to another would stay there.
func asPrompt(to, from *backend.NodeStatus) bool {
	return to.MachineStolen < from.MachineStolen+stolenLead/2
}

// moveLeader evens out leadership, among ranges that nobody is waiting on.
func (p *Planner) moveLeader(now time.Duration, r *Range, c *Cluster) (Step, bool) {
	var followers []*backend.NodeStatus
	for _, id := range voters(r.Range) {
		if node := c.node(id); id != r.Leader && node.State == backend.NodeLive && asPrompt(node, c.node(r.Leader)) {
			followers = append(followers, node)
		}
	}
	from, to := c.node(r.Leader), cheapest(followers, p.random, byLeaders)
	// Splits and moves leave leaders wherever they fall, so that is put right sooner.
	due := now-p.leadingSince >= leadAtLeast || p.reshapedAt != 0 && now-p.reshapedAt >= handOverWait
	if to == nil || !due || from.Leaders-to.Leaders <= max(leaderTolerance, to.Leaders/2) ||
		r.ID == topology.MetaRange || r.share() > c.fairShare()/2 {
		return Step{}, false
	}
	return Step{
		Kind: TransferLeader, From: from.ID, To: to.ID, Claim: &Claim{Range: r.ID, Purpose: ForLeaders},
		Reason: fmt.Sprintf("leaders: node %d leads %d ranges and node %d leads %d", from.ID, from.Leaders, to.ID, to.Leaders),
	}, true
}
