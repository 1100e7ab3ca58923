package node

import (
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

func TestALeaderWhoseGossipIsFromACutRecordsNoDeaths(t *testing.T) {
	hearing := func(count topology.NodeID) (nodes []backend.NodeStatus) {
		for id := range topology.NodeID(6) {
			node := backend.NodeStatus{Node: topology.Node{ID: id + 1}, State: backend.NodeLive}
			if id >= count {
				node.State, node.Silent = backend.NodeDead, true
			}
			nodes = append(nodes, node)
		}
		return nodes
	}
	dead, led := deathWatch{}, topology.GroupOf([]topology.NodeID{1, 2, 3, 4, 5})
	if events := dead.update(hearing(2), led); len(events) > 0 {
		t.Errorf("a leader that has heard only of its own zone recorded %+v", events)
	}
	if events := dead.update(hearing(5), led); len(events) != 1 || events[0].Kind != backend.EventNodeDead || events[0].Node != 6 {
		t.Errorf("one death was recorded as %+v", events)
	}
	if events := dead.update(hearing(6), led); len(events) != 1 || events[0].Kind != backend.EventNodeReturned {
		t.Errorf("one return was recorded as %+v", events)
	}
}
