package policy

import (
	"fmt"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// CheckMove returns why an operator's move cannot be made, or nil.
func (c *Cluster) CheckMove(r *topology.Range, from, to topology.NodeID) error {
	current := voters(r)
	switch {
	case !slices.Contains(current, from):
		return fmt.Errorf("node %d is not a voter of range %d, whose voters are %v", from, r.ID, current)
	case slices.Contains(current, to):
		return fmt.Errorf("node %d is a voter of range %d already", to, r.ID)
	case c.nodes[to] == nil:
		return fmt.Errorf("node %d does not exist", to)
	case c.nodes[to].State != backend.NodeLive:
		return fmt.Errorf("node %d is %s", to, c.nodes[to].State)
	case c.SharesMachine(to, without(current, []topology.NodeID{from})):
		return fmt.Errorf("node %d is on machine %q, as is another voter of range %d", to, c.nodes[to].Machine, r.ID)
	}
	return nil
}

// CheckDrain returns why a node cannot leave, or nil.
func (c *Cluster) CheckDrain(id topology.NodeID) error {
	if c.nodes[id] == nil {
		return fmt.Errorf("node %d does not exist", id)
	}
	staying := map[string]bool{}
	for _, node := range c.live {
		if node.ID != id {
			staying[node.Machine] = true
		}
	}
	if wanted := c.WantedVoters(topology.FirstDeviceRange); len(staying) < wanted {
		return fmt.Errorf("without node %d there would be %d live machines for %d replicas; add a node first", id, len(staying), wanted)
	}
	return nil
}
