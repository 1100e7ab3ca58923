package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"shoal/internal/replication/readreplica"
	"shoal/internal/replication/replica"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

// crowd has the nodes from 4 up read device 1, whose voters are on nodes 1 to 3, while a gateway writes to it.
type crowd struct {
	*scene
	reads map[topology.NodeID]*traffic
}

// stageCrowd runs script once every reader follows the range. Each node feeds two at most, so 14
// readers make a tree of three levels.
func stageCrowd(t *testing.T, script func(*crowd)) {
	t.Helper()
	const nodes = 17
	stage(t, nodes, func(s *scene) {
		s.splitAt(5)
		s.place(5, 1, 2, 3)
		s.place(1, 1, 2, 3)
		c := &crowd{scene: s, reads: map[topology.NodeID]*traffic{}}
		for id := topology.NodeID(4); id <= nodes; id++ {
			c.reads[id] = s.startLoad(5*time.Millisecond, s.querying(id, 1, 1))
		}
		s.keepDoing(100*time.Millisecond, (&gateway{simulation: s.simulation, devices: []int{1, 2}}).step)
		s.clients.sleep(2500 * time.Millisecond)
		c.expectLocalAnswers("at first")
		script(c)
		for id := topology.NodeID(4); id <= nodes; id++ {
			s.stop(c.reads[id], 1)
		}
	}, func(s *setup) {
		s.following = readreplica.DefaultTuning()
		s.following.FanOut, s.following.CoolAfter = 2, 2*time.Second
	})
}

func (c *crowd) votersReads() (sum int) {
	for _, s := range c.servers() {
		if s.node.id <= 3 {
			sum += s.views
		}
	}
	return sum
}

// expectLocalAnswers fails the run unless the voters serve next to no reads for a while.
func (c *crowd) expectLocalAnswers(when string) {
	before := c.votersReads()
	c.clients.sleep(500 * time.Millisecond)
	if c.votersReads()-before > 10 {
		c.failf("%s, the voters served %d reads", when, c.votersReads()-before)
	}
}

func (c *crowd) snapshots() (sum uint64) {
	for _, s := range c.servers() {
		sum += s.readReplicas.Stats().Snapshots
	}
	return sum
}

// slowest runs during, and returns the longest read that ended meanwhile.
func (c *crowd) slowest(during func()) (longest time.Duration) {
	before := map[topology.NodeID]int{}
	for id, reads := range c.reads {
		before[id] = len(reads.latencies)
	}
	during()
	for id, reads := range c.reads {
		for _, latency := range reads.latencies[before[id]:] {
			longest = max(longest, latency)
		}
	}
	return longest
}

func TestReadReplicasOutliveAnyFeederWithoutASnapshot(t *testing.T) {
	tier.Long(t)
	faults := map[string]func(*crowd, *node){
		"dies":      func(c *crowd, n *node) { c.crash(n, false) },
		"is killed": func(c *crowd, n *node) { c.crash(n, true) },
		"lags":      func(_ *crowd, n *node) { n.networkDelay = 150 * time.Millisecond },
		"is cut off": func(c *crowd, n *node) {
			c.cut(func(from, to topology.NodeID) bool { return (from == n.id) != (to == n.id) })
		},
	}
	for name, fault := range faults {
		// The leader, another voter, and read replicas at all levels of the tree.
		for _, victim := range []topology.NodeID{1, 2, 6, 9, 12, 15} {
			t.Run(fmt.Sprint(victim, " ", name), func(t *testing.T) {
				t.Parallel()
				stageCrowd(t, func(c *crowd) {
					if reads := c.reads[victim]; reads != nil {
						c.stop(reads, 1)
					}
					n := c.node(victim)
					before := c.snapshots() - n.server.readReplicas.Stats().Snapshots
					longest := c.slowest(func() {
						fault(c, n)
						c.clients.sleep(time.Second)
					})
					c.expectLocalAnswers("a second after the fault")
					if n.server != nil {
						before += n.server.readReplicas.Stats().Snapshots
					}
					// A slow leader is first noticed, and then asked to hand over.
					if loaded := c.snapshots() - before; loaded > 0 || longest > 100*time.Millisecond && (victim != 1 || name != "lags") {
						t.Errorf("%d snapshots were loaded, and a read took %v", loaded, longest)
					}
					clear(c.cuts)
					n.networkDelay = 0
					if n.server == nil {
						c.start(n)
					}
				})
			})
		}
	}
}

