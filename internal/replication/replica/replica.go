package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/contract/statemachine"
	"shoal/internal/values/topology"
)

// condition is where a replica is in its life.
type condition uint8

const (
	// installing waits for the store to save the replica's first state. Until then
	// its log is left as it was, so that a crash finds log and store in step.
	installing condition = iota
	// running has a Raft group. It takes part only if it is also of this epoch.
	running
	// broken keeps its data and log until a snapshot replaces it, or it is removed.
	broken
	// dropping waits for its tombstone to be durable.
	dropping
	gone
)

// replica is one range on this node.
type replica struct {
	host *Host
	id   topology.RangeID
	// resting says that it takes only some ticks. led is its part in Host.led, as of the last that it took.
	resting bool
	led     ledRanges

	self      topology.ReplicaID
	epoch     Epoch
	condition condition
	state     state
	data      statemachine.Range
	log       *rangeLog
	// damage, if set, is why the store could not load data. The replica then never runs.
	damage error
	// raft is set while the replica is running, and local while it is usable.
	raft  *raft.RawNode
	local *Local
	dirty bool
	// onBeat says that the entries which Raft has yet to hand over were made at a beat.
	onBeat bool

	// released is log.commit, or will be once Raft has handed over the entries.
	released uint64
	job      *dataJob
	// saveDue and forgetDue ask for those jobs next.
	saveDue, forgetDue bool
	// awaitsTurn says that it is far behind, and that other replicas are catching up first.
	awaitsTurn bool

	// leader is 0 if none is known. leading is set on the leader.
	leader  topology.NodeID
	leading *leadership
	// unlisted says where to answer replicas that the description does not list yet.
	unlisted map[topology.ReplicaID]topology.NodeID
	// spareAnswer, unless it is 0, is the index of an acknowledgement that the leader has not asked for.
	spareAnswer uint64
	// settled is the entry that every member holds.
	settled uint64
	// changedAt is the last entry that changed the description, or a life.
	changedAt uint64
	// outgoingSince is when this replica first led on its way out of a joint configuration, or 0.
	// It outlasts the term, since a successor that fails to be elected gives leadership back.
	outgoingSince time.Duration
	// The leader and its followers watch each other until activeUntil.
	activeUntil time.Duration

	// vouchedLife is the last for which the replica has taken an operator's word.
	vouchedLife    Life
	toldSuspectsAt time.Duration
	// rejoin is set while a replica whose range has no lives may lack entries that it acknowledged. rejoiningUntil says how long others count as such.
	rejoin         *rejoin
	rejoiningUntil map[topology.NodeID]time.Duration
	// diverged says that the range has lost committed entries that this replica holds. divergedMembers have said that of themselves.
	diverged        bool
	divergedMembers []topology.ReplicaID
	// keptUntil, unless it is 0, is when a replica that has missed a leap may be deleted.
	keptUntil time.Duration
	// lastWrite is the index of the newest entry that has writes, and was applied at lastWriteAt.
	lastWrite   uint64
	lastWriteAt time.Duration

	election elector
	writes   proposer
	answers  securer
	readers  closer
	changes  []*pendingChange

	// fedUntil is how long entries are passed on for followers.
	fedUntil time.Duration

	saving        bool
	unsavedSplits int
	// abortedAt is the last generation at which the left neighbour asked for an unlock.
	abortedAt uint64
	// mergedAwayAt is when the range was first known to be merged away, or 0.
	mergedAwayAt time.Duration
	// discardUpTo is the replica id for the tombstone of a replica that is dropping.
	discardUpTo topology.ReplicaID
	// complete says that the replica durably holds all history. While it does not,
	// withheld is the newest acknowledgement that it could not give in full.
	complete bool
	withheld *raftpb.Message
	// haltedAs is the id that the replica had when it was halted, if it was.
	haltedAs topology.ReplicaID
	// offerAt and pullAt delay a retry of a snapshot and of a history request.
	offerAt    map[topology.NodeID]time.Duration
	pullAt     time.Duration
	pullSource int
}

func byRangeID(a, b *replica) int { return cmp.Compare(a.id, b.id) }

