package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"log"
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
	id        topology.RangeID
	self      topology.ReplicaID
	epoch     Epoch
	condition condition
	state     state
	data      statemachine.Range
	log       *rangeLog
	// raft is set while the replica is running, and local while it is usable.
	raft  *raft.RawNode
	local *Local
	dirty bool

	// applyTo is the last entry that may be applied.
	applyTo uint64
	job     *dataJob
	// saveDue and forgetDue ask for those jobs next.
	saveDue, forgetDue bool

	// leader is 0 if none is known. leading is set on the leader.
	leader  topology.NodeID
	leading *leadership
	// unlisted says where to answer replicas that the description does not list yet.
	unlisted map[topology.ReplicaID]topology.NodeID
	// spareAnswer, unless it is 0, is the index of an acknowledgement that the leader has not asked for.
	spareAnswer uint64
	// settled is the entry that every member holds.
	settled uint64
	// changedAt is the last entry that changed the description.
	changedAt uint64
	// The leader and its followers watch each other until activeUntil.
	activeUntil time.Duration
	// auditAt is when a follower that hears nothing asks whether it still belongs.
	auditAt, probedAt time.Duration
	// campaignedAt is the last attempt to be elected, and campaignAt the next.
	campaignedAt, campaignAt time.Duration
	campaigns                int

	// queued waits to be proposed, and pending to be applied, in order.
	queued   writeQueue
	urgent   bool
	pending  []pendingEntry
	sequence uint64
	changes  []*pendingChange

	waiters []waiter
	// demand is what the leader has not taken in yet, since reportedAt. Its Stamp is the highest ever
	// waited for. While that is not closed, unmetSince is when closed last rose or the wait began.
	demand                 Demand
	reportedAt, unmetSince time.Duration
	lead                   leadControl
	// The range closes ahead until aheadUntil. Readers have been held up shortly before stalledUntil.
	aheadUntil, stalledUntil time.Duration
	// fedUntil is how long entries are passed on for followers.
	fedUntil time.Duration

	saving        bool
	unsavedSplits int
	// abortedAt is the last generation at which the left neighbour asked for a thaw.
	abortedAt uint64
	// mergedAwayAt is when the range was first known to be merged away, or 0.
	mergedAwayAt time.Duration
	// discardUpTo is the replica id for the tombstone of a replica that is dropping.
	discardUpTo topology.ReplicaID
	// complete says that the replica durably holds all history. While it does not,
	// withheld is the newest acknowledgement that it could not give in full.
	complete bool
	withheld *raftpb.Message
	// offerAt and pullAt delay a retry of a snapshot and of a history request.
	offerAt, pullAt time.Duration
	pullSource      int
}

func byRangeID(a, b *replica) int { return cmp.Compare(a.id, b.id) }

// newReplica needs s to have a member on this node.
func (h *Host) newReplica(s state, data statemachine.Range) *replica {
	self := s.members.on(h.node)
	return &replica{id: s.desc.ID, self: self.ID, epoch: self.epoch, state: s, data: data, changedAt: s.index}
}

// usable reports whether a replica may vote, acknowledge and answer.
func (h *Host) usable(r *replica) bool {
	return r.condition == running && r.epoch == h.identity.epoch && h.identity.verified && !h.stopped
}

func (r *replica) role() topology.Role { return r.state.members.withID(r.self).Role }

func (r *replica) isOnlyVoter() bool {
	return r.state.members.majority(func(m *member) bool { return m.ID == r.self })
}

// attachLog makes the range's log continue from the replica's state. Entries
// are kept if they do. Otherwise they are all either within that state or in
// conflict with it, and so were never committed.
func (h *Host) attachLog(r *replica) {
	l := h.disk.logs[r.id]
	if l == nil || l.replica != r.self {
		l = &rangeLog{id: r.id, replica: r.self}
		h.disk.logs[r.id] = l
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
		l.needed = mark{}
	}
	r.log = l
}

// launch starts a replica from a state that the store has been given, unless the
// log shows that the replica has since been further, or has been removed.
func (h *Host) launch(r *replica) {
	switch l := h.disk.logs[r.id]; {
	case l.bars(r.self):
		h.dropData(r)
	case l != nil && l.replica == r.self && l.baseIndex > r.state.index:
		h.logger.Warn("a replica's saved data is older than its log; it will be rebuilt from peers", "range", r.id)
		r.log, r.condition = l, broken
	default:
		h.attachLog(r)
		h.disk.record(r.log, r.log.lastIndex())
		h.restartRaft(r)
	}
}

// finishInstall runs once the store has saved a replica's first state.
func (h *Host) finishInstall(r *replica) {
	if r.condition != installing {
		return
	}
	if h.identity.moved != 0 {
		h.identity.moved = 0
		h.disk.recordIdentity()
	}
	h.launch(r)
	h.locals.republish(func() {})
}

