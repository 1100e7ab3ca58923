package sim

import (
	"testing"
	"time"

	"shoal/internal/values/sqlstate"
)

func TestTheOnlyNodeThatIsBackNamesTheMissingMajorityAtItsFirstTry(t *testing.T) {
	for first := range 3 {
		stage(t, 3, func(s *scene) {
			s.expect("a write", func() error { return s.write(1, 1) })
			for _, n := range s.nodes {
				s.crash(n, true)
			}
			s.restart(s.nodes[first])
			s.expect("a snapshot", func() error {
				_, _, err := s.takeSnapshot(s.nodes[first].server)
				return err
			}, sqlstate.Unavailable)
			for _, n := range s.nodes {
				s.restart(n)
			}
			s.clients.sleep(3 * time.Second)
		})
	}
}