// newReplica needs s to have a member on this node.
func (h *Host) newReplica(s state, data statemachine.Range) *replica {
	self := s.members.on(h.node)
	r := &replica{host: h, id: s.desc.ID, self: self.ID, epoch: self.epoch, state: s, data: data, changedAt: s.index}
	r.election.replica, r.writes.replica, r.answers.replica, r.readers.replica = r, r, r, r
	return r
}

// usable reports whether a replica may vote, acknowledge and answer.
func (r *replica) usable() bool {
	h := r.host
	return r.condition == running && !r.diverged && r.epoch == h.identity.epoch && h.identity.verified && !h.stopped
}

func (r *replica) role() topology.Role { return r.state.members.withID(r.self).Role }

func (r *replica) isOnlyVoter() bool {
	return r.state.members.majority(func(m *member) bool { return m.ID == r.self })
}

// attachLog makes the range's log continue from the replica's state. Entries
// are kept if they do. Otherwise they are all either within that state or in
// conflict with it, and so were never committed.
func (r *replica) attachLog() {
	l := r.host.disk.logs[r.id]
	if l != nil && l.replica != r.self {
		r.host.held.drop(r.id)
	}
	if l == nil || l.replica != r.self {
		l = &rangeLog{id: r.id, replica: r.self}
		r.host.disk.logs[r.id] = l
	}
	if !l.matches(r.state.index, r.state.term) {
		l.restartAt(r.state.index, r.state.term)
	}
	if l.term < r.state.term {
		l.term, l.vote = r.state.term, 0
	}
	l.commit = min(max(l.commit, r.state.index), l.lastIndex())
	l.idle = false
	if l.lastIndex() == r.state.index {
		l.needed = logPlace{}
	}
	r.log, r.diverged = l, l.diverged
}

// launch starts a replica from a state that the store has been given, unless the
// log shows that the replica has since been further, or has been removed.
func (r *replica) launch() {
	h := r.host
	switch l := h.disk.logs[r.id]; {
	case l.bars(r.self):
		r.dropData()
	case l != nil && l.replica == r.self && l.baseIndex > r.state.index:
		h.logger.Warn("a replica's saved data is older than its log; it will be rebuilt from peers", "range", r.id)
		r.log, r.condition = l, broken
	case r.damage != nil:
		h.logger.Error("a replica's saved data is damaged; it will be rebuilt from peers", "range", r.id, "error", r.damage)
		r.attachLog()
		r.condition, r.log.idle = broken, true
	default:
		h.finalized = h.finalized || r.state.members.hasLives()
		r.beginRejoin(h.witnesses())
		r.attachLog()
		h.disk.record(r.log, r.log.lastIndex())
		r.restartRaft()
	}
}

// finishInstall runs once the store has saved a replica's first state.
func (r *replica) finishInstall() {
	h := r.host
	if r.condition != installing {
		return
	}
	if h.identity.moved != 0 {
		h.identity.moved = 0
		h.disk.recordIdentity()
	}
	if l := h.disk.logs[r.id]; l != nil {
		// Whatever data had diverged is gone.
		l.diverged = false
	}
	r.launch()
	h.locals.republish(func() {})
}

// restartRaft gives a replica a new Raft group, as a follower with no leader. As
// after a crash, whatever the old group had not yet handed over is lost.
func (r *replica) restartRaft() {
	r.finishJob()
	r.released = r.log.commit
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(r.self), Storage: raftStorage{r.log, r.state.members}, Applied: r.state.index,
		// Only leaders are ticked, once for each round of heartbeats.
		HeartbeatTick: 1, ElectionTick: 1 << 30,
		MaxSizePerMsg: 1 << 20, MaxCommittedSizePerReady: math.MaxInt64,
		MaxInflightMsgs: 512, MaxInflightBytes: 4 << 20,
		AsyncStorageWrites: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		// canAdminister allows one change at a time, and applying it checks it.
		DisableConfChangeValidation: true,
		Logger:                      raftLogger{r.host, r.id},
	})
	if err != nil {
		panic(fmt.Sprintf("BUG: range %d: %v", r.id, err))
	}
	r.raft, r.condition, r.withheld = node, running, nil
	r.election.votes, r.election.forgetful = nil, nil
	r.reviewHistory()
	r.setLeader(0)
	r.election.awaitLeader()
	r.markDirty()
}

