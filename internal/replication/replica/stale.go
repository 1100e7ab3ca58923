package replica

import (
	"slices"
	"time"

	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	// auditInterval is how long a follower may hear nothing before it asks whether
	// it still belongs to its range.
	auditInterval = 30 * time.Second
	mergeGrace    = 2 * time.Second
)

// Observe takes a description that some range once had, such as the directory's. If it shows that a local replica
// was removed or merged away, its members are asked, and the replica is deleted once one of them confirms that. Until then
// it may be the last copy. Observe is needed only when none of the replica's old peers can say so.
func (h *Host) Observe(desc *topology.Range) {
	h.post(func() {
		h.leftovers.observe(desc)
		for _, r := range h.ordered {
			if r.endedBy(desc) {
				for _, m := range desc.Replicas {
					h.frames.send(m.Node, r.probeMessage())
				}
			}
		}
	})
}

// endedBy reports whether a description proves that r was removed or merged away.
func (r *replica) endedBy(desc *topology.Range) bool {
	if r.condition != running && r.condition != broken || desc.Generation <= r.state.desc.Generation || r.keptFrom(desc) {
		return false
	}
	if r.id != desc.ID {
		return r.mergedInto(desc) && !r.awaitedByLeft(desc)
	}
	m, listed := desc.ReplicaOn(r.host.node)
	return !listed || m.ID != r.self
}

// end keeps the keys that the newer description leaves out, and saves them before the tombstone.
func (r *replica) end(newer *state) {
	desc := newer.desc
	r.unsavedSplits++
	saved := func() {
		r.unsavedSplits--
		r.continueDiscard()
	}
	if r.id == desc.ID {
		r.retire(desc)
	} else {
		r.discard(mergedAway)
	}
	if r.condition == dropping {
		r.host.leftovers.keepRest(r, newer, saved)
	} else {
		saved()
	}
}

// mergedInto reports whether another range, described later, covers the start
// key. A range keeps that key for as long as it exists.
func (r *replica) mergedInto(desc *topology.Range) bool {
	own := r.state.desc
	return desc.ID != r.id && desc.Generation > own.Generation && !own.Span.Empty() && desc.Span.Contains(own.Span.Start)
}

// awaitedByLeft reports whether the local left neighbour may have yet to apply the
// merge that took r, and so needs its data. If the newer range starts where r does,
// there has been a split since, and the neighbour may be past both. Then it is
// given mergeGrace, unless it holds a split: it may be of the majority for that one.
func (r *replica) awaitedByLeft(newer *topology.Range) bool {
	h := r.host
	start := r.state.desc.Span.Start
	if r.mergedAwayAt == 0 {
		r.mergedAwayAt = h.now
	}
	return slices.ContainsFunc(h.ordered, func(left *replica) bool {
		desc := left.state.desc
		return left.condition == running && !desc.Span.Empty() && desc.Span.End == start && desc.Generation < newer.Generation &&
			(newer.Span.Start < start || h.now < r.mergedAwayAt+mergeGrace || left.holdsSplit(left.log.lastIndex()))
	})
}

// retire ends a replica that a newer description does not list.
func (r *replica) retire(desc *topology.Range) {
	for _, c := range r.changes {
		c.follow(desc)
	}
	if _, replaced := desc.ReplicaOn(r.host.node); !replaced {
		r.discard(r.self)
	} else if r.condition == running {
		// The snapshot for its successor keeps the history that is here already.
		r.breakDown("the range has given this node a new replica")
	}
}

// discard deletes a replica. Its tombstone is durable before its data goes, so
// that an old snapshot cannot bring it back without its votes.
func (r *replica) discard(upTo topology.ReplicaID) {
	r.halt(dropping, "its replica on this node was removed")
	r.discardUpTo = upTo
	r.continueDiscard()
}

// continueDiscard waits for the replica's splits to be saved. Until then, what a
// restart would delete for the tombstone includes the other pieces.
func (r *replica) continueDiscard() {
	if r.condition == dropping && r.unsavedSplits == 0 {
		r.host.disk.recordTombstone(r.id, r.discardUpTo)
		r.host.disk.afterSync(func() { r.dropData() })
	}
}

func (r *replica) dropData() {
	r.host.remove(r)
	r.data.Drop(r.host.whenStored(func() {}))
}

func (r *replica) probeAll() {
	r.election.probedAt = r.host.now
	for _, m := range r.state.members {
		if m.Node != r.host.node {
			r.probe(m.Node)
		}
	}
}

func (r *replica) probe(node topology.NodeID) {
	r.election.probedAt = r.host.now
	if !r.usable() {
		// The leader of an idle range would not find out by itself.
		r.tell(node, r.lack(message{}))
	}
	question := r.probeMessage()
	question.flag = node == r.leader
	r.tell(node, question)
}

func (r *replica) probeMessage() message {
	desc := r.state.desc
	return message{kind: kindProbe, rangeID: r.id, from: r.self, number: desc.Generation, payload: []byte(desc.Span.Start)}
}

func (h *Host) handleProbe(m *message) {
	holder := h.replicas[m.rangeID]
	if local := h.Lookup(keys.Key(m.payload)); holder == nil && local != nil && m.rangeID != topology.MetaRange {
		holder = h.replicas[local.Range.ID]
	}
	if holder != nil && holder.condition == running && holder.state.desc.Generation > m.number {
		holder.sendNews(m.node)
	}
	switch r := h.addressee(m); {
	case r == nil:
	case r.leading != nil:
		r.heartbeat()
	case m.flag:
		h.frames.send(m.node, m.reply(kindNotLeader))
	}
}

func (r *replica) sendNews(node topology.NodeID) {
	if !r.diverged {
		r.host.frames.send(node, message{kind: kindNews, rangeID: r.id, payload: r.state.encode()})
	}
}

func (h *Host) handleNews(m *message) {
	news, err := decodeState(m.payload)
	if err != nil {
		return
	}
	h.learnLeaps(&news, m.node)
	h.learnSplits(news.lineage)
	h.leftovers.release(news.desc)
	for _, r := range h.ordered {
		// One that has a split to apply first will ask again.
		if r.endedBy(news.desc) && !r.holdsSplit(r.log.commit) && !r.mayBeChosen(&news) {
			r.end(&news)
		}
	}
	if r := h.replicas[m.rangeID]; r != nil {
		r.learnRejoinMembers(&news)
		r.hearOfCommit(news.index, news.term)
	}
}

// hearOfCommit is learnCommit for a replica that no leader will tell. It may hold a change of
// members without knowing that it is the one to campaign. Or it leads, and commits nothing
// until a peer has pulled history that it can serve only after that entry.
func (r *replica) hearOfCommit(index, term uint64) {
	if r.leader == 0 || r.leading != nil {
		r.learnCommit(index, term)
	}
}
