package storage

import (
	"math"
	"testing"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// sealedWorld has one range, with some sealed readings of sensorA.
func sealedWorld(t *testing.T, count int) *world {
	w := newWorld(t, 1)
	t.Cleanup(w.close)
	w.correct(sensorA, command.EncodeReadings(nil, steady(deviceA, epoch, count)))
	w.tend(w.nodes[0].ranges[0])
	return w
}

// remove deletes some readings of sensorA, by their positions, after some ticks.
func (w *world) remove(first, last int64, after topology.Stamp) {
	w.stamp += after
	window := scan.Window{From: epoch + first*5*second, To: epoch + last*5*second}
	w.correct(sensorA, tombstonesOf(w.nodes[0].ranges[0], sensorA, w.stamp, w.cutoff, window).Encode(nil))
}

func (w *world) output() Output { return folderOutput{w.sealing.folder, w.stamp + 40} }

func noRetention(catalog.TableID) time.Duration { return 0 }

// countInSegments takes no notice of tombstones.
func countInSegments(t *testing.T, r *Range) (count int) {
	all := segment.Scan{Files: r.store.segments(nil), Span: r.span, Window: scan.Window{From: math.MinInt64, To: math.MaxInt64}}
	for _, e := range r.sealed.Live(readingsTable, r.span, nil) {
		all.Parts = append(all.Parts, e.Part())
	}
	check(t, all.Each(func(_ string, _ keys.Key, times []int64, _ []float64) error {
		count += len(times)
		return nil
	}))
	return count
}

func TestALeaderPurgesWhatItsPredecessorKeptUnderAJoinedTombstone(t *testing.T) {
	w := sealedWorld(t, 100)
	first, next := w.nodes[0].ranges[0], w.nodes[1].ranges[0]
	w.remove(20, 29, 100)
	between := w.stamp + 50
	w.remove(10, 19, 100)
	first.Forget(w.stamp + 1)
	w.remove(5, 5, 2*command.DeletionMemory)
	const cut = epoch + 19*5*second
	halves := sealed.Merge{Inputs: first.sealed.Live(readingsTable, first.span, nil), Pieces: []scan.Window{{From: math.MinInt64, To: cut}, {From: cut + 1, To: math.MaxInt64}}}
	w.proposeSealing(must(first.WriteMerged(t.Context(), halves, between, w.output())))
	for range 3 {
		w.tend(next)
	}
	if count, steps := countInSegments(t, next), must(next.NextMerges(nil, w.stamp, noRetention)); count != 79 || len(steps) > 0 {
		t.Errorf("the segments have %d readings, of which 79 are not deleted, and %d merges are due", count, len(steps))
	}
}

func TestSteadyDeletionsOfTheOldestReadingsDoNotPutOffTheirPurge(t *testing.T) {
	const kept = 1000
	w := sealedWorld(t, 2*kept)
	r := w.nodes[0].ranges[0]
	w.stamp += 2 * command.DeletionMemory
	for i := range int64(kept) {
		r.Forget(w.stamp - command.DeletionMemory)
		if w.remove(i, i, 2000); i%20 == 0 {
			unused := w.stamp - command.DeletionMemory*3/2
			for _, m := range must(r.NextMerges(nil, unused, noRetention)) {
				w.proposeSealing(must(r.WriteMerged(t.Context(), m, unused, w.output())))
			}
		}
	}
	if left := countInSegments(t, r) - kept; left > 300 {
		t.Errorf("the segments have %d deleted readings, and only 300 went in the last ten minutes", left)
	}
}

func TestALargeSegmentWaitsTenMinutesAtMostToLoseDeletedReadings(t *testing.T) {
	w := sealedWorld(t, 100)
	r := w.nodes[0].ranges[0]
	r.sealed.Entries[0].Bytes = maxSegmentBytes
	w.remove(5, 5, 1)
	for waited, want := range map[topology.Stamp]int{60_000: 0, 600_000: 1} {
		if steps := must(r.NextMerges(nil, w.stamp+waited, noRetention)); len(steps) != want {
			t.Errorf("after %d ticks, %d merges are due", waited, len(steps))
		}
	}
}

func TestAFlatteningIsNotPutOffByThePurgeOfAnotherRange(t *testing.T) {
	w := sealedWorld(t, 3000)
	w.correct(sensorA, command.EncodeBackfill(nil, command.Terms{Since: w.stamp, Checked: w.stamp}, steady(deviceA, epoch-4000*5*second, 3000), nil))
	w.propose(entry{key: keyspace.Everything.Start, parts: []statemachine.Part{
		{ID: 1, Span: keys.Span{Start: keyspace.Everything.Start, End: deviceB}}, {ID: 2, Span: keys.Span{Start: deviceB, End: keyspace.Everything.End}},
	}})
	r, other := w.nodes[0].ranges[0], w.nodes[0].ranges[1]
	w.tend(r)
	unused := w.stamp + 1
	w.stamp += 100
	w.proposeSealing(&command.Sealing{Kind: command.Replace, Span: other.span, Omitted: []command.Omission{{Table: readingsTable, Before: math.MinInt64, Deleted: w.stamp}}})
	step := r.NextFlattens(epoch + 10*second)[0]
	if c, err := r.WriteFlattened(t.Context(), step, r.FlattenStamp(step, unused), w.output()); c == nil || err != nil {
		t.Errorf("nothing was flattened: %v", err)
	}
}
