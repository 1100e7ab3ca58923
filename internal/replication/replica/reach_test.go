package replica

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/values/topology"
)

func TestALeaderHandsOverToAVoterThatReachesMoreVoters(t *testing.T) {
	for _, links := range [][][2]topology.NodeID{{{1, 3}}, {{3, 1}}, {{1, 3}, {3, 1}}} {
		for _, busy := range []bool{false, true} {
			t.Run(fmt.Sprintf("cut %v, busy %v", links, busy), func(t *testing.T) {
				c := newCluster(t, 1, 3, 3)
				c.mustChange(devices, TransferLeader{1})
				if busy {
					c.keepReading(2, testKey(1), time.Minute)
				}
				for _, link := range links {
					c.cut[link] = true
				}
				c.await("node 2 to lead", 12*time.Second, func() bool { return c.leader(devices) == 2 })
				c.run(5 * time.Second)
				before := c.elections()
				if err := c.changeAt(2, devices, TransferLeader{1}); reasonOf(err) != Busy {
					t.Errorf("moving leadership back gave %v", err)
				}
				c.run(20 * time.Second)
				if c.elections() != before || !c.canRead(3, testKey(1)) {
					t.Errorf("node 3 cannot read, or there were %d more elections", c.elections()-before)
				}
				clear(c.cut)
				c.run(5 * time.Second)
				c.mustChange(devices, TransferLeader{1})
				c.check()
			})
		}
	}
}

func TestADeadVoterMovesNoLeadership(t *testing.T) {
	for seed := range uint64(20) {
		c := newCluster(t, seed, 3, 3)
		c.mustChange(devices, TransferLeader{1})
		c.run(3*time.Second + c.upTo(idleInterval))
		c.crash(3)
		c.run(c.upTo(2 * time.Second))
		if seed%2 == 0 {
			c.keepReading(1, testKey(1), 10*time.Second)
		}
		if c.reaches(10*time.Second, func() bool { return c.leader(devices) != 1 }) {
			t.Errorf("with seed %d, node 1 stopped leading", seed)
		}
	}
}