func (r *replica) markDirty() {
	h := r.host
	if !r.dirty {
		r.dirty, r.resting = true, false
		h.dirty = append(h.dirty, r)
		h.flushSoon()
	}
}

// advanceDirty serves the dirty replicas in turn, until they have no work.
func (h *Host) advanceDirty() {
	next := 0
	for ; next < len(h.dirty) && !h.stopped; next++ {
		r := h.dirty[next]
		if r.condition == running {
			r.writes.proposeDue()
			r.advance()
		}
		r.dirty = false
		if r.condition == running && (r.raft.HasReady() || r.writes.urgent && r.writes.canPropose()) {
			r.markDirty()
		}
	}
	rest := copy(h.dirty, h.dirty[next:])
	clear(h.dirty[rest:])
	h.dirty = h.dirty[:rest]
}

// advance does one round of a Raft group's work, and goes on applying.
//
// Entries count as stored as soon as they are in memory. Only votes and
// acknowledgements wait for the sync, the leader's own included. So a replica
// with a slow disk still applies, and serves, what the others have committed.
func (r *replica) advance() {
	node := r.raft
	var responses []*raftpb.Message
	if node.HasReady() {
		responses = r.takeReady()
	} else if r.leading != nil {
		r.commit(0)
	}
	r.log.commit = r.released
	r.startNextJob()
	if r.raft != node {
		return
	}
	if r.leading != nil {
		r.advanceLeader()
	}
	r.deliverAfterSync(responses)
	r.answers.advance()
	r.log.trim(min(r.settled, r.state.index))
}

// takeReady stores and sends what Raft has ready. It returns the messages that may have to wait for a sync.
func (r *replica) takeReady() (responses []*raftpb.Message) {
	ready := r.raft.Ready()
	commit := r.log.commit
	r.store(&ready)
	// Raft reports no change if it forgot its leader and heard from it again.
	if ready.SoftState != nil || r.leader == 0 {
		r.setLeader(r.nodeOf(topology.ReplicaID(r.raft.BasicStatus().Lead)))
	}
	if r.leading != nil {
		r.commit(ready.GetCommit())
	}
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			responses = append(responses, m.GetResponses()...)
		case raftpb.MsgStorageApply:
			// Entries are applied as they are released.
		case raftpb.MsgVote:
			responses = append(responses, m)
		default:
			bare := m.GetType() == raftpb.MsgApp && len(m.GetEntries()) == 0 && r.log.commit > commit
			if l := r.leading; bare && l != nil && r.id != topology.MetaRange && r.isOpen() && !l.administering {
				m.Context = onlyCommits
			}
			r.deliver(m)
		}
	}
	return r.dropSpareAnswer(responses)
}

// onlyCommits marks an append that brings nothing but a commit index. No reader gains from it before
// the next mark, so it waits for another message or the tick, and needs no answer.
var onlyCommits = []byte{1}

func (r *replica) dropSpareAnswer(responses []*raftpb.Message) []*raftpb.Message {
	spare := r.spareAnswer
	r.spareAnswer = 0
	for i, m := range responses {
		if spare != 0 && m.GetType() == raftpb.MsgAppResp && !m.GetReject() && m.GetIndex() == spare {
			return slices.Delete(responses, i, i+1)
		}
	}
	return responses
}

// store takes a group's new entries and vote into the log. A commit index alone
// goes with the next write, or else is left to recordLastCommit.
func (r *replica) store(ready *raft.Ready) {
	l := r.log
	if hard := ready.HardState; !raft.IsEmptyHardState(hard) {
		if hard.GetTerm() != l.term || hard.GetVote() != l.vote {
			l.termAtPosition, r.election.votedAt = r.host.disk.next, r.host.now
		}
		l.term, l.vote = hard.GetTerm(), hard.GetVote()
	}
	l.commit = r.released
	after := l.lastIndex()
	if len(ready.Entries) > 0 {
		after = ready.Entries[0].GetIndex() - 1
		l.replaceAfter(after, ready.Entries)
	}
	if ready.MustSync && r.onBeat {
		r.host.disk.recordOfBeat(l, after)
	} else if ready.MustSync {
		r.host.disk.record(l, after)
	}
	r.onBeat = false
}

