package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/values/topology"
)

const (
	// turnInterval separates the voters' first attempts, and is the first retry delay.
	turnInterval = 2 * tickInterval
	// electionTime is how long an election, or word from a leader, is given to arrive.
	electionTime     = 120 * time.Millisecond
	maxCampaignDelay = 1500 * time.Millisecond
	// A voter campaigns after hastySilence, with no suspicion, if hastyWaits readers have had to wait meanwhile.
	// If the leader has often stalled, or fewer wait, it does so after longSilence. A range has one such election in hastyInterval at most.
	hastySilence, hastyWaits, hastyInterval = 2 * tickInterval, 8, time.Second / 2
	longSilence                             = minSilenceTimeout + tickInterval
	deposedFor                              = 20 * time.Second
	// probeInterval paces the questions to a leader that may not be one.
	probeInterval = 100 * time.Millisecond
)

// elector decides when a replica that does not lead campaigns, and whose campaign it supports.
type elector struct {
	replica *replica
	// auditAt is when a follower that hears nothing asks whether it still belongs.
	auditAt, probedAt time.Duration
	// campaignedAt is the last attempt to be elected, and campaignAt the next.
	campaignedAt, campaignAt time.Duration
	campaigns                int
	// begunAt, unless it is 0, is when the replica last saw an election that may still succeed.
	begunAt time.Duration
	// ledAt is when the last new leader became known.
	ledAt time.Duration
	// deposedUntil is deposedFor after the replica last lost its leadership unasked.
	deposedUntil time.Duration
	// votedAt is when the replica's term or vote last changed.
	votedAt time.Duration
	// countedBy is when a vote that was slow to sync will have been counted. No new election is supported before.
	countedBy time.Duration
	// votes holds those that the replica has been granted in its newest ballots.
	votes []vote
	// forgetful lists the members that have said, since it last campaigned or followed, that they have forgotten their replicas.
	forgetful []topology.ReplicaID
}

// setLeader follows the Raft group's view of who leads.
func (r *replica) setLeader(leader topology.NodeID) {
	h := r.host
	if r.leading != nil && (leader != h.node || r.leading.term != r.log.term) {
		refusal := &Refusal{Reason: NotLeader, Range: r.state.desc, Leader: leader}
		if leader == 0 {
			refusal.Leader = r.leading.successor
		}
		if r.leading.successor == 0 {
			r.election.deposedUntil = h.now + deposedFor
		}
		if r.leading.term == r.log.term {
			// It has stepped down, and no election tells the others.
			for _, m := range r.state.members {
				r.tell(m.Node, message{kind: kindNotLeader})
			}
		}
		r.leading, r.leader = nil, h.node
		r.writes.failQueued(refusal)
	} else if leader == r.leader {
		return
	}
	hadLiveLeader := r.leader != 0 && h.liveness.live(r.leader)
	r.leader = leader
	switch {
	case leader == h.node:
		r.becomeLeader()
	case leader == 0 && hadLiveLeader:
		r.election.awaitLeader()
	case leader != 0:
		r.election.auditAt, r.election.ledAt, r.election.forgetful = h.now+auditInterval, h.now, nil
		if r.readers.unmet() {
			r.readers.reportDemand()
		}
	}
	r.announce()
}

// turn returns how long this voter leaves it to others to campaign. All voters
// work out the same order, which differs from range to range, so that a failed
// node's leadership spreads.
func (e *elector) turn() time.Duration {
	r, h := e.replica, e.replica.host
	count := uint64(len(r.state.members))
	self := r.state.members.withID(r.self)
	var ahead time.Duration
	passed := false
	for i := range count {
		m := &r.state.members[(i+uint64(r.id))%count]
		switch {
		case m == self:
			passed = true
		case !m.Role.Votes() || !h.liveness.live(m.Node) || h.unfitToLead(m):
		case !passed || !r.complete || h.unfitToLead(self):
			ahead += turnInterval
		}
	}
	return ahead
}

// awaitLeader starts the wait of a replica that knows no leader, though there
// may well be one.
func (e *elector) awaitLeader() {
	h := e.replica.host
	e.campaigns, e.campaignAt = 0, h.now
	if e.replica.isOnlyVoter() {
		h.tickQuickly()
		return
	}
	e.campaignAt += electionTime + 2*h.liveness.lag.current + e.turn()
	e.begunAt = h.now
}