// restartRaft gives a replica a new Raft group, as a follower with no leader. As
// after a crash, whatever the old group had not yet handed over is lost.
func (h *Host) restartRaft(r *replica) {
	h.finishJob(r)
	r.applyTo = r.state.index
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(r.self), Storage: raftStorage{r.log, r.state.members}, Applied: r.state.index,
		// Only leaders are ticked, once for each round of heartbeats.
		HeartbeatTick: 1, ElectionTick: 1 << 30,
		MaxSizePerMsg: 1 << 20, MaxCommittedSizePerReady: math.MaxInt64,
		MaxInflightMsgs: 512, MaxInflightBytes: 4 << 20,
		AsyncStorageWrites: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		// canAdminister allows one change at a time, and applying it checks it.
		DisableConfChangeValidation: true,
		Logger:                      &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(fmt.Sprintf("BUG: range %d: %v", r.id, err))
	}
	r.raft, r.condition, r.withheld = node, running, nil
	h.reviewHistory(r)
	h.setLeader(r, 0)
	h.awaitLeader(r)
	h.markDirty(r)
}

func (h *Host) markDirty(r *replica) {
	if !r.dirty {
		r.dirty = true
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
			h.proposeDue(r)
			h.advance(r)
		}
		r.dirty = false
		if r.condition == running && (r.raft.HasReady() || r.urgent && h.canPropose(r)) {
			h.markDirty(r)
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
func (h *Host) advance(r *replica) {
	node := r.raft
	var responses []*raftpb.Message
	if node.HasReady() {
		responses = h.takeReady(r)
	}
	h.startNextJob(r)
	if r.raft != node {
		return
	}
	h.deliverAfterSync(r, responses)
	r.log.trim(min(r.settled, r.state.index))
}

// takeReady stores and sends what Raft has ready. It returns the messages that may have to wait for a sync.
func (h *Host) takeReady(r *replica) (responses []*raftpb.Message) {
	ready := r.raft.Ready()
	committedMore := ready.GetCommit() > r.log.commit
	h.store(r, &ready)
	// Raft reports no change if it forgot its leader and heard from it again.
	if ready.SoftState != nil || r.leader == 0 {
		h.setLeader(r, r.nodeOf(topology.ReplicaID(r.raft.BasicStatus().Lead)))
	}
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			responses = append(responses, m.GetResponses()...)
		case raftpb.MsgStorageApply:
			r.applyTo = m.GetEntries()[len(m.GetEntries())-1].GetIndex()
		case raftpb.MsgVote:
			responses = append(responses, m)
		default:
			bare := m.GetType() == raftpb.MsgApp && len(m.GetEntries()) == 0 && committedMore && h.closesAhead(r) && r.leading != nil
			if bare {
				m.Context = onlyCommits
			}
			// No reader gains from word of a commit that closes nothing.
			if !bare || r.leading.closing > r.state.closed || r.leading.administering {
				h.deliver(r, m)
			}
		}
	}
	return r.dropSpareAnswer(responses)
}

// onlyCommits marks an append that brings nothing but a commit index, in a range whose next entry
// comes soon. The answer to that one will do for both.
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
// is not worth a write: it goes with the next one.
func (h *Host) store(r *replica, ready *raft.Ready) {
	l := r.log
	if hard := ready.HardState; !raft.IsEmptyHardState(hard) {
		l.term, l.vote, l.commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
	}
	after := l.lastIndex()
	if len(ready.Entries) > 0 {
		after = ready.Entries[0].GetIndex() - 1
		l.replaceAfter(after, ready.Entries)
	}
	if ready.MustSync {
		h.disk.record(l, after)
	}
}

func (h *Host) deliverAfterSync(r *replica, responses []*raftpb.Message) {
	held := responses[:0]
	for _, m := range responses {
		kind := m.GetType()
		if kind == raftpb.MsgVote || (kind == raftpb.MsgPreVoteResp || kind == raftpb.MsgVoteResp) && !m.GetReject() && m.GetTo() != uint64(r.self) {
			h.yieldToElection(r)
		}
		if kind == raftpb.MsgStorageAppendResp || kind == raftpb.MsgPreVoteResp {
			h.deliver(r, m)
		} else {
			held = append(held, m)
		}
	}
	if len(held) == 0 {
		return
	}
	node := r.raft
	h.disk.afterSync(func() {
		if r.raft == node {
			for _, m := range held {
				h.deliver(r, m)
			}
		}
	})
}

