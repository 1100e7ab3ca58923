package storage

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// TestRandomHistoriesWithCorrections adds deletions and backfills that were worked out at older
// stamps, writes that resume after a deletion, repeats of all those, purges and expiry.
func TestRandomHistoriesWithCorrections(t *testing.T) {
	runHistories(t, (*world).correctSome)
}

// TestRandomHistoriesWithLayersThatAreFlattened also has deletions that were worked out before a flattening arrive after it.
func TestRandomHistoriesWithLayersThatAreFlattened(t *testing.T) {
	t.Run("corrected", func(t *testing.T) { runFlattening(t, (*world).correctSome) })
	t.Run("deleted whole", func(t *testing.T) { runFlattening(t, (*world).deleteSomeWhole) })
	// Only tombstones that are this old are joined, by each replica as far as it has forgotten.
	t.Run("far apart", func(t *testing.T) {
		runFlattening(t, func(w *world) {
			if w.correctSome(); w.random.IntN(8) == 0 {
				w.stamp += command.DeletionMemory / 2
			}
		})
	})
}

func runFlattening(t *testing.T, correct func(*world)) {
	var flattened atomic.Int64
	t.Cleanup(func() {
		if t.Log(flattened.Load(), "flattenings"); flattened.Load() == 0 {
			t.Error("nothing was flattened")
		}
	})
	runHistories(t, func(w *world) {
		correct(w)
		if len(w.model.readings) == 0 || w.random.IntN(4) > 0 {
			return
		}
		id, n := w.someSensor(), pick(w.random, w.nodes)
		r, before := n.ranges[n.find(id.device)], w.sealing.done[command.Flatten]
		if w.random.IntN(2) == 0 {
			w.tend(r)
		}
		w.stamp++
		view := must(r.Open(Read{Span: r.span, Stamp: w.stamp, Known: maps.Clone(w.known)}))
		early := tombstonesOf(r, id, w.stamp, w.cutoff, w.unexpired())
		w.flatten(r, w.stamp-topology.Stamp(w.random.IntN(2)), folderOutput{w.sealing.folder, w.stamp + 40})
		check(t, await(func(done func(error)) { r.Save(w.state(), done) }))
		w.verify(view)
		flattened.Add(int64(w.sealing.done[command.Flatten] - before))
		was, now := early.Sensors[0].Tombstones, tombstonesOf(r, id, w.stamp, w.cutoff, w.unexpired()).Sensors[0].Tombstones
		same := func(a, b scan.Tombstone) bool { return a.Layer == b.Layer && a.To == b.To }
		if !slices.EqualFunc(was, now, same) && w.correct(id, early.Encode(nil)).Status != command.Conflicted {
			t.Errorf("%v took the tombstones %v in place of %v", id, was, now)
		}
	})
}

func (w *world) correctSome() {
	w.step()
	if len(w.model.readings) == 0 {
		return
	}
	id := w.someSensor()
	switch roll := w.random.IntN(100); {
	case roll < 30:
		w.deleteSome(id)
	case roll < 60:
		w.backfillSome(id)
	case roll < 80:
		w.resume(id)
	case roll < 90 && len(w.corrections) > 0:
		again := pick(w.random, w.corrections)
		again.stamp = w.stamp + 1
		w.propose(again)
	case roll < 97:
		w.purged = max(w.purged, w.stamp-min(w.stamp, topology.Stamp(w.random.IntN(30))))
		for _, r := range pick(w.random, w.nodes).ranges {
			check(w.t, purgeAsBefore(r, w.purged))
		}
	default:
		w.expire()
	}
	n := pick(w.random, w.nodes)
	r := n.ranges[n.find(id.device)]
	w.verify(must(r.Open(Read{Span: keys.Point(id.device), Stamp: w.recentStamp(r), Known: maps.Clone(w.known)})))
}

// TestRandomHistoriesWithSensorsThatAreDeletedWhole has sensors leave memory and come back, on replicas
// that purge, crash and take snapshots at moments of their own.
func TestRandomHistoriesWithSensorsThatAreDeletedWhole(t *testing.T) {
	runHistories(t, (*world).deleteSomeWhole)
}

