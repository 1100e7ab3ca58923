package replica

import (
	"time"

	"shoal/internal/values/topology"
)

// fullFrameBytes is the size at which a frame leaves before the step ends.
const fullFrameBytes = 1 << 20

// timedInterval is how often a peer is sent a frame that measures the round trip. Those that may wait do not.
const timedInterval = 4 * tickInterval

// framer packs all of a node's messages for a peer into one frame, whose header carries
// what liveness and diskIdentity need.
type framer struct {
	host    *Host
	scratch []byte
	// due is set from a tick until its flush.
	due bool
}

// send queues a message for a frame that leaves once the steps already posted have run.
func (f *framer) send(node topology.NodeID, m message) { f.queue(node, m, true) }

// queue is send, but unless prompt is set the message can wait for the next tick.
func (f *framer) queue(node topology.NodeID, m message, prompt bool) {
	h := f.host
	if node == h.node {
		// Only this copy is allocated.
		own := m
		own.node = node
		h.post(func() { h.handle(&own) })
		return
	}
	p := h.liveness.peer(node)
	p.outbox, p.prompt = m.append(p.outbox), p.prompt || prompt
	if len(p.outbox) >= fullFrameBytes {
		f.sendFrame(p, 0)
	}
	h.flushSoon()
}

// sendWithin limits how long the messages that are queued for a peer may wait.
func (f *framer) sendWithin(node topology.NodeID, delay time.Duration) {
	p := f.host.liveness.peer(node)
	p.prompt, p.within = p.prompt || delay <= 0, lowest(p.within, delay)
}

// sendDue sends the frames that may not wait any longer. After a tick that is all of them.
func (f *framer) sendDue() {
	for _, p := range f.host.liveness.peers {
		switch mayWait := !p.prompt && (f.due || !p.owed) && f.host.now < p.timedAt+timedInterval; {
		case p.within != 0 && mayWait:
			f.sendFrame(p, p.within)
		case p.within != 0 || p.prompt || p.owed || f.due && len(p.outbox) > 0:
			f.sendFrame(p, 0)
		}
	}
	f.due, f.host.beat.due = false, false
}

func (f *framer) sendBulk(node topology.NodeID, m message) {
	h := f.host
	if h.identity.unsynced == 0 {
		head := f.headerFor(h.liveness.peer(node))
		f.scratch = m.append(head.append(f.scratch[:0]))
		h.config.Network.SendBulk(node, f.scratch)
	}
}

func (f *framer) sendFrame(p *peer, within time.Duration) {
	h := f.host
	if h.identity.unsynced == 0 {
		head := f.headerFor(p)
		if within > 0 {
			head.sentAt, head.echo = 0, 0
		}
		if f.scratch = append(head.append(f.scratch[:0]), p.outbox...); within > 0 {
			h.config.Network.SendWithin(p.node, f.scratch, within)
		} else {
			h.config.Network.Send(p.node, f.scratch)
			p.timedAt = h.now
		}
		p.owed, p.sentAt = false, h.now
	}
	p.outbox, p.prompt, p.within = p.outbox[:0], false, 0
}

func (f *framer) headerFor(p *peer) header {
	h := f.host
	head := header{
		own:  syncPoint{epoch: h.identity.epoch, run: h.identity.run(), position: h.disk.synced},
		seen: p.seen, checked: p.checked, sentAt: h.now, lag: h.liveness.lag.previous, allowed: h.liveness.silenceLimit(p),
		flags: flagIf(h.identity.verified, flagServing) | flagIf(p.silent, flagDeaf) | flagIf(h.now < p.watchUntil, flagWatching) |
			flagIf(h.draining, flagDraining) | flagIf(p.unknownRun, flagUnknownRun) | flagIf(h.liveness.shares(p), flagSharing) |
			flagIf(h.now < p.keenUntil, flagKeen),
		unreached: h.liveness.unreached, stalled: h.disk.stalled(), onBeat: h.beat.due,
	}
	if h.finalized {
		head.life, head.vouched, head.timerOffset = h.life, h.vouched, h.timerOffset
	}
	if p.echoOffset != 0 {
		head.echo = h.now + p.echoOffset
	}
	return head
}

func flagIf(condition bool, flag frameFlags) frameFlags {
	if condition {
		return flag
	}
	return 0
}

// receiveHeader reports whether the frame's messages may be acted on. They may
// not until each side has checked its disk against what the other remembers.
func (f *framer) receiveHeader(p *peer, head *header) bool {
	h := f.host
	h.identity.checkSyncPoint(head.seen, "a peer saw this node save more than its disk holds")
	if !p.reported || head.flags&flagUnknownRun != 0 {
		p.owed = true
	}
	p.reported, p.checked = true, head.seen.run
	echoIsOurs := head.seen.run == h.identity.run()
	h.checkTimer(p, head, echoIsOurs)
	if !f.observeSync(p, head) {
		return false
	}
	h.liveness.hear(p, head, echoIsOurs)
	if head.flags&flagWatching != 0 || head.life != p.life {
		h.tickQuickly()
	}
	p.life, p.vouched, h.finalized = head.life, head.vouched, h.finalized || head.life != 0
	return h.identity.verified
}

// observeSync updates this node's sync point for the peer, unless that would erase evidence that
// the peer has not seen.
func (f *framer) observeSync(p *peer, head *header) bool {
	own, first := head.own, p.seen.run == 0
	switch {
	case own.run == p.seen.run && own.position <= p.seen.position:
		p.unknownRun = false
		return own.epoch == p.seen.epoch
	case own.run != p.seen.run && !first && head.checked != p.seen.run:
		p.owed, p.unknownRun = p.owed || !p.unknownRun || head.checked == 0, true
		return false
	}
	restarted := !first && (own.run != p.seen.run || own.epoch != p.seen.epoch)
	p.owed = p.owed || p.unknownRun
	p.seen, p.unrecorded, p.unknownRun = own, true, false
	if restarted {
		f.host.liveness.markDown(p)
		p.timedOut = false
		f.host.sender.endAllTo(p.node)
	}
	return true
}
