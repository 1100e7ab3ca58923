package series

import "shoal/internal/contract/scan"

// History sums up a window of many sealed slots together, and keeps what that took for the windows that follow as the clock moves. So a
// column that is read now and then needs neither the index nor the cache of blocks, which take many passes over its segments to fill.

const (
	// Fewer slots than leastSums are read sooner one by one than with all their neighbours.
	leastSums = 16
	// A column's history is hot from its hotHistoryReads-th read in demandTicks. One that shares no work with those before it counts for dearRead more.
	hotHistoryReads, dearRead = 128, 16
)

// sealedSums is a reader's scratch memory.
type sealedSums struct {
	wanted  [slots]Slot
	through [slots]int64
	sums    [slots]scan.Summary
}

// sample returns a slot that stands for all that are read.
func (f *selection) sample() Slot { return f.members[len(f.members)/2].From }

// suitsSums guesses, from one slot, whether a read of many starts in segments.
func (r *Reader) suitsSums(f *frame, window scan.Window) bool {
	if len(f.members) < leastSums || f.need&^needEnds == 0 {
		return false
	}
	slot := f.sample()
	return window.From <= r.tile.archivedOf(slot) && r.sealed.of(slot) != never
}

// isColdHistory counts a read, and reports whether it starts in segments that few others have read lately.
func (r *Reader) isColdHistory(f *frame, window scan.Window) bool {
	return r.suitsSums(f, window) && f.firstCell(window.From) == f.firstCell(window.To) &&
		r.column.sealedReads.add(&r.caches.Indexes, 1, 2*hotHistoryReads) < hotHistoryReads
}

// addSums is addBlocksOf for a window in one bucket. It does nothing if the cache of blocks has the window, or should.
func (r *Reader) addSums(f *frame, base int, window scan.Window) (done bool, _ error) {
	sample := f.sample()
	older, hasOlder := r.older(sample, r.visible(sample, window))
	if !hasOlder {
		return false, nil
	}
	run, fits := r.runFrom(sample, window.From)
	if r.column.cached.Load().get(sample).holds(older) || fits && r.hasPaidFor(sample, run, 0) {
		r.column.sealedReads.add(&r.caches.Indexes, dearRead, 2*hotHistoryReads)
		return false, nil
	}
	s, n := &r.sums, len(f.members)
	wanted := f.slots(&s.wanted)
	for i, slot := range wanted {
		s.through[i] = min(r.visible(slot, window).To, r.inSegmentsThrough(slot))
	}
	sealed, isDear, err := r.history.Sums(wanted, window, s.through[:n], f.need, s.sums[:n])
	if !sealed || err != nil {
		return false, err
	}
	if isDear {
		r.column.sealedReads.add(&r.caches.Indexes, dearRead, 2*hotHistoryReads)
	}
	if isDear && fits {
		r.hasPaidFor(sample, run, n)
	}
	for i, m := range f.members {
		f.cells.AddSummary(base+int(m.To), &s.sums[i])
		if rest := (scan.Window{From: max(window.From, s.through[i]+1), To: window.To}); s.through[i] < window.To {
			if err := r.addWholeOf(f, m.From, base+int(m.To), rest); err != nil {
				return false, err
			}
		}
	}
	return true, nil
}
