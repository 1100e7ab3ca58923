package node

import (
	"context"
	"fmt"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// zoneChecks keeps the cost to the cluster from rising with how often a node is asked whether it is ready.
type zoneChecks struct {
	// mu is held for a survey, whose result stands for those who ask before until.
	mu     sync.Mutex
	result error
	until  time.Time
}

// checkZone fails while the clock or a range waits for a member in this node's zone, without which the loss of another zone would stop it.
// A zone that was only cut off returns with no restart, so this is never settled for good.
func (n *Node) checkZone(ctx context.Context) error {
	if n.config.Zone == "" {
		return nil
	}
	asked, z := time.Now(), &n.zoneChecks
	z.mu.Lock()
	defer z.mu.Unlock()
	if asked.After(z.until) {
		ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
		defer cancel()
		z.result = n.surveyZones(ctx)
		z.until = time.Now().Add(time.Duration(len(n.meta.View().Nodes)) * rebuiltPausePerNode)
	}
	return z.result
}

func (n *Node) surveyZones(ctx context.Context) error {
	zoneOf, up := map[topology.NodeID]string{}, map[string]bool{}
	for _, node := range n.nodes() {
		if zoneOf[node.ID] = node.Zone; node.IsUp() || node.ID == n.ID() {
			up[node.Zone] = true
		}
	}
	if len(up) < backend.WantedVoters {
		return nil
	}
	// A group needs this zone if another has a majority of its members, and none has fewer than this one.
	needsZone := func(members []topology.NodeID) (needs bool) {
		count := map[string]int{}
		for _, node := range members {
			count[zoneOf[node]]++
		}
		for zone := range up {
			if count[zone] < count[n.config.Zone] {
				return false
			}
			needs = needs || 2*count[zone] > len(members)
		}
		return needs
	}
	if needsZone(n.meta.View().Keepers.Nodes()) {
		return fmt.Errorf("zone %q has yet to get its share of the clock's keepers", n.config.Zone)
	}
	ranges, err := n.balancer.Ranges(ctx)
	own := n.balancer.Load()
	for _, r := range ranges {
		if _, arriving := r.Range.ReplicaOn(n.ID()); needsZone(votersOf(r.Range)) && (arriving || own.Fits(r.Range.ID, r.Bytes, r.Sensors)) {
			return fmt.Errorf("zone %q has yet to get its voter of range %d (%v)", n.config.Zone, r.Range.ID, r.Range.Span)
		}
	}
	return err
}
