package replica

import (
	"slices"

	"shoal/internal/contract/statemachine"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// FirstLeftoverID is above the id of every range. A leftover draws its own, which only the store and a recovery see.
const FirstLeftoverID topology.RangeID = 1 << 63

// leftovers holds what is left of replicas that missed a split, and that one of its pieces has replaced or removed.
// The rest of their keys may have no other copy, so each stays until a newer replica of it answers. A leftover
// has no Raft group, answers nobody and holds up nothing. Only Recover, with Pieces, makes use of it.
//
// Leftovers overlap neither each other nor any replica's data.
type leftovers struct {
	host *Host
	// held is replaced, never changed in place.
	held []*replica
}

func (r *replica) isLeftover() bool { return r.id >= FirstLeftoverID }

// add takes a replica that has a leftover's id, and is in no other list.
func (rs *leftovers) add(r *replica) {
	if r.damage != nil {
		r.data.Drop(rs.host.whenStored(func() {}))
		return
	}
	r.condition, r.log = broken, &rangeLog{id: r.id}
	r.log.restartAt(r.state.index, r.state.term)
	rs.held = append(slices.Clip(rs.held), r)
}

func (rs *leftovers) remove(r *replica) {
	rs.held = slices.DeleteFunc(slices.Clone(rs.held), func(other *replica) bool { return other == r })
}

func (rs *leftovers) find(id topology.RangeID) *replica {
	if i := slices.IndexFunc(rs.held, func(r *replica) bool { return r.id == id }); i >= 0 {
		return rs.held[i]
	}
	return nil
}

// keepRest is keepOutside for a replica that gives way to a newer state.
func (rs *leftovers) keepRest(r *replica, newer *state, saved func()) {
	if r.leavesLeftover(newer.desc.Span) {
		r.applyWritesBefore(newer.lineage)
	}
	rs.keepOutside(r, newer.desc.Span, saved)
}

func (r *replica) leavesLeftover(span keys.Span) bool {
	return !span.Covers(r.state.desc.Span) && r.damage == nil && !r.diverged
}

// applyWritesBefore gives a stopped replica's data the committed writes that its log goes on with. An entry is
// committed if the leader that made it went on to commit a split. If the log ends before a postponement of it, its
// stamp is too low, which only a recovery sees.
func (r *replica) applyWritesBefore(splits lineage) {
	s, l := &r.state, r.log
	committed := l.commit
	for _, split := range splits {
		if index := min(split.index, l.lastIndex()); split.parent == r.id && l.matches(index, split.term) {
			committed = max(committed, index)
		}
	}
	for !s.mergeLocked && s.index < min(committed, l.lastIndex()) && l.matches(s.index, s.term) {
		entry := l.entryAt(s.index + 1)
		if kindOf(entry).isChange() {
			return
		}
		writes, after := r.readWrites(s.index+1, min(committed, l.lastIndex())), stamps{s.closed, s.last}
		after.give(&writes)
		writes.applyTo(r.data)
		s.closed, s.last, s.uncertain = after.closed, after.last, s.uncertain.with(writes.uncertain)
		s.index, s.term = entry.GetIndex(), entry.GetTerm()
	}
}

// keepOutside makes leftovers of a stopped replica's keys outside a span that overlaps it, and leaves it the data of the others,
// which the caller must drop or replace. Those are saved as a leftover too, so that a crash leaves no replica with a part of its keys.
func (rs *leftovers) keepOutside(r *replica, span keys.Span, saved func()) {
	h, own := rs.host, r.state.desc.Span
	if !r.leavesLeftover(span) {
		saved()
		return
	}
	inside := own.Intersect(span)
	var states []state
	var parts []statemachine.Part
	for _, part := range []keys.Span{{Start: own.Start, End: inside.Start}, inside, {Start: inside.End, End: own.End}} {
		if s, desc := r.state, *r.state.desc; !part.Empty() {
			desc.ID, desc.Span, desc.ManualStart = FirstLeftoverID|topology.RangeID(h.random.Uint64()), part, false
			s.desc = &desc
			states, parts = append(states, s), append(parts, s.part())
		}
	}
	for i, data := range r.data.Split(parts, h.whenStored(saved)) {
		if parts[i].Span == inside {
			r.data = data
		} else {
			rs.add(h.newReplica(states[i], data))
		}
	}
}

// release deletes what leftovers hold of the keys of a replica that is known to exist, unless they are newer.
func (rs *leftovers) release(desc *topology.Range) {
	for _, r := range rs.held {
		if overtaker(r.state.desc, []*topology.Range{desc}) != nil {
			rs.delete(r, desc.Span)
		}
	}
}

// clear makes room for a snapshot.
func (rs *leftovers) clear(span keys.Span) {
	for _, r := range rs.held {
		if r.state.desc.Span.Overlaps(span) {
			rs.delete(r, span)
		}
	}
}

func (rs *leftovers) delete(r *replica, span keys.Span) {
	rs.remove(r)
	rs.keepOutside(r, span, func() {})
	r.data.Drop(rs.host.whenStored(func() {}))
}

// observe asks the members of a range for news, if it has newer keys than a leftover.
func (rs *leftovers) observe(desc *topology.Range) {
	for _, r := range rs.held {
		if own := r.state.desc; overtaker(own, []*topology.Range{desc}) != nil {
			for _, m := range desc.Replicas {
				rs.host.frames.send(m.Node, message{kind: kindProbe, rangeID: desc.ID, number: own.Generation, payload: []byte(max(own.Span.Start, desc.Span.Start))})
			}
		}
	}
}
