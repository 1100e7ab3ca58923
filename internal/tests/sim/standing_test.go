package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/replication/readreplica"
	"shoal/internal/replication/replica"
	"shoal/internal/router/choose"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// The voters are on nodes 1 to 3. Nodes 4 to 6 have standing copies from node 2. The rest read them.
const firstReader, lastReader = 7, 15

// stageStanding runs script long after the copies were loaded. Nothing has been read since.
func stageStanding(t *testing.T, script func(*crowd)) {
	t.Helper()
	stage(t, lastReader, func(s *scene) {
		s.splitAt(5)
		s.place(5, 1, 2, 3)
		s.place(1, 1, 2, 3)
		for id := topology.NodeID(4); id <= lastReader; id++ {
			s.expect("a first read", s.querying(id, 1, 5))
			p := &place{routes: choose.Routes{Holders: [][]topology.NodeID{{4 + id%3}}}}
			if id < firstReader {
				p = &place{feeders: []topology.NodeID{2}, every: 1}
			}
			s.node(id).server.router.SetLarge(true)
			s.node(id).server.usePlace(p)
		}
		s.keepDoing(100*time.Millisecond, (&gateway{simulation: s.simulation, devices: []int{1, 2}}).step)
		s.clients.sleep(4 * time.Second)
		c := &crowd{scene: s, reads: map[topology.NodeID]*traffic{}}
		script(c)
		for id := topology.NodeID(firstReader); c.reads[id] != nil; id++ {
			s.stop(c.reads[id], 1)
		}
	}, func(s *setup) {
		s.following = readreplica.DefaultTuning()
		s.following.CoolAfter = 2 * time.Second
	})
}

// jump has every reader turn to device 1 at once, though too seldom to want a copy of its own.
func (c *crowd) jump() {
	for id := topology.NodeID(firstReader); id <= lastReader; id++ {
		c.reads[id] = c.startLoad(10*time.Millisecond, c.querying(id, 1, 1))
	}
}

func TestASuddenHotSpotWaitsForNoCopyAndSparesTheVoters(t *testing.T) {
	stageStanding(t, func(c *crowd) {
		before := c.snapshots()
		c.jump()
		longest := c.slowest(func() { c.expectLocalAnswers("from the first read") })
		if loaded := c.snapshots() - before; loaded > 0 || longest > 25*time.Millisecond {
			t.Errorf("%d snapshots were loaded, and a read took %v", loaded, longest)
		}
	})
}

func TestASlowStandingCopySendsNoCrowdToTheVoters(t *testing.T) {
	stageStanding(t, func(c *crowd) {
		c.jump()
		c.clients.sleep(200 * time.Millisecond)
		asked := c.votersReads()
		for id := topology.NodeID(4); id < firstReader; id++ {
			defer c.starve(c.node(id), 20*time.Millisecond)()
		}
		longest := c.slowest(func() { c.clients.sleep(500 * time.Millisecond) })
		if asked = c.votersReads() - asked; asked > len(c.reads) || longest > 100*time.Millisecond {
			t.Errorf("the voters served %d reads, and a read took %v", asked, longest)
		}
	})
}

func TestStandingCopiesFollowEveryChangeToARange(t *testing.T) {
	stageStanding(t, func(c *crowd) {
		expectCopy := func(after string) {
			c.clients.sleep(5 * time.Second)
			for id := topology.NodeID(4); id < firstReader; id++ {
				if local := c.node(id).server.readReplicas.Lookup(deviceKey(2)); local == nil || local.Range.Generation != c.rangeOf(2).Range.Generation {
					t.Errorf("after %s, node %d has the copy %v", after, id, local)
				}
			}
		}
		before := c.snapshots()
		c.splitAt(2)
		expectCopy("a split")
		c.place(2, 1, 8, 3)
		c.place(2, 1, 2, 3)
		expectCopy("moves")
		if loaded := c.snapshots() - before; loaded > 0 {
			t.Errorf("%d snapshots were loaded", loaded)
		}
		c.insist(1, func(r *topology.Range) bool { return r.Span.Contains(deviceKey(2)) }, func(*topology.Range) replica.Change { return replica.Merge{} })
		for _, s := range c.servers() {
			s.directory.Learn(c.rangeOf(2).Range, 0)
		}
		expectCopy("a merge")
	})
}

func TestReadersOfStandingCopiesBarelyNoticeAnyLoss(t *testing.T) {
	// The leader, the voter that feeds, and two servers.
	for _, victim := range []topology.NodeID{1, 2, 4, 5} {
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			t.Parallel()
			stageStanding(t, func(c *crowd) {
				c.jump()
				c.clients.sleep(time.Second)
				longest := c.slowest(func() {
					c.crash(c.node(victim), false)
					c.clients.sleep(time.Second)
				})
				t.Logf("the longest read took %v", longest)
				if longest > 100*time.Millisecond {
					t.Fail()
				}
				c.start(c.node(victim))
			})
		})
	}
}

func TestReadersBarelyNoticeTheLossOfAServerThatFeedsOthers(t *testing.T) {
	stageStanding(t, func(c *crowd) {
		for id := topology.NodeID(5); id < firstReader; id++ {
			c.node(id).server.usePlace(&place{feeders: []topology.NodeID{4}, every: 1})
		}
		c.clients.sleep(time.Second)
		c.jump()
		c.clients.sleep(time.Second)
		below := c.node(5).server.readReplicas
		before := below.Stats()
		longest := c.slowest(func() {
			c.crash(c.node(4), false)
			c.clients.sleep(time.Second)
		})
		if after := below.Stats(); longest > 100*time.Millisecond || after.Snapshots > before.Snapshots || after.Switches == before.Switches {
			t.Errorf("a read took %v, and a server that was fed went from %+v to %+v", longest, before, after)
		}
		c.start(c.node(4))
	})
}

