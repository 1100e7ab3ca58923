package replica

import (
	"slices"

	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// checkAnchors compares what the node noted of its log with the log.
func (id *diskIdentity) checkAnchors(notes [][]byte) {
	for _, note := range notes {
		in := wire.NewReader(note)
		if seen := readSyncPoint(&in); in.Err() == nil {
			id.checkSyncPoint(seen, "this node's anchor shows that it saved more than its log holds")
		}
	}
}

// checkSyncPoint compares what a witness remembers of this node with the disk.
func (id *diskIdentity) checkSyncPoint(seen syncPoint, evidence string) {
	if id.moved != 0 && seen.epoch != 0 && !id.remembers(seen) &&
		(seen.epoch == id.moved || !slices.Contains(id.past, seen.epoch)) {
		// A peer forgets its evidence once it has been checked, so the verdict must be durable first.
		id.host.logger.Warn("the copy in the data folder is out of date, so --trust-files will not bring it back", "evidence", evidence)
		id.moved = 0
		id.host.disk.recordIdentity()
		id.muteUntilSynced()
	}
	switch {
	case seen.epoch == 0 || slices.Contains(id.past, seen.epoch):
	case seen.epoch == id.epoch && id.remembers(seen):
	case id.epochIsNew && seen.epoch != id.epoch:
		// Whatever the witness saw came before this epoch.
		id.past = append(id.past, seen.epoch)
		id.host.disk.recordIdentity()
	default:
		if seen.run == id.run() {
			// Peers ignore a run that goes backward.
			id.addRun()
			id.host.disk.recordIdentity()
			id.host.held.passOn(seen.run)
		}
		id.markStale(evidence)
		id.checkSyncPoint(seen, evidence)
	}
}

// markStale starts a new epoch, because the disk has forgotten something. The
// replicas keep their data until their ranges replace them.
func (id *diskIdentity) markStale(evidence string) {
	h := id.host
	h.logger.Warn("the data folder is out of date; its replicas will be rebuilt from peers. "+
		"If most nodes say so, as after a restore of them all, run `shoal recover`", "evidence", evidence)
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
	// The clock has reached that stamp, or was about to.
	h.clock.Raise(h.highestStamp(), 0)
	h.clock.read()
	id.reportVerdict()
	h.locals.refresh()
	for _, p := range h.liveness.peers {
		p.owed = true
	}
	for _, r := range h.ordered {
		r.election.awaitLeader()
		if r.usable() {
			r.tickRejoin()
		}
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

// highestStamp also counts the entries that are not known to be committed, since they may have been acknowledged.
func (h *Host) highestStamp() (highest topology.Stamp) {
	for _, r := range h.ordered {
		highest = max(highest, r.state.last, r.state.closed)
		if r.condition != running {
			continue
		}
		for _, c := range r.unapplied(commandWrites, r.log.lastIndex()) {
			highest = max(highest, c.close)
			for _, w := range c.writes {
				highest = max(highest, w.floor+1)
			}
		}
	}
	return highest
}
