package replica

import (
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// The read arrives after the freeze is proposed, so the entry that closes its stamp does nothing.
func TestAStampThatAFrozenRangeDroppedIsClosedAfterTheThaw(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	right := c.split(devices, testKey(5))
	c.settle()
	c.run(5 * time.Second)
	leader := c.leader(right)
	c.lose = func(_, _ topology.NodeID, m message) bool {
		return m.kind == kindMergeReport && mergeReport(m.term) == rightFrozen
	}
	c.node(c.leader(devices)).host.StartChange(devices, Merge{}, func(error) {})
	r := c.replica(leader, right)
	c.await("the freeze to be proposed", time.Second, func() bool { return r.leading.administering })
	at := c.clock()
	c.read(leader, testKey(6), at, func(bool) {})
	c.await("the freeze", time.Second, func() bool { return r.state.frozen })
	c.await("the thaw", time.Second, func() bool { return !r.state.frozen })
	c.await("the stamp to close", 10*tickInterval, func() bool { return r.closed() >= at })
}
