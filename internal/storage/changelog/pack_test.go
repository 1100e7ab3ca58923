package changelog

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAPackKeepsEveryBitOfItsReadings(t *testing.T) {
	random, packer := rand.New(rand.NewPCG(1, 1)), Packer{}
	for round := range 300 {
		var want, got []string
		times := []func() int64{
			func() int64 { return 1_700_000_000_000_000 + 1000*random.Int64N(5000) }, func() int64 { return 17 },
			func() int64 { return int64(random.Uint64()) }, func() int64 { return []int64{math.MinInt64, math.MaxInt64, -1, 0}[random.IntN(4)] },
		}[random.IntN(4)]
		values := []func() float64{
			func() float64 { return float64(random.IntN(9000)) / 1000 }, random.NormFloat64, func() float64 { return math.Float64frombits(random.Uint64()) },
			func() float64 {
				return []float64{math.NaN(), math.Inf(-1), math.Copysign(0, -1), 0.1 * 3}[random.IntN(4)]
			},
		}[random.IntN(4)]
		device := ""
		for range random.IntN(1 << random.IntN(11)) {
			if random.IntN(1+round%7) == 0 {
				device = fmt.Sprint("line", random.IntN(3), "\x00", random.IntN(1<<random.IntN(30)), []string{"\x00", "\x00", "x\x00", ""}[random.IntN(4)])
			}
			sensor, time, value := fmt.Sprint(random.IntN(1+round%5)), times(), values()
			if text := fmt.Sprint(random.IntN(2) == 0)[:random.IntN(3)]; round%3 == 0 {
				packer.AddText([]byte(device), []byte(sensor), time, text)
				want = append(want, fmt.Sprint(sensor, device, " ", time, text))
			} else {
				packer.Add([]byte(device), []byte(sensor), time, value)
				want = append(want, fmt.Sprint(sensor, device, " ", time, math.Float64bits(value)))
			}
		}
		pack := packer.Finish()
		err := Unpack(pack, func(devices []string, r *Readings) error {
			for i, time := range r.Times {
				if len(r.Texts) > 0 {
					got = append(got, fmt.Sprint(r.Sensor, devices[r.Devices[i]], " ", time, r.Texts[i]))
				} else {
					got = append(got, fmt.Sprint(r.Sensor, devices[r.Devices[i]], " ", time, math.Float64bits(r.Values[i])))
				}
			}
			return nil
		})
		slices.Sort(want)
		if slices.Sort(got); err != nil || !slices.Equal(got, want) {
			t.Fatalf("round %d: %v; got %q, want %q", round, err, got, want)
		}
		if Unpack(pack[:random.IntN(len(pack))], func([]string, *Readings) error { return nil }) == nil {
			t.Fatalf("round %d: a part of the pack is read with no error", round)
		}
	}
}
