package roles

import (
	"math"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

const (
	// Standing copies are planned to bring a node's data to plannedPercent of its memory, and are loaded up to
	// standingPercent. Both are short of where it counts as crowded.
	plannedPercent, standingPercent = 33, 37
	// A node that is cut off drops them, as they could only keep readers waiting once it is back.
	// It loads them again after restAfterReturn, when its zone's voters have caught up.
	restAfterReturn = 10 * time.Second
	// None is loaded on a machine that is over loadingBusy.
	loadingBusy = 0.65
	// A node with standing copies lists all ranges every listInterval, and waits longer for each range and node, so that
	// the meta range has little to do at any size. Its copies tell it of splits sooner.
	listInterval, listPausePerRange, listPausePerNode = 3 * time.Second, 20 * time.Millisecond, 5 * time.Millisecond
)

// Place applies a Standing to ranges. It implements choose.Standing, never changes, and may be called by any goroutine.
type Place struct {
	Shares *Standing
	Self   topology.NodeID
	// Live is that of the Cluster.
	Live []topology.NodeID
	// Cell returns the one that holds a range, and Distance how badly a node is placed to feed another, from 0 to 2.
	Cell     func(*topology.Range) int
	Distance func(self, feeder topology.NodeID) int
}

// Keeps reports whether this node should have a standing copy of a range.
func (p *Place) Keeps(r *topology.Range) bool { return !p.Shares.resting && p.Shares.Keeps(p.Cell(r)) }

// Holders returns the nodes whose copies of a range this one should read.
func (p *Place) Holders(r *topology.Range) backend.Holders { return p.Shares.Holders(p.Cell(r)) }

// HotGap is that of the Standing.
func (p *Place) HotGap() time.Duration { return p.Shares.HotGap }

// Feeders has the top of a share's tree ask the same voter for all the ranges of a cell, and if it can one that is not slow, of its own zone.
func (p *Place) Feeders(r *topology.Range) (best []topology.NodeID) {
	if far := p.Shares.FarHolder(p.Cell(r)); p.Shares.resting && far != 0 {
		return []topology.NodeID{far}
	}
	if feeder := p.Shares.Feeder(p.Cell(r)); feeder != 0 {
		return []topology.NodeID{feeder}
	}
	most := uint64(0)
	for _, member := range r.Replicas {
		score := member.Node.Hash(uint32(p.Self))>>2 | uint64(3-p.Distance(p.Self, member.Node))<<62
		if _, live := slices.BinarySearch(p.Live, member.Node); live && member.Role.Votes() && score >= most {
			best, most = []topology.NodeID{member.Node}, score
		}
	}
	return best
}

// ListPause returns the time between two listings of so many ranges.
func (p *Place) ListPause(ranges int) time.Duration {
	return listInterval + (time.Duration(ranges)*listPausePerRange + time.Duration(len(p.Live))*listPausePerNode).Truncate(time.Second)
}

// Memory is what a node has, and uses for data.
type Memory struct {
	// Share returns a percentage of the budget, up to a limit.
	Share func(percent, most int64) int64
	// Data is the bytes that the last collection found, and Sensors counts those of the node's replicas.
	Data, Sensors int64
	// These are of its read replicas.
	CopiedBytes, CopiedSensors int64
}

// Room returns Traffic.Room. Once the node has many copies, they show how large this fleet's sensors are.
func (m Memory) Room() int64 {
	room, perSensor := m.Share(plannedPercent, math.MaxInt64), int64(backend.BytesPerSensor)
	if m.CopiedBytes > room/2 {
		perSensor = max(perSensor, m.CopiedBytes/max(m.CopiedSensors, 1))
	}
	return max(room/perSensor-m.Sensors, 0)
}

// MayLoad reports whether a node whose machine is so busy can take another standing copy. Data lags behind those just loaded.
func (m Memory) MayLoad(machineBusy float64) bool {
	return machineBusy <= loadingBusy && max(m.Data, m.CopiedBytes) <= m.Share(standingPercent, math.MaxInt64)
}

// CutOff reports whether gossip has lost most of the nodes, and most of the clock's keepers.
func (c Cluster) CutOff() bool {
	keepers, heard := c.Keepers.Nodes(), 0
	for _, id := range keepers {
		if _, live := slices.BinarySearch(c.Live, id); live {
			heard++
		}
	}
	return 2*len(c.Live) <= c.Listed && 2*heard <= len(keepers)
}
