package roles

import (
	"slices"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

func TestServersWithoutCopiesShareTheNodesOfTheirZoneEvenly(t *testing.T) {
	for _, size := range []int{200, 600} {
		c := newCrowd(size, 2)
		c.deal()
		plans, users, machines := c.plans(), map[topology.NodeID]int{}, map[string]bool{}
		for id, plan := range plans {
			node := c.node(id)
			if plan.IsServer {
				if machines[node.Machine] {
					t.Errorf("of %d nodes, server %d shares a machine with another", size, id)
				}
				machines[node.Machine] = true
				continue
			}
			first := plan.Home[0]
			users[first]++
			for _, other := range slices.Concat(plan.Home[:2], plans[first].Relays[:2]) {
				if c.node(other).Zone != node.Zone {
					t.Errorf("node %d of %d depends on node %d in another zone", id, size, other)
				}
			}
		}
		for server, count := range users {
			if fair := size / len(machines); count > fair+fair/5+1 {
				t.Errorf("of %d nodes, %d use server %d", size, count, server)
			}
		}
	}
}

func TestANodesRelaysAreLiveAndDistinct(t *testing.T) {
	for _, oneIn := range []topology.NodeID{100, 3} {
		c := newCrowd(600, 2)
		c.deal()
		c.set(backend.NodeDead, func(node *backend.NodeStatus) bool { return node.ID%oneIn == 0 })
		for id, plan := range c.plans() {
			for i, relay := range plan.Relays {
				if c.node(relay).State != backend.NodeLive || relay == id || slices.Index(plan.Relays, relay) < i {
					t.Fatalf("with one in %d down, node %d has the relays %v", oneIn, id, plan.Relays)
				}
			}
		}
	}
}

func TestRolesLeaveTheEarliestMachinesToTheData(t *testing.T) {
	c := newCrowd(180, 1).route(14)
	for _, team := range c.deal().Teams {
		taken, earliest := map[string]bool{}, slices.Min(seats(team))
		for _, id := range seats(team) {
			taken[c.node(id).Machine] = true
		}
		for _, later := range c.nodes[earliest:] {
			if later.Zone == team.Zone && !taken[later.Machine] {
				t.Errorf("node %d has a role, though the machine of node %d has none", earliest, later.ID)
			}
		}
	}
}

func TestOneLossMovesFewNodes(t *testing.T) {
	for name, choose := range map[string]func(topology.Team) topology.NodeID{
		"a quiet node":     func(topology.Team) topology.NodeID { return 100 },
		"the first server": func(team topology.Team) topology.NodeID { return team.Servers[0][0] },
		"the third server": func(team topology.Team) topology.NodeID { return team.Servers[0][2] },
		"a relay":          func(team topology.Team) topology.NodeID { return team.Relays[0] },
	} {
		c := newCrowd(600, 2)
		lost := choose(c.deal().Teams[0])
		before, moved := c.plans(), 0
		c.node(lost).State = backend.NodeDead
		c.deal()
		for id, plan := range c.plans() {
			if len(plan.Home) > 0 && len(before[id].Home) > 0 && !slices.Contains(before[id].Home[:2], plan.Home[0]) {
				moved++
			}
		}
		if moved > 60 {
			t.Errorf("after the loss of %s, %d nodes need a new link", name, moved)
		}
	}
}
