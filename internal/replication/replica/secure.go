package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"shoal/internal/clock"
	"shoal/internal/values/topology"
)

// A committed entry may be on a bare majority. If one of those machines is then rolled back and vouched for, the range goes on
// without the entry, and its other holder must not take it for one that was never acknowledged. So a write is answered
// only once its entry is secure, in either of two ways:
//
//   - So many voters hold it that no majority is without it, even if one of them forgets. That costs no message.
//   - A majority has logged that it is committed. That takes a second round, and needs no leader.

// repeatSecuringAfter is how long the second round may take before it is repeated.
const repeatSecuringAfter = tickInterval / 2

// securer holds the answers to applied writes until they are secure, and helps other replicas with theirs.
type securer struct {
	replica *replica
	// held is in the order of the log.
	held []heldEntry
	// logged holds the commit index that each member is known to have on disk.
	logged map[topology.ReplicaID]uint64
	// hasty says that the second round was the quicker way last time, so the slower voters are not waited for.
	hasty bool
	// askAt, unless it is 0, is when the next second round starts. The last did so at askedAt.
	askAt, askedAt time.Duration

	// asker waits for this replica to log a commit index of wanted, and has been promised told.
	asker        topology.NodeID
	wanted, told uint64
}

type heldEntry struct {
	index     uint64
	deadline  time.Duration
	proposals []proposal
	outcomes  []writeOutcome
}

func (s *securer) hold(e heldEntry) {
	if len(s.held) == 0 {
		s.askAt = 0
	}
	s.held = append(s.held, e)
	if s.release(); len(s.held) > 0 {
		s.askAt = lowest(s.askAt, s.replica.host.now+s.patienceFor(&e))
		s.askIfDue()
	}
}

// patienceFor returns how long the slower voters get for an entry. That is what the second round would take, or
// what leaves it time to end before the entry's stamp is due.
func (s *securer) patienceFor(e *heldEntry) (patience time.Duration) {
	r := s.replica
	round := r.readers.control.commitTime
	if !s.hasty {
		patience = min(round.mean, repeatSecuringAfter)
	}
	now, stamp := r.host.clock.Estimate(), e.outcomes[0].stamp
	if now == 0 || stamp <= now || slices.ContainsFunc(e.proposals, func(p proposal) bool { return p.urgent }) {
		return patience
	}
	return max(patience, min(time.Duration(stamp-now)*clock.Tick, r.host.settings.Lead)-2*round.mean)
}

func (s *securer) askIfDue() {
	switch h := s.replica.host; {
	case s.askAt == 0:
	case len(s.held) == 0:
		s.askAt = 0
	case h.now >= s.askAt:
		s.ask()
	default:
		h.wakeLeadersAt(s.askAt)
	}
}

// release answers the writes that are secure.
func (s *securer) release() {
	r := s.replica
	for len(s.held) > 0 {
		e := s.held[0]
		switch {
		case r.isOnlyVoter() || s.isSpread(e.index):
			s.hasty = false
		case r.state.members.majority(func(m *member) bool { return s.logged[m.ID] >= e.index }):
			s.hasty = true
		default:
			return
		}
		s.held = slices.Delete(s.held, 0, 1)
		for i := range e.proposals {
			r.host.answer(&e.proposals[i], e.outcomes[i].stamp, e.outcomes[i].result, nil)
		}
	}
}

// isSpread reports whether the voters that may lack an entry are no majority, even with one more.
func (s *securer) isSpread(index uint64) bool {
	r := s.replica
	if r.leading == nil {
		return false
	}
	lacking := make([]topology.ReplicaID, 0, 8)
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.Match < index {
			lacking = append(lacking, topology.ReplicaID(id))
		}
	})
	return !slices.ContainsFunc(r.state.members, func(forgetful member) bool {
		return r.state.members.majority(func(m *member) bool { return m.ID == forgetful.ID || slices.Contains(lacking, m.ID) })
	})
}

// ask starts the second round for all that is held.
func (s *securer) ask() {
	r, index := s.replica, s.held[len(s.held)-1].index
	s.askAt, s.askedAt = 0, r.host.now
	for _, m := range r.state.members {
		switch {
		case !m.Role.Votes() || s.logged[m.ID] >= index:
		case m.ID == r.self:
			s.logCommit(func(commit uint64) { s.noteLogged(m.ID, commit) })
		case r.host.liveness.live(m.Node):
			r.tell(m.Node, message{kind: kindLogCommit, index: index})
		}
	}
}

// logCommit calls done with the replica's commit index, once that is on disk.
func (s *securer) logCommit(done func(commit uint64)) {
	r, commit := s.replica, s.replica.log.commit
	if r.log.recordedCommit < commit {
		r.host.disk.record(r.log, r.log.lastIndex())
	}
	r.host.disk.afterSync(func() {
		if r.usable() {
			done(commit)
		}
	})
}

func (s *securer) noteLogged(id topology.ReplicaID, commit uint64) {
	if s.logged == nil {
		s.logged = map[topology.ReplicaID]uint64{}
	}
	s.logged[id] = max(s.logged[id], commit)
	s.replica.markDirty()
}

func (s *securer) handleLogCommit(m *message) {
	s.asker, s.wanted, s.told = m.node, m.index, 0
	s.replica.markDirty()
}

// advance follows each round of Raft's work, which may have raised the commit index or a member's progress.
func (s *securer) advance() {
	r, asker := s.replica, s.asker
	if asker != 0 && r.log.commit > s.told {
		if s.told = r.log.commit; s.told >= s.wanted {
			s.asker = 0
		}
		s.logCommit(func(commit uint64) { r.tell(asker, message{kind: kindCommitLogged, index: commit}) })
	}
	s.release()
	s.askIfDue()
}

func (s *securer) tick() {
	r := s.replica
	for len(s.held) > 0 && r.host.now >= s.held[0].deadline {
		s.failFirst("no majority answered in time")
	}
	if len(s.held) == 0 {
		return
	}
	r.activate()
	if r.host.now >= cmp.Or(s.askAt, s.askedAt+repeatSecuringAfter) {
		s.ask()
	}
}

// failFirst can give no refusal, since the writes have been applied.
func (s *securer) failFirst(why string) {
	proposals := s.held[0].proposals
	s.held = slices.Delete(s.held, 0, 1)
	s.replica.host.failAll(proposals, s.replica.outcomeUnknown(why))
}

func (s *securer) failAll(why string) {
	for len(s.held) > 0 {
		s.failFirst(why)
	}
}
