package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/values/topology"
)

const (
	// rejoinWait is how long a restarted replica waits for a voter that is silent.
	rejoinWait = 10 * time.Second
	// rejoinLimit is how long it holds out for one that answers, and yet is not elected.
	rejoinLimit = 3 * rejoinWait
	// termLeap is more elections than a range can have had in the time that a rollback undoes.
	termLeap = 1 << 24
)

// logEnd names the last entry of a log.
type logEnd struct{ term, index uint64 }

func (e logEnd) before(other logEnd) bool {
	return cmp.Or(cmp.Compare(e.term, other.term), cmp.Compare(e.index, other.index)) < 0
}

func (l *rangeLog) end() logEnd { return logEnd{l.termAt(l.lastIndex()), l.lastIndex()} }

// rejoin is a restarted replica's check that it has forgotten nothing that matters. If its whole machine
// was rolled back, it may have acknowledged entries that only one other voter still holds. So it hears
// where the other voters' logs end, and meanwhile helps nobody whose log is shorter to lead.
type rejoin struct {
	answers []voterLog
	// excused holds the nodes that had checked this one's disk before the replica was made.
	excused []topology.NodeID
	askAt   time.Duration
	// waited is set once silent voters are waited for no longer.
	waited bool
}

// voterLog is a voter's answer, which came at the given time.
type voterLog struct {
	node topology.NodeID
	end  logEnd
	at   time.Duration
}

// beginRejoin runs for each new replica, since a split or a snapshot may make one that the disk has forgotten.
func (r *replica) beginRejoin() {
	h := r.host
	if h.identity.epochIsNew || h.identity.verified && h.now >= h.identity.verifiedAt+rejoinWait {
		return
	}
	r.rejoin = &rejoin{}
	if h.identity.verified {
		for _, p := range h.liveness.peers {
			if p.reported {
				r.rejoin.excused = append(r.rejoin.excused, p.node)
			}
		}
	}
}

func (j *rejoin) answerOf(node topology.NodeID) int {
	return slices.IndexFunc(j.answers, func(a voterLog) bool { return a.node == node })
}

// awaits reports whether a member is another voter that has yet to answer.
func (r *replica) awaits(m *member) bool {
	j := r.rejoin
	return m.ID != r.self && m.Role.Votes() && j.answerOf(m.Node) < 0 && !slices.Contains(j.excused, m.Node)
}

func (r *replica) awaitsAny() bool {
	return !r.rejoin.waited && slices.ContainsFunc(r.state.members, func(m member) bool { return r.awaits(&m) })
}

// mayHaveActedUnseen reports whether this replica and the silent voters could have formed a majority.
func (r *replica) mayHaveActedUnseen() bool {
	return r.state.members.majority(func(m *member) bool { return m.ID == r.self || r.awaits(m) })
}

// longestHeard returns the end of the longest log among the voters that have answered lately.
func (r *replica) longestHeard() (longest logEnd) {
	for _, a := range r.rejoin.answers {
		if m := r.state.members.on(a.node); m != nil && m.Role.Votes() && r.host.now < a.at+rejoinWait && longest.before(a.end) {
			longest = a.end
		}
	}
	return longest
}

// maySupport reports whether the replica may help to elect a candidate, which may be itself.
func (r *replica) maySupport(candidate logEnd) bool {
	return r.rejoin == nil || !r.awaitsAny() && !candidate.before(r.longestHeard())
}

// rejoinAdmits reports whether a message may reach Raft.
func (r *replica) rejoinAdmits(m *raftpb.Message) bool {
	switch kind := m.GetType(); {
	case r.rejoin == nil:
		return true
	case kind == raftpb.MsgPreVote || kind == raftpb.MsgVote:
		return r.maySupport(logEnd{m.GetLogTerm(), m.GetIndex()})
	case kind == raftpb.MsgTimeoutNow:
		return r.maySupport(r.log.end())
	case fromLeader(m):
		return r.mayFollow(m.GetTerm())
	}
	return true
}

// mayFollow is false while a term's leader may have been deposed with a vote that this replica has forgotten.
func (r *replica) mayFollow(term uint64) bool {
	return r.rejoin == nil || (r.rejoin.waited || !r.mayHaveActedUnseen()) && term >= r.longestHeard().term
}

// tickRejoin asks the voters, and ends the check once the replica's own log is as long as theirs.
func (r *replica) tickRejoin() {
	h, j := r.host, r.rejoin
	if j == nil {
		return
	}
	since := h.now - h.identity.verifiedAt
	if since >= rejoinWait && r.awaitsAny() {
		r.stopWaiting()
	}
	if r.maySupport(r.log.end()) || since >= rejoinLimit {
		r.rejoin = nil
		return
	}
	h.tickQuickly()
	if h.now < j.askAt {
		return
	}
	j.askAt = h.now + probeInterval
	for _, m := range r.state.members {
		// Under a leader the others' logs grow, and this one need only reach where they were.
		if m.ID != r.self && m.Role.Votes() && h.liveness.live(m.Node) && (r.leader == 0 || r.awaits(&m)) {
			r.tell(m.Node, message{kind: kindAskLogEnd, number: uint64(h.identity.run())})
		}
	}
}

// stopWaiting goes on without the silent voters. It skips the terms that they may have used with this
// replica's help. So if entries are lost after all, their holder can tell: see conflictsWith.
func (r *replica) stopWaiting() {
	r.rejoin.waited = true
	if r.mayHaveActedUnseen() {
		r.log.term, r.log.vote, r.log.termAtPosition = r.host.leapFrom(r.log.term), 0, r.host.disk.next
		r.host.disk.record(r.log, r.log.lastIndex())
		r.restartRaft()
	}
}

// answerLogEnd names no entry unless the replica here could be elected.
func (h *Host) answerLogEnd(m *message) {
	answer := m.reply(kindLogEnd)
	if r := h.replicas[m.rangeID]; r != nil && r.self == m.to && r.usable() {
		if r.role().Votes() {
			end := r.log.end()
			answer.term, answer.index = end.term, end.index
		}
		if asker := r.state.members.on(m.node); r.rejoin != nil && asker != nil && r.awaits(asker) {
			// The asker may have dropped the last question while it was starting.
			r.rejoin.askAt = h.now
		}
	}
	h.frames.send(m.node, answer)
}

func (r *replica) handleLogEnd(m *message) {
	h, j := r.host, r.rejoin
	if j == nil || m.number != uint64(h.identity.run()) {
		return
	}
	answer := voterLog{m.node, logEnd{m.term, m.index}, h.now}
	if i := j.answerOf(m.node); i >= 0 {
		j.answers[i] = answer
		return
	}
	j.answers = append(j.answers, answer)
	if r.leader == 0 && !r.awaitsAny() {
		// A leader whose appends were dropped sends them again.
		r.election.awaitLeader()
		r.probeAll()
	}
}