func (r *replica) deliverAfterSync(responses []*raftpb.Message) {
	held := responses[:0]
	for _, m := range responses {
		kind := m.GetType()
		if kind == raftpb.MsgVote || (kind == raftpb.MsgPreVoteResp || kind == raftpb.MsgVoteResp) && !m.GetReject() && m.GetTo() != uint64(r.self) {
			r.election.yield()
		}
		if kind == raftpb.MsgStorageAppendResp || kind == raftpb.MsgPreVoteResp {
			r.deliver(m)
		} else {
			held = append(held, m)
		}
	}
	if len(held) == 0 {
		return
	}
	node := r.raft
	r.host.disk.afterSync(func() {
		if r.raft == node {
			for _, m := range held {
				r.deliver(m)
			}
		}
	})
}

// deliver hands one of a group's messages to its addressee, which may be itself.
func (r *replica) deliver(m *raftpb.Message) {
	if m.GetType() == raftpb.MsgAppResp && !m.GetReject() {
		m = r.limitAcknowledgement(m)
	}
	if r.isOutdated(m) {
		return
	}
	to := topology.ReplicaID(m.GetTo())
	if to == r.self {
		r.step(m, r.isSuspect())
		return
	}
	node := r.nodeOf(to)
	if node == 0 || !r.usable() {
		return
	}
	out := message{kind: kindRaft, rangeID: r.id, from: r.self, to: to, index: r.state.index, flag: r.complete, raft: m, suspect: r.isSuspect()}
	if fromLeader(m) {
		out.index, out.flag = r.settled, r.readers.closesAhead()
		commit := m.GetCommit()
		if m.GetType() == raftpb.MsgApp {
			commit = min(commit, m.GetIndex()+uint64(len(m.GetEntries())))
		}
		m.Commit = new(r.log.releasedUpTo(commit))
	}
	r.host.frames.queue(node, out, !bytes.Equal(m.GetContext(), onlyCommits))
}

func fromLeader(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgApp || m.GetType() == raftpb.MsgHeartbeat
}

func (r *replica) stepRaft(m *raftpb.Message) {
	// The only errors are for replies from a replica that is no longer a member.
	_ = r.raft.Step(m)
	r.markDirty()
}

func (r *replica) nodeOf(id topology.ReplicaID) topology.NodeID {
	if m := r.state.members.withID(id); m != nil {
		return m.Node
	}
	return r.unlisted[id]
}

// tell sends a message to the member on the given node, if there is one.
func (r *replica) tell(node topology.NodeID, m message) { r.tellWhen(node, m, true) }

func (r *replica) tellWhen(node topology.NodeID, m message, prompt bool) {
	if to := r.state.members.on(node); to != nil {
		m.rangeID, m.from, m.to = r.id, r.self, to.ID
		r.host.frames.queue(node, m, prompt)
	}
}

func (r *replica) handleRaft(m *message) {
	h := r.host
	if len(r.divergedMembers) > 0 {
		r.divergedMembers = slices.DeleteFunc(r.divergedMembers, func(id topology.ReplicaID) bool { return id == m.from })
	}
	if r.state.members.withID(m.from) == nil {
		if r.unlisted == nil {
			r.unlisted = map[topology.ReplicaID]topology.NodeID{}
		}
		r.unlisted[m.from] = m.node
	}
	if m.suspect && !fromLeader(m.raft) {
		r.tellOfClearing(m.node)
	}
	if m.raft.GetType() == raftpb.MsgPreVote {
		// It may have yet to hear that it votes.
		r.takeVouch()
	}
	switch kind := m.raft.GetType(); {
	case kind == raftpb.MsgTransferLeader:
		// A leader that has just been deposed forwards these. Raft would drop all proposals
		// until that transfer ends, and only the Host's own transfers time out.
		return
	case r.conflictsWith(m.raft):
		r.diverge(m.node)
		return
	case !r.rejoinAdmits(m.raft):
		// The sender may know of newer members.
		h.frames.send(m.node, r.probeMessage())
		return
	case kind == raftpb.MsgPreVote && !r.election.admitPreVote(m):
		return
	case kind == raftpb.MsgHeartbeat && m.raft.GetTerm() >= r.log.term && m.raft.GetCommit() > r.log.lastIndex():
		h.identity.markStale("a leader knows of entries that this node acknowledged and no longer has")
		return
	case kind == raftpb.MsgApp && len(m.raft.GetEntries()) > 0:
		if h.disk.backlogged() {
			return
		}
		r.onBeat = m.onBeat
		r.activate()
	case kind == raftpb.MsgApp && bytes.Equal(m.raft.GetContext(), onlyCommits):
		r.spareAnswer = m.raft.GetIndex()
	case kind == raftpb.MsgAppResp || kind == raftpb.MsgHeartbeatResp:
		r.noteFollower(m)
		if kind == raftpb.MsgHeartbeatResp && r.repeatsProbe(m) {
			return
		}
	}
	if !fromLeader(m.raft) || m.raft.GetTerm() < r.log.term {
		r.step(m.raft, m.suspect)
		return
	}
	if !r.forgetUnreleased() {
		return
	}
	r.settled = m.index
	r.hearLeader(m.flag)
	r.skipCommitted(m.raft)
	r.stepRaft(m.raft)
	r.released = r.raft.BasicStatus().GetCommit()
}

