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
	// Writes do not wait for the tick once promptBytes have gathered.
	promptBytes = 32 << 10
	// maxEntryBytes bounds an entry of more than one write.
	maxEntryBytes = 256 << 10
	// maxLoggedBytes bounds the writes that a node has proposed and not applied, beyond one
	// entry for each range. The others wait outside the log, where entries that close pass them.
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
	// Urgent says that the writer does nothing else until it is answered. Other writes to a range
	// that closes ahead leave at the next tick, which gives them the same stamp.
	Urgent bool
}

type proposal struct {
	write
	deadline time.Duration
	done     func(topology.Stamp, []byte, error)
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

func (w write) cost() int64 { return int64(len(w.command)) + proposalOverheadBytes }

// Propose replicates a write, and calls done with its stamp and result once it is
// durable on a majority and applied here. The caller still owes the commit wait.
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
		h.postAlways(func() { h.enqueue(&p, proposal{write: w, deadline: h.now + proposalTimeout, done: done}) })
	}
}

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
	case r.state.frozen:
		refusal = r.refuse(Frozen)
	case h.disk.backlogged():
		refusal = r.refusef(Overloaded, "its disk is behind")
	}
	if refusal != nil {
		h.answer(&p, 0, nil, refusal)
		return
	}
	r.queued.add(p)
	if request.Urgent {
		r.lead.urgentWrites++
	} else {
		r.lead.otherWrites++
	}
	if request.Urgent || !h.closesAhead(r) || h.settings.Lead < tickInterval || r.queued.bytes >= promptBytes {
		h.proposeSoon(r)
	}
}

// ledReplica returns a range's usable replica, if any, and a refusal unless that
// replica leads a live majority.
func (h *Host) ledReplica(id topology.RangeID) (*replica, *Refusal) {
	r := h.replicas[id]
	switch {
	case h.stopped:
		return nil, h.stoppedRefusal()
	case r == nil || !h.usable(r):
		return nil, &Refusal{Reason: NoReplica}
	}
	h.activate(r)
	switch {
	case r.leading == nil && r.leader != 0:
		h.checkLeader(r)
		return r, r.refuse(NotLeader)
	case !h.hasMajority(r):
		return r, r.refuse(NoMajority)
	case r.leading == nil:
		return r, r.refuse(NotLeader)
	}
	return r, nil
}

func (h *Host) proposeSoon(r *replica) {
	r.urgent = true
	h.markDirty(r)
}

func (h *Host) canPropose(r *replica) bool {
	return r.leading != nil && r.leading.successor == 0 && r.log.lastIndex()-r.state.index < maxUnapplied
}

// proposeDue makes one entry of the queued writes and the stamp to close.
func (h *Host) proposeDue(r *replica) {
	if !r.urgent || !h.canPropose(r) {
		return
	}
	entry := h.takeWrites(r)
	proposals := entry.proposals
	r.urgent = len(proposals) > 0 && r.queued.bytes > 0
	c := command{kind: commandWrites, close: h.stampToClose(r), writes: make([]write, len(proposals))}
	if len(proposals) == 0 && c.close <= r.leading.closing {
		return
	}
	for i := range proposals {
		c.writes[i] = proposals[i].write
	}
	if !h.proposeEntry(r, &c, entry) {
		h.failAll(proposals, &Refusal{Reason: NotLeader, Range: r.state.desc})
		return
	}
	r.leading.closing = max(r.leading.closing, c.close)
	r.lead.proposed(h.now, c.close)
}

// takeWrites takes the writes of the next entry from the queue. Small ones go first, and a range
// always has room for one large one, so neither kind can keep the other out.
func (h *Host) takeWrites(r *replica) (entry pendingEntry) {
	q, room, largePending := &r.queued, len(r.pending) == 0 || h.loggedBytes < maxLoggedBytes, 0
	for i := range r.pending {
		largePending += r.pending[i].largeBytes
	}
	fits := func(p proposal) bool {
		return room && (entry.bytes == 0 || entry.bytes+len(p.command) <= maxEntryBytes)
	}
	for len(q.small) > 0 && fits(q.small[0]) {
		entry.add(q.take(&q.small))
	}
	for len(q.large) > 0 {
		ahead := largePending + entry.largeBytes
		if ahead > 0 && (!fits(q.large[0]) || h.closesAhead(r) && ahead >= r.bytesBeforeClosing()) {
			break
		}
		entry.largeBytes += len(q.large[0].command)
		entry.add(q.take(&q.large))
	}
	return entry
}