// handOver has the readers send the queries of devices below 5 to some servers, in turn, and the others to node 6.
func (c *crowd) handOver(servers ...topology.NodeID) {
	for id := topology.NodeID(firstReader); id <= lastReader; id++ {
		servers = append(slices.Clone(servers[1:]), servers[0])
		c.node(id).server.usePlace(&place{routes: choose.Routes{Shares: topology.Shares{{Start: deviceKey(5), Nth: 1}}, Servers: [][]topology.NodeID{servers, {6}}}})
	}
	c.clients.sleep(100 * time.Millisecond)
}

func TestAQueryGoesStraightToAServerOfItsKeyAndNoFurther(t *testing.T) {
	const queries = 20
	stageStanding(t, func(c *crowd) {
		c.handOver(4)
		for _, read := range []struct {
			device int
			server topology.NodeID
		}{{1, 4}, {5, 6}} {
			server := c.node(read.server).server
			sent, voters, snapshots := server.routerMessages, c.votersReads(), c.snapshots()
			for range queries {
				c.expect("a query", func() error {
					_, err := c.readOnAGuess(c.node(firstReader).server, &backend.Read{Spans: []keys.Span{keys.Point(deviceKey(read.device))}})
					return err
				})
			}
			if sent = server.routerMessages - sent; sent < queries || sent > queries+2 || c.votersReads() > voters || c.snapshots() > snapshots {
				t.Errorf("%+v: the server sent %d messages, and the voters served %d reads", read, sent, c.votersReads()-voters)
			}
		}
	})
}

func TestQuietNodesBarelyNoticeAnyLossAtAJump(t *testing.T) {
	// The leader, the voter that feeds, and a server.
	for _, victim := range []topology.NodeID{1, 2, 4} {
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			t.Parallel()
			stageStanding(t, func(c *crowd) {
				c.handOver(4, 5, 6)
				snapshots := c.snapshots()
				for id := topology.NodeID(firstReader); id <= lastReader; id++ {
					c.reads[id] = c.startLoad(10*time.Millisecond, c.guessing(id))
				}
				longest := c.slowest(func() {
					c.clients.sleep(500 * time.Millisecond)
					snapshots -= c.node(victim).server.readReplicas.Stats().Snapshots
					c.crash(c.node(victim), false)
					c.clients.sleep(time.Second)
				})
				if loaded := c.snapshots() - snapshots; longest > 100*time.Millisecond || loaded > 0 {
					t.Errorf("a read took %v, and %d snapshots were loaded", longest, loaded)
				}
				c.start(c.node(victim))
			})
		})
	}
}

func TestCopiesThatWereCutOffForLongAreLoadedAgain(t *testing.T) {
	stageStanding(t, func(c *crowd) {
		heal := c.cut(func(from, to topology.NodeID) bool { return (from == 4 || from == 6) != (to == 4 || to == 6) })
		c.clients.sleep(15 * time.Second)
		heal()
		c.clients.sleep(10 * time.Second)
		c.jump()
		c.clients.sleep(50 * time.Millisecond)
		before := c.snapshots()
		if c.expectLocalAnswers("after the cut"); c.snapshots() > before {
			t.Error("a copy was loaded only once it was read")
		}
	})
}

func TestACopyThatNobodyReadsGetsFewFramesAndItsFirstReaderWaitsLittle(t *testing.T) {
	stageStanding(t, func(c *crowd) {
		c.node(5).server.usePlace(&place{feeders: []topology.NodeID{4}, every: 1})
		c.clients.sleep(time.Second)
		c.handOver(6)
		for id := topology.NodeID(firstReader); id < lastReader; id++ {
			c.reads[id] = c.startLoad(10*time.Millisecond, c.guessing(id))
		}
		c.clients.sleep(time.Second)
		read, unread := c.node(6).server, c.node(5).server
		many, few := read.readReplicaFrames, unread.readReplicaFrames
		c.clients.sleep(time.Second)
		if many, few = read.readReplicaFrames-many, unread.readReplicaFrames-few; few > 10 || many < 50 {
			t.Errorf("in a second, a server that was read got %d frames, and one that was not %d", many, few)
		}
		c.node(lastReader).server.usePlace(&place{routes: choose.Routes{Servers: [][]topology.NodeID{{5}}}})
		for range 10 {
			c.clients.sleep(130 * time.Millisecond)
			began := c.now
			if c.expect("a first read", c.guessing(lastReader)); c.now-began > 6*time.Millisecond {
				t.Errorf("a first read took %v", c.now-began)
			}
		}
	})
}

func TestStandingCopiesOutlastTheQuickMoveOfAllTheirVoters(t *testing.T) {
	t.Parallel()
	stageStanding(t, func(c *crowd) {
		c.keepDoing(5*time.Millisecond, (&gateway{simulation: c.simulation, devices: []int{3, 4}}).step)
		for _, voters := range [][]topology.NodeID{{7, 8, 9}, {10, 11, 12}, {13, 14, 15}, {1, 2, 3}, {7, 8, 9}, {10, 11, 12}} {
			// Some server is fed by the voter that leaves last.
			for i, feeder := range nodesOf(c.rangeOf(1).Range, true) {
				server := c.node(topology.NodeID(4 + i)).server
				server.usePlace(&place{feeders: []topology.NodeID{feeder}, every: 1})
				server.readReplicas.DropCopies("it has another feeder")
			}
			c.clients.sleep(4100 * time.Millisecond)
			before := c.snapshots()
			c.place(1, voters...)
			if c.clients.sleep(4 * time.Second); c.snapshots() > before {
				t.Errorf("a move to %v loaded %d snapshots", voters, c.snapshots()-before)
			}
		}
	})
}
