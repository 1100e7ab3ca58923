package gossip

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"shoal/internal/topology"
)

// directLimit is the size up to which a node can afford a connection to every other.
const directLimit = 128

// overlay holds every node's ring neighbours, and finds paths through them.
type overlay struct {
	// links and toward are indexed by node id. toward and queue are a search's memory.
	links         [][2 * rings]topology.NodeID
	toward, queue []topology.NodeID
}

// newOverlay needs the nodes in ascending order.
func newOverlay(nodes []topology.NodeID) *overlay {
	size := nodes[len(nodes)-1] + 1
	o := &overlay{links: make([][2 * rings]topology.NodeID, size), toward: make([]topology.NodeID, size)}
	nodes = slices.Clone(nodes)
	places := make([]uint64, size)
	for ring := range uint32(rings) {
		for _, id := range nodes {
			places[id] = id.Hash(ring)
		}
		slices.SortFunc(nodes, func(a, b topology.NodeID) int { return cmp.Compare(places[a], places[b]) })
		for i, id := range nodes {
			next := nodes[(i+1)%len(nodes)]
			o.links[id][2*ring], o.links[next][2*ring+1] = next, id
		}
	}
	return o
}

// path returns the shortest path that begins with a link drawn at random, so that a
// second try avoids a node that has just failed. Both must be among the nodes.
func (o *overlay) path(from, to topology.NodeID) []topology.NodeID {
	if slices.Contains(o.links[from][:], to) {
		return []topology.NodeID{from, to}
	}
	first := o.links[from][rand.IntN(2*rings)]
	clear(o.toward)
	o.toward[to], o.toward[from], o.queue = to, first, append(o.queue[:0], to)
	// A ring less one node is still connected, so the search reaches first.
	for i := 0; o.toward[first] == 0; i++ {
		for _, next := range o.links[o.queue[i]] {
			if o.toward[next] == 0 {
				o.toward[next], o.queue = o.queue[i], append(o.queue, next)
			}
		}
	}
	path := []topology.NodeID{from}
	for at := from; at != to; {
		at = o.toward[at]
		path = append(path, at)
	}
	return path
}

// route returns a path to a node, or nil if a message should go straight there. A node
// that is down is reached through those who would be its neighbours, so that few dial it.
func (t *table) route(to topology.NodeID) []topology.NodeID {
	if len(t.members) <= directLimit || !t.isMember(t.self) {
		return nil
	}
	if t.overlay == nil {
		t.overlay = newOverlay(t.members)
	}
	if t.isMember(to) {
		if path := t.overlay.path(t.self, to); len(path) > 2 {
			return path
		}
		return nil
	}
	near := ringNeighbours(to, t.members)
	if slices.Contains(near, t.self) {
		return nil
	}
	return append(t.overlay.path(t.self, near[rand.IntN(len(near))]), to)
}

func (t *table) isMember(id topology.NodeID) bool {
	_, found := slices.BinarySearch(t.members, id)
	return found
}
