package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/router/sched"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// statement reads the first device many times, as one request.
func (s *scene) statement(through topology.NodeID, steps int) error {
	return s.call(s.node(through).server, func(ctx context.Context, r *router.Router) error {
		snapshot, err := r.Snapshot(ctx)
		if err != nil {
			return err
		}
		for range steps {
			read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Point(deviceKey(1))}, Fragment: question{page: 1}.encode()}
			if _, err := r.Read(ctx, read, func([]byte) error { return nil }); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestAChainOfOutagesDoesNotPutOffARefusal(t *testing.T) {
	const gateway = 4
	stage(t, gateway, func(s *scene) {
		s.place(1, 1, 2, 3)
		for second := 1700 * time.Millisecond; second < 2000*time.Millisecond; second += 50 * time.Millisecond {
			s.expect("a read between faults", s.querying(gateway, 1, 1))
			s.after(1300*time.Millisecond, s.isolate(s.node(gateway)))
			s.after(second, func() { s.after(time.Second, s.isolate(s.node(gateway))) })
			s.expect("a statement", func() error { return s.statement(gateway, 10_000) }, sqlstate.Unavailable, sqlstate.Overloaded)
			s.clients.sleep(2 * time.Second)
		}
	}, withoutReadReplicas)
}

func TestALongScanOutlastsAnEarlyAndALateOutage(t *testing.T) {
	const gateway = 4
	stage(t, gateway, func(s *scene) {
		s.place(1, 1, 2, 3)
		s.expect("a first read", s.querying(gateway, 1, 9))
		server := s.node(gateway).server
		op, snapshot, _ := s.takeSnapshot(server)
		for _, n := range s.nodes {
			n.scanDelay = 300 * time.Millisecond
			defer func() { n.scanDelay = 0 }()
		}
		s.after(600*time.Millisecond, s.isolate(s.node(gateway)))
		s.after(2500*time.Millisecond, func() { s.after(600*time.Millisecond, s.isolate(s.node(gateway))) })
		began := s.now
		read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Prefix()}, Heavy: true, Ordered: true}
		if _, err := s.read(server, op, read, question{page: deviceCount}); err != nil || s.now-began < 3*time.Second {
			t.Errorf("the scan ended after %v with %v", s.now-began, err)
		}
	})
}

func TestOneReplicasInternalErrorIsNotTheClients(t *testing.T) {
	const gateway = 4
	stage(t, 5, func(s *scene) {
		s.place(1, 1, 2, 3)
		s.expect("a first read", s.querying(gateway, 1, 1))
		read := func() error { return s.statement(gateway, 1) }
		s.node(1).damaged = true
		heal := s.cut(func(from, to topology.NodeID) bool { return from == gateway && (to == 2 || to == 3) })
		s.node(gateway).server.router.Disconnected(2)
		s.node(gateway).server.router.Disconnected(3)
		s.expect("a read with the sound replicas out of reach", read, sqlstate.Unavailable)
		s.after(100*time.Millisecond, heal)
		s.expect("a read as they come back", read)
		s.node(2).damaged, s.node(3).damaged = true, true
		s.expect("a read that fails everywhere", read, sqlstate.Internal)
		for _, n := range s.nodes {
			n.damaged = false
		}
	})
}

func TestABulkLoadFollowsALeaderThatIsDeposedWhileHoldingIt(t *testing.T) {
	stage(t, 5, func(s *scene) {
		others := s.others(s.keepers.Keepers[0])
		gateway, voters := others[0], others[1:]
		s.place(1, voters...)
		s.expect("a first write", func() error { return s.write(gateway, 1) })
		s.clients.sleep(3 * time.Second)
		s.after(700*time.Millisecond, s.cut(func(from, to topology.NodeID) bool { return from == gateway && slices.Contains(voters, to) }))
		s.after(700*time.Millisecond, func() {
			s.after(1300*time.Millisecond, s.cut(func(from, to topology.NodeID) bool {
				return (from == voters[0] || to == voters[0]) && slices.Contains(voters, from) && slices.Contains(voters, to)
			}))
		})
		s.after(1200*time.Millisecond, func() {
			s.clients.Go(func() { s.expect("a read that starts an election", s.querying(voters[1], 1, 1)) })
		})
		if err := s.bulkLoad(gateway, 1); err != nil {
			t.Error(err)
		}
	}, func(s *setup) { s.keepers = 1 })
}

// The leader takes the load just as it wakes, and does not know yet that it has no majority.
func TestABulkLoadIsRefusedWithinTwoSecondsOfMeetingAnOutage(t *testing.T) {
	for _, followersAnswer := range []bool{true, false} {
		for asleep := time.Duration(0); asleep <= 1600*time.Millisecond; asleep += 100 * time.Millisecond {
			stage(t, 5, func(s *scene) {
				others := s.others(s.keepers.Keepers[0])
				gateway, voters := others[0], others[1:]
				s.place(1, voters...)
				s.expect("a first write", func() error { return s.write(gateway, 1) })
				s.after(5*time.Second, s.cut(func(from, to topology.NodeID) bool {
					return slices.Contains(voters, from) && slices.Contains(voters, to) || !followersAnswer && slices.Contains(voters[1:], from)
				}))
				s.after(asleep, s.pauseNode(s.node(voters[0])))
				began := s.now
				if err := s.bulkLoad(gateway, 1); err == nil || s.now-began > 2*time.Second {
					t.Errorf("with a leader that woke at %v, and followers that answer (%t), a load ended after %v with %v", asleep, followersAnswer, s.now-began, err)
				}
				s.clients.sleep(10 * time.Second)
				s.expect("a load after the outage", func() error { return s.bulkLoad(gateway, 1) })
			}, func(s *setup) { s.keepers = 1 })
		}
	}
}

