package replica

import (
	"cmp"
	"slices"
	"time"

	"shoal/internal/values/topology"
)

// trimmer frees the stamps that no reader may ask for any more, and the entries that exceed their memory.
type trimmer struct {
	host *Host
	// pastClock holds one estimate of the clock for each review, oldest first.
	pastClock []clockSample
}

// review runs once a second.
func (t *trimmer) review() {
	h := t.host
	if len(h.ordered) == 0 {
		// The horizon costs a round of the clock, which thousands of idle nodes would feel.
		return
	}
	horizon := t.horizon()
	var retained int64
	var candidates []*replica
	for _, r := range h.ordered {
		if r.condition == running {
			t.forget(r, horizon)
			r.reviewHistory()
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
func (t *trimmer) horizon() topology.Stamp {
	h := t.host
	t.pastClock = append(t.pastClock, clockSample{at: h.now, stamp: h.clock.Estimate()})
	oldEnough := func(sample clockSample) bool { return h.now-sample.at >= h.settings.KeepStamps+reviewInterval }
	for len(t.pastClock) > 1 && oldEnough(t.pastClock[1]) {
		t.pastClock = t.pastClock[1:]
	}
	if !oldEnough(t.pastClock[0]) {
		return 0
	}
	if held := h.settings.Held; held != 0 {
		return min(t.pastClock[0].stamp, held)
	}
	return t.pastClock[0].stamp
}

// forget raises oldest, unless a reader is in the way.
func (t *trimmer) forget(r *replica, horizon topology.Stamp) {
	oldest := min(horizon, r.state.last)
	if oldest <= r.state.oldest || r.local == nil || !r.local.RaiseOldest(oldest) {
		return
	}
	r.state.oldest = oldest
	r.forgetDue = true
	r.markDirty()
}
