package node

import (
	"context"
	"sync/atomic"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/gossip"
	"shoal/internal/router/serve"
	"shoal/internal/system/memory"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// roomInterval is how soon a leader acts on what gossip says of its voters' room.
const roomInterval = 250 * time.Millisecond

// room is what a leader knows of the nodes' memory and disks.
type room struct {
	node *Node
	// gossiped holds the nodes that lack anything, or have replicas.
	gossiped atomic.Pointer[map[topology.NodeID]serve.Shortage]
}

func (n *Node) ownShortage() serve.Shortage {
	full := n.config.reserve.Full()
	return serve.Shortage{Memory: n.config.memory.Pressure() == memory.Full, Disk: full, Reserve: full && n.lendable() == 0}
}

// lendable is what a full disk can lend, once the rows that are only in memory have been saved.
func (n *Node) lendable() int64 { return max(n.config.reserve.Lendable()-n.store.OwedBytes(), 0) }

func (n *Node) newRoom() *room {
	r := &room{node: n}
	r.gossiped.Store(new(map[topology.NodeID]serve.Shortage))
	return r
}

func (r *room) of(id topology.NodeID) serve.Shortage {
	lacks := (*r.gossiped.Load())[id]
	if !lacks.Down && lacks.Lendable == 0 {
		// Gossip has said nothing of this voter's replicas, as just after a start. Its disk is taken to be like this node's, which has the same data.
		own := r.node.ownShortage()
		lacks.Disk, lacks.Reserve = lacks.Disk || own.Disk, lacks.Reserve || own.Reserve
		lacks.Lendable = max(r.node.lendable(), backend.LeastLentBytes)
	}
	if told := lacks; id == r.node.ID() {
		lacks = r.node.ownShortage()
		lacks.Spare, lacks.Sensors, lacks.Lendable = told.Spare, told.Sensors, told.Lendable
	}
	return lacks
}

func (r *room) run(ctx context.Context) {
	for pause := roomInterval; wait.Tick(ctx, pause); {
		// A node with no replicas proposes nothing, and thousands of them may share a machine.
		pause = upkeepInterval
		if r.node.balancer.Load().Replicas == 0 {
			continue
		}
		pause = gossip.ListPause(len(r.node.meta.View().Nodes), roomInterval)
		others := map[topology.NodeID]serve.Shortage{}
		for _, member := range r.node.gossip.Members() {
			lacks := serve.Shortage{Down: true}
			if member.State == backend.NodeLive || member.State == backend.NodeDraining {
				lacks = serve.Shortage{Memory: member.MemoryFull, Disk: member.DiskFull, Reserve: member.Room.IsSpent()}
				if member.MemoryFull {
					lacks.Sensors = member.Room.Sensors
				}
				if member.Replicas > 0 && !member.DiskFull {
					lacks.Spare = member.Room
				}
				if member.Replicas > 0 && (member.Room.Measured || member.DiskFull) {
					lacks.Lendable = member.LendableBytes()
				}
			}
			if lacks != (serve.Shortage{}) {
				others[member.ID] = lacks
			}
		}
		r.gossiped.Store(&others)
	}
}
