package replica

import (
	"bytes"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Frames of oldFrameVersion have no life. They are sent until the cluster has reached version 7.
const frameVersion, oldFrameVersion = 3, 2

// header starts every frame. A frame with nothing after it is a heartbeat for
// all the ranges that two nodes share.
type header struct {
	flags frameFlags
	// own is how far the sender has synced, and seen is how far it saw the receiver sync.
	own, seen syncPoint
	// checked is the run in which the receiver last saw the sender sync, once the sender has checked its disk against that.
	checked runID
	// sentAt is on the sender's timer. echo is the newest sentAt that it has from the
	// receiver, plus the time since that came, or 0. Both are 0 in a frame that may have waited.
	sentAt, echo time.Duration
	lag          time.Duration
	// allowed is how long the sender lets the receiver be silent.
	allowed time.Duration
	// stalled says that the sender's disk is.
	stalled bool
	// onBeat says that the frame has what the sender kept for its beat.
	onBeat bool
	// life is the sender's, or 0. vouched says that an operator has vouched for it.
	life    Life
	vouched bool
	// timerOffset comes with life. It is Host.timerOffset.
	timerOffset time.Duration
	// unreached are the nodes that share a range with the sender, and that it has lost touch with.
	unreached []topology.NodeID
}

type frameFlags uint8

const (
	// flagServing says that the sender has passed its start-up checks.
	flagServing frameFlags = 1 << iota
	// flagDeaf says that the sender has not heard the receiver lately.
	flagDeaf
	// flagWatching asks for a frame every watchInterval.
	flagWatching
	// flagDraining says that the sender wants no leadership.
	flagDraining
	// flagUnknownRun says that the sender ignores the receiver until it has checked seen.
	flagUnknownRun
	// flagSharing says that the receiver is a member of one of the sender's ranges.
	flagSharing
	// flagKeen asks for frames well within allowed.
	flagKeen
	// flagUnreached says that the header ends with unreached, which is otherwise empty.
	flagUnreached
)

// messageKind says what a message means, and which of its fields are used.
type messageKind uint8

const (
	// kindRaft carries raft. From a leader, index is the entry that every member
	// holds, and flag says that the range closes ahead. From a follower,
	// index is the last entry applied, and flag says that its history is complete.
	kindRaft messageKind = iota + 1
	// kindAbsent says that the sender has no sound data for the replica that was addressed.
	// If it has a log, index and term name an entry that is committed.
	kindAbsent
	// kindLost says that the sender cannot act as that replica ever again.
	kindLost
	// kindProbe asks for news of the range, whose generation is number and whose
	// start key is payload. flag says that the sender takes the receiver for its leader.
	kindProbe
	// kindNotLeader says that the sender does not lead the range.
	kindNotLeader
	// kindNews has a newer state in payload, of this range or of one that took its keys.
	kindNews
	// kindClose brings the leader a Demand: stamp number, index reads and term waits. flag says
	// that the sender has not closed that stamp.
	kindClose
	// kindOffer offers snapshot number, whose state is payload. flag says that the state
	// is locked for a merge that was aborted.
	kindOffer
	// kindPull asks for chunk index of snapshot number. term, unless it is 0, is that of a kindSent which came without it.
	kindPull
	// kindChunk is chunk index of snapshot number. flag marks the end.
	kindChunk
	// kindDecline ends snapshot number without success.
	kindDecline
	// kindInstalled ends snapshot number: the sender durably holds the log up to index.
	kindInstalled
	// kindWantHistory is request number, for any replica on the node that can answer it.
	// payload is the asking range's span, and then what the piece is to hold.
	kindWantHistory
	// kindHistory answers request number. flag says that payload is the piece.
	kindHistory
	// kindMergeStep tells the range at generation number to lock for a merge into
	// range index, or to unlock if flag is set.
	kindMergeStep
	// kindMergeReport tells the range how its right neighbour, range index at
	// generation number, stands. term is a mergeReport.
	kindMergeReport
	// kindAskLogEnd asks a voter where its log ends. number is the asker's run.
	kindAskLogEnd
	// kindLogEnd answers with the last entry's index and term, or with zeros if the sender cannot be elected. flag says that it has given that replica up.
	kindLogEnd
	// kindDiverged says that the sender has stopped, since it holds committed entries that the range has lost.
	kindDiverged
	// kindSent follows chunk index of snapshot number on the bulk lane, so a receiver that gets it first has
	// lost the chunk. term counts the times that the chunk has been sent.
	kindSent
	// kindWithdrawn answers a pull of snapshot number, which the sender has given up.
	kindWithdrawn
	// kindLogCommit asks a voter to log its commit index, until that has reached index.
	kindLogCommit
	// kindCommitLogged says that the sender has a commit index of index on disk.
	kindCommitLogged
	// kindWatchLeader tells another voter that the leader keeps readers waiting.
	kindWatchLeader
	// kindMark asks a voter to hold the mark of term and index that closes number. flag says that it then counts.
	// A payload says that the range closes ahead.
	kindMark
	// kindMarkCounts is the same for a mark that counts already. Its answer can wait.
	kindMarkCounts
	// kindMarkHeld answers the mark of term that closes number. index is the last entry applied, and flag says
	// that the sender has not heard of the mark's entry being committed.
	kindMarkHeld
	// kindAskMemory asks a voter for its memory, for the opening of term.
	kindAskMemory
	// kindMemory answers with the mark in payload, number as forgotten, flag as own and index as commit.
	kindMemory
	// kindSyncingVote says that a vote for the receiver in term is waiting for the sender's disk.
	kindSyncingVote

	// kindSuspect is no message, but a byte before one whose sender is suspect.
	kindSuspect messageKind = 64
	// kindAwaited says that a range waits for node number, because the receiver is suspect.
	kindAwaited messageKind = 65
)

// message goes from one replica of a range to another.
type message struct {
	kind     messageKind
	rangeID  topology.RangeID
	from, to topology.ReplicaID
	// node is the sender. It and onBeat come from the frame.
	node   topology.NodeID
	onBeat bool
	// suspect is set, if the sender is, on Raft's messages and the answers to marks.
	// On kindAbsent and kindLost it says that the sender has not given that replica up.
	suspect bool

	index, term, number uint64
	flag                bool
	payload             []byte
	raft                *raftpb.Message
}

// reply returns a message to the sender of m.
func (m *message) reply(kind messageKind) message {
	return message{kind: kind, rangeID: m.rangeID, from: m.to, to: m.from, number: m.number}
}

func (h *header) append(dst []byte) []byte {
	version := byte(frameVersion)
	if h.life == 0 {
		version = oldFrameVersion
	}
	dst = h.seen.append(h.own.append(append(dst, version, byte(h.flags|flagIf(len(h.unreached) > 0, flagUnreached)))))
	dst = wire.AppendBool(wire.AppendBool(wire.AppendUint(dst, h.checked), h.stalled), h.onBeat)
	for _, d := range [...]time.Duration{h.sentAt, h.echo, h.lag, h.allowed} {
		dst = wire.AppendInt(dst, d.Microseconds())
	}
	if h.life != 0 {
		dst = wire.AppendInt(wire.AppendBool(wire.AppendFixed(dst, uint64(h.life)), h.vouched), h.timerOffset.Microseconds())
	}
	if len(h.unreached) > 0 {
		for _, node := range h.unreached {
			dst = wire.AppendUint(dst, node)
		}
		dst = wire.AppendUint(dst, topology.NodeID(0))
	}
	return dst
}

func (m *message) append(dst []byte) []byte {
	if m.suspect {
		dst = append(dst, byte(kindSuspect))
	}
	dst = wire.AppendUint(append(dst, byte(m.kind)), m.rangeID)
	dst = wire.AppendUint(wire.AppendUint(dst, m.from), m.to)
	dst = wire.AppendBool(wire.AppendUint(dst, m.index), m.flag)
	if m.kind != kindRaft {
		return wire.AppendBytes(wire.AppendUint(wire.AppendUint(dst, m.term), m.number), m.payload)
	}
	r := m.raft
	dst = wire.AppendBool(append(dst, byte(r.GetType())), r.GetReject())
	for _, v := range [...]uint64{r.GetTerm(), r.GetLogTerm(), r.GetIndex(), r.GetCommit(), r.GetRejectHint()} {
		dst = wire.AppendUint(dst, v)
	}
	return appendEntries(wire.AppendBytes(dst, r.GetContext()), r.GetEntries())
}

// decodeFrame returns a frame's header and appends copies of its messages.
func decodeFrame(from topology.NodeID, frame []byte, messages []message) (header, []message, error) {
	in := wire.NewReader(frame)
	version := in.Byte()
	if version < oldFrameVersion || version > frameVersion {
		return header{}, nil, fmt.Errorf("the frame has format %d, and this program knows only formats %d to %d", version, oldFrameVersion, frameVersion)
	}
	micros := func() time.Duration { return time.Duration(in.Int()) * time.Microsecond }
	head := header{
		flags: frameFlags(in.Byte()), own: readSyncPoint(&in), seen: readSyncPoint(&in),
		checked: runID(in.Uint()), stalled: in.Bool(), onBeat: in.Bool(), sentAt: micros(), echo: micros(), lag: micros(), allowed: micros(),
	}
	if version > oldFrameVersion {
		head.life, head.vouched, head.timerOffset = Life(in.Fixed()), in.Bool(), micros()
	}
	if head.flags&flagUnreached != 0 {
		for node := in.Uint(); node != 0 && in.Err() == nil; node = in.Uint() {
			head.unreached = append(head.unreached, topology.NodeID(node))
		}
	}
	for in.Len() > 0 {
		kind := messageKind(in.Byte())
		fromSuspect := kind == kindSuspect
		if fromSuspect {
			kind = messageKind(in.Byte())
		}
		m := message{
			kind: kind, suspect: fromSuspect, rangeID: topology.RangeID(in.Uint()),
			from: topology.ReplicaID(in.Uint()), to: topology.ReplicaID(in.Uint()),
			node: from, onBeat: head.onBeat, index: in.Uint(), flag: in.Bool(),
		}
		if m.kind == kindRaft {
			m.raft = readRaftMessage(&in, m.from, m.to)
		} else {
			m.term, m.number, m.payload = in.Uint(), in.Uint(), clonePayload(m.kind, in.Bytes())
		}
		messages = append(messages, m)
	}
	return head, messages, in.Err()
}

// clonePayload spares marks, which are most messages, an allocation.
func clonePayload(kind messageKind, payload []byte) []byte {
	if (kind == kindMark || kind == kindMarkCounts) && bytes.Equal(payload, closesAheadNote) {
		return closesAheadNote
	}
	return bytes.Clone(payload)
}

func readRaftMessage(in *wire.Reader, from, to topology.ReplicaID) *raftpb.Message {
	// One allocation holds the message and the fields that it points to.
	m := &struct {
		raftpb.Message
		kind                                         raftpb.MessageType
		reject                                       bool
		from, to, term, logTerm, index, commit, hint uint64
	}{
		kind: raftpb.MessageType(in.Byte()), reject: in.Bool(), from: uint64(from), to: uint64(to),
		term: in.Uint(), logTerm: in.Uint(), index: in.Uint(), commit: in.Uint(), hint: in.Uint(),
	}
	m.Type, m.Reject, m.From, m.To = &m.kind, &m.reject, &m.from, &m.to
	m.Term, m.LogTerm, m.Index, m.Commit, m.RejectHint = &m.term, &m.logTerm, &m.index, &m.commit, &m.hint
	m.Context, m.Entries = bytes.Clone(in.Bytes()), readEntries(in, m.index)
	return &m.Message
}
