package fleet

import (
	"math/rand/v2"
	"testing"

	"shoal/internal/tools/bench/workload"
)

func TestACounterAgreesWithEachSeries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, name := range []string{"veltra", "mixed-hot", "condition", "ragged"} {
		w, err := workload.Load(name)
		if err != nil {
			t.Fatal(err)
		}
		f := New(w.Scaled(0.05), 1, "", 1e15)
		for range 3000 {
			unit := []Time{1, Millisecond}[random.IntN(2)]
			time := func() Time {
				return f.Origin + (Time(random.Int64N(int64(20*Second>>random.IntN(14))))-3*Millisecond)/unit*unit
			}
			line, sensor, after, until := &f.Lines[random.IntN(len(f.Lines))], random.IntN(len(f.Sensors)), time(), time()
			counter := f.Counter(line, sensor, after, until)
			for device := line.First; device < min(line.End, line.First+300); device++ {
				series := f.Series(line, device, sensor)
				if got, want := counter.Count(device), series.Count(after, until); got != want {
					t.Fatalf("%s: device %d has %d readings from %d to %d; want %d", name, device, got, after, until, want)
				}
			}
		}
	}
}
