package replica

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// MaxCommandBytes is the size of the longest command.
const MaxCommandBytes = 8 << 20

const (
	// proposalTimeout bounds the wait for a proposal's outcome.
	proposalTimeout = 1500 * time.Millisecond
	// maxProposedBytes bounds a node's unanswered proposals, each of which counts
	// for proposalOverheadBytes more than its command.
	maxProposedBytes      = 64 << 20
	proposalOverheadBytes = 1 << 10
	// Writes do not wait for the beat once promptBytes have gathered.
	promptBytes = 32 << 10
	// Beyond smallEntriesInFlight, a range's writes gather until one of those has been applied.
	smallEntriesInFlight = 2
	// maxEntryBytes bounds an entry of more than one write.
	maxEntryBytes = 256 << 10
	// maxLoggedBytes bounds the writes that a node has proposed and not applied, beyond one
	// entry for each range. The others wait outside the log, where they hold up no mark.
	maxLoggedBytes = 1 << 20
	// appliedPerMillisecond is about how many bytes of readings a core applies in that time.
	appliedPerMillisecond = 48 << 10
	// maxUnapplied bounds the entries that a leader runs ahead of its majority.
	maxUnapplied = 512
)

// Proposal is a write to one range.
type Proposal struct {
	Range topology.RangeID
	// Floor is a clock value that was read after the write arrived.
	Floor topology.Stamp
	// Command must not change until the proposal is answered.
	Command []byte
	// Span, unless it is empty, must lie within the range when the proposal arrives.
	Span keys.Span
	// PlacedFor, unless it is nil, describes the voters of which a majority has the files that the command names.
	// The proposal is refused as Stale if the range has changed since, or is changing.
	PlacedFor *topology.Range
	// Urgent says that the writer does nothing else until it is answered. Other writes to a range
	// that closes ahead leave at the next beat, which gives them the same stamp.
	Urgent bool
	// Patient lets a write wait for the beat in any range, while the node has enough such writes to share it.
	Patient bool
	// Interim says that the writer will not wait for this write to be visible, so a lead costs it nothing.
	Interim bool
	// Yields lets marks pass the write if it is late. After restarts it may then be stamped below reads that missed it.
	// So its stamp must count for nothing outside the range, other than through the answer. Readers wait for other writes.
	Yields bool
	// ReliesOn, unless it is nil, reports whether the command compares stamps with a snapshot that is lost.
	// It is then refused.
	ReliesOn func(command []byte, lost func(topology.Stamp) bool) bool
}

type proposal struct {
	write
	yields    bool
	urgent    bool
	placedFor *topology.Range
	reliesOn  func([]byte, func(topology.Stamp) bool) bool
	deadline  time.Duration
	done      func(topology.Stamp, []byte, error)
}

// pendingEntry is an entry that this node proposed. Only the leader of a term
// makes entries in it, so term and sequence name the entry.
type pendingEntry struct {
	term, sequence uint64
	deadline       time.Duration
	// An entry holds either proposals or one administrative command.
	proposals []proposal
	// largeBytes is the part of bytes that is in large writes.
	bytes, largeBytes int
	applied           func(tookEffect bool)
}

// proposer makes log entries of the writes that a replica takes while it leads, and answers them.
type proposer struct {
	replica *replica
	// queued waits to be proposed, and pending to be applied, in order.
	queued writeQueue
	// urgent has queued proposed now, and eager as soon as few entries are in flight.
	urgent, eager bool
	pending       []pendingEntry
	sequence      uint64
}

func (w write) cost() int64 { return int64(len(w.command)) + proposalOverheadBytes }

