package readings

import (
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
)

func deviceKey(n int) keys.Key { return keys.Key([]byte{byte('a' + n)}) }

func TestADeviceHasOneChunkInEachWave(t *testing.T) {
	const chunkReadings = backend.AtomicReadings
	var all []backend.Reading
	for device, count := range []int{3, 2*chunkReadings + 1, chunkReadings, chunkReadings + 5} {
		for time := range int64(count) {
			all = append(all, backend.Reading{Device: deviceKey(device), Sensor: "s", Time: time})
		}
	}
	want := [][]int{{3, chunkReadings, chunkReadings, chunkReadings}, {0, chunkReadings, 0, 5}, {0, 1, 0, 0}}
	next := map[keys.Key]int64{}
	for wave, counts := range want {
		var first []backend.Reading
		first, all = asSaved.firstChunks(all)
		got := make([]int, len(counts))
		for _, reading := range first {
			if reading.Time != next[reading.Device] {
				t.Fatalf("wave %d has time %d of device %q out of order", wave, reading.Time, reading.Device)
			}
			next[reading.Device]++
			got[reading.Device[0]-'a']++
		}
		if !slices.Equal(got, counts) {
			t.Errorf("wave %d has %v readings by device, want %v", wave, got, counts)
		}
	}
	if len(all) > 0 {
		t.Errorf("%d readings are left", len(all))
	}
}

func TestReadingsAreSortedWhateverTheirOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 200 {
		readings := make([]backend.Reading, round%20)
		for i := range readings {
			device := i/3 + random.IntN(1+round%2*2)
			readings[i] = backend.Reading{Device: deviceKey(device), Sensor: string(deviceKey(random.IntN(2))), Time: random.Int64N(3), Line: int32(i)}
		}
		want := slices.SortedFunc(slices.Values(readings), compareForAppend)
		sortForAppend(readings)
		if !slices.Equal(readings, want) {
			t.Fatalf("got %v, want %v", readings, want)
		}
	}
}
