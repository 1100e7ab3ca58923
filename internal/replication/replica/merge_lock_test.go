package replica

import (
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// The read arrives after the lock is proposed, so the entry that closes its stamp does nothing.
func TestAStampThatAMergeLockedRangeDroppedIsClosedAfterTheUnlock(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	right := c.split(devices, testKey(5))
	c.settle()
	c.run(5 * time.Second)
	leader := c.leader(right)
	c.lose = func(_, _ topology.NodeID, m message) bool {
		return m.kind == kindMergeReport && mergeReport(m.term) == rightLocked
	}
	c.node(c.leader(devices)).host.StartChange(devices, Merge{}, func(error) {})
	r := c.replica(leader, right)
	c.await("the lock to be proposed", time.Second, func() bool { return r.leading.administering })
	at := c.clock()
	c.read(leader, testKey(6), at, func(bool) {})
	c.await("the lock", time.Second, func() bool { return r.state.mergeLocked })
	c.await("the unlock", time.Second, func() bool { return !r.state.mergeLocked })
	c.await("the stamp to close", 10*tickInterval, func() bool { return r.closed() >= at })
}
