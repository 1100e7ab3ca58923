package follow

import (
	"maps"
	"slices"
	"time"

	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

const (
	// keepWarm is how long the links of the tree may be idle.
	keepWarm = 20 * time.Second
	// inviteInterval is the least time between a node's invitations for one range.
	inviteInterval = 150 * time.Millisecond
)

// Place is a node's place in the standing tree, down which a large cluster copies every hot range. Its links
// are always open, so copies spread with no dialling and no search. The zero Place is in no tree.
type Place struct {
	// Feeders are subscribed to, best first, before any voter. They follow a range for this node's sake.
	Feeders []topology.NodeID
	// Roots are the nodes that this one invites when one of its replicas is crowded.
	Roots []topology.NodeID
	// KeepAbove is the reads a second for which the node keeps a copy that it was invited to. At that
	// rate on all nodes, the range's voters are far from crowded.
	KeepAbove float64
}

// UsePlace is called every second or two, and keeps the links to the place's nodes open.
func (h *Host) UsePlace(place Place) {
	h.post(func() {
		old := h.place
		h.place = place
		if slices.Equal(place.Feeders, old.Feeders) && slices.Equal(place.Roots, old.Roots) && h.now-h.warmedAt < keepWarm {
			return
		}
		h.warmedAt = h.now
		if len(old.Feeders) > 0 {
			h.send(old.Feeders[0], message{kind: kindWarm})
		}
		for i, node := range slices.Concat(place.Feeders, place.Roots) {
			h.send(node, message{kind: kindWarm, flag: i == 0 && len(place.Feeders) > 0})
			h.sendBulk(node, message{kind: kindLeave})
		}
	})
}

func (h *Host) handleWarm(m *message) {
	maps.DeleteFunc(h.below, func(node topology.NodeID, heardAt time.Duration) bool {
		return node == m.from || h.now-heardAt > 2*keepWarm
	})
	if m.flag {
		h.below[m.from] = h.now
	}
}

// Crowded says that so many reads of a range reach this node that the whole tree should follow it. Waiting for
// each hub to find that out alone would take until the voters have no time left to make a snapshot.
func (h *Host) Crowded(id topology.RangeID) {
	local := h.config.Replicas.LookupID(id)
	if local == nil {
		return
	}
	h.post(func() {
		// A larger range is about to have its hot line cut out.
		bytes, _ := h.config.Store.Size(local.Data)
		sources := votersExcept(local.Range, local.Leader())
		if bytes > 2*lineBytes || len(sources) == 0 {
			return
		}
		for i, root := range h.place.Roots {
			h.send(root, message{kind: kindInvite, rangeID: id, node: sources[i%len(sources)], payload: local.Range.Append(nil)})
		}
	})
}

// handleInvite subscribes, and passes the invitation on at once. So every level is waiting when the snapshot comes.
func (h *Host) handleInvite(m *message) {
	in := wire.NewReader(m.payload)
	described := topology.ReadRange(&in)
	if in.Err() != nil {
		return
	}
	h.follow(described, wish{invited: true, source: m.node})
	f := h.feed(m.rangeID)
	if f == nil && h.config.Replicas.LookupID(m.rangeID) != nil {
		f = h.addReplicaFeed(m.rangeID)
	}
	if f == nil || f.invitedAt != 0 && h.now-f.invitedAt < inviteInterval {
		return
	}
	f.invitedAt = h.now
	for _, node := range slices.Sorted(maps.Keys(h.below)) {
		h.send(node, message{kind: kindInvite, rangeID: f.id, payload: m.payload})
	}
}
