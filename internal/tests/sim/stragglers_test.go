package sim

import (
	"testing"
	"time"
)

func TestReadReplicasThatHaveOftenBeenLateSoonLeaveADeadFeeder(t *testing.T) {
	stageCrowd(t, func(c *crowd) {
		for _, delay := range []time.Duration{40, 0, 40, 0, 60, 0, 0} {
			for _, n := range c.nodes[1:3] {
				n.networkDelay = delay * time.Millisecond
			}
			c.clients.sleep(400 * time.Millisecond)
		}
		c.crash(c.node(2), false)
		c.clients.sleep(300 * time.Millisecond)
		for _, n := range c.nodes[3:] {
			if behind := int64(n.server.clock.Reached() - n.server.readReplicas.Lookup(deviceKey(1)).Closed()); behind > 50 {
				t.Errorf("the copy on node %d is %d ticks behind", n.id, behind)
			}
		}
		c.start(c.node(2))
	})
}
