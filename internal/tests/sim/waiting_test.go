package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

func TestReadsThatWaitForTheirClientsKeepNoOtherOut(t *testing.T) {
	const suspended = 9000
	stage(t, 3, func(s *scene) {
		server, waiting, failed, resumed := s.node(1).server, 0, 0, false
		var resume []func()
		for range suspended {
			s.clients.Go(func() {
				err := s.call(server, func(ctx context.Context, r *router.Router) error {
					snapshot, err := r.Snapshot(ctx)
					if err != nil {
						return err
					}
					read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Point(deviceKey(1))}, Fragment: question{page: 1}.encode()}
					_, err = r.Read(ctx, read, func([]byte) error {
						waiting++
						server.scheduler().await(func(done func()) { resume = append(resume, done) })
						return nil
					})
					return err
				})
				if err != nil && !resumed {
					failed++
				}
			})
			s.clients.sleep(200 * time.Microsecond)
		}
		s.clients.sleep(2 * time.Second)
		if waiting != suspended || failed != 0 {
			t.Errorf("of %d reads, %d wait for their clients and %d failed", suspended, waiting, failed)
		}
		s.expect("another read", s.querying(1, 1, 1))
		resumed = true
		for _, done := range resume {
			done()
		}
	})
}

// postBacklog writes to a device as a large post of old readings does, whose first lines are of the sampled device.
func (s *scene) postBacklog(through topology.NodeID, sampled, device int) error {
	ops, readings := s.newRequest([]int{device})
	err := s.call(s.node(through).server, func(ctx context.Context, r *router.Router) error {
		turn, err := r.AwaitTurn(ctx, 100_000, time.Minute, backend.Reading{Device: deviceKey(sampled)})
		defer turn.Leave()
		if err == nil {
			_, err = r.WriteReadings(ctx, readings, backend.WriteOptions{Turn: turn})
		}
		return err
	})
	s.conclude(ops[0], s.judge(err))
	return err
}

