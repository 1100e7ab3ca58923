package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func TestASlowNodeDoesNotSlowTheOthersClients(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(*node){
		"network": func(n *node) { n.networkDelay = 50 * time.Millisecond },
		"disk":    func(n *node) { n.diskDelay = 500 * time.Millisecond },
	} {
		for _, victim := range []topology.NodeID{1, 2} {
			t.Run(fmt.Sprintf("the %s of node %d", name, victim), func(t *testing.T) {
				stage(t, 6, func(s *scene) {
					s.place(1, 1, 2, 3)
					measure := func() time.Duration {
						reads := s.startLoad(time.Millisecond, func() error {
							_, err := s.query(pick(s.world, s.others(victim)...), 1, 1)
							return err
						})
						s.clients.sleep(2 * time.Second)
						return s.stop(reads, 0.99)
					}
					usual := measure()
					slow(s.node(victim))
					onset, later := measure(), measure()
					s.node(victim).networkDelay, s.node(victim).diskDelay = 0, 0
					t.Logf("p99 was %v, then %v for two seconds, and then %v", usual, onset, later)
					if onset > 100*time.Millisecond || later > usual*3/2 {
						t.Error("p99 must stay under 100 ms, and settle within half of its usual value")
					}
				})
			})
		}
	}
}

func TestHeavyReadsKeepAwayFromANodeWithASlowLink(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 2500 * time.Millisecond} {
		for name, victim := range map[string]topology.NodeID{"a replica": 3, "a hub": firstHub} {
			t.Run(fmt.Sprintf("%s is late by %v", name, delay), func(t *testing.T) {
				stage(t, firstQuiet, func(s *scene) {
					s.useHubs()
					// With few ranges, their leader would serve every read.
					s.splitAt(2, 3, 4, 5, 6, 7, 8, 9)
					through := s.node(firstQuiet).server
					if victim != firstHub {
						through = s.node(secondHub).server
					}
					worst := func(duration time.Duration) (worst time.Duration, failure error) {
						for until := s.now + duration; s.now < until; s.clients.sleep(100 * time.Millisecond) {
							op, snapshot, err := s.takeSnapshot(through)
							began := s.now
							if err == nil {
								_, err = s.read(through, op, &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Prefix()}, Heavy: true}, question{page: deviceCount})
							}
							worst, failure = max(worst, s.now-began), cmp.Or(failure, err)
						}
						return worst, failure
					}
					s.node(victim).networkDelay = delay
					_, _ = worst(8 * time.Second) // The node has to be found out.
					if took, err := worst(30 * time.Second); err != nil || took > 100*time.Millisecond {
						t.Errorf("the slowest read took %v, and the first error was %v", took, err)
					}
					s.node(victim).networkDelay = 0
					_, _ = worst(5 * time.Second)
					before := s.node(victim).server.routerMessages
					if _, _ = worst(10 * time.Second); s.node(victim).server.routerMessages < before+10 {
						t.Error("the node gets no reads once its link is quick again")
					}
				})
			})
		}
	}
}

func TestHeavyReadsDoNotWaitForANodeWhoseOldAnswersKeepComing(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const steps = 100
	for _, delay := range []time.Duration{350 * time.Millisecond, time.Second} {
		for name, victim := range map[string]topology.NodeID{"a replica": 3, "a hub": firstHub} {
			// A link that slows down little by little is never quiet.
			for _, onset := range []time.Duration{0, 4 * delay} {
				t.Run(fmt.Sprintf("%s gets late by %v within %v", name, delay, onset), func(t *testing.T) {
					stage(t, firstQuiet, func(s *scene) {
						s.useHubs()
						s.splitAt(2, 3, 4, 5, 6, 7, 8, 9)
						through := s.node(firstQuiet).server
						if victim != firstHub {
							through = s.node(secondHub).server
						}
						var worst time.Duration
						reads := s.startLoad(5*time.Millisecond, func() error {
							op, snapshot, err := s.takeSnapshot(through)
							began := s.now
							if err == nil {
								_, err = s.read(through, op, &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Prefix()}, Heavy: true}, question{page: deviceCount})
							}
							worst = max(worst, s.now-began)
							return err
						})
						s.clients.sleep(time.Second)
						for range steps {
							if s.node(victim).networkDelay += delay / steps; onset > 0 {
								s.clients.sleep(onset / steps)
							}
						}
						s.clients.sleep(5 * delay)
						s.stop(reads, 1)
						s.node(victim).networkDelay = 0
						if t.Logf("the slowest read took %v", worst); worst > 500*time.Millisecond {
							t.Error("it waited for the slow link")
						}
					})
				})
			}
		}
	}
}
