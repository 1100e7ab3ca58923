package storage

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// denseDevices report often enough for their segments to have cells and totals. Others lie between them, so that their line has several groups.
var denseDevices = func() (all []keys.Key) {
	for device := range 20 {
		all = append(all, keys.Device("p", "l3", fmt.Sprint("d", 100+15*device)))
	}
	// These lines are short, and are read together.
	for device := range 15 {
		all = append(all, keys.Device("p", fmt.Sprint("l4", device/5), fmt.Sprint("d", device)))
	}
	return all
}()

// TestRandomHistoriesWithTotals demands that charts of hours never depend on what is sealed, split, corrected or expired.
func TestRandomHistoriesWithTotals(t *testing.T) {
	tier.Long(t)
	for name, step := range map[string]func(*world){
		"plain":     (*world).step,
		"corrected": (*world).correctSome,
		"expiring": func(w *world) {
			if w.step(); w.random.IntN(10) == 0 {
				w.cutoff = max(w.cutoff, epoch) + w.random.Int64N(200*second)
				w.expire()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var byTotals atomic.Int64
			t.Cleanup(func() {
				if t.Log(byTotals.Load(), "reads by totals"); byTotals.Load() == 0 {
					t.Error("no read took totals")
				}
			})
			for seed := range uint64(max(*seeds/2, 1)) {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					w := startWorld(t, 2*seed, seed%2 == 0)
					defer w.close()
					w.addDenseLine()
					for round := range 120 {
						w.unfinalized.Store(seed%3 == 1 && round < 80)
						w.appendDensely(epoch + int64(round+1)*240*second)
						w.appendFromFarBehind()
						step(w)
						w.sealingStep()
						r := pick(w.random, pick(w.random, w.nodes).ranges)
						// The view stays right while its readings move on.
						view := w.openSome(r)
						if round%3 > 0 {
							view.Close()
							n := pick(w.random, w.nodes)
							r = n.ranges[n.find(pick(w.random, denseDevices))]
							view = must(r.Open(Read{Span: r.span, Stamp: max(r.oldest, w.stamp-topology.Stamp(w.random.IntN(8))), Known: maps.Clone(w.known)}))
						}
						if round%6 == 0 {
							for _, r := range w.nodes[0].ranges {
								w.tend(r)
							}
						}
						byTotals.Add(w.verifyCharts(view))
					}
				})
			}
		})
	}
}

func (w *world) addDenseLine() {
	var others []backend.Reading
	for device := range 300 {
		others = append(others, backend.Reading{Table: readingsTable, Device: keys.Device("p", "l3", fmt.Sprint("d", 100+device)), Sensor: "c", Time: epoch})
	}
	w.append(w.nodes[0].ranges[0].span, others)
	w.devices = append(w.devices, denseDevices...)
}

// appendDensely brings most devices up to a time. One falls silent, one stays behind and catches up, and one never does.
func (w *world) appendDensely(now int64) {
	for _, r := range w.nodes[0].ranges {
		var readings []backend.Reading
		for i, device := range denseDevices {
			if !r.span.Contains(device) || (i == 3 || i == 7) && now > epoch+5000*second || i == 12 && w.random.IntN(8) > 0 {
				continue
			}
			time := max(epoch, w.cutoff)
			if all := w.model.readings[sensorID{readingsTable, device, "dense"}]; len(all) > 0 {
				time = max(time, all[len(all)-1].time)
			}
			for time < now {
				time += 4780000 + w.random.Int64N(40)*1000
				readings = append(readings, backend.Reading{Table: readingsTable, Device: device, Sensor: "dense", Time: time, Value: float64(i*100+w.random.IntN(2000)-500) / 1000})
			}
		}
		w.append(r.span, readings)
	}
}

// appendFromFarBehind leaves a reading in its column's log that is older than what the other devices have in memory.
func (w *world) appendFromFarBehind() {
	id := sensorID{readingsTable, denseDevices[7], "dense"}
	if all := w.model.readings[id]; len(all) > 0 {
		next := backend.Reading{Table: id.table, Device: id.device, Sensor: id.sensor, Time: max(all[len(all)-1].time, w.cutoff) + 30*second, Value: 1}
		w.append(keys.Point(id.device), []backend.Reading{next})
	}
}

