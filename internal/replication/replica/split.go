package replica

import (
	"slices"

	"shoal/internal/contract/statemachine"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Split divides a range several ways in one step. The leftmost piece keeps the
// range's id. All pieces have the range's members, and inherit its moves.
type Split struct {
	// Generation, unless it is 0, is what the range's must be.
	Generation uint64
	// Cuts are in key order, and strictly inside the span.
	Cuts []Cut
	// Manual sets ManualStart on the new ranges.
	Manual bool
}

// Cut starts a new range, under an id that has never been used.
type Cut struct {
	Key keys.Key
	ID  topology.RangeID
}

func (c Split) plan(h *Host, r *replica) (plan, *Refusal) {
	desc := r.state.desc
	if c.Generation != 0 && c.Generation != desc.Generation {
		return plan{}, r.refuse(Stale)
	}
	if len(c.Cuts) == 0 {
		return plan{}, r.refusef(Invalid, "there is no cut")
	}
	previous := desc.Span.Start
	for i, cut := range c.Cuts {
		if cut.Key <= previous || cut.Key >= desc.Span.End {
			return plan{}, r.refusef(Invalid, "the cut at %s is out of order, or not inside the range", cut.Key)
		}
		if cut.ID <= topology.FirstDeviceRange || cut.ID == r.id || slices.ContainsFunc(c.Cuts[:i], func(o Cut) bool { return o.ID == cut.ID }) {
			return plan{}, r.refusef(Invalid, "range id %d is in use", cut.ID)
		}
		previous = cut.Key
	}
	if h.disk.stalled() {
		// The pieces' readers would wait for its votes.
		return plan{}, r.refusef(Busy, "its leader's disk has stalled")
	}
	split := &command{kind: commandSplit, generation: desc.Generation, cuts: c.Cuts, manual: c.Manual}
	return plan{command: split}, r.refuseWhileChanging()
}

// pieces returns the states after a split. Each inherits closed, last, oldest, uncertain and the leaps of ranges that were merged away.
func (s *state) pieces(c *command) []state {
	pieces := slices.Repeat([]state{*s}, len(c.cuts)+1)
	descent := s.lineage.with(splitEntry{s.desc.ID, s.index, s.term})
	for i := range pieces {
		piece := &pieces[i]
		piece.lineage = descent
		desc := piece.nextGeneration()
		if i < len(c.cuts) {
			desc.Span.End = c.cuts[i].Key
		}
		if i > 0 {
			desc.ID, desc.Span.Start, desc.ManualStart = c.cuts[i-1].ID, c.cuts[i-1].Key, c.manual
			piece.index, piece.term, piece.opened = initialIndex, initialTerm, 0
			// The range tells of its own leaps itself, unless a recovery has given them up.
			piece.leaps = s.leaps.without(s.desc.ID)
		}
	}
	return pieces
}

// applySplit starts the new ranges without waiting for the store. If the node
// crashes first, their logs wait until the split is replayed, and keep their votes.
func (r *replica) applySplit(c *command) {
	h := r.host
	pieces := r.state.pieces(c)
	parts := make([]statemachine.Part, len(pieces))
	for i := range pieces {
		parts[i] = pieces[i].part()
	}
	var children []*replica
	h.locals.republish(func() {
		r.unsavedSplits++
		data := r.data.Split(parts, h.whenStored(func() {
			r.unsavedSplits--
			r.continueDiscard()
		}))
		r.state, r.data = pieces[0], data[0]
		r.reviewHistory()
		for i := 1; i < len(pieces); i++ {
			child := h.newReplica(pieces[i], data[i])
			child.readers.aheadUntil, child.readers.demand.Stamp = r.readers.aheadUntil, r.readers.demand.Stamp
			child.readers.control = r.readers.control.forPiece()
			child.activeUntil, child.fedUntil = r.activeUntil, r.fedUntil
			h.add(child)
			child.launch()
			children = append(children, child)
		}
	}, r)
	if r.leading != nil {
		for _, child := range children {
			if child.usable() {
				child.election.campaign()
			}
		}
	}
}
