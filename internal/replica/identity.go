package replica

import (
	"slices"
	"time"

	"shoal/internal/wal"
	"shoal/internal/wire"
)

// Epoch names a stretch of a disk's life in which it forgot nothing. Each member
// of a range is tied to the epoch in which it was added. So starting a new epoch
// disowns all of a node's replicas at once, even those that it has forgotten.
type Epoch uint64

const (
	// witnessWait is how long a restarted node waits for peers that do not answer.
	witnessWait = 500 * time.Millisecond
	maxRuns     = 256
)

// runID names one start of a node. Its upper half counts the starts, and its
// lower half is random, so that a copy of the disk cannot repeat it.
type runID uint64

func (r runID) number() uint64 { return uint64(r >> 32) }

type run struct {
	id    runID
	first wal.Position
}

// identity is a disk's account of its own past.
type identity struct {
	epoch Epoch
	// past lists the epochs that are known to be over.
	past []Epoch
	// moved is the epoch that ended only because the files were copies. It is 0
	// once the current epoch has a replica.
	moved Epoch
	// runs lists the newest starts, the current one last.
	runs []run
}

// testimony is the furthest that a node has been seen to sync its log.
type testimony struct {
	epoch    Epoch
	run      runID
	position wal.Position
}

func (id *identity) run() runID { return id.runs[len(id.runs)-1].id }

// remembers reports whether the disk holds what a peer saw it sync in the
// current epoch.
func (id *identity) remembers(seen testimony) bool {
	for i, r := range id.runs {
		if r.id == seen.run {
			return i == len(id.runs)-1 || seen.position < id.runs[i+1].first
		}
	}
	return seen.run.number() < id.runs[0].id.number()
}

// startRun adds this start to the identity, and judges the files.
func (h *Host) startRun(findings wal.Findings) {
	id := &h.identity
	var number uint64
	if len(id.runs) > 0 {
		number = id.run().number()
	}
	id.runs = append(id.runs, run{id: runID((number+1)<<32 | uint64(h.random.Uint32())), first: h.disk.next})
	id.runs = id.runs[max(0, len(id.runs)-maxRuns):]

	switch trusted := h.config.TrustFiles; {
	case id.epoch == 0:
		h.startEpoch()
	case trusted && id.moved != 0:
		id.past = append(slices.DeleteFunc(id.past, func(e Epoch) bool { return e == id.moved }), id.epoch)
		id.epoch, id.moved = id.moved, 0
	case !trusted && findings.Copied:
		h.logger.Warn("the data folder is a copy, and may be out of date; its replicas will be rebuilt from peers. " +
			"If it was moved whole while the node was stopped, restart with --trust-files")
		moved := id.epoch
		h.startEpoch()
		id.moved = moved
	}
}

func (h *Host) startEpoch() {
	id := &h.identity
	if id.epoch != 0 {
		id.past = append(id.past, id.epoch)
	}
	id.epoch, id.moved, h.epochIsNew = Epoch(h.random.Uint64()|1), 0, true
}

// checkTestimony compares what a peer remembers of this node with the disk.
func (h *Host) checkTestimony(seen testimony) {
	switch id := &h.identity; {
	case seen.epoch == 0 || slices.Contains(id.past, seen.epoch):
	case seen.epoch == id.epoch && id.remembers(seen):
	case h.epochIsNew:
		// Whatever the peer saw came before this epoch.
		id.past = append(id.past, seen.epoch)
		h.recordIdentity()
	default:
		h.disown("a peer saw this node save more than its disk holds")
		h.checkTestimony(seen)
	}
}

// disown starts a new epoch, because the disk has forgotten something. The
// replicas keep their data until their ranges replace them.
func (h *Host) disown(evidence string) {
	h.logger.Warn("the data folder is out of date; its replicas will be rebuilt from peers", "evidence", evidence)
	h.startEpoch()
	h.recordIdentity()
	h.muteUntilSynced()
	h.refreshTable()
	for _, r := range h.ordered {
		if r.condition == running {
			h.abandonWork(r, "this node's disk is out of date")
			h.restartRaft(r)
		}
	}
	if h.verified {
		h.afterSync(h.reportVerdict)
	}
}

// muteUntilSynced holds back all frames until the identity that they carry is durable.
func (h *Host) muteUntilSynced() {
	h.muted++
	h.afterSync(func() { h.muted-- })
}

// verify ends the start-up checks, once every peer has testified or had time to,
// and the log has been replayed.
func (h *Host) verify() {
	if h.verified || h.muted > 0 || len(h.dirty) > 0 || slices.ContainsFunc(h.ordered, func(r *replica) bool { return r.job != nil }) {
		return
	}
	if h.now < h.startedAt+witnessWait && slices.ContainsFunc(h.peers, func(p *peer) bool { return !p.testified }) {
		return
	}
	h.verified = true
	h.reportVerdict()
	h.refreshTable()
	for _, p := range h.peers {
		p.owed = true
	}
	for _, r := range h.ordered {
		h.awaitLeader(r)
	}
	if h.config.Bootstrap {
		h.bootstrap()
	}
	h.rouse()
}

func (h *Host) reportVerdict() {
	if h.config.OnVerdict != nil {
		h.config.OnVerdict(h.identity.epoch)
	}
}

func (h *Host) recordIdentity() {
	id, dst := &h.identity, append(h.disk.gathering.records, recordIdentity)
	dst = wire.AppendFixed(wire.AppendFixed(dst, uint64(id.epoch)), uint64(id.moved))
	dst = wire.AppendUint(dst, len(id.past))
	for _, epoch := range id.past {
		dst = wire.AppendFixed(dst, uint64(epoch))
	}
	dst = wire.AppendUint(dst, len(id.runs))
	for _, r := range id.runs {
		dst = wire.AppendUint(wire.AppendUint(dst, r.id), r.first)
	}
	h.disk.gathering.records = dst
	h.flushSoon()
}

func readIdentity(in *wire.Reader) identity {
	id := identity{epoch: Epoch(in.Fixed()), moved: Epoch(in.Fixed()), past: make([]Epoch, in.Count())}
	for i := range id.past {
		id.past[i] = Epoch(in.Fixed())
	}
	id.runs = make([]run, in.Count())
	for i := range id.runs {
		id.runs[i] = run{id: runID(in.Uint()), first: wal.Position(in.Uint())}
	}
	return id
}

// recordTestimony adds what is new about the peers to a batch that is being
// written anyway. Writing for its sake would give the peers news in turn.
func (h *Host) recordTestimony() {
	dst := h.disk.gathering.records
	for _, p := range h.peers {
		if p.unrecorded {
			dst = p.seen.append(wire.AppendUint(append(dst, recordTestimony), p.node))
			p.unrecorded = false
		}
	}
	h.disk.gathering.records = dst
}

func (t testimony) append(dst []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendFixed(dst, uint64(t.epoch)), t.run), t.position)
}

func readTestimony(in *wire.Reader) testimony {
	return testimony{epoch: Epoch(in.Fixed()), run: runID(in.Uint()), position: wal.Position(in.Uint())}
}