// dropLeader gives up on a follower's leader, and campaigns if it is first in turn.
func (e *elector) dropLeader() {
	r, h := e.replica, e.replica.host
	if r.leading != nil {
		return
	}
	// ForgetLeader cannot fail on a follower.
	_ = r.raft.ForgetLeader()
	r.markDirty()
	r.leader = 0
	r.announce()
	h.tickQuickly()
	e.campaigns, e.campaignAt, e.begunAt = 0, h.now+e.turn(), 0
	if e.campaignAt == h.now && h.pacer.admitCampaign(r) {
		e.campaign()
	}
}

// leaderStraggles is false for a voter that has lately done no better, since stalls may come from leading.
func (e *elector) leaderStraggles() bool {
	r, h := e.replica, e.replica.host
	return r.readers.keen() && h.now >= e.deposedUntil && h.liveness.isLessSteady(h.liveness.peer(r.leader))
}

// hasten campaigns for a range whose readers wait for a leader that has fallen silent, if an election would be quick. However far
// false alarms have stretched that leader's time limit, such a one moves only this range's leadership.
func (e *elector) hasten() {
	r, h := e.replica, e.replica.host
	if r.leader == 0 || r.leading != nil || h.now < max(e.campaignAt, e.ledAt+hastyInterval) || !r.counts() || !r.role().Votes() {
		return
	}
	p, quickDisk := h.liveness.peer(r.leader), max(h.disk.writeTime.high(), h.disk.syncingFor(h.now)) < tickInterval/2
	limit := longSilence
	if p.timeout < minSilenceTimeout*9/8 && r.readers.unmetWaits >= hastyWaits {
		limit = hastySilence
	}
	if quickDisk && h.liveness.silence(p)-h.beat.stalledNow() > limit && h.pacer.admitReplacement(r) {
		e.campaign()
	}
}

// yield lets an election that is under way finish.
func (e *elector) yield() {
	h := e.replica.host
	e.campaignAt = max(e.campaignAt, h.now+electionTime/2+2*h.liveness.lag.current+h.jitter(turnInterval))
	e.begunAt = h.now
}

// isDue reports whether it is time to campaign. That would discard the votes that are still on their way, so it
// goes by the round trips of this moment, which queues lengthen and the end of a stall shortens.
func (e *elector) isDue() bool {
	r := e.replica
	return r.host.now >= e.campaignAt && r.host.now >= e.begunAt+electionTrips*r.answerTime()
}

func (h *Host) jitter(limit time.Duration) time.Duration {
	return time.Duration(h.random.Int64N(int64(limit)))
}

func (e *elector) campaign() {
	r, h := e.replica, e.replica.host
	delay := min(turnInterval<<min(e.campaigns, 8), maxCampaignDelay)
	e.campaignAt = h.now + delay/2 + h.jitter(delay)
	e.campaigns, e.campaignedAt, e.begunAt = e.campaigns+1, h.now, h.now
	if r.role().Votes() && r.maySupport(r.log.end()) {
		e.votes = slices.DeleteFunc(e.votes, func(v vote) bool { return v.GetType() == raftpb.MsgPreVoteResp })
		e.forgetful = nil
		// Campaign cannot fail: Raft ignores it if the time is wrong.
		_ = r.raft.Campaign()
		r.markDirty()
	}
	if e.campaigns > 1 || !r.role().Votes() {
		r.probeAll()
	}
}

// admitPreVote reports whether a pre-vote may reach Raft. A replica with a leader
// that it has just heard from grants none, so one node's trouble deposes nobody.
func (e *elector) admitPreVote(m *message) bool {
	r, h := e.replica, e.replica.host
	if h.now < e.countedBy && e.favoured() != 0 {
		return false
	}
	// A pre-vote is for the term after the candidate's own.
	if m.raft.GetTerm() > r.log.term+1 {
		// This replica's leader, even if that is itself, has been superseded.
		return true
	}
	if r.leading != nil {
		r.heartbeat()
		return false
	}
	// A leader that this replica's members lack cannot be asked whether it still leads.
	if r.leader != m.node && r.state.members.on(r.leader) != nil {
		// The candidate may have readers waiting, and be a tick ahead in timing out. Its time limit is enough for both.
		p := h.liveness.peer(r.leader)
		h.liveness.watchKeenly(r.leader, h.now)
		doubted := h.liveness.silence(p)-h.beat.stalledNow() > min(h.liveness.silenceLimit(p)*2/5, minSilenceTimeout-tickInterval)
		if !p.down && !doubted && !e.leaderIsFar() {
			r.activate()
			e.checkLeader()
			return false
		}
	}
	last := r.log.lastIndex()
	term := r.log.termAt(last)
	behind := m.raft.GetLogTerm() < term || m.raft.GetLogTerm() == term && m.raft.GetIndex() < last
	level := m.raft.GetLogTerm() == term && m.raft.GetIndex() == last
	if level && m.from > r.self && r.role().Votes() && h.now < e.campaignedAt+tickInterval/2 {
		// Two that start together would split the vote, so the lower id goes first.
		return false
	}
	if behind && (r.leader != 0 || e.campaigns == 0) {
		// The candidate cannot have this vote, so waiting for it would be in vain.
		e.campaign()
	}
	return true
}

