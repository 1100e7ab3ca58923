package replica

import "time"

// maxSaving bounds the checkpoints that the store works on at once.
const maxSaving = 2

// checkpointer saves ranges, so that the log's older files can go.
type checkpointer struct {
	host *Host
	// saving counts the checkpoints under way.
	saving int
}

// tick starts at most one checkpoint, that of the range which is
// furthest behind, so that they never come in a burst.
func (c *checkpointer) tick(restTicks uint64) {
	h := c.host
	if c.saving >= maxSaving {
		return
	}
	var oldest *replica
	for _, r := range h.ordered {
		if !r.sitsOut(restTicks) && c.due(r) && (oldest == nil || r.log.needed.position < oldest.log.needed.position) {
			oldest = r
		}
	}
	if oldest != nil {
		oldest.saveDue = true
		oldest.startNextJob()
		h.tickQuickly()
	}
}

func (c *checkpointer) due(r *replica) bool {
	h := c.host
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
func (c *checkpointer) save(r *replica) {
	h := c.host
	r.finishJob()
	l, saved, alone := r.log, r.state, !r.saving
	if alone {
		l.sinceSave = logPlace{}
		if l.lastIndex() > saved.index {
			h.disk.record(l, saved.index)
		}
	}
	r.saving, r.saveDue = true, false
	c.saving++
	data, stored := r.data, h.whenStored(func() {
		c.saving--
		if alone {
			r.saving, l.needed, h.disk.freed = false, l.sinceSave, true
		}
	})
	r.startJob(func() { data.Save(saved.encode(), stored) }, func() {})
}
