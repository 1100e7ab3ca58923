package policy

import (
	"fmt"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

func TestNodesThatWereReplacedOnTheirMachinesMakeNoOutage(t *testing.T) {
	for machines, want := range map[int]bool{20: false, 26: true} {
		var nodes []backend.NodeStatus
		for i := range 26 {
			nodes = append(nodes, backend.NodeStatus{Node: topology.Node{ID: topology.NodeID(i + 1), Machine: fmt.Sprint(i % machines)}, State: backend.NodeLive})
			if i < 6 {
				nodes[i].State = backend.NodeDead
			}
		}
		if got := NewCluster(nodes, true).outage; got != want {
			t.Errorf("with six nodes dead and %d machines, the outage is %v", machines, got)
		}
	}
}
