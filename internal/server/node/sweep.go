package node

import (
	"context"
	"errors"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/storage"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	sweepInterval     = 5 * time.Second
	abandonedInterval = time.Minute
)

// sweep gives back what is no longer needed: replicas that their ranges have dropped,
// readings that have expired, sensors that have no others, and the data of dropped tables.
func (n *Node) sweep(ctx context.Context) {
	var dropped dropWatch
	expiry, finishedAt := newExpirer(n.ID()), time.Now()
	var leases leaseWatch
	for wait.Tick(ctx, sweepInterval) {
		status, err := n.host.Status(ctx)
		if err == nil && len(status.Ranges) > 0 {
			err = errors.Join(n.checkLeaderless(ctx, status.Ranges), n.expire(ctx, expiry, status.Ranges),
				n.endLapsed(ctx, &leases, n.meta.Catalog()), n.useArchive(ctx), n.dropTables(ctx, status.Ranges, &dropped))
		}
		if err == nil && time.Since(finishedAt) > abandonedInterval {
			finishedAt, err = time.Now(), errors.Join(n.finishAbandoned(ctx, status.Ranges), n.forgetVerdicts(ctx))
		}
		if err != nil && ctx.Err() == nil {
			n.log.Info("cleaning up is put off", "error", err)
		}
	}
}

// useArchive has the meta range's leader send segments to the bucket that the setting names, if they go elsewhere.
func (n *Node) useArchive(ctx context.Context) error {
	if !n.meta.Catalog().ArchiveIsUnused() || !n.leads(topology.MetaRange) {
		return nil
	}
	return n.meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		c.SetArchive(c.Settings.Archive)
		return nil
	})
}

// finishAbandoned tidies up after the commits, recorded in the led ranges, whose coordinators stopped.
func (n *Node) finishAbandoned(ctx context.Context, ranges []replica.RangeStatus) error {
	snapshot, err := n.router.Snapshot(ctx)
	if err != nil {
		return err
	}
	for _, r := range ranges {
		if data, ok := r.Data.(*storage.Range); ok && r.Leader == n.ID() {
			err = errors.Join(err, n.router.FinishAbandoned(ctx, snapshot.Stamp, data.Unreleased))
		}
	}
	return err
}

// forgetVerdicts has the meta range's leader drop the verdicts that no range can ask for any more.
func (n *Node) forgetVerdicts(ctx context.Context) error {
	if !n.leads(topology.MetaRange) || n.metaStore.Verdicts() == 0 {
		return nil
	}
	floor, err := n.router.PendingFloor(ctx)
	if err != nil {
		return err
	}
	return n.meta.ForgetVerdicts(ctx, floor)
}

// checkLeaderless shows the host what the directory says of its replicas that have no leader.
func (n *Node) checkLeaderless(ctx context.Context, ranges []replica.RangeStatus) error {
	for _, r := range ranges {
		switch {
		case r.Leader != 0:
		case r.Range.ID == topology.MetaRange:
			n.host.Observe(n.meta.View().Meta)
		default:
			known, err := n.meta.Ranges(ctx, keys.Point(r.Range.Span.Start), 1)
			if err != nil {
				return err
			}
			for _, described := range known {
				n.host.Observe(described)
			}
		}
	}
	return nil
}
