package node

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"shoal/internal/catalog"
	"shoal/internal/keys"
	"shoal/internal/replica"
	"shoal/internal/storage"
	"shoal/internal/topology"
	"shoal/internal/wait"
)

const sweepInterval = 5 * time.Second

// sweep gives back what is no longer needed: replicas that their ranges have dropped,
// readings that have expired, sensors that have no others, and the data of dropped tables.
func (n *Node) sweep(ctx context.Context) {
	droppedAt := map[catalog.TableID]time.Time{}
	var cutoffs cutoffHistory
	forgotten := int64(math.MinInt64)
	for wait.Sleep(ctx, sweepInterval) {
		status, err := n.host.Status(ctx)
		if err == nil && len(status.Ranges) > 0 {
			err = errors.Join(n.checkLeaderless(ctx, status.Ranges), n.expire(ctx, &cutoffs),
				n.forgetSensors(ctx, status.Ranges, &forgotten), n.dropTables(ctx, status.Ranges, droppedAt))
		}
		if err != nil && ctx.Err() == nil {
			n.log.Info("cleaning up is put off", "error", err)
		}
	}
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

// pastCutoff is a snapshot's cutoff, and when the snapshot was taken.
type pastCutoff struct {
	cutoff int64
	at     time.Time
}

// cutoffHistory holds recent cutoffs, oldest first.
type cutoffHistory []pastCutoff

// add records a cutoff, and returns one that no snapshot which is still promised lies below.
func (h *cutoffHistory) add(cutoff int64, now time.Time) (safe int64, known bool) {
	*h = append(*h, pastCutoff{cutoff, now})
	for now.Sub((*h)[0].at) > replica.DefaultSettings().KeepStamps {
		safe, known, *h = min((*h)[0].cutoff, cutoff), true, (*h)[1:]
	}
	return safe, known
}

// expire takes a snapshot, so that a node which is cut off does not act on an old setting.
func (n *Node) expire(ctx context.Context, cutoffs *cutoffHistory) error {
	if n.meta.Catalog().Settings.Retention == 0 {
		return nil
	}
	snapshot, err := n.router.Snapshot(ctx)
	if err != nil || snapshot.Catalog.Settings.Retention == 0 {
		return err
	}
	cutoff, known := cutoffs.add(snapshot.Cutoff, time.Now())
	if !known {
		return nil
	}
	retention := snapshot.Catalog.Settings.Retention
	return n.store.Expire(ctx, staggered(cutoff, retention, n.ID()), retention)
}

// staggered rounds a cutoff down to a grid of the node's own, so that the replicas of a range,
// and the nodes of a machine, do not all rewrite their disks at the same moment.
func staggered(cutoff int64, retention time.Duration, node topology.NodeID) int64 {
	period := min(storage.ExpiryStep(retention), 5*time.Minute).Microseconds()
	_, share := math.Modf(float64(node) * math.Phi)
	return cutoff - ((cutoff-int64(share*float64(period)))%period+period)%period
}

// forgetSensors has the led ranges free the sensors whose readings have all expired, once for
// each step of expiry. forgotten is the time that it last did so for.
func (n *Node) forgetSensors(ctx context.Context, ranges []replica.RangeStatus, forgotten *int64) (err error) {
	expired := n.store.Expired()
	if expired == *forgotten {
		return nil
	}
	*forgotten = expired
	for _, r := range ranges {
		if data, ok := r.Data.(*storage.Range); ok && r.Leader == n.ID() {
			var failed error
			for spans := data.SmallSpans(); len(spans) > 0 && failed == nil; spans = spans[1:] {
				failed = n.router.ForgetSensors(ctx, spans[0], expired)
			}
			err = errors.Join(err, failed)
		}
	}
	return err
}

// dropTables deletes tables that the led ranges hold, once the catalog has lacked them
// for longer than any snapshot lasts. droppedAt says when each was first missed.
func (n *Node) dropTables(ctx context.Context, ranges []replica.RangeStatus, droppedAt map[catalog.TableID]time.Time) error {
	current, dropped := n.meta.Catalog(), map[catalog.TableID]bool{}
	for _, r := range ranges {
		if data, ok := r.Data.(*storage.Range); ok && r.Leader == n.ID() {
			for _, id := range data.Tables() {
				dropped[id] = id < current.NextTableID
			}
		}
	}
	for _, table := range current.Tables {
		dropped[table.ID] = false
	}
	maps.DeleteFunc(droppedAt, func(id catalog.TableID, _ time.Time) bool { return !dropped[id] })
	for _, id := range slices.Sorted(maps.Keys(dropped)) {
		since, seen := droppedAt[id]
		switch {
		case dropped[id] && !seen:
			droppedAt[id] = time.Now()
		case seen && time.Since(since) > 2*replica.DefaultSettings().KeepStamps:
			return n.router.DropTable(ctx, id)
		}
	}
	return nil
}