func (w *world) deleteSomeWhole() {
	w.step()
	if len(w.model.readings) == 0 {
		return
	}
	id, n := w.someSensor(), pick(w.random, w.nodes)
	r := n.ranges[n.find(id.device)]
	switch roll := w.random.IntN(100); {
	case roll < 12:
		w.deleteWhole(r, id)
	case roll < 20:
		w.deleteSome(id)
	case roll < 35:
		w.backfillSome(id)
	case roll < 55:
		w.comeBack(id)
	case roll < 65 && len(w.corrections) > 0:
		again := pick(w.random, w.corrections)
		again.stamp = w.stamp + 1
		w.propose(again)
	case roll < 90:
		w.purged = w.stamp
		check(w.t, r.EraseSensors(w.t.Context(), w.purged, func(encoded []byte) error {
			w.correct(id, encoded)
			return nil
		}))
	default:
		w.purged = w.stamp
		check(w.t, purgeAsBefore(r, w.purged))
	}
	w.stamp++
	w.verify(must(r.Open(Read{Span: keys.Point(id.device), Stamp: w.recentStamp(r), Known: maps.Clone(w.known)})))
}

func (w *world) deleteWhole(r *Range, id sensorID) {
	w.stamp++
	w.correct(id, tombstonesOf(r, id, w.stamp, w.cutoff, scan.Window{From: corrections.Earliest, To: math.MaxInt64 - 1}).Encode(nil))
	for i := range w.model.readings[id] {
		reading := &w.model.readings[id][i]
		reading.deleted = cmp.Or(reading.deleted, w.stamp+1)
	}
}

// comeBack gives a sensor with no reading left some more, among the times of its old ones.
func (w *world) comeBack(id sensorID) {
	w.stamp++
	if times, _ := w.model.window(id, &pin{stamp: w.stamp}, allTime); len(times) > 0 {
		w.resume(id)
		return
	}
	readings := steady(id.device, pick(w.random, w.model.readings[id]).time, 1<<w.random.IntN(11))
	for i := range readings {
		readings[i].Sensor = id.sensor
	}
	if skipped := w.correct(id, command.EncodeWrite(nil, command.Terms{Since: w.stamp}, readings)).Skipped; len(skipped) > 0 {
		w.t.Fatalf("%v has no reading, and skipped %v", id, skipped)
	}
	w.insert(id, readings)
}

// someSensor prefers a few sensors, and those with many readings, so that corrections pile up.
func (w *world) someSensor() sensorID {
	ids := slices.SortedFunc(maps.Keys(w.model.readings), func(a, b sensorID) int {
		return cmp.Or(len(w.model.readings[b])-len(w.model.readings[a]), cmp.Compare(a.device, b.device), cmp.Compare(a.sensor, b.sensor))
	})
	return pick(w.random, ids[:min(len(ids), 1<<w.random.IntN(6))])
}

func (w *world) recentStamp(r *Range) topology.Stamp {
	return max(r.oldest, w.purged, w.stamp-min(w.stamp, topology.Stamp(w.random.IntN(2)*w.random.IntN(10))))
}

func (w *world) correct(id sensorID, encoded []byte) command.Result {
	e := entry{stamp: w.stamp + 1, key: id.device, command: encoded}
	w.corrections = append(w.corrections, e)
	return w.propose(e)
}

// tombstonesOf has a range work out a sensor's tombstones at a stamp.
func tombstonesOf(r *Range, id sensorID, stamp topology.Stamp, cutoff int64, windows ...scan.Window) *command.Deletion {
	found := command.SensorTombstones{Device: id.device, Sensor: id.sensor}
	view := must(r.Open(Read{Span: keys.Point(id.device), Stamp: stamp}))
	defer view.Close()
	must(0, view.Batches(func(b scan.Batch) (err error) {
		if sensor, exists := slices.BinarySearch(b.Sensors(id.table), id.sensor); exists {
			found.Tombstones, err = b.Tombstones(id.table, sensor, 0, windows, cutoff)
		}
		return err
	}))
	return &command.Deletion{Table: id.table, Sensors: []command.SensorTombstones{found}}
}

