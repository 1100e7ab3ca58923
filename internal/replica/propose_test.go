package replica

import (
	"testing"
	"time"

	"shoal/internal/topology"
)

func TestUrgentWritesReachReadReplicasOnceATick(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.mustChange(devices, AddReadReplica{4})
	c.canRead(4, testKey(1))
	c.keepReading(4, testKey(1), 5*time.Second)
	c.run(2 * time.Second)
	before, written := c.messages, 0
	for range 1000 {
		c.node(1).host.Propose(Proposal{Range: devices, Floor: c.clock(), Command: mustMarshal(record{}), Urgent: true}, func(_ topology.Stamp, _ []byte, err error) {
			if err == nil {
				written++
			}
		})
		c.run(time.Millisecond)
	}
	if c.messages-before > 3*2*50+6 || written < 950 {
		t.Errorf("a second took %d messages, and answered %d writes", c.messages-before, written)
	}
}
