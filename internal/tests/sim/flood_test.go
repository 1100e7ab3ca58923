package sim

import (
	"context"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

func TestAFloodOfQueriesLeavesRoomForTheLookUpsOfWrites(t *testing.T) {
	for name, through := range map[string]topology.NodeID{"a replica": 1, "a hub": firstHub, "a quiet node": firstQuiet} {
		t.Run(name, func(t *testing.T) {
			stage(t, firstQuiet, func(s *scene) {
				s.useHubs()
				s.expect("a write", func() error { return s.write(1, 1) })
				for _, n := range s.nodes {
					n.scanDelay = 8 * time.Millisecond
				}
				read := func(forWrite bool) error {
					return s.call(s.node(through).server, func(ctx context.Context, r *router.Router) (err error) {
						read := backend.Read{Spans: []keys.Span{keys.Point(deviceKey(1))}, Fragment: question{page: 1}.encode(), ForWrite: forWrite}
						if read.Snapshot, err = r.Snapshot(ctx); err == nil {
							_, err = r.Read(ctx, &read, func([]byte) error { return nil })
						}
						return err
					})
				}
				refused := 0
				queries := s.startLoad(250*time.Microsecond, func() error {
					if err := read(false); !sqlstate.Is(err, sqlstate.Overloaded) {
						return err
					}
					refused++
					return nil
				})
				lookUps := s.startLoad(10*time.Millisecond, func() error { return read(true) })
				s.clients.sleep(2 * time.Second)
				s.stop(lookUps, 1)
				if s.stop(queries, 1); refused == 0 {
					t.Error("the flood overloaded no node")
				}
				for _, n := range s.nodes {
					n.scanDelay = 0
				}
			})
		})
	}
}
