package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/storage"
	"shoal/internal/values/catalog"
)

// dropWatch follows the tables that have left the catalog.
type dropWatch struct {
	// missedAt says when each was first missed.
	missedAt map[catalog.TableID]time.Time
}

// due returns one of some stored tables that has been dropped for longer than a period, if any has.
func (w *dropWatch) due(current *catalog.Catalog, stored []catalog.TableID, now time.Time, period time.Duration) (_ catalog.TableID, found bool) {
	missedAt := map[catalog.TableID]time.Time{}
	for _, id := range stored {
		if current.Dropped(id) {
			if missedAt[id] = w.missedAt[id]; missedAt[id].IsZero() {
				missedAt[id] = now
			}
		}
	}
	w.missedAt = missedAt
	for _, id := range slices.Sorted(maps.Keys(missedAt)) {
		if now.Sub(missedAt[id]) > period {
			return id, true
		}
	}
	return 0, false
}

// dropTables deletes tables that the led ranges hold, once the catalog has lacked them for longer than any snapshot lasts.
func (n *Node) dropTables(ctx context.Context, ranges []replica.RangeStatus, w *dropWatch) error {
	kept, _ := n.keptSnapshots()
	current := n.meta.Catalog()
	var stored []catalog.TableID
	for _, r := range ranges {
		if data, ok := r.Data.(*storage.Range); ok && r.Leader == n.ID() {
			stored = append(stored, data.Tables()...)
		}
	}
	if id, found := w.due(current, stored, time.Now(), kept+replica.DefaultSettings().KeepStamps); found {
		return n.router.DropTable(ctx, id)
	}
	return nil
}
