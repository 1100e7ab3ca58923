package replica

import (
	"cmp"
	"slices"
	"time"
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
		h.save(oldest)
		h.rouse()
	}
}

func (h *Host) checkpointDue(r *replica) bool {
	if r.condition != running || r.saving || r.log.needed.position == 0 || r.dirty {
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
	l, saved, alone := r.log, r.state, !r.saving
	if alone {
		l.sinceSave = mark{}
		if l.lastIndex() > saved.index {
			h.record(l, saved.index)
		}
	}
	r.saving = true
	h.saving++
	r.data.Save(saved.encode(), h.whenStored(func() {
		h.saving--
		if alone {
			r.saving, l.needed, h.disk.freed = false, l.sinceSave, true
		}
	}))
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
