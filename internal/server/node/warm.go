package node

import (
	"context"
	"time"

	"shoal/internal/control/upkeep"
	"shoal/internal/storage"
	"shoal/internal/storage/keyspace"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
)

// warmRows keeps the replicas' rows ready for joins until ctx ends, with at most a part in warmShare of a core.
func (n *Node) warmRows(ctx context.Context) {
	const warmShare = 20
	for rest := time.Duration(0); wait.Tick(ctx, upkeep.Period) && wait.Sleep(ctx, rest); {
		task, tables := n.config.scheduler.Background(ctx), n.meta.Catalog()
		for _, local := range n.host.Overlapping(keyspace.Everything, nil) {
			if data, ok := local.Data.(*storage.Range); ok {
				// Whoever needs the rows meets the same failure.
				_ = data.WarmRows(task, local.Closed(), func(id catalog.TableID) bool {
					table := tables.TableByID(id)
					return table != nil && table.Kind == catalog.RowTable
				})
			}
		}
		task.Pause()
		rest = max(warmShare*task.Worked()-upkeep.Period, 0)
	}
}
