package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"shoal/internal/clock"
	"shoal/internal/values/topology"
)

const (
	// roundInterval is how often a leader looks for members that have fallen behind.
	roundInterval = 100 * time.Millisecond
	// A member keeps pace once it has lost little ground in each of steadyLaps in a row.
	lapInterval, steadyLaps = 2 * time.Second, 3
	// transferTimeout bounds the pause in writes while leadership is handed over.
	transferTimeout = 200 * time.Millisecond
	// transferBackoff separates the attempts that a leader makes of its own accord.
	transferBackoff = 500 * time.Millisecond
	// stepDownAfter is how long a leader goes on without a majority.
	stepDownAfter = 2 * time.Second
)

// leadership is what a replica knows only while it leads, in one term.
type leadership struct {
	term      uint64
	followers []*follower
	marking
	releasing
	// opening is set until that entry is proposed.
	opening *opening
	// administering is set while a change to the range itself is in flight.
	administering bool
	// placedAt is the index of the last entry that names new files, and livesAt that of the last that names lives.
	placedAt, livesAt uint64

	// appliedAtRound and lastAtRound are from the last round, which ended at
	// roundAt-roundInterval. A member that has not reached them since is behind.
	roundAt                     time.Duration
	appliedAtRound, lastAtRound uint64
	majorityAt                  time.Duration
	// appliedAtLap is from the last lap, which ended at lapAt-lapInterval.
	lapAt        time.Duration
	appliedAtLap uint64
	// largeAt is when the last large write started.
	largeAt time.Duration

	// successor is the node that leadership is being handed to, since transferAt.
	successor  topology.NodeID
	transferAt time.Duration
	// outreachedSince is since when another voter has reached more voters than this one, or 0.
	outreachedSince time.Duration
	merge           mergeProgress
}

// follower is what a leader knows of a member. Of itself it keeps only acknowledged.
type follower struct {
	id             topology.ReplicaID
	match, applied uint64
	acknowledged   tally[uint64]
	// marked is of the stamps of the marks that it holds.
	marked tally[topology.Stamp]
	// ready says that the member is taking entries as they come.
	ready bool
	// laps counts those in a row that it ended with all history, and having lost little ground.
	laps int
	// It applied gained entries in the last lap, up to appliedAtLap.
	gained, appliedAtLap uint64
	// partial says that the member has reported a lack of history.
	partial bool
	// fetching says that it is a learner, and was last found to lack some files.
	fetching bool
	// absent members need a snapshot, and lost ones a new replica id.
	absent, lost bool
	// Until probeAt, no answer to a heartbeat has Raft probe the member again.
	probeAt time.Duration
}

func (l *leadership) follower(id topology.ReplicaID) *follower {
	for _, f := range l.followers {
		if f.id == id {
			return f
		}
	}
	f := &follower{id: id}
	l.followers = append(l.followers, f)
	return f
}

func (r *replica) becomeLeader() {
	h := r.host
	h.elections++
	r.leading = &leadership{
		term: r.log.term, releasing: releasing{proposed: r.log.lastIndex()},
		roundAt: h.now + tickInterval, appliedAtRound: r.log.lastIndex(), lastAtRound: r.log.lastIndex(), majorityAt: h.now,
	}
	r.election.campaigns, r.leading.closeDue = 0, true
	r.activate()
	r.beginOpening()
	r.writes.proposeSoon()
}

// advanceLeader follows each round of Raft's work.
func (r *replica) advanceLeader() {
	if r.leading.opening != nil {
		r.pursueOpening()
		return
	}
	r.postponePassed()
	r.closeStamps()
}

func (r *replica) noteFollower(m *message) {
	if r.leading != nil && r.state.members.withID(m.from) != nil {
		f := r.leading.follower(m.from)
		f.applied, f.partial, f.absent = m.index, !m.flag, false
	}
}

// repeatsProbe reports whether an answer to a heartbeat would only send a member its backlog again. Raft does that
// for each answer while it probes, and a node that resumes answers all the heartbeats of its pause at once.
func (r *replica) repeatsProbe(m *message) (repeats bool) {
	if r.leading == nil || m.raft.GetTerm() != r.log.term {
		return false
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != uint64(m.from) || progress.State != tracker.StateProbe {
			return
		}
		f := r.leading.follower(m.from)
		if repeats = r.host.now < f.probeAt; !repeats {
			f.probeAt = r.host.now + roundInterval*3/4
		}
	})
	return repeats
}