// deliver hands one of a group's messages to its addressee, which may be itself.
func (h *Host) deliver(r *replica, m *raftpb.Message) {
	if m.GetType() == raftpb.MsgAppResp && !m.GetReject() {
		m = r.limitAcknowledgement(m)
	}
	to := topology.ReplicaID(m.GetTo())
	if to == r.self {
		h.stepRaft(r, m)
		return
	}
	node := r.nodeOf(to)
	if node == 0 || !h.usable(r) {
		return
	}
	out := message{kind: kindRaft, rangeID: r.id, from: r.self, to: to, index: r.state.index, flag: r.complete, raft: m}
	if fromLeader(m) {
		out.index, out.flag = r.settled, h.closesAhead(r)
	}
	h.frames.send(node, out)
}

func fromLeader(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgApp || m.GetType() == raftpb.MsgHeartbeat
}

func (h *Host) stepRaft(r *replica, m *raftpb.Message) {
	// The only errors are for replies from a replica that is no longer a member.
	_ = r.raft.Step(m)
	h.markDirty(r)
}

func (r *replica) nodeOf(id topology.ReplicaID) topology.NodeID {
	if m := r.state.members.withID(id); m != nil {
		return m.Node
	}
	return r.unlisted[id]
}

// tell sends a message to the member on the given node, if there is one.
func (h *Host) tell(r *replica, node topology.NodeID, m message) {
	if to := r.state.members.on(node); to != nil {
		m.rangeID, m.from, m.to = r.id, r.self, to.ID
		h.frames.send(node, m)
	}
}

func (h *Host) handleRaft(r *replica, m *message) {
	if r.state.members.withID(m.from) == nil {
		if r.unlisted == nil {
			r.unlisted = map[topology.ReplicaID]topology.NodeID{}
		}
		r.unlisted[m.from] = m.node
	}
	switch kind := m.raft.GetType(); {
	case kind == raftpb.MsgTransferLeader:
		// A leader that has just been deposed forwards these. Raft would drop all proposals
		// until that transfer ends, and only the Host's own transfers time out.
		return
	case kind == raftpb.MsgPreVote && !h.admitPreVote(r, m):
		return
	case kind == raftpb.MsgHeartbeat && m.raft.GetTerm() >= r.log.term && m.raft.GetCommit() > r.log.lastIndex():
		h.identity.markStale("a leader knows of entries that this node acknowledged and no longer has")
		return
	case kind == raftpb.MsgApp && len(m.raft.GetEntries()) > 0:
		if h.disk.backlogged() {
			return
		}
		h.activate(r)
	case kind == raftpb.MsgApp && bytes.Equal(m.raft.GetContext(), onlyCommits):
		r.spareAnswer = m.raft.GetIndex()
	case kind == raftpb.MsgAppResp || kind == raftpb.MsgHeartbeatResp:
		r.noteFollower(m)
	}
	if fromLeader(m.raft) && m.raft.GetTerm() >= r.log.term {
		r.settled, r.aheadUntil, r.auditAt = m.index, 0, h.now+auditInterval
		if m.flag {
			// If this replica has to take over, it goes on closing without being asked.
			r.aheadUntil = h.now + quickTicksFor
		}
	}
	h.stepRaft(r, m.raft)
}

// activate makes a range's leader and followers watch each other for a while.
func (h *Host) activate(r *replica) {
	r.activeUntil = h.now + quickTicksFor
	h.tickQuickly()
}

func (h *Host) tickReplica(r *replica) {
	h.tickChanges(r)
	if !h.usable(r) {
		if h.identity.verified && (r.condition == running || r.condition == broken) && h.now >= r.probedAt+idleInterval {
			h.probeAll(r)
		}
		return
	}
	if r.local != nil {
		r.local.stranded.Store(!r.counts() || h.liveness.lacksMajority(r.state.members))
	}
	h.expireProposals(r)
	h.tickReaders(r)
	if r.leading != nil {
		h.tickLeader(r)
	} else {
		h.tickFollower(r)
	}
}

// abandonWork answers everyone who waits on a replica that will not go on.
func (h *Host) abandonWork(r *replica, why string) {
	h.failProposals(r, r.refusef(NoReplica, "%s", why), r.outcomeUnknown(why))
	for _, c := range r.changes {
		c.abandon(r, why)
	}
	r.changes = nil
}

// halt stops a replica's Raft group, and hides it from readers.
func (h *Host) halt(r *replica, next condition, why string) {
	h.locals.republish(func() { r.condition, r.raft, r.leading, r.leader = next, nil, nil, 0 }, r)
	h.abandonWork(r, why)
}

// breakReplica stops a replica that cannot go on. Its log stays, since its votes
// still bind it if it runs again after a restart.
func (h *Host) breakReplica(r *replica, why string) {
	h.logger.Warn("a replica stopped, and will be rebuilt from peers", "range", r.id, "reason", why)
	h.halt(r, broken, why)
	r.log.idle = true
}
