package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/values/topology"
)

// Raft counts majorities, which is safe only while no voter forgets. A suspect may have, so elections, commits and marks need
// a quorum. Any two quorums share a voter that has forgotten nothing, unless two are rolled back before the first is cleared.
// Raft is left as it is: a suspect's votes are held back from it, and its commits are released only once they have a quorum.

// standing is how a voter counts toward a quorum.
type standing uint8

const (
	absent standing = iota
	suspect
	trusted
)

// quorum reports whether the voters that are not absent are one, in both halves of a joint configuration.
func (ms members) quorum(of func(*member) standing) bool {
	return ms.quorumExcept(topology.IncomingVoter, of) && (!ms.joint() || ms.quorumExcept(topology.OutgoingVoter, of))
}

// quorumExcept asks that the trusted are a majority, or that the absent and one more are none. An only voter needs just itself.
func (ms members) quorumExcept(role topology.Role, of func(*member) standing) bool {
	var count [trusted + 1]int
	for i := range ms {
		if m := &ms[i]; m.Role.Votes() && m.Role != role {
			count[of(m)]++
		}
	}
	voters := count[absent] + count[suspect] + count[trusted]
	return 2*count[trusted] > voters || 2*(count[absent]+1) <= voters || voters == 1 && count[absent] == 0
}

// tally is how far a member has answered in a term: at all, and while it was not suspect. It outlasts the member's life.
type tally[T ~uint64] struct{ answered, trusted T }

func (t *tally[T]) add(upTo T, isSuspect bool) {
	if t.answered = max(t.answered, upTo); !isSuspect {
		t.trusted = max(t.trusted, upTo)
	}
}

func (t tally[T]) at(point T) standing {
	switch {
	case t.trusted >= point:
		return trusted
	case t.answered >= point:
		return suspect
	}
	return absent
}

// step gives Raft a message from a member, which may be the replica itself.
func (r *replica) step(m *raftpb.Message, fromSuspect bool) {
	from := topology.ReplicaID(m.GetFrom())
	switch kind := m.GetType(); {
	case m.GetReject():
	case kind == raftpb.MsgVoteResp || kind == raftpb.MsgPreVoteResp:
		r.election.count(vote{m, fromSuspect})
		return
	case kind == raftpb.MsgVote && fromSuspect:
		// It may have won this term with the first vote, and forgotten that.
		if own := r.raft.BasicStatus(); own.GetTerm() == m.GetTerm() && own.GetVote() == m.GetFrom() {
			return
		}
	case kind == raftpb.MsgAppResp && r.leading != nil && r.leading.term == m.GetTerm() && r.state.members.withID(from) != nil:
		r.leading.follower(from).acknowledged.add(m.GetIndex(), fromSuspect)
	}
	r.stepRaft(m)
}

// isOutdated reports whether an answer has waited for the disk until its term was decided without it. It may be from before
// the replica was cleared, and would now pass for a trusted one.
func (r *replica) isOutdated(m *raftpb.Message) bool {
	return !m.GetReject() && (m.GetType() == raftpb.MsgVoteResp && m.GetTerm() <= r.state.term || m.GetType() == raftpb.MsgAppResp && m.GetTerm() < r.state.term)
}

// vote is a granted vote or pre-vote.
type vote struct {
	*raftpb.Message
	suspect bool
}

func (v vote) sameBallot(other vote) bool {
	return v.GetType() == other.GetType() && v.GetTerm() == other.GetTerm()
}

// count passes a trusted vote on to Raft at once.
func (e *elector) count(cast vote) {
	r := e.replica
	e.votes = append(slices.DeleteFunc(e.votes, func(v vote) bool {
		return v.GetTerm() < r.log.term || v.sameBallot(cast) && v.GetFrom() == cast.GetFrom()
	}), cast)
	if !cast.suspect {
		r.stepRaft(cast.Message)
	}
	e.releaseVotes()
}

// releaseVotes passes on the votes of suspects in ballots that have a quorum.
func (e *elector) releaseVotes() {
	r := e.replica
	for _, held := range e.votes {
		if held.suspect && r.hasQuorum(func(m *member) standing {
			i := slices.IndexFunc(e.votes, func(v vote) bool { return v.sameBallot(held) && v.GetFrom() == uint64(m.ID) })
			switch {
			case i < 0:
				return absent
			case e.votes[i].suspect:
				return suspect
			}
			return trusted
		}) {
			r.stepRaft(held.Message)
		}
	}
}

// hasQuorum counts a voter that is known to have forgotten as a suspect that agrees to everything, as it would if nobody had noticed.
// Raft still wants a majority of the others.
func (r *replica) hasQuorum(of func(*member) standing) bool {
	return r.state.members.quorum(func(m *member) standing {
		if slices.Contains(r.election.forgetful, m.ID) {
			return max(of(m), suspect)
		}
		return of(m)
	})
}

// noteForgetful takes a member's answer that it lacks its replica. One that has given it up is absent, since the range may have gone on elsewhere.
func (r *replica) noteForgetful(m *member, answer *message) {
	e := &r.election
	if answer.suspect && r.hasForgotten(m) && (r.leader == 0 || r.leading != nil) && !slices.Contains(e.forgetful, m.ID) {
		e.forgetful = append(e.forgetful, m.ID)
		e.releaseVotes()
		r.markDirty()
	}
}

// hasForgotten reports whether another member's disk was last seen in another epoch.
func (r *replica) hasForgotten(m *member) bool {
	if m.ID == r.self {
		return false
	}
	seen := r.host.liveness.peer(m.Node).seen.epoch
	return seen != 0 && seen != m.epoch
}

// commitWithQuorum raises the leader's commit index toward Raft's, and reports whether it has.
func (r *replica) commitWithQuorum() bool {
	l, before := r.leading, r.leading.committed
	try := func(index uint64) {
		// As in Raft, only an entry of the leader's own term is committed by counting.
		if index = min(index, l.onMajority); index > max(l.committed, r.log.baseIndex) && r.log.termAt(index) == l.term &&
			r.hasQuorum(func(m *member) standing { return l.follower(m.ID).acknowledged.at(index) }) {
			l.committed = index
		}
	}
	try(l.onMajority)
	for i := 0; i < len(r.state.members) && l.committed < l.onMajority; i++ {
		acknowledged := l.follower(r.state.members[i].ID).acknowledged
		try(acknowledged.answered)
		try(acknowledged.trusted)
	}
	return l.committed > before
}

// recount has the members that were suspect when they acknowledged an entry do so again, if it waits for that.
func (r *replica) recount() {
	l := r.leading
	for i := 0; i < len(r.state.members) && l.committed < l.onMajority; i++ {
		m := &r.state.members[i]
		switch f := l.follower(m.ID); {
		case r.hasForgotten(m):
			r.heartbeat()
		case f.acknowledged.trusted == f.acknowledged.answered || r.seemsSuspect(m):
		case m.ID == r.self:
			f.acknowledged.trusted = f.acknowledged.answered
			r.markDirty()
		default:
			// Raft then probes it with an append.
			r.raft.ReportUnreachable(uint64(m.ID))
		}
	}
}

// canFormQuorum reports whether the members that pass the test are a quorum, as far as this replica knows who is suspect.
func (r *replica) canFormQuorum(present func(*member) bool) bool {
	return r.state.members.majority(present) && r.state.members.quorum(func(m *member) standing {
		switch {
		case r.hasForgotten(m) && r.host.liveness.live(m.Node):
			return suspect
		case !present(m):
			return absent
		case r.seemsSuspect(m):
			return suspect
		}
		return trusted
	})
}