// handleMissing acts on word that a member does not have its replica.
func (r *replica) handleMissing(m *message) {
	if r.leader == m.node {
		r.election.dropLeader()
	}
	// A snapshot from before that entry may be of no use to the member.
	r.hearOfCommit(m.index, m.term)
	if !r.usable() {
		return
	}
	missing := r.state.members.withID(m.from)
	if missing == nil {
		return
	}
	r.noteForgetful(missing, m)
	if r.leading != nil {
		f := r.leading.follower(m.from)
		f.absent, f.lost, f.ready = m.kind == kindAbsent, f.lost || m.kind == kindLost, false
		r.raft.ReportUnreachable(uint64(m.from))
	}
	// A range with no leader may need that member's vote to get one.
	if m.kind == kindAbsent && (r.leading != nil || r.leader == 0 && missing.Role.Votes() && r.election.campaigns > 2) {
		r.host.sender.offer(r, missing)
	}
}

// responsive reports whether a member can be expected to vote and take entries.
func (r *replica) responsive(m *member) bool {
	h := r.host
	if r.hasDiverged(m) {
		return false
	}
	if m.Node == h.node || r.leading == nil {
		return h.liveness.live(m.Node)
	}
	return h.liveness.live(m.Node) && !r.leading.follower(m.ID).lost
}

// hasMajority reports whether the range can commit, as far as this replica knows.
func (r *replica) hasMajority() bool {
	return r.canFormQuorum(func(m *member) bool {
		if m.ID == r.self {
			return r.counts()
		}
		return r.responsive(m) && (r.leading == nil || !r.leading.follower(m.ID).partial)
	})
}

// caughtUp reports whether a member is caught up and holds the whole history.
func (r *replica) caughtUp(m *member) bool {
	if m.Node == r.host.node {
		return r.complete
	}
	f := r.leading.follower(m.ID)
	return r.responsive(m) && f.ready && !f.partial && !r.seemsSuspect(m)
}

// keepsPace reports whether a member follows at a steady distance. One that is over a round away
// is never caught up while the range is written.
func (r *replica) keepsPace(m *member) bool {
	f := r.leading.follower(m.ID)
	return r.responsive(m) && f.laps >= steadyLaps && !f.partial && !f.absent
}

func (r *replica) endLap() {
	l := r.leading
	for _, m := range r.state.members {
		f := l.follower(m.ID)
		f.gained, f.appliedAtLap = f.applied-min(f.appliedAtLap, f.applied), f.applied
		// However slow it is, a member is worth more than a voter that is gone.
		steady := f.applied >= l.appliedAtLap || f.gained > (r.state.index-l.appliedAtLap)*7/8 || m.replaces != 0 && r.host.longDown(m.replaces)
		if r.responsive(&m) && f.applied > 0 && steady && !f.partial && !f.absent {
			f.laps++
		} else {
			f.laps = 0
		}
	}
	l.lapAt, l.appliedAtLap = r.host.now+lapInterval, r.state.index
}

func (r *replica) heartbeat() {
	r.raft.Tick()
	r.markDirty()
}

func (r *replica) beatLeader() {
	if r.leading.closeDue = r.readers.closesAhead(); r.writes.queued.bytes > 0 {
		r.writes.proposeSoon()
	} else if !r.dirty {
		r.closeStamps()
	}
}

