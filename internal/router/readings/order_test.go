package readings

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// polled returns what a gateway has after some rounds, in each of which it goes through its devices and their sensors in an order of its own.
func polled(random *rand.Rand, devices, sensors, rounds int, tidy bool) (readings []backend.Reading) {
	var round []backend.Reading
	deviceOrder, sensorOrder := random.Perm(devices), random.Perm(sensors)
	if tidy {
		slices.Sort(deviceOrder)
	}
	for _, device := range deviceOrder {
		key := keys.Device("plant", "line", fmt.Sprintf("d%04d", device))
		for _, sensor := range sensorOrder {
			round = append(round, backend.Reading{Device: key, Table: catalog.TableID(sensor % 2), Sensor: fmt.Sprint("sensor", sensor/2)})
		}
	}
	for time := range rounds {
		for _, r := range round {
			r.Time, r.Line = int64(time), int32(len(readings))
			readings = append(readings, r)
		}
	}
	return readings
}

func TestReadingsAreSortedHoweverTheyCome(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 1))
		got := polled(random, 1+random.IntN(9), 1+random.IntN(9), 1+random.IntN(4), seed%2 == 0)
		for range random.IntN(3) * random.IntN(len(got)) {
			a, b := &got[random.IntN(len(got))], &got[random.IntN(len(got))]
			*a, *b = *b, *a
			a.Time = b.Time
		}
		want := slices.SortedFunc(slices.Values(got), compareForAppend)
		if sortForAppend(got); !slices.Equal(got, want) {
			t.Fatalf("seed %d: got %v", seed, got)
		}
	}
}

func BenchmarkSort(b *testing.B) {
	for _, shape := range [][4]int{{50, 5, 1, 1}, {250, 1, 1, 0}, {40, 50, 10, 0}, {1, 2000, 5, 1}, {1, 2000, 1, 1}} {
		b.Run(fmt.Sprintf("devices=%d,sensors=%d,rounds=%d", shape[0], shape[1], shape[2]), func(b *testing.B) {
			sent := polled(rand.New(rand.NewPCG(1, 2)), shape[0], shape[1], shape[2], shape[3] == 1)
			readings := slices.Clone(sent)
			for b.Loop() {
				copy(readings, sent)
				sortForAppend(readings)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(sent)), "ns/reading")
		})
	}
}
