package sim

import (
	"fmt"
	"slices"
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
		for _, votes := range []bool{true, false} {
			t.Run(fmt.Sprint("misses ", missed, ", votes ", votes), func(t *testing.T) {
				stage(t, 9, func(s *scene) {
					id := nodesOf(s.rangeOf(1).Range, true)[0]
					if !votes {
						id = slices.DeleteFunc(s.keepers.Nodes(), func(id topology.NodeID) bool { return len(s.node(id).disk.ranges) > 0 })[0]
					}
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
