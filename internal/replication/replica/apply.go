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
func (r *replica) applyNow() {
	for r.condition == running && r.state.index < r.log.commit && !r.host.stopped {
		r.advance()
		r.finishJob()
	}
}

// applyCommitted goes on through the log until it comes to writes, which it leaves to a job.
// The replica must have none.
func (r *replica) applyCommitted() {
	for r.condition == running && r.job == nil && r.state.index < r.applyTo && !r.host.stopped {
		entries, writes := r.nextWrites()
		switch {
		case r.host.stopped:
		case len(entries) == 0:
			r.applyOtherEntry(r.log.entryAt(r.state.index + 1))
		default:
			r.applyWrites(entries, writes > 0)
		}
	}
}

// nextWrites returns the entries of writes that come next, and how many writes they hold.
func (r *replica) nextWrites() (entries []writesEntry, writes int) {
	for index, size := r.state.index+1, 0; index <= r.applyTo; index++ {
		entry := r.log.entryAt(index)
		data := entry.GetData()
		size += len(data)
		if entry.GetType() != raftpb.EntryNormal || len(data) == 0 || commandKind(data[0]) != commandWrites ||
			writes > 0 && size > applyJobBytes {
			break
		}
		c := r.mustDecode(entry)
		entries, writes = append(entries, writesEntry{command: c, index: index, term: entry.GetTerm()}), writes+len(c.writes)
	}
	return entries, writes
}

// mustDecode stops the Host if the entry cannot be read.
func (r *replica) mustDecode(entry *raftpb.Entry) command {
	c, err := decodeCommand(entry)
	if err != nil {
		r.host.fail(fmt.Errorf("entry %d of range %d: %w", entry.GetIndex(), r.id, err))
	}
	return c
}

// applyWrites needs a job only if the entries touch the data. Those of a frozen range do nothing.
func (r *replica) applyWrites(entries []writesEntry, touchesData bool) {
	after, data, frozen := stamps{r.state.closed, r.state.last}, r.data, r.state.frozen
	work := func() {
		for i := 0; i < len(entries) && !frozen; i++ {
			after.apply(&entries[i], data.Apply)
		}
	}
	finish := func() {
		for i := range entries {
			r.finishWrites(&entries[i])
		}
		r.readers.publishClosed()
	}
	if touchesData && !frozen {
		r.startJob(work, finish)
		return
	}
	work()
	finish()
}

// finishWrites answers an entry's proposals, if this node made it.
func (r *replica) finishWrites(e *writesEntry) {
	r.passEntry(e.index, e.term)
	pending := r.writes.takePending(e.sequence)
	if r.state.frozen {
		r.host.failAll(pending.proposals, r.refuse(Frozen))
	} else {
		r.state.closed, r.state.last = e.after.closed, e.after.last
		if len(e.writes) > 0 {
			r.lastWrite = e.index
		}
		if len(pending.proposals) > 0 {
			r.answers.hold(heldEntry{e.index, pending.deadline, pending.proposals, e.outcomes})
		}
	}
	r.feedWrites(e)
}

func (r *replica) passEntry(index, term uint64) {
	r.state.noteLeap(index, term)
	r.state.index, r.state.term = index, term
	r.writes.refuseOvertaken()
}

// applyOtherEntry applies a new leader's empty entry, or a change to the range itself.
func (r *replica) applyOtherEntry(entry *raftpb.Entry) {
	r.passEntry(entry.GetIndex(), entry.GetTerm())
	if len(entry.GetData()) == 0 {
		r.feedOther(nil)
		// A new leader may administer from here on.
		if r.usable() {
			r.tickChanges()
		}
		return
	}
	c := r.mustDecode(entry)
	if r.host.stopped {
		return
	}
	proposed := r.writes.takePending(c.sequence)
	// The commit index that covers this entry goes to disk before anything that
	// follows from it, such as the entries of a new range.
	r.host.disk.record(r.log, r.log.lastIndex())
	if r.leading != nil && r.state.term == r.log.term {
		r.leading.administering = false
	}
	took := r.applyAdministration(&c)
	if !took {
		c.cuts = nil
	}
	r.feedOther(c.cuts)
	r.changedAt = r.state.index
	if proposed.applied != nil {
		proposed.applied(took)
	}
	if r.usable() {
		r.tickChanges()
	}
	if r.leading != nil {
		r.pursueChanges()
	}
}

func (l *rangeLog) entryAt(index uint64) *raftpb.Entry { return l.entries[index-l.baseIndex-1] }

// applyAdministration reports whether the command took effect. One that was
// planned for another state of the range does nothing.
func (r *replica) applyAdministration(c *command) bool {
	switch c.kind {
	case commandMembers, commandSplit, commandBeginMerge, commandFreeze:
		if c.generation != r.state.desc.Generation || r.state.reshaping() {
			return false
		}
	}
	switch c.kind {
	case commandMembers:
		r.applyMembers(c.members)
	case commandSplit:
		r.applySplit(c)
	default:
		return r.applyMergeStep(c)
	}
	return true
}

// publishClosed lets readers see what has been applied.
func (c *closer) publishClosed() {
	r := c.replica
	if r.local == nil || r.local.Closed() == r.state.closed {
		return
	}
	r.local.closed.Store(uint64(r.state.closed))
	c.unmetSince = c.replica.host.now
	c.control.applied(c.replica.host.now, r.state.closed)
	c.release(func(w waiter) bool { return w.stamp <= r.state.closed })
}
