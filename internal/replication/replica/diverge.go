package replica

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/storage/wal"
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
	h.logger.Error("a range went on without committed entries that this node holds, because another node's machine was rolled back; "+
		"this replica has stopped and keeps its data. Choose a history with `shoal recover`, as docs/operate/recovery.md says",
		"range", r.id, "span", r.state.desc.Span, "committed", r.log.commit, "other_history_on", other)
	h.locals.republish(func() { r.diverged = true }, r)
	r.log.diverged = true
	h.disk.record(r.log, r.log.lastIndex())
	r.abandonWork("its replicas disagree on what was committed")
	r.restartRaft()
	r.probeAll()
}

// handleDiverged notes that a member has stopped for that reason.
func (r *replica) handleDiverged(m *message) {
	// The leaps tell it which of its splits are lost too.
	r.sendNews(m.node)
	if r.state.members.withID(m.from) == nil {
		return
	}
	if !slices.Contains(r.divergedMembers, m.from) {
		r.divergedMembers = append(r.divergedMembers, m.from)
		r.host.logger.Error("another node holds committed entries that this range has lost; its log says more", "range", r.id, "holder", m.node)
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
