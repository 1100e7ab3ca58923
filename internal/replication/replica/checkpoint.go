package replica

import (
	"cmp"
	"slices"
	"time"

	"shoal/internal/values/topology"
)

// maxSaving bounds the checkpoints that the store works on at once.
const maxSaving = 2

// tickCheckpoints starts at most one checkpoint, that of the range which is
// furthest behind, so that they never come in a burst.
func (h *Host) tickCheckpoints() {
	if h.saving >= maxSaving {
		return
	}
	var oldest *replica
	for _, r := range h.ordered {
		if h.checkpointDue(r) && (oldest == nil || r.log.needed.position < oldest.log.needed.position) {
			oldest = r
		}
	}
	if oldest != nil {
		oldest.saveDue = true
		h.startNextJob(oldest)
		h.tickQuickly()
	}
}

func (h *Host) checkpointDue(r *replica) bool {
	if r.condition != running || r.saving || r.saveDue || r.log.needed.position == 0 || r.dirty {
		return false
	}
	// Each range has its own period, so that ranges born together drift apart.
	age := h.tuning.CheckpointAge
	age += age / 32 * time.Duration((uint64(r.id)+uint64(h.node)*5)*7%16)
	return h.now-r.log.needed.time >= age || h.disk.total-r.log.needed.bytes >= h.tuning.CheckpointBytes
}

// save checkpoints a replica. Its entries that are not applied yet are written
// again, so that a range without a majority holds no old file back.
func (h *Host) save(r *replica) {
	h.finishJob(r)
	l, saved, alone := r.log, r.state, !r.saving
	if alone {
		l.sinceSave = mark{}
		if l.lastIndex() > saved.index {
			h.record(l, saved.index)
		}
	}
	r.saving, r.saveDue = true, false
	h.saving++
	data, stored := r.data, h.whenStored(func() {
		h.saving--
		if alone {
			r.saving, l.needed, h.disk.freed = false, l.sinceSave, true
		}
	})
	h.startJob(r, func() { data.Save(saved.encode(), stored) }, func() {})
}

// reviewReplicas runs once a second.
func (h *Host) reviewReplicas() {
	if h.disk.freed && h.now >= h.disk.summary.time+summaryInterval {
		// A log that nobody writes to would otherwise keep its files.
		h.recordSummary()
	}
	if len(h.ordered) == 0 {
		// The horizon costs a round of the clock, which thousands of idle nodes would feel.
		return
	}
	horizon := h.horizon()
	var retained int64
	var candidates []*replica
	for _, r := range h.ordered {
		if r.condition == running {
			h.forget(r, horizon)
			h.reviewHistory(r)
			retained += r.log.bytes
			candidates = append(candidates, r)
		}
	}
	if retained <= h.tuning.RetainBytes {
		return
	}
	slices.SortStableFunc(candidates, func(a, b *replica) int { return cmp.Compare(b.log.bytes, a.log.bytes) })
	for _, r := range candidates {
		if retained <= h.tuning.RetainBytes {
			break
		}
		retained -= r.log.bytes
		r.log.trim(r.state.index)
		retained += r.log.bytes
	}
}

type clockSample struct {
	at    time.Duration
	stamp topology.Stamp
}

// horizon returns a stamp that the clock had reached KeepStamps ago, or a held one. It is taken
// from the past, not counted back from the present, because the clock may run fast.
func (h *Host) horizon() topology.Stamp {
	h.pastClock = append(h.pastClock, clockSample{at: h.now, stamp: h.config.Clock()})
	oldEnough := func(sample clockSample) bool { return h.now-sample.at >= h.settings.KeepStamps+reviewInterval }
	for len(h.pastClock) > 1 && oldEnough(h.pastClock[1]) {
		h.pastClock = h.pastClock[1:]
	}
	if !oldEnough(h.pastClock[0]) {
		return 0
	}
	if held := h.settings.Held; held != 0 {
		return min(h.pastClock[0].stamp, held)
	}
	return h.pastClock[0].stamp
}

// forget raises oldest, unless a reader is in the way.
func (h *Host) forget(r *replica, horizon topology.Stamp) {
	oldest := min(horizon, r.state.last)
	if oldest <= r.state.oldest || r.local == nil || !r.local.RaiseOldest(oldest) {
		return
	}
	r.state.oldest = oldest
	r.forgetDue = true
	h.markDirty(r)
}
