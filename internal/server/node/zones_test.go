package node

import (
	"fmt"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// The nodes 1 and 2 are in zone a, 3 and 4 in b, and 5 and 6 in c.
func sixInThreeZones(self topology.NodeID) zoneMap {
	var nodes []backend.NodeStatus
	for i := range topology.NodeID(6) {
		nodes = append(nodes, backend.NodeStatus{Node: topology.Node{ID: i + 1, Machine: fmt.Sprint(i), Zone: string("abc"[i/2])}, State: backend.NodeLive})
	}
	return newZoneMap(self, nodes)
}

// withRoles has a letter for each node from 1: a voter, a learner, one on its way in or out, or none.
func withRoles(id topology.RangeID, roles string) *topology.Range {
	r := &topology.Range{ID: id}
	named := map[rune]topology.Role{'v': topology.Voter, 'l': topology.Learner, 'i': topology.IncomingVoter, 'o': topology.OutgoingVoter}
	for i, letter := range roles {
		if role, listed := named[letter]; listed {
			r.Replicas = append(r.Replicas, topology.Replica{Node: topology.NodeID(i + 1), Role: role})
		}
	}
	return r
}

func TestAZoneIsNotReadyUntilEveryRangeCanDoWithoutAnyOther(t *testing.T) {
	const meta, data = topology.MetaRange, topology.MetaRange + 1
	for name, test := range map[string]struct {
		id             topology.RangeID
		roles, earlier string
		ready          bool
	}{
		"its voter is a learner":                    {data, "vvv-l-", "", false},
		"the move is in its joint configuration":    {data, "vov-i-", "", false},
		"a voter has yet to leave that":             {data, "v-v-v-", "vov-i-", false},
		"the move is over":                          {data, "v-v-v-", "", true},
		"a voter moves within another zone":         {data, "oiv-v-", "v-v-v-", true},
		"one zone has two of four voters":           {meta, "vvv--v", "", false},
		"the fifth is in its joint configuration":   {meta, "vvv-iv", "", false},
		"three voters are about to become five":     {meta, "v-v-v-", "", false},
		"five are spread, and this node is not one": {meta, "vvvvv-", "", true},
	} {
		var earlier []*topology.Range
		if test.earlier != "" {
			earlier = append(earlier, withRoles(test.id, test.earlier))
		}
		if awaited := sixInThreeZones(6).isAwaitedBy(backend.RangeStatus{Range: withRoles(test.id, test.roles)}, earlier); awaited == test.ready {
			t.Errorf("%s: the zone is ready: %t", name, !awaited)
		}
	}
}

func TestTheZoneThatARangeDependsOnStaysReady(t *testing.T) {
	for _, roles := range []string{"vvv---", "vvv-v-", "vov-i-"} {
		if sixInThreeZones(1).isAwaitedBy(backend.RangeStatus{Range: withRoles(topology.MetaRange, roles)}, nil) {
			t.Errorf("with the roles %s, zone a is not ready", roles)
		}
	}
}
