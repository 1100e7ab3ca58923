package leases

import (
	"context"
	"errors"
	"maps"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/meta"
	"shoal/internal/control/upkeep"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// Reaper has the meta range's leader end the holds of the dead, and the transactions that died
// with locks, or before they stored their definitions.
type Reaper struct {
	Meta     *meta.Client
	Snapshot func(context.Context) (backend.Snapshot, error)
	// IsElected reports whether the node leads the meta range.
	IsElected func() bool
	// Settle ends a pending transaction, whose lease has the length PendingLease.
	Settle       func(ctx context.Context, key uint64) error
	PendingLease time.Duration

	watch leaseWatch
}

// Job runs on every node, so that a new leader has been timing the leases already.
func (r *Reaper) Job() upkeep.Job {
	round := func(ctx context.Context) error { return r.EndLapsed(ctx, r.Meta.Catalog(), time.Now()) }
	return upkeep.Job{Round: round, Every: upkeep.Period, Failure: "ending lapsed leases is put off"}
}

// leaseWatch times the catalog's leases from when this node first saw each renewal. Their own ends are
// wall times, which a step back of the clocks puts off by as much.
type leaseWatch struct {
	pending renewals[uint64]
	holds   renewals[topology.NodeID]
	backups renewals[string]
}

// renewal is a lease with one of its ends.
type renewal[Holder comparable] struct {
	holder Holder
	until  int64
}

type renewals[Holder comparable] map[renewal[Holder]]time.Time

// noteRenewals returns when each lease's present end was first seen.
func noteRenewals[Holder comparable, Lease any](seen renewals[Holder], leases map[Holder]Lease, until func(Lease) int64, now time.Time) renewals[Holder] {
	next := renewals[Holder]{}
	for holder, lease := range leases {
		key := renewal[Holder]{holder, until(lease)}
		if next[key] = seen[key]; next[key].IsZero() {
			next[key] = now
		}
	}
	return next
}

// outlasted returns the ends of the leases that have not been renewed for their length, to the nearest sweep.
func (seen renewals[Holder]) outlasted(length time.Duration, now time.Time) map[Holder]int64 {
	ends := map[Holder]int64{}
	for key, since := range seen {
		if now.Sub(since) >= length-upkeep.Period/10 {
			ends[key.holder] = key.until
		}
	}
	return ends
}

func (w *leaseWatch) note(c *catalog.Catalog, now time.Time) {
	until := func(h catalog.Hold) int64 { return h.Until }
	w.pending = noteRenewals(w.pending, c.Pending, func(p *catalog.Pending) int64 { return p.Until }, now)
	w.holds, w.backups = noteRenewals(w.holds, c.Holds, until, now), noteRenewals(w.backups, c.Backups, until, now)
}

// releaseHolds returns the edit that ends the outlasted holds, unless they are renewed first, or nil if there is none.
func (w *leaseWatch) releaseHolds(now time.Time) func(*catalog.Catalog) error {
	holds, backups := w.holds.outlasted(holdLease, now), w.backups.outlasted(catalog.BackupLease, now)
	if len(holds)+len(backups) == 0 {
		return nil
	}
	return func(c *catalog.Catalog) error {
		c.Holds, c.Backups = withoutHolds(c.Holds, holds), withoutHolds(c.Backups, backups)
		return nil
	}
}

func withoutHolds[Holder comparable](holds map[Holder]catalog.Hold, ends map[Holder]int64) map[Holder]catalog.Hold {
	holds = maps.Clone(holds)
	maps.DeleteFunc(holds, func(holder Holder, h catalog.Hold) bool { return h.Until == ends[holder] })
	return holds
}

// EndLapsed is one round, by a catalog that may be out of date.
func (r *Reaper) EndLapsed(ctx context.Context, current *catalog.Catalog, now time.Time) (err error) {
	w := &r.watch
	if w.note(current, now); !r.IsElected() {
		return nil
	}
	lapsed := w.pending.outlasted(r.PendingLease, now)
	for _, key := range current.Lapsed(r.Meta.Now()) {
		lapsed[key] = current.Pending[key].Until
	}
	err = r.settleUnrenewed(ctx, lapsed)
	if release := w.releaseHolds(now); release != nil {
		err = errors.Join(err, r.Meta.ChangeCatalog(ctx, release))
	}
	return err
}

// settleUnrenewed ends the transactions whose leases still have the given ends. A node that has been paused
// has missed their renewals, so it first takes a snapshot, which brings its catalog up to date.
func (r *Reaper) settleUnrenewed(ctx context.Context, ends map[uint64]int64) error {
	if len(ends) == 0 {
		return nil
	}
	_, err := r.Snapshot(ctx)
	if err != nil {
		return err
	}
	for key, until := range ends {
		if pending := r.Meta.Catalog().Pending[key]; pending != nil && pending.Until == until {
			err = errors.Join(err, r.Settle(ctx, key))
		}
	}
	return err
}
