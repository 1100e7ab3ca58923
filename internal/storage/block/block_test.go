package block

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"shoal/internal/contract/scan"
	"shoal/internal/values/wire"
)

const needAll = scan.NeedSum | scan.NeedSpread | scan.NeedExtremes | scan.NeedEnds

// stored encodes readings, and reads them back from their stored form.
func stored(t testing.TB, times []int64, values []float64) (b Block, bytes int) {
	h, payload := new(Encoder).Encode(nil, times, values)
	// Where it can, the block is made in two steps instead.
	if held := len(times) * 9 / 10; held > 0 {
		first, firstPayload := new(Encoder).EncodeOpen(nil, times[:held], values[:held])
		if extended, extendedPayload, ok := new(Encoder).Extend(nil, Block{&first, firstPayload}, times[held:], values[held:]); ok {
			h, payload = extended, extendedPayload
		}
	}
	encoded := Block{&h, payload}.Append(nil)
	in := wire.NewReader(encoded)
	b = Read(&in, h.Last, new(Header))
	if in.Err() != nil || in.Len() != 0 || *b.Header != h {
		t.Fatalf("header %+v came back as %+v, with error %v", h, b.Header, in.Err())
	}
	return b, len(encoded)
}

func someTimes(random *rand.Rand, count int) []int64 {
	unit, period, jitter := []int64{1, 1e3, 1e4, 1e6}[random.IntN(4)], int64(1)<<random.IntN(28), int64(1)<<random.IntN(28)
	times := make([]int64, count)
	for i, time := 0, random.Int64N(1e15)-5e14; i < count; i++ {
		time += unit * (period + random.Int64N(jitter))
		times[i] = time
	}
	if count > 1 && random.IntN(10) == 0 {
		times[0], times[count-1] = math.MinInt64+1, math.MaxInt64
	}
	return times
}

func someValues(random *rand.Rand, count int) []float64 {
	odd := []float64{math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1), 5e-324, math.MaxFloat64, 1e15, 0.000123}
	power, width, slope, kind := math.Pow10(random.IntN(10)), int64(1)<<random.IntN(50), random.Int64N(1000)-500, random.IntN(6)
	values := make([]float64, count)
	for i := range values {
		values[i] = float64(random.Int64N(width)+slope*int64(i)) / power
		switch {
		case kind == 0:
			values[i] = math.Float64frombits(random.Uint64())
		case kind == 1:
			values[i] = float64(float32(random.NormFloat64()))
		case kind == 3:
			values[i] = math.Round(values[i]*power) * (1 / power)
		case kind == 2 && random.IntN(count) == 0:
			values[i] = odd[random.IntN(len(odd))]
		}
	}
	return values
}

func TestEveryReadingComesBackBitForBit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		count := 1 + random.IntN(1<<random.IntN(11))
		times, values := someTimes(random, count), someValues(random, count)
		b, _ := stored(t, times, values)
		from := random.IntN(count)
		gotTimes, gotValues := make([]int64, count-from), make([]float64, count-from)
		b.DecodeTimes(from, gotTimes)
		b.DecodeValues(from, gotValues)
		for i := from; i < count; i++ {
			want := math.Float64bits(values[i])
			if gotTimes[i-from] != times[i] || b.Time(i) != times[i] || math.Float64bits(gotValues[i-from]) != want || math.Float64bits(b.Value(i)) != want {
				t.Fatalf("reading %d of %+v is (%d, %v), want (%d, %v)", i, b.Header, gotTimes[i-from], gotValues[i-from], times[i], values[i])
			}
			probe := times[i] - random.Int64N(2)
			if got, want := b.Through(probe), sort.Search(count, func(k int) bool { return times[k] > probe }); got != want {
				t.Fatalf("%d readings of %+v are through %d, want %d", got, b.Header, probe, want)
			}
			if guess := i + random.IntN(7) - 3; b.ThroughNear(probe, guess) != b.Through(probe) {
				t.Fatalf("a guess of %d misleads %+v about %d", guess, b.Header, probe)
			}
		}
	}
}

// precisely returns the sum and spread of finite values, rounded only at the end.
func precisely(values []float64) (sum, spread float64) {
	var total, squares big.Rat
	for _, value := range values {
		v := new(big.Rat).SetFloat64(value)
		total.Add(&total, v)
		squares.Add(&squares, v.Mul(v, v))
	}
	sum, _ = total.Float64()
	total.Mul(&total, &total)
	spread, _ = squares.Sub(&squares, total.Quo(&total, big.NewRat(int64(len(values)), 1))).Float64()
	return sum, spread
}

