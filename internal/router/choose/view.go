package choose

import (
	"sync/atomic"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/router/directory"
	"shoal/internal/router/peers"
	"shoal/internal/router/protocol"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Config is what a View looks at. None of it may block.
type Config struct {
	Node      topology.NodeID
	Peers     *peers.Table
	Directory *directory.Directory
	Copies    Copies
	// Backlog is how long a cheap read would wait on this node.
	Backlog func() time.Duration
	Random  func() uint64
	// Near, if set, reports whether a node is in this one's zone.
	Near func(topology.NodeID) bool
	// OwnReplicas, if set, reports whether the node alone must serve its reads of the ranges in which it votes.
	OwnReplicas func() bool
	// FanOut is the most nodes that a read asks directly.
	FanOut int
}

// Copies finds the replicas and read replicas of this node, as replica.Host does.
type Copies interface {
	Lookup(key keys.Key) *replica.Local
	Overlapping(span keys.Span, dst []*replica.Local) []*replica.Local
}

// View is what one node knows of the cluster.
type View struct {
	Config
	// Large says that the cluster is large enough to have servers, even if this node uses none.
	Large atomic.Bool
	// OutageAt is when any range was last found to lack a majority.
	OutageAt atomic.Int64
	// MetaFailingSince is when the first of the refreshes began that have found no meta range, or 0.
	MetaFailingSince atomic.Int64
	// Own counts the node's own reads and writes, of which Forwarded went to a server. Routed counts
	// those that it took to replicas, for itself or for others.
	Own, Forwarded, Routed atomic.Uint64

	direct, pinned direct
	// servers is never nil, though its routes may be empty.
	servers atomic.Pointer[servers]
	ranges  [1024]RangeNote
	work    [512]UsualWork
}

// New returns the View of a node that takes its requests to the replicas itself.
func New(config Config) *View {
	v := &View{Config: config}
	v.direct, v.pinned = direct{View: v}, direct{View: v, pinned: true}
	v.servers.Store(&servers{View: v})
	return v
}

// UseRoutes replaces the node's routes. It returns the servers whose links should be open.
func (v *View) UseRoutes(routes Routes) (links []topology.NodeID) {
	v.Peers.Budget.Frugal.Store(routes.Servers != nil)
	v.Peers.Budget.Crowd.Store(int64(routes.AllServers))
	v.servers.Store(&servers{v, routes})
	used := routes.Servers
	if used == nil {
		used = routes.Holders
	}
	for _, order := range used {
		for i, up := 0, 0; up < usualServers && i < len(order); i++ {
			if links = append(links, order[i]); !v.Peers.Of(order[i]).Suspected {
				up++
			}
		}
	}
	return links
}

// Forwards reports whether the node hands its requests to servers.
func (v *View) Forwards() bool { return v.servers.Load().routes.Servers != nil }

// ForWrite returns the Chooser of one write, and counts it.
func (v *View) ForWrite(forwarded bool) Chooser {
	if servers := v.take(forwarded, true); servers != nil {
		return servers
	}
	return &v.direct
}

// ForRead returns the Chooser of one read, and counts it.
func (v *View) ForRead(forwarded bool) Chooser {
	pinned := !forwarded && v.OwnReplicas != nil && v.OwnReplicas()
	if servers := v.take(forwarded, !pinned); servers != nil {
		return servers
	}
	if pinned {
		return &v.pinned
	}
	return &v.direct
}

// take counts a request, and returns its servers or nil. Another node's request never has any, so none makes a loop.
func (v *View) take(forwarded, mayLeave bool) *servers {
	if !forwarded {
		v.Own.Add(1)
		if servers := v.servers.Load(); servers.routes.Servers != nil && mayLeave {
			v.Forwarded.Add(1)
			return servers
		}
	}
	v.Routed.Add(1)
	return nil
}

// Locate returns the leading part of span that seems to lie in one range, and that range. For keys that the directory
// lacks it returns a neighbouring range, whose nodes may know more, or else an Entry with no Range.
func (v *View) Locate(r *Request, span keys.Span) (protocol.Piece, directory.Entry) {
	entry := v.Directory.Nearest(span.Start)
	if entry.Span.Contains(span.Start) {
		return protocol.Piece{Span: span.Intersect(entry.Span), Generation: entry.Range.Generation}, entry
	}
	if entry.Span.Start > span.Start {
		span.End = min(span.End, entry.Span.Start)
	}
	// A node with servers learns from them, so that the meta range is asked by few.
	if !v.Forwards() {
		r.add(Errand{Kind: Refresh, Span: span})
	}
	return protocol.Piece{Span: span}, entry
}

func (v *View) probe(r *Request, node topology.NodeID, about keys.Span) {
	if v.Peers.TakeProbe(node, r.Now) {
		r.add(Errand{Kind: Probe, Node: node, Span: about})
	}
}

// isDown reports whether a node, of which so much has been seen, is taken to be. It is then probed, and cleared as soon as it answers.
func (v *View) isDown(r *Request, node topology.NodeID, seen *peers.Peer, wary bool) bool {
	down := node != v.Node && seen.Down(r.Now, wary)
	if down && seen.ProbeDue(r.Now) {
		v.probe(r, node, keys.Span{})
	}
	return down
}

// mayAsk reports whether a node is still worth asking for a key.
func (v *View) mayAsk(r *Request, node topology.NodeID, key keys.Key, wary bool) bool {
	return !r.Tried.has(node, key) && (node == v.Node || !v.isDown(r, node, new(v.Peers.Of(node)), wary))
}

// mayRead is mayAsk for the keys that were cut last.
func (v *View) mayRead(r *Read, node topology.NodeID) bool {
	return v.mayAsk(r.Request, node, r.key(), false)
}

func (r *Read) key() keys.Key { return r.Plan.Next.Pieces[0].Span.Start }

// farCost is what a far node adds to the cost of a request that is not timed. Such a request is
// too costly a way to learn whether the node has recovered, so a probe does that.
func (v *View) farCost(r *Request, node topology.NodeID) time.Duration {
	if node == v.Node {
		return 0
	}
	seen := v.Peers.Of(node)
	if seen.FarCost() > 0 && seen.ProbeDue(r.Now) {
		v.probe(r, node, keys.Span{})
	}
	return seen.FarCost()
}
