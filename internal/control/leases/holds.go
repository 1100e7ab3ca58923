// Package leases renews a node's holds on old snapshots, and ends the catalog's leases whose holders have died:
// those holds, the holds of backups, and the locks of transactions.
//
// Each type's state belongs to its job. Any goroutine may call Kept.
package leases

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/meta"
	"shoal/internal/control/upkeep"
	"shoal/internal/replication/replica"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

const (
	holdInterval = 2 * time.Second
	// holdLease is how long a hold outlasts a node that has died.
	holdLease = 2 * time.Minute
)

// Holds keeps a node's entry in Catalog.Holds in step with its sessions. Most
// snapshots end long before any replica forgets them, and never get there.
type Holds struct {
	Node topology.NodeID
	Meta *meta.Client
	// Oldest returns the oldest snapshot that the sessions hold, with no Stamp if there is none.
	Oldest func() (_ backend.Snapshot, age time.Duration)

	publishedAt time.Time
}

// Job runs on every node.
func (h *Holds) Job() upkeep.Job {
	return upkeep.Job{Round: h.publish, Every: holdInterval, Failure: "cannot ask the other nodes to keep a long query's snapshot yet", Level: slog.LevelWarn}
}

func (h *Holds) publish(ctx context.Context) error {
	now := h.Meta.Now()
	snapshot, age := h.Oldest()
	wanted, change := nextHold(h.Meta.Catalog().Holds[h.Node], catalog.Hold{Stamp: snapshot.Stamp, Taken: snapshot.Now}, age, now)
	if !change && (wanted.Stamp == 0 || time.Since(h.publishedAt) < holdLease/2) {
		return nil
	}
	err := h.Meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		if c.Holds == nil {
			c.Holds = map[topology.NodeID]catalog.Hold{}
		}
		c.Holds[h.Node] = wanted
		maps.DeleteFunc(c.Holds, func(_ topology.NodeID, hold catalog.Hold) bool { return hold.Until <= now })
		return nil
	})
	if err == nil {
		h.publishedAt = time.Now()
	}
	return err
}

// nextHold returns the hold to publish for the oldest snapshot in use, and whether that is due.
// The age is by the node's timer, since the clocks may have stepped back.
func nextHold(published, oldest catalog.Hold, age time.Duration, now int64) (_ catalog.Hold, due bool) {
	oldest.Taken = min(oldest.Taken, now-age.Microseconds())
	if oldest.Stamp == 0 || now-oldest.Taken < (replica.DefaultSettings().KeepStamps/3).Microseconds() {
		return catalog.Hold{}, published.Stamp != 0
	}
	oldest.Until = now + holdLease.Microseconds()
	left := time.Duration(published.Until-now) * time.Microsecond
	return oldest, published.Stamp == 0 || published.Stamp > oldest.Stamp || left < holdLease/2 || left > holdLease+holdInterval
}

// Kept returns for how long a node keeps snapshots readable, and the stamp of
// the hold that asks for it, or 0. A node that is short of memory honours no hold.
func Kept(cluster *meta.Client, budget *memory.Budget) (time.Duration, topology.Stamp) {
	usual, now := replica.DefaultSettings().KeepStamps, cluster.Now()
	held := cluster.Catalog().OldestHold(now)
	if held.Stamp == 0 || budget.Pressure() >= memory.Crowded {
		return usual, 0
	}
	return max(usual, held.LongestAge()), held.Stamp
}
