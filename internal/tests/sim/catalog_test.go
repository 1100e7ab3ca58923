package sim

import (
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// One keeper answers a read early. A change of the catalog is then acknowledged, and after it a write. A second
// keeper, which missed the change, answers late. The snapshot may show both or neither, but not the write alone.
func TestASnapshotThatShowsAWriteHasTheCatalogBeforeIt(t *testing.T) {
	stage(t, 4, func(s *scene) {
		keepers := s.keepers.Nodes()
		reader := slices.DeleteFunc(s.others(0), s.keepers.Contains)[0]
		writer, early, late := keepers[0], keepers[1], keepers[2]
		s.place(1, writer, early, late)
		s.expect("a first read", s.querying(reader, 1, 1))
		s.clients.sleep(2 * time.Second)
		part := func(a, b topology.NodeID) (heal func()) {
			return s.cut(func(from, to topology.NodeID) bool { return from == a && to == b || from == b && to == a })
		}
		for _, heal := range []func(){part(reader, writer), part(late, writer), part(late, early)} {
			defer heal()
		}

		var snapshot backend.Snapshot
		var failure error
		answered, hearLate := false, part(reader, late)
		s.clients.Go(func() {
			_, snapshot, failure = s.takeSnapshot(s.node(reader).server)
			answered = true
		})
		s.clients.sleep(10 * time.Millisecond)
		hearEarly := part(reader, early)

		server := s.node(writer).server
		s.expect("a change of the catalog", func() error { return s.changeCatalogThrough(server) })
		next := s.catalog
		ops, readings := s.newRequest([]int{1})
		s.expect("a write", func() error {
			_, err := s.writeReadings(server, ops, readings)
			return err
		})

		hearLate()
		s.clients.sleep(100 * time.Millisecond)
		hearEarly()
		for !answered {
			s.clients.sleep(time.Millisecond)
		}
		if failure == nil && snapshot.Stamp >= ops[0].stamp && snapshot.Catalog.Version < next.Version {
			t.Errorf("a snapshot at stamp %d shows the write at %d, with catalog %d; catalog %d was acknowledged before that write began",
				snapshot.Stamp, ops[0].stamp, snapshot.Catalog.Version, next.Version)
		}
	}, withoutReadReplicas)
}

// The audit holds every snapshot's catalog to its stamp, in both directions.
func TestSeedsWithACatalogThatKeepsChanging(t *testing.T) {
	playSeeds(t, 5, func(c *simulation) { c.setup.catalogPause = pick(c.world, time.Millisecond, 20*time.Millisecond) }, func(r Report) int { return r.Reads })
}

func TestAFarNodeGetsItsSnapshotsWhileTheCatalogChangesWithoutPause(t *testing.T) {
	stage(t, 4, func(s *scene) {
		far := slices.DeleteFunc(s.others(0), s.keepers.Contains)[0]
		near := s.node(s.keepers.Keepers[0]).server
		s.node(far).networkDelay = 40 * time.Millisecond
		s.keepDoing(time.Microsecond, func() { _ = s.changeCatalogThrough(near) })
		s.clients.sleep(time.Second)
		for range 20 {
			if _, _, err := s.takeSnapshot(s.node(far).server); err != nil {
				t.Errorf("a snapshot ended with: %v", err)
			}
		}
		s.node(far).networkDelay = 0
	})
}
