package fleet

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"shoal/internal/tools/bench/workload"
)

const origin = 1_767_607_200 * Second

func newFleet(t testing.TB, name string, scale float64) *Fleet {
	t.Helper()
	w, err := workload.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	f := New(w.Scaled(scale), 7, "", origin)
	f.Begin(origin+600*Second, origin+900*Second)
	return f
}

func within(got, want, share float64) bool { return math.Abs(got-want) <= share*want }

func TestVeltraHasItsStatedSize(t *testing.T) {
	f := newFleet(t, "veltra", 1)
	var rate, orders, open float64
	for i := range f.Gateways {
		rate += f.ReadingsPerSecond(&f.Gateways[i])
	}
	for device := range f.Devices() {
		total, opened := f.FirstOrders(device)
		orders, open = orders+float64(total), open+float64(opened)
	}
	if f.Devices()*len(f.Sensors) != 2_400_000 || len(f.Gateways) != 1920 || !within(rate, 500_000, 1e-6) ||
		!within(orders, 960_000, 0.01) || !within(open, 96_000, 0.02) {
		t.Errorf("%d devices, %d gateways, %v readings/s, %v orders, %v open", f.Devices(), len(f.Gateways), rate, orders, open)
	}
}

// Count, Readings and Newest use arithmetic on slots; a filter over the whole series does not.
func TestWindowsAgreeWithTheWholeSeries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, name := range []string{"veltra", "mixed-hot"} {
		f := newFleet(t, name, 0.01)
		for _, device := range f.HotSpotAt(origin + 700*Second).Devices[:20] {
			series := f.Series(f.LineOf(device), device, device%len(f.Sensors))
			all := slices.Collect(series.Readings(0, origin+1000*Second))
			if !slices.IsSortedFunc(all, func(a, b Reading) int { return int(a.Time - b.Time) }) || all[0].Time <= origin {
				t.Fatalf("%s: device %d has readings out of order", name, device)
			}
			for range 200 {
				after, until := all[random.IntN(len(all))].Time-Time(random.IntN(2)), all[random.IntN(len(all))].Time+Time(random.IntN(3)-1)
				want := slices.DeleteFunc(slices.Clone(all), func(r Reading) bool { return r.Time <= after || r.Time > until })
				width := Time(1+random.IntN(40_000)) * Millisecond
				first := after - Time(random.Int64N(int64(2*width)))
				counts, wantCounts := make([]int64, max(until-first, 0)/width+1), make([]int64, max(until-first, 0)/width+1)
				for _, r := range want {
					wantCounts[(r.Time-first)/width]++
				}
				series.CountBuckets(after, until, first, width, counts)
				if !slices.Equal(counts, wantCounts) {
					t.Fatalf("%s: device %d in (%d, %d] has buckets %v; want %v", name, device, after, until, counts, wantCounts)
				}
				got := slices.Collect(series.Readings(after, until))
				if !slices.Equal(got, want) || series.Count(after, until) != int64(len(want)) ||
					len(want) > 0 && series.Newest(until) != want[len(want)-1].Time {
					t.Fatalf("%s: device %d in (%d, %d]: %d readings, counted %d; want %d", name, device, after, until, len(got), series.Count(after, until), len(want))
				}
			}
		}
	}
}

func TestHotDevicesWriteFaster(t *testing.T) {
	f := newFleet(t, "mixed-hot", 0.1)
	spot := f.HotSpotAt(origin + 600*Second)
	series := f.Series(f.LineOf(spot.Devices[0]), spot.Devices[0], 0)
	before, during := series.Count(spot.From-48*Second, spot.From), series.Count(spot.From, spot.From+48*Second)
	if !within(float64(before), 10, 0.1) || !within(float64(during), 200, 0.01) {
		t.Errorf("%d readings in the 48 s before and %d while hot; want 10 and 200", before, during)
	}
}

func TestHotSpotRisesAndJumps(t *testing.T) {
	f, random := newFleet(t, "veltra", 0.2), rand.New(rand.NewPCG(1, 1))
	var lines []*Line
	for _, step := range []struct {
		second Time
		share  float64
	}{{605, 0.4}, {659, 0.8}, {660, 0.8}} {
		at := origin + step.second*Second
		spot, hits := f.HotSpotAt(at), 0.0
		for range 20_000 {
			if device := f.Focus(random, at); device >= spot.Line.First && device < spot.Line.End {
				hits++
			}
		}
		if len(spot.Devices) != 1000 || !within(hits/20_000, step.share, 0.05) {
			t.Errorf("at %d s, %d devices draw %v; want 1000 and %v", step.second, len(spot.Devices), hits/20_000, step.share)
		}
		lines = append(lines, spot.Line)
	}
	if lines[0] != lines[1] || lines[1] == lines[2] {
		t.Error("the hot spot did not jump after exactly 60 s")
	}
}

func TestHotSpotsTakeTurnsEvenOnOneLine(t *testing.T) {
	w, err := workload.Load("veltra")
	if err != nil {
		t.Fatal(err)
	}
	w.Fleet.Plants, w.Fleet.LinesPerPlant, w.HotSpot.Places = 1, 1, 2
	f := New(w, 7, "", origin)
	f.Begin(origin, origin+300*Second)
	devices := func(minute Time) []int { return f.HotSpotAt(origin + minute*60*Second).Devices }
	if slices.Equal(devices(0), devices(1)) || !slices.Equal(devices(0), devices(4)) || !slices.Equal(devices(1), devices(3)) {
		t.Error("two hot spots do not alternate")
	}
}

func TestAJumpMayTakeTime(t *testing.T) {
	f, random := newFleet(t, "veltra", 0.2), rand.New(rand.NewPCG(1, 1))
	f.Workload.HotSpot.JumpTakes = 4 * time.Second
	at, hits := origin+661*Second, map[*Line]float64{}
	for range 20_000 {
		hits[f.LineOf(f.Focus(random, at))] += 1.0 / 20_000
	}
	if old, next := hits[f.HotSpotAt(at-2*Second).Line], hits[f.HotSpotAt(at).Line]; old < 0.58 || old > 0.67 || !within(next, 0.2, 0.05) {
		t.Errorf("a quarter of the way through a jump, the old spot draws %v and the new one %v", old, next)
	}
}
