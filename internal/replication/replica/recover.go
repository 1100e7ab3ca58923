package replica

import (
	"cmp"
	"context"
	"slices"

	"shoal/internal/contract/statemachine"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// recoveryGap is how far a recovery skips ahead in generations, terms and replica ids, to
// pass any that the lost majority used without this replica knowing.
const recoveryGap = 1 << 10

// MayBeRecoveredSince reports whether a recovery may lie between two descriptions of some keys. A replica
// of the older may then hold writes that were lost, which fit nothing that came after.
func MayBeRecoveredSince(older, newer *topology.Range) bool {
	return newer.Generation >= older.Generation+recoveryGap
}

// MayBeRecoveredBetween is MayBeRecoveredSince for the terms of two entries of one range. Their indexes then say
// nothing of which came first. The older may be of a term that the survivor never reached.
func MayBeRecoveredBetween(olderTerm, newerTerm uint64) bool {
	return newerTerm >= olderTerm+recoveryGap/2
}

// UnlockMerge frees a merge-locked range whose left neighbour has forgotten their merge in a recovery. The
// caller must know that no replica can still commit that merge.
type UnlockMerge struct{ Generation uint64 }

func (c UnlockMerge) plan(_ *Host, r *replica) (plan, *Refusal) {
	if !r.state.mergeLocked || r.state.desc.Generation != c.Generation {
		return plan{}, nil
	}
	return plan{command: &command{kind: commandMergeUnlock, generation: c.Generation}}, nil
}

// Recover brings back a range whose majority is gone for good, by making this
// node's replica its only voter. It is for operators, and works on a replica that
// has no leader, or whose disk is out of date.
//
// The replica applies every write that it holds, and every change to the range up to
// the first that would end it, or merge it with a range that has gone on. Writes that only the
// lost replicas held are gone, and writes that were reported as unknown may appear.
//
// The range may so grow by those in RangeStatus.Absorbs, none of which must be recovered before it.
type Recover struct {
	// Known holds the newest descriptions of the range's keys, and of those that it may absorb.
	// Recovery is refused if they show that another range has taken over any key that it would revive.
	Known []*topology.Range
	// Pieces, if there are any, are the only keys to revive, in key order. They are for a replica that missed a
	// split, of which other pieces live on. Each becomes a new range, and the rest of the replica is deleted.
	// A Stale refusal then means that the replica has changed, and may be of use as it is now.
	Pieces []Piece
	// First, unless it is nil, is a command that is applied before any other, and saved with the recovery.
	First []byte
	// Answered is at or above every stamp at which the lost replicas have answered. The range refuses those that this one has not closed.
	Answered topology.Stamp
}

// Unapplied is what a replica's log holds beyond its state, and a recovery would apply.
type Unapplied struct {
	// Writes must not be changed.
	Writes [][]byte
	// Members lists the nodes of every change of members.
	Members []topology.NodeID
}

// Unapplied returns nothing for a replica that is not running.
func (h *Host) Unapplied(ctx context.Context, id topology.RangeID) (Unapplied, error) {
	return wait.For(ctx, func(done func(Unapplied, error)) {
		h.postAlways(func() {
			var found Unapplied
			if r := h.replicas[id]; r != nil && r.condition == running && !h.stopped {
				for _, c := range r.unapplied(commandWrites, r.log.lastIndex()) {
					for _, w := range c.writes {
						found.Writes = append(found.Writes, w.command)
					}
				}
				for _, c := range r.unapplied(commandMembers, r.log.lastIndex()) {
					for _, m := range c.members {
						found.Members = append(found.Members, m.Node)
					}
				}
			}
			done(found, nil)
		})
	})
}

// Piece is some keys of a replica, and a range id that has never been used.
type Piece struct {
	ID   topology.RangeID
	Span keys.Span
}

func (Recover) plan(_ *Host, r *replica) (plan, *Refusal) {
	return plan{}, r.refusef(Invalid, "it has a leader")
}

func (r *replica) recover(c Recover, done func(error)) {
	h := r.host
	if r.condition != running || !h.identity.verified {
		done(r.refusef(NoReplica, "its replica here is damaged, or not ready"))
		return
	}
	if r.usable() && r.complete && r.leader != 0 && h.liveness.live(r.leader) && r.hasMajority() {
		_, refusal := c.plan(h, r)
		done(refusal)
		return
	}
	if len(c.Pieces) > 0 {
		r.recoverPieces(c, done)
		return
	}
	own := []topology.RangeID{r.id}
	for _, cut := range r.unappliedCuts(r.log.lastIndex()) {
		own = append(own, cut.ID)
	}
	others := slices.DeleteFunc(slices.Clone(c.Known), func(known *topology.Range) bool { return slices.Contains(own, known.ID) })
	if other := overtaker(r.state.desc, others); other != nil {
		done(r.refusef(Stale, "this replica missed a split or merge, and range %d %s now holds some of its keys; recover another", other.ID, other.Span))
		return
	}
	r.abandonWork("an operator is recovering it")
	r.applySoundEntries(others)
	if r.condition != running || h.stopped {
		done(r.refusef(NoReplica, "its own log ends this replica; recover another"))
		return
	}
	r.restartAsOnlyVoter(c, done)
}

// recoverPieces commits no entry on its own authority, since the range may live on and count on this node's log.
func (r *replica) recoverPieces(c Recover, done func(error)) {
	others := slices.DeleteFunc(slices.Clone(c.Known), func(known *topology.Range) bool { return known.ID == r.id })
	if !r.isLeftover() {
		r.learnSplitsInto(others)
		r.applyNow()
		r.finishJob()
		if r.condition != running || r.host.stopped {
			done(r.refusef(Stale, "its own log ends this replica"))
			return
		}
	}
	for _, piece := range c.Pieces {
		kept := *r.state.desc
		kept.Span = piece.Span
		if !r.state.desc.Span.Covers(piece.Span) || overtaker(&kept, others) != nil {
			done(r.refusef(Stale, "this replica is not the newest of %s", piece.Span))
			return
		}
	}
	r.abandonWork("an operator is recovering it")
	r.restartAsOnlyVoter(c, done)
}

// learnSplitsInto commits the splits in the log that made any of some ranges. No id is used for two cuts.
func (r *replica) learnSplitsInto(ranges []*topology.Range) {
	exists := func(cut Cut) bool {
		return slices.ContainsFunc(ranges, func(known *topology.Range) bool { return known.ID == cut.ID })
	}
	for index := r.log.lastIndex(); index > r.log.commit; index-- {
		if entry := r.log.entryAt(index); len(entry.GetData()) > 0 && slices.ContainsFunc(r.mustDecode(entry).cuts, exists) {
			r.learnCommit(index, entry.GetTerm())
			return
		}
	}
}

// applySoundEntries commits and applies the log up to the first entry that is not sound. Such an
// entry must never count as committed, since a restart would apply it.
func (r *replica) applySoundEntries(others []*topology.Range) {
	// No write may land under what its readers have seen. There is no other replica left to agree with.
	r.finishJob()
	r.state.closed = r.closed()
	applyUpTo := func(index uint64) bool {
		r.log.commit = max(r.log.commit, index)
		r.restartRaft()
		r.applyNow()
		r.finishJob()
		return r.condition == running && !r.host.stopped
	}
	for index := r.log.commit + 1; index <= r.log.lastIndex(); index++ {
		entry := r.log.entryAt(index)
		if len(entry.GetData()) == 0 {
			continue
		}
		if c := r.mustDecode(entry); c.kind.isChange() && (!applyUpTo(index-1) || !r.isSound(&c, others)) {
			return
		}
	}
	applyUpTo(r.log.lastIndex())
}

// isSound reports whether a recovery may apply the next command, which is not known to be committed. A leader
// that this replica never heard of may have aborted a merge, and the right side have taken writes since.
func (r *replica) isSound(c *command, others []*topology.Range) bool {
	switch c.kind {
	case commandMembers:
		return c.members.withID(r.self) != nil
	case commandCommitMerge:
		right := r.host.replicas[c.right.id]
		if right == nil {
			return false
		}
		right.applyNow()
		return right.condition == running && right.state.mergeLocked && versionOf(right.state.desc) == c.right &&
			!right.knowsOfAbort() && overtaker(right.state.desc, others) == nil
	}
	return true
}

// applyRemainingWrites gives the data the writes of the entries that are not committed, and returns the state after them.
// Of the changes among those it heeds only which writes met a merge-locked range.
func (r *replica) applyRemainingWrites() state {
	s := r.state
	after, generation := stamps{r.closed(), s.last}, s.desc.Generation
	for ; s.index < r.log.lastIndex(); s.index++ {
		switch c := r.readWrites(s.index+1, r.log.lastIndex()); {
		case c.kind == commandMergeLock && c.generation >= generation:
			s.mergeLocked = true
		case c.kind == commandMergeUnlock && c.generation >= generation:
			s.mergeLocked, generation = false, c.generation+1
		case !s.mergeLocked:
			after.give(&c)
			c.applyTo(r.data)
			s.uncertain = s.uncertain.with(c.uncertain)
		}
	}
	s.closed, s.last = after.closed, after.last
	return s
}

// revivedStates returns the states in which the replica, or its pieces, start again after s. They have
// a new replica id, so that no message from the old group reaches them.
func (r *replica) revivedStates(s state, c Recover) []state {
	generation := s.desc.Generation
	for _, known := range c.Known {
		if known.ID == r.id || known.Span.Overlaps(s.desc.Span) {
			generation = max(generation, known.Generation)
		}
	}
	// The operator has chosen a history, and other revived ranges may lack the leaps of this one.
	s.mergeLocked, s.merge, s.leaps = false, pendingMerge{}, nil
	s.setMembers(members{{Replica: topology.Replica{ID: s.nextReplica + recoveryGap, Node: r.host.node}, epoch: r.host.identity.epoch}})
	s.desc.Generation = generation + recoveryGap
	s.term = max(s.term, r.log.term) + recoveryGap
	if len(c.Pieces) == 0 {
		return []state{s}
	}
	states := slices.Repeat([]state{s}, len(c.Pieces))
	for i, piece := range c.Pieces {
		desc := states[i].nextGeneration()
		desc.ID, desc.Span, desc.ManualStart = piece.ID, piece.Span, desc.ManualStart && piece.Span.Start == desc.Span.Start
	}
	return states
}

// restartAsOnlyVoter replaces the replica in one save, and answers once all that takes its place has a leader.
func (r *replica) restartAsOnlyVoter(c Recover, done func(error)) {
	h := r.host
	r.finishJob()
	last := r.applyRemainingWrites()
	if closed := r.closed(); closed < c.Answered {
		last.uncertain, last.closed = last.uncertain.with(Uncertain{{closed, c.Answered}}), max(last.closed, c.Answered)
	}
	var revived []*replica
	var parts []statemachine.Part
	for _, s := range r.revivedStates(last, c) {
		revived, parts = append(revived, h.newReplica(s, r.data)), append(parts, s.part())
	}
	stored := h.whenStored(func() {
		for _, each := range revived {
			each.finishInstall()
		}
		if h.replicas[r.id] == nil {
			// As with a broken replica, its votes still bind this node.
			r.log.idle = true
		}
	})
	h.locals.republish(func() {
		if c.First != nil {
			r.data.Apply(last.last, c.First)
		}
		if data, ok := r.data.(statemachine.Revivable); ok {
			for i, each := range data.Revive(parts, stored) {
				revived[i].data = each
			}
		} else {
			r.data.Save(parts[0].State, stored)
		}
		h.remove(r)
		h.leftovers.remove(r)
		for _, each := range revived {
			h.add(each)
		}
	}, r)
	waiting, failures := len(revived), error(nil)
	answer := func(err error) {
		if waiting, failures = waiting-1, cmp.Or(failures, err); waiting == 0 {
			done(failures)
		}
	}
	for _, each := range revived {
		h.logger.Warn("an operator made this node the only voter of a range", "range", each.id, "span", each.state.desc.Span, "last_entry", last.index)
		each.changes = []*pendingChange{{phase: following, done: answer, plan: plan{
			outcome: func(*topology.Range) (bool, error) { return each.leading != nil, nil },
		}}}
	}
}

// overtaker returns one of some ranges that is newer than desc and holds some of its keys, or nil.
func overtaker(desc *topology.Range, others []*topology.Range) *topology.Range {
	for _, other := range others {
		if other.Generation > desc.Generation && other.Span.Overlaps(desc.Span) {
			return other
		}
	}
	return nil
}
