package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/values/topology"
)

// newcomersRejoinFor is how long after the others have rejoined a split or a snapshot may still make a replica that the disk has forgotten.
const newcomersRejoinFor = 10 * time.Second

// logEnd names the last entry of a log.
type logEnd struct{ term, index uint64 }

func (e logEnd) before(other logEnd) bool {
	return cmp.Or(cmp.Compare(e.term, other.term), cmp.Compare(e.index, other.index)) < 0
}

func (l *rangeLog) end() logEnd { return logEnd{l.termAt(l.lastIndex()), l.lastIndex()} }

// rejoin stands in for the rule of suspects until a range has lives, as beside nodes of release 0.5.0.
// After a reboot, the replica hears where the other voters' logs end. It helps nobody to lead or commit until enough have answered, and
// then nobody with a shorter log to lead. A voter that has been removed knows nothing of what came after, so it counts as absent.
type rejoin struct {
	ends  map[topology.NodeID]logEnd
	askAt time.Duration
	// newer are the members of the newest generation that a peer has told of, or nil.
	newer      members
	generation uint64
}

// rejoinMembers returns those whose answers count. The replica may be too far behind to know them.
func (r *replica) rejoinMembers() members {
	if j := r.rejoin; j.generation > r.state.desc.Generation {
		return j.newer
	}
	return r.state.members
}

// learnRejoinMembers takes a peer's state.
func (r *replica) learnRejoinMembers(news *state) {
	j := r.rejoin
	if j == nil || news.desc.Generation <= max(j.generation, r.state.desc.Generation) || news.members.withID(r.self) == nil {
		return
	}
	j.newer, j.generation, j.askAt = news.members, news.desc.Generation, r.host.now
}

// beginRejoin does not wait for the excused.
func (r *replica) beginRejoin(excused []topology.NodeID) {
	h := r.host
	if r.state.members.hasLives() || !h.held.unproven && h.now >= h.rejoinUntil {
		return
	}
	r.rejoin = &rejoin{ends: map[topology.NodeID]logEnd{}}
	for _, node := range excused {
		r.rejoin.ends[node] = logEnd{}
	}
}

// witnesses returns the peers that have checked this node's disk, once its start-up checks are over.
func (h *Host) witnesses() (nodes []topology.NodeID) {
	for _, p := range h.liveness.peers {
		if p.reported && h.identity.verified {
			nodes = append(nodes, p.node)
		}
	}
	return nodes
}

// reviewRejoins runs at each tick.
func (h *Host) reviewRejoins() {
	if h.held.unproven && h.identity.verified && !slices.ContainsFunc(h.ordered, func(r *replica) bool { return r.rejoin != nil && r.usable() }) {
		h.held.setUnproven(false)
		// The anchors note that with the next write.
		h.disk.recordIdentity()
		h.rejoinUntil = h.now + newcomersRejoinFor
	}
}

// awaits reports whether a member is another voter that has yet to answer.
func (r *replica) awaits(m *member) bool {
	_, answered := r.rejoin.ends[m.Node]
	return m.ID != r.self && m.Role.Votes() && !answered
}

func (r *replica) awaitsNode(node topology.NodeID) bool {
	m := r.rejoinMembers().on(node)
	return m != nil && r.awaits(m)
}

// heardEnough reports whether some voter that has answered knows of all that this replica has helped to decide.
func (r *replica) heardEnough() bool {
	return r.rejoinMembers().quorum(func(m *member) standing {
		switch {
		case m.ID == r.self:
			return suspect
		case r.awaits(m):
			return absent
		}
		return trusted
	})
}

// longestHeard returns the end of the longest log among the voters that have answered.
func (r *replica) longestHeard() (longest logEnd) {
	for _, m := range r.rejoinMembers() {
		if end := r.rejoin.ends[m.Node]; m.Role.Votes() && longest.before(end) {
			longest = end
		}
	}
	return longest
}

// maySupport reports whether the replica may help to elect a candidate, which may be itself.
func (r *replica) maySupport(candidate logEnd) bool {
	return r.rejoin == nil || r.heardEnough() && !candidate.before(r.longestHeard())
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
	return r.rejoin == nil || r.heardEnough() && term >= r.longestHeard().term
}

// tickRejoin asks the voters, and ends the check once the replica's own log is as long as theirs.
func (r *replica) tickRejoin() {
	h, j := r.host, r.rejoin
	if j == nil {
		return
	}
	if r.maySupport(r.log.end()) {
		r.rejoin = nil
		return
	}
	h.tickQuickly()
	if h.now < j.askAt {
		return
	}
	j.askAt = h.now + probeInterval
	for _, m := range r.rejoinMembers() {
		// Under a leader the others' logs grow, and this one need only reach where they were.
		if m.ID != r.self && m.Role.Votes() && h.liveness.live(m.Node) && (r.leader == 0 || r.awaits(&m)) {
			h.frames.send(m.Node, message{kind: kindAskLogEnd, rangeID: r.id, from: r.self, to: m.ID, number: uint64(h.identity.run())})
		}
	}
}

// answerLogEnd names no entry unless the replica here could be elected.
func (h *Host) answerLogEnd(m *message) {
	answer := m.reply(kindLogEnd)
	answer.flag = h.disk.logs[m.rangeID].bars(m.to)
	if r := h.replicas[m.rangeID]; r != nil && r.self == m.to && r.usable() {
		if r.role().Votes() {
			end := r.log.end()
			answer.term, answer.index = end.term, end.index
		}
		if r.rejoiningUntil == nil {
			r.rejoiningUntil = map[topology.NodeID]time.Duration{}
		}
		r.rejoiningUntil[m.node] = h.now + 3*probeInterval
		if r.rejoin != nil && r.awaitsNode(m.node) {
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
	if m.flag {
		delete(j.ends, m.node)
		return
	}
	_, repeated := j.ends[m.node]
	j.ends[m.node] = logEnd{m.term, m.index}
	if !repeated && r.leader == 0 && r.heardEnough() {
		// A leader whose appends were dropped sends them again.
		r.election.awaitLeader()
		r.probeAll()
	}
}
