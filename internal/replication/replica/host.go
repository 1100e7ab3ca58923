package replica

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/storage/wal"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

const (
	// tickInterval paces heartbeats and timeouts.
	tickInterval = 16 * time.Millisecond
	// A Host that has had nothing to do for quickTicksFor ticks every idleTickInterval.
	idleTickInterval = 250 * time.Millisecond
	quickTicksFor    = time.Second
	reviewInterval   = time.Second
	// maxInboxBytes bounds the frames that wait for a step. Later ones are dropped.
	maxInboxBytes = 128 << 20
)

// Host runs all of a node's replicas.
type Host struct {
	config    Config
	tuning    Tuning
	node      topology.NodeID
	scheduler Scheduler
	logger    *slog.Logger

	// Any goroutine may use these.
	inboxBytes    atomic.Int64
	proposedBytes atomic.Int64
	failure       atomic.Pointer[error]
	refusing      atomic.Bool
	postponements atomic.Uint64

	// The rest belongs to the scheduler's steps.
	now      time.Duration
	random   *rand.Rand
	settings Settings

	// vouched says that an operator has vouched for life.
	life               Life
	vouched, finalized bool
	// timerOffset is how far the machine's timer is ahead of the Scheduler's.
	timerOffset time.Duration
	// rejoinUntil is how long new replicas rejoin, though the others have.
	rejoinUntil  time.Duration
	raftWarnings raftWarnings
	awaited      awaitedNodes

	// ordered is sorted by range id. It is replaced, never changed in place, so a loop over it
	// survives additions and removals.
	replicas map[topology.RangeID]*replica
	ordered  []*replica

	clock     hostClock
	disk      disk
	held      heldMarks
	locals    localIndex
	frames    framer
	identity  diskIdentity
	liveness  liveness
	pacer     electionPacer
	sender    snapshotSender
	receiver  snapshotReceiver
	leftovers leftovers
	history   historyTransfer
	// received is Status.Received.
	received    uint64
	bulk        bulkMeter
	checkpoints checkpointer
	trimmer     trimmer
	shutdown    shutdown

	// dirty lists the replicas whose Raft group may have work.
	dirty       []*replica
	flushPosted bool
	flushStep   func()
	scratch     []byte
	// loggedBytes is the sum over all replicas' pending entries.
	loggedBytes int

	beat                beat
	reviewAt, busyUntil time.Duration
	// No write runs out of time before resumingUntil, since none could get on while the node stood still.
	resumingUntil time.Duration
	// wakeAt is the time for wakeLeadersAt. Timers set for another do nothing.
	wakeAt time.Duration

	// led is of this tick so far, and ledBefore of the last.
	led, ledBefore ledRanges
	ticks          uint64

	// jobs counts the background work that has not reported back.
	jobs int

	draining, stopped bool

	elections, waits uint64
}

