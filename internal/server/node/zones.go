package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// newsAfterCut is how long a node that was cut off may take to hear of every zone again.
const newsAfterCut = 2 * time.Second

// zoneChecks keeps the cost to the cluster from rising with how often a node is asked whether it is ready.
type zoneChecks struct {
	// mu is held for a survey, whose result stands for those who ask before until, unless the node has been away since it began.
	// The times are wait.Uptime's.
	mu           sync.Mutex
	result       error
	began, until time.Duration
}

// checkZone fails while the clock or a range waits for a member in this node's zone, without which the loss of another zone would stop it.
// A zone that was only cut off returns with no restart, so this is never settled for good.
func (n *Node) checkZone(ctx context.Context) error {
	if n.config.Zone == "" {
		return nil
	}
	asked, zones := wait.Uptime(), newZoneMap(n.ID(), n.nodes())
	if len(zones.up) < backend.WantedVoters {
		if zones.isAnyDown() && n.gossip.WasCutOff(newsAfterCut) {
			return fmt.Errorf("zone %q has yet to hear of the other zones again", n.config.Zone)
		}
		return nil
	}
	if zones.isNeededBy(topology.GroupOf(n.clock.Keepers().Nodes())) {
		return fmt.Errorf("zone %q has yet to get its share of the clock's keepers", n.config.Zone)
	}
	z := &n.zoneChecks
	z.mu.Lock()
	defer z.mu.Unlock()
	if asked >= z.until || z.result == nil && z.began < asked && n.wasAwaySince(z.began) {
		ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
		defer cancel()
		z.began = wait.Uptime()
		z.result = n.surveyZones(ctx, zones)
		z.until = wait.Uptime() + time.Duration(len(zones.nodes))*rebuiltPausePerNode
	}
	return z.result
}

func (n *Node) surveyZones(ctx context.Context, zones zoneMap) error {
	ranges, earlier, err := n.balancer.Descriptions(ctx)
	own := n.balancer.Load()
	for _, r := range ranges {
		_, arriving := r.Range.ReplicaOn(n.ID())
		if zones.isAwaitedBy(r, earlier[r.Range.ID]) && (arriving || own.Fits(r.Range.ID, r.Bytes, r.Sensors)) {
			return fmt.Errorf("zone %q has yet to get its voter of range %d (%v)", n.config.Zone, r.Range.ID, r.Range.Span)
		}
	}
	return err
}

// zoneMap is the cluster's zones as one node sees them.
type zoneMap struct {
	own   topology.Node
	nodes map[topology.NodeID]backend.NodeStatus
	up    map[string]bool
	// machines is the SpreadMachines of the live nodes.
	machines int
}

func newZoneMap(self topology.NodeID, nodes []backend.NodeStatus) zoneMap {
	z := zoneMap{nodes: make(map[topology.NodeID]backend.NodeStatus, len(nodes)), up: map[string]bool{}}
	for _, node := range nodes {
		if z.nodes[node.ID] = node; node.IsUp() || node.ID == self {
			z.up[node.Zone] = true
		}
	}
	z.own = z.nodes[self].Node
	z.machines = backend.SpreadMachines(slices.DeleteFunc(nodes, func(node backend.NodeStatus) bool { return node.State != backend.NodeLive }))
	return z
}

func (z zoneMap) isAnyDown() bool {
	for _, node := range z.nodes {
		if node.State != backend.NodeRemoved && !z.up[node.Zone] {
			return true
		}
	}
	return false
}

// isAwaitedBy reports whether a range needs this zone, or soon will. In an election, a voter goes by the members that it has applied,
// so the earlier descriptions that some still hold count too.
func (z zoneMap) isAwaitedBy(r backend.RangeStatus, earlier []*topology.Range) bool {
	return z.isNeededBy(r.Range) || slices.ContainsFunc(earlier, z.isNeededBy) || z.mayJoin(r)
}

// isNeededBy reports whether a group has no majority without some zone, and this one has fewer of its voters than that, and no more than any.
func (z zoneMap) isNeededBy(group *topology.Range) (needed bool) {
	count := map[string]int{}
	for _, member := range group.Replicas {
		if member.Role == topology.Voter || member.Role == topology.OutgoingVoter {
			count[z.nodes[member.Node].Zone]++
		}
	}
	for zone := range z.up {
		if count[zone] < count[z.own.Zone] {
			return false
		}
		outside := func(id topology.NodeID) bool { return z.nodes[id].Zone != zone }
		needed = needed || count[zone] > count[z.own.Zone] && !group.HasMajority(outside)
	}
	return needed
}

// mayJoin reports whether a range is about to grow from three voters to five, and could take this node.
// It has four on the way, of which one zone has half.
func (z zoneMap) mayJoin(r backend.RangeStatus) bool {
	voters, wanted := votersOf(r.Range), backend.VotersFor(r.Range.ID, z.machines)
	hinders := func(id topology.NodeID) bool {
		return z.nodes[id].State != backend.NodeLive || z.nodes[id].Machine == z.own.Machine
	}
	return wanted > backend.WantedVoters && len(voters) < wanted && len(z.up) < wanted-1 && !slices.ContainsFunc(voters, hinders)
}
