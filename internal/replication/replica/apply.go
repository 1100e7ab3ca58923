package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/values/topology"
)

// applyJobBytes bounds the entries of one job, beyond the first. Their stamps close when it ends.
const applyJobBytes = 256 << 10

// writesEntry is an entry of writes on its way through a job.
type writesEntry struct {
	command
	index, term uint64
	// outcomes has one element for each write, once it is applied.
	outcomes []writeOutcome
	// after is the range's stamps from then on.
	after stamps
}

type writeOutcome struct {
	stamp  topology.Stamp
	result []byte
}

// stamps is what a range knows of the stamps that it may still give.
type stamps struct{ closed, last topology.Stamp }

// apply holds the rules that stamp writes and close stamps.
func (s *stamps) apply(e *writesEntry, run func(topology.Stamp, []byte) []byte) {
	e.outcomes = make([]writeOutcome, len(e.writes))
	for i, w := range e.writes {
		s.last = max(w.floor+1, s.last, s.closed+1)
		e.outcomes[i] = writeOutcome{s.last, run(s.last, w.command)}
	}
	s.closed = max(s.closed, e.close)
	e.after = *s
}

// applyNow applies all that the replica knows to be committed, within this step.
func (h *Host) applyNow(r *replica) {
	for r.condition == running && r.state.index < r.log.commit && !h.stopped {
		h.advance(r)
		h.finishJob(r)
	}
}

// applyCommitted goes on through the log until it comes to writes, which it leaves to a job.
// The replica must have none.
func (h *Host) applyCommitted(r *replica) {
	for r.condition == running && r.job == nil && r.state.index < r.applyTo && !h.stopped {
		entries, writes := h.nextWrites(r)
		switch {
		case h.stopped:
		case len(entries) == 0:
			h.applyOtherEntry(r, r.log.entryAt(r.state.index+1))
		default:
			h.applyWrites(r, entries, writes > 0)
		}
	}
}

// nextWrites returns the entries of writes that come next, and how many writes they hold.
func (h *Host) nextWrites(r *replica) (entries []writesEntry, writes int) {
	for index, size := r.state.index+1, 0; index <= r.applyTo; index++ {
		entry := r.log.entryAt(index)
		data := entry.GetData()
		size += len(data)
		if entry.GetType() != raftpb.EntryNormal || len(data) == 0 || commandKind(data[0]) != commandWrites ||
			writes > 0 && size > applyJobBytes {
			break
		}
		c := h.mustDecode(r, entry)
		entries, writes = append(entries, writesEntry{command: c, index: index, term: entry.GetTerm()}), writes+len(c.writes)
	}
	return entries, writes
}

// mustDecode stops the Host if the entry cannot be read.
func (h *Host) mustDecode(r *replica, entry *raftpb.Entry) command {
	c, err := decodeCommand(entry)
	if err != nil {
		h.fail(fmt.Errorf("entry %d of range %d: %w", entry.GetIndex(), r.id, err))
	}
	return c
}

// applyWrites needs a job only if the entries touch the data. Those of a frozen range do nothing.
func (h *Host) applyWrites(r *replica, entries []writesEntry, touchesData bool) {
	after, data, frozen := stamps{r.state.closed, r.state.last}, r.data, r.state.frozen
	work := func() {
		for i := 0; i < len(entries) && !frozen; i++ {
			after.apply(&entries[i], data.Apply)
		}
	}
	finish := func() {
		for i := range entries {
			h.finishWrites(r, &entries[i])
		}
		h.publishClosed(r)
	}
	if touchesData && !frozen {
		h.startJob(r, work, finish)
		return
	}
	work()
	finish()
}

// finishWrites answers an entry's proposals, if this node made it.
func (h *Host) finishWrites(r *replica, e *writesEntry) {
	h.passEntry(r, e.index, e.term)
	proposals := h.takePending(r, e.sequence).proposals
	if r.state.frozen {
		h.failAll(proposals, r.refuse(Frozen))
	} else {
		r.state.closed, r.state.last = e.after.closed, e.after.last
		for i := range proposals {
			h.answer(&proposals[i], e.outcomes[i].stamp, e.outcomes[i].result, nil)
		}
	}
	h.feedWrites(r, e)
}

func (h *Host) passEntry(r *replica, index, term uint64) {
	r.state.index, r.state.term = index, term
	h.refuseOvertaken(r)
}

// applyOtherEntry applies a new leader's empty entry, or a change to the range itself.
func (h *Host) applyOtherEntry(r *replica, entry *raftpb.Entry) {
	h.passEntry(r, entry.GetIndex(), entry.GetTerm())
	if len(entry.GetData()) == 0 {
		h.feedOther(r, nil)
		// A new leader may administer from here on.
		if h.usable(r) {
			h.tickChanges(r)
		}
		return
	}
	c := h.mustDecode(r, entry)
	if h.stopped {
		return
	}
	proposed := h.takePending(r, c.sequence)
	// The commit index that covers this entry goes to disk before anything that
	// follows from it, such as the entries of a new range.
	h.disk.record(r.log, r.log.lastIndex())
	if r.leading != nil && r.state.term == r.log.term {
		r.leading.administering = false
	}
	took := h.applyAdministration(r, &c)
	if !took {
		c.cuts = nil
	}
	h.feedOther(r, c.cuts)
	r.changedAt = r.state.index
	if proposed.applied != nil {
		proposed.applied(took)
	}
	if h.usable(r) {
		h.tickChanges(r)
	}
	if r.leading != nil {
		h.pursueChanges(r)
	}
}

func (l *rangeLog) entryAt(index uint64) *raftpb.Entry { return l.entries[index-l.baseIndex-1] }

// applyAdministration reports whether the command took effect. One that was
// planned for another state of the range does nothing.
func (h *Host) applyAdministration(r *replica, c *command) bool {
	switch c.kind {
	case commandMembers, commandSplit, commandBeginMerge, commandFreeze:
		if c.generation != r.state.desc.Generation || r.state.reshaping() {
			return false
		}
	}
	switch c.kind {
	case commandMembers:
		h.applyMembers(r, c.members)
	case commandSplit:
		h.applySplit(r, c)
	default:
		return h.applyMergeStep(r, c)
	}
	return true
}

// publishClosed lets readers see what has been applied.
func (h *Host) publishClosed(r *replica) {
	if r.local == nil || r.local.Closed() == r.state.closed {
		return
	}
	r.local.closed.Store(uint64(r.state.closed))
	r.unmetSince = h.now
	r.lead.applied(h.now, r.state.closed)
	r.releaseWaiters(func(w waiter) bool { return w.stamp <= r.state.closed })
}
