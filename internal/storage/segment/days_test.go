package segment

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"unsafe"

	"shoal/internal/tests/tier"
	"shoal/internal/values/keys"
)

func TestLocalDaysAndShiftsTakeOneSummaryEach(t *testing.T) {
	const days, period = 6, hour / 200
	source, files := newFiles()
	id, all := sensorID{"s", keys.Device("p", "l", "d")}, make([]reading, days*day/period)
	for i := range all {
		all[i] = reading{time: int64(i)*period - 2*day, value: float64(i % 97)}
	}
	var reader Reader
	reader.Reset(files, id.name, []Part{source.writePart(t, rand.New(rand.NewPCG(1, 1)), map[sensorID][]reading{id: all}, 0).Part()}, false)
	for _, c := range []calendar{{day, -hour}, {day, -2 * hour}, {day, -hour}, {8 * hour, 5 * hour}, {day, -2 * hour}} {
		q := Query{Device: id.device, Window: everyTime, Summaries: true, Origin: c.phase, Width: c.length}
		summarized, pieces := checkQuery(t, &reader, q, all), int64(0)
		for reader.Seek(q); ; pieces++ {
			piece, err := reader.Next()
			if check(t, err); piece.Done() {
				break
			}
		}
		if want := days*day/c.length + 1; summarized != len(all) || pieces != want {
			t.Errorf("%+v gives %d of %d readings as summaries, in %d pieces, want %d", c, summarized, len(all), pieces, want)
		}
	}
	// Each of these days starts within a chunk, which is read without the chunks' own table.
	q := Query{Device: id.device, Window: everyTime, Summaries: true, Origin: -11 * hour / 2, Width: day}
	if summarized := checkQuery(t, &reader, q, all); summarized != len(all)*23/24 || len(reader.parts[0].chunks) > 0 {
		t.Errorf("%d of %d readings came as summaries, and the chunks' table is %p", summarized, len(all), reader.parts[0].chunks)
	}
}

func TestLocalDaysAllocateNoRowForAnHour(t *testing.T) {
	tier.NoRace(t)
	const devices, days, period = 40, 3, hour / 200
	source, files := newFiles()
	all, sensors := make([]reading, days*day/period), map[sensorID][]reading{}
	for i := range all {
		all[i] = reading{time: int64(i) * period, value: float64(i % 97)}
	}
	for device := range devices {
		sensors[sensorID{"s", keys.Device("p", "l", fmt.Sprint(device))}] = all
	}
	var reader Reader
	reader.Reset(files, "s", []Part{source.writePart(t, rand.New(rand.NewPCG(1, 1)), sensors, 0).Part()}, false)
	// A collection may empty the pool of decoders, so the least of some counts.
	least := uint64(math.MaxUint64)
	for zone := range int64(5) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		reader.Seek(Query{Device: keys.Device("p", "l", "0"), Window: everyTime, Summaries: true, Origin: -(zone + 1) * hour, Width: day})
		_, err := reader.Next()
		runtime.ReadMemStats(&after)
		check(t, err)
		least = min(least, after.TotalAlloc-before.TotalAlloc)
	}
	if hours := uint64(devices * days * 24 * unsafe.Sizeof(row{})); least > hours/2 {
		t.Errorf("a zone's days allocate %d bytes, where all the hours take %d", least, hours)
	}
}
