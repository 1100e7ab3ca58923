package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// cutInStall stalls the disks, so that marks pass the writes in flight. It then cuts some nodes off with their memory, and
// restarts some others, around the moment at which the disks return.
func (c *simulation) cutInStall(*node) func() { return c.restartInStall((*simulation).killNode) }

// killInStall is cutInStall for restarts that may keep their shared memory.
func (c *simulation) killInStall(*node) func() {
	return c.restartInStall(func(c *simulation, n *node) func() {
		return pick[fault](c.world, (*simulation).killNode, (*simulation).killProcesses, (*simulation).killProcesses)(c, n)
	})
}

func (c *simulation) restartInStall(kill fault) func() {
	length := c.between(10*time.Millisecond, 150*time.Millisecond)
	c.logf("all disks stall for %v", length)
	c.stalledUntil = max(c.stalledUntil, c.now+length)
	c.faults++
	c.after(length+c.between(-2*time.Millisecond, 3*time.Millisecond), func() {
		c.faults--
		lost := pick(c.world, c.nodes...)
		c.inflict(pick[fault](c.world, (*simulation).isolate, (*simulation).isolate, (*simulation).pauseNode, (*simulation).killNode), lost,
			c.between(0, pick(c.world, 100*time.Millisecond, time.Second)))
		for _, n := range c.nodes {
			if n != lost && !n.retired && c.chance(0.4) {
				c.inflict(kill, n, c.between(0, 30*time.Millisecond))
			}
		}
	})
	return func() {}
}

// TestStalls is the random run, with faults that aim at the writes which marks have passed.
func TestStalls(t *testing.T) { playStalls(t, (*simulation).cutInStall) }

func TestStallsWithKilledProcesses(t *testing.T) { playStalls(t, (*simulation).killInStall) }

func playStalls(t *testing.T, aimed fault) {
	playSeeds(t, 2, func(c *simulation) {
		c.setup.faults = []fault{aimed, aimed, (*simulation).stallDisks, pick(c.world, allFaults()...)}
		c.setup.readPause, c.setup.writePause = pick(c.world, 3*time.Millisecond, 15*time.Millisecond), 10*time.Millisecond
		c.setup.faultPause, c.setup.length = 400*time.Millisecond, 3*time.Second
	}, func(r Report) int { return r.Postponements })
}

// The longest stall outlasts the keepers' ceilings.
func TestReadersDoNotNoticeThatAllDisksStall(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, stall := range []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second} {
		for _, pause := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
			t.Run(fmt.Sprintf("for %v, with a read every %v", stall, pause), func(t *testing.T) {
				stage(t, 6, func(s *scene) {
					s.splitAt(4)
					s.place(1, 1, 2, 3)
					s.place(4, 4, 5, 6)
					s.keepDoing(2*time.Millisecond, func() {
						if err := s.write(s.anyServer().node.id, 3, 4); err != nil && stall <= time.Second {
							s.failf("a write failed: %v", err)
						}
					})
					s.keepDoing(2*time.Millisecond, func() { _ = s.transact(s.anyServer(), 3) })
					reads := s.startLoad(pause, func() error {
						_, err := s.query(s.anyServer().node.id, 3, 4)
						return err
					})
					for range 3 {
						s.clients.sleep(time.Second)
						s.stalledUntil = s.now + stall
						s.clients.sleep(stall)
					}
					s.clients.sleep(time.Second)
					if slowest := s.stop(reads, 1); slowest > 15*time.Millisecond {
						t.Errorf("a read took %v", slowest)
					}
				})
			})
		}
	}
}

