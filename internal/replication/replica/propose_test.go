package replica

import (
	"bytes"
	"testing"
	"time"

	"shoal/internal/values/topology"
)

func TestAFloodOfWritesWaitsOutsideTheLog(t *testing.T) {
	inBothVersions(t, 1, 3, 3, (*cluster).flood)
}

func (c *cluster) flood() {
	const writes = 100
	t := c.t
	leader := c.awaitLeader(devices)
	for _, n := range c.nodes {
		n.diskDelay = 10 * time.Millisecond
	}
	c.startLead(2, testKey(1))
	longest := c.keepReading(2, testKey(1), time.Second)
	c.run(200 * time.Millisecond)
	*longest = 0
	large, saved := append(mustMarshal(record{}), bytes.Repeat([]byte{' '}, maxEntryBytes)...), 0
	for range writes {
		c.node(leader).host.Propose(Proposal{Range: devices, Floor: c.clock(), Command: large, Yields: true}, func(_ topology.Stamp, _ []byte, err error) {
			saved++
			if err != nil {
				t.Error(err)
			}
		})
	}
	r, most := c.replica(leader, devices), 0
	c.await("the writes", time.Second, func() bool {
		most = max(most, len(r.writes.pending)*len(large))
		return saved == writes
	})
	if left := c.node(leader).host.loggedBytes; most > maxLoggedBytes+len(large) || left != 0 || *longest > c.jobWait() {
		t.Errorf("%d bytes were in the log at once, %d are still counted, and a reader waited %v", most, left, *longest)
	}
}

func TestSmallWritesPassAFloodOfLargeOnes(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	host := c.node(c.awaitLeader(devices)).host
	for _, n := range c.nodes {
		n.diskDelay = 10 * time.Millisecond
	}
	large, saved, savedBefore := append(mustMarshal(record{}), bytes.Repeat([]byte{' '}, maxEntryBytes)...), 0, -1
	for range 100 {
		host.Propose(Proposal{Range: devices, Floor: c.clock(), Command: large, Yields: true}, func(topology.Stamp, []byte, error) { saved++ })
	}
	host.Propose(Proposal{Range: devices, Floor: c.clock(), Command: mustMarshal(record{})}, func(_ topology.Stamp, _ []byte, err error) {
		savedBefore = saved
		if err != nil {
			t.Error(err)
		}
	})
	c.await("the writes", time.Second, func() bool { return saved == 100 && savedBefore >= 0 })
	if savedBefore > maxLoggedBytes/len(large)+1 {
		t.Errorf("the small write waited for %d large ones", savedBefore)
	}
}

func TestASlowApplyHoldsUpOnlyItsOwnRange(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	leader := c.awaitLeader(devices)
	c.startLead(2, testKey(1))
	longest := c.keepReading(2, testKey(1), time.Second)
	c.run(200 * time.Millisecond)
	*longest = 0
	for _, n := range c.nodes {
		n.computeDelay = 500 * time.Millisecond
	}
	saved, term := false, c.replica(leader, devices).log.term
	c.node(c.awaitLeader(topology.GlobalRange)).host.Propose(Proposal{Range: topology.GlobalRange, Floor: c.clock(), Command: mustMarshal(record{})},
		func(_ topology.Stamp, _ []byte, err error) { saved = err == nil })
	c.run(400 * time.Millisecond)
	early := saved
	c.await("the slow write", time.Second, func() bool { return saved })
	if early || *longest > 0 || c.replica(leader, devices).log.term != term {
		t.Errorf("beside a slow apply, which ended early: %v, a reader of another range waited %v", early, *longest)
	}
}
