package storage

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/cluster"
	"shoal/internal/keys"
	"shoal/internal/machine"
	"shoal/internal/scan"
	"shoal/internal/topology"
)

// busyLine is a range with one group, which is read often enough to get digests.
type busyLine struct {
	*Range
	model *model
	stamp topology.Stamp
	// end is the time up to which the devices have reported.
	end int64
}

func (l *busyLine) report(count int) {
	var readings []cluster.Reading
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
		return nil
	})
}

func TestSlidingWindowsStayExactThroughFoldsAndOldStamps(t *testing.T) {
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

func TestWindowJustWithinMemoryNeedsNoHistory(t *testing.T) {
	l := &busyLine{Range: newWhole(t, vfs.NewMem()), model: newModel(), end: epoch}
	l.report(500)
	empty := newWhole(t, vfs.NewMem())
	l.Range = stage(t, l.Export(), empty.store, 1, everything).Install(nil, []machine.Range{empty}, ignore).(*Range)
	window := scan.Window{From: epoch, To: math.MaxInt64}
	for errors.Is(l.compare(t, l.stamp, window, scan.NeedSum), scan.ErrHistoryMissing) {
		window.From += second
	}
	for range 10 {
		check(t, l.compare(t, l.stamp, window, scan.NeedSum))
	}
}
