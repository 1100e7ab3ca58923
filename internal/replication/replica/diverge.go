package replica

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/storage/wal"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
)

// contradicts reports whether an entry of a leader's log differs from what the replica knows to be committed.
// Raft rules that out, unless a voter has forgotten what it acknowledged.
func (r *replica) contradicts(index, term uint64) bool {
	l := r.log
	switch {
	case index > l.commit:
		return false
	case index >= l.baseIndex:
		return l.termAt(index) != term
	}
	// Terms never fall along a log.
	return term > l.baseTerm
}

// noteLeap is for the entry that is about to be applied. Two histories can part only where a term leaps, and a
// replica that has the other one may return long after that entry has left the log.
func (s *state) noteLeap(index, term uint64) {
	if term >= s.term+termLeap/2 {
		s.leaps = s.leaps.withUpTo(maxLeaps, splitEntry{s.desc.ID, index, term})
	}
}

// learnLeaps stops the replicas whose committed entries are not in the history of a peer's state.
func (h *Host) learnLeaps(other *state, on topology.NodeID) {
	for _, leap := range other.leaps {
		r := h.replicas[leap.parent]
		if r != nil && r.usable() && r.contradicts(leap.index, leap.term) &&
			!MayBeRecoveredSince(r.state.desc, other.desc) && !MayBeRecoveredSince(other.desc, r.state.desc) {
			r.diverge(on)
		}
	}
}

// commitLoggedWithin is how long a commit index waits for a write of the log to go with.
const commitLoggedWithin = 4 * tickInterval

// recordLastCommit logs that the newest write is committed. Readers may have seen it, even if it never became secure.
func (r *replica) recordLastCommit() {
	if r.lastWrite > r.log.recordedCommit {
		r.host.disk.record(r.log, r.log.lastIndex())
	}
}

// conflictsWith reports whether an append comes from a leader that lacks committed entries.
func (r *replica) conflictsWith(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgApp && m.GetTerm() >= r.log.term && (r.contradicts(m.GetIndex(), m.GetLogTerm()) ||
		slices.ContainsFunc(m.GetEntries(), func(e *raftpb.Entry) bool { return r.contradicts(e.GetIndex(), e.GetTerm()) }))
}

// diverge stops a replica that holds acknowledged writes which its range has lost. It may be their last
// copy, so nothing replaces or deletes it until an operator has chosen between the two histories.
func (r *replica) diverge(other topology.NodeID) {
	h := r.host
	h.logger.Error("a range went on without committed entries that this node holds, because another node's machine was rolled back and then vouched for; "+
		"this replica has stopped and keeps its data. Choose a history with `shoal recover`, as docs/operate/recovery.md says",
		"range", r.id, "span", r.state.desc.Span, "committed", r.log.commit, "other_history_on", other)
	h.locals.republish(func() { r.diverged = true }, r)
	r.log.diverged = true
	h.disk.record(r.log, r.log.lastIndex())
	r.abandonWork("its replicas disagree on what was committed")
	r.restartRaft()
	r.probeAll()
	r.reportDiverged(h.config.Node)
}

func (r *replica) reportDiverged(holder topology.NodeID) {
	if report := r.host.config.OnDiverged; report != nil {
		report(r.id, holder)
	}
}

// handleDiverged notes that a member has stopped for that reason.
func (r *replica) handleDiverged(m *message) {
	if r.state.members.withID(m.from) == nil {
		return
	}
	if !slices.Contains(r.divergedMembers, m.from) {
		r.divergedMembers = append(r.divergedMembers, m.from)
		r.host.logger.Error("another node holds committed entries that this range has lost; its log says more", "range", r.id, "holder", m.node)
		r.reportDiverged(m.node)
	}
	if r.leader == m.node {
		r.election.dropLeader()
	}
	if r.leading != nil {
		r.raft.ReportUnreachable(uint64(m.from))
	}
}

// hasDiverged reports whether a member is known to have stopped with a history of its own.
func (r *replica) hasDiverged(m *member) bool {
	return m.ID == r.self && r.diverged || slices.Contains(r.divergedMembers, m.ID)
}

// keptFrom reports whether the replica has diverged, and a later description does not come from an operator's recovery.
func (r *replica) keptFrom(later *topology.Range) bool {
	return r.diverged && !MayBeRecoveredSince(r.state.desc, later)
}

// keptFor is how long a replica that has missed a leap gives the others on its node to find that they have diverged.
const keptFor = 10 * time.Second

// mayBeChosen reports whether a replica that a newer state would end must be kept. An operator who chooses the history of a
// diverged replica gives up other nodes, and may then need every replica here.
func (r *replica) mayBeChosen(newer *state) bool {
	h := r.host
	if MayBeRecoveredSince(r.state.desc, newer.desc) {
		return false
	}
	if r.keptUntil == 0 && r.id == newer.desc.ID && newer.term >= r.state.term+termLeap/2 {
		r.keptUntil = h.now + keptFor
	}
	return h.now < r.keptUntil || slices.ContainsFunc(h.ordered, func(other *replica) bool { return other.diverged })
}

// HasDiverged reports whether the local replica of a range has stopped with a history of its own.
func (h *Host) HasDiverged(ctx context.Context, id topology.RangeID) (bool, error) {
	return wait.For(ctx, func(done func(bool, error)) {
		h.postAlways(func() { done(h.replicas[id] != nil && h.replicas[id].diverged, nil) })
	})
}

// LogHasDiverged reports whether a stopped node's log has a replica that diverged. It needs no room on the disk.
func LogHasDiverged(files vfs.FS, dir string) (diverged bool, _ error) {
	h := &Host{}
	h.disk, h.liveness.now = disk{host: h, logs: map[topology.RangeID]*rangeLog{}}, &h.now
	log, _, err := wal.Open(wal.Options{FS: files, Dir: dir, Inspect: true}, h.disk.replayBatch)
	if err != nil {
		return false, err
	}
	for _, l := range h.disk.logs {
		diverged = diverged || l.diverged
	}
	return diverged, log.Close()
}
