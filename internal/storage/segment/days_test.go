package segment

import (
	"math/rand/v2"
	"testing"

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