// bytesBeforeClosing bounds the large writes that a range which closes ahead has proposed and not applied,
// beyond the first. Its readers' next stamp waits for them, which takes a part of the lead's margin.
func (r *replica) bytesBeforeClosing() int {
	return int(r.lead.currentMargin() * appliedPerMillisecond / time.Millisecond / 4)
}

func (e *pendingEntry) add(p proposal) {
	e.proposals, e.bytes = append(e.proposals, p), e.bytes+len(p.command)
}

// proposeEntry reports whether Raft took the command.
func (h *Host) proposeEntry(r *replica, c *command, pending pendingEntry) bool {
	r.sequence++
	c.sequence = r.sequence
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
	if len(pending.proposals) > 0 || pending.applied != nil {
		pending.term, pending.sequence, pending.deadline = r.leading.term, c.sequence, h.now+proposalTimeout
		for i := range pending.proposals {
			pending.deadline = min(pending.deadline, pending.proposals[i].deadline)
		}
		r.pending = append(r.pending, pending)
		h.loggedBytes += pending.bytes
	}
	h.markDirty(r)
	return true
}

// canAdminister reports whether the leader may propose a change to the range
// itself: it has applied all earlier ones, its predecessors' included.
func (r *replica) canAdminister() bool {
	l := r.leading
	return l != nil && l.term == r.state.term && !l.administering && l.successor == 0
}

// administer needs canAdminister. applied may be nil.
func (h *Host) administer(r *replica, c *command, applied func(tookEffect bool)) bool {
	h.activate(r)
	r.leading.administering = h.proposeEntry(r, c, pendingEntry{applied: applied})
	return r.leading.administering
}

// takePending returns what waits for the entry that is being applied.
func (h *Host) takePending(r *replica, sequence uint64) pendingEntry {
	if len(r.pending) == 0 || r.pending[0].term != r.state.term || r.pending[0].sequence != sequence {
		return pendingEntry{}
	}
	return h.popPending(r)
}

func (h *Host) popPending(r *replica) pendingEntry {
	first := r.pending[0]
	r.pending = slices.Delete(r.pending, 0, 1)
	h.loggedBytes -= first.bytes
	if (r.queued.bytes >= promptBytes || len(r.queued.large) > 0) && r.leading != nil {
		h.proposeSoon(r)
	}
	return first
}

// refuseOvertaken answers the entries of terms before the one being applied. Had
// they been committed, they would have come first.
func (h *Host) refuseOvertaken(r *replica) {
	for len(r.pending) > 0 && r.pending[0].term < r.state.term {
		lost := h.popPending(r)
		h.failAll(lost.proposals, r.refuse(NotLeader))
		if lost.applied != nil {
			lost.applied(false)
		}
	}
}

func (h *Host) expireProposals(r *replica) {
	for len(r.pending) > 0 && h.now >= r.pending[0].deadline {
		h.failAll(h.popPending(r).proposals, r.outcomeUnknown("no majority answered in time"))
	}
	if late := r.queued.takeLate(h.now); len(late) > 0 {
		h.failAll(late, r.refuse(Overloaded))
	}
}

func (h *Host) failQueued(r *replica, refusal *Refusal) {
	h.failAll(slices.Concat(r.queued.small, r.queued.large), refusal)
	r.queued, r.urgent = writeQueue{}, false
}

// failProposals refuses what was never proposed, and gives the rest the other error.
func (h *Host) failProposals(r *replica, refusal *Refusal, other error) {
	h.failQueued(r, refusal)
	for len(r.pending) > 0 {
		h.failAll(h.popPending(r).proposals, other)
	}
}
