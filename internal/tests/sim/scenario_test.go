package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// expect runs request, which must end within two seconds with one of the codes, or
// with no error if there is none.
func (s *scene) expect(what string, request func() error, codes ...sqlstate.Code) (message string) {
	began := s.now
	err := request()
	fits := err == nil && len(codes) == 0
	for _, code := range codes {
		fits = fits || sqlstate.Is(err, code)
	}
	if took := s.now - began; !fits || took > 2*time.Second {
		s.t.Errorf("%s ended after %v with %v, want codes %v within 2 s", what, took, err, codes)
	}
	return fmt.Sprint(err)
}

func (s *scene) querying(through topology.NodeID, first, last int) func() error {
	return func() error {
		_, err := s.query(through, first, last)
		return err
	}
}

func TestARangeWithoutAMajorityRefusesAndOthersGoOn(t *testing.T) {
	for name, lost := range map[string][]topology.NodeID{"the leader lives": {2, 3}, "a follower lives": {1, 2}} {
		for _, through := range []topology.NodeID{4, 6 - lost[0] - lost[1]} {
			t.Run(name, func(t *testing.T) {
				stage(t, 6, func(s *scene) {
					s.splitAt(4)
					s.place(1, 1, 2, 3)
					s.place(4, 4, 5, 6)
					resume := []func(){s.pauseNode(s.node(lost[0])), s.pauseNode(s.node(lost[1]))}
					s.expect("a write at once", func() error { return s.write(through, 1) }, sqlstate.Unavailable, sqlstate.OutcomeUnknown)
					message := s.expect("a read", s.querying(through, 1, 5), sqlstate.Unavailable)
					if span := s.rangeOf(1).Span.String(); !strings.Contains(message, span) {
						t.Errorf("the error %v does not name %s", message, span)
					}
					s.expect("a later write", func() error { return s.write(through, 1) }, sqlstate.Unavailable)
					s.expect("a write to both ranges", func() error { return s.write(through, 1, 5) }, sqlstate.OutcomeUnknown)
					s.expect("a commit", func() error { return s.transact(s.node(through).server, 2) }, sqlstate.Unavailable)
					s.expect("a commit in both ranges", func() error { return s.transact(s.node(through).server, 2, 5) }, sqlstate.Unavailable)
					s.expect("a read of the other range", s.querying(through, 4, 4))
					s.expect("a write to the other range", func() error { return s.write(through, 5) })
					resume[0]()
					resume[1]()
				})
			})
		}
	}
}

func TestRoutingFollowsHintsWhileTheMetaRangeIsDown(t *testing.T) {
	stage(t, 7, func(s *scene) {
		s.place(1, 1, 2, 3)
		s.expect("a first read", s.querying(7, 1, 9))
		defer s.stopMeta(nil)()
		s.splitAt(3, 6)
		s.place(3, 4, 5, 6)
		s.expect("a write", func() error { return s.write(7, 1, 3, 6) })
		s.place(6, 6, 5, 4)
		if stats, err := s.query(7, 1, 9); err != nil || stats.Ranges != 3 {
			t.Errorf("a read asked %+v, and ended with %v", stats, err)
		}
	})
}

func TestAWideReadGoesThroughRelays(t *testing.T) {
	const gateway = 10
	stage(t, 10, func(s *scene) {
		s.splitAt(4, 7)
		s.place(1, 1, 2, 3)
		s.place(4, 4, 5, 6)
		s.place(7, 7, 8, 9)
		s.expect("a write", func() error { return s.write(gateway, 1, 4, 7) })
		s.expect("a first read", s.querying(gateway, 1, 9))
		counters := s.node(gateway).server.router
		before := counters.Stats()
		stats, err := s.query(gateway, 1, 9)
		if err != nil || stats.Nodes != 3 || counters.Stats().Requests-before.Requests != 2 {
			t.Errorf("a read asked %+v with %d requests of its own, and ended with %v", stats, counters.Stats().Requests-before.Requests, err)
		}
		defer s.isolate(s.node(1))()
		for range 10 {
			s.expect("a read with a relay cut off", s.querying(gateway, 1, 9))
		}
	}, func(s *setup) { s.fanOut = 2 })
}

func TestOthersFinishACommitWhoseCoordinatorDied(t *testing.T) {
	const coordinator = 5
	outcomes := map[bool]int{}
	for after := time.Duration(0); after < 12*time.Millisecond; after += 250 * time.Microsecond {
		stage(t, 5, func(s *scene) {
			s.splitAt(4)
			s.place(1, 1, 2, 3)
			s.place(4, 4, 3, 2)
			s.expect("a first read", s.querying(coordinator, 1, 9))
			s.after(after, func() { s.crash(s.node(coordinator), true) })
			err := s.transact(s.node(coordinator).server, 1, 4)
			if err != nil && !errors.Is(err, errLost) {
				t.Errorf("the commit ended with %v before its node died", err)
			}
			s.clients.sleep(200 * time.Millisecond)
			began := s.now
			if err := s.querying(1, 1, 9)(); err != nil || s.now-began > 20*time.Millisecond {
				t.Errorf("a reader of the rows took %v, and ended with %v", s.now-began, err)
			}
			if err != nil {
				outcomes[len(s.believed[4]) > 0]++
			}
			if err := s.transact(s.node(2).server, 4); err != nil || s.now-began > time.Second {
				t.Errorf("a writer of the rows took %v, and ended with %v", s.now-began, err)
			}
			s.restart(s.node(coordinator))
		})
	}
	if outcomes[true] == 0 || outcomes[false] == 0 {
		t.Errorf("the deaths must fall on both sides of the decision: %v", outcomes)
	}
}

