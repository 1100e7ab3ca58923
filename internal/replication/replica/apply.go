package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/contract/statemachine"
	"shoal/internal/values/topology"
)

// applyJobBytes bounds the entries of one job, beyond the first. Their stamps close when it ends.
const applyJobBytes = 256 << 10

// writesEntry is any entry but a change to the range, on its way through a job.
type writesEntry struct {
	command
	index, term uint64
	// above is the highest stamp that later entries close before this one, and the last of those is at through.
	above   topology.Stamp
	through uint64
	// outcomes has one element for each write, once it is stamped.
	outcomes []writeOutcome
	// after is the range's stamps from then on.
	after stamps
}

type writeOutcome struct {
	stamp  topology.Stamp
	result []byte
}

func (e *writesEntry) applyTo(data statemachine.Range) {
	for i := range e.outcomes {
		e.outcomes[i].result = data.Apply(e.outcomes[i].stamp, e.writes[i].command)
	}
}

// applyNow applies all that the replica knows to be committed, within this step.
func (r *replica) applyNow() {
	for r.condition == running && r.state.index < r.log.commit && !r.host.stopped {
		r.advance()
		r.applyCommitted()
		r.finishJob()
	}
}

// applyCommitted goes on through the log until it comes to writes, which it leaves to a job.
// It does nothing while the replica has one.
func (r *replica) applyCommitted() {
	for r.condition == running && r.job == nil && r.state.index < r.log.commit && !r.host.stopped {
		entries, writes := r.nextWrites()
		switch {
		case r.host.stopped:
		case len(entries) == 0:
			r.applyChange(r.log.entryAt(r.state.index + 1))
		default:
			r.applyWrites(entries, writes > 0)
		}
	}
}

// nextWrites returns the entries that come before the next change, or as many as make a job, and how many writes they hold.
func (r *replica) nextWrites() (entries []writesEntry, writes int) {
	for index, size, through := r.state.index+1, 0, uint64(0); index <= r.log.commit; index++ {
		entry := r.log.entryAt(index)
		size += len(entry.GetData())
		if kindOf(entry).isChange() || index > through && writes > 0 && size > applyJobBytes {
			break
		}
		e := r.readWrites(index, r.log.commit)
		entries, writes, through = append(entries, e), writes+len(e.writes), max(through, e.through)
	}
	return entries, writes
}

// readWrites reads the entry at index, and what the entries up to last say of it.
func (r *replica) readWrites(index, last uint64) writesEntry {
	entry := r.log.entryAt(index)
	e := writesEntry{index: index, term: entry.GetTerm(), through: index}
	if kindOf(entry) != 0 {
		e.command = r.mustDecode(entry)
	}
	for _, p := range r.log.postponements {
		if p.after < index && index <= p.index && p.index <= last {
			e.above, e.through = max(e.above, p.above), p.index
		}
	}
	return e
}

// mustDecode stops the Host if the entry cannot be read.
func (r *replica) mustDecode(entry *raftpb.Entry) command {
	c, err := decodeCommand(entry)
	if err != nil {
		r.host.fail(fmt.Errorf("entry %d of range %d: %w", entry.GetIndex(), r.id, err))
	}
	return c
}

// applyWrites needs a job only if the entries touch the data. Those of a merge-locked range do nothing.
func (r *replica) applyWrites(entries []writesEntry, touchesData bool) {
	after, uncertain, data, locked := stamps{r.state.closed, r.state.last}, r.state.uncertain, r.data, r.state.mergeLocked
	for i := 0; i < len(entries) && !locked; i++ {
		e := &entries[i]
		after.give(e)
		if uncertain = uncertain.with(e.uncertain); len(e.outcomes) > 0 && e.outcomes[0].stamp <= r.readers.marked {
			// Its readers have missed the write, and the data's views and caches count on that not to change.
			r.breakDown("restarts of other nodes have lost what it had closed")
			return
		}
	}
	work := func() {
		for i := range entries {
			entries[i].applyTo(data)
		}
	}
	finish := func() {
		term, opened := r.state.term, r.state.opened
		r.state.uncertain = uncertain
		for i := range entries {
			r.finishWrites(&entries[i])
		}
		r.readers.publishClosed()
		if (r.state.term != term || r.state.opened != opened) && len(r.changes) > 0 {
			// A new leader may administer from here on.
			r.host.post(r.tickChanges)
		}
	}
	if touchesData && !locked {
		r.startJob(work, finish)
		r.job.catchesUp = r.isFarBehind()
		return
	}
	finish()
}

// finishWrites answers an entry's proposals, if this node made it.
func (r *replica) finishWrites(e *writesEntry) {
	r.passEntry(e.index, e.term)
	switch e.kind {
	case commandOpen:
		r.state.opened = e.term
	case commandLives:
		r.applyLives(e.lives)
	}
	pending := r.writes.takePending(e.sequence)
	if r.state.mergeLocked {
		r.host.failAll(pending.proposals, r.refuse(Merging))
		r.feedWrites(e)
		return
	}
	r.state.closed, r.state.last = e.after.closed, e.after.last
	if len(e.writes) > 0 {
		if d := &r.host.disk; len(d.applied) == 0 || d.applied[len(d.applied)-1] != r {
			d.applied = append(d.applied, r)
		}
		r.lastWrite, r.lastWriteAt = e.through, r.host.now
	}
	switch {
	case len(pending.proposals) == 0:
	case r.state.uncertain.Contains(e.outcomes[0].stamp):
		// Reads above that stamp may have missed the write. A repeat is answered with one that is sure.
		r.host.failAll(pending.proposals, r.outcomeUnknown("restarts have lost what it had closed"))
	default:
		r.answers.hold(heldEntry{e.through, pending.deadline, pending.proposals, e.outcomes})
	}
	r.feedWrites(e)
}

func (r *replica) passEntry(index, term uint64) {
	r.state.noteLeap(index, term)
	r.state.index, r.state.term = index, term
	r.writes.refuseOvertaken()
}

// applyChange applies a change to the range itself.
func (r *replica) applyChange(entry *raftpb.Entry) {
	r.passEntry(entry.GetIndex(), entry.GetTerm())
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
	r.feedChange(c.cuts)
	r.changedAt = r.state.index
	r.readers.publishClosed()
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
	case commandMembers, commandSplit, commandBeginMerge, commandMergeLock:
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