// verifyCharts compares some of a view with the model, and closes it. It returns how many took totals.
func (w *world) verifyCharts(view *View) (byTotals int64) {
	defer view.Close()
	// A line that has cooled takes totals for shorter windows.
	for range w.random.IntN(2) * 40 {
		view.store.sweep()
	}
	err := view.Batches(func(b scan.Batch) error {
		sensor := slices.Index(b.Sensors(readingsTable), "dense")
		for i := 0; i < 3 && sensor >= 0; i++ {
			window := w.someWindow(sensorID{readingsTable, pick(w.random, denseDevices), "dense"})
			window = scan.Window{From: max(window.From, epoch), To: min(window.To, epoch+30_000*second)}
			need := pick(w.random, []scan.Need{scan.NeedCount, scan.NeedSum | scan.NeedExtremes, scan.NeedSpread | scan.NeedSum | scan.NeedExtremes})
			var buckets scan.Buckets
			if buckets.Width = pick(w.random, []int64{0, 15, 60, 300, 1800, 3600}) * second; buckets.Width > 0 {
				buckets.Start = window.From - (window.From+pick(w.random, []int64{0, 0, 0, 1, 1800 * second}))%buckets.Width
			}
			if err := w.verifyEachDevice(b, sensor, &view.pin, window, need|pick(w.random, []scan.Need{0, scan.NeedEnds})); err != nil {
				return err
			}
			view.totals.members, view.unoffered = view.totals.members[:0], math.MaxInt
			if err := w.verifyChart(b, sensor, &view.pin, scan.ClassRead{Window: window, Buckets: buckets, Need: need}); err != nil {
				return err
			}
			byTotals += min(int64(len(view.totals.members)), 1)
		}
		return nil
	})
	if excused := errors.Is(err, ErrRetired) && view.revoked.Load() || errors.Is(err, ErrTooOld) && view.stamp < w.purged; !excused {
		check(w.t, err)
	}
	return byTotals
}

// verifyChart reads a batch, and the line that it starts.
func (w *world) verifyChart(b scan.Batch, sensor int, at *pin, read scan.ClassRead) error {
	if read.Window.From > read.Window.To {
		return nil
	}
	bucketOf := func(time int64) int64 {
		if read.Buckets.Width == 0 {
			return 0
		}
		return (time - read.Buckets.Start) / read.Buckets.Width
	}
	// Some reads leave out every third device, as a filter does.
	classCount, isFiltered := pick(w.random, []int{1, 1, 2}), w.random.IntN(4) == 0
	got := make([]scan.Summary, int(bucketOf(read.Window.To)+1)*classCount)
	classOf := map[keys.Key]uint8{}
	classify := func(b scan.Batch) scan.Classes {
		classes := classesOf(slices.DeleteFunc(allDevices(b), func(device int32) bool { return isFiltered && device%3 == 1 }), classCount)
		for i, device := range classes.Devices {
			classOf[deviceOf(b, device)] = classes.Of[i]
		}
		return classes
	}
	compare := func() {
		times, values := make([][]int64, len(got)), make([][]float64, len(got))
		for _, device := range slices.Sorted(maps.Keys(classOf)) {
			ownTimes, ownValues := w.model.window(sensorID{readingsTable, device, "dense"}, at, read.Window)
			for i, time := range ownTimes {
				cell := int(bucketOf(time))*classCount + int(classOf[device])
				times[cell], values[cell] = append(times[cell], time), append(values[cell], ownValues[i])
			}
		}
		for cell := range got {
			checkSummary(w.t, got[cell], times[cell], values[cell], read.Need)
		}
	}
	if err := b.(scan.ClassBatch).SummarizeClasses(readingsTable, sensor, classify(b), read.Window, read.Buckets, read.Need, got); err != nil {
		return err
	}
	compare()
	line := b.(scan.LineBatch).ShortLines(6)
	if line == nil {
		line = b.(scan.LineBatch).WholeLine(0)
	}
	if line == nil {
		return nil
	}
	for batches, _ := line.Size(); batches > 0; batches-- {
		read.Classes = line.Reclassify(read.Classes, batches-1, classify(line.Batch(batches-1)))
	}
	names, _ := line.Sensors(readingsTable)
	// Some lines are read until they are hot.
	for left := w.random.IntN(8) / 7 * 40; left >= 0; left-- {
		if done, err := line.Summarize(readingsTable, slices.Index(names, "dense"), read, got); !done || err != nil {
			return err
		}
		if left%20 == 0 {
			compare()
		}
	}
	return nil
}

// verifyEachDevice reads a batch as a top ten does.
func (w *world) verifyEachDevice(b scan.Batch, sensor int, at *pin, window scan.Window, need scan.Need) error {
	devices := allDevices(b)
	got := make([]scan.Summary, len(devices))
	if err := b.Summarize(readingsTable, sensor, devices, window, need, got); err != nil {
		return err
	}
	for i, device := range devices {
		times, values := w.model.window(sensorID{readingsTable, deviceOf(b, device), "dense"}, at, window)
		checkSummary(w.t, got[i], times, values, need)
	}
	return nil
}