func (w *world) deleteSome(id sensorID) {
	n := pick(w.random, w.nodes)
	r := n.ranges[n.find(id.device)]
	at := &pin{stamp: w.recentStamp(r)}
	times, _ := w.model.window(id, at, w.unexpired())
	var windows []scan.Window
	most, longest := 5, 12
	if w.stamp%3 == 0 {
		most, longest = 60, 3
	}
	for first := w.random.IntN(len(times) + 1); first < len(times) && len(windows) < most; {
		last := min(first+w.random.IntN(1<<w.random.IntN(longest)), len(times)-1)
		windows, first = append(windows, scan.Window{From: times[first], To: times[last]}), last+1+w.random.IntN(1<<w.random.IntN(longest))
	}
	if len(windows) == 0 {
		return
	}
	w.correct(id, tombstonesOf(r, id, at.stamp, w.cutoff, windows...).Encode(nil))
	for i := range w.model.readings[id] {
		reading := &w.model.readings[id][i]
		doomed := slices.ContainsFunc(windows, func(window scan.Window) bool { return window.From <= reading.time && reading.time <= window.To })
		if doomed && reading.stamp <= at.stamp && reading.deleted == 0 {
			reading.deleted = w.stamp + 1
		}
	}
}

// insert adds readings to the model at their times, which must be vacant.
func (w *world) insert(id sensorID, readings []backend.Reading) {
	all := w.model.readings[id]
	for _, r := range readings {
		if slices.ContainsFunc(all, func(other stampedReading) bool { return other.time == r.Time && other.deleted == 0 }) {
			w.t.Fatalf("%v took a second reading at %d", id, r.Time)
		}
		position, _ := slices.BinarySearchFunc(all, r.Time, func(other stampedReading, time int64) int { return cmp.Compare(other.time, time) })
		all = slices.Insert(all, position, stampedReading{time: r.Time, value: r.Value, stamp: w.stamp + 1})
	}
	w.model.readings[id] = all
}

func (w *world) backfillSome(id sensorID) {
	w.stamp++
	checked := w.stamp - min(w.stamp-1, topology.Stamp(w.random.IntN(2)*w.random.IntN(10)))
	times, _ := w.model.window(id, &pin{stamp: checked}, w.unexpired())
	if len(times) == 0 {
		return
	}
	var late []backend.Reading
	// Some times are those of deleted readings.
	time, step := pick(w.random, w.model.readings[id]).time-int64(w.random.IntN(2))*1000*second, int64(1)<<w.random.IntN(26)
	for left := 1 << w.random.IntN(11); left > 0 && time < times[len(times)-1]; left, time = left-1, time+step {
		if _, taken := slices.BinarySearch(times, time); !taken && time >= w.cutoff {
			late = append(late, backend.Reading{Table: id.table, Device: id.device, Sensor: id.sensor, Time: time, Value: float64(w.random.IntN(100))})
		}
	}
	if len(late) == 0 {
		return
	}
	switch skipped := len(w.correct(id, command.EncodeBackfill(nil, command.Terms{Since: checked, Checked: checked}, late, nil)).Skipped); {
	case skipped == 0:
		w.insert(id, late)
	case skipped < len(late) || checked == w.stamp:
		w.t.Fatalf("a backfill that was checked %d stamps ago skipped %d of %d readings", w.stamp-checked, skipped, len(late))
	}
}

// resume writes a reading at the time of the newest that is left, and some after it.
func (w *world) resume(id sensorID) {
	w.stamp++
	times, _ := w.model.window(id, &pin{stamp: w.stamp}, w.unexpired())
	if len(times) == 0 {
		return
	}
	var readings []backend.Reading
	for time, left := times[len(times)-1], 2+w.random.IntN(20); left > 0; time, left = time+1<<w.random.IntN(30), left-1 {
		readings = append(readings, backend.Reading{Table: id.table, Device: id.device, Sensor: id.sensor, Time: time, Value: float64(left)})
	}
	if skipped := w.correct(id, command.EncodeWrite(nil, command.Terms{Since: w.stamp}, readings)).Skipped; !slices.Equal(skipped, []int{0}) {
		w.t.Fatalf("of the readings from %v's newest on, %v were skipped", id, skipped)
	}
	w.insert(id, readings[1:])
}