func (r *replica) tickLeader() {
	h := r.host
	l := r.leading
	ahead, writing := r.readers.closesAhead(), r.writes.queued.bytes > 0 || len(r.writes.pending) > 0
	if waited := r.readers.demand.Stamp > max(l.closing, r.state.closed); ahead || writing || waited {
		r.activate()
		// Writes get the same stamp if they wait for the beat.
		if !ahead || waited || r.writes.queued.bytes >= promptBytes {
			r.writes.proposeSoon()
		}
	}
	if l.opening != nil {
		if r.activate(); r.isOverdue(l.opening.askedAt) {
			r.askMemories()
		}
		r.markDirty()
	}
	r.repeatLostMarks()
	r.proposeLives()
	if h.now < r.activeUntil {
		r.watchMembers()
	}
	if l.successor != 0 && h.now >= l.transferAt+transferTimeout+max(2*h.liveness.lag.current, electionTrips*r.answerTime()) {
		// Naming the leader itself cancels a transfer.
		l.successor = 0
		r.raft.TransferLeader(uint64(r.self))
		r.writes.proposeSoon()
	}
	if h.now >= l.roundAt || len(r.changes) > 0 || h.draining {
		r.recount()
		r.reviewFollowers()
		if r.canFormQuorum(func(m *member) bool { return r.responsive(m) && !l.follower(m.ID).absent }) {
			l.majorityAt = h.now
		} else if h.now >= l.majorityAt+stepDownAfter {
			r.restartRaft()
			return
		}
		r.pursueChanges()
		if h.draining || !r.complete {
			r.handOver(func(*member) bool { return true })
		} else if h.liveness.slow() {
			if to := r.successorAmong(r.isQuickerThanLeader); to != nil && h.pacer.admitReplacement(r) {
				r.transfer(to)
			}
		}
		r.yieldToWiderReach()
	}
}

// reviewFollowers sends heartbeats or snapshots to members that have fallen
// behind. Raft resends entries only in answer to a heartbeat, and a range whose
// members are all up to date sends none.
func (r *replica) reviewFollowers() {
	h := r.host
	l, lagging := r.leading, false
	r.settled = r.log.lastIndex()
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		m := r.state.members.withID(topology.ReplicaID(id))
		if m.Node == h.node {
			return
		}
		f := l.follower(m.ID)
		f.match = progress.Match
		f.ready = progress.State == tracker.StateReplicate && f.applied >= l.appliedAtRound && !f.absent
		if f.lost || r.hasDiverged(m) {
			return
		}
		r.settled = min(r.settled, f.match)
		if !h.liveness.live(m.Node) {
			return
		}
		lagging = lagging || !f.ready || f.match < l.lastAtRound || f.partial && m.needsHistory()
		if progress.Next <= r.log.baseIndex {
			h.sender.offer(r, m)
		}
	})
	r.log.trim(min(r.settled, r.state.index))
	if h.now < l.roundAt {
		return
	}
	if h.now >= l.lapAt {
		r.endLap()
	}
	if lagging {
		r.heartbeat()
		h.tickQuickly()
	}
	l.roundAt, l.appliedAtRound, l.lastAtRound = h.now+roundInterval, r.state.index, r.log.lastIndex()
}

// canLead reports whether a member could take over at once.
func (r *replica) canLead(m *member) bool {
	h := r.host
	return m.Node != h.node && (m.Role == topology.Voter || m.Role == topology.IncomingVoter) && !m.leaving &&
		r.caughtUp(m) && r.leading.follower(m.ID).applied >= r.changedAt && !h.unfitToLead(m) && !h.isStalled(m.Node) && !h.liveness.isFar(r, m.Node)
}

// handOver transfers leadership to a member that suits.
func (r *replica) handOver(suits func(*member) bool) {
	if to := r.successorAmong(suits); to != nil {
		r.transfer(to)
	}
}

// successorAmong returns a member that suits and can take over now, an incoming voter first, or nil.
func (r *replica) successorAmong(suits func(*member) bool) *member {
	l := r.leading
	if !r.canAdminister() || l.transferAt != 0 && r.host.now < l.transferAt+transferBackoff {
		return nil
	}
	var best *member
	count := uint64(len(r.state.members))
	for i := range count {
		m := &r.state.members[(i+uint64(r.id))%count]
		if r.canLead(m) && suits(m) && (best == nil || m.Role == topology.IncomingVoter) {
			best = m
		}
	}
	return best
}

// closeFurther lengthens the lead once, so that it lasts through a handover or a change to the range.
func (r *replica) closeFurther() {
	if l := r.leading; r.readers.closesAhead() {
		l.closeTo = max(l.closeTo, r.host.clock.Estimate()+clock.Ticks(min(r.readers.lead()+tickInterval, r.host.settings.Lead)))
		r.closeStamps()
	}
}

func (r *replica) transfer(to *member) {
	r.closeFurther()
	r.leading.successor, r.leading.transferAt = to.Node, r.host.now
	r.raft.TransferLeader(uint64(to.ID))
	r.activate()
	r.markDirty()
}
