package replica

import (
	"errors"
	"io"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/machine"
	"shoal/internal/topology"
)

const (
	// maxSnapshots bounds those that a node exports at once, and those that it receives.
	maxSnapshots = 4
	// maxKeptChunks bounds what one export keeps for its slower receivers.
	maxKeptChunks = 32
	// An offer or a pull is repeated after repeatAfter. A snapshot that has made no
	// progress for snapshotTimeout is given up.
	repeatAfter     = 300 * time.Millisecond
	snapshotTimeout = 5 * time.Second
	// sharedWait is how long a leader leaves a snapshot to another member.
	sharedWait = 200 * time.Millisecond
	// offerBackoff follows a snapshot that was declined or failed.
	offerBackoff = 100 * time.Millisecond
)

// outgoingSnapshot is a replica's state on its way to another member, which pulls
// one chunk at a time.
type outgoingSnapshot struct {
	*snapshotSource
	number uint64
	to     topology.Replica
	// accepted is set by the first pull.
	accepted bool
	// pulled is the newest chunk that the receiver has asked for, and waiting says that
	// it has yet to be made.
	pulled             uint64
	waiting            bool
	heardAt, offeredAt time.Duration
}

// snapshotSource is one export of a replica. Members that are added together share it,
// because making the chunks costs far more than sending them. Chunk 0 is the state, and
// the rest is data. Nothing is exported until a receiver has accepted its offer.
type snapshotSource struct {
	r *replica
	// Until openUntil, more of the members that the range had at generation may join.
	generation uint64
	openUntil  time.Duration
	// export is nil until the first pull. It belongs to background work while busy is set.
	export machine.Export
	busy   bool
	// chunks are those from first on, which some receiver may still ask for. Once ended is
	// set, the last of them is the empty one that ends the snapshot.
	first  uint64
	chunks [][]byte
	ended  bool
}

func (s *snapshotSource) open(now time.Duration) bool {
	return now < s.openUntil && s.first == 0 && s.next() < maxKeptChunks
}

// next is the chunk to be made next.
func (s *snapshotSource) next() uint64 { return s.first + uint64(len(s.chunks)) }

// canSend reports whether r may send a member its snapshot. One that needs history must
// have somebody to pull it from, even after several disks have been damaged.
func (r *replica) canSend(to topology.Replica) bool {
	return r.complete || to.Role == topology.ReadReplica
}

// shareSnapshots divides the read replicas that an entry has added among the members from
// before it, which all work this out alike. The leader makes up for any that fails to send.
func (h *Host) shareSnapshots(r *replica, previous members) {
	senders := slices.DeleteFunc(slices.Clone(previous), func(m member) bool { return m.leaving || m.Role == topology.Learner })
	added := slices.DeleteFunc(slices.Clone(r.state.members), func(m member) bool {
		return m.Role != topology.ReadReplica || previous.on(m.Node) != nil
	})
	if len(added) < 2 || len(senders) == 0 || !h.usable(r) {
		return
	}
	for i := range added {
		if sender := senders[i%len(senders)].Node; sender == h.node || r.leading != nil && !h.live(sender) {
			h.offerSnapshot(r, &added[i])
		} else if r.leading != nil {
			r.leading.follower(added[i].ID).offerAt = h.now + sharedWait
		}
	}
}

func (h *Host) offerSnapshot(r *replica, to *member) {
	underWay := slices.ContainsFunc(h.sending, func(s *outgoingSnapshot) bool { return s.r == r && s.to.Node == to.Node })
	if underWay || !r.canSend(to.Replica) || h.now < r.offerAt || r.leading != nil && h.now < r.leading.follower(to.ID).offerAt {
		return
	}
	source := h.sourceFor(r)
	if source == nil {
		return
	}
	s := &outgoingSnapshot{snapshotSource: source, number: h.random.Uint64(), to: to.Replica, heardAt: h.now}
	h.sending = append(slices.Clip(h.sending), s)
	h.sendOffer(s)
	h.rouse()
}

// sourceFor returns an open source, or nil if there is none and no room for one.
func (h *Host) sourceFor(r *replica) *snapshotSource {
	var sources []*snapshotSource
	for _, s := range h.sending {
		if s.r == r && s.open(h.now) && s.generation == r.state.desc.Generation {
			return s.snapshotSource
		}
		if !slices.Contains(sources, s.snapshotSource) {
			sources = append(sources, s.snapshotSource)
		}
	}
	if len(sources) >= maxSnapshots {
		return nil
	}
	return &snapshotSource{r: r, generation: r.state.desc.Generation, openUntil: h.now + repeatAfter}
}

func (h *Host) receiversOf(source *snapshotSource) []*outgoingSnapshot {
	return slices.DeleteFunc(slices.Clone(h.sending), func(s *outgoingSnapshot) bool { return s.snapshotSource != source })
}

