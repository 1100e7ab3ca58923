package replica

import (
	"testing"
	"time"

	"shoal/internal/topology"
)

func TestReadReplicasAreAddedTogetherWithoutADeadNode(t *testing.T) {
	c := newCluster(t, 1, 10, 3)
	c.crash(5)
	before, began := c.replica(1, devices).state.desc.Generation, c.now
	c.mustChange(devices, AddReadReplicas{4, 5, 6, 7, 8, 9, 10})
	desc := c.replica(1, devices).state.desc
	if _, added := desc.ReplicaOn(5); added || desc.Generation != before+1 || c.now-began > time.Second {
		t.Errorf("after %v the range is %+v", c.now-began, desc)
	}
	for _, node := range []topology.NodeID{4, 6, 7, 8, 9, 10} {
		if !c.canRead(node, testKey(1)) {
			t.Errorf("node %d does not answer", node)
		}
	}
	c.start(5)
	c.check()
}
