package nemesis

import (
	"context"
	"errors"
	"fmt"

	"shoal/internal/tools/torture/mix/traffic"
)

// fromOwnReplicas has every node answer from its own replica of each range in which it votes, while during runs.
// Otherwise a sound replica could answer for one that differs.
func fromOwnReplicas(ctx context.Context, r *traffic.Run, during func() error) error {
	for _, n := range r.Nodes {
		inner := during
		during = func() error { return n.FromOwnReplicas(ctx, traffic.Patience, inner) }
	}
	return during()
}

// AuditReplicas repeats the final audits on every voter, if the nodes have faults files.
func AuditReplicas(ctx context.Context, r *traffic.Run) error {
	if r.Firewall == nil {
		return nil
	}
	return fromOwnReplicas(ctx, r, func() error {
		if err := errors.Join(r.Audit(ctx), r.AuditWork(ctx)); err != nil {
			return fmt.Errorf("from each node's own replicas: %w", err)
		}
		r.Count("audit of every voter")
		return nil
	})
}