// Open reads the log and the store, and starts the Host.
func Open(config Config) (*Host, error) {
	h := &Host{
		config: config, tuning: config.Tuning, node: config.Node, scheduler: config.Scheduler, logger: config.Logger,
		now: config.Scheduler.Now(), random: rand.New(rand.NewPCG(config.Seed, uint64(config.Node))), settings: DefaultSettings(),
		replicas: map[topology.RangeID]*replica{}, finalized: config.Finalized,
	}
	if h.tuning == (Tuning{}) {
		h.tuning = DefaultTuning()
	}
	if h.logger == nil {
		h.logger = slog.New(slog.DiscardHandler)
	}
	h.liveness = liveness{node: h.node, now: &h.now, stalledNow: h.beat.stalledNow, onDown: h.peerDown, onReturned: h.peerReturned}
	h.disk = disk{host: h, logs: map[topology.RangeID]*rangeLog{}}
	h.clock = hostClock{Clock: config.Clock, host: h}
	h.identity.host, h.locals.host, h.frames.host, h.held.host = h, h, h, h
	h.sender.host, h.receiver.host, h.history.host = h, h, h
	h.checkpoints.host, h.trimmer.host, h.shutdown.host, h.leftovers.host = h, h, h, h
	h.beat = beat{host: h, period: tickInterval}
	h.awaited.heardAt = map[topology.NodeID]time.Duration{}
	h.awaited.shown.Store(new([]topology.NodeID))
	h.locals.table.Store(&localTable{})
	h.flushStep = h.step(h.flush)
	if config.Lives == nil {
		h.life = Life(config.Seed | 1)
	}

	log, findings, err := wal.Open(wal.Options{
		FS: config.FS, Dir: config.Dir, SegmentBytes: h.tuning.SegmentBytes, Salt: h.random.Uint32(), Identify: config.Identify,
	}, h.disk.replayBatch)
	if err != nil {
		return nil, err
	}
	if findings.Damage != nil {
		h.logger.Error("the log is damaged and was set aside; this node's replicas will be rebuilt from peers", "error", findings.Damage)
		h.identity.identity, h.liveness.peers = identity{}, nil
		clear(h.disk.logs)
	}
	h.disk.log, h.disk.next, h.disk.synced = log, log.Next(), log.Next()-1
	saved, err := h.readStore()
	if err != nil {
		return nil, err
	}
	h.post(func() { h.start(findings, saved) })
	return h, nil
}

// step wraps a function that uses protocol state. It is skipped once the Host has stopped.
func (h *Host) step(f func()) func() {
	return func() {
		h.readTimer()
		if !h.stopped {
			f()
		}
	}
}

func (h *Host) post(f func()) { h.scheduler.Post(h.step(f)) }

// postAlways is post for a function that owes its caller an answer.
func (h *Host) postAlways(f func()) { h.scheduler.Post(h.stepAlways(f)) }

// runAlways is postAlways for a caller that may run steps.
func (h *Host) runAlways(f func()) { h.scheduler.Run(h.stepAlways(f)) }

func (h *Host) stepAlways(f func()) func() {
	return func() {
		h.readTimer()
		f()
	}
}

// background runs work apart from the steps, and then runs then as a step, even
// if the Host has stopped.
func (h *Host) background(work, then func()) {
	h.jobs++
	h.scheduler.Go(func() {
		work()
		h.runAlways(func() {
			h.jobs--
			then()
			h.shutdown.check()
		})
	})
}

// whenStored returns the done function for a call to the store.
func (h *Host) whenStored(then func()) func(error) {
	return func(err error) {
		h.post(func() {
			if err != nil {
				h.fail(fmt.Errorf("saving a range: %w", err))
				return
			}
			then()
			h.shutdown.check()
		})
	}
}

// Receive takes a frame from another Host. It does not keep the frame, and may run steps.
func (h *Host) Receive(from topology.NodeID, frame []byte) {
	size := int64(len(frame))
	if h.inboxBytes.Load()+size > maxInboxBytes {
		return
	}
	inbox := inboxes.Get().(*[]message)
	head, messages, err := decodeFrame(from, frame, *inbox)
	if err != nil {
		h.logger.Error("dropped a frame", "from", from, "error", err)
		return
	}
	h.inboxBytes.Add(size)
	h.scheduler.Run(h.step(func() {
		h.inboxBytes.Add(-size)
		if h.frames.receiveHeader(h.liveness.peer(from), &head) {
			if isBulky(messages) && head.echo != 0 && head.seen.run == h.identity.run() {
				h.bulk.note(h.now - head.echo)
			}
			for i := 0; i < len(messages) && !h.stopped; i++ {
				h.handle(messages[i].forHandler())
			}
		}
		h.flushSoon()
		clear(messages)
		*inbox = messages[:0]
		inboxes.Put(inbox)
	}))
}

// inboxes holds room for a frame's messages.
var inboxes = sync.Pool{New: func() any { return new([]message) }}

