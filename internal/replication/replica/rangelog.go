package replica

import (
	"bytes"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/storage/wal"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// entryOverheadBytes is about what an entry takes in memory beside its data.
const entryOverheadBytes = 160

// mergedAway is the replica id in the tombstone of a range that no longer exists.
const mergedAway topology.ReplicaID = math.MaxUint64

// rangeLog is what a node must remember of a range for Raft to be safe: its vote
// and its entries or, once it is removed, the replica id that must not return.
// It can exist without a replica, because the log and the store reach the disk
// separately.
type rangeLog struct {
	id      topology.RangeID
	replica topology.ReplicaID
	removed bool
	// diverged is the durable form of replica.diverged.
	diverged bool

	// commit is the last entry that is known to be released.
	term, vote, commit uint64
	// termAtPosition is the write of this run that holds term and vote, or 0.
	termAtPosition wal.Position
	// recordedCommit is commit as it was last written.
	recordedCommit uint64
	// entries follow the entry at baseIndex. Their slots are never overwritten,
	// because Raft may still hold a slice of them.
	baseIndex, baseTerm uint64
	entries             []*raftpb.Entry
	bytes               int64
	// postponements lists those among the entries, openings included.
	postponements []postponement

	// needed is the oldest write to the node's log that a restart would replay for
	// this range. sinceSave is the first one after the newest save began.
	needed, sinceSave logPlace
	// idle means that no replica is applying and saving the entries.
	idle bool
}

// logPlace is a place in the node's log. The zero value is none.
type logPlace struct {
	position wal.Position
	bytes    int64
	time     time.Duration
}

func (l *rangeLog) lastIndex() uint64 { return l.baseIndex + uint64(len(l.entries)) }

// termAt needs baseIndex <= index <= lastIndex.
func (l *rangeLog) termAt(index uint64) uint64 {
	if index == l.baseIndex {
		return l.baseTerm
	}
	return l.entries[index-l.baseIndex-1].GetTerm()
}

func (l *rangeLog) matches(index, term uint64) bool {
	return l.baseIndex <= index && index <= l.lastIndex() && l.termAt(index) == term
}

// lastCommitted returns zeros if the log does not have that entry.
func (l *rangeLog) lastCommitted() (index, term uint64) {
	if l.commit < l.baseIndex || l.commit > l.lastIndex() {
		return 0, 0
	}
	return l.commit, l.termAt(l.commit)
}

// bars reports whether the node has given up the given replica id.
func (l *rangeLog) bars(replica topology.ReplicaID) bool {
	return l != nil && (replica < l.replica || replica == l.replica && l.removed)
}

func entriesBytes(entries []*raftpb.Entry) (total int64) {
	for _, entry := range entries {
		total += int64(len(entry.GetData())) + entryOverheadBytes
	}
	return total
}

// replaceAfter makes entries the ones that follow index.
func (l *rangeLog) replaceAfter(index uint64, entries []*raftpb.Entry) {
	if keep := index - l.baseIndex; keep < uint64(len(l.entries)) {
		l.bytes -= entriesBytes(l.entries[keep:])
		l.entries = slices.Clone(l.entries[:keep])
		l.postponements = slices.DeleteFunc(l.postponements, func(p postponement) bool { return p.index > index })
	}
	for _, entry := range entries {
		if kindOf(entry).postpones() {
			// An entry that cannot be read stops the Host when it is applied.
			c, _ := decodeCommand(entry)
			l.postponements = append(l.postponements, postponement{c.after, entry.GetIndex(), c.above})
		}
	}
	l.entries = append(l.entries, entries...)
	l.bytes += entriesBytes(entries)
}

// restartAt empties the log, and makes it follow the given entry.
func (l *rangeLog) restartAt(index, term uint64) {
	l.baseIndex, l.baseTerm, l.entries, l.bytes, l.postponements = index, term, nil, 0, nil
}

// trim drops the entries up to index from memory.
func (l *rangeLog) trim(index uint64) {
	if index <= l.baseIndex {
		return
	}
	dropped, kept := l.entries[:index-l.baseIndex], l.entries[index-l.baseIndex:]
	l.baseIndex, l.baseTerm = index, l.termAt(index)
	l.bytes -= entriesBytes(dropped)
	l.postponements = slices.DeleteFunc(l.postponements, func(p postponement) bool { return p.index <= index })
	if len(kept) <= 8*len(dropped) {
		kept = append(make([]*raftpb.Entry, 0, len(kept)+2), kept...)
	}
	l.entries = kept
}

// appendRecord appends the log's state, with its entries after index.
func (l *rangeLog) appendRecord(dst []byte, index uint64) []byte {
	dst = wire.AppendBool(wire.AppendUint(wire.AppendUint(dst, l.id), l.replica), l.removed)
	for _, v := range [...]uint64{l.term, l.vote, l.commit, index, l.termAt(index)} {
		dst = wire.AppendUint(dst, v)
	}
	return appendEntries(dst, l.entries[index-l.baseIndex:])
}

// replayRecord reads what appendRecord wrote after the range's id. Entries that
// do not continue the log replace it, as they do after a snapshot.
func (l *rangeLog) replayRecord(in *wire.Reader) {
	replica, removed := topology.ReplicaID(in.Uint()), in.Bool()
	l.term, l.vote, l.commit = in.Uint(), in.Uint(), in.Uint()
	index, term := in.Uint(), in.Uint()
	if replica != l.replica || removed || !l.matches(index, term) {
		l.restartAt(index, term)
	}
	l.replica, l.removed, l.diverged = replica, removed, false
	l.replaceAfter(index, readEntries(in, index))
}

func appendEntries(dst []byte, entries []*raftpb.Entry) []byte {
	dst = wire.AppendUint(dst, len(entries))
	for _, entry := range entries {
		dst = append(wire.AppendUint(dst, entry.GetTerm()), byte(entry.GetType()))
		dst = wire.AppendBytes(dst, entry.GetData())
	}
	return dst
}

// readEntries reads copies of the entries that follow index.
func readEntries(in *wire.Reader, index uint64) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, in.Count())
	for i := range entries {
		// One allocation holds the entry and the fields that it points to.
		e := &struct {
			raftpb.Entry
			term, index uint64
			kind        raftpb.EntryType
		}{term: in.Uint(), index: index + 1 + uint64(i), kind: raftpb.EntryType(in.Byte())}
		e.Term, e.Index, e.Type, e.Data = &e.term, &e.index, &e.kind, bytes.Clone(in.Bytes())
		entries[i] = &e.Entry
	}
	return entries
}

// raftStorage shows a rangeLog to the Raft library.
type raftStorage struct {
	log     *rangeLog
	members members
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard := &raftpb.HardState{Term: new(s.log.term), Vote: new(s.log.vote), Commit: new(s.log.commit)}
	return hard, s.members.confState(), nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= s.log.baseIndex {
		return nil, raft.ErrCompacted
	}
	entries := s.log.entries[low-s.log.baseIndex-1 : high-s.log.baseIndex-1]
	var total uint64
	for i, entry := range entries {
		total += uint64(len(entry.GetData())) + entryOverheadBytes
		if total > maxBytes && i > 0 {
			return entries[:i:i], nil
		}
	}
	return slices.Clip(entries), nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.baseIndex:
		return 0, raft.ErrCompacted
	case index > s.log.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.log.termAt(index), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.baseIndex + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.log.lastIndex(), nil }

// Snapshot never yields one: the Host sends snapshots itself.
func (raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
