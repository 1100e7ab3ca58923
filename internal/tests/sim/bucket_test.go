package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func TestTheFirstAnswerToAReadOfAStalledBucketNamesTheBucket(t *testing.T) {
	t.Parallel()
	for _, through := range []topology.NodeID{1, 2, firstHub, firstQuiet} {
		for _, stall := range []time.Duration{500 * time.Millisecond, 2 * time.Second, 5 * time.Second} {
			stage(t, firstQuiet, func(s *scene) {
				s.useHubs()
				for _, n := range s.nodes {
					n.silentFor = stall
					defer func() { n.silentFor = 0 }()
				}
				var refusal error // It is kept from call, which allows only the 2 s of a missing majority.
				err := s.call(s.node(through).server, func(ctx context.Context, r *router.Router) error {
					snapshot, err := r.Snapshot(ctx)
					if err == nil {
						read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Point(deviceKey(1))}, Fragment: question{history: true, page: 1}.encode()}
						_, refusal = r.Read(ctx, read, func([]byte) error { return nil })
					}
					return err
				})
				if err != nil || !strings.Contains(fmt.Sprint(refusal), "the bucket does not answer") {
					t.Errorf("through node %d, a stall of %v gives %v and %v", through, stall, refusal, err)
				}
			})
		}
	}
}