func TestATreeLastsThroughASplitAndAMoveAndIsRebuiltAfterAMerge(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	stageCrowd(t, func(c *crowd) {
		before := c.snapshots()
		longest := c.slowest(func() {
			c.splitAt(2)
			c.expectLocalAnswers("after a split")
			c.change(c.rangeOf(1), replica.Move{From: 2, To: 4}, time.Second)
			c.expectLocalAnswers("after a move")
		})
		if loaded := c.snapshots() - before; loaded > 0 || longest > 50*time.Millisecond {
			t.Errorf("%d snapshots were loaded, and a read took %v", loaded, longest)
		}
		c.clients.sleep(2 * time.Second)
		if copies := c.node(9).server.readReplicas.Copies(); len(copies) != 1 {
			t.Errorf("node 9 keeps %d pieces, and reads one", len(copies))
		}
		c.place(1, 1, 2, 3)
		c.insist(1, func(r *topology.Range) bool { return r.Span.Contains(deviceKey(2)) }, func(*topology.Range) replica.Change { return replica.Merge{} })
		c.clients.sleep(2500 * time.Millisecond)
		c.expectLocalAnswers("after a merge")
	})
}

func TestReadReplicasGoWhenTheyCool(t *testing.T) {
	stageCrowd(t, func(c *crowd) {
		for id := topology.NodeID(4); int(id) <= len(c.nodes); id++ {
			c.stop(c.reads[id], 1)
		}
		c.clients.sleep(6 * time.Second)
		for _, s := range c.servers() {
			if len(s.readReplicas.Copies()) > 0 {
				t.Errorf("node %d still has a copy", s.node.id)
			}
		}
	})
}

// withoutReadReplicas is for a scene about reads that must leave their node.
func withoutReadReplicas(s *setup) {
	s.following = readreplica.DefaultTuning()
	s.following.FewestReads = math.Inf(1)
}

func TestASlowNetworkDoesNotMakeReadReplicasChurn(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	stageCrowd(t, func(c *crowd) {
		counts := func() (snapshots, switches uint64) {
			for _, s := range c.servers() {
				stats := s.readReplicas.Stats()
				snapshots, switches = snapshots+stats.Snapshots, switches+stats.Switches
			}
			return snapshots, switches
		}
		snapshotsBefore, _ := counts()
		for range 100 {
			for _, n := range c.nodes {
				n.networkDelay = c.between(5*time.Millisecond, 25*time.Millisecond)
			}
			c.clients.sleep(100 * time.Millisecond)
		}
		snapshots, switches := counts()
		t.Logf("%d snapshots and %d switches", snapshots-snapshotsBefore, switches)
		if snapshots > snapshotsBefore || int(switches) > 2*len(c.reads) {
			t.Error("in 10 s, no read replica may load a snapshot, nor change its feeder often")
		}
		for _, n := range c.nodes {
			n.networkDelay = 0
		}
	})
}

// When a hot spot jumps, every connection soon waits for the voters, and few reads reach anyone.
func TestACrowdWhoseReadsAreStuckFollows(t *testing.T) {
	const nodes = 40
	stage(t, nodes, func(s *scene) {
		s.place(1, 1, 2, 3)
		described, readReplicas := s.rangeOf(1).Range, 0
		for range 5 {
			for _, server := range s.servers() {
				server.readReplicas.Late(described)
			}
			s.clients.sleep(30 * time.Millisecond)
		}
		s.clients.sleep(300 * time.Millisecond)
		for _, server := range s.servers() {
			readReplicas += len(server.readReplicas.Copies())
		}
		if readReplicas != nodes-voterCount {
			t.Errorf("only %d of %d nodes follow", readReplicas, nodes)
		}
	}, func(s *setup) { s.following = readreplica.DefaultTuning() })
}

