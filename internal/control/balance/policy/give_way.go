package policy

import (
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// HoldsUpRepair reports whether a range that is moving a voter which answers lacks another, and could get that if it gave up the move.
// A range has one learner at a time.
func (p *Planner) HoldsUpRepair(now time.Duration, r *Range, from topology.NodeID, c *Cluster) bool {
	atRest, described := *r, *r.Range
	described.Replicas = slices.DeleteFunc(slices.Clone(r.Replicas), func(m topology.Replica) bool { return m.Role != topology.Voter })
	if atRest.Range = &described; !c.node(from).IsUp() || !c.LacksVoter(&described) {
		return false
	}
	step, found := p.repair(now, &atRest, c)
	replacesDead := step.Kind == Move && !c.node(step.From).IsUp()
	return found && (replacesDead || step.Kind == AddVoter && len(described.Replicas) < backend.WantedVoters)
}