// forgetUnreleased leaves what a former leader committed without releasing for the next to decide. It reports whether the replica still runs.
func (r *replica) forgetUnreleased() bool {
	if r.raft.BasicStatus().GetCommit() <= r.released {
		return true
	}
	if r.advance(); r.condition != running {
		return false
	}
	r.restartRaft()
	return r.usable()
}

// hearLeader notes a message from the leader, which says whether the range closes ahead.
func (r *replica) hearLeader(ahead bool) {
	r.readers.aheadUntil, r.election.auditAt = 0, r.host.now+auditInterval
	if ahead {
		// If this replica has to take over, it goes on closing without being asked.
		r.readers.aheadUntil = r.host.now + quickTicksFor
	}
}

// skipCommitted leaves out the entries of an append that are committed here. Raft would ignore the others with
// them, and the leader would take a round of heartbeats to find that out.
func (r *replica) skipCommitted(m *raftpb.Message) {
	commit, entries := r.raft.BasicStatus().GetCommit(), m.GetEntries()
	if first := m.GetIndex(); first < commit && commit < first+uint64(len(entries)) {
		m.Index, m.LogTerm, m.Entries = new(commit), new(entries[commit-first-1].GetTerm()), entries[commit-first:]
	}
}

// activate makes a range's leader and followers watch each other for a while.
func (r *replica) activate() {
	r.resting = r.resting && r.host.now < r.activeUntil
	r.activeUntil = r.host.now + quickTicksFor
	r.host.tickQuickly()
}

func (r *replica) tick() {
	h := r.host
	r.tickChanges()
	if !r.usable() {
		if h.identity.verified && (r.condition == running || r.condition == broken) && h.now >= r.election.probedAt+idleInterval {
			r.probeAll()
		}
		return
	}
	if r.role().Votes() {
		r.takeVouch()
	}
	r.tickRejoin()
	if h.now >= r.lastWriteAt+commitLoggedWithin {
		r.recordLastCommit()
	}
	if r.local != nil {
		wait := r.wait()
		r.local.wait.Store(wait)
		r.tellSuspects(wait)
		r.local.stranded.Store(!r.counts() || wait != nil || h.liveness.lacksMajority(r.state.members))
	}
	r.writes.expire()
	r.answers.tick()
	r.readers.tick()
	if r.leading != nil {
		r.tickLeader()
	} else {
		r.election.tick()
	}
}

// abandonWork answers everyone who waits on a replica that will not go on.
func (r *replica) abandonWork(why string) {
	r.writes.failAll(r.refusef(NoReplica, "%s", why), r.outcomeUnknown(why))
	r.answers.failAll(why)
	for _, c := range r.changes {
		c.abandon(r, why)
	}
	r.changes = nil
}

// halt stops a replica's Raft group, and hides it from readers.
func (r *replica) halt(next condition, why string) {
	r.host.locals.republish(func() { r.condition, r.raft, r.leading, r.leader = next, nil, nil, 0 }, r)
	r.abandonWork(why)
}

// breakDown stops a replica that cannot go on. Its log stays, since its votes
// still bind it if it runs again after a restart.
func (r *replica) breakDown(why string) {
	r.host.logger.Warn("a replica stopped, and will be rebuilt from peers", "range", r.id, "reason", why)
	r.halt(broken, why)
	r.log.idle = true
}