// stageChain has each node from 5 up take the one before for its feeder.
func stageChain(t *testing.T, script func(s *scene, last *server)) {
	t.Helper()
	const nodes = 9
	stage(t, nodes, func(s *scene) {
		s.place(1, 1, 2, 3)
		for id := topology.NodeID(5); id <= nodes; id++ {
			s.node(id).server.usePlace(&place{feeders: []topology.NodeID{id - 1}})
		}
		reads := s.startLoad(5*time.Millisecond, s.querying(1, 1, 1))
		s.clients.sleep(2 * time.Second)
		script(s, s.node(nodes).server)
		s.stop(reads, 1)
	}, func(s *setup) {
		s.following = readreplica.DefaultTuning()
		s.following.FewestReads = s.following.ProfitableReads
	})
}

func want(readReplica *server, described *topology.Range) {
	for range 300 {
		readReplica.readReplicas.Asked(described)
	}
}

func TestASplitCostsAServerThatIsLoadingNoSecondSnapshot(t *testing.T) {
	// The split comes at each moment of the load in turn, which is over within 40 ms, and then after it.
	for delay, step := 8*time.Millisecond, 2*time.Millisecond; delay < 130*time.Millisecond; delay += step {
		if delay == 40*time.Millisecond {
			step = 10 * time.Millisecond
		}
		stageChain(t, func(s *scene, last *server) {
			for id := topology.NodeID(4); id <= last.node.id; id++ {
				s.node(id).networkDelay = 8 * time.Millisecond
				s.node(id).server.directory.Learn(s.rangeOf(1).Range, 0)
				s.node(id).server.usePlace(&place{feeders: []topology.NodeID{2}, every: s.rangeOf(1).Range.ID})
			}
			s.clients.sleep(delay)
			s.splitAt(2)
			s.clients.sleep(500 * time.Millisecond)
			for id := topology.NodeID(4); id <= last.node.id; id++ {
				readReplicas := s.node(id).server.readReplicas
				if copies, loaded := len(readReplicas.Copies()), readReplicas.Stats().Snapshots; copies != 2 || loaded != 1 {
					t.Errorf("with a split after %v, node %d has %d pieces from %d snapshots", delay, id, copies, loaded)
				}
			}
		})
	}
}

func TestAReadReplicaWhoseFeederIsSilentAsksAVoter(t *testing.T) {
	stageChain(t, func(s *scene, last *server) {
		silent := last.node.id - 1
		s.cut(func(from, to topology.NodeID) bool { return (from == silent) != (to == silent) })
		want(last, s.rangeOf(1).Range)
		s.clients.sleep(time.Second)
		if len(last.readReplicas.Copies()) != 1 {
			t.Error("it has no copy")
		}
		clear(s.cuts)
	})
}

func TestReadReplicasInALargeClusterDoNotAllTurnToTheVotersOfALateRange(t *testing.T) {
	stageCrowd(t, func(c *crowd) {
		for _, s := range c.servers() {
			s.router.SetLarge(true)
		}
		c.node(1).networkDelay, c.node(2).networkDelay, c.node(3).networkDelay = 25*time.Millisecond, 25*time.Millisecond, 25*time.Millisecond
		c.expectLocalAnswers("while the voters were slow")
		c.node(1).networkDelay, c.node(2).networkDelay, c.node(3).networkDelay = 0, 0, 0
	})
}

func TestATreeHasFewLinksBetweenZones(t *testing.T) {
	const nodes = 48
	stage(t, nodes, func(s *scene) {
		s.place(1, 1, 2, 3)
		for id := topology.NodeID(4); id <= nodes; id++ {
			defer s.stop(s.startLoad(20*time.Millisecond, s.querying(id, 1, 1)), 1)
		}
		s.clients.sleep(3 * time.Second)
		all, far, copies := 0, 0, 0
		for _, server := range s.servers() {
			all, far, copies = all+server.readReplicaFrames, far+server.farFrames, copies+len(server.readReplicas.Copies())
		}
		if copies != nodes-voterCount || 4*far > all {
			t.Errorf("there are %d copies, and %d of %d frames left their zones", copies, far, all)
		}
	}, func(s *setup) {
		s.following = readreplica.DefaultTuning()
		s.distance = func(a, b topology.NodeID) int { return int(min((a+2*b)%3, 1)) }
	})
}
