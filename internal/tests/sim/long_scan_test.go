package sim

import (
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// loseTwoRanges leaves two ranges the same one voter. The second, whose scan takes over 2 s, gets its majority back after outage.
// It returns that voter, and a node that has no replica.
func (s *scene) loseTwoRanges(known bool, outage time.Duration) [2]topology.NodeID {
	n := s.others(s.keepers.Keepers[0])
	gateways := [2]topology.NodeID{n[0], n[4]}
	s.splitAt(2)
	s.place(1, n[0], n[1], n[2])
	s.place(2, n[0], n[1], n[3])
	for _, gateway := range gateways {
		s.expect("a first read", s.querying(gateway, 1, 9))
	}
	s.after(12*time.Second, s.pauseNode(s.node(n[1])))
	s.after(12*time.Second, s.pauseNode(s.node(n[2])))
	resume := s.pauseNode(s.node(n[3]))
	s.clients.sleep(2 * time.Second)
	for _, gateway := range gateways {
		if known {
			s.expect("a read that finds the outage", s.querying(gateway, 1, 9), sqlstate.Unavailable)
		}
	}
	s.after(outage, resume)
	return gateways
}

func TestAnotherRangesScanDoesNotPutOffARefusal(t *testing.T) {
	for gateway := range 2 {
		for outage := 400 * time.Millisecond; outage < 1500*time.Millisecond; outage += 200 * time.Millisecond {
			stage(t, 6, func(s *scene) {
				through := s.loseTwoRanges(true, outage)[gateway]
				if took, err := s.scanSlowly(through, backend.Read{}, deviceCount); took > 2*time.Second || !sqlstate.Is(err, sqlstate.Unavailable) {
					t.Errorf("through node %d, with a range that recovered at %v, the read ended after %v with %v", through, outage, took, err)
				}
				s.clients.sleep(10 * time.Second)
			}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
		}
	}
}

// The range that fails the read first is the one that recovers.
func TestAReadThatMeetsTwoOutagesIsRefusedInTimeIfTheFirstEnds(t *testing.T) {
	for gateway := range 2 {
		for _, page := range []byte{1, deviceCount} {
			for outage := 100 * time.Millisecond; outage < 1800*time.Millisecond; outage += 150 * time.Millisecond {
				stage(t, 6, func(s *scene) {
					through := s.loseTwoRanges(false, outage)[gateway]
					if took, err := s.scanSlowly(through, backend.Read{}, page); took > 2*time.Second || !sqlstate.Is(err, sqlstate.Unavailable) {
						t.Errorf("through node %d, in pages of %d, with a range that recovered at %v, the read ended after %v with %v", through, page, outage, took, err)
					}
					s.clients.sleep(10 * time.Second)
				}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
			}
		}
	}
}

func TestAnOrderedScanIsNotRefusedForARangeThatRecoveredBeforeItGotThere(t *testing.T) {
	for _, gateway := range []int{0, 4} {
		stage(t, 6, func(s *scene) {
			n := s.others(s.keepers.Keepers[0])
			s.splitAt(8)
			s.place(1, n[0], n[1], n[2])
			s.place(8, n[2], n[0], n[1])
			s.expect("a first read", s.querying(n[gateway], 1, 9))
			s.after(10*time.Second, s.pauseNode(s.node(n[2])))
			s.clients.sleep(20 * time.Millisecond)
			if took, err := s.scanSlowly(n[gateway], backend.Read{Heavy: true, Ordered: true}, 1); err != nil || took < 2*time.Second {
				t.Errorf("through node %d, the scan ended after %v with %v", n[gateway], took, err)
			}
			s.clients.sleep(10 * time.Second)
		}, withoutReadReplicas, func(s *setup) { s.keepers = 1 })
	}
}

// scanSlowly reads eight devices, at 300 ms each.
func (s *scene) scanSlowly(through topology.NodeID, read backend.Read, page byte) (time.Duration, error) {
	for _, n := range s.nodes {
		n.scanDelay = 300 * time.Millisecond
		defer func() { n.scanDelay = 0 }()
	}
	server, began := s.node(through).server, s.now
	op, snapshot, _ := s.takeSnapshot(server)
	read.Snapshot, read.Spans = snapshot, []keys.Span{{Start: deviceKey(1), End: deviceKey(9)}}
	_, err := s.read(server, op, &read, question{page: page})
	return s.now - began, err
}