// forHandler returns a copy of a message in an inbox, unless it is of the common kinds, whose handlers keep none.
func (m *message) forHandler() *message {
	switch m.kind {
	case kindRaft, kindMark, kindMarkCounts, kindMarkHeld, kindClose:
		return m
	default:
		return new(*m)
	}
}

// Disconnected reports that the connection to a node broke, or could not be made.
func (h *Host) Disconnected(node topology.NodeID) {
	h.post(func() {
		if i, known := h.liveness.findPeer(node); known {
			h.liveness.markDown(h.liveness.peers[i])
		}
	})
}

// Configure changes the settings. The lead is capped at MaxLead.
func (h *Host) Configure(settings Settings) {
	settings.Lead = min(max(settings.Lead, 0), MaxLead)
	h.post(func() { h.settings = settings })
}

func (h *Host) handle(m *message) {
	switch m.kind {
	case kindOffer:
		h.receiver.handleOffer(m)
	case kindChunk:
		h.received += uint64(len(m.payload))
		h.receiver.handleChunk(m)
	case kindSent:
		h.receiver.handleSent(m)
	case kindWithdrawn:
		h.receiver.handleWithdrawn(m)
	case kindPull, kindDecline, kindInstalled:
		h.sender.handleReply(m)
	case kindWantHistory:
		h.history.serve(m)
	case kindHistory:
		h.received += uint64(len(m.payload))
		h.history.handleAnswer(m)
	case kindProbe:
		h.handleProbe(m)
	case kindNews:
		h.handleNews(m)
	case kindMergeStep:
		h.handleMergeStep(m)
	case kindAwaited:
		h.handleAwaited(m)
	case kindAskLogEnd:
		h.answerLogEnd(m)
	default:
		if r := h.addressee(m); r != nil {
			r.handle(m)
		}
	}
}

// addressee returns the usable replica that m is for. If there is none, it tells
// the sender why.
func (h *Host) addressee(m *message) *replica {
	r := h.replicas[m.rangeID]
	if r == nil {
		// The split that makes it may be committed, and waiting for the next flush or for a job.
		h.advanceDirty()
		r = h.replicas[m.rangeID]
	}
	if r == nil {
		if parent := h.splittingInto(m.rangeID); parent != nil {
			parent.retryAfterJob(m)
			return nil
		}
	}
	switch {
	case r != nil && r.self == m.to && r.usable():
		return r
	case m.kind != kindRaft && m.kind != kindClose && m.kind != kindProbe && m.kind != kindMark:
	case r == nil || r.self < m.to:
		answer, l := m.reply(kindAbsent), h.disk.logs[m.rangeID]
		if answer.suspect = h.finalized && !l.bars(m.to); l != nil && l.replica == m.to && !l.diverged {
			// The store may have lost the replica, and then no snapshot from before the log's start will do.
			answer.index, answer.term = l.lastCommitted()
		}
		h.frames.send(m.node, answer)
	case r.self > m.to && m.to != 0:
		h.frames.send(m.node, m.reply(kindLost))
	case r.self == m.to && (r.condition == broken || r.condition == running):
		h.frames.send(m.node, r.lack(m.reply(kindAbsent)))
	}
	return nil
}

// splittingInto returns the replica that will make a range once it has applied the writes before that, or nil.
func (h *Host) splittingInto(id topology.RangeID) *replica {
	for _, r := range h.ordered {
		if r.job != nil && r.condition == running && slices.ContainsFunc(r.unappliedCuts(r.log.commit), func(cut Cut) bool { return cut.ID == id }) {
			return r
		}
	}
	return nil
}

// retryAfterJob handles a message again once the replica's job has ended.
func (r *replica) retryAfterJob(m *message) {
	later := *m
	r.betweenJobs(r.host.step(func() { r.host.handle(&later) }))
}

