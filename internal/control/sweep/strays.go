package sweep

import (
	"context"
	"errors"

	"shoal/internal/control/meta"
	"shoal/internal/control/upkeep"
	"shoal/internal/replication/replica"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// leftoverPieces is how many ranges a round looks up for one leftover. Any others have their turn once those are cut off.
const leftoverPieces = 256

// Strays shows the host what the directory says of its replicas that have no leader, and of the keys that it
// keeps of replicas which missed a split. The host drops those that no range wants.
type Strays struct {
	Host *replica.Host
	Meta *meta.Client
}

// Job runs on every node.
func (s Strays) Job() upkeep.Job {
	return upkeep.Job{Round: s.run, Every: upkeep.Period, Failure: "looking for stray replicas is put off"}
}

func (s Strays) run(ctx context.Context) error {
	status, err := s.Host.Status(ctx)
	if err != nil {
		return err
	}
	return errors.Join(s.checkLeaderless(ctx, status.Ranges), s.checkLeftovers(ctx, &status))
}

func (s Strays) checkLeaderless(ctx context.Context, ranges []replica.RangeStatus) error {
	for _, r := range ranges {
		switch {
		case r.Leader != 0:
		case r.Range.ID == topology.MetaRange:
			s.Host.Observe(s.Meta.View().Meta)
		default:
			if err := s.show(ctx, keys.Point(r.Range.Span.Start), 1); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s Strays) checkLeftovers(ctx context.Context, status *replica.Status) error {
	for _, r := range status.Leftovers {
		if err := s.show(ctx, r.Range.Span, leftoverPieces); err != nil {
			return err
		}
	}
	return nil
}

func (s Strays) show(ctx context.Context, span keys.Span, most int) error {
	known, err := s.Meta.Ranges(ctx, span, most)
	if err != nil {
		return err
	}
	for _, described := range known {
		s.Host.Observe(described)
	}
	return nil
}
