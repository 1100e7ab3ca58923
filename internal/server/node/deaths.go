package node

import (
	"context"
	"fmt"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// deathWatch is which nodes the events last called dead. It is nil until they have been read.
type deathWatch map[topology.NodeID]bool

// reportDeaths records each node that has died or returned. The meta range's leader calls it.
func (n *Node) reportDeaths(ctx context.Context, dead *deathWatch) {
	if *dead == nil {
		events, err := n.meta.Events(ctx, backend.ClusterEvents)
		if err != nil {
			return // The next round tries again.
		}
		*dead = deathWatch{}
		for _, event := range events {
			if event.Kind == backend.EventNodeDead || event.Kind == backend.EventNodeReturned {
				(*dead)[event.Node] = event.Kind == backend.EventNodeDead
			}
		}
	}
	local := n.host.LookupID(topology.MetaRange)
	if local == nil {
		return
	}
	for _, event := range dead.update(n.nodes(), local.Range) {
		n.log.Warn(event.Reason)
		n.meta.Record(event)
	}
}

// update returns the events that some nodes' states call for. A leader hears most of its voters. So if its
// gossip misses them, that is still as it was while the node was cut off, and says nothing of anyone.
func (dead deathWatch) update(nodes []backend.NodeStatus, led *topology.Range) (events []backend.Event) {
	isHeard := func(id topology.NodeID) bool {
		return slices.ContainsFunc(nodes, func(node backend.NodeStatus) bool { return node.ID == id && !node.Silent })
	}
	if !led.HasMajority(isHeard) {
		return nil
	}
	for _, node := range nodes {
		event := backend.Event{Node: node.ID}
		switch {
		case node.State == backend.NodeDead && !dead[node.ID]:
			event.Kind, event.Reason = backend.EventNodeDead, "has fallen silent, and its replicas are rebuilt wherever another machine can take them"
		case node.State == backend.NodeLive && dead[node.ID]:
			event.Kind, event.Reason = backend.EventNodeReturned, "answers again"
		default:
			continue
		}
		dead[node.ID], event.Reason = event.Kind == backend.EventNodeDead, fmt.Sprintf("node %d on machine %s %s", node.ID, node.Machine, event.Reason)
		events = append(events, event)
	}
	return events
}
