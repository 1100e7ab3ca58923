package mix

import (
	"context"
	"errors"
	"fmt"
	"regexp"
)

// fromOwnReplicas has every node answer from its own replica of each range in which it votes, while during runs.
// Otherwise a sound replica could answer for one that differs.
func (r *run) fromOwnReplicas(ctx context.Context, during func() error) error {
	for _, n := range r.Nodes {
		inner := during
		during = func() error { return n.FromOwnReplicas(ctx, patience, inner) }
	}
	return during()
}

// auditReplicas repeats the final audits on every voter, if the nodes have faults files.
func (r *run) auditReplicas(ctx context.Context) error {
	if r.net == nil {
		return nil
	}
	return r.fromOwnReplicas(ctx, func() error {
		if err := errors.Join(r.audit(ctx), r.auditWork(ctx)); err != nil {
			return fmt.Errorf("from each node's own replicas: %w", err)
		}
		r.Count("audit of every voter")
		return nil
	})
}

var differentReadings = regexp.MustCompile(`(?m)^.*the voters of a range have different readings.*$`)

// checkDigests heeds the comparison that voters make at each seal.
func (h *history) checkDigests(name string, log []byte) {
	if found := differentReadings.Find(log); found != nil {
		h.violate("diverged", "%s: %s", name, found)
	}
}
