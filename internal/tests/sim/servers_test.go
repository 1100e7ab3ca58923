package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// The writer is a voter, and so knows of the merge, which its servers do not.
func TestAServerThatKnowsAnOldCutStillTakesAWrite(t *testing.T) {
	stage(t, firstQuiet, func(s *scene) {
		s.useHubs()
		s.splitAt(2)
		for _, hub := range []topology.NodeID{firstHub, secondHub} {
			s.expect("a write on both sides", func() error { return s.write(hub, 1, 2) })
		}
		s.node(3).server.router.UseRoutes(servedBy(firstHub, secondHub))
		s.insist(1, func(r *topology.Range) bool { return r.Span.Contains(deviceKey(2)) }, func(*topology.Range) replica.Change { return replica.Merge{} })
		s.clients.sleep(100 * time.Millisecond)
		s.expect("a write across the old cut", func() error { return s.write(3, 1, 2) })
	}, withoutReadReplicas)
}

func TestAServerThatIsCutOffFromVotersIsPassedOver(t *testing.T) {
	for _, unreached := range [][]topology.NodeID{{1}, {1, 2}, {2, 3}, {1, 2, 3}} {
		t.Run(fmt.Sprint(unreached), func(t *testing.T) {
			stage(t, firstQuiet+1, func(s *scene) {
				s.useHubs()
				s.node(firstHub).server.usePlace(&place{feeders: []topology.NodeID{2}, every: 1})
				for device := range 5 {
					s.keepDoing(50*time.Millisecond, func() { s.expect("a write", func() error { return s.write(firstQuiet, device) }) })
				}
				reads := s.startLoad(50*time.Millisecond, func() error { return s.readHeavily(firstQuiet + 1) })
				s.clients.sleep(time.Second)
				heal := s.cut(func(from, to topology.NodeID) bool {
					return max(from, to) == firstHub && slices.Contains(unreached, min(from, to))
				})
				s.clients.sleep(12 * time.Second)
				heal()
				if usual := s.stop(reads, 0.75); usual > 50*time.Millisecond {
					t.Errorf("a quarter of the reads took %v or more", usual)
				}
			}, func(s *setup) { s.keepers = 5 })
		})
	}
}

func (s *scene) readHeavily(through topology.NodeID) error {
	server := s.node(through).server
	op, snapshot, err := s.takeSnapshot(server)
	if err == nil {
		_, err = s.read(server, op, &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Point(deviceKey(1))}, Heavy: true}, question{page: deviceCount})
	}
	return err
}