func TestCommitsThatBlockEachOtherAllEnd(t *testing.T) {
	stage(t, 3, func(s *scene) {
		s.splitAt(2, 3)
		commits := 0
		for _, devices := range [][]int{{1, 2}, {2, 3}, {3, 1}, {1, 2, 3}} {
			s.keepDoing(time.Millisecond, func() {
				began := s.now
				if s.transact(s.anyServer(), devices...) == nil {
					commits++
				}
				if took := s.now - began; took > 400*time.Millisecond {
					t.Errorf("a commit took %v, as if it had waited for a dead one", took)
				}
			})
		}
		s.clients.sleep(time.Second)
		if commits < 20 {
			t.Errorf("only %d commits succeeded", commits)
		}
	})
}

func TestAnOverloadedNodeRefusesAndRecovers(t *testing.T) {
	stage(t, 4, func(s *scene) {
		s.place(1, 1, 2, 3)
		s.expect("a first read", s.querying(4, 1, 1))
		server := s.node(4).server
		_, snapshot, _ := s.takeSnapshot(server)
		read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Point(deviceKey(1))}, Fragment: question{page: 1}.encode()}
		codes := map[sqlstate.Code]int{}
		for range 10_000 {
			s.clients.Go(func() {
				err := s.call(server, func(ctx context.Context, r *router.Router) error {
					_, err := r.Read(ctx, read, func([]byte) error { return nil })
					return err
				})
				if err != nil {
					codes[sqlstate.From(err).Code]++
				}
			})
		}
		s.clients.sleep(time.Second)
		if len(codes) != 1 || codes[sqlstate.Overloaded] == 0 {
			t.Errorf("the burst's errors were %v, want only 53000", codes)
		}
		s.expect("a read after the burst", s.querying(4, 1, 1))
	})
}

func TestARecentOnlyReplicaIsPassedOverForHistory(t *testing.T) {
	stage(t, 4, func(s *scene) {
		s.place(1, 1, 2, 3)
		for len(s.node(1).disk.archive[1][0]) == 0 {
			s.expect("a write", func() error { return s.write(1, 1) })
		}
		server := s.node(4).server
		reads := s.startLoad(time.Millisecond, s.querying(4, 1, 1))
		for len(server.readReplicas.Copies()) == 0 {
			s.clients.sleep(10 * time.Millisecond)
		}
		s.stop(reads, 1)
		for extra, history := range []bool{false, true} {
			views := server.views
			op, snapshot, _ := s.takeSnapshot(server)
			read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Point(deviceKey(1))}}
			if stats, err := s.read(server, op, read, question{history: history, page: 1}); err != nil || stats.Nodes != 1+extra || server.views != views+1 {
				t.Errorf("with history %v a read asked %+v, and ended with %v", history, stats, err)
			}
		}
	}, func(s *setup) { s.settings.KeepStamps = 100 * time.Millisecond })
}

func TestAnOrderedReadCrossesAGapInTheLocalReplicas(t *testing.T) {
	stage(t, 4, func(s *scene) {
		s.splitAt(4, 7)
		s.place(1, 1, 2, 3)
		s.place(4, 2, 3, 4)
		s.place(7, 1, 2, 3)
		s.expect("a first read", s.querying(1, 1, 9))
		// With the lead running, the node answers for itself.
		s.clients.sleep(50 * time.Millisecond)
		// The node believes in one range, and holds both of its ends but not its middle.
		server, believed := s.node(1).server, *s.rangeOf(1).Range
		believed.Span.End, believed.Generation = keys.Max, 1000
		server.directory.Learn(&believed, 0)
		op, snapshot, _ := s.takeSnapshot(server)
		read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{believed.Span}, Ordered: true}
		before := server.views
		if _, err := s.read(server, op, read, question{page: deviceCount}); err != nil || server.views > before+2 {
			t.Errorf("the read scanned the node's two ranges %d times, and ended with %v", server.views-before, err)
		}
		s.crash(s.node(1), true)
		s.restart(s.node(1))
	})
}

