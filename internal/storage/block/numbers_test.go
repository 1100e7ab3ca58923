package block

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/values/wire"
)

func randomNumbers(random *rand.Rand) []int64 {
	numbers, shift, rarity := make([]int64, random.IntN(400)), random.IntN(66), 1+random.IntN(300)
	for i := range numbers {
		if numbers[i] = int64(random.Uint64()) >> shift >> random.IntN(3); random.IntN(rarity) == 0 {
			numbers[i] = int64(random.Uint64()) >> random.IntN(64)
		}
	}
	return numbers
}

func TestNumbersComeBackWhateverFollowsThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		first, second := randomNumbers(random), randomNumbers(random)
		in := wire.NewReader(AppendDifferences(AppendNumbers(nil, slices.Clone(first)), slices.Clone(second)))
		gotFirst, gotSecond := make([]int64, len(first)), make([]int64, len(second))
		ReadNumbers(&in, gotFirst)
		ReadDifferences(&in, gotSecond)
		if in.Err() != nil || in.Len() > 0 || !slices.Equal(gotFirst, first) || !slices.Equal(gotSecond, second) {
			t.Fatalf("%v and %v came back as %v and %v, with %d bytes left: %v", first, second, gotFirst, gotSecond, in.Len(), in.Err())
		}
	}
}

func TestNumbersThatAreCutShortAreMalformed(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		numbers := append(randomNumbers(random), 1)
		encoded := AppendNumbers(nil, numbers)
		in := wire.NewReader(encoded[:random.IntN(len(encoded))])
		if ReadNumbers(&in, numbers); in.Err() == nil {
			t.Fatal("the numbers were read")
		}
	}
}

func TestNoiseTakesLittleMoreThanItsEntropy(t *testing.T) {
	random, numbers := rand.New(rand.NewPCG(5, 6)), make([]int64, 10_000)
	for i := range numbers {
		numbers[i] = int64(random.NormFloat64() * 100)
	}
	const entropy = 8.69
	if bits := float64(8*len(AppendNumbers(nil, numbers))) / float64(len(numbers)); bits > entropy+0.3 {
		t.Errorf("a number takes %.2f bits", bits)
	}
}

func TestTrendsComeBack(t *testing.T) {
	random, used := rand.New(rand.NewPCG(7, 8)), map[byte]bool{}
	for range 5000 {
		numbers, wave, length := append(randomNumbers(random), 0), float64(uint64(1)<<random.IntN(63)), 1+1000*random.Float64()
		for i := range numbers {
			numbers[i] += int64(wave * math.Sin(float64(i)/length))
		}
		encoded, got := AppendTrend(nil, slices.Clone(numbers), random.IntN(2) == 0), make([]int64, len(numbers))
		in := wire.NewReader(encoded)
		if ReadTrend(&in, got); in.Err() != nil || in.Len() > 0 || !slices.Equal(got, numbers) {
			t.Fatalf("%v came back as %v: %v", numbers, got, in.Err())
		}
		in = wire.NewReader(encoded)
		trend, skipped := OpenTrend(&in), random.IntN(1+len(numbers)/BatchNumbers)
		trend.Skip(&in, skipped)
		got = make([]int64, len(numbers)-skipped*BatchNumbers)
		if trend.Read(&in, got); in.End() != nil || !slices.Equal(got, numbers[skipped*BatchNumbers:]) {
			t.Fatalf("after %d batches, %v came back as %v: %v", skipped, numbers, got, in.Err())
		}
		used[encoded[0]] = true
	}
	// All but the line may have marks.
	if len(used) != 2*predictors-1 {
		t.Errorf("only the predictors %v were used", used)
	}
}