// Propose replicates a write, and calls done with its stamp and result once it is
// applied here and secure (see securer). The caller still owes the commit wait.
// A *Refusal means that nothing was or will be written, and may come before
// Propose returns. After any other error the outcome is unknown.
func (h *Host) Propose(p Proposal, done func(stamp topology.Stamp, result []byte, err error)) {
	w := write{floor: p.Floor, command: p.Command}
	switch {
	case len(p.Command) > MaxCommandBytes:
		done(0, nil, &Refusal{Reason: TooLarge})
	case h.refusing.Load():
		done(0, nil, h.stoppedRefusal())
	case h.proposedBytes.Add(w.cost()) > maxProposedBytes:
		h.answer(&proposal{write: w, done: done}, 0, nil, &Refusal{Reason: Overloaded})
	default:
		h.postAlways(func() {
			h.enqueue(&p, proposal{write: w, yields: p.Yields, urgent: p.Urgent, placedFor: p.PlacedFor, reliesOn: p.ReliesOn, deadline: h.now + proposalTimeout, done: done})
		})
	}
}

// Rouse has a range's replica look for a working leader, as a proposal would. It does not block.
func (h *Host) Rouse(id topology.RangeID) { h.postAlways(func() { _, _ = h.ledReplica(id) }) }

// Write is Propose for a caller that can wait.
func (h *Host) Write(ctx context.Context, p Proposal) (topology.Stamp, []byte, error) {
	type outcome struct {
		stamp  topology.Stamp
		result []byte
	}
	o, err := wait.For(ctx, func(done func(outcome, error)) {
		h.Propose(p, func(stamp topology.Stamp, result []byte, err error) { done(outcome{stamp, result}, err) })
	})
	return o.stamp, o.result, err
}

func (h *Host) answer(p *proposal, stamp topology.Stamp, result []byte, err error) {
	h.proposedBytes.Add(-p.cost())
	p.done(stamp, result, err)
}

func (h *Host) failAll(proposals []proposal, err error) {
	for i := range proposals {
		h.answer(&proposals[i], 0, nil, err)
	}
}

func (h *Host) enqueue(request *Proposal, p proposal) {
	r, refusal := h.ledReplica(request.Range)
	switch {
	case r != nil && !request.Span.Empty() && !r.state.desc.Span.Covers(request.Span):
		refusal = r.refuse(WrongSpan)
	case refusal != nil:
	case r.state.mergeLocked:
		refusal = r.refuse(Merging)
	case h.disk.backlogged():
		refusal = r.refusef(Overloaded, "its disk is behind")
	}
	if refusal != nil {
		h.answer(&p, 0, nil, refusal)
		return
	}
	r.writes.queued.add(p)
	if request.Urgent && !request.Interim {
		r.readers.control.urgentWrites++
	} else {
		r.readers.control.otherWrites++
	}
	patient := request.Patient && h.beat.isShared()
	r.writes.eager = r.writes.eager || !patient && !r.keepsForBeat()
	if request.Urgent || r.writes.queued.bytes >= promptBytes || r.writes.eager && len(r.writes.pending) < smallEntriesInFlight {
		r.writes.proposeSoon()
	}
}

// keepsForBeat reports whether a write gets the same stamp if it waits for the beat.
func (r *replica) keepsForBeat() bool {
	return r.readers.closesAhead() && r.host.settings.Lead >= leastLead && !r.readers.control.isWaitedFor()
}

// ledReplica returns a range's usable replica, if any, and a refusal unless that
// replica leads a live majority.
func (h *Host) ledReplica(id topology.RangeID) (*replica, *Refusal) {
	r := h.replicas[id]
	switch {
	case h.stopped:
		return nil, h.stoppedRefusal()
	case r == nil || !r.usable():
		return nil, &Refusal{Reason: NoReplica}
	}
	r.activate()
	switch {
	case r.leading == nil && r.leader != 0:
		r.election.checkLeader()
		return r, r.refuse(NotLeader)
	case !r.hasMajority():
		refusal := r.refuse(NoMajority)
		refusal.Wait = r.wait()
		return r, refusal
	case r.leading == nil:
		return r, r.refuse(NotLeader)
	}
	return r, nil
}

func (w *proposer) proposeSoon() {
	w.urgent = true
	w.replica.markDirty()
}

func (w *proposer) canPropose() bool {
	r := w.replica
	l := r.leading
	return l != nil && l.successor == 0 && r.isOpen() && !l.hasPassed() && r.log.lastIndex()-r.state.index < maxUnapplied
}