// favoured returns the other live node that has this replica's vote in an open election, or 0.
func (e *elector) favoured() topology.NodeID {
	r, h := e.replica, e.replica.host
	if node := r.nodeOf(topology.ReplicaID(r.log.vote)); r.leader == 0 && node != 0 && node != h.node && h.liveness.live(node) {
		return node
	}
	return 0
}

// checkLeader asks the supposed leader to show that it still is one.
func (e *elector) checkLeader() {
	if e.replica.host.now >= e.probedAt+probeInterval {
		e.replica.probe(e.replica.leader)
	}
}

func (e *elector) tick() {
	r, h := e.replica, e.replica.host
	active := h.now < r.activeUntil
	if r.leader != 0 {
		if active {
			r.watchFor(r.leader)
		}
		if h.liveness.live(r.leader) {
			if active && (e.leaderIsFar() || e.leaderStraggles()) && e.isDue() && h.pacer.admitReplacement(r) {
				e.campaign()
			} else if h.now >= e.auditAt {
				e.auditAt = h.now + auditInterval
				r.probeAll()
			}
			return
		}
	} else if active {
		r.watchMembers()
	}
	if h.disk.synced < r.log.termAtPosition {
		// The other voters' disks may be as slow, and a new term would start their syncs all over.
		e.campaignAt = max(e.campaignAt, h.now+3*min(h.now-e.votedAt, h.disk.syncingFor(h.now)))
		if favoured := e.favoured(); favoured != 0 {
			e.countedBy = h.now + min(h.now-e.votedAt, electionTime)
			r.tell(favoured, message{kind: kindSyncingVote, term: r.log.term})
		}
	} else if e.isDue() && h.pacer.admitCampaign(r) {
		// Raft does not campaign while a change of members is committed and not applied.
		if r.raft.BasicStatus().RaftState != raft.StateFollower || r.forgetUnreleased() {
			e.campaign()
		}
	}
}

// awaitVote keeps a candidate from starting over while a vote for it is being synced.
func (e *elector) awaitVote(m *message) {
	if r := e.replica; m.term == r.log.term && r.raft.BasicStatus().RaftState == raft.StateCandidate {
		e.campaignAt = max(e.campaignAt, r.host.now+electionTime)
	}
}

func (r *replica) watchMembers() {
	for _, m := range r.state.members {
		r.watchFor(m.Node)
	}
}

// watchFor watches a member of a range, keenly if readers depend on it.
func (r *replica) watchFor(node topology.NodeID) {
	h := r.host
	if r.readers.keen() {
		h.liveness.watchKeenly(node, h.now)
	} else {
		h.liveness.watch(node)
	}
}

// peerDown gives up on a node as leader, and as a follower that takes entries as they come.
func (h *Host) peerDown(node topology.NodeID) {
	h.tickQuickly()
	for _, r := range h.ordered {
		m := r.state.members.on(node)
		switch {
		case !r.usable():
		case r.leader == node:
			r.election.dropLeader()
		case m != nil && r.raft.BasicStatus().RaftState == raft.StatePreCandidate:
			// It may have been too early for the other voters.
			r.election.campaignAt, r.election.begunAt = min(r.election.campaignAt, h.now+r.election.turn()), 0
		case r.leading != nil && m != nil:
			r.raft.ReportUnreachable(uint64(m.ID))
		}
	}
}

func (h *Host) peerReturned(node topology.NodeID) {
	h.tickQuickly()
	for _, r := range h.ordered {
		switch {
		case !r.usable() || r.state.members.on(node) == nil:
		case r.leading != nil:
			r.heartbeat()
		case r.leader == 0:
			// If the alarm was false, the node still leads.
			r.probe(node)
			r.election.awaitLeader()
		default:
			// The leader may have changed while the two were apart.
			r.election.auditAt = min(r.election.auditAt, h.now+idleInterval)
		}
	}
}
