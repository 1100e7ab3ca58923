package replica

import (
	"bytes"
	"testing"
	"time"

	"shoal/internal/topology"
)

func TestAFloodOfWritesWaitsOutsideTheLog(t *testing.T) {
	const writes = 100
	c := newCluster(t, 1, 3, 3)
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
		c.node(leader).host.Propose(Proposal{Range: devices, Floor: c.clock(), Command: large}, func(_ topology.Stamp, _ []byte, err error) {
			if saved++; err != nil {
				t.Error(err)
			}
		})
	}
	r, most := c.replica(leader, devices), 0
	c.await("the writes", time.Second, func() bool {
		most = max(most, len(r.pending)*len(large))
		return saved == writes
	})
	if left := c.node(leader).host.loggedBytes; most > maxLoggedBytes+len(large) || left != 0 || *longest > 0 {
		t.Errorf("%d bytes were in the log at once, %d are still counted, and a reader waited %v", most, left, *longest)
	}
}
