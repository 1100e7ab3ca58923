package sim

import (
	"slices"
	"testing"
	"time"

	"shoal/internal/topology"
)

func TestReadsDoNotTryEveryReplicaThatAwaitsItsSnapshot(t *testing.T) {
	const nodes = 13
	stage(t, nodes, func(s *scene) {
		s.place(1, 1, 2, 3)
		// The gateway is told of replicas that never come.
		promised := *s.rangeOf(1).Range
		promised.Generation++
		for id := topology.NodeID(4); id < nodes; id++ {
			promised.Replicas = append(slices.Clip(promised.Replicas), topology.Replica{ID: 100 + topology.ReplicaID(id), Node: id, Role: topology.ReadReplica})
		}
		s.node(nodes).server.directory.Learn(&promised, 1)
		most, asked := 0, 0
		reads := s.startLoad(time.Millisecond, func() error {
			stats, err := s.query(nodes, 1, 1)
			most, asked = max(most, stats.Nodes), asked+stats.Nodes
			return err
		})
		s.clients.sleep(time.Second)
		s.stop(reads, 1)
		if mean := float64(asked) / float64(len(reads.latencies)); most > 4 || mean > 1.4 {
			t.Errorf("a read asked %.2f nodes on average, and one asked %d", mean, most)
		}
	})
}
