package replica

import (
	"time"

	"shoal/internal/keys"
	"shoal/internal/topology"
	"shoal/internal/wire"
)

// auditInterval is how long a follower may hear nothing before it asks whether
// it still belongs to its range.
const auditInterval = 30 * time.Second

// Observe takes a description that some range once had, such as the directory's.
// If it proves that a local replica was removed or merged away, that replica is
// deleted. It is needed only when none of the replica's old peers can say so.
func (h *Host) Observe(desc *topology.Range) { h.post(func() { h.observe(desc) }) }

func (h *Host) observe(desc *topology.Range) {
	for _, r := range h.ordered {
		if r.condition != running && r.condition != broken || desc.Generation <= r.state.desc.Generation {
			continue
		}
		if r.id == desc.ID {
			if m, listed := desc.ReplicaOn(h.node); !listed || m.ID != r.self {
				h.retire(r, desc)
			}
		} else if r.mergedInto(desc) && !h.awaitedByLeft(r, desc) {
			h.discard(r, mergedAway)
		}
	}
}

// mergedInto reports whether another range, described later, covers the start
// key. A range keeps that key for as long as it exists.
func (r *replica) mergedInto(desc *topology.Range) bool {
	own := r.state.desc
	return desc.ID != r.id && desc.Generation > own.Generation && !own.Span.Empty() && desc.Span.Contains(own.Span.Start)
}

// awaitedByLeft reports whether the local left neighbour has yet to apply the
// merge that took r, and so needs its data.
func (h *Host) awaitedByLeft(r *replica, newer *topology.Range) bool {
	for _, left := range h.ordered {
		if left != r && left.state.desc.Span.End == r.state.desc.Span.Start && h.usable(left) &&
			(left.state.merge.right.id == r.id || left.id == newer.ID && left.state.desc.Generation < newer.Generation) {
			return true
		}
	}
	return false
}

// retire ends a replica that a newer description does not list.
func (h *Host) retire(r *replica, desc *topology.Range) {
	for _, c := range r.changes {
		c.follow(desc)
	}
	if _, replaced := desc.ReplicaOn(h.node); !replaced {
		h.discard(r, r.self)
	} else if r.condition == running {
		// The snapshot for its successor keeps the history that is here already.
		h.breakReplica(r, "the range has given this node a new replica")
	}
}

// discard deletes a replica. Its tombstone is durable before its data goes, so
// that an old snapshot cannot bring it back without its votes.
func (h *Host) discard(r *replica, upTo topology.ReplicaID) {
	h.halt(r, dropping, "its replica on this node was removed")
	h.recordTombstone(r.id, upTo)
	h.afterSync(func() { h.dropData(r) })
}

func (h *Host) dropData(r *replica) {
	h.remove(r)
	r.data.Drop(h.whenStored(func() {}))
}

func (h *Host) probeAll(r *replica) {
	r.probedAt = h.now
	for _, m := range r.state.members {
		if m.Node != h.node {
			h.probe(r, m.Node)
		}
	}
}

func (h *Host) probe(r *replica, node topology.NodeID) {
	r.probedAt = h.now
	desc := r.state.desc
	if !h.usable(r) {
		// The leader of an idle range would not find out by itself.
		h.tell(r, node, message{kind: kindLost})
	}
	h.tell(r, node, message{kind: kindProbe, number: desc.Generation, flag: node == r.leader, payload: []byte(desc.Span.Start)})
}

func (h *Host) handleProbe(m *message) {
	holder := h.replicas[m.rangeID]
	if local := h.Lookup(keys.Key(m.payload)); holder == nil && local != nil && m.rangeID != topology.MetaRange {
		holder = h.replicas[local.Range.ID]
	}
	if holder != nil && holder.condition == running && holder.state.desc.Generation > m.number {
		h.sendNews(holder, m.node)
	}
	switch r := h.addressee(m); {
	case r == nil:
	case r.leading != nil:
		h.heartbeat(r)
	case m.flag:
		h.send(m.node, m.reply(kindNotLeader))
	}
}

func (h *Host) sendNews(r *replica, node topology.NodeID) {
	h.send(node, message{kind: kindNews, rangeID: r.id, index: r.state.index, term: r.state.term, payload: r.state.desc.Append(nil)})
}

func (h *Host) handleNews(m *message) {
	in := wire.NewReader(m.payload)
	desc := topology.ReadRange(&in)
	if in.Err() != nil {
		return
	}
	h.observe(desc)
	// With no leader to say so, a replica may hold a change of members without
	// knowing that it is committed, and so not know that it is the one to campaign.
	r := h.replicas[m.rangeID]
	if r == nil || !h.usable(r) || r.leader != 0 {
		return
	}
	if h.advance(r); h.usable(r) && m.index > r.log.commit && r.log.matches(m.index, m.term) {
		r.log.commit = m.index
		h.restartRaft(r)
	}
}
