package policy

import (
	"fmt"
	"slices"

	"shoal/internal/values/topology"
)

// fewestVoters is how many a demotion leaves. An only voter could be rolled back with nobody to tell.
const fewestVoters = 2

// Demotion returns the step that drops a voter whose machine has long been silent, whether or not a replacement is under way.
// While it votes, a reboot of another voter stops the range. Repair gives its node a replica again when it returns.
func (c *Cluster) Demotion(r *topology.Range) (Step, bool) {
	voting := slices.DeleteFunc(slices.Clone(r.Replicas), func(m topology.Replica) bool { return m.Role != topology.Voter })
	i := slices.IndexFunc(voting, func(m topology.Replica) bool { return c.node(m.Node).MachineSilent })
	if i < 0 || len(voting) <= fewestVoters {
		return Step{}, false
	}
	reason := fmt.Sprintf("repair: the machine of node %d is silent, and the others must be able to reboot without it", voting[i].Node)
	return Step{Kind: DropVoter, Range: r.ID, Generation: r.Generation, From: voting[i].Node, Reason: reason}, true
}
