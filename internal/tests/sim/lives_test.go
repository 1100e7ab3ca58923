package sim

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/values/topology"
)

// expectLife fails unless a node's life ends during act if, and only if, it should.
func (s *scene) expectLife(id topology.NodeID, ends bool, act func(*node)) {
	n := s.node(id)
	s.clients.sleep(3 * time.Second)
	before := n.server.lives.Current()
	act(n)
	s.clients.sleep(3 * time.Second)
	if ended := n.server.lives.Current() != before; ended != ends {
		s.failf("the life of node %d has ended: %t", id, ended)
	}
}

// A machine that is put back with its memory has a timer that has missed the time between.
func TestATimerThatMissesTimeEndsALifeThoughEveryProcessRestarts(t *testing.T) {
	for _, missed := range []time.Duration{0, 5 * time.Second} {
		// Node 2 is a voter, and node 5 only a keeper.
		for _, id := range []topology.NodeID{2, 5} {
			t.Run(fmt.Sprint("node ", id, " misses ", missed), func(t *testing.T) {
				stage(t, 5, func(s *scene) {
					s.place(1, 1, 2, 3)
					s.expectLife(id, missed > 0, func(victim *node) {
						for _, n := range s.nodes {
							s.endProcess(n, true)
						}
						s.clients.sleep(5 * time.Second)
						victim.uptimeAhead -= missed
						for _, n := range s.nodes {
							s.restart(n)
						}
					})
				})
			})
		}
	}
}

func TestALongStandstillEndsALifeUnlessASignalEndsIt(t *testing.T) {
	for _, signalled := range []bool{false, true} {
		t.Run(fmt.Sprint("signalled ", signalled), func(t *testing.T) {
			stage(t, 3, func(s *scene) {
				s.place(1, 1, 2, 3)
				s.expectLife(2, !signalled, func(n *node) {
					resume := s.pauseNode(n)
					if s.clients.sleep(11 * time.Second); !signalled {
						resume = n.server.resume
					}
					resume()
				})
			})
		})
	}
}
