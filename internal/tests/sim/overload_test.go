package sim

import (
	"testing"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/tests/tier"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// slowScans gives nodes 1 to 3 the first device, at 5 ms a read on each of their four cores.
// It returns how many reads a second they can answer, and a function that makes reads free again.
func (s *scene) slowScans() (capacity int, undo func()) {
	const scanDelay = 5 * time.Millisecond
	s.place(1, 1, 2, 3)
	for _, n := range s.nodes {
		s.expect("a first read", s.querying(n.id, 1, 1))
		n.scanDelay = scanDelay
	}
	usual := s.startLoad(time.Millisecond, func() error { return s.statement(4, 1) })
	s.clients.sleep(time.Second)
	s.stop(usual, 1)
	return int(3 * 4 * time.Second / scanDelay), func() {
		for _, n := range s.nodes {
			n.scanDelay = 0
		}
	}
}

func TestManyGatewaysCannotBuryARangesHolders(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const gateways, length = 12, 2 * time.Second
	stage(t, 3+gateways, func(s *scene) {
		capacity, undo := s.slowScans()
		defer undo()
		sentByHolders := func() (sum int) {
			for _, n := range s.nodes[:3] {
				sum += n.server.routerMessages
			}
			return sum
		}
		scans := func() int { return s.nodes[0].scans + s.nodes[1].scans + s.nodes[2].scans }
		answers, scansBefore := 0, scans()
		flood := s.startLoad(time.Second/time.Duration(10*capacity), func() error {
			err := s.statement(topology.NodeID(4+s.random.IntN(gateways)), 1)
			if err == nil {
				answers++
			} else if !sqlstate.Is(err, sqlstate.Overloaded) {
				return err
			}
			return nil
		})
		s.clients.sleep(time.Second)
		// Answers do not count if their scans have been made by now.
		answers -= scans() - scansBefore
		sent, began := sentByHolders(), s.now
		s.expect("a write", func() error { return s.write(4, 1) })
		s.clients.sleep(began + length - s.now)
		sent = sentByHolders() - sent
		full := capacity * int(length/time.Second)
		t.Logf("%d answers of a possible %d took %d messages", answers, full, sent)
		if answers < full*9/10 || sent > 2*answers {
			t.Error("the holders must work at 90% of their capacity, and spend most of their messages on answers")
		}
		s.stop(flood, 1)
		s.clients.sleep(3 * time.Second)
		after := s.startLoad(time.Millisecond, func() error { return s.statement(4, 1) })
		s.clients.sleep(time.Second)
		if slowest := s.stop(after, 1); slowest > 30*time.Millisecond {
			t.Errorf("3 s after the flood, a read took %v", slowest)
		}
	}, withoutReadReplicas)
}

func TestClientsThatWaitTheirTurnAreNotRefused(t *testing.T) {
	stage(t, 4, func(s *scene) {
		capacity, undo := s.slowScans()
		defer undo()
		// Each waits for about a tenth of a second, or half as long again while a node is paused.
		clients, until := capacity/10, s.now+2*time.Second
		for range clients {
			s.clients.Go(func() {
				for s.now < until {
					s.expect("a read", func() error { return s.statement(4, 1) })
				}
			})
		}
		s.clients.sleep(time.Second)
		s.after(100*time.Millisecond, s.pauseNode(s.node(2)))
		s.clients.sleep(2 * time.Second)
	})
}

// widen gives the first device's range, on nodes 1 to 3, a voter on each node up to last.
func (s *scene) widen(last topology.NodeID) {
	s.place(1, 1, 2, 3)
	for node := topology.NodeID(4); node <= last; node++ {
		s.insist(1, func(r *topology.Range) bool { return len(r.Replicas) >= int(node) },
			func(*topology.Range) replica.Change { return replica.AddVoter{Node: node} })
	}
}

func TestReadsDoNotWalkThroughReplicasThatWaitForOneLeader(t *testing.T) {
	const gateway = 13
	stage(t, gateway, func(s *scene) {
		s.widen(gateway - 1)
		s.expect("a first read", s.querying(gateway, 1, 1))
		heal := s.cut(func(from, to topology.NodeID) bool { return max(from, to) < gateway })
		s.clients.sleep(200 * time.Millisecond)
		s.after(300*time.Millisecond, heal)
		counters := s.node(gateway).server.router
		before := counters.Stats()
		s.expect("a read", s.querying(gateway, 1, 1))
		after := counters.Stats()
		if asked := after.Requests - before.Requests - (after.Hedges - before.Hedges); asked > 5 {
			t.Errorf("a read that waited for 300 ms made %d requests, hedges apart", asked)
		}
	})
}

func TestAReadOfManyLateReplicasHurriesOnlyAFew(t *testing.T) {
	stage(t, 4, func(s *scene) {
		s.place(1, 1, 2, 3)
		s.splitAt(2, 3, 4, 5, 6, 7, 8, 9)
		s.expect("a first read", s.querying(1, 1, 9))
		waits := func() (sum uint64) {
			for _, n := range s.nodes {
				s.clients.await(func(done func()) {
					n.server.host.Inspect(func(status replica.Status) { sum += status.Waits; done() })
				})
			}
			return sum
		}
		heal := s.cut(func(from, to topology.NodeID) bool { return max(from, to) <= 3 })
		s.clients.sleep(200 * time.Millisecond)
		counters := s.node(4).server.router
		before, asked := waits(), counters.Stats().Requests
		s.clients.Go(func() { s.expect("a read", s.querying(4, 1, 9)) })
		s.clients.sleep(100 * time.Millisecond)
		if waited, asked := waits()-before, counters.Stats().Requests-asked; waited == 0 || waited > 4*asked {
			t.Errorf("%d requests for nine ranges waited for %d replicas", asked, waited)
		}
		heal()
		s.clients.sleep(time.Second)
	})
}
