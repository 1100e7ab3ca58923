package replica

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"shoal/internal/storage/wal"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// The kinds of record in a batch of the node's log.
const (
	recordRange byte = iota + 1
	recordIdentity
	recordSyncPoint
	recordDiverged
)

const (
	// summaryInterval is how often a log that is being written repeats all of the
	// node's small state, so that older files can go.
	summaryInterval = 5 * time.Second
	// maxUnsyncedBytes bounds the records that wait for a slow disk.
	maxUnsyncedBytes = 96 << 20
	maxSpareBytes    = 4 << 20
	// hungReviews is how many reviews one write may outlast before the disk counts as failed. Those are
	// counted, and not the time, so that a process which was paused does not blame its disk.
	hungReviews = 20
)

// disk is the Host's side of the node's log. While one batch is being synced,
// the records of all ranges gather in the next.
type disk struct {
	host *Host
	// logs holds what the log says of each range, those that have been given up included.
	logs map[topology.RangeID]*rangeLog
	// log belongs to the background write while writing is set.
	log     *wal.Log
	writing bool
	started time.Duration
	// endedAt is when a file was last ended for its age.
	endedAt time.Duration
	// reviews counts those that the write under way has outlasted.
	reviews   int
	writeTime usualTime

	// gathering will be written at position next, and syncing is just before it.
	gathering, syncing batch
	next               wal.Position
	synced             wal.Position
	// total counts the bytes of all batches before next.
	total int64

	// applied lists the replicas that have applied writes since the last batch, whose commit goes along with the next.
	applied []*replica

	summary logPlace
	// keep is the oldest position that a restart needs.
	// freed says that a checkpoint has raised it since the last summary.
	keep  wal.Position
	freed bool
	// syncedKeep is keep as of the last durable summary. removing is set while older files are being deleted.
	syncedKeep wal.Position
	removing   bool
}

type batch struct {
	records []byte
	// then runs once the records are durable.
	then []func()
	// All records up to patient are entries of a beat, which wait for others until then.
	patient int
	until   time.Duration
}

func (d *disk) backlogged() bool {
	return len(d.gathering.records)+len(d.syncing.records) > maxUnsyncedBytes
}

// syncingFor returns how long the write under way has lasted, or 0.
func (d *disk) syncingFor(now time.Duration) time.Duration {
	if !d.writing {
		return 0
	}
	return now - d.started
}

// stalled reports whether the write under way has taken far longer than is usual here.
func (d *disk) stalled() bool { return d.syncingFor(d.host.now) > tickInterval+4*d.writeTime.mean }

func (d *disk) end() logPlace { return logPlace{d.next, d.total, d.host.now} }

// record writes a range's Raft state, with its entries after index.
func (d *disk) record(l *rangeLog, index uint64) {
	gathering := &d.gathering
	gathering.records = l.appendRecord(append(gathering.records, recordRange), index)
	l.recordedCommit = l.commit
	if l.diverged {
		gathering.records = wire.AppendUint(append(gathering.records, recordDiverged), l.id)
	}
	if index < l.lastIndex() {
		if l.needed.position == 0 {
			l.needed = d.end()
		}
		if l.sinceSave.position == 0 {
			l.sinceSave = d.end()
		}
	}
	d.host.flushSoon()
}

// recordOfBeat is record for entries that a leader made at its beat.
func (d *disk) recordOfBeat(l *rangeLog, index uint64) {
	h, b, before := d.host, &d.gathering, len(d.gathering.records)
	if d.record(l, index); b.patient < before {
		return
	}
	if b.patient = len(b.records); before > 0 {
		return
	}
	if b.until = h.beat.gatherUntil(); b.until > h.now {
		h.scheduler.After(b.until-h.now, h.step(d.startWrite))
	}
}

// recordTombstone gives up a replica id, and all lower ones, for good.
func (d *disk) recordTombstone(id topology.RangeID, replica topology.ReplicaID) {
	tombstone := &rangeLog{id: id, replica: replica, removed: true}
	d.logs[id] = tombstone
	d.record(tombstone, 0)
	d.afterSync(func() {
		if d.logs[id] == tombstone {
			d.host.held.drop(id)
		}
	})
}

// afterSync runs step once everything recorded so far is durable.
func (d *disk) afterSync(step func()) {
	switch {
	case len(d.gathering.records) > 0:
		d.gathering.then = append(d.gathering.then, step)
	case d.writing:
		d.syncing.then = append(d.syncing.then, step)
	default:
		step()
	}
}

// recordSummary repeats everything but entries, and works out which files are no
// longer needed. It moves old entries forward if no checkpoint will free them.
func (d *disk) recordSummary() {
	h := d.host
	d.summary, d.keep, d.freed = d.end(), d.next, false
	d.recordIdentity()
	for _, p := range h.liveness.peers {
		p.unrecorded = true
	}
	for _, id := range slices.Sorted(maps.Keys(d.logs)) {
		l := d.logs[id]
		from := l.lastIndex()
		if l.idle && h.now-l.needed.time >= h.tuning.CheckpointAge {
			// Only a split can still use the committed entries. Anything else needs a snapshot.
			if l.baseIndex > initialIndex {
				l.trim(min(l.commit, from))
			}
			from, l.needed = l.baseIndex, logPlace{}
		}
		d.record(l, from)
		if l.needed.position != 0 {
			d.keep = min(d.keep, l.needed.position)
		}
	}
}

