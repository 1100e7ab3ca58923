package storage

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/tally"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// unevenLine has some groups of devices, which report at their own rates, fall silent and catch up.
type unevenLine struct {
	*Range
	random *rand.Rand
	stamp  topology.Stamp
	now    int64
	// next holds the time of each device's next reading. No two devices share a time.
	next []int64
	// odd is a device that is in the next class, if it is not 0.
	odd int
}

func (l *unevenLine) report(while int64, silent func(device int) bool) {
	var readings []backend.Reading
	l.stamp, l.now = l.stamp+1, l.now+while
	for device := range l.next {
		for next := &l.next[device]; *next < l.now && !silent(device); *next += (1 + l.random.Int64N(int64(3+device%7*4))) * second {
			readings = append(readings, backend.Reading{
				Table: readingsTable, Device: keys.Device("p", "l", fmt.Sprint(1000+device)), Sensor: "s", Time: *next + int64(device), Value: float64(l.random.IntN(1000)) / 8,
			})
		}
	}
	if len(readings) > 0 {
		appendReadings(l.Range, l.stamp, readings)
	}
}

// compare reads the line as a whole, and its single readings batch by batch.
func (l *unevenLine) compare(t *testing.T, stamp topology.Stamp, classCount int, read scan.ClassRead) {
	view := openAt(l.Range, stamp)
	defer view.Close()
	count := classCount
	if read.Buckets.Width > 0 {
		count *= int((read.Window.To-read.Buckets.Start)/read.Buckets.Width) + 1
	}
	var cells tally.Table
	cells.Reset(count, ^scan.Need(0))
	got, want, present := make([]scan.Summary, count), make([]scan.Summary, count), make([]int64, classCount)
	classesOf := func(b scan.Batch) scan.Classes {
		classes := classesOf(allDevices(b)[classCount-1:], classCount)
		if i := slices.Index(b.Devices()[classCount-1:], fmt.Sprint(1000+l.odd)); i >= 0 && l.odd > 0 {
			classes.Of[i] = (classes.Of[i] + 1) % uint8(classCount)
		}
		return classes
	}
	check(t, view.Batches(func(b scan.Batch) error {
		if line := b.(scan.LineBatch).WholeLine(0); line != nil {
			key := scan.DerivedKey{Plan: classCount}
			kept, _ := line.Derived(key).(keptClasses)
			for batches, _ := line.Size(); batches > 0; batches-- {
				kept.LineClasses = line.Reclassify(kept.LineClasses, batches-1, classesOf(line.Batch(batches-1)))
			}
			line.KeepDerived(key, kept, 0)
			read.Classes = kept.LineClasses
			for range 1 + l.random.IntN(8) {
				if done, err := line.Summarize(readingsTable, 0, read, got); !done {
					t.Fatalf("the line declined: %v", err)
				}
			}
		}
		classes := classesOf(b)
		for i, device := range classes.Devices {
			found := int64(0)
			check(t, b.Readings(readingsTable, 0, device, read.Window, false, func(times []int64, values []float64) bool {
				for k, time := range times {
					cell := int64(classes.Of[i])
					if read.Buckets.Width > 0 {
						cell += (time - read.Buckets.Start) / read.Buckets.Width * int64(classCount)
					}
					cells.AddReadings([]int32{int32(cell)}, times[k:], values[k:])
				}
				found = 1
				return true
			}))
			present[classes.Of[i]] += found
		}
		return nil
	}))
	cells.Summaries(want)
	for i := range want {
		if a, b := got[i], want[i]; a.Count != b.Count || a.Count > 0 && (math.Abs(a.Sum-b.Sum) > 1e-6 || read.Need != scan.NeedSum &&
			fmt.Sprint(a.Min, a.Max, a.FirstTime, a.First, a.LastTime, a.Last, float32(a.Spread-b.Spread+1e3)) != fmt.Sprint(b.Min, b.Max, b.FirstTime, b.First, b.LastTime, b.Last, float32(1e3))) {
			t.Fatalf("cell %d of %+v at stamp %d is %+v, want %+v", i, read, stamp, a, b)
		}
	}
	if read.Present != nil && fmt.Sprint(read.Present) != fmt.Sprint(present) {
		t.Fatalf("%+v at stamp %d: want %v devices", read, stamp, present)
	}
}

type keptClasses struct{ scan.LineClasses }

func (keptClasses) Prefetch() {}