// starve lets a node run for only a few milliseconds at a time, until the returned function is called.
func (s *scene) starve(n *node, longestPause time.Duration) (end func()) {
	ended := false
	var pause func()
	pause = func() {
		if ended {
			return
		}
		resume := s.pauseNode(n)
		s.after(s.between(longestPause/4, longestPause), func() {
			resume()
			s.after(s.between(time.Millisecond, 5*time.Millisecond), pause)
		})
	}
	pause()
	return func() { ended = true }
}

func TestStarvedNodesAreNotTakenForAMissingMajority(t *testing.T) {
	t.Parallel()
	for name, starved := range map[string][]topology.NodeID{"voters": {1, 2, 3}, "hubs": {firstHub, secondHub}, "all": {1, 2, 3, 4, 5, 6}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+6; seed++ {
				codes := map[sqlstate.Code]int{}
				stageFrom(t, seed, firstQuiet, func(s *scene) { s.countErrorsWhileStarving(starved, codes) }, func(s *setup) { s.length = 2 * longestStarving })
				if codes[sqlstate.Unavailable] > 0 || codes[sqlstate.Overloaded] == 0 {
					t.Errorf("seed %d: nodes were only running slowly, and the errors were %v", seed, codes)
				}
			}
		})
	}
}

const longestStarving = 5 * time.Minute

// countErrorsWhileStarving goes on for 15 s, and then until some request has been refused.
func (s *scene) countErrorsWhileStarving(starved []topology.NodeID, codes map[sqlstate.Code]int) {
	s.useHubs()
	var ends []func()
	for _, id := range starved {
		ends = append(ends, s.starve(s.node(id), 700*time.Millisecond))
	}
	load := s.startLoad(20*time.Millisecond, func() error {
		through := pick[topology.NodeID](s.world, 1, firstHub, firstQuiet)
		err := pick(s.world, s.querying(through, 1, 1), s.guessing(firstQuiet), func() error { return s.transact(s.node(through).server, 2) })()
		if coded, ok := errors.AsType[*sqlstate.Error](err); ok {
			codes[coded.Code]++
		}
		return nil
	})
	for s.clients.sleep(15 * time.Second); codes[sqlstate.Overloaded] == 0 && s.now < longestStarving; {
		s.clients.sleep(time.Second)
	}
	for _, end := range ends {
		end()
	}
	s.stop(load, 1)
}

func TestALastingOutageIsRefusedQuicklyUntilEvenASlowClockAnswers(t *testing.T) {
	stage(t, 4, func(s *scene) {
		gateway := s.node(slices.DeleteFunc(s.others(0), s.keepers.Contains)[0])
		back := s.now + 5*time.Second
		gateway.networkDelay = 25 * time.Millisecond
		s.after(back-s.now, s.isolate(gateway))
		refused, refusedLate := 0, 0
		for range 10 {
			s.clients.Go(func() {
				for s.now < back+time.Second {
					began := s.now
					if _, _, err := s.takeSnapshot(gateway.server); !sqlstate.Is(err, sqlstate.Unavailable) {
						continue
					}
					refused++
					if began-back > 100*time.Millisecond {
						refusedLate++
					}
				}
			})
		}
		s.clients.sleep(7 * time.Second)
		if refused < 2000 || refusedLate > 0 {
			t.Errorf("%d reads were refused, %d of them after the clock was back", refused, refusedLate)
		}
	})
}

func TestAHubServesARequestThatIsOldForReasonsOfItsOwn(t *testing.T) {
	stage(t, firstQuiet, func(s *scene) {
		s.useHubs()
		server := s.node(firstQuiet).server
		_, snapshot, _ := s.takeSnapshot(server)
		err := s.call(server, func(ctx context.Context, r *router.Router) error {
			_ = sched.Sleep(ctx, server.scheduler(), 1900*time.Millisecond)
			read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Point(deviceKey(1))}, Fragment: question{page: 1}.encode()}
			_, err := r.Read(ctx, read, func([]byte) error { return nil })
			return err
		})
		if err != nil {
			t.Error(err)
		}
	})
}

func TestABulkLoadThroughAHubIsRefusedWithinTwoSeconds(t *testing.T) {
	for asleep := time.Duration(0); asleep <= 1600*time.Millisecond; asleep += 200 * time.Millisecond {
		stage(t, 9, func(s *scene) {
			s.splitAt(4)
			s.place(5, 7, 8, 9)
			s.useHubs()
			s.expect("a first write", func() error { return s.write(firstQuiet, 5) })
			s.after(5*time.Second, s.cut(func(from, to topology.NodeID) bool { return from >= 7 && to >= 7 }))
			s.after(asleep, s.pauseNode(s.node(7)))
			s.expect("a load", func() error { return s.bulkLoad(firstQuiet, 5) }, sqlstate.Unavailable, sqlstate.OutcomeUnknown)
			s.clients.sleep(10 * time.Second)
		}, func(s *setup) { s.keepers = 1 })
	}
}
