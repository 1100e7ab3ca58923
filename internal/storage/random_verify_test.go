package storage

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

func (w *world) somePart(span keys.Span) keys.Span {
	if w.random.IntN(2) == 0 {
		a, b := w.someBound(), w.someBound()
		if part := span.Intersect(keys.Span{Start: min(a, b), End: max(a, b)}); !part.Empty() {
			span = part
		}
	}
	return span
}

// openSome opens a part of a range at a stamp that is closed and not forgotten.
func (w *world) openSome(r *Range) *View {
	span := w.somePart(r.span)
	stamp := max(r.oldest, w.stamp-min(w.stamp, topology.Stamp(w.random.IntN(2)*w.random.IntN(40))))
	return must(r.Open(Read{Span: span, Stamp: stamp, Known: maps.Clone(w.known)}))
}

func (w *world) verifyRows(view *View) error {
	rows, err := readTable(view, ordersTable)
	if want := w.model.table(ordersTable, view.span, view.stamp); err == nil && !sameRows(rows, want) {
		w.t.Fatalf("rows of %v at %d are %v, want %v", view.span, view.stamp, rows, want)
	}
	return err
}

// verify compares a view with the model, and closes it.
func (w *world) verify(view *View) {
	defer view.Close()
	err := w.verifyRows(view)
	count, countErr := countSince(view, w.cutoff)
	err = cmp.Or(err, countErr, view.Batches(func(b scan.Batch) (err error) {
		err = cmp.Or(w.verifyLine(b, &view.pin), w.verifyDigests(b.(*batch)))
		for sensor := range b.Sensors(readingsTable) {
			err = cmp.Or(err, w.verifySensor(b, sensor, &view.pin))
		}
		return err
	}), w.verifyExport(view))
	if errors.Is(err, ErrRetired) && view.revoked.Load() || errors.Is(err, ErrTooOld) && view.stamp < w.purged {
		return
	}
	check(w.t, err)
	for id := range w.model.readings {
		if view.span.Contains(id.device) {
			times, _ := w.model.window(id, &view.pin, w.unexpired())
			count -= int64(len(times))
		}
	}
	if count != 0 {
		w.t.Fatalf("%v at %d shows %d readings too many", view.span, view.stamp, count)
	}
}

// unexpired is the times that a query may still ask for.
func (w *world) unexpired() scan.Window { return scan.Window{From: w.cutoff, To: allTime.To} }

func (w *world) someWindow(id sensorID) scan.Window {
	all := w.model.readings[id]
	if len(all) == 0 || w.random.IntN(4) == 0 {
		return w.unexpired()
	}
	a, b := pick(w.random, all).time+w.random.Int64N(3)-1, pick(w.random, all).time+w.random.Int64N(3)-1
	return scan.Window{From: max(min(a, b), w.cutoff), To: pick(w.random, []int64{max(a, b), math.MaxInt64})}
}

