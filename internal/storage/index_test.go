package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/keyspace"
	"shoal/internal/system/cpu"
	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// busyLine is a range with one group, which is read often enough to be indexed.
type busyLine struct {
	*Range
	model *model
	stamp topology.Stamp
	// end is the time up to which the devices have reported.
	end int64
}

func (l *busyLine) report(count int) {
	var readings []backend.Reading
	for device := range int64(10) {
		readings = append(readings, steady(keys.Device("p", "l", fmt.Sprint(device)), l.end+device*second/3, count)...)
	}
	l.stamp, l.end = l.stamp+1, l.end+int64(count)*5*second
	appendReadings(l.Range, l.stamp, readings)
	l.model.append(l.stamp, readings)
}

func (l *busyLine) compare(t *testing.T, stamp topology.Stamp, window scan.Window, need scan.Need) error {
	view := openAt(l.Range, stamp)
	defer view.Close()
	return view.Batches(func(b scan.Batch) error {
		out := make([]scan.Summary, len(b.Devices()))
		if err := b.Summarize(readingsTable, 0, allDevices(b), window, need, out); err != nil {
			return err
		}
		for _, device := range allDevices(b) {
			times, values := l.model.window(sensorID{readingsTable, deviceOf(b, device), "s"}, &view.pin, window)
			checkSummary(t, out[device], times, values, need)
		}
		return errors.Join(
			l.model.checkClasses(t, b, 0, &view.pin, classesOf(allDevices(b), 1), window, 12*second, need),
			l.model.checkClasses(t, b, 0, &view.pin, classesOf(allDevices(b)[1:], 3), window, 400*second, need))
	})
}

func classesOf(devices []int32, count int) scan.Classes {
	classes := scan.Classes{Devices: devices, Count: count}
	for i := range devices {
		classes.Of = append(classes.Of, uint8(i%count))
	}
	return classes
}

// checkClasses compares SummarizeClasses with the model, unless that would take too many buckets.
func (m *model) checkClasses(t testing.TB, b scan.Batch, sensor int, at *pin, classes scan.Classes, window scan.Window, width int64, need scan.Need) error {
	batch, buckets, count := b.(scan.ClassBatch), scan.Buckets{}, 1
	read := window
	if width > 0 {
		extent := batch.Extent(readingsTable, sensor)
		read = scan.Window{From: max(window.From, extent.From), To: min(window.To, extent.To)}
		if read.From > read.To || read.From < 0 || (read.To-read.From)/width > 2000 {
			return nil
		}
		buckets = scan.Buckets{Start: read.From - (read.From+second)%width, Width: width}
		count = int((read.To-buckets.Start)/width) + 1
	}
	got, want := make([]scan.Summary, count*classes.Count), make([][]stampedReading, count*classes.Count)
	if err := batch.SummarizeClasses(readingsTable, sensor, classes, read, buckets, need, got); err != nil {
		return err
	}
	for i, device := range classes.Devices {
		times, values := m.window(sensorID{readingsTable, deviceOf(b, device), b.Sensors(readingsTable)[sensor]}, at, window)
		for k, time := range times {
			cell := int(classes.Of[i])
			if width > 0 {
				cell += int((time-buckets.Start)/width) * classes.Count
			}
			want[cell] = append(want[cell], stampedReading{time: time, value: values[k]})
		}
	}
	for cell, readings := range want {
		// Of readings at the same time, any may count as the first or the last.
		place := func(r stampedReading) int {
			switch s := &got[cell]; {
			case r.time == s.LastTime && r.value == s.Last:
				return 1
			case r.time == s.FirstTime && r.value == s.First:
				return -1
			}
			return 0
		}
		slices.SortFunc(readings, func(a, b stampedReading) int { return cmp.Or(cmp.Compare(a.time, b.time), place(a)-place(b)) })
		var times []int64
		var values []float64
		for _, r := range readings {
			times, values = append(times, r.time), append(values, r.value)
		}
		if len(times) > 1 && times[0] == times[len(times)-1] && slices.Contains(values, got[cell].First) {
			got[cell].First = values[0]
		}
		checkSummary(t, got[cell], times, values, need)
	}
	return nil
}

func TestSlidingWindowsStayExactThroughFoldsAndOldStamps(t *testing.T) {
	tier.Long(t)
	l := &busyLine{Range: newWhole(t, vfs.NewMem()), model: newModel(), end: epoch}
	l.report(500)
	for range 30 {
		l.report(1)
		for _, need := range []scan.Need{scan.NeedCount, scan.NeedSum, scan.NeedLast, ^scan.Need(0)} {
			for i := range int64(24) {
				window := scan.Window{From: l.end - (600+i%2*1500)*second + i*second/7, To: l.end - i%3*4*second}
				check(t, l.compare(t, l.stamp-topology.Stamp(i/22), window, need))
			}
		}
	}
}

func TestFastSensorsStayExactWhileTheirLogGrows(t *testing.T) {
	const period = second / 100
	l := &busyLine{Range: newWhole(t, vfs.NewMem()), model: newModel(), end: epoch}
	report := func(count int64) {
		var readings []backend.Reading
		for i := range 10 * count {
			device := keys.Device("p", "l", fmt.Sprint(i/count))
			readings = append(readings, backend.Reading{Table: readingsTable, Device: device, Sensor: "s", Time: l.end + i%count*period + i/count, Value: float64(i * i % 1009)})
		}
		l.stamp, l.end = l.stamp+1, l.end+count*period
		appendReadings(l.Range, l.stamp, readings)
		l.model.append(l.stamp, readings)
	}
	report(14_000)
	for range 14 {
		report(60)
		for i := range int64(16) {
			window := scan.Window{From: l.end - (1+i%3*7)*second + i, To: l.end - i%2*second}
			check(t, l.compare(t, l.stamp-topology.Stamp(i/14), window, []scan.Need{scan.NeedSum, ^scan.Need(0)}[i/8]))
		}
	}
}

