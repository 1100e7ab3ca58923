package sim

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/values/topology"
)

func TestClientsBarelyNoticeTheLossOfAnyNode(t *testing.T) {
	t.Parallel()
	losses := map[string]func(*simulation, *node) func(){
		"killed": func(c *simulation, victim *node) func() {
			c.crash(victim, true)
			return func() { c.restart(victim) }
		},
		"without power": func(c *simulation, victim *node) func() {
			c.crash(victim, false)
			return func() { c.restart(victim) }
		},
		"paused":  (*simulation).pauseNode,
		"cut off": (*simulation).isolate,
	}
	for name, lose := range losses {
		for _, victim := range []topology.NodeID{1, 2, 4} {
			t.Run(fmt.Sprintf("node %d %s", victim, name), func(t *testing.T) {
				stage(t, 6, func(s *scene) {
					s.splitAt(4)
					s.place(1, 1, 2, 3)
					s.place(4, 1, 5, 6)
					reads := s.startLoad(3*time.Millisecond, func() error {
						_, err := s.query(pick(s.world, s.others(victim)...), 3, 4)
						return err
					})
					var slowestWrite time.Duration
					s.keepDoing(time.Millisecond, func() {
						began := s.now
						if err := s.write(pick(s.world, s.others(victim)...), 3, 4); err != nil {
							s.failf("a write failed: %v", err)
						}
						slowestWrite = max(slowestWrite, s.now-began)
					})
					s.clients.sleep(500 * time.Millisecond)
					restore := lose(s.simulation, s.node(victim))
					s.clients.sleep(time.Second)
					restore()
					s.clients.sleep(1500 * time.Millisecond)
					slowestRead := s.stop(reads, 1)
					t.Logf("the slowest read took %v, and the slowest write %v", slowestRead, slowestWrite)
					if slowestRead > 100*time.Millisecond || slowestWrite > time.Second {
						t.Error("reads must take under 100 ms, and writes under 1 s")
					}
				})
			})
		}
	}
}

func TestAWideReadIsHedgedPastStallingNodes(t *testing.T) {
	const nodes, stall, gateway = 9, 200 * time.Millisecond, 9
	stage(t, nodes, func(s *scene) {
		s.splitAt(2, 3, 4, 5, 6, 7, 8)
		for device := range topology.NodeID(8) {
			s.place(int(device)+1, device+1, (device+1)%8+1, (device+2)%8+1)
		}
		reads := s.startLoad(5*time.Millisecond, func() error {
			_, err := s.query(gateway, 1, 9)
			return err
		})
		for _, victim := range s.others(gateway) {
			resume := s.pauseNode(s.node(victim))
			s.clients.sleep(stall)
			resume()
			s.clients.sleep(stall)
		}
		stats := s.node(gateway).server.router.Stats()
		slowest := s.stop(reads, 1)
		t.Logf("the slowest read took %v; %+v", slowest, stats)
		if slowest > stall/2 || stats.Hedges == 0 {
			t.Error("hedges must keep every read under 100 ms")
		}
	})
}

func TestAHotRangesReadsSpreadOverAllItsReplicas(t *testing.T) {
	stage(t, 6, func(s *scene) {
		s.place(1, 1, 2, 3)
		if _, err := s.query(6, 1, 1); err != nil {
			s.failf("%v", err)
		}
		s.change(s.rangeOf(1), replica.AddVoter{Node: 4}, time.Second)
		reads := s.startLoad(time.Millisecond, func() error {
			_, err := s.query(6, 1, 1)
			return err
		})
		s.clients.sleep(time.Second)
		s.stop(reads, 1)
		for id := range topology.NodeID(4) {
			if served, fair := s.node(id+1).server.views, len(reads.latencies)/4; served < fair/2 || served > fair*3/2 {
				t.Errorf("node %d served %d reads, and a fair share is %d", id+1, served, fair)
			}
		}
	}, withoutReadReplicas)
}

func TestANodeThatReturnsDoesNotWaitForItsOwnStaleReplicas(t *testing.T) {
	t.Parallel()
	const victim = 3
	stage(t, 6, func(s *scene) {
		s.splitAt(2, 3, 4, 5, 6, 7, 8)
		for device := 1; device <= 8; device++ {
			s.place(device, topology.NodeID(1+device%2), victim, topology.NodeID(4+device%2))
		}
		readOne := func(through func() topology.NodeID) func() error {
			return func() error {
				device := 1 + s.random.IntN(8)
				_, err := s.query(through(), device, device)
				return err
			}
		}
		others := s.startLoad(2*time.Millisecond, readOne(func() topology.NodeID { return pick(s.world, s.others(victim)...) }))
		s.keepDoing(20*time.Millisecond, func() { _ = s.write(1, 1, 2, 3, 4, 5, 6, 7, 8) })
		heal := s.isolate(s.node(victim))
		s.clients.sleep(5 * time.Second)
		// Its disk is slow, so that catching up takes as long as it does with real data.
		s.node(victim).diskDelay = 500 * time.Millisecond
		heal()
		s.clients.sleep(200 * time.Millisecond)
		own := s.startLoad(time.Millisecond, readOne(func() topology.NodeID { return victim }))
		s.clients.sleep(5 * time.Second)
		s.node(victim).diskDelay = 0
		slowestOwn, slowestOther := s.stop(own, 1), s.stop(others, 1)
		t.Logf("its slowest read took %v, and the others' %v", slowestOwn, slowestOther)
		if max(slowestOwn, slowestOther) > 100*time.Millisecond {
			t.Error("reads must take under 100 ms")
		}
	}, withoutReadReplicas, func(s *setup) {
		s.tuning = replica.DefaultTuning()
		s.tuning.RetainBytes = 1 << 10
	})
}
