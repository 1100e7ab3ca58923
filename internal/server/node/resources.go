package node

import (
	"context"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/activity"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

const (
	reserveName = "reserve"
	// reserveInterval is how often the disk's free space is measured.
	reserveInterval = time.Second
	// The log needs logReserveBytes to go on and be cut. In a large cluster, which may share one disk,
	// nodes with little data divide sharedReserveBytes instead.
	logReserveBytes, sharedReserveBytes = 64 << 20, 2 << 30
	maxReserveBytes                     = 1 << 30
)

// tendReserve keeps back room for the log and the clock, and for a checkpoint or a compaction.
func (n *Node) tendReserve(ctx context.Context) {
	for running := true; running; running = wait.Tick(ctx, reserveInterval) {
		data, nodes := n.store.DiskBytes(), int64(max(len(n.meta.View().Nodes), 1))
		n.config.reserve.Tend(min(min(max(sharedReserveBytes/nodes, 4*data), logReserveBytes)+data/16, maxReserveBytes))
	}
}

func (n *Node) sessionPeers() *activity.Peers {
	return &activity.Peers{Transport: n.transport, Nodes: func() (nodes []topology.NodeID) {
		for _, member := range n.gossip.Members() {
			if member.State != backend.NodeDead && member.State != backend.NodeRemoved {
				nodes = append(nodes, member.ID)
			}
		}
		return nodes
	}}
}

// fill returns the share of its room in memory or on disk, whichever is more, that the node's data takes.
func (n *Node) fill() float64 {
	fill := n.config.memory.Usage().Fill()
	if usage, err := n.folder.fs.GetDiskUsage(n.folder.dir); err == nil {
		data := float64(n.store.DiskBytes())
		fill = max(fill, data/max(1, data+float64(usage.AvailBytes)))
	}
	return fill
}
