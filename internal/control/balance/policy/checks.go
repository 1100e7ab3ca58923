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
	case c.UndoesSpread(r, from, to):
		return fmt.Errorf("zone %q would have more than its share of the voters of range %d; choose a node in zone %q", c.nodes[to].Zone, r.ID, c.node(from).Zone)
	}
	return nil
}

// CheckDrain returns why a node cannot leave, or nil.
func (c *Cluster) CheckDrain(id topology.NodeID, ranges []backend.RangeStatus) error {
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
	return c.checkRoomWithout(id, ranges)
}

// checkRoomWithout gives each of a node's voters that is not on its way yet to the emptiest disk that may have it.
func (c *Cluster) checkRoomWithout(id topology.NodeID, ranges []backend.RangeStatus) error {
	given, sensors := map[topology.NodeID]int64{}, map[topology.NodeID]int64{}
	for _, r := range ranges {
		members := voters(r.Range)
		if !slices.Contains(members, id) || len(members) > backend.WantedVoters || r.Range.ID == topology.MetaRange {
			continue
		}
		others := without(members, []topology.NodeID{id})
		var best *backend.NodeStatus
		for _, node := range c.live {
			if node.ID != id && !c.SharesMachine(node.ID, others) && node.Fits(r.Range.ID, given[node.ID]+r.Bytes, sensors[node.ID]+r.Sensors) &&
				(best == nil || node.Room.Bytes-given[node.ID] > best.Room.Bytes-given[best.ID]) {
				best = node
			}
		}
		if best == nil {
			return fmt.Errorf("no other node has room for range %d, of %d MiB and %d sensors; add a node, or free some disk or memory first", r.Range.ID, r.Bytes>>20, r.Sensors)
		}
		given[best.ID] += r.Bytes
		sensors[best.ID] += r.Sensors
	}
	return nil
}

// HasRoom reports whether a node has room for a replica of a range.
func (c *Cluster) HasRoom(id topology.NodeID, r *Range) bool {
	return c.node(id).Fits(r.ID, r.Bytes, r.Sensors)
}

// Overflows reports whether a node must stop loading a replica of a range.
func (c *Cluster) Overflows(node topology.NodeID, id topology.RangeID) bool {
	return !c.node(node).Fits(id, 0, 0)
}