func (h *Host) sendOffer(s *outgoingSnapshot) {
	s.offeredAt = h.now
	offer := s.message(kindOffer, s.r.state.encode())
	offer.flag = s.r.state.frozen && s.r.knowsOfAbort()
	h.send(s.to.Node, offer)
}

func (s *outgoingSnapshot) message(kind messageKind, payload []byte) message {
	return message{kind: kind, rangeID: s.r.id, from: s.r.self, to: s.to.ID, number: s.number, payload: payload}
}

func (h *Host) handleSnapshotReply(m *message) {
	i := slices.IndexFunc(h.sending, func(s *outgoingSnapshot) bool { return s.number == m.number })
	if i < 0 {
		if r := h.replicas[m.rangeID]; m.kind == kindInstalled && r != nil && h.usable(r) && r.leading != nil {
			h.heartbeat(r)
		}
		return
	}
	s := h.sending[i]
	r := s.r
	if m.kind == kindPull && h.usable(r) && r.canSend(s.to) {
		s.heardAt, s.accepted = h.now, true
		h.handlePull(s, m.index)
		return
	}
	h.endSending(s)
	switch {
	case m.kind != kindInstalled:
		r.offerAt = h.now + offerBackoff
	case r.leading == nil:
		// The leader then looks for itself, without waiting for its next round.
		h.tell(r, r.leader, message{kind: kindInstalled})
	default:
		h.stepRaft(r, &raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: new(uint64(s.to.ID)), To: new(uint64(r.self)), Term: new(r.leading.term), Index: new(m.index),
		})
		h.heartbeat(r)
	}
}

func (h *Host) handlePull(s *outgoingSnapshot, index uint64) {
	if s.export == nil {
		h.finishJob(s.r)
		s.export, s.chunks = s.r.data.Export(), [][]byte{s.r.state.encode()}
	}
	if index == s.pulled || index == s.pulled+1 && s.pulled < s.next() {
		s.pulled, s.waiting = index, true
		h.serveChunks(s.snapshotSource)
	}
}

// serveChunks answers the pulls that it can, and keeps one chunk ahead of the quickest
// receiver. One that is maxKeptChunks behind is left to start again.
func (h *Host) serveChunks(source *snapshotSource) {
	slowest, quickest := source.next(), source.first
	for _, s := range h.receiversOf(source) {
		if s.pulled+maxKeptChunks < source.next() {
			h.endSending(s)
			continue
		}
		if s.waiting && s.pulled < source.next() {
			chunk := s.message(kindChunk, source.chunks[s.pulled-source.first])
			chunk.index, chunk.flag, s.waiting = s.pulled, source.ended && s.pulled+1 == source.next(), false
			h.sendBulk(s.to.Node, chunk)
		}
		slowest, quickest = min(slowest, s.pulled), max(quickest, s.pulled)
	}
	if !source.open(h.now) {
		source.chunks, source.first = slices.Delete(source.chunks, 0, int(slowest-source.first)), slowest
	}
	if source.busy || source.ended || source.next() > quickest+1 {
		return
	}
	var data []byte
	var err error
	source.busy = true
	h.background(func() { data, err = source.export.Next() }, func() { h.finishChunk(source, data, err) })
}

func (h *Host) finishChunk(source *snapshotSource, data []byte, err error) {
	source.busy = false
	switch receivers := h.receiversOf(source); {
	case len(receivers) == 0:
		source.export.Close()
	case err != nil && !errors.Is(err, io.EOF):
		h.logger.Warn("could not read a snapshot", "range", source.r.id, "error", err)
		source.r.offerAt = h.now + offerBackoff
		for _, s := range receivers {
			h.endSending(s)
		}
	default:
		source.chunks, source.ended = append(source.chunks, data), err != nil
		h.serveChunks(source)
	}
}

func (h *Host) endSending(s *outgoingSnapshot) {
	h.sending = slices.DeleteFunc(slices.Clone(h.sending), func(other *outgoingSnapshot) bool { return other == s })
	if s.export != nil && !s.busy && len(h.receiversOf(s.snapshotSource)) == 0 {
		s.export.Close()
	}
}

func (h *Host) tickSnapshots() {
	for _, s := range h.sending {
		h.rouse()
		switch {
		case !h.usable(s.r) || !s.r.canSend(s.to) || s.r.state.members.withID(s.to.ID) == nil || h.now >= s.heardAt+snapshotTimeout:
			h.endSending(s)
		case !s.accepted && h.now >= s.offeredAt+repeatAfter:
			h.sendOffer(s)
		}
	}
	for _, s := range h.receiving {
		h.rouse()
		switch {
		case !s.busy && h.now >= s.heardAt+snapshotTimeout:
			h.endReceiving(s)
		case h.now >= s.pulledAt+repeatAfter:
			h.pull(s)
		}
	}
}
