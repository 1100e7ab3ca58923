package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"shoal/internal/storage/wal"
	"shoal/internal/system/life"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// A machine that is put back with its memory has forgotten the marks that it took or made since, and its disk shows that only if it
// had synced. But its timer has missed that time, so its peers' timers seem to leap. It then counts as rebooted.

// Machine is the part of life.Lives that looks for such a restore.
type Machine interface {
	StoodStill(length time.Duration)
	WasStopped(length time.Duration) bool
	Age() time.Duration
	PeerTimer(topology.NodeID) life.PeerTimer
	KeepPeerTimer(topology.NodeID, life.PeerTimer)
}

// resumeLife ends the node's life unless the log ends where that noted. A kill may have come between a sync and its note,
// in the noted run and in each since. A log that goes further was written by a program that took no notes, and may have been rolled back meanwhile.
// It reports whether the life goes on, and its replicas had all rejoined.
func (h *Host) resumeLife() (proven bool) {
	if h.config.Machine != nil {
		// A delay between the two looks can only cost this node its life, and not its peers theirs.
		age := h.config.Machine.Age()
		h.timerOffset = age - h.scheduler.Now()
	}
	if h.config.Anchors.Last == nil {
		return false
	}
	in := wire.NewReader(h.config.Anchors.Last)
	last := readSyncPoint(&in)
	if in.Err() != nil || len(h.identity.runs) == 0 || !h.identity.remembers(last) ||
		h.disk.synced > last.position+1+wal.Position(h.identity.run().number()-last.run.number()) {
		h.renewLife("its log is not as it was left")
		return false
	}
	return h.life != 0 && bytes.HasPrefix(h.config.Anchors.Last[len(h.config.Anchors.Last)-in.Len():], h.lifeTag())
}

// lifeTag ends a note that is written once the replicas have rejoined in the present life. A trusted anchor has no room for all of a Life.
func (h *Host) lifeTag() []byte { return binary.LittleEndian.AppendUint32(nil, uint32(h.life)) }

// Timers may drift apart by a part in driftShare, as while one is slewed, and by leastStandstill besides.
const leastStandstill, driftShare = 100 * time.Millisecond, 8

// checkTimer begins a new life if a frame's timer has leapt. No delay, of the frame or of either process, makes it seem so.
// From cluster version 7 both timers are the machines', so a restart of either process hides nothing.
func (h *Host) checkTimer(p *peer, head *header, echoIsOurs bool) {
	if head.sentAt == 0 {
		return
	}
	t, machine := &p.timer, h.config.Machine
	if *t == (life.PeerTimer{}) && machine != nil {
		*t = machine.PeerTimer(p.node)
	}
	timer, sentAt, now := cmp.Or(uint64(head.life), uint64(head.own.run)), head.sentAt+head.timerOffset, h.now+h.timerOffset
	before := *t
	if t.Of == timer && sentAt-now > t.MostAhead+leastStandstill+(now-t.At)/driftShare {
		h.doubtMemory()
		h.renewLife("its peers' timers have leapt")
		*t = life.PeerTimer{}
	}
	if echoIsOurs && head.echo != 0 && head.echo <= h.now {
		*t = life.PeerTimer{Of: timer, MostAhead: sentAt - (head.echo + h.timerOffset), At: now}
	}
	if machine != nil && (t.Of != before.Of || t.At/time.Second != before.At/time.Second) {
		machine.KeepPeerTimer(p.node, *t)
	}
}

// greetKeepers has the clock's keepers exchange frames, and so compare their timers, even if they share no range.
func (h *Host) greetKeepers() {
	if h.config.Keepers == nil {
		return
	}
	if keepers := h.config.Keepers(); keepers.Contains(h.node) {
		for _, node := range keepers.Nodes() {
			if node != h.node {
				h.liveness.peer(node).claimedAt = h.now
			}
		}
	}
}

// readTimer takes any long gap between steps, unless a signal has ended it, for a restore that has put the timer forward.
func (h *Host) readTimer() {
	last := h.now
	if h.now = h.scheduler.Now(); h.now > max(last, h.beat.wakeAt)+time.Second && h.beat.wakeAt != 0 && !h.stopped {
		if machine := h.config.Machine; machine == nil {
			h.doubtMemory()
		} else if !machine.WasStopped(h.now - last) {
			h.doubtMemory()
			machine.StoodStill(h.now - last)
		}
	}
	h.readLife()
}

// doubtMemory gives up all that rests on having seen every mark.
func (h *Host) doubtMemory() {
	h.logger.Warn("this node's timer has stood still, as if its machine had been restored with its memory")
	h.held.doubt()
	h.clock.outdated = h.clock.reading
	for _, r := range h.ordered {
		if r.condition == running && r.leading != nil {
			r.restartRaft()
		}
	}
}