// review runs once a second. A log that nobody writes to would otherwise keep its files.
func (d *disk) review() {
	if d.reviews++; d.writing && d.reviews > hungReviews {
		d.host.fail(fmt.Errorf("a write of the log has not returned for %v", d.syncingFor(d.host.now).Round(time.Second)))
		return
	}
	if d.freed && d.host.now >= d.summary.time+summaryInterval {
		d.recordSummary()
	}
}

// startWrite hands the gathered records to the disk, unless it is busy.
func (d *disk) startWrite() {
	h := d.host
	if b := &d.gathering; len(b.records) == 0 || d.writing || b.patient == len(b.records) && h.now < b.until {
		return
	}
	if d.summary.position < d.next &&
		(h.now-d.summary.time >= summaryInterval || d.total-d.summary.bytes >= h.tuning.SegmentBytes) {
		d.recordSummary()
	}
	for _, r := range d.applied {
		if r.usable() {
			r.recordLastCommit()
		}
	}
	d.applied = slices.Delete(d.applied, 0, len(d.applied))
	d.recordSyncPoints()
	d.gathering, d.syncing = d.syncing, d.gathering
	d.writing, d.started, d.reviews = true, h.now, 0
	d.next++
	d.total += int64(len(d.syncing.records))

	log, records, keep := d.log, d.syncing.records, d.keep
	note := syncPoint{epoch: h.identity.epoch, run: h.identity.run(), position: d.next - 1}.append(nil)
	if !h.held.unproven {
		note = append(note, h.lifeTag()...)
	}
	if age := h.tuning.SegmentAge; age > 0 && h.now >= max(d.endedAt, h.identity.startedAt)+age {
		d.endedAt = h.now
		log.EndSegment()
	}
	var err error
	h.background(func() {
		err = log.Append(records)
		for _, anchor := range h.config.Anchors.Kept {
			if err == nil {
				err = anchor.Write(note)
			}
		}
	}, func() { d.finishWrite(err, keep) })
}

func (d *disk) finishWrite(err error, keep wal.Position) {
	h := d.host
	if err != nil {
		h.fail(err)
	}
	if h.stopped {
		return
	}
	written := d.syncing
	d.writing, d.syncing, d.synced = false, batch{}, d.next-1
	d.writeTime.add(h.now - d.started)
	d.syncedKeep = keep
	d.removeFiles()
	h.liveness.lag.noteSync(h.now - d.started)
	if h.config.OnSync != nil {
		h.config.OnSync(h.now - d.started)
	}
	for _, step := range written.then {
		step()
	}
	if cap(written.records) <= maxSpareBytes {
		clear(written.then)
		d.syncing = batch{records: written.records[:0], then: written.then[:0]}
	}
	h.flushSoon()
}

// removeFiles deletes the files that a restart no longer needs. No sync waits for that.
func (d *disk) removeFiles() {
	if d.removing || d.writing || d.host.stopped {
		return
	}
	remove := d.log.Release(d.syncedKeep)
	if remove == nil {
		return
	}
	var err error
	d.removing = true
	d.host.background(func() { err = remove() }, func() {
		if d.removing = false; err != nil {
			d.host.fail(err)
		}
		d.removeFiles()
	})
}

func (d *disk) recordIdentity() {
	d.gathering.records = d.host.identity.append(append(d.gathering.records, recordIdentity))
	d.host.flushSoon()
}

// recordSyncPoints adds what is new about the peers to a batch that is being
// written anyway. Writing for its sake would give the peers news in turn.
func (d *disk) recordSyncPoints() {
	dst := d.gathering.records
	for _, p := range d.host.liveness.peers {
		if p.unrecorded {
			dst = p.seen.append(wire.AppendUint(append(dst, recordSyncPoint), p.node))
			p.unrecorded = false
		}
	}
	d.gathering.records = dst
}

// replayBatch reads one batch of an earlier run.
func (d *disk) replayBatch(records []byte) error {
	h := d.host
	d.total += int64(len(records))
	in := wire.NewReader(records)
	for in.Len() > 0 {
		switch kind := in.Byte(); kind {
		case recordRange:
			id := topology.RangeID(in.Uint())
			if d.logs[id] == nil {
				// Its entries may be anywhere in the files. The next checkpoint frees them.
				d.logs[id] = &rangeLog{id: id, idle: true, needed: logPlace{position: 1, time: h.now - h.tuning.CheckpointAge/2}}
			}
			d.logs[id].replayRecord(&in)
		case recordDiverged:
			// It follows the range's own record.
			if l := d.logs[topology.RangeID(in.Uint())]; l != nil {
				l.diverged = true
			}
		case recordIdentity:
			h.identity.identity = readIdentity(&in)
		case recordSyncPoint:
			p := h.liveness.peer(topology.NodeID(in.Uint()))
			p.seen = readSyncPoint(&in)
		default:
			return fmt.Errorf("this program does not know records of kind %d; run a newer shoal", kind)
		}
	}
	return in.Err()
}
