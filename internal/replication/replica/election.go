package replica

import (
	"time"

	"shoal/internal/values/topology"
)

const (
	// turnInterval separates the voters' first attempts, and is the first retry delay.
	turnInterval = 2 * tickInterval
	// electionTime is how long an election, or word from a leader, is given to arrive.
	electionTime     = 120 * time.Millisecond
	maxCampaignDelay = 1500 * time.Millisecond
	// probeInterval paces the questions to a leader that may not be one.
	probeInterval = 100 * time.Millisecond
)

// setLeader follows the Raft group's view of who leads.
func (h *Host) setLeader(r *replica, leader topology.NodeID) {
	if r.leading != nil && (leader != h.node || r.leading.term != r.log.term) {
		refusal := &Refusal{Reason: NotLeader, Range: r.state.desc, Leader: leader}
		if leader == 0 {
			refusal.Leader = r.leading.successor
		}
		r.leading, r.leader = nil, h.node
		h.failQueued(r, refusal)
	} else if leader == r.leader {
		return
	}
	hadLiveLeader := r.leader != 0 && h.liveness.live(r.leader)
	r.leader = leader
	switch {
	case leader == h.node:
		h.becomeLeader(r)
	case leader == 0 && hadLiveLeader:
		h.awaitLeader(r)
	case leader != 0:
		r.auditAt = h.now + auditInterval
		if r.unmet() {
			h.reportDemand(r)
		}
	}
	h.announce(r)
}

// turn returns how long this voter leaves it to others to campaign. All voters
// work out the same order, which differs from range to range, so that a failed
// node's leadership spreads.
func (h *Host) turn(r *replica) time.Duration {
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
func (h *Host) awaitLeader(r *replica) {
	r.campaigns, r.campaignAt = 0, h.now
	if r.isOnlyVoter() {
		h.tickQuickly()
		return
	}
	r.campaignAt += electionTime + 2*h.liveness.lag.current + h.turn(r)
}

// dropLeader gives up on a follower's leader, and campaigns if it is first in turn.
func (h *Host) dropLeader(r *replica) {
	if r.leading != nil {
		return
	}
	// ForgetLeader cannot fail on a follower.
	_ = r.raft.ForgetLeader()
	h.markDirty(r)
	r.leader = 0
	h.announce(r)
	h.tickQuickly()
	r.campaigns, r.campaignAt = 0, h.now+h.turn(r)
	if r.campaignAt == h.now {
		h.campaign(r)
	}
}

// yieldToElection lets an election that is under way finish.
func (h *Host) yieldToElection(r *replica) {
	r.campaignAt = max(r.campaignAt, h.now+electionTime/2+2*h.liveness.lag.current+h.jitter(turnInterval))
}

func (h *Host) jitter(limit time.Duration) time.Duration {
	return time.Duration(h.random.Int64N(int64(limit)))
}

func (h *Host) campaign(r *replica) {
	delay := min(turnInterval<<min(r.campaigns, 8), maxCampaignDelay)
	r.campaignAt = h.now + delay/2 + h.jitter(delay)
	r.campaigns, r.campaignedAt = r.campaigns+1, h.now
	if r.role().Votes() {
		// Campaign cannot fail: Raft ignores it if the time is wrong.
		_ = r.raft.Campaign()
		h.markDirty(r)
	}
	if r.campaigns > 1 || !r.role().Votes() {
		h.probeAll(r)
	}
}

// admitPreVote reports whether a pre-vote may reach Raft. A replica with a leader
// that it has just heard from grants none, so one node's trouble deposes nobody.
func (h *Host) admitPreVote(r *replica, m *message) bool {
	// A pre-vote is for the term after the candidate's own.
	if m.raft.GetTerm() > r.log.term+1 {
		// This replica's leader, even if that is itself, has been superseded.
		return true
	}
	if r.leading != nil {
		h.heartbeat(r)
		return false
	}
	// A leader that this replica's members lack cannot be asked whether it still leads.
	if r.leader != m.node && r.state.members.on(r.leader) != nil {
		// The candidate may have readers waiting, and be a tick ahead in timing out.
		p := h.liveness.peer(r.leader)
		h.liveness.watchKeenly(r.leader, h.now)
		doubted := h.now < p.watchUntil && h.now-max(p.reached, p.watchFrom) > h.liveness.silenceLimit(p)-tickInterval
		if !p.suspect && !doubted && !h.leaderIsFar(r) {
			h.activate(r)
			h.checkLeader(r)
			return false
		}
	}
	last := r.log.lastIndex()
	term := r.log.termAt(last)
	behind := m.raft.GetLogTerm() < term || m.raft.GetLogTerm() == term && m.raft.GetIndex() < last
	level := m.raft.GetLogTerm() == term && m.raft.GetIndex() == last
	if level && m.from > r.self && r.role().Votes() && h.now < r.campaignedAt+tickInterval/2 {
		// Two that start together would split the vote, so the lower id goes first.
		return false
	}
	if behind && (r.leader != 0 || r.campaigns == 0) {
		// The candidate cannot have this vote, so waiting for it would be in vain.
		h.campaign(r)
	}
	return true
}

// checkLeader asks the supposed leader to show that it still is one.
func (h *Host) checkLeader(r *replica) {
	if h.now >= r.probedAt+probeInterval {
		h.probe(r, r.leader)
	}
}

func (h *Host) tickFollower(r *replica) {
	active := h.now < r.activeUntil
	if r.leader != 0 {
		if active {
			h.watchFor(r, r.leader)
		}
		if h.liveness.live(r.leader) {
			if active && h.now >= r.campaignAt && h.leaderIsFar(r) {
				h.campaign(r)
			} else if h.now >= r.auditAt {
				r.auditAt = h.now + auditInterval
				h.probeAll(r)
			}
			return
		}
	} else if active {
		h.watchMembers(r)
	}
	if h.now >= r.campaignAt {
		h.campaign(r)
	}
}

func (h *Host) watchMembers(r *replica) {
	for _, m := range r.state.members {
		h.watchFor(r, m.Node)
	}
}

// watchFor watches a member of a range, keenly if readers depend on it.
func (h *Host) watchFor(r *replica, node topology.NodeID) {
	if h.keen(r) {
		h.liveness.watchKeenly(node, h.now)
	} else {
		h.liveness.watch(node)
	}
}

// peerSuspected gives up on a node as leader, and as a follower that takes entries as they come.
func (h *Host) peerSuspected(node topology.NodeID) {
	h.tickQuickly()
	for _, r := range h.ordered {
		m := r.state.members.on(node)
		switch {
		case !h.usable(r):
		case r.leader == node:
			h.dropLeader(r)
		case r.leading != nil && m != nil:
			r.raft.ReportUnreachable(uint64(m.ID))
		}
	}
}

func (h *Host) peerReturned(node topology.NodeID) {
	h.tickQuickly()
	for _, r := range h.ordered {
		switch {
		case !h.usable(r) || r.state.members.on(node) == nil:
		case r.leading != nil:
			h.heartbeat(r)
		case r.leader == 0:
			h.awaitLeader(r)
		default:
			// The leader may have changed while the two were apart.
			r.auditAt = min(r.auditAt, h.now+idleInterval)
		}
	}
}