// proposeDue makes one entry of the queued writes.
func (w *proposer) proposeDue() {
	r := w.replica
	if !w.urgent || !w.canPropose() {
		return
	}
	entry := w.takeWrites()
	proposals, l := entry.proposals, r.leading
	w.urgent, w.eager = len(proposals) > 0 && w.queued.bytes > 0, w.eager && w.queued.bytes > 0
	if len(proposals) == 0 {
		return
	}
	c := command{kind: commandWrites, writes: make([]write, len(proposals))}
	floor, pinned := r.leastFloor(), never
	for i := range proposals {
		floor = max(floor, proposals[i].floor)
		c.writes[i] = write{floor, proposals[i].command}
		if !proposals[i].yields {
			pinned = min(pinned, floor)
		}
	}
	if !w.proposeEntry(&c, entry) {
		r.host.failAll(proposals, &Refusal{Reason: NotLeader, Range: r.state.desc})
		return
	}
	if slices.ContainsFunc(proposals, func(p proposal) bool { return p.placedFor != nil }) {
		l.placedAt = l.proposed
	}
	l.floor, r.onBeat = floor, r.host.beat.due
	l.unreleased = append(l.unreleased, inFlight{first: l.proposed, last: l.proposed, floor: c.writes[0].floor, pinned: pinned, proposedAt: r.host.now})
}

// takeWrites takes the writes of the next entry from the queue. Small ones go first, and a range
// always has room for one large one, so neither kind can keep the other out.
func (w *proposer) takeWrites() (entry pendingEntry) {
	q, room, largePending := &w.queued, len(w.pending) == 0 || w.replica.host.loggedBytes < maxLoggedBytes, 0
	for i := range w.pending {
		largePending += w.pending[i].largeBytes
	}
	fits := func(p proposal) bool {
		return room && (entry.bytes == 0 || entry.bytes+len(p.command) <= maxEntryBytes)
	}
	for len(q.small) > 0 && fits(q.small[0]) && w.mayStart(&q.small[0]) {
		w.admit(&entry, q.take(&q.small))
	}
	for len(q.large) > 0 && w.mayStart(&q.large[0]) {
		ahead := largePending + entry.largeBytes
		if ahead > 0 && (!fits(q.large[0]) || w.replica.readers.closesAhead() && ahead >= w.replica.bytesBeforeClosing()) || !w.replica.admitsLarge() {
			break
		}
		w.admit(&entry, q.take(&q.large))
	}
	return entry
}

// mayStart keeps a write that readers would wait for out of the log while that cannot be synced.
func (w *proposer) mayStart(p *proposal) bool {
	return p.yields || w.replica.id == topology.MetaRange || !w.replica.disksStalled()
}

// admit adds a write to an entry, or refuses it.
func (w *proposer) admit(entry *pendingEntry, p proposal) {
	r := w.replica
	if uncertain := r.state.uncertain; p.reliesOn != nil && len(uncertain) > 0 && p.reliesOn(p.command, uncertain.Contains) {
		r.host.answer(&p, 0, nil, r.refuse(SnapshotLost))
		return
	}
	if l := r.leading; p.placedFor != nil && (p.placedFor.Generation != r.state.desc.Generation || l.administering || l.term != r.state.term) {
		r.host.answer(&p, 0, nil, r.refuse(Stale))
		return
	}
	entry.proposals, entry.bytes = append(entry.proposals, p), entry.bytes+len(p.command)
	if len(p.command) >= largeWriteBytes {
		entry.largeBytes += len(p.command)
	}
}

// bytesBeforeClosing bounds the large writes that a range which closes ahead has proposed and not applied,
// beyond the first. Its readers' next stamp waits for them, which takes a part of the lead's margin.
// A slow disk needs more of them in flight.
func (r *replica) bytesBeforeClosing() int {
	control := &r.readers.control
	return int(max(control.currentMargin(), control.commitTime.mean*5/2) * appliedPerMillisecond / time.Millisecond / 4)
}