func TestReadersDoNotNoticeThatAllDisksSlowDownInTurn(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 2400 * time.Millisecond} {
		stage(t, 6, func(s *scene) {
			s.splitAt(4)
			s.place(1, 1, 2, 3)
			s.place(4, 4, 5, 6)
			s.keepDoing(2*time.Millisecond, func() { _ = s.write(1, 3, 4) })
			reads := s.startLoad(2*time.Millisecond, func() error {
				_, err := s.query(s.anyServer().node.id, 3, 4)
				return err
			})
			s.clients.sleep(time.Second)
			for _, n := range s.nodes {
				n.diskDelay = delay
				s.clients.sleep(230 * time.Millisecond)
			}
			s.clients.sleep(10 * time.Second)
			if slowest := s.stop(reads, 1); slowest > 50*time.Millisecond {
				t.Errorf("with syncs of %v a read took %v", delay, slowest)
			}
			for _, n := range s.nodes {
				n.diskDelay = 0
			}
		}, func(s *setup) { s.keepers = 5 })
	}
}

// loseInStall reads device 1 while a mark has passed a write of it, and loses some of its voters 1, 2 and 3 as the
// disks return. It reads a snapshot from before that, and the one from the stall, again afterwards.
func (s *scene) loseInStall(after time.Duration, lose func() (restore func())) (older, during error) {
	const gateway = 4
	s.place(1, 1, 2, 3)
	server := s.node(gateway).server
	reader := func() func() error {
		op, snapshot, err := s.takeSnapshot(server)
		if err != nil {
			s.failf("%v", err)
		}
		read := func() error {
			_, err := s.read(server, op, &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Point(deviceKey(1))}}, question{page: deviceCount})
			return err
		}
		s.expect("a read", read)
		return read
	}
	s.expect("a first write", func() error { return s.write(gateway, 1) })
	s.clients.sleep(100 * time.Millisecond)
	readOlder := reader()
	s.stalledUntil = s.now + 100*time.Millisecond
	s.clients.Go(func() { _ = s.write(gateway, 1) })
	s.clients.sleep(50 * time.Millisecond)
	readDuring := reader()
	s.clients.sleep(s.stalledUntil + after - s.now)
	restore := lose()
	for s.write(gateway, 2) != nil {
		s.clients.sleep(100 * time.Millisecond)
	}
	restore()
	s.clients.sleep(2 * time.Second)
	return readOlder(), readDuring()
}

func TestSnapshotsKeepTheirAnswersOrFailWhicheverVotersLosePower(t *testing.T) {
	if restartEachSubset(t, (*simulation).crash) == 0 {
		t.Error("no snapshot was lost, so the test missed its moment")
	}
}

func TestSnapshotsKeepTheirAnswersWhicheverVotersAreKilled(t *testing.T) {
	if lost := restartEachSubset(t, (*simulation).endProcess); lost > 0 {
		t.Errorf("%d snapshots were lost", lost)
	}
}

func TestSnapshotsKeepTheirAnswersWhenVotersAreKilledAgainAsTheyStart(t *testing.T) {
	t.Parallel()
	lost := restartEachSubset(t, func(c *simulation, n *node, noticed bool) {
		c.endProcess(n, noticed)
		c.start(n)
		// Its first sync takes 0.1 to 1 ms.
		c.after(c.between(0, time.Millisecond), func() { c.endProcess(n, noticed) })
	})
	if lost > 0 {
		t.Errorf("%d snapshots were lost", lost)
	}
}

func TestASnapshotOutlastsVotersThatAreStoppedAndContinuedWithAWriteInFlight(t *testing.T) {
	for _, other := range []topology.NodeID{2, 3} {
		stage(t, 7, func(s *scene) {
			server := s.node(4).server
			var op *operation
			var snapshot backend.Snapshot
			older, during := s.loseInStall(0, func() func() {
				s.after(3*time.Second, s.pauseNode(s.node(1)))
				s.after(3*time.Second, s.pauseNode(s.node(other)))
				s.clients.sleep(time.Second)
				s.expect("a snapshot", func() (err error) {
					op, snapshot, err = s.takeSnapshot(server)
					return err
				})
				return func() {}
			})
			s.expect("reads from before and during the pause", func() error {
				_, err := s.read(server, op, &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Point(deviceKey(1))}}, question{page: deviceCount})
				return errors.Join(older, during, err)
			})
		}, func(s *setup) { s.keepers = 5 })
	}
}

