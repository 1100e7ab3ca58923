package replica

import (
	"slices"

	"shoal/internal/values/wire"
)

// checkSyncPoint compares what a peer remembers of this node with the disk.
func (h *Host) checkSyncPoint(seen syncPoint) {
	switch id := &h.identity; {
	case seen.epoch == 0 || slices.Contains(id.past, seen.epoch):
	case seen.epoch == id.epoch && id.remembers(seen):
	case id.epochIsNew:
		// Whatever the peer saw came before this epoch.
		id.past = append(id.past, seen.epoch)
		h.recordIdentity()
	default:
		h.markDiskStale("a peer saw this node save more than its disk holds")
		h.checkSyncPoint(seen)
	}
}

// markDiskStale starts a new epoch, because the disk has forgotten something. The
// replicas keep their data until their ranges replace them.
func (h *Host) markDiskStale(evidence string) {
	h.logger.Warn("the data folder is out of date; its replicas will be rebuilt from peers", "evidence", evidence)
	h.identity.startEpoch()
	h.recordIdentity()
	h.muteUntilSynced()
	h.refreshTable()
	for _, r := range h.ordered {
		if r.condition == running {
			h.abandonWork(r, "this node's disk is out of date")
			h.restartRaft(r)
		}
	}
	if h.identity.verified {
		h.afterSync(h.reportVerdict)
	}
}

// muteUntilSynced holds back all frames until the identity that they carry is durable.
func (h *Host) muteUntilSynced() {
	h.identity.unsynced++
	h.afterSync(func() { h.identity.unsynced-- })
}

// verify ends the start-up checks, once every peer has reported or had time to,
// and the log has been replayed.
func (h *Host) verify() {
	if h.identity.verified || h.identity.unsynced > 0 || len(h.dirty) > 0 || slices.ContainsFunc(h.ordered, func(r *replica) bool { return r.job != nil }) {
		return
	}
	if h.now < h.identity.startedAt+peerReportWait && slices.ContainsFunc(h.liveness.peers, func(p *peer) bool { return !p.reported }) {
		return
	}
	h.identity.verified = true
	h.reportVerdict()
	h.refreshTable()
	for _, p := range h.liveness.peers {
		p.owed = true
	}
	for _, r := range h.ordered {
		h.awaitLeader(r)
	}
	if h.config.Bootstrap {
		h.bootstrap()
	}
	h.tickQuickly()
}

func (h *Host) reportVerdict() {
	if h.config.OnVerdict != nil {
		h.config.OnVerdict(h.identity.epoch)
	}
}

func (h *Host) recordIdentity() {
	h.disk.gathering.records = h.identity.append(append(h.disk.gathering.records, recordIdentity))
	h.flushSoon()
}

// recordSyncPoints adds what is new about the peers to a batch that is being
// written anyway. Writing for its sake would give the peers news in turn.
func (h *Host) recordSyncPoints() {
	dst := h.disk.gathering.records
	for _, p := range h.liveness.peers {
		if p.unrecorded {
			dst = p.seen.append(wire.AppendUint(append(dst, recordSyncPoint), p.node))
			p.unrecorded = false
		}
	}
	h.disk.gathering.records = dst
}
