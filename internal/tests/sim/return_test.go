package sim

import (
	"testing"
	"time"

	"shoal/internal/router/choose"
	"shoal/internal/values/topology"
)

func TestAServerThatRestsLoadsOnlyWhatIsReadAndThroughItsFeeder(t *testing.T) {
	stageStanding(t, func(c *crowd) {
		for id, feeder := range map[topology.NodeID]topology.NodeID{4: 2, 5: 4} {
			c.node(id).server.readReplicas.DropCopies("it was cut off")
			c.node(id).server.usePlace(&place{feeders: []topology.NodeID{feeder}, every: 1, rests: true, routes: choose.Routes{Holders: [][]topology.NodeID{{6}}}})
		}
		c.handOver(5)
		before := c.snapshots()
		c.clients.sleep(time.Second)
		for id := topology.NodeID(firstReader); id <= lastReader; id++ {
			c.reads[id] = c.startLoad(10*time.Millisecond, c.guessing(id))
		}
		longest := c.slowest(func() { c.clients.sleep(200 * time.Millisecond) })
		for id := topology.NodeID(4); id <= 5; id++ {
			if copies := c.node(id).server.readReplicas.Copies(); len(copies) != 1 || !copies[0].Range.Span.Contains(deviceKey(1)) {
				t.Errorf("node %d has %d copies", id, len(copies))
			}
		}
		if loaded := c.snapshots() - before; loaded != 2 || longest > 50*time.Millisecond {
			t.Errorf("%d snapshots were loaded, and a read took %v", loaded, longest)
		}
	})
}

func TestNoServerLoadsFromAVoterThatIsOutOfTouch(t *testing.T) {
	stageStanding(t, func(c *crowd) {
		heal := c.cut(func(from, to topology.NodeID) bool { return from <= 3 && to <= 3 && (from == 2) != (to == 2) })
		defer heal()
		c.clients.sleep(3 * time.Second)
		server := c.node(4).server.readReplicas
		server.DropCopies("it was cut off")
		c.clients.sleep(4 * time.Second)
		sound := c.node(1).server.host.Lookup(deviceKey(1))
		if loaded := server.Lookup(deviceKey(1)); loaded == nil || loaded.Leader() != sound.Leader() {
			t.Errorf("the server's copy is %v", loaded)
		}
	})
}

func TestVotersAreSparedTheReadsOfOtherSharesServersWhileAShareLoads(t *testing.T) {
	stageStanding(t, func(c *crowd) {
		for id := topology.NodeID(4); id < firstReader; id++ {
			c.node(id).server.readReplicas.DropCopies("it is new")
			c.node(id).server.usePlace(&place{feeders: []topology.NodeID{2}, every: 1, rests: true})
		}
		for id := topology.NodeID(firstReader); id <= lastReader; id++ {
			c.node(id).server.usePlace(&place{routes: choose.Routes{Holders: [][]topology.NodeID{{4 + id%3}}, Loading: []bool{true}}})
		}
		c.clients.sleep(100 * time.Millisecond)
		c.jump()
		c.clients.sleep(300 * time.Millisecond)
		c.expectLocalAnswers("while the servers rest")
	})
}
