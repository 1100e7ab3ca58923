package replica

import (
	"testing"
	"time"

	"shoal/internal/topology"
)

func TestReadReplicasAreAddedTogetherWithoutADeadNode(t *testing.T) {
	c := newCluster(t, 1, 10, 3)
	c.crash(5)
	exportsBefore := []int{c.node(1).store.exports, c.node(2).store.exports, c.node(3).store.exports}
	before, began := c.replica(1, devices).state.desc.Generation, c.now
	c.mustChange(devices, AddReadReplicas{4, 5, 6, 7, 8, 9, 10})
	desc := c.replica(1, devices).state.desc
	if _, added := desc.ReplicaOn(5); added || desc.Generation != before+1 || c.now-began > time.Second {
		t.Errorf("after %v the range is %+v", c.now-began, desc)
	}
	c.run(100 * time.Millisecond)
	for _, node := range []topology.NodeID{4, 6, 7, 8, 9, 10} {
		if !c.canRead(node, testKey(1)) {
			t.Errorf("node %d does not answer", node)
		}
	}
	for voter, before := range exportsBefore {
		if exports := c.nodes[voter].store.exports - before; exports != 1 {
			t.Errorf("node %d exported the range %d times", voter+1, exports)
		}
	}
	c.start(5)
	c.check()
}

func TestAStalledReceiverHoldsUpNoOther(t *testing.T) {
	c := newCluster(t, 1, 5, 1)
	for i := range 3 * 64 * maxKeptChunks {
		c.mustWrite(devices, testKey(i%10))
	}
	leader := c.node(c.leader(devices)).host
	leader.StartChange(devices, AddReadReplicas{4, 5}, func(error) {})
	c.await("both to pull", time.Second, func() bool {
		return len(leader.sending) == 2 && leader.sending[0].pulled > 0 && leader.sending[1].pulled > 0
	})
	source, kept := leader.sending[0].snapshotSource, 0
	c.isolate(5)
	c.await("the other's replica", time.Second, func() bool {
		kept = max(kept, len(source.chunks))
		return c.replica(4, devices) != nil
	})
	if source.next() < 2*maxKeptChunks || kept > maxKeptChunks+1 {
		t.Errorf("%d of %d chunks were kept at once", kept, source.next())
	}
}