func TestIndexGoesWhenItCoolsOrMemoryIsShort(t *testing.T) {
	l := &busyLine{Range: newWhole(t, vfs.NewMem()), model: newModel(), end: epoch}
	l.report(2000)
	indexes := &l.store.caches.Indexes
	heat := func() {
		for i := range int64(400) {
			check(t, l.compare(t, l.stamp, scan.Window{From: l.end - (1+i/8)*190*second, To: l.end - i/8*second}, scan.NeedSum))
		}
	}
	heat()
	full := indexes.Bytes()
	if full == 0 {
		t.Fatal("nothing was indexed")
	}
	indexes.SetLimit(full / 4)
	indexes.Sweep()
	heat()
	if indexes.Bytes() > full/3 {
		t.Errorf("the index takes %d bytes, with a limit of %d", indexes.Bytes(), full/4)
	}
	for range 100 {
		indexes.Sweep()
	}
	if indexes.Bytes() != 0 {
		t.Errorf("%d bytes outlive their use", indexes.Bytes())
	}
}

func TestALongReadOfHistoryEndsWithItsTask(t *testing.T) {
	l := &busyLine{Range: newWhole(t, vfs.NewMem()), model: newModel(), end: epoch}
	l.report(2000)
	check(t, save(l.Range))
	l.Forget(l.stamp)
	ctx, cancel := context.WithCancel(t.Context())
	task := cpu.New(1, cpu.RealRuntime()).Background(ctx)
	defer task.Pause()
	view := must(l.Open(Read{Span: l.span, Stamp: l.stamp, Task: task}))
	defer view.Close()
	cancel()
	err := view.Batches(func(b scan.Batch) error {
		return b.Summarize(readingsTable, 0, allDevices(b), scan.Window{From: epoch, To: l.end}, scan.NeedSum, make([]scan.Summary, 10))
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestWindowJustWithinMemoryNeedsNoHistory(t *testing.T) {
	l := &busyLine{Range: newWhole(t, vfs.NewMem()), model: newModel(), end: epoch}
	l.report(500)
	empty := newWhole(t, vfs.NewMem())
	l.Range = stage(t, l.Export(), empty.store, 1, keyspace.Everything).Install(nil, []statemachine.Range{empty}, ignore).(*Range)
	window := scan.Window{From: epoch, To: math.MaxInt64}
	for errors.Is(l.compare(t, l.stamp, window, scan.NeedSum), scan.ErrHistoryMissing) {
		window.From += second
	}
	for range 10 {
		check(t, l.compare(t, l.stamp, window, scan.NeedSum))
	}
}

func TestWindowsAllOverHistoryStayExactWhileTheIndexFills(t *testing.T) {
	l := &busyLine{Range: newWhole(t, vfs.NewMem()), model: newModel(), end: epoch}
	l.report(1500)
	check(t, save(l.Range))
	random, needs := rand.New(rand.NewPCG(1, 2)), []scan.Need{scan.NeedSum, scan.NeedExtremes, scan.NeedLast, ^scan.Need(0)}
	for i := range 1200 {
		if i%100 == 0 {
			l.report(3)
		}
		to := l.end - random.Int64N(2)*random.Int64N(3600*second)
		window := scan.Window{From: to - random.Int64N(second<<random.IntN(14)), To: to}
		if i%300 > 200 {
			// A crowd of windows starts within the same two seconds.
			window = scan.Window{From: epoch + 6500*second + random.Int64N(2*second), To: l.end}
		}
		check(t, l.compare(t, l.stamp-topology.Stamp(random.IntN(10)/9), window, needs[random.IntN(1+i/300)]))
	}
}

func TestReadersThatWarmHistoryTogetherStayExact(t *testing.T) {
	l := &busyLine{Range: newWhole(t, vfs.NewMem()), model: newModel(), end: epoch}
	l.report(1500)
	check(t, save(l.Range))
	var readers sync.WaitGroup
	for seed := range uint64(4) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 2))
			for range 60 {
				to := l.end - random.Int64N(7000*second)
				if err := l.compare(t, l.stamp, scan.Window{From: to - random.Int64N(3600*second), To: to}, ^scan.Need(0)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	readers.Wait()
	if l.store.caches.Blocks.Bytes() == 0 || l.store.caches.Indexes.Bytes() == 0 {
		t.Error("the readers did not fill both caches")
	}
}

func TestChartsOfBurstsFarApartStayExact(t *testing.T) {
	l := &busyLine{Range: newWhole(t, vfs.NewMem()), model: newModel(), stamp: 1}
	var readings []backend.Reading
	for i := range int64(10_000) {
		device := keys.Device("p", "l", fmt.Sprint(i/1000))
		readings = append(readings, backend.Reading{Table: readingsTable, Device: device, Sensor: "s", Time: epoch + i/1000*700*second + i%1000*second/50, Value: float64(i * i % 1009)})
	}
	appendReadings(l.Range, l.stamp, readings)
	l.model.append(l.stamp, readings)
	random := rand.New(rand.NewPCG(1, 2))
	for range 60 {
		from := epoch + random.Int64N(4000*second)
		check(t, l.compare(t, l.stamp, scan.Window{From: from, To: from + random.Int64N(7000*second)}, ^scan.Need(0)))
	}
}