func TestALineStaysExactThroughFoldsBacklogsAndOldStamps(t *testing.T) {
	t.Parallel()
	l := &unevenLine{Range: newWhole(t, vfs.NewMem()), random: rand.New(rand.NewPCG(1, 2)), now: epoch, next: slices.Repeat([]int64{epoch}, 300)}
	r, mostBytes := l.random, int64(0)
	l.report(1500*second, func(device int) bool { return device >= 290 })
	for round := range 60 {
		l.report(r.Int64N(20*second), func(device int) bool { return device >= 290 && round < 40 || device%9 == 0 && round%20 < 15 })
		if round == 25 {
			// One device's clock runs far ahead.
			l.stamp, l.next[7] = l.stamp+1, epoch+1e6*second
			appendReadings(l.Range, l.stamp, steady(keys.Device("p", "l", "1007"), l.now+4000*second, 3))
		}
		l.store.sweep()
		for range 24 {
			read := scan.ClassRead{Need: []scan.Need{scan.NeedSum, ^scan.Need(0)}[r.IntN(2)]}
			read.Window.From = l.now - r.Int64N([]int64{20, 800, 800, 1400}[r.IntN(4)]*second)
			read.Window.To = []int64{l.now, l.now + 5000*second, read.Window.From + r.Int64N(600*second), read.Window.From + r.Int64N(second)}[r.IntN(4)]
			classCount := []int{1, 5}[r.IntN(2)]
			if width := []int64{0, 0, 12 * second, 100*second + r.Int64N(2)}[r.IntN(4)]; width > 0 {
				read.Buckets = scan.Buckets{Start: read.Window.From - (read.Window.From+second)%width, Width: width}
			} else if r.IntN(2) == 0 {
				read.Present = make([]int64, classCount)
			}
			l.compare(t, l.stamp-topology.Stamp(min(r.IntN(12)/10, round)), classCount, read)
		}
		all := &l.store.caches.Indexes
		before := all.LineRoom()
		all.SetLineBytes(0)
		mostBytes = max(mostBytes, all.LineRoom()-before)
	}
	if mostBytes < 256<<10 {
		t.Errorf("the line took %d bytes at most, so it had no timeline", mostBytes)
	}
	// A page lasts 64 sweeps, and only every eighth looks at it. The store's own timer sweeps too, so any may be the eighth.
	for range 64 + 8 {
		l.store.sweep()
	}
	if bytes := l.store.caches.Indexes.Bytes(); bytes != 0 {
		t.Errorf("an idle line still takes %d bytes", bytes)
	}
}

func TestSlidingWindowsOfALongLineStayExactWhileItsClassesChange(t *testing.T) {
	t.Parallel()
	// On the real clock, the store's own sweeps drop the fronts whenever a comparison takes two seconds.
	synctest.Test(t, testSlidingWindows)
}

func testSlidingWindows(t *testing.T) {
	const devices = 2300
	l := &unevenLine{Range: newWhole(t, vfs.NewMem()), random: rand.New(rand.NewPCG(3, 4)), now: epoch, next: slices.Repeat([]int64{epoch}, devices)}
	r := l.random
	for device := range l.next {
		l.next[device] += r.Int64N(100) * second / 100
	}
	l.report(300*second, func(int) bool { return false })
	for round := range 120 {
		// Some devices are silent for longer than the window, and then send what they have missed.
		l.report([]int64{second / 10, second / 2, 9 * second}[r.IntN(5)/2], func(device int) bool { return device%50 == 0 && round%100 < 90 })
		if round%3 == 0 {
			l.odd = r.IntN(devices)
		}
		read := scan.ClassRead{Need: []scan.Need{scan.NeedSum, ^scan.Need(0)}[r.IntN(4)/3], Window: scan.Window{From: l.now - 40*second, To: l.now + second}}
		if r.IntN(4) == 0 {
			read.Window.To = l.now - r.Int64N(second/5)
		}
		if r.IntN(2) == 0 {
			read.Present = make([]int64, 5)
		}
		l.compare(t, l.stamp, 5, read)
		l.compare(t, l.stamp, 5, read)
		if r.IntN(4) == 0 && round > 0 {
			l.compare(t, l.stamp-1, 5, read)
		}
	}
	l.store.sweep()
	all := &l.store.caches.Indexes
	before := all.LineRoom()
	all.SetLineBytes(0)
	if bytes := all.LineRoom() - before; bytes < 8<<10 {
		t.Errorf("the line took %d bytes, so it had no fronts", bytes)
	}
}

func TestALineLeavesCorrectionsThatAreNotCachedToItsBatches(t *testing.T) {
	r := newWhole(t, vfs.NewMem())
	device := keys.Device("p", "l", "d")
	readings := steady(device, epoch, 10)
	appendReadings(r, 1, readings)
	r.Apply(2, tombstonesOf(r, sensorID{readingsTable, device, readings[0].Sensor}, 1, math.MinInt64, scan.Window{From: epoch, To: epoch}).Encode(nil))
	view := openAt(r, 2)
	defer view.Close()
	for _, room := range []int64{1 << 20, 0} {
		r.store.corrections.SetLimit(room)
		var got [1]scan.Summary
		done := false
		check(t, view.Batches(func(b scan.Batch) (err error) {
			line := b.(scan.LineBatch).WholeLine(0)
			read := scan.ClassRead{Window: scan.Window{From: epoch, To: readings[9].Time}, Need: scan.NeedSum}
			read.Classes = line.Reclassify(nil, 0, classesOf(allDevices(b), 1))
			done, err = line.Summarize(readingsTable, 0, read, got[:])
			return err
		}))
		if done != (room > 0) || done && got[0].Count != 9 {
			t.Errorf("with room for %d bytes, the line counted %d readings, and was read whole: %v", room, got[0].Count, done)
		}
	}
}
