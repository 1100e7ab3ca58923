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

// Recover brings back a range whose majority is gone for good, by making this
// node's replica its only voter. It is for operators, and works on a replica that
// has no leader, or whose disk is out of date.
//
// The replica applies every entry that it holds. Writes that only the lost
// replicas held are gone, and writes that were reported as unknown may appear.
// The lost nodes must never return.
type Recover struct {
	// Known is what the directory holds for the range's span. Recovery is refused if
	// it shows that another range has taken over part of the replica's keys.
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
	if other := r.overtakenBy(c.Known); other != nil {
		done(r.refusef(Stale, "this replica missed a split or merge, and range %d %s now holds some of its keys; recover another", other.ID, other.Span))
		return
	}
	r.abandonWork("an operator is recovering it")
	r.log.commit = r.log.lastIndex()
	r.restartRaft()
	r.applyNow()
	r.finishJob()
	if r.condition != running || h.stopped {
		done(r.refusef(NoReplica, "its own log ends this replica; recover another"))
		return
	}
	r.restartAsOnlyVoter(c, done)
}

// restartAsOnlyVoter gives the replica a new id, so that no message from the old group
// reaches it.
func (r *replica) restartAsOnlyVoter(c Recover, done func(error)) {
	h := r.host
	s := r.state
	generation := s.desc.Generation
	for _, known := range c.Known {
		generation = max(generation, known.Generation)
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

// overtakenBy returns a newer range that holds some of the keys that the replica
// would hold after applying all its entries, or nil.
func (r *replica) overtakenBy(known []*topology.Range) *topology.Range {
	span, own := r.state.desc.Span, []topology.RangeID{r.id}
	for _, cut := range r.unappliedCuts(r.log.lastIndex()) {
		own = append(own, cut.ID)
	}
	for _, other := range known {
		if !slices.Contains(own, other.ID) && other.Generation > r.state.desc.Generation && other.Span.Overlaps(span) {
			return other
		}
	}
	return nil
}
