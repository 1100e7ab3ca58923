package replica

import (
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/values/topology"
)

// FeedFor is how long one call of Feed or Export has a range's entries passed to Config.OnEntry.
const FeedFor = 2 * time.Second

// Entry is what one committed entry did to a range. Applying a snapshot and then the Writes of
// every later Entry gives the same data as the replica has.
type Entry struct {
	// Range describes the range after the entry, and Pieces the new ranges if it was a split.
	Range  *topology.Range
	Pieces []*topology.Range
	Writes []StampedWrite

	Index, Term    uint64
	Closed, Oldest topology.Stamp
	Uncertain      Uncertain
	// OnlyCloses says that this is no new entry, but the last one again, with a higher Closed and no Writes.
	OnlyCloses bool
	// Spare is how long that news may be kept back before readers would notice.
	Spare time.Duration
	// Leader is 0 if none is known, and Ahead says that the range closes ahead of the clock.
	// They are hints.
	Leader topology.NodeID
	Ahead  bool
}

// StampedWrite is a command with the stamp that it was applied at.
type StampedWrite struct {
	Stamp   topology.Stamp
	Command []byte
}

// FirstOf returns the entry with which the log of one of a split's Pieces begins.
func (e *Entry) FirstOf(piece *topology.Range) Entry {
	return Entry{
		Range: piece, Index: initialIndex, Term: initialTerm, Closed: e.Closed, Oldest: e.Oldest, Uncertain: e.Uncertain,
		Leader: e.Leader, Ahead: e.Ahead,
	}
}

// Feed has a range's entries passed to Config.OnEntry. It calls done with the last that was applied
// before, without its writes, unless the node has no usable replica.
func (h *Host) Feed(id topology.RangeID, done func(last Entry, found bool)) {
	h.postAlways(func() {
		r := h.replicas[id]
		if r == nil || !r.usable() {
			done(Entry{}, false)
			return
		}
		r.fedUntil = h.now + FeedFor
		done(r.lastEntry(), true)
	})
}

// Export is Feed with a snapshot as of the last entry, which is nil if the node has no usable replica.
func (h *Host) Export(id topology.RangeID, done func(last Entry, export statemachine.Export)) {
	h.postAlways(func() { h.export(id, done) })
}

func (h *Host) export(id topology.RangeID, done func(last Entry, export statemachine.Export)) {
	switch r := h.replicas[id]; {
	case r == nil || !r.usable():
		done(Entry{}, nil)
	case r.job != nil:
		r.betweenJobs(func() { h.export(id, done) })
	default:
		r.fedUntil = h.now + FeedFor
		export := r.data.Export()
		if urgent, paced := export.(statemachine.Urgent); paced {
			urgent.Hurry()
		}
		done(r.lastEntry(), export)
	}
}

func (r *replica) lastEntry() Entry {
	s := &r.state
	return Entry{
		Range: s.desc, Index: s.index, Term: s.term, Closed: r.closed(), Oldest: s.oldest, Uncertain: s.uncertain,
		Leader: r.leader, Ahead: r.readers.closesAhead(),
	}
}

func (r *replica) feeds() bool { return r.host.now < r.fedUntil && r.usable() }

// feedWrites passes on the entry that the replica's state has just reached.
func (r *replica) feedWrites(e *writesEntry) {
	if !r.feeds() {
		return
	}
	entry := r.lastEntry()
	for i, outcome := range e.outcomes {
		entry.Writes = append(entry.Writes, StampedWrite{outcome.stamp, e.writes[i].command})
	}
	r.host.config.OnEntry(entry)
}

// feedClosed passes on what a mark has closed.
func (r *replica) feedClosed(before topology.Stamp) {
	if r.feeds() {
		entry := r.lastEntry()
		entry.OnlyCloses, entry.Spare = true, r.readers.spareTime(before)
		r.host.config.OnEntry(entry)
	}
}

// feedChange is feedWrites for a change to the range. If it was a split that took effect, cuts are its own.
func (r *replica) feedChange(cuts []Cut) {
	if !r.feeds() {
		return
	}
	entry := r.lastEntry()
	for _, cut := range cuts {
		piece := r.host.replicas[cut.ID]
		if piece == nil {
			// The read replicas find an entry missing, and take a new snapshot.
			return
		}
		entry.Pieces = append(entry.Pieces, piece.state.desc)
	}
	r.host.config.OnEntry(entry)
}
