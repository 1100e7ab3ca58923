package sim

import (
	"context"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func TestAClientsPauseIsNotTakenForARangesTrouble(t *testing.T) {
	const gateway = 7
	stage(t, gateway, func(s *scene) {
		s.place(1, 1, 2, 3)
		s.expect("a first read", s.querying(gateway, 1, 9))
		// The gateway learns of this only from a reply that serves the first piece and refuses the second.
		s.splitAt(4)
		s.place(4, 4, 5, 6)
		server := s.node(gateway).server
		err := s.call(server, func(ctx context.Context, r *router.Router) error {
			snapshot, err := r.Snapshot(ctx)
			if err != nil {
				return err
			}
			read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Prefix()}, Ordered: true, Fragment: question{page: deviceCount}.encode()}
			_, err = r.Read(ctx, read, func([]byte) error {
				server.scheduler().NewSignal().Wait(ctx, 2*time.Second)
				return nil
			})
			return err
		})
		if err != nil {
			t.Error(err)
		}
	}, func(s *setup) { s.settings.KeepStamps = 30 * time.Second })
}

func TestAHubThatHearsNoReplicaPassesAWriteOn(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for length := 50 * time.Millisecond; length <= 500*time.Millisecond; length += 25 * time.Millisecond {
		stage(t, firstQuiet, func(s *scene) {
			s.useHubs()
			for device := range deviceCount {
				s.keepDoing(5*time.Millisecond, func() { s.expect("a write", func() error { return s.write(firstQuiet, device) }) })
			}
			reads := s.startLoad(2*time.Millisecond, s.guessing(firstQuiet))
			s.clients.sleep(200 * time.Millisecond)
			heal := s.cut(func(from, to topology.NodeID) bool { return max(from, to) == firstHub })
			s.clients.sleep(length)
			heal()
			s.clients.sleep(time.Second)
			s.stop(reads, 1)
		}, func(s *setup) { s.keepers = 1 })
	}
}
