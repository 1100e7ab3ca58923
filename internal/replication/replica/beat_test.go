package replica

import (
	"testing"
	"time"

	"shoal/internal/values/topology"
)

func TestNodesComeToTickTogetherAndShareTheirSyncs(t *testing.T) {
	const nodes, ticks = 5, 100
	c := newCluster(t, 1, nodes, nodes)
	for key := nodes; key > 0; key-- {
		id, leader := c.split(devices, testKey(key)), topology.NodeID(key)
		c.settle()
		c.mustChange(id, TransferLeader{leader})
		c.keepReading(leader, testKey(key), 8*time.Second)
		for at := time.Duration(0); at < 8*time.Second; at += tickInterval / 3 {
			c.after(at, func() { c.propose(leader, id, testKey(key)) })
		}
	}
	for _, n := range c.nodes {
		n.diskDelay, n.pausedUntil = time.Millisecond/2, c.now+40*time.Millisecond+time.Duration(n.id)*tickInterval/nodes
	}
	c.run(3 * time.Second)
	frames, synced := c.frames, c.node(1).host.disk.synced
	c.run(ticks * tickInterval)
	frames, syncs := (c.frames-frames)/nodes/(nodes-1), int(c.node(1).host.disk.synced-synced)
	if t.Logf("%d ticks took %d syncs, and %d frames from each node to each", ticks, syncs, frames); syncs > 5*ticks/4 || frames > 4*ticks {
		t.Fail()
	}
}

func TestAWriteToAnUnreadRangeTakesAnAppendAndAnAnswer(t *testing.T) {
	const writes = 200
	c := newCluster(t, 1, 3, 3)
	c.mustWrite(devices, testKey(1))
	c.run(100 * time.Millisecond)
	frames, synced := c.frames, c.node(2).host.disk.synced
	for range writes {
		c.mustWrite(devices, testKey(1))
		c.run(2 * tickInterval)
	}
	frames, syncs := c.frames-frames, int(c.node(2).host.disk.synced-synced)
	if t.Logf("%d writes took %d frames, and %d syncs on a follower", writes, frames, syncs); frames > 7*writes || syncs > writes+10 {
		t.Fail()
	}
}