// verifyLine reads each sensor of the line that a batch starts, from several of its readings on. It draws no random numbers.
func (w *world) verifyLine(b scan.Batch, at *pin) error {
	// Each line is valid only until the next is asked for. The bounds let some lines count as short.
	for _, least := range []int{0, len(b.Devices()) + 1} {
		offer := b.(scan.LineBatch).WholeLine
		if least > 0 {
			offer = b.(scan.LineBatch).ShortLines
		}
		if line := offer(least); line != nil {
			if err := w.verifyTogether(line, at); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *world) verifyTogether(line scan.Line, at *pin) error {
	var devices []keys.Key
	read := scan.ClassRead{Need: scan.NeedCount}
	batches, _ := line.Size()
	for i := range batches {
		for _, device := range allDevices(line.Batch(i)) {
			devices = append(devices, deviceOf(line.Batch(i), device))
		}
		read.Classes = line.Reclassify(read.Classes, i, classesOf(allDevices(line.Batch(i)), 1))
	}
	names, _ := line.Sensors(readingsTable)
	for sensor, name := range names {
		var times []int64
		for _, device := range devices {
			own, _ := w.model.window(sensorID{readingsTable, device, name}, at, w.unexpired())
			times = append(times, own...)
		}
		slices.Sort(times)
		for rest := len(times); rest > 0; rest /= 4 {
			first, _ := slices.BinarySearch(times, times[len(times)-rest])
			read.Window = scan.Window{From: times[first], To: allTime.To}
			var got [1]scan.Summary
			if done, err := line.Summarize(readingsTable, sensor, read, got[:]); err != nil {
				return err
			} else if done && int(got[0].Count) != len(times)-first {
				w.t.Fatalf("a line has %d readings of %s in %v at %d, want %d", got[0].Count, name, read.Window, at.stamp, len(times)-first)
			}
		}
	}
	return nil
}

func (w *world) verifySensor(b scan.Batch, sensor int, at *pin) error {
	idOf := func(device int32) sensorID {
		return sensorID{readingsTable, deviceOf(b, device), b.Sensors(readingsTable)[sensor]}
	}
	devices := allDevices(b)
	w.random.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
	devices = devices[:1+w.random.IntN(len(devices))]
	window := w.someWindow(idOf(devices[0]))
	need := pick(w.random, []scan.Need{scan.NeedSum, scan.NeedEnds, scan.NeedLast, scan.NeedSpread, scan.Need(1 + w.random.IntN(63))})
	out := make([]scan.Summary, len(devices))
	classes := classesOf(devices, 1+w.random.IntN(min(4, len(devices))))
	classWidth := pick(w.random, []int64{0, 7 * second, 60 * second, 3600 * second, 2e4 * second, 1e7 * second})
	// Windows that start close together come to share pages of the index.
	for left, window := 1+w.random.IntN(2)*12, window; left > 0; left-- {
		if err := b.Summarize(readingsTable, sensor, devices, window, need, out); err != nil {
			return err
		}
		for i, device := range devices {
			times, values := w.model.window(idOf(device), at, window)
			checkSummary(w.t, out[i], times, values, need)
		}
		if left%2 == 0 {
			if err := w.model.checkClasses(w.t, b, sensor, at, classes, window, classWidth, need); err != nil {
				return err
			}
		}
		window.From += w.random.Int64N(1 << w.random.IntN(22))
	}
	times, values := w.model.window(idOf(devices[0]), at, window)
	for _, backward := range []bool{false, true} {
		var gotTimes []int64
		var gotValues []float64
		err := b.Readings(readingsTable, sensor, devices[0], window, backward, func(times []int64, values []float64) bool {
			at := len(gotTimes)
			if backward {
				at = 0
			}
			gotTimes, gotValues = slices.Insert(gotTimes, at, times...), slices.Insert(gotValues, at, values...)
			return true
		})
		if err != nil {
			return err
		}
		if !slices.Equal(gotTimes, times) || !sameBits(gotValues, values) {
			w.t.Fatalf("%v in %v (backward %v) has times %v, want %v", idOf(devices[0]), window, backward, gotTimes, times)
		}
	}
	if len(times) > 0 {
		if lost, err := b.OnlyInMemory(readingsTable, sensor, devices[0], window); err != nil {
			return err
		} else if len(lost) > 0 {
			w.t.Fatalf("only memory has the times %v of %v", lost, idOf(devices[0]))
		}
	}
	origin, width := w.random.Int64N(2*epoch), pick(w.random, []int64{1, 15 * second, 3600 * second, 2e4 * second, 1e7 * second})
	if w.random.IntN(2) == 0 {
		origin -= origin % (3600 * second)
	}
	err := b.SummarizeBuckets(readingsTable, sensor, devices[0], window, origin, width, need, func(start int64, s *scan.Summary) {
		count, _ := slices.BinarySearch(times, start+width)
		if count == 0 || times[0] < start || (start-origin)%width != 0 {
			w.t.Fatalf("bucket %d of width %d from %d does not fit times %v", start, width, origin, times)
		}
		checkSummary(w.t, *s, times[:count], values[:count], need)
		times, values = times[count:], values[count:]
	})
	if err == nil && len(times) > 0 {
		w.t.Fatalf("no bucket has times %v", times)
	}
	return err
}
