package replica

import (
	"errors"
	"io"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"shoal/internal/contract/statemachine"
	"shoal/internal/values/topology"
)

const (
	// maxSnapshots bounds those that a node exports at once, and those that it receives.
	maxSnapshots = 4
	// An offer or a pull is repeated after repeatAfter. A snapshot that has made no
	// progress for snapshotTimeout, or longer over a thin link, is given up.
	repeatAfter     = 300 * time.Millisecond
	snapshotTimeout = 5 * time.Second
	// offerBackoff follows a snapshot that was declined or failed.
	offerBackoff = 100 * time.Millisecond
)

// snapshotSender sends snapshots to the members that cannot catch up from the log.
type snapshotSender struct {
	host *Host
	// active is replaced, never changed in place.
	active []*outgoingSnapshot
}

// outgoingSnapshot is a replica's state on its way to another member, which pulls one chunk at a
// time. Chunk 0 is the state, and the rest is data. Nothing is exported until the first pull.
type outgoingSnapshot struct {
	r      *replica
	number uint64
	to     topology.Replica
	// export belongs to background work while busy is set.
	export statemachine.Export
	busy   bool
	// pulled is the newest chunk that the receiver has asked for, and waiting says that it has yet
	// to be made. chunks holds that one and the next. Once ended is set, the last of them is the empty
	// one that ends the snapshot. sends counts the times that the pulled one has been sent.
	pulled, sends      uint64
	chunks             [][]byte
	waiting, ended     bool
	heardAt, offeredAt time.Duration
}

// offer needs r to be complete, so that the member has somebody to pull history from even
// after several disks have been damaged.
func (snd *snapshotSender) offer(r *replica, to *member) {
	h := snd.host
	underWay := slices.ContainsFunc(snd.active, func(s *outgoingSnapshot) bool { return s.r == r && s.to.Node == to.Node })
	if underWay || !r.complete || h.now < r.offerAt[to.Node] || len(snd.active) >= maxSnapshots {
		return
	}
	s := &outgoingSnapshot{r: r, number: h.random.Uint64(), to: to.Replica, heardAt: h.now}
	snd.active = append(slices.Clip(snd.active), s)
	snd.sendOffer(s)
	h.tickQuickly()
}

func (snd *snapshotSender) sendOffer(s *outgoingSnapshot) {
	s.offeredAt = snd.host.now
	offer := s.message(kindOffer, s.r.state.encode())
	offer.flag = s.r.state.mergeLocked && s.r.knowsOfAbort()
	snd.host.frames.send(s.to.Node, offer)
}

func (s *outgoingSnapshot) message(kind messageKind, payload []byte) message {
	return message{kind: kind, rangeID: s.r.id, from: s.r.self, to: s.to.ID, number: s.number, payload: payload}
}

func (snd *snapshotSender) handleReply(m *message) {
	h := snd.host
	i := slices.IndexFunc(snd.active, func(s *outgoingSnapshot) bool { return s.number == m.number })
	if i < 0 {
		if r := h.replicas[m.rangeID]; m.kind == kindInstalled && r != nil && r.usable() && r.leading != nil {
			r.heartbeat()
		} else if m.kind == kindPull {
			// The receiver of a snapshot that has ended here may be prepared to wait for long.
			h.frames.send(m.node, m.reply(kindWithdrawn))
		}
		return
	}
	s := snd.active[i]
	r := s.r
	if m.kind == kindPull && r.usable() && r.complete {
		s.heardAt = h.now
		if s.export == nil && r.job != nil {
			r.retryAfterJob(m)
		} else {
			snd.handlePull(s, m)
		}
		return
	}
	snd.end(s)
	switch {
	case m.kind != kindInstalled:
		snd.backOff(s)
	case r.leading == nil:
		// The leader then looks for itself, without waiting for its next round.
		r.tell(r.leader, message{kind: kindInstalled})
	default:
		r.stepRaft(&raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: new(uint64(s.to.ID)), To: new(uint64(r.self)), Term: new(r.leading.term), Index: new(m.index),
		})
		r.heartbeat()
	}
}

func (snd *snapshotSender) handlePull(s *outgoingSnapshot, pull *message) {
	if s.export == nil {
		s.export, s.chunks = s.r.data.Export(), [][]byte{s.r.state.encode()}
	}
	if pull.index == s.pulled+1 && len(s.chunks) > 0 {
		s.pulled, s.sends, s.chunks = pull.index, 0, slices.Delete(s.chunks, 0, 1)
	}
	switch {
	case pull.index != s.pulled:
	case s.sends == 0 || pull.term == s.sends:
		s.waiting = true
		snd.serveChunk(s)
	default:
		// The chunk is far more often slow than lost, and a copy would only delay the next one.
		sent := s.message(kindSent, nil)
		sent.index, sent.term = s.pulled, s.sends
		snd.host.frames.sendBulk(s.to.Node, sent)
	}
}

// serveChunk answers the pull if it can, and keeps one chunk ahead of the receiver.
func (snd *snapshotSender) serveChunk(s *outgoingSnapshot) {
	if s.waiting && len(s.chunks) > 0 {
		chunk := s.message(kindChunk, s.chunks[0])
		chunk.index, chunk.flag, s.waiting = s.pulled, s.ended && len(s.chunks) == 1, false
		s.sends++
		snd.host.frames.sendBulk(s.to.Node, chunk)
	}
	if s.busy || s.ended || len(s.chunks) > 1 {
		return
	}
	var data []byte
	var err error
	s.busy = true
	snd.host.background(func() { data, err = s.export.Next() }, func() { snd.finishChunk(s, data, err) })
}

func (snd *snapshotSender) finishChunk(s *outgoingSnapshot, data []byte, err error) {
	s.busy = false
	switch {
	case !slices.Contains(snd.active, s):
		s.export.Close()
	case err != nil && !errors.Is(err, io.EOF):
		snd.host.logger.Warn("could not read a snapshot", "range", s.r.id, "error", err)
		snd.backOff(s)
		snd.end(s)
	default:
		s.chunks, s.ended = append(s.chunks, data), err != nil
		snd.serveChunk(s)
	}
}

// backOff delays the next offer to one node only, so that one which always declines keeps no other waiting.
func (snd *snapshotSender) backOff(s *outgoingSnapshot) {
	if s.r.offerAt == nil {
		s.r.offerAt = map[topology.NodeID]time.Duration{}
	}
	s.r.offerAt[s.to.Node] = snd.host.now + offerBackoff
}

func (snd *snapshotSender) end(s *outgoingSnapshot) {
	snd.active = slices.DeleteFunc(slices.Clone(snd.active), func(other *outgoingSnapshot) bool { return other == s })
	if s.export != nil && !s.busy {
		s.export.Close()
	}
}

// endAllTo is for a node that has restarted, and so will pull no more.
func (snd *snapshotSender) endAllTo(node topology.NodeID) {
	for _, s := range snd.active {
		if s.to.Node == node {
			snd.end(s)
		}
	}
}

func (snd *snapshotSender) tick() {
	h := snd.host
	for _, s := range snd.active {
		h.tickQuickly()
		switch {
		case !s.r.usable() || !s.r.complete || s.r.state.members.withID(s.to.ID) == nil || h.now >= s.heardAt+snapshotTimeout:
			snd.end(s)
		case s.export == nil && h.now >= s.offeredAt+repeatAfter:
			snd.sendOffer(s)
		}
	}
}
