package sweep

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/contract/backend"
	"shoal/internal/control/meta"
	"shoal/internal/control/upkeep"
	"shoal/internal/replication/replica"
	"shoal/internal/router"
	"shoal/internal/storage"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// versionLeap is the least by which release 0.5.0 raised the catalog's version when the meta range may have lost a history.
const versionLeap = 1 << 20

// maxFreedAtOnce lets the commands of several tables share their syncs.
const maxFreedAtOnce = 16

// Cluster is a part of backend.Admin.
type Cluster interface {
	Nodes(context.Context) ([]backend.NodeStatus, error)
	Ranges(context.Context) ([]backend.RangeStatus, error)
}

// Dropped deletes tables that the led ranges hold, once the catalog has lacked them for longer than any snapshot lasts.
type Dropped struct {
	Node    topology.NodeID
	Host    *replica.Host
	Router  *router.Router
	Meta    *meta.Client
	Cluster Cluster
	// Kept returns for how long the node keeps snapshots readable.
	Kept func() time.Duration

	// missedAt says when each was first missed.
	missedAt map[catalog.TableID]time.Time
}

// Job runs on every node.
func (d *Dropped) Job() upkeep.Job {
	return upkeep.Job{Round: upkeep.OverReplicas(d.Host, d.run), Every: upkeep.Period, Failure: "freeing dropped tables is put off"}
}

// due returns those of some stored tables that have been dropped for longer than a period.
func (d *Dropped) due(ctx context.Context, current *catalog.Catalog, stored []catalog.TableID, now time.Time, period time.Duration) []catalog.TableID {
	missedAt := map[catalog.TableID]time.Time{}
	for _, id := range stored {
		if current.Dropped(id) {
			if missedAt[id] = d.missedAt[id]; missedAt[id].IsZero() {
				missedAt[id] = now
			}
		}
	}
	if len(missedAt) > 0 && d.mayHaveOtherHistory(ctx, current) {
		clear(missedAt)
	}
	d.missedAt = missedAt
	return slices.DeleteFunc(slices.Sorted(maps.Keys(missedAt)), func(id catalog.TableID) bool { return now.Sub(missedAt[id]) <= period })
}

// mayHaveOtherHistory reports whether a table that seems dropped may be of a history that an operator can still choose. Below cluster
// version 6, release 0.5.0 skipped the ids of such a history and could not record them. No upgrade is finalized while one is left.
func (d *Dropped) mayHaveOtherHistory(ctx context.Context, current *catalog.Catalog) bool {
	if current.ClusterVersion >= version.V7 || current.Version < versionLeap {
		return false
	}
	nodes, err := d.Cluster.Nodes(ctx)
	if err != nil || slices.ContainsFunc(nodes, func(node backend.NodeStatus) bool { return !node.IsUp() && node.State != backend.NodeRemoved }) {
		return true
	}
	ranges, err := d.Cluster.Ranges(ctx)
	return err != nil || slices.ContainsFunc(ranges, func(r backend.RangeStatus) bool { return len(r.Diverged) > 0 })
}

func (d *Dropped) run(ctx context.Context, ranges []replica.RangeStatus) error {
	kept := d.Kept()
	current := d.Meta.Catalog()
	var stored []catalog.TableID
	for _, r := range ranges {
		if data, ok := r.Data.(*storage.Range); ok && r.Leader == d.Node {
			stored = append(stored, data.Tables()...)
		}
	}
	var freeing errgroup.Group
	freeing.SetLimit(maxFreedAtOnce)
	var failed atomic.Bool
	for _, id := range d.due(ctx, current, stored, time.Now(), kept+replica.DefaultSettings().KeepStamps) {
		freeing.Go(func() error {
			// Each goes to every range, so all would fail alike. A recovery may also have brought one back meanwhile.
			if failed.Load() || !d.Meta.Catalog().Dropped(id) {
				return nil
			}
			err := d.Router.DropTable(ctx, id)
			failed.CompareAndSwap(false, err != nil)
			return err
		})
	}
	return freeing.Wait()
}
