// Package gossip tells every node which nodes are up, and how loaded they are.
//
// Each node beats to a few fixed neighbours, and passes on changes of liveness and a
// bounded number of other nodes' loads, so its cost does not grow with the cluster. In a small
// cluster everyone is a neighbour. What gossip says is only advice, for placement and
// for operators: no answer depends on it, and failover has its own quicker detector.
//
// Any goroutine may call a Gossip.
package gossip

import (
	"context"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/meta"
	"shoal/internal/network/transport"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// DefaultDeadAfter outlasts a restart, so that one moves no data.
const DefaultDeadAfter = 20 * time.Second

// Unheard is the LoadAge of a node from which no load has arrived.
const Unheard = time.Duration(1<<63 - 1)

// Member is what is known of a node.
type Member struct {
	backend.NodeStatus
	// LoadAge is how long ago the node reported its load, or Unheard.
	LoadAge time.Duration
	// DownFor is how long the node has been suspect, or 0. It starts anew when many that fell silent with it begin to return.
	DownFor time.Duration
}

// Config is what a Gossip needs.
type Config struct {
	Transport *transport.Transport
	// Meta says who the members are, and is told when a peer's View is newer.
	Meta *meta.Client
	// DeadAfter is how long a node is suspect before it counts as dead.
	DeadAfter time.Duration
}

// Gossip is one node's part.
type Gossip struct {
	config  Config
	started time.Time

	mu    sync.Mutex
	table table
}

// New returns a Gossip that listens, and that speaks once it is Run.
func New(config Config) *Gossip {
	g := &Gossip{config: config, started: time.Now(), table: newTable(config.Transport.Self())}
	config.Transport.Handle(transport.GossipKinds, g.receive)
	return g
}

func (g *Gossip) now() time.Duration { return time.Since(g.started) }

func (g *Gossip) receive(m transport.Message) {
	g.mu.Lock()
	revision := g.table.receive(g.now(), m.From, m.Payload)
	g.mu.Unlock()
	g.config.Meta.Heard(m.From, revision)
}

// Run gossips until ctx ends. It calls load once a round for this node's own.
func (g *Gossip) Run(ctx context.Context, load func() backend.NodeLoad) {
	for {
		view, own := g.config.Meta.View(), load()
		g.mu.Lock()
		targets, message := g.table.round(g.now(), view, own)
		pause := g.table.interval
		g.mu.Unlock()
		for _, target := range targets {
			// A beat that is not sent is what the receiver looks for.
			_ = g.config.Transport.Send(target, transport.GossipKinds, message)
		}
		if !wait.Tick(ctx, pause) {
			return
		}
	}
}

// Members returns every node that has ever joined, in order of id.
func (g *Gossip) Members() []Member {
	view := g.config.Meta.View()
	members := make([]Member, len(view.Nodes))
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.now()
	for i, node := range view.Nodes {
		members[i] = g.memberLocked(now, view, node)
	}
	return members
}

// Live returns the nodes that are up and staying, in order of id. The list must not be changed.
func (g *Gossip) Live() []topology.NodeID {
	view := g.config.Meta.View()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.table.active(view)
}

// Hears reports whether any node has spoken to this one in the last few rounds.
func (g *Gossip) Hears() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.table.unanswered < min(g.table.rounds, missedBeats)
}

// WasCutOff reports whether this node has been so within some time, so that others may have gone on without it.
func (g *Gossip) WasCutOff(within time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.table.awayAt > max(0, g.now()-within)
}

// Slow returns the nodes that say so of themselves, in order of id. The list must not be changed.
func (g *Gossip) Slow() []topology.NodeID {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.table.slow
}

// ListPause returns how long a job that calls Members again and again should pause, which is usual
// in a small cluster. A large one has news only once in a round.
func ListPause(nodes int, usual time.Duration) time.Duration {
	const perNode = time.Millisecond
	return max(usual, min(time.Duration(nodes)*perNode, ringInterval).Truncate(usual))
}

// Load returns what a node last reported of itself.
func (g *Gossip) Load(id topology.NodeID) backend.NodeLoad {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.table.entry(id).load
}

func (g *Gossip) memberLocked(now time.Duration, view *meta.View, node meta.Node) Member {
	known := g.table.entry(node.ID)
	member := Member{NodeStatus: backend.NodeStatus{Node: node.Node, State: backend.NodeLive, Keeper: view.Keepers.Contains(node.ID), NodeLoad: known.load}}
	member.LoadAge = now - known.beatAt
	if view.Meta != nil {
		_, member.HoldsMeta = view.Meta.ReplicaOn(node.ID)
	}
	if known.load.Cores == 0 {
		member.LoadAge = Unheard
	}
	if known.down {
		member.Silent, member.DownFor = true, known.downFor(now)
	}
	switch {
	case node.State == meta.Removed:
		member.State = backend.NodeRemoved
	case node.Displaced || member.DownFor > g.config.DeadAfter:
		member.State = backend.NodeDead
	case node.State == meta.Draining:
		member.State = backend.NodeDraining
	case known.down:
		member.State = backend.NodeSuspect
	}
	return member
}
