package policy

import (
	"time"

	"shoal/internal/contract/backend"
)

// mostCopiesWait bounds how long a range waits for a zone's servers, which may never have the memory or the time for their copies.
const mostCopiesWait = 2 * time.Minute

// isLoading reports whether some zone's servers are far behind another's in loading their standing copies, as after its return.
func isLoading(live []*backend.NodeStatus) bool {
	const leastHubs, behind = 4, 0.75
	hubs, ready := map[string]float64{}, map[string]float64{}
	for _, node := range live {
		if node.Hub {
			hubs[node.Zone]++
		}
		if node.Standing.Of > 0 {
			ready[node.Zone]++
		}
	}
	// Relays count among the hubs, and are about the same part of each zone's.
	least, most := 1.0, 0.0
	for zone, count := range hubs {
		if count >= leastHubs {
			least, most = min(least, ready[zone]/count), max(most, ready[zone]/count)
		}
	}
	return least < behind*most
}

// awaitsCopies reports whether the range should put off the moves that only even things out. They would take the voters' time from
// the servers' snapshots, and make every copy of the range look for another feeder.
func (p *Planner) awaitsCopies(now time.Duration, c *Cluster) bool {
	return c.loading && now-p.loadingSince < mostCopiesWait
}