// lack makes m say what an unusable replica needs. While its votes and log are intact, a
// snapshot is enough, and a range with no leader can send one.
func (r *replica) lack(m message) message {
	switch {
	case r.diverged:
		m.kind = kindDiverged
	case r.epoch == r.host.identity.epoch:
		m.kind = kindAbsent
	default:
		m.kind, m.suspect = kindLost, r.host.finalized
	}
	if m.kind == kindAbsent {
		m.index, m.term = r.log.lastCommitted()
	}
	return m
}

func (r *replica) handle(m *message) {
	switch m.kind {
	case kindRaft:
		r.handleRaft(m)
	case kindClose:
		r.readers.handleClose(m)
	case kindWatchLeader:
		r.readers.noteStall(r.host.now - tickInterval)
	case kindMark, kindMarkCounts:
		r.handleMark(m)
	case kindMarkHeld:
		r.handleMarkHeld(m)
	case kindAskMemory:
		r.answerMemory(m)
	case kindMemory:
		r.handleMemory(m)
	case kindAbsent, kindLost:
		r.handleMissing(m)
	case kindNotLeader:
		if r.leader == m.node {
			r.election.dropLeader()
		}
	case kindSyncingVote:
		r.election.awaitVote(m)
	case kindMergeReport:
		r.handleMergeReport(m)
	case kindLogEnd:
		r.handleLogEnd(m)
	case kindDiverged:
		r.handleDiverged(m)
	case kindLogCommit:
		r.answers.handleLogCommit(m)
	case kindCommitLogged:
		r.answers.noteLogged(m.from, m.index)
	}
}

// flushSoon queues a flush behind the steps already posted, so that they share
// one sync and one frame for each peer.
func (h *Host) flushSoon() {
	if !h.flushPosted {
		h.flushPosted = true
		h.scheduler.Post(h.flushStep)
	}
}

func (h *Host) flush() {
	h.advanceDirty()
	if h.stopped {
		return
	}
	h.identity.verify()
	h.disk.startWrite()
	h.frames.sendDue()
	h.flushPosted = false
	if len(h.dirty) > 0 {
		h.flushSoon()
	}
}

// tickQuickly keeps the ticks quick for a while.
func (h *Host) tickQuickly() {
	h.busyUntil = h.now + quickTicksFor
	if h.beat.wakeAt > h.now+2*tickInterval {
		h.beat.tickAt = h.now
		h.beat.schedule()
	}
}

// tick takes the time for which the node was stalled since the last.
func (h *Host) tick(stalled time.Duration) {
	if stalled >= wait.Pause {
		h.resumingUntil = h.now + wait.Pause
	}
	if h.now >= h.reviewAt {
		h.reviewAt = h.now + reviewInterval
		h.liveness.review(h.ordered)
		h.greetKeepers()
		if h.disk.review(); h.stopped {
			return
		}
		if h.identity.verified && h.held.forgotten == never {
			h.clock.read()
		}
		h.bulk.review()
		h.trimmer.review()
	}
	h.liveness.tickLag(h.disk.syncingFor(h.now))
	h.liveness.tick(stalled, !h.identity.verified)
	h.pacer.tick(h.now)
	h.ticks++
	restTicks := h.restTicks()
	// A dirty replica is not saved, and a tick makes the leader of every busy range dirty.
	h.checkpoints.tick(restTicks)
	h.tickReplicas(restTicks)
	h.reviewRejoins()
	h.reviewAwaited()
	h.sender.tick()
	h.receiver.tick()
	h.history.tick()
	h.shutdown.check()
	h.frames.due = true
	h.flushSoon()
}

func (h *Host) add(r *replica) {
	h.replicas[r.id] = r
	i, _ := slices.BinarySearchFunc(h.ordered, r, byRangeID)
	h.ordered = slices.Insert(slices.Clone(h.ordered), i, r)
}

// remove forgets a replica whose data the store has dropped or passed on.
func (h *Host) remove(r *replica) {
	r.condition, r.raft, r.leading = gone, nil, nil
	delete(h.replicas, r.id)
	h.ordered = slices.DeleteFunc(slices.Clone(h.ordered), func(other *replica) bool { return other == r })
}