// proposeEntry reports whether Raft took the command.
func (w *proposer) proposeEntry(c *command, pending pendingEntry) bool {
	r, h := w.replica, w.replica.host
	w.sequence++
	c.sequence = w.sequence
	// Raft copies the entry.
	h.scratch = c.append(h.scratch[:0])
	var err error
	if c.kind == commandMembers {
		err = r.raft.ProposeConfChange(&raftpb.ConfChangeV2{Context: h.scratch})
	} else {
		err = r.raft.Propose(h.scratch)
	}
	if err != nil {
		return false
	}
	r.leading.proposed++
	if len(pending.proposals) > 0 || pending.applied != nil {
		pending.term, pending.sequence, pending.deadline = r.leading.term, c.sequence, h.now+proposalTimeout
		for i := range pending.proposals {
			pending.deadline = min(pending.deadline, pending.proposals[i].deadline)
		}
		w.pending = append(w.pending, pending)
		h.loggedBytes += pending.bytes
	}
	r.markDirty()
	return true
}

// canAdminister reports whether the leader may propose a change to the range
// itself: it has applied all earlier ones, its predecessors' included.
func (r *replica) canAdminister() bool {
	l := r.leading
	return l != nil && l.term == r.state.term && r.isOpen() && !l.administering && l.successor == 0 && !l.hasPassed() && !r.disksStalled()
}

// administer needs canAdminister. applied may be nil.
func (w *proposer) administer(c *command, applied func(tookEffect bool)) bool {
	r, l := w.replica, w.replica.leading
	r.activate()
	if len(l.unreleased) == 0 {
		r.closeFurther()
	}
	// The pieces of a split, a merged range and new voters know only the log.
	if l.closing > r.state.closed && !w.proposeEntry(&command{kind: commandWrites, close: l.closing}, pendingEntry{}) {
		return false
	}
	l.administering = w.proposeEntry(c, pendingEntry{applied: applied})
	return l.administering
}

// takePending returns what waits for the entry that is being applied.
func (w *proposer) takePending(sequence uint64) pendingEntry {
	if len(w.pending) == 0 || w.pending[0].term != w.replica.state.term || w.pending[0].sequence != sequence {
		return pendingEntry{}
	}
	return w.popPending()
}

func (w *proposer) popPending() pendingEntry {
	first := w.pending[0]
	w.pending = slices.Delete(w.pending, 0, 1)
	w.replica.host.loggedBytes -= first.bytes
	if (w.queued.bytes >= promptBytes || len(w.queued.large) > 0 || w.eager) && w.replica.leading != nil {
		w.proposeSoon()
	}
	return first
}

// refuseOvertaken answers the entries of terms before the one being applied. Had
// they been committed, they would have come first.
func (w *proposer) refuseOvertaken() {
	for len(w.pending) > 0 && w.pending[0].term < w.replica.state.term {
		lost := w.popPending()
		w.replica.host.failAll(lost.proposals, w.replica.refuse(NotLeader))
		if lost.applied != nil {
			lost.applied(false)
		}
	}
}

func (w *proposer) expire() {
	h := w.replica.host
	if h.now < h.resumingUntil {
		return
	}
	for len(w.pending) > 0 && h.now >= w.pending[0].deadline {
		h.failAll(w.popPending().proposals, w.replica.outcomeUnknown("no majority answered in time"))
	}
	if late := w.queued.takeLate(h.now); len(late) > 0 {
		h.failAll(late, w.replica.refuse(Overloaded))
	}
}

func (w *proposer) failQueued(refusal *Refusal) {
	w.replica.host.failAll(slices.Concat(w.queued.small, w.queued.large), refusal)
	w.queued, w.urgent = writeQueue{}, false
}

// failAll refuses what was never proposed, and gives the rest the other error.
func (w *proposer) failAll(refusal *Refusal, other error) {
	w.failQueued(refusal)
	for len(w.pending) > 0 {
		w.replica.host.failAll(w.popPending().proposals, other)
	}
}
