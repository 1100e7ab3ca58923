package node

import (
	"context"
	"maps"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/system/memory"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

const (
	holdInterval = 2 * time.Second
	// holdLease is how long a hold outlasts a node that has died.
	holdLease = 2 * time.Minute
)

// publishHolds keeps the node's entry in Catalog.Holds in step with its sessions. Most
// snapshots end long before any replica forgets them, and never get there.
func (n *Node) publishHolds(ctx context.Context) {
	var publishedAt time.Time
	for wait.Tick(ctx, holdInterval) {
		now, snapshot := n.meta.Now(), n.engine.OldestSnapshot(time.Now())
		wanted, change := nextHold(n.meta.Catalog().Holds[n.ID()], catalog.Hold{Stamp: snapshot.Stamp, Taken: snapshot.Now}, snapshot.Age, now)
		if !change && (wanted.Stamp == 0 || time.Since(publishedAt) < holdLease/2) {
			continue
		}
		err := n.meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
			if c.Holds == nil {
				c.Holds = map[topology.NodeID]catalog.Hold{}
			}
			c.Holds[n.ID()] = wanted
			maps.DeleteFunc(c.Holds, func(_ topology.NodeID, h catalog.Hold) bool { return h.Until <= now })
			return nil
		})
		if err == nil {
			publishedAt = time.Now()
		} else if ctx.Err() == nil {
			n.log.Warn("cannot ask the other nodes to keep a long query's snapshot yet", "error", err)
		}
	}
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

// keptSnapshots returns for how long this node keeps snapshots readable, and the stamp of
// the hold that asks for it, or 0. A node that is short of memory honours no hold.
func (n *Node) keptSnapshots() (time.Duration, topology.Stamp) {
	usual, now := replica.DefaultSettings().KeepStamps, n.meta.Now()
	held := n.meta.Catalog().OldestHold(now)
	if held.Stamp == 0 || n.config.memory.Pressure() >= memory.Crowded {
		return usual, 0
	}
	return max(usual, held.LongestAge()), held.Stamp
}
