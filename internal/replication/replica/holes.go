package replica

import (
	"errors"
	"slices"
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// silenceWait is how long a search waits for a voter that is silent.
const silenceWait = 10 * time.Second

// holeSearch is a replica's way round the voters, for history that a pull should have brought and did not.
// The hole is settled once every one of them has answered that it lacks it too. Only an operator gives it up.
type holeSearch struct {
	// It holds for one replica while that has one span.
	self topology.ReplicaID
	span keys.Span
	// logEnd is where the log ended when the search began. Blocks that a deletion has freed look like
	// a hole to a replica that has yet to replay the deletion.
	logEnd uint64
	began  time.Duration
	// lacking lists the voters that have been asked for all of the hole.
	lacking []topology.NodeID
	// source gave the first piece of the current pass over the hole. mixed says that another gave some too.
	source topology.NodeID
	mixed  bool
}

// holed returns a replica's history if it lacks nothing but a hole.
func (r *replica) holed() statemachine.Mender {
	if mender, ok := r.data.History().(statemachine.Mender); ok && mender.Holed() {
		return mender
	}
	return nil
}

// hasOpenHole reports whether a replica has a hole that is not excused.
func (r *replica) hasOpenHole() bool { return r.holed() != nil && !r.data.History().Complete() }

func (t *historyTransfer) search(r *replica) *holeSearch {
	s := t.searches[r.id]
	if s == nil || s.self != r.self || s.span != r.state.desc.Span {
		if t.searches == nil {
			t.searches = map[topology.RangeID]*holeSearch{}
		}
		s = &holeSearch{self: r.self, span: r.state.desc.Span, logEnd: r.log.lastIndex(), began: t.host.now}
		t.searches[r.id] = s
	}
	return s
}

// unasked returns the live voters that may have what a holed replica lacks, and whether any others may.
func (t *historyTransfer) unasked(r *replica) (live []member, others bool) {
	h, s := t.host, t.search(r)
	for _, m := range r.state.members.without(h.node) {
		switch {
		case !m.Role.Votes() || slices.Contains(s.lacking, m.Node):
		case h.liveness.live(m.Node):
			live = append(live, m)
		default:
			others = true
		}
	}
	return live, others
}

// standsDespiteHole reports whether a replica with a hole is as good as any that its range can have. A voter
// is, as all of them may have one. One that damage has holed is once no voter that can be asked has more. A learner
// waits for silent voters too, unless its hole is excused: it may take the place of one that has the last copy.
func (t *historyTransfer) standsDespiteHole(r *replica) bool {
	mender := r.holed()
	if mender == nil {
		delete(t.searches, r.id)
		return false
	}
	live, silent := t.unasked(r)
	if !r.role().Votes() {
		return len(live) == 0 && (!silent || r.data.History().Complete())
	}
	return len(live) == 0 || !mender.Damaged() || t.awaitsOwnVote(r)
}

// awaitsOwnVote reports whether a replica has long had nothing to apply, short of the end of its log. It asks no voter
// before then, so if most are damaged, the rest commits only if they count until it has.
func (t *historyTransfer) awaitsOwnVote(r *replica) bool {
	return !t.hasReplayed(r) && r.state.index >= r.log.commit && t.host.now-t.search(r).began >= silenceWait
}

// canMend reports whether there is a voter to ask for a replica's hole, or none to wait for. A replica that no leader
// has spoken to may have been removed. Its doubt must stay, since nobody will compare with it, and the store then keeps its blocks.
func (t *historyTransfer) canMend(r *replica) bool {
	if mender := r.holed(); mender != nil && !mender.Damaged() && r.leader == 0 {
		return false
	}
	live, others := t.unasked(r)
	return t.hasReplayed(r) && (len(live) > 0 || !others || t.outlastsSilence(r))
}

// outlastsSilence reports whether a hole is due to be excused without the silent voters. That takes a majority
// that knows of no loss, or one node that does not return from an upgrade would stop its ranges. A loss that
// is found then makes the replica Damaged, and so has it wait for them again.
func (t *historyTransfer) outlastsSilence(r *replica) bool {
	s := t.search(r)
	return r.hasOpenHole() && !r.holed().Damaged() && t.host.now-s.began >= silenceWait &&
		r.state.members.majority(func(m *member) bool { return m.ID == r.self || slices.Contains(s.lacking, m.Node) })
}

func (t *historyTransfer) hasReplayed(r *replica) bool {
	return r.state.index >= min(t.search(r).logEnd, r.log.lastIndex())
}

// settleHole reports whether every voter lacks the hole of a pull's replica, and then ends the pull.
func (t *historyTransfer) settleHole(p *historyPull) bool {
	mender := p.r.holed()
	if mender == nil {
		return false
	}
	live, silent := t.unasked(p.r)
	if len(live) > 0 || silent && !t.outlastsSilence(p.r) || !t.hasReplayed(p.r) {
		return false
	}
	settle := mender.Settle
	if silent {
		settle = mender.Excuse
	}
	var err error
	t.host.background(func() { err = settle() }, func() { t.endPull(p, err == nil) })
	return true
}

// noteMending records how the storing of a piece of a hole ended.
func (t *historyTransfer) noteMending(p *historyPull, err error) {
	remains := errors.Is(err, statemachine.ErrHole)
	if !p.mending || !p.current() || err != nil && !remains {
		return
	}
	s := t.search(p.r)
	s.mixed = s.mixed || s.source != 0 && s.source != p.source
	s.source = p.source
	if remains {
		if !s.mixed {
			s.lacking = append(s.lacking, p.source)
		}
		s.source, s.mixed = 0, false
	}
}

// askedAll reports whether a replica has a hole that no live voter can fill.
func (t *historyTransfer) askedAll(r *replica) bool {
	if !r.hasOpenHole() || !t.hasReplayed(r) {
		return false
	}
	live, _ := t.unasked(r)
	return len(live) == 0
}

// Halt keeps a replica from helping to commit anything, until it is replaced or its node restarts. Once all of a range's
// are halted, the newest log has every acknowledged write, and Recover loses none.
func (h *Host) Halt(id topology.RangeID) {
	h.post(func() {
		if r := h.replicas[id]; r != nil && r.condition == running {
			r.haltedAs = r.self
			r.reviewHistory()
		}
	})
}

func (r *replica) halted() bool { return r.haltedAs != 0 && r.haltedAs == r.self }
