package segments

import (
	"testing"

	"shoal/internal/control/gossip"
	"shoal/internal/values/topology"
)

func TestHistoryReturnsFromTheBucketOnlyAsFarAsTheSmallestDiskAllows(t *testing.T) {
	nodes, r := make([]gossip.Member, 2), &topology.Range{Replicas: []topology.Replica{{Node: 1}, {Node: 2}}}
	nodes[0].ID, nodes[0].Room.Bytes = 1, 1000
	nodes[1].ID, nodes[1].Room.Bytes = 2, 100
	claimed := map[topology.NodeID]int64{}
	for range 100 {
		claimRoom(nodes, r, 5, claimed)
	}
	if claimed[2] != 75 {
		t.Errorf("a disk of 100 bytes gets %d", claimed[2])
	}
}
