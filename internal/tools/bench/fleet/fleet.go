// Package fleet simulates the plants of a workload. Every name, reading, first
// work order and hot spot is a pure function of the workload and a seed, so a
// checker, or a client on another machine, recomputes them instead of storing them.
//
// Plants, lines, devices, sensors and models are numbered in the byte order of
// their names. A Fleet is immutable once Begin has been called, and may then be
// shared between goroutines; before that, Begin must not overlap with other calls.
package fleet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"

	"shoal/internal/tools/bench/workload"
)

// Time is a point in time, in microseconds since 1970, or a length of time.
type Time int64

// Millisecond and Second are lengths of time. Never is later than any reading.
const (
	Millisecond Time = 1000
	Second      Time = 1000 * Millisecond
	Never       Time = math.MaxInt64 / 2
)

// Length converts a duration.
func Length(d time.Duration) Time { return Time(d.Microseconds()) }

// Duration converts a length of time.
func (t Time) Duration() time.Duration { return time.Duration(t) * time.Microsecond }

// UTC converts a point in time.
func (t Time) UTC() time.Time { return time.UnixMicro(int64(t)).UTC() }

// Fleet is every plant of one run.
type Fleet struct {
	Workload *workload.Workload
	// Origin is earlier than every reading.
	Origin Time

	Lines    []Line
	Gateways []Gateway
	Sensors  []workload.Sensor

	// LineNames and DeviceNames are indexed by number within the plant and the line.
	PlantNames, LineNames, DeviceNames, SensorNames, ModelNames []string

	seed, seriesKey uint64
	models          []uint8 // by device
	gateways        []int32 // by device
	hotSpots
}

// Span is the devices from First up to but not including End.
type Span struct{ First, End int }

// Len is the number of devices.
func (s Span) Len() int { return s.End - s.First }

// Line is one production line.
type Line struct {
	// Index counts through the fleet and Number within the plant.
	Index, Plant, Number int
	Span
	steps []Time // by sensor; see Series.step
}

// The streams of random numbers that derive from a seed.
const (
	streamShape = iota + 1
	streamSeries
	streamOrders
	streamHotSpots
	streamPopularity
	streamGateways
)

// New lays out a fleet. The tag starts every plant's name, which keeps apart
// the fleets of several runs on one cluster.
func New(w *workload.Workload, seed uint64, tag string, origin Time) *Fleet {
	f := &Fleet{Workload: w, Origin: origin / Millisecond * Millisecond, seed: seed, Sensors: slices.Clone(w.Sensors)}
	slices.SortFunc(f.Sensors, func(a, b workload.Sensor) int { return strings.Compare(a.Name, b.Name) })
	for _, sensor := range f.Sensors {
		f.SensorNames = append(f.SensorNames, sensor.Name)
	}

	random := rand.New(rand.NewPCG(seed, streamShape))
	f.Lines = make([]Line, w.Fleet.Lines())
	longest := 0
	for i := range f.Lines {
		f.layOutLine(i, random)
		longest = max(longest, f.Lines[i].Len())
	}
	f.PlantNames = numbered(tag+w.Fleet.PlantPrefix, f.Lines[len(f.Lines)-1].Plant+1, 2)
	f.layOutGateways()
	f.LineNames = numbered(w.Fleet.LinePrefix, w.Fleet.LinesPerPlant, 1)
	f.DeviceNames = numbered(w.Fleet.DevicePrefix, longest, 4)
	f.ModelNames = numbered("model-", w.Fleet.Models, 2)
	f.start, f.seriesKey = Never, mix(seed+streamSeries)
	return f
}

func (f *Fleet) layOutLine(index int, random *rand.Rand) {
	w := f.Workload
	// This log-normal factor has a mean of one, so skew keeps the totals.
	skewed := func(sigma float64) float64 { return math.Exp(sigma*random.NormFloat64() - sigma*sigma/2) }
	size := max(1, int(math.Round(float64(w.Fleet.DevicesPerLine)*skewed(w.Fleet.LineSkew))))
	line := &f.Lines[index]
	*line = Line{
		Index: index, Plant: index / w.Fleet.LinesPerPlant, Number: index % w.Fleet.LinesPerPlant,
		Span: Span{len(f.models), len(f.models) + size},
	}
	speed := w.Writes.Speed * skewed(w.Writes.RateSkew) * float64(w.HotSpot.WriteFactor)
	for _, sensor := range f.Sensors {
		step := Time(float64(sensor.Period.Milliseconds())/speed) * Millisecond
		line.steps = append(line.steps, max(step, Millisecond))
	}
	for range size {
		f.models = append(f.models, uint8(random.IntN(w.Fleet.Models)))
	}
}

// numbered returns count names, padded so that they sort by number.
func numbered(prefix string, count, digits int) []string {
	digits = max(digits, len(fmt.Sprint(count)))
	names := make([]string, count)
	for i := range names {
		names[i] = fmt.Sprintf("%s%0*d", prefix, digits, i+1)
	}
	return names
}

// Devices is the number of devices.
func (f *Fleet) Devices() int { return len(f.models) }

// Model returns the number of a device's model.
func (f *Fleet) Model(device int) int { return int(f.models[device]) }

// LineOf returns the line that a device stands on.
func (f *Fleet) LineOf(device int) *Line {
	return &f.Lines[sort.Search(len(f.Lines), func(i int) bool { return f.Lines[i].End > device })]
}

// PlantLines returns the lines of a plant.
func (f *Fleet) PlantLines(plant int) []Line {
	perPlant := f.Workload.Fleet.LinesPerPlant
	return f.Lines[plant*perPlant : min((plant+1)*perPlant, len(f.Lines))]
}

// Names returns the key of a device of line.
func (f *Fleet) Names(line *Line, device int) (plantName, lineName, deviceName string) {
	return f.PlantNames[line.Plant], f.LineNames[line.Number], f.DeviceNames[device-line.First]
}

// FirstOrders returns how many work orders a device starts with. Their ids
// count from 1, and the last open of them are open.
func (f *Fleet) FirstOrders(device int) (total, open int) {
	state := mix(mix(f.seed+streamOrders) + uint64(device))
	chance := func(p float64) bool {
		state = mix(state)
		return float64(state>>11)/(1<<53) < p
	}
	// The total is geometric: many devices have none, and a few have dozens.
	orders := f.Workload.WorkOrders
	for chance(orders.PerDevice / (orders.PerDevice + 1)) {
		total++
		if chance(orders.OpenShare) {
			open++
		}
	}
	return total, open
}

// mix is one step of the SplitMix64 generator.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
