package sim

import (
	"testing"
	"time"

	"shoal/internal/values/topology"
)

func TestWritesOutlastACutBetweenTheLeaderAndOneNode(t *testing.T) {
	writeAfterCut := func(t *testing.T, through topology.NodeID) (err error) {
		stage(t, 5, func(s *scene) {
			s.place(1, 1, 2, 3)
			s.expect("a first write", func() error { return s.write(through, 1) })
			defer s.cut(func(from, to topology.NodeID) bool { return min(from, to) == 1 && max(from, to) == through })()
			s.clients.sleep(10 * time.Second)
			err = s.write(through, 1)
		})
		return err
	}
	t.Run("a voter", func(t *testing.T) {
		if err := writeAfterCut(t, 3); err != nil {
			t.Error(err)
		}
	})
	t.Run("a node with no replica", func(t *testing.T) {
		if err := writeAfterCut(t, 4); err != nil {
			t.Error(err)
		}
	})
}
