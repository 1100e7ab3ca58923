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

// keepWriting writes to a range's leader 20 times a second, until stop is called.
func (c *cluster) keepWriting(id topology.RangeID) (stop func()) {
	stopped := false
	var write func()
	write = func() {
		if stopped {
			return
		}
		if leader := c.leader(id); leader != 0 {
			c.propose(leader, id, testKey(1))
		}
		c.after(50*time.Millisecond, write)
	}
	write()
	return func() { stopped = true }
}

// moveEnds moves a voter of a range that is being written, and reports whether a leader comes to be rid of it.
func (c *cluster) moveEnds(move Move) bool {
	defer c.keepWriting(devices)()
	c.run(3 * time.Second)
	c.node(c.leader(devices)).host.StartChange(devices, move, func(error) {})
	return c.reaches(40*time.Second, func() bool {
		leader := c.leader(devices)
		return leader != 0 && c.replica(leader, devices).state.members.on(move.From) == nil
	})
}

func TestALeaderMovesToASlowDiskWhileItsFollowersAreApart(t *testing.T) {
	for _, delay := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprintf("%v, seed %d", delay, seed), func(t *testing.T) {
				c := newCluster(t, seed, 4, 3)
				c.mustChange(devices, TransferLeader{1})
				c.cut[[2]topology.NodeID{2, 3}], c.cut[[2]topology.NodeID{3, 2}] = true, true
				c.node(4).diskDelay = delay
				if !c.moveEnds(Move{From: 1, To: 4}) {
					t.Fatalf("the move has not ended\n%s", c)
				}
				clear(c.cut)
				c.node(4).diskDelay = 0
				c.check()
			})
		}
	}
}

func TestALearnerOnASlowLinkReplacesADeadVoter(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			c := newCluster(t, 1, 4, 3)
			c.mustChange(devices, TransferLeader{1})
			c.node(4).networkDelay = delay
			c.crash(3)
			if !c.moveEnds(Move{From: 3, To: 4}) {
				t.Fatalf("the move has not ended\n%s", c)
			}
			c.node(4).networkDelay = 0
			c.start(3)
			c.check()
		})
	}
}

func TestALearnerThatStaysFarBehindBecomesAVoter(t *testing.T) {
	for name, hinder := range map[string]func(c *cluster){
		"a long link, and a dead voter": func(c *cluster) { c.node(4).networkDelay = 2500 * time.Millisecond; c.crash(3) },
		"a long link, and a live voter": func(c *cluster) { c.node(4).networkDelay = 2500 * time.Millisecond },
		"slow jobs, and a dead voter":   func(c *cluster) { c.node(4).computeDelay = 5 * time.Second; c.crash(3) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 4, 3)
			c.mustChange(devices, TransferLeader{1})
			// A node that does not answer within startTimeout is given no learner.
			c.node(4).networkDelay = 300 * time.Millisecond
			c.after(3800*time.Millisecond, func() { hinder(c) })
			if began := c.now; !c.moveEnds(Move{From: 3, To: 4}) || c.now-began < 8*time.Second {
				t.Errorf("the move has not ended, or the learner never lagged, after %v\n%s", c.now-began, c)
			}
		})
	}
}
