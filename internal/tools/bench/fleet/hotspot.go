package fleet

import (
	"math"
	"math/rand/v2"
	"sort"
)

// interval is the time from from up to but not including to.
type interval struct{ from, to Time }

// hotSpots is the plan of where queries go.
type hotSpots struct {
	start Time
	spots []HotSpot
	// heat lists when each device is hot. It is kept only if hot devices write faster.
	heat map[int][]interval

	lineByRank []int
	lineRanks  zipf
}

// HotSpot is the devices that are hot from one jump to the next.
type HotSpot struct {
	From Time
	// Line holds all of them, or is nil if they are scattered.
	Line *Line
	// Devices starts with the most popular.
	Devices []int
	ranks   zipf
}

// Begin plans the hot spots from start to end. It changes no reading before start.
func (f *Fleet) Begin(start, end Time) {
	spec := f.Workload.HotSpot
	f.start = start
	f.lineByRank = rand.New(rand.NewPCG(f.seed, streamPopularity)).Perm(len(f.Lines))
	f.lineRanks = newZipf(len(f.Lines), f.Workload.Dashboards.LineZipf)
	f.heat = map[int][]interval{}

	random := rand.New(rand.NewPCG(f.seed, streamHotSpots))
	var previous *Line
	for from := start; from < end; from += Length(spec.JumpEvery) {
		spot := f.drawHotSpot(random, previous)
		if spec.Places > 0 && len(f.spots) >= spec.Places {
			spot = f.spots[len(f.spots)-spec.Places]
		}
		spot.From, spot.ranks = from, newZipf(len(spot.Devices), spec.Zipf)
		f.spots, previous = append(f.spots, spot), spot.Line
		if spec.WriteFactor > 1 {
			for _, device := range spot.Devices {
				f.heat[device] = append(f.heat[device], interval{from, from + Length(spec.JumpEvery)})
			}
		}
	}
}

func (f *Fleet) drawHotSpot(random *rand.Rand, previous *Line) HotSpot {
	spec := f.Workload.HotSpot
	if spec.Scattered {
		chosen := map[int]bool{}
		var devices []int
		for len(devices) < min(spec.Devices, f.Devices()) {
			if device := random.IntN(f.Devices()); !chosen[device] {
				chosen[device], devices = true, append(devices, device)
			}
		}
		return HotSpot{Devices: devices}
	}
	line := previous
	for line == nil || line == previous && len(f.Lines) > 1 {
		line = f.LineOf(random.IntN(f.Devices()))
	}
	devices := random.Perm(min(spec.Devices, line.Len()))
	first := line.First + random.IntN(line.Len()-len(devices)+1)
	for i := range devices {
		devices[i] += first
	}
	return HotSpot{Line: line, Devices: devices}
}

// HotSpotAt returns the hot spot at t, or nil before the first one.
func (f *Fleet) HotSpotAt(t Time) *HotSpot {
	if t < f.start {
		return nil
	}
	return &f.spots[min(int((t-f.start)/Length(f.Workload.HotSpot.JumpEvery)), len(f.spots)-1)]
}

// Focus draws the device that a query due at t is about.
func (f *Fleet) Focus(random *rand.Rand, t Time) int {
	spec, spot := f.Workload.HotSpot, f.HotSpotAt(t)
	if spot != nil && random.Float64() < spec.Share*min(1, float64(t-f.start+1)/float64(Length(spec.Ramp)+1)) {
		if since := t - spot.From; since < Length(spec.JumpTakes) && spot.From > f.start && random.Float64()*float64(Length(spec.JumpTakes)) >= float64(since) {
			spot = f.HotSpotAt(spot.From - 1)
		}
		return spot.Draw(random)
	}
	for {
		line := &f.Lines[f.lineByRank[f.lineRanks.draw(random)]]
		if spot == nil || spec.Share == 0 || line != spot.Line {
			return line.First + random.IntN(line.Len())
		}
	}
}

// Draw returns one of the devices, by their popularity.
func (s *HotSpot) Draw(random *rand.Rand) int { return s.Devices[s.ranks.draw(random)] }

// zipf holds the cumulative weights of ranks. Unlike rand.Zipf it allows
// exponents of one and below.
type zipf []float64

func newZipf(ranks int, exponent float64) zipf {
	z, total := make(zipf, ranks), 0.0
	for i := range z {
		total += math.Pow(float64(i+1), -exponent)
		z[i] = total
	}
	return z
}

func (z zipf) draw(random *rand.Rand) int {
	return sort.SearchFloat64s(z, random.Float64()*z[len(z)-1])
}
