package replica

import (
	"cmp"
	"slices"
	"time"

	"shoal/internal/storage/wal"
	"shoal/internal/values/wire"
)

// Epoch names a stretch of a disk's life in which it forgot nothing. Each member
// of a range is tied to the epoch in which it was added. So starting a new epoch
// disowns all of a node's replicas at once, even those that it has forgotten.
type Epoch uint64

const (
	// peerReportWait is how long a restarted node waits for peers that do not answer.
	peerReportWait = 500 * time.Millisecond
	maxRuns        = 256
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
	// moved is the epoch that ended only because the files were copies. It is 0 once
	// a later epoch has a replica, or a witness has shown that the copy is old.
	moved Epoch
	// runs lists the newest starts, the current one last.
	runs []run
}

// diskIdentity finds out whether a node's disk has forgotten anything.
type diskIdentity struct {
	identity
	host *Host

	// epochIsNew says that the epoch began in this run.
	epochIsNew bool
	// verified is set once the checks that began at startedAt are over.
	verified  bool
	startedAt time.Duration
	// unsynced counts the changes to identity that are not durable yet. No frame leaves meanwhile.
	unsynced int
}

// syncPoint is the furthest that a node has been seen to sync its log.
type syncPoint struct {
	epoch    Epoch
	run      runID
	position wal.Position
}

func (id *identity) run() runID { return id.runs[len(id.runs)-1].id }

// remembers reports whether the disk holds what a witness saw it sync.
func (id *diskIdentity) remembers(seen syncPoint) bool {
	for i, r := range id.runs {
		switch {
		case r.id != seen.run:
		case i == len(id.runs)-1:
			// A machine may be put back together with its memory.
			return seen.position <= id.host.disk.synced
		default:
			return seen.position < id.runs[i+1].first
		}
	}
	return seen.run.number() < id.runs[0].id.number()
}

// addRun begins a run whose first batch is the next to be written.
func (id *diskIdentity) addRun() {
	var number uint64
	if len(id.runs) > 0 {
		number = id.run().number()
	}
	id.runs = append(id.runs, run{id: runID((number+1)<<32 | uint64(id.host.random.Uint32())), first: id.host.disk.next})
	id.runs = id.runs[max(0, len(id.runs)-maxRuns):]
}

// startRun records this start, and judges the files. It returns the run before, or 0 if that was in another epoch.
func (id *diskIdentity) startRun(findings wal.Findings, trusted bool) (last runID) {
	id.addRun()
	switch {
	case id.epoch == 0:
		id.startEpoch()
	case trusted && id.moved != 0:
		id.past = append(slices.DeleteFunc(id.past, func(e Epoch) bool { return e == id.moved }), id.epoch)
		id.epoch, id.moved = id.moved, 0
	case !trusted && findings.Copied:
		// An epoch that followed an earlier copy, and never had a replica, is not worth restoring.
		moved := cmp.Or(id.moved, id.epoch)
		id.startEpoch()
		id.moved = moved
	default:
		last = id.runs[len(id.runs)-2].id
	}
	id.host.disk.recordIdentity()
	return last
}

func (id *diskIdentity) startEpoch() {
	if id.epoch != 0 {
		id.past = append(id.past, id.epoch)
	}
	id.epoch, id.moved, id.epochIsNew = Epoch(id.host.random.Uint64()|1), 0, true
}

func (id *identity) append(dst []byte) []byte {
	dst = wire.AppendFixed(wire.AppendFixed(dst, uint64(id.epoch)), uint64(id.moved))
	dst = wire.AppendUint(dst, len(id.past))
	for _, epoch := range id.past {
		dst = wire.AppendFixed(dst, uint64(epoch))
	}
	dst = wire.AppendUint(dst, len(id.runs))
	for _, r := range id.runs {
		dst = wire.AppendUint(wire.AppendUint(dst, r.id), r.first)
	}
	return dst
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

func (t syncPoint) append(dst []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendFixed(dst, uint64(t.epoch)), t.run), t.position)
}

func readSyncPoint(in *wire.Reader) syncPoint {
	return syncPoint{epoch: Epoch(in.Fixed()), run: runID(in.Uint()), position: wal.Position(in.Uint())}
}
