package balance

import (
	"context"

	"shoal/internal/control/balance/policy"
	"shoal/internal/values/topology"
)

// Holds reports whether this node leads a range and keeps it in place.
func (b *Balancer) Holds(id topology.RangeID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.led[id] != nil && b.led[id].planner.Held(b.now())
}

// MergeAtOnce orders a merge, without lining the ranges up.
func (b *Balancer) MergeAtOnce(ctx context.Context, id topology.RangeID) error {
	r, err := b.findRange(ctx, id)
	if err != nil {
		return err
	}
	return b.command(ctx, r, policy.Step{Kind: policy.Merge}, true)
}

// MergeAsOf is MergeAtOnce for a range as it once was.
func (b *Balancer) MergeAsOf(ctx context.Context, r *topology.Range) error {
	return b.command(ctx, r, policy.Step{Kind: policy.Merge}, true)
}

// StartEndlessMerge gives a range that this node leads a merge that waits until ctx ends, and reports whether it could.
func (b *Balancer) StartEndlessMerge(ctx context.Context, id topology.RangeID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.led[id]
	if local := b.Host.LookupID(id); local == nil || local.Leader() != b.self || r == nil || r.state.Range == nil || r.working() {
		return false
	}
	b.runMergeLocked(ctx, r, func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	})
	return true
}