func restartEachSubset(t *testing.T, end func(_ *simulation, _ *node, noticed bool)) (lost int) {
	for subset := range 8 {
		for _, cutOff := range []topology.NodeID{0, 1, 2} {
			for after := time.Duration(0); after < 2*time.Millisecond; after += 400 * time.Microsecond {
				stage(t, 7, func(s *scene) {
					struck := slices.DeleteFunc(slices.Clone(s.nodes[:3]), func(n *node) bool { return subset>>(n.id-1)&1 == 0 })
					older, during := s.loseInStall(after, func() func() {
						for _, n := range struck {
							end(s.simulation, n, false)
							s.after(20*time.Millisecond, func() { s.restart(n) })
						}
						if cutOff == 0 {
							return func() {}
						}
						// Voters that have rebooted would wait for the one that is cut off.
						s.after(time.Second, func() {
							for _, n := range struck {
								n.server.vouch()
							}
						})
						return s.isolate(s.node(cutOff))
					})
					faults := len(struck) + min(int(cutOff), 1)
					if backend.IsSnapshotLost(during) && faults > 1 {
						during, lost = nil, lost+1
					}
					if older != nil || during != nil {
						t.Errorf("nodes %03b restart and %d is cut off after %v: the reads gave %v and %v", subset, cutOff, after, older, during)
					}
				}, func(s *setup) { s.keepers = 5 })
			}
		}
	}
	return lost
}

// The read replica keeps the mark, and is fed again by a voter that has restarted, before that applies the write.
func TestAReadReplicaThatHasPassedAWriteWhichKeepsItsStampLoadsAgain(t *testing.T) {
	const readReplica = 4
	stage(t, 9, func(s *scene) {
		voters := s.others(s.keepers.Keepers[0])
		voters = slices.DeleteFunc(voters, func(id topology.NodeID) bool { return id == readReplica })[:3]
		s.place(1, voters...)
		s.keepDoing(time.Millisecond, func() { _, _ = s.query(readReplica, 1, 1) })
		s.clients.sleep(2 * time.Second)
		copies := s.node(readReplica).server.readReplicas
		loaded := copies.Stats().Snapshots
		s.stalledUntil = s.now + 100*time.Millisecond
		s.clients.Go(func() { _ = s.write(readReplica, 1) })
		s.clients.sleep(50 * time.Millisecond)
		part := s.cut(func(from, to topology.NodeID) bool {
			return slices.Contains(voters, from) && slices.Contains(voters, to)
		})
		s.clients.sleep(55 * time.Millisecond)
		for _, id := range voters {
			s.crash(s.node(id), false)
			s.restart(s.node(id))
		}
		// It would give up on voters that are still starting.
		resume := s.pauseNode(s.node(readReplica))
		s.clients.sleep(time.Second)
		resume()
		s.clients.sleep(3 * time.Second)
		part()
		s.clients.sleep(3 * time.Second)
		if loaded == 0 || s.report.KeptStamps == 0 || copies.Stats().Snapshots == loaded {
			t.Errorf("%d writes kept their stamps, and the read replica loaded %d copies before and %d in all", s.report.KeptStamps, loaded, copies.Stats().Snapshots)
		}
	}, func(s *setup) { s.keepers = 1 })
}

// A node whose timer has stood still takes itself for restored, and gives up its marks and its leadership.
func TestStallsWithTimersThatStandStill(t *testing.T) {
	playStalls(t, func(c *simulation, victim *node) func() {
		s := victim.server
		if c.cutInStall(victim); s == nil {
			return func() {}
		}
		s.setTimerRate(0)
		return func() { s.setTimerRate(1) }
	})
}
