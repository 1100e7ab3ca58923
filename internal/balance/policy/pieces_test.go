package policy

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/cluster"
	"shoal/internal/keys"
	"shoal/internal/load"
	"shoal/internal/topology"
)

func TestTheSmallPiecesOfAHotLineGetAndKeepTheSameReadReplicas(t *testing.T) {
	nodes := make([]cluster.NodeStatus, 16)
	for i := range nodes {
		nodes[i] = cluster.NodeStatus{Node: topology.Node{ID: topology.NodeID(i + 1), Machine: fmt.Sprint(i)}, State: cluster.NodeLive}
		if i < 3 {
			nodes[i].WorkMillisPerSecond = 800
		}
	}
	c := NewCluster(nodes, true)
	var chosen []topology.NodeID
	for device := range 3 {
		span := keys.Point(keys.Device("p", "l", fmt.Sprint(device)))
		r := &Range{
			Range:  &topology.Range{ID: topology.FirstDeviceRange, Span: span, Replicas: []topology.Replica{{Node: 1}, {Node: 2}, {Node: 3}}},
			Leader: 1, Queries: 1000, ReadLoad: 12, Reads: []load.Sample{{Served: span, Whole: keys.Prefix("p", "l")}},
		}
		p := NewPlanner(0, rand.New(rand.NewPCG(uint64(device), 0)))
		step, _ := p.Spread(0, r, c)
		if len(step.Readers) != 9 || (chosen != nil && !slices.Equal(step.Readers, chosen)) {
			t.Fatalf("piece %d takes the step %+v, and the last chose %v", device, step, chosen)
		}
		chosen = step.Readers
		for _, id := range chosen {
			r.Replicas = append(r.Replicas, topology.Replica{Node: id, Role: topology.ReadReplica})
		}
		p.Observe(CoolAfter, r, c)
		_, dropsWhileBusy := p.Next(CoolAfter, r, c)
		r.Queries = 10
		p.Observe(2*CoolAfter, r, c)
		if later, _ := p.Next(2*CoolAfter, r, c); dropsWhileBusy || later.Kind != DropReadReplica {
			t.Errorf("a busy piece took a step: %v; a quiet one took %+v", dropsWhileBusy, later)
		}
	}
}

func TestTheLargePiecesOfAHotLineMeetOnTheSameNodes(t *testing.T) {
	c, holders := evenCluster(40, 0, 0), map[topology.NodeID]int{}
	const pieces = 8
	for piece := range topology.NodeID(pieces) {
		span := keys.Point(keys.Device("p", "l", fmt.Sprint(piece)))
		r := &Range{
			Range:  lineOn("a", "b", 3*piece+1, 3*piece+2, 3*piece+3),
			Leader: 3*piece + 1, Queries: 1000, ReadLoad: 100, Reads: []load.Sample{{Served: span, Whole: keys.Prefix("p", "l")}},
		}
		r.Span = span
		step, _ := NewPlanner(0, rand.New(rand.NewPCG(uint64(piece), 0))).Spread(0, r, c)
		for _, id := range append(step.Readers, voters(r.Range)...) {
			holders[id]++
		}
	}
	maps.DeleteFunc(holders, func(_ topology.NodeID, held int) bool { return held < pieces })
	if len(holders) < 9 {
		t.Errorf("the nodes with the whole line are %v", holders)
	}
}
