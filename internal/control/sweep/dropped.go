package sweep

import (
	"context"
	"maps"
	"slices"
	"time"

	"shoal/internal/control/meta"
	"shoal/internal/control/upkeep"
	"shoal/internal/replication/replica"
	"shoal/internal/router"
	"shoal/internal/storage"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// Dropped deletes tables that the led ranges hold, once the catalog has lacked them for longer than any snapshot lasts.
type Dropped struct {
	Node   topology.NodeID
	Host   *replica.Host
	Router *router.Router
	Meta   *meta.Client
	// Kept returns for how long the node keeps snapshots readable.
	Kept func() time.Duration

	// missedAt says when each was first missed.
	missedAt map[catalog.TableID]time.Time
}

// Job runs on every node.
func (d *Dropped) Job() upkeep.Job {
	return upkeep.Job{Round: upkeep.OverReplicas(d.Host, d.run), Every: upkeep.Period, Failure: "freeing dropped tables is put off"}
}

// due returns one of some stored tables that has been dropped for longer than a period, if any has.
func (d *Dropped) due(current *catalog.Catalog, stored []catalog.TableID, now time.Time, period time.Duration) (_ catalog.TableID, found bool) {
	missedAt := map[catalog.TableID]time.Time{}
	for _, id := range stored {
		if current.Dropped(id) {
			if missedAt[id] = d.missedAt[id]; missedAt[id].IsZero() {
				missedAt[id] = now
			}
		}
	}
	d.missedAt = missedAt
	for _, id := range slices.Sorted(maps.Keys(missedAt)) {
		if now.Sub(missedAt[id]) > period {
			return id, true
		}
	}
	return 0, false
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
	if id, found := d.due(current, stored, time.Now(), kept+replica.DefaultSettings().KeepStamps); found {
		return d.Router.DropTable(ctx, id)
	}
	return nil
}
