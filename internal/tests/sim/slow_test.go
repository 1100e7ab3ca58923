package sim

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/values/topology"
)

func TestASlowNodeDoesNotSlowTheOthersClients(t *testing.T) {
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
