package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// applyEntries stops early if an entry ends the replica.
func (h *Host) applyEntries(r *replica, entries []*raftpb.Entry) {
	for _, entry := range entries {
		if h.applyEntry(r, entry); r.condition != running || h.stopped {
			return
		}
	}
	h.publishClosed(r)
}

func (h *Host) applyEntry(r *replica, entry *raftpb.Entry) {
	r.state.index, r.state.term = entry.GetIndex(), entry.GetTerm()
	h.refuseOvertaken(r)
	if len(entry.GetData()) == 0 {
		// A new leader may administer from here on.
		if h.usable(r) {
			h.tickChanges(r)
		}
		return
	}
	c, err := decodeCommand(entry)
	if err != nil {
		h.fail(fmt.Errorf("entry %d of range %d: %w", entry.GetIndex(), r.id, err))
		return
	}
	proposed := h.takePending(r, c.sequence)
	if c.kind == commandWrites {
		h.applyWrites(r, &c, proposed.proposals)
		return
	}
	// The commit index that covers this entry goes to disk before anything that
	// follows from it, such as the entries of a new range.
	h.record(r.log, r.log.lastIndex())
	if r.leading != nil && r.state.term == r.log.term {
		r.leading.administering = false
	}
	took := h.applyAdministration(r, &c)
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

// applyWrites holds the rules that stamp writes and close stamps. proposals is
// empty except on the node that proposed the entry.
func (h *Host) applyWrites(r *replica, c *command, proposals []proposal) {
	s := &r.state
	if s.frozen {
		h.failAll(proposals, r.refuse(Frozen))
		return
	}
	for i, w := range c.writes {
		s.last = max(w.floor+1, s.last, s.closed+1)
		result := r.data.Apply(s.last, w.command)
		if i < len(proposals) {
			h.answer(&proposals[i], s.last, result, nil)
		}
	}
	s.closed = max(s.closed, c.close)
	if c.close != 0 && r.leading == nil {
		// If this replica has to take over, it goes on closing without being asked.
		r.readUntil = max(r.readUntil, h.now+rouseFor)
	}
}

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
	r.releaseWaiters(func(w waiter) bool { return w.stamp <= r.state.closed })
}
