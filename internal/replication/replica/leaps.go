package replica

import (
	"context"
	"slices"

	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// Two histories of a range can part only where its term leaps. The one with the higher term goes on. The replicas
// of the other stop, and nothing is deleted or replaced on the word of either about the other.

// leapFrom returns a term beyond any that a rollback can have undone. Those may have begun with a leap from the same
// term, so the time puts this one higher, and chance keeps the two apart even if the time is wrong.
func (h *Host) leapFrom(term uint64) uint64 {
	term += termLeap
	if h.config.Wall != nil {
		term = max(term, uint64(max(h.config.Wall().Unix(), 0))*termLeap)
	}
	return term + uint64(h.identity.run())%(termLeap/4)
}

// noteLeap is for the entry that is about to be applied. A replica that has another history may return long after
// that entry has left the log.
func (s *state) noteLeap(index, term uint64) {
	if term >= s.term+termLeap/2 {
		s.leaps = s.leaps.with(splitEntry{s.desc.ID, index, term})
	}
}

// descent names the committed entries that a state is known to follow from.
func (s *state) descent() lineage {
	return append(slices.Clip(s.lineage), splitEntry{s.desc.ID, s.index, s.term})
}

func (s *state) highestTerm() (term uint64) {
	for _, entry := range s.descent() {
		term = max(term, entry.term)
	}
	return term
}

// wentOnWithout reports whether one of the state's leaps has taken the place of a committed entry.
func (s *state) wentOnWithout(entry splitEntry) bool {
	return slices.ContainsFunc(s.leaps, func(leap splitEntry) bool {
		return leap.parent == entry.parent && leap.index <= entry.index && leap.term > entry.term
	})
}

// bypassed reports whether the state has applied another entry in the place of one of its range's leaps. It needs no log,
// but cannot tell once it may have forgotten that leap. A range forgets its leaps in order.
func (s *state) bypassed(leap splitEntry) bool {
	precedes := func(own splitEntry) bool { return own.parent == leap.parent && own.index <= leap.index }
	return leap.index <= s.index && (len(s.leaps) < maxLineage || slices.ContainsFunc(s.leaps, precedes)) && !slices.Contains(s.leaps, leap)
}

// followsLeap reports whether the state's range has leapt, or one from which it has keys.
func (s *state) followsLeap() bool { return len(s.leaps) > 0 || s.highestTerm() >= termLeap }

// splitWithout reports whether the state has keys of another from a range that leapt, and went on without one of
// the other's splits. A piece has none of its parent's leaps, so only the lineages show that.
func (s *state) splitWithout(other *state) bool {
	return s.desc.Span.Overlaps(other.desc.Span) && !recoveryBetween(s, other) && slices.ContainsFunc(other.lineage, s.lineage.leaptOver)
}

// recoveryBetween reports whether two states may differ because an operator has given up entries.
func recoveryBetween(a, b *state) bool {
	return MayBeRecoveredSince(a.desc, b.desc) || MayBeRecoveredSince(b.desc, a.desc)
}

// compareHistories reports whether a peer's state may be acted on. If it is of a lost history, the peer is told so.
// Otherwise the local replicas that it shows to be of one stop.
func (h *Host) compareHistories(other *state, on topology.NodeID) bool {
	if witness := h.witnessAgainst(other); witness != nil {
		witness.sendNews(on)
		return false
	}
	if !other.followsLeap() {
		return true
	}
	for _, leap := range other.leaps {
		if r := h.replicas[leap.parent]; r != nil && r.usable() && (r.contradicts(leap.index, leap.term) || r.state.bypassed(leap)) && !recoveryBetween(&r.state, other) {
			r.diverge(on)
		}
	}
	for _, r := range h.ordered {
		lost := func(split splitEntry) bool {
			// Generations show a recovery only between ranges that share keys.
			parent := h.replicas[split.parent]
			return other.wentOnWithout(split) && (parent != nil && parent.diverged || r.state.desc.Span.Overlaps(other.desc.Span))
		}
		if r.usable() && !recoveryBetween(&r.state, other) && (slices.ContainsFunc(r.state.lineage, lost) || other.splitWithout(&r.state)) {
			r.diverge(on)
		}
	}
	return true
}

// mayRival reports whether a description of any generation puts the replica's keys on other nodes.
func (r *replica) mayRival(desc *topology.Range) bool {
	_, listed := desc.ReplicaOn(r.host.node)
	return r.usable() && !listed && (r.id == desc.ID || r.state.desc.Span.Overlaps(desc.Span))
}

// witnessAgainst returns a local replica that has gone on without an entry from which a peer's state follows, or nil.
func (h *Host) witnessAgainst(other *state) *replica {
	for _, entry := range other.descent() {
		rival := func(r *replica) bool {
			return (r.id == other.desc.ID || r.state.desc.Span.Overlaps(other.desc.Span)) &&
				!slices.Contains(r.state.lineage, entry) && !recoveryBetween(&r.state, other)
		}
		for _, r := range h.ordered {
			if r.state.wentOnWithout(entry) && !recoveryBetween(&r.state, other) && !other.passed(&r.state) && slices.ContainsFunc(h.ordered, rival) {
				return r
			}
		}
	}
	for _, r := range h.ordered {
		if r.state.splitWithout(other) && !other.passed(&r.state) {
			return r
		}
	}
	return nil
}

// passed settles which of two states goes on when each has gone on without entries of the other.
func (s *state) passed(other *state) bool {
	return s.highestTerm() >= other.highestTerm() && slices.ContainsFunc(other.descent(), s.wentOnWithout)
}

// mayBeChosen reports whether a replica that a newer state would end must be kept. An operator who chooses the history of a
// diverged replica gives up other nodes, and may then need every replica here. A leap that this one has missed
// gives the others time to find that they have diverged.
func (r *replica) mayBeChosen(newer *state) bool {
	h := r.host
	if MayBeRecoveredSince(r.state.desc, newer.desc) {
		return false
	}
	known := r.state.highestTerm()
	// A range that has absorbed this one may have leapt long before, with this node in it.
	if absorber := h.replicas[newer.desc.ID]; absorber != nil {
		known = max(known, absorber.state.highestTerm())
	}
	if r.keptUntil == 0 && newer.highestTerm() >= known+termLeap/2 {
		r.keptUntil = h.now + rejoinWait
	}
	return h.now < r.keptUntil || slices.ContainsFunc(h.ordered, func(other *replica) bool { return other.diverged })
}

// Tenure is a term in which this node leads a range.
type Tenure struct {
	Term uint64
	// LeapTerm is the last term in which the range went on without voters that may hold other entries, or 0.
	// SinceLeap counts the entries since. Both go by what has been applied.
	LeapTerm, SinceLeap uint64
}

// Tenure fails with a *Refusal unless this node leads the range.
func (h *Host) Tenure(ctx context.Context, id topology.RangeID) (Tenure, error) {
	return wait.For(ctx, func(done func(Tenure, error)) {
		h.postAlways(func() {
			r := h.replicas[id]
			if r == nil || !r.usable() || r.leading == nil {
				// As a write would, this has a follower look for its leader.
				_, refusal := h.ledReplica(id)
				done(Tenure{}, refusal)
				return
			}
			tenure := Tenure{Term: r.leading.term}
			for _, leap := range r.state.leaps {
				if leap.parent == id {
					tenure.LeapTerm, tenure.SinceLeap = leap.term, r.state.index-leap.index
				}
			}
			done(tenure, nil)
		})
	})
}

// HasDiverged reports whether the local replica of a range has stopped with a history of its own.
func (h *Host) HasDiverged(ctx context.Context, id topology.RangeID) (bool, error) {
	return wait.For(ctx, func(done func(bool, error)) {
		h.postAlways(func() { done(h.replicas[id] != nil && h.replicas[id].diverged, nil) })
	})
}
