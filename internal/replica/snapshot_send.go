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
	// maxSnapshots bounds those that a node sends at once, and those that it receives.
	maxSnapshots = 4
	// An offer or a pull is repeated after repeatAfter. A snapshot that has made no
	// progress for snapshotTimeout is given up.
	repeatAfter     = 300 * time.Millisecond
	snapshotTimeout = 5 * time.Second
	// offerBackoff follows a snapshot that was declined or failed.
	offerBackoff = 100 * time.Millisecond
)

// outgoingSnapshot is a replica's state on its way to another member. The
// receiver pulls one chunk at a time. Chunk 0 is the state, and the rest is data.
// Nothing is exported until the receiver has accepted the offer.
type outgoingSnapshot struct {
	number uint64
	r      *replica
	to     topology.Replica
	// export is nil until the first pull. It belongs to background work while busy is set.
	export machine.Export
	busy   bool
	// chunk is the newest one, which may have to be sent again.
	chunk              message
	heardAt, offeredAt time.Duration
}

// offerSnapshot does nothing unless r holds all history, so that the receiver has
// somebody to pull it from, even after several disks have been damaged.
func (h *Host) offerSnapshot(r *replica, to *member) {
	underWay := slices.ContainsFunc(h.sending, func(s *outgoingSnapshot) bool { return s.r == r && s.to.Node == to.Node })
	if underWay || !r.complete || len(h.sending) >= maxSnapshots || h.now < r.offerAt {
		return
	}
	s := &outgoingSnapshot{number: h.random.Uint64(), r: r, to: to.Replica, heardAt: h.now}
	h.sending = append(slices.Clip(h.sending), s)
	h.sendOffer(s)
	h.rouse()
}

func (h *Host) sendOffer(s *outgoingSnapshot) {
	s.offeredAt = h.now
	h.send(s.to.Node, s.message(kindOffer, s.r.state.encode()))
}

func (s *outgoingSnapshot) message(kind messageKind, payload []byte) message {
	return message{kind: kind, rangeID: s.r.id, from: s.r.self, to: s.to.ID, number: s.number, payload: payload}
}

func (h *Host) handleSnapshotReply(m *message) {
	i := slices.IndexFunc(h.sending, func(s *outgoingSnapshot) bool { return s.number == m.number })
	if i < 0 {
		return
	}
	s := h.sending[i]
	r := s.r
	if m.kind == kindPull && h.usable(r) && r.complete {
		s.heardAt = h.now
		h.sendChunk(s, m.index)
		return
	}
	h.endSending(s)
	if m.kind != kindInstalled {
		r.offerAt = h.now + offerBackoff
	} else if r.leading != nil {
		h.stepRaft(r, &raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: new(uint64(s.to.ID)), To: new(uint64(r.self)), Term: new(r.leading.term), Index: new(m.index),
		})
		h.heartbeat(r)
	}
}

func (h *Host) sendChunk(s *outgoingSnapshot, index uint64) {
	switch {
	case s.export == nil:
		s.export, s.chunk = s.r.data.Export(), s.message(kindChunk, s.r.state.encode())
		h.sendBulk(s.to.Node, s.chunk)
	case s.busy:
	case index == s.chunk.index:
		h.sendBulk(s.to.Node, s.chunk)
	case index == s.chunk.index+1 && !s.chunk.flag:
		var data []byte
		var err error
		s.busy = true
		h.background(func() { data, err = s.export.Next() }, func() { h.finishChunk(s, data, err) })
	}
}

func (h *Host) finishChunk(s *outgoingSnapshot, data []byte, err error) {
	s.busy = false
	switch {
	case !slices.Contains(h.sending, s):
		s.export.Close()
	case err != nil && !errors.Is(err, io.EOF):
		h.logger.Warn("could not read a snapshot", "range", s.r.id, "error", err)
		s.r.offerAt = h.now + offerBackoff
		h.endSending(s)
	default:
		s.chunk.index, s.chunk.payload, s.chunk.flag = s.chunk.index+1, data, err != nil
		h.sendBulk(s.to.Node, s.chunk)
	}
}

func (h *Host) endSending(s *outgoingSnapshot) {
	h.sending = slices.DeleteFunc(slices.Clone(h.sending), func(other *outgoingSnapshot) bool { return other == s })
	if s.export != nil && !s.busy {
		s.export.Close()
	}
}

func (h *Host) tickSnapshots() {
	for _, s := range h.sending {
		h.rouse()
		switch {
		case !h.usable(s.r) || !s.r.complete || s.r.state.members.withID(s.to.ID) == nil || h.now >= s.heardAt+snapshotTimeout:
			h.endSending(s)
		case s.export == nil && h.now >= s.offeredAt+repeatAfter:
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
