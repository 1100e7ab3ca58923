package policy

import (
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// Dismissal returns the step that drops a voter whose node has been removed from the cluster, whether or not a replacement is under way.
// It never votes again, and while it counts, a reboot of another voter stops the range. A voter that is only dead stays until it is
// replaced, since its return may be all that gives the range a majority.
func (c *Cluster) Dismissal(r *topology.Range) (Step, bool) {
	i := slices.IndexFunc(r.Replicas, func(m topology.Replica) bool {
		return m.Role == topology.Voter && c.node(m.Node).State == backend.NodeRemoved
	})
	if i < 0 {
		return Step{}, false
	}
	node := c.node(r.Replicas[i].Node)
	return Step{Kind: DropVoter, Range: r.ID, Generation: r.Generation, From: node.ID, Reason: leavingReason(node)}, true
}
