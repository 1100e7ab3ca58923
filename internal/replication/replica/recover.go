package replica

import (
	"slices"

	"shoal/internal/contract/statemachine"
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

// Thaw frees a frozen range whose left neighbour has forgotten their merge in a recovery. The
// caller must know that no replica can still commit that merge.
type Thaw struct{ Generation uint64 }

func (c Thaw) plan(_ *Host, r *replica) (plan, *Refusal) {
	if !r.state.frozen || r.state.desc.Generation != c.Generation {
		return plan{}, nil
	}
	return plan{command: &command{kind: commandThaw, generation: c.Generation}}, nil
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
	// Recovery is refused if they show that another range has taken over part of the replica's keys.
	Known []*topology.Range
	// First, unless it is nil, is a command that is applied before any other, and saved with the recovery.
	First []byte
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

// applySoundEntries commits and applies the log up to the first entry that is not sound. Such an
// entry must never count as committed, since a restart would apply it.
func (r *replica) applySoundEntries(others []*topology.Range) {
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
		if c := r.mustDecode(entry); c.kind != commandWrites && (!applyUpTo(index-1) || !r.isSound(&c, others)) {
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
		return right.condition == running && right.state.frozen && versionOf(right.state.desc) == c.right &&
			!right.knowsOfAbort() && overtaker(right.state.desc, others) == nil
	}
	return true
}

// applyRemainingWrites gives the data the writes that follow an entry which is not sound, and returns the state after them.
func (r *replica) applyRemainingWrites() state {
	s := r.state
	after := stamps{s.closed, s.last}
	for ; s.index < r.log.lastIndex(); s.index++ {
		if entry := r.log.entryAt(s.index + 1); len(entry.GetData()) > 0 && !s.frozen {
			after.apply(&writesEntry{command: r.mustDecode(entry)}, r.data.Apply)
		}
	}
	s.closed, s.last = after.closed, after.last
	return s
}

// restartAsOnlyVoter gives the replica a new id, so that no message from the old group
// reaches it.
func (r *replica) restartAsOnlyVoter(c Recover, done func(error)) {
	h := r.host
	s := r.applyRemainingWrites()
	generation := s.desc.Generation
	for _, known := range c.Known {
		if known.ID == r.id || known.Span.Overlaps(s.desc.Span) {
			generation = max(generation, known.Generation)
		}
	}
	s.frozen, s.merge = false, pendingMerge{}
	s.setMembers(members{{Replica: topology.Replica{ID: s.nextReplica + recoveryGap, Node: h.node}, epoch: h.identity.epoch}})
	s.desc.Generation = generation + recoveryGap
	s.term = max(s.term, r.log.term) + recoveryGap

	recovered := h.newReplica(s, r.data)
	stored := h.whenStored(func() { recovered.finishInstall() })
	h.locals.republish(func() {
		if c.First != nil {
			r.data.Apply(s.last, c.First)
		}
		if data, ok := r.data.(statemachine.Revivable); ok {
			recovered.data = data.Revive(s.encode(), stored)
		} else {
			r.data.Save(s.encode(), stored)
		}
		h.remove(r)
		h.add(recovered)
	}, r)
	h.logger.Warn("an operator made this node the only voter of a range", "range", r.id, "span", s.desc.Span, "last_entry", s.index)
	recovered.changes = []*pendingChange{{phase: following, done: done, plan: plan{
		outcome: func(*topology.Range) (bool, error) { return recovered.leading != nil, nil },
	}}}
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
