package simd

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

var awkward = []float64{0, math.Copysign(0, -1), 0.5, -2.5, 1e308, -1e308, 1e-320, 1e-200, math.Inf(1), math.Inf(-1), math.NaN()}

func floats(random *rand.Rand, n int) []float64 {
	list, odds := make([]float64, n), []int{3, 40, math.MaxInt}[random.IntN(3)]
	for i := range list {
		if list[i] = math.Round(random.NormFloat64()*8) / 3; random.IntN(odds) == 0 {
			list[i] = awkward[random.IntN(len(awkward))]
		}
	}
	return list
}

// everything runs all the loops on the inputs of a seed, and prints what they promise.
func everything(seed uint64) (results []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	note := func(name string, ordinary bool, values ...any) {
		if !ordinary {
			values = nil
		}
		results = append(results, fmt.Sprint(name, ordinary, values))
	}
	n := 1 + random.IntN(40)
	operand := func() []float64 { return floats(random, []int{1, n}[random.IntN(2)]) }
	a, b, c, dst, flags := floats(random, n), operand(), operand(), make([]float64, n), make([]int64, n)
	for op := Add; op <= Greatest; op++ {
		note(fmt.Sprint("Apply ", op), Apply(op, dst, c, b), dst)
	}
	for op := Round; op <= Sqrt; op++ {
		note(fmt.Sprint("Map ", op), Map(op, dst, a), dst)
	}
	for accepted := range Outcomes(8) {
		note("CompareFloats", CompareFloats(flags, a, b, accepted), flags)
		CompareInts(flags, Words(a), Words(b), accepted)
		Choose(dst, flags, b, c)
		note("CompareInts", true, flags, dst, Count(flags), Positions(make([]int32, n), flags), RunLength(flags))
	}
	note("Between", Between(flags, a, -1, 2.5), flags, HasSubnormal(a))
	for i := range dst {
		dst[i] = math.Exp(random.NormFloat64() * math.Pow(3, float64(random.IntN(5))))
	}
	Log(dst, dst)
	note("Log", true, dst)
	sum, lost := Sum(a)
	least, most, ordinary := Extremes(a)
	note("Extremes", ordinary, least+0, most+0)
	note("sums", true, sum, lost, SumProducts(a, floats(random, n), 1, 2))
	integers, high, line := slices.Clone(Words(a)), make([]uint8, n), random.Int64()>>random.IntN(64)
	for i := range high {
		high[i] = uint8(random.Uint32())
	}
	low, top := Bounds(integers, line)
	Unfold(integers, high, random.UintN(65), top, line)
	note("Bounds and Unfold", true, low, top, integers)
	for i := range integers {
		integers[i] >>= 13
	}
	Unscale(dst, integers, 1000)
	note("Unscale", true, dst)
	return results
}

func TestPackingLoopsStopBeforeWhatTheyCannotGiveBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		n, origin, width := 1+random.IntN(70), int64(random.Uint64()), random.UintN(18)
		values, back, got, times, numbers := floats(random, n), make([]float64, n), make([]int64, n), make([]int64, n), make([]int64, n)
		done := Scale(got, values, 3)
		if Unscale(back, got[:done], 3); !slices.Equal(Words(back[:done]), Words(values[:done])) {
			t.Fatalf("%v were scaled to %v", values, got[:done])
		}
		for i := range times {
			times[i], numbers[i] = origin+1000*random.Int64N(1<<41), origin-7*int64(i)+random.Int64N(1<<width)
		}
		times[random.IntN(n)] += []int64{0, 1, -1000 << 41, 1000 << 42}[random.IntN(4)]
		for i, tick := range got[:Ticks(got, times, origin, 1000)] {
			if tick < 0 || origin+1000*tick != times[i] {
				t.Fatalf("%d became %d ticks from %d", times[i], tick, origin)
			}
		}
		packed, done := Pack([]byte{9}, numbers, origin, -7, width)
		if (Packed{append(packed[1:], make([]byte, 8)...), width, origin, -7}).UnpackTimes(got[:done], 0, 1); packed[0] != 9 || !slices.Equal(got[:done], numbers[:done]) {
			t.Fatalf("%v came back as %v", numbers, got[:done])
		}
	}
}

func TestAssemblyGivesTheBitsOfPlainGo(t *testing.T) {
	if !hasWide {
		t.Skip("this processor has no assembly")
	}
	defer func() { hasWide = true }()
	for seed := range uint64(3000) {
		hasWide = true
		got := everything(seed)
		hasWide = false
		for i, want := range everything(seed) {
			if got[i] != want {
				t.Fatalf("seed %d:\ngot  %s\nwant %s", seed, got[i], want)
			}
		}
	}
}

func TestSumLosesNoDigits(t *testing.T) {
	random, exact, values := rand.New(rand.NewPCG(1, 1)), new(big.Float).SetPrec(500), make([]float64, 1001)
	for i := range values {
		values[i] = random.NormFloat64() * math.Pow(10, float64(random.IntN(12)))
		exact.Add(exact, big.NewFloat(values[i]))
	}
	want, _ := exact.Float64()
	if sum, lost := Sum(values); sum+lost != want {
		t.Errorf("got %v, want %v", sum+lost, want)
	}
}

func TestStringsAreInOneRunIfTheyShareMemory(t *testing.T) {
	const name = "vibration"
	for n := 1; n < 12; n++ {
		if got := RunLength(append(slices.Repeat([]string{name}, n), name[:3], name[:3])); got != n {
			t.Errorf("got %d, want %d", got, n)
		}
	}
}

func TestLogIsWithinItsLastPlace(t *testing.T) {
	random, xs := rand.New(rand.NewPCG(1, 1)), []float64{1, math.E, 0x1p-1022, math.MaxFloat64}
	for range 50_000 {
		xs = append(xs, 0.5+random.Float64(), math.Exp(1400*random.Float64()-700))
	}
	logs := make([]float64, len(xs))
	Log(logs, xs)
	for i, got := range logs {
		if want := math.Log(xs[i]); got != want && (i < 2 || math.Nextafter(got, want) != want) {
			t.Errorf("the logarithm of %v is %v, not %v", xs[i], want, got)
		}
	}
}