func TestAnOldDiskCannotHelpElectALeaderThatLacksWrites(t *testing.T) {
	const a, b, c, gateway = 1, 2, 3, 4
	for _, evidence := range []string{"its files", "a witness"} {
		t.Run("caught by "+evidence, func(t *testing.T) {
			stage(t, 5, func(s *scene) {
				s.splitAt(4)
				s.place(1, a, b, c)
				s.place(4, 4, 5, b)
				s.clients.sleep(time.Second)
				backup := s.node(b).disk.clone()
				heal := s.isolate(s.node(c))
				s.expect("a write", func() error { return s.write(gateway, 1) })
				// The other range is idle, so its leader learns only how far B's log has come.
				s.clients.sleep(3 * time.Second)
				s.crash(s.node(a), true)
				if evidence == "its files" {
					backup.inode++
					defer s.cut(func(from, to topology.NodeID) bool { return to == b && from > c })()
				}
				s.restore(s.node(b), backup)
				heal()
				// At first any restarted replica waits for A, whatever it knows of its disk.
				for _, pause := range []time.Duration{2 * time.Second, 12 * time.Second} {
					s.clients.sleep(pause)
					s.expect("a read without A", s.querying(gateway, 1, 1), sqlstate.Unavailable)
					s.expect("a write without A", func() error { return s.write(gateway, 1) }, sqlstate.Unavailable)
				}
				s.restart(s.node(a))
			})
		})
	}
}

func TestALargeCommandInTransitIsNotSentAgain(t *testing.T) {
	stage(t, 4, func(s *scene) {
		s.place(1, 1, 2, 3)
		s.expect("a first write", func() error { return s.write(4, 1) })
		ops, readings := s.newRequest([]int{1})
		for len(readings) < 50_000 {
			readings = append(readings, readings[0])
		}
		s.node(4).bulkDelay = 400 * time.Millisecond
		server := s.node(4).server
		before, began := server.router.Stats(), s.now
		_, err := s.writeReadings(server, ops, readings)
		if stalls := server.router.Stats().Stalls - before.Stalls; err != nil || stalls > 0 || s.now-began < s.node(4).bulkDelay {
			t.Errorf("the write stalled %d times, and ended after %v with %v", stalls, s.now-began, err)
		}
	})
}

func TestABulkLoadWaitsForARangeThatIsOnlySlow(t *testing.T) {
	stage(t, 4, func(s *scene) {
		s.place(1, 1, 2, 3)
		s.expect("a first write", func() error { return s.write(4, 1) })
		for _, n := range s.nodes[:3] {
			n.diskDelay = 2 * time.Second
			s.after(time.Second, func() { n.diskDelay = 0 })
		}
		if err := s.bulkLoad(4, 1); err != nil {
			t.Error(err)
		}
	}, func(s *setup) { s.keepers = 1 })
}

func TestARangeThatRecoversLateDoesNotPutOffAnothersRefusal(t *testing.T) {
	stage(t, 6, func(s *scene) {
		s.splitAt(4)
		s.place(1, 1, 2, 3)
		s.place(4, 2, 3, 4)
		pair := func(id topology.NodeID) func(from, to topology.NodeID) bool {
			return func(from, to topology.NodeID) bool { return min(from, to) == id && max(from, to) <= 4 }
		}
		defer s.cut(pair(3))()
		defer s.cut(pair(2))()
		s.after(1400*time.Millisecond, s.cut(pair(1)))
		s.clients.sleep(50 * time.Millisecond)
		began := s.now
		s.expect("a read of both", s.querying(5, 1, 9), sqlstate.Unavailable)
		if took := s.now - began; took > 1600*time.Millisecond {
			t.Errorf("the refusal took %v, so its deadline began again", took)
		}
	})
}

func TestAStuckRangeGetsFewMessagesForEachRead(t *testing.T) {
	const reads, mostPerRead = 5, 24
	stage(t, 5, func(s *scene) {
		s.place(1, 1, 2, 3)
		// The replicas answer, but cannot reach each other.
		defer s.cut(func(from, to topology.NodeID) bool { return max(from, to) <= 3 })()
		server := s.node(5).server
		before := server.routerMessages
		for range reads {
			s.expect("a read", s.querying(5, 1, 1), sqlstate.Unavailable)
		}
		sent := server.routerMessages - before
		t.Logf("%d messages a read", sent/reads)
		if sent > reads*mostPerRead {
			t.Errorf("the limit is %d", mostPerRead)
		}
	})
}

func TestAHeavyReadSoonRepeatsRequestsThatWereLost(t *testing.T) {
	const gateway = 7
	stage(t, gateway, func(s *scene) {
		s.splitAt(3, 5, 7)
		for i, device := range []int{1, 3, 5, 7} {
			first := topology.NodeID(i + 1)
			s.place(device, first, first+1, first+2)
		}
		s.expect("a first read", s.querying(gateway, 1, 9))
		server := s.node(gateway).server
		for outage := 20 * time.Millisecond; outage < 400*time.Millisecond; outage += 20 * time.Millisecond {
			op, snapshot, _ := s.takeSnapshot(server)
			s.after(outage, s.isolate(s.node(gateway)))
			began := s.now
			read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Prefix()}, Heavy: true}
			if _, err := s.read(server, op, read, question{page: deviceCount}); err != nil || s.now-began > outage+600*time.Millisecond {
				t.Errorf("across an outage of %v a read took %v, and ended with %v", outage, s.now-began, err)
			}
		}
	})
}