func TestSummariesMatchExactArithmetic(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 1000 {
		count := 1 + random.IntN(1<<random.IntN(11))
		times, values := someTimes(random, count), someValues(random, count)
		if slices.ContainsFunc(values, func(v float64) bool { return !(math.Abs(v) < 1e100) }) {
			continue
		}
		b, _ := stored(t, times, values)
		i := random.IntN(count) * random.IntN(2)
		j := max(i+1, count-random.IntN(count)*random.IntN(2))
		cut := i + random.IntN(j-i)*random.IntN(2)
		var got scan.Summary
		b.AddTo(&got, i, cut, needAll)
		b.AddTo(&got, cut, j, needAll)
		part := values[i:j]
		sum, spread := precisely(part)
		size := max(-slices.Min(part), slices.Max(part)) * float64(j-i)
		want := scan.Summary{
			Count: int64(j - i), Sum: got.Sum, Spread: got.Spread, Min: slices.Min(part), Max: slices.Max(part),
			FirstTime: times[i], LastTime: times[j-1], First: values[i], Last: values[j-1],
		}
		if got != want || math.Abs(got.Sum-sum) > 1e-13*size || math.Abs(b.SumRange(i, j)-sum) > 1e-13*size || math.Abs(got.Spread-spread) > 1e-9*spread {
			t.Fatalf("readings %d to %d of %+v give %+v, want %+v with sum %v and spread %v", i, j, b.Header, got, want, sum, spread)
		}
	}
}

func TestSpreadOfLargeAndNearlyEqualValues(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for _, noise := range []func() float64{random.Float64, func() float64 { return float64(random.IntN(8)) / 8 }} {
		values := make([]float64, 1000)
		for i := range values {
			values[i] = 1e9 + noise()
		}
		var got scan.Summary
		for piece := range slices.Chunk(values[:900], 100) {
			b, _ := stored(t, someTimes(random, 100), piece)
			b.AddTo(&got, 0, 100, needAll)
		}
		for _, value := range values[900:] {
			AddValues(&got, []float64{value}, needAll)
		}
		if _, want := precisely(values); math.Abs(got.Spread-want) > 1e-6*want {
			t.Errorf("spread is %v, want %v", got.Spread, want)
		}
	}
}

func TestNaNIsTheGreatestValue(t *testing.T) {
	b, _ := stored(t, []int64{1, 2, 3, 4}, []float64{math.NaN(), 2, math.Inf(1), 1})
	for _, j := range []int{3, 4} {
		var got scan.Summary
		b.AddTo(&got, 0, j, needAll)
		if got.Min != float64(5-j) || !math.IsNaN(got.Max) || !math.IsNaN(got.Sum) || !math.IsNaN(got.Spread) {
			t.Errorf("the first %d give %+v", j, got)
		}
	}
}

func TestSteadyDecimalsTakeUnderThreeBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	times, values := make([]int64, 128), make([]float64, 128)
	for i := range times {
		times[i], values[i] = 1767607200e6+int64(i)*4800e3+random.Int64N(41)*1e3, float64(60000+20*i+random.IntN(1000))/1000
	}
	h, payload := new(Encoder).Encode(nil, times, values)
	if bytes := len(Block{&h, payload}.Append(nil)); bytes > 128*5/2 {
		t.Fatalf("128 readings take %d bytes", bytes)
	}
	if _, bytes := stored(t, times, values); bytes > 128*11/4 {
		t.Fatalf("128 readings take %d bytes while their block is open", bytes)
	}
	for i := range values {
		values[i] = math.Round(values[i]*1000) * 0.001
	}
	if b, bytes := stored(t, times, values); b.scaled() || bytes > 128*25/8 {
		t.Fatalf("128 readings with rounding tails take %d bytes", bytes)
	}
}

func FuzzRead(f *testing.F) {
	b, _ := stored(f, []int64{1000, 2000, 4000}, []float64{1.5, 2.25, 7})
	f.Add(b.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		in := wire.NewReader(data)
		if b := Read(&in, 4000, new(Header)); in.Err() == nil {
			var s scan.Summary
			i, j := b.Locate(1500, 3000)
			b.AddTo(&s, i, j, needAll)
			if s.Count != int64(j-i) {
				t.Fatalf("%d readings from %d to %d", s.Count, i, j)
			}
		}
	})
}

func TestABlockOfLongFloatsGrowsWithoutLosingDigits(t *testing.T) {
	random, extensions := rand.New(rand.NewPCG(3, 3)), 0
	var e Encoder
	for range 300 {
		times, values, level := make([]int64, 200), make([]float64, 200), math.Pow10(random.IntN(13))
		for i := range times {
			times[i], values[i] = int64(i), level+random.NormFloat64()
		}
		h, payload := e.EncodeOpen(nil, times[:10], values[:10])
		for held := 10; held < len(times); held += 10 {
			next, nextPayload, ok := e.Extend(nil, Block{&h, payload}, times[held:held+10], values[held:held+10])
			if h, payload = e.EncodeOpen(nil, times[:held+10], values[:held+10]); !ok {
				continue
			}
			var got, want scan.Summary
			Block{&next, nextPayload}.AddTo(&got, 0, held+10, needAll)
			Block{&h, payload}.AddTo(&want, 0, held+10, needAll)
			if math.Abs(got.Spread-want.Spread) < 1e-9*want.Spread {
				got.Spread = want.Spread
			}
			if h, payload, extensions = next, nextPayload, extensions+1; got != want {
				t.Fatalf("around %v: got %+v, want %+v", level, got, want)
			}
		}
	}
	if extensions < 1500 {
		t.Errorf("only %d blocks were extended", extensions)
	}
}
