package replica

import (
	"slices"
)

// checkSyncPoint compares what a peer remembers of this node with the disk.
func (id *diskIdentity) checkSyncPoint(seen syncPoint) {
	switch {
	case seen.epoch == 0 || slices.Contains(id.past, seen.epoch):
	case seen.epoch == id.epoch && id.remembers(seen):
	case id.epochIsNew:
		// Whatever the peer saw came before this epoch.
		id.past = append(id.past, seen.epoch)
		id.host.disk.recordIdentity()
	default:
		id.markStale("a peer saw this node save more than its disk holds")
		id.checkSyncPoint(seen)
	}
}

// markStale starts a new epoch, because the disk has forgotten something. The
// replicas keep their data until their ranges replace them.
func (id *diskIdentity) markStale(evidence string) {
	h := id.host
	h.logger.Warn("the data folder is out of date; its replicas will be rebuilt from peers", "evidence", evidence)
	id.startEpoch()
	h.disk.recordIdentity()
	id.muteUntilSynced()
	h.locals.refresh()
	for _, r := range h.ordered {
		if r.condition == running {
			r.abandonWork("this node's disk is out of date")
			r.restartRaft()
		}
	}
	if id.verified {
		h.disk.afterSync(id.reportVerdict)
	}
}

// muteUntilSynced holds back all frames until the identity that they carry is durable.
func (id *diskIdentity) muteUntilSynced() {
	id.unsynced++
	id.host.disk.afterSync(func() { id.unsynced-- })
}

// verify ends the start-up checks, once every peer has reported or had time to,
// and the log has been replayed.
func (id *diskIdentity) verify() {
	h := id.host
	if id.verified || id.unsynced > 0 || len(h.dirty) > 0 || slices.ContainsFunc(h.ordered, func(r *replica) bool { return r.job != nil }) {
		return
	}
	if h.now < id.startedAt+peerReportWait && slices.ContainsFunc(h.liveness.peers, func(p *peer) bool { return !p.reported }) {
		return
	}
	id.verified = true
	id.reportVerdict()
	h.locals.refresh()
	for _, p := range h.liveness.peers {
		p.owed = true
	}
	for _, r := range h.ordered {
		r.election.awaitLeader()
	}
	if h.config.Bootstrap {
		h.bootstrap()
	}
	h.tickQuickly()
}

func (id *diskIdentity) reportVerdict() {
	if id.host.config.OnVerdict != nil {
		id.host.config.OnVerdict(id.epoch)
	}
}