func TestBacklogsForARangeWithoutAMajorityAreRefusedInTimeAndHoldUpNoOther(t *testing.T) {
	const lost, healthy = 1, 5
	for name, sampled := range map[string]int{"by their first lines": lost, "by their later lines": healthy} {
		t.Run(name, func(t *testing.T) {
			stage(t, 7, func(s *scene) {
				gateway := s.keepers.Keepers[0]
				defer s.loseFirstRange()()()
				s.expect("a first write", func() error { return s.write(gateway, lost) }, sqlstate.Unavailable, sqlstate.OutcomeUnknown)
				for range 40 {
					s.keepDoing(100*time.Millisecond, func() {
						s.expect("a doomed backlog", func() error { return s.postBacklog(gateway, sampled, lost) }, sqlstate.Unavailable, sqlstate.OutcomeUnknown)
					})
				}
				for range 10 {
					s.clients.sleep(400 * time.Millisecond)
					began := s.now
					if err := s.postBacklog(gateway, healthy, healthy); err != nil || s.now-began > 500*time.Millisecond {
						t.Errorf("a backlog for a healthy range ended after %v with %v", s.now-began, err)
					}
				}
				s.windDown()
			}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
		})
	}
}

func TestBacklogsThatAreQueuedAsAnOutageBeginsAreRefusedInTime(t *testing.T) {
	stage(t, 7, func(s *scene) {
		gateway, lose := s.keepers.Keepers[0], s.loseFirstRange()
		s.expect("a first write", func() error { return s.write(gateway, 1) })
		defer lose()()
		for range 40 {
			s.busy++
			s.clients.Go(func() {
				s.expect("a backlog", func() error { return s.postBacklog(gateway, 1, 1) }, sqlstate.Unavailable, sqlstate.OutcomeUnknown)
				s.busy--
			})
		}
		s.windDown()
	}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
}

// The range is only slow while the backlog queues, which refuses nothing, and is out of reach once it is let in.
func TestTimeThatARangeKeptAQueueingBacklogWaitingCountsTowardItsRefusal(t *testing.T) {
	stage(t, 5, func(s *scene) {
		others := s.others(s.keepers.Keepers[0])
		gateway, voters := others[0], others[1:]
		s.place(1, voters...)
		s.expect("a first write", func() error { return s.write(gateway, 1) })
		s.clients.sleep(3 * time.Second)
		_ = s.call(s.node(gateway).server, func(ctx context.Context, r *router.Router) error {
			// This fills the write queue until its lease ends.
			_, err := r.AwaitTurn(ctx, 500_000, time.Minute)
			return err
		})
		s.delayReaders(1, 2500*time.Millisecond)
		for _, id := range voters {
			s.after(1300*time.Millisecond, func() {
				s.node(id).diskDelay = 0
				s.after(3*time.Second, s.isolate(s.node(id)))
			})
		}
		s.expect("a backlog", func() error { return s.postBacklog(gateway, 1, 1) }, sqlstate.Overloaded, sqlstate.Unavailable, sqlstate.OutcomeUnknown)
		s.clients.sleep(8 * time.Second)
	}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
}

// queueThenWrite writes a few readings after a wait for its turn. A post's deadline leaves that wait out, and a statement's does not.
func (s *scene) queueThenWrite(through topology.NodeID, guessed int, asPost bool) error {
	server := s.node(through).server
	return s.call(server, func(ctx context.Context, r *router.Router) error {
		if asPost {
			ctx = context.Background()
		}
		turn, err := r.AwaitTurn(ctx, guessed, time.Minute, backend.Reading{Device: deviceKey(1)})
		defer turn.Leave()
		if err != nil {
			return err
		}
		ops, readings := s.newRequest([]int{1})
		_, err = r.WriteReadings(ctx, readings, backend.WriteOptions{Turn: turn})
		s.conclude(ops[0], s.judge(err))
		return err
	})
}

// fillWriteQueue keeps backlogs out of a node for a quarter of a second, and 2 µs more for each reading.
func (s *scene) fillWriteQueue(id topology.NodeID, readings int) {
	_ = s.call(s.node(id).server, func(ctx context.Context, r *router.Router) error {
		_, err := r.AwaitTurn(ctx, readings, time.Minute)
		return err
	})
}

func TestASmallBacklogThatHasQueuedIsRefusedInTimeByASlowLeader(t *testing.T) {
	const ms = time.Millisecond
	for name, run := range map[string]struct {
		ahead, guessed int
		slowAt         time.Duration
	}{
		"as its turn comes":     {100_000, 100_000, 445 * ms},
		"after a longer queue":  {500_000, 5_000, 1245 * ms},
		"while it still queues": {1_500_000, 5_000, 700 * ms},
	} {
		for _, asPost := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, post %v", name, asPost), func(t *testing.T) {
				stage(t, 5, func(s *scene) {
					others := s.others(s.keepers.Keepers[0])
					gateway, voters := others[0], others[1:]
					s.place(1, voters...)
					s.expect("a first write", func() error { return s.write(gateway, 1) })
					s.clients.sleep(3 * time.Second)
					s.fillWriteQueue(gateway, run.ahead)
					s.after(run.slowAt, func() { s.delayReaders(1, 2500*ms) })
					for _, id := range voters {
						s.after(2100*ms, func() {
							s.node(id).diskDelay = 0
							s.after(4*time.Second, s.isolate(s.node(id)))
						})
					}
					s.expect("a backlog", func() error { return s.queueThenWrite(gateway, run.guessed, asPost) }, sqlstate.Overloaded, sqlstate.Unavailable, sqlstate.OutcomeUnknown)
					s.clients.sleep(8 * time.Second)
				}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
			})
		}
	}
}

func TestASmallBacklogIsSavedHoweverLongItHasQueued(t *testing.T) {
	stage(t, 5, func(s *scene) {
		gateway := s.others(s.keepers.Keepers[0])[0]
		s.expect("a first write", func() error { return s.write(gateway, 1) })
		for ahead := 500_000; ahead <= 1_200_000; ahead += 50_000 {
			for _, asPost := range []bool{false, true} {
				s.fillWriteQueue(gateway, ahead)
				if err := s.queueThenWrite(gateway, 5_000, asPost); err != nil {
					t.Errorf("behind %d readings: %v", ahead, err)
				}
			}
		}
	}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
}

func TestASlowNetworkGivesAQueueingBacklogNoSecondDeadline(t *testing.T) {
	for _, ahead := range []int{300_000, 600_000, 800_000} {
		for delay := 220 * time.Millisecond; delay <= 700*time.Millisecond; delay += 60 * time.Millisecond {
			stage(t, 5, func(s *scene) {
				others := s.others(s.keepers.Keepers[0])
				gateway := s.node(others[0])
				s.place(1, others[1:]...)
				s.expect("a first write", func() error { return s.write(gateway.id, 1) })
				s.clients.sleep(3 * time.Second)
				s.fillWriteQueue(gateway.id, ahead)
				gateway.networkDelay = delay
				began := s.now
				if err := s.queueThenWrite(gateway.id, 5_000, false); err != nil && s.now-began > 2*time.Second {
					t.Errorf("behind %d readings and links of %v, it ended after %v with %v", ahead, delay, s.now-began, err)
				}
				gateway.networkDelay = 0
				s.clients.sleep(5 * time.Second)
			}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
		}
	}
}
