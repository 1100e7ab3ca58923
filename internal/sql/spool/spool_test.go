package spool

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

func never() error { return nil }

func randomReading(random *rand.Rand, devices, line int) backend.Reading {
	r := backend.Reading{
		Device: keys.Device("p", "l", fmt.Sprint(random.IntN(devices))), Sensor: strings.Repeat("s", random.IntN(3)), Table: 1, Line: int32(line),
		Time: []int64{math.MinInt64, math.MaxInt64, 0, random.Int64()}[random.IntN(4)], Value: float64(random.IntN(3)) / 3,
	}
	switch random.IntN(8) {
	case 0:
		r.Table, r.Detail = 2, &backend.Detail{Text: strings.Repeat("x", random.IntN(2)*RunBytes), IsText: true}
	case 1:
		backend.Reject(&r, backend.RejectedInexact, backend.IntegerTooLong)
	}
	return r
}

func TestReadingsComeBackByDeviceAndInOrder(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, err := Disk{FS: vfs.Default, Dir: t.TempDir()}.Open()
		var want, got []backend.Reading
		for batches, devices := random.IntN(8), 1<<random.IntN(10); err == nil && batches > 0; batches-- {
			first := len(want)
			for range random.IntN(2) * random.IntN(3000) {
				want = append(want, randomReading(random, devices, len(want)))
			}
			err = s.Add(want[first:], never)
		}
		if err != nil {
			t.Fatal(err)
		}
		for segments, err := range s.Devices() {
			first, count := len(got), 0
			for _, segment := range segments {
				if count += segment.Readings; err == nil {
					got, err = segment.AppendTo(got)
				}
			}
			if err != nil || len(got) != first+count || first > 0 && got[first-1].Device == got[first].Device {
				t.Fatalf("seed %d: a device's %d readings came as %d, or in two parts: %v", seed, count, len(got)-first, err)
			}
		}
		s.Close()
		slices.SortStableFunc(want, func(a, b backend.Reading) int { return cmp.Compare(a.Device, b.Device) })
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: %d readings came back, and not the %d that were added", seed, len(got), len(want))
		}
	}
}

func TestASpoolLeavesNoFileAndSparesAFullDisk(t *testing.T) {
	disk := Disk{FS: vfs.Default, Dir: t.TempDir(), Full: func() bool { return true }}
	s, err := disk.Open()
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if err := s.Add(make([]backend.Reading, 1), never); !sqlstate.Is(err, pgerrcode.DiskFull) {
		t.Errorf("adding to a full disk gave %v", err)
	}
	if names, err := disk.FS.List(disk.Dir); err != nil || len(names) > 0 {
		t.Errorf("the folder holds %v: %v", names, err)
	}
}
