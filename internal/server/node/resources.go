package node

import (
	"context"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/activity"
	"shoal/internal/storage"
	"shoal/internal/system/durable/reserve"
	"shoal/internal/system/memory"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	reserveName = "reserve"
	// reserveInterval is how often the disk's free space is measured.
	reserveInterval = time.Second
	// The log needs logReserveBytes to go on and be cut. In a large cluster, which may share one disk,
	// nodes with little data divide sharedReserveBytes instead.
	logReserveBytes, sharedReserveBytes = 64 << 20, 2 << 30
)

func (n *Node) keepReserve(ctx context.Context) {
	for wait.Tick(ctx, reserveInterval) {
		n.tendReserve()
	}
}

// tendReserve keeps back room for the log and the clock, and for a checkpoint or a compaction. Until it has run, no disk counts as full.
func (n *Node) tendReserve() {
	data, nodes := n.store.DiskBytes(), int64(max(len(n.meta.View().Nodes), 1))
	owed := n.owedBytes()
	if n.store.Cramped() {
		owed = math.MaxInt64
	}
	n.config.reserve.Tend(min(min(max(sharedReserveBytes/nodes, 4*data), logReserveBytes)+data/16, reserve.MostBytes), owed)
}

// owedBytes is the room that the next saves may take. One writes all of a range's recent readings before it
// frees the last one's file, and the log cannot be cut without it.
func (n *Node) owedBytes() int64 {
	bytes := n.store.OwedBytes()
	for _, local := range n.host.Overlapping(keys.Span{Start: keys.Min, End: keys.Max}, nil) {
		if data, ok := local.Data.(*storage.Range); ok {
			bytes += data.RecentBytes()
		}
	}
	return bytes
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

// fill returns the share of its room in memory or on disk, whichever is more, that the node's replicas take,
// and what is left for new replicas.
func (n *Node) fill() (float64, backend.Room) {
	held := n.config.memory.Usage()
	// Copies go once memory is short.
	copied := n.copied()
	held.Data = max(held.Data-copied, 0)
	fill, room := held.Fill(), backend.Room{Measured: true, Bytes: math.MaxInt64, Sensors: math.MaxInt64}
	if held.Limit > 0 {
		room.Sensors = sensorRoom(held)
	}
	if usage, err := n.folder.fs.GetDiskUsage(n.folder.dir); err == nil {
		spare := n.segments.SpareBytes()
		data := float64(n.store.DiskBytes() + max(0, n.segments.Bytes()-spare))
		fill = max(fill, data/max(1, data+float64(usage.AvailBytes)))
		room.Bytes = backend.WithoutSlack(max(0, int64(usage.AvailBytes)-n.owedBytes()-diskMargin(usage))) + spare
	}
	return fill, room
}

func sensorRoom(held memory.Usage) int64 {
	return max(0, held.Limit/100*replicaMemoryPercent-held.Data) / backend.BytesPerSensor
}

func diskMargin(usage vfs.DiskUsage) int64 {
	return min(int64(usage.TotalBytes)/diskMarginShare, maxDiskMargin)
}

const (
	// New replicas leave twice as much of a disk free as writes do, so that repair never stops the writes.
	diskMarginShare, maxDiskMargin = 10, 2 << 30
	// They may take memory past the point at which new sensors are refused, but leave some for work.
	replicaMemoryPercent = 70
)

// freeDisk implements retention.Config.Disk.
func (n *Node) freeDisk() (free int64, pressed bool, _ error) {
	usage, err := n.folder.fs.GetDiskUsage(n.folder.dir)
	return int64(usage.AvailBytes), int64(usage.AvailBytes) < diskMargin(usage) || n.config.reserve.Full(), err
}
