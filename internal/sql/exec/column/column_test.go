package column

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"shoal/internal/system/simd"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// randomColumns returns a column of each layout, with many ties. Some have NULLs.
func randomColumns(random *rand.Rand, n int) []*types.Vector {
	choices := [][]types.Value{
		{types.NewInt(0), types.NewInt(-1), types.NewInt(math.MaxInt64), types.NewInt(math.MinInt64)},
		{types.NewText(""), types.NewText("a"), types.NewText("aaaa"), types.NewText("aaaaa"), types.NewText(strings.Repeat("a", 9)), types.NewText(strings.Repeat("a", 17))},
		{types.NewFloat(0), types.NewFloat(math.Copysign(0, -1)), types.NewFloat(math.NaN()), types.NewFloat(math.Inf(1))},
		{types.NewNumeric(types.NewDecimal(1, 0)), types.NewNumeric(types.NewDecimal(10, 1)), types.NewNumeric(types.NewDecimal(2, 0))},
	}
	var columns []*types.Vector
	for _, values := range choices {
		v := &types.Vector{Kind: values[0].Kind()}
		if random.IntN(2) == 0 {
			values = append(values, types.Null())
		}
		for range n {
			v.Append(values[random.IntN(len(values))])
		}
		columns = append(columns, v)
	}
	return columns
}

func keyOf(columns []*types.Vector, row int) string {
	var key []byte
	for _, v := range columns {
		key = types.AppendKey(key, v.Get(row))
	}
	return string(key)
}

func TestTableNumbersKeysAsAMapDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	table, want := NewTable(types.KindInt, types.KindText, types.KindFloat, types.KindNumeric), map[string]int32{}
	for round := range 200 {
		if round%20 == 0 {
			table.Reset()
			clear(want)
			// Under this hasher nearly all keys collide, until the table notices.
			table.hasher.left, table.hasher.right, table.hasher.null = 0, 0, 0
		}
		n, add := random.IntN(100), round%3 != 2
		columns := randomColumns(random, n)
		for row, got := range table.look(columns, n, add) {
			number, known := want[keyOf(columns, row)]
			if !known && add {
				number = int32(len(want))
				want[keyOf(columns, row)] = number
			} else if !known {
				number = Absent
			}
			if got != number {
				t.Fatalf("round %d, row %d: got number %d, want %d", round, row, got, number)
			}
		}
	}
}

func TestSortedAgreesWithAStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for i := range 300 {
		n, wanted := random.IntN(120), 1+random.IntN(100)
		if i%10 == 0 {
			n, wanted = 2*longList, 2*longList
		}
		columns := randomColumns(random, n)
		random.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
		order := make(Order, random.IntN(len(columns)+1))
		for i := range order {
			order[i] = Direction{random.IntN(2) == 0, random.IntN(2) == 0}
		}
		want := Sequence(nil, n)
		slices.SortStableFunc(want, func(i, j int32) int { return order.Compare(columns, int(i), columns, int(j)) })
		if got, _ := order.Sorted(columns, Sequence(nil, n), wanted, func() error { return nil }); !slices.Equal(got, want[:min(n, wanted)]) {
			t.Fatalf("order %v: got %v, want %v", order, got, want)
		}
	}
}

func TestALongSortYieldsAndStopsAtAnError(t *testing.T) {
	const n = 2 * longList
	stopped := errors.New("stopped")
	for _, v := range randomColumns(rand.New(rand.NewPCG(4, 4)), n) {
		yields := 0
		_, err := Order{{}}.Sorted([]*types.Vector{v}, Sequence(nil, n), n, func() error {
			yields++
			if yields == 20 {
				return stopped
			}
			return nil
		})
		if !errors.Is(err, stopped) || yields != 20 {
			t.Errorf("kind %v: got %v after %d yields", v.Kind, err, yields)
		}
	}
}

func TestDecodeReturnsWhatWasEncodedOrFails(t *testing.T) {
	const n = 40
	for seed := range uint64(8) {
		for _, v := range randomColumns(rand.New(rand.NewPCG(seed, 3)), n) {
			data, decoded := Encode(nil, v), &types.Vector{Kind: v.Kind}
			for length := range len(data) + 1 {
				r := wire.NewReader(data[:length])
				Decode(&r, decoded, n)
				if (r.Err() == nil) != (length == len(data)) {
					t.Fatalf("%d of %d bytes: error %v", length, len(data), r.Err())
				}
			}
			for row := range n {
				if decoded.Get(row) != v.Get(row) {
					t.Fatalf("row %d: got %v, want %v", row, decoded.Get(row), v.Get(row))
				}
			}
		}
	}
}

func TestLongListsSortAsTheirRowsCompare(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	draws := []func() types.Value{
		func() types.Value {
			return types.NewInt(int64(random.Uint64())>>(60*random.IntN(2)) | random.Int64N(4))
		},
		func() types.Value {
			return types.NewFloat([]float64{math.NaN(), math.Inf(-1), 0, math.Copysign(0, -1), 1 + float64(random.IntN(9))*0x1p-52, random.NormFloat64()}[random.IntN(6)])
		},
		func() types.Value {
			return types.NewText("line-" + strings.Repeat("\x00", random.IntN(2)*9) + fmt.Sprint(random.IntN(30))[1:])
		},
	}
	for range 300 {
		n, order, columns := 50+random.IntN(400), Order{{Descending: random.IntN(2) == 0}, {}}, []*types.Vector{{}, {}}
		for _, v := range columns {
			for draw := draws[random.IntN(len(draws))]; v.Len() < n; {
				v.Append(draw())
			}
		}
		want := Sequence(nil, n)
		slices.SortStableFunc(want, func(i, j int32) int { return order.Compare(columns, int(i), columns, int(j)) })
		if got, _ := order.Sorted(columns, Sequence(nil, n), n, func() error { return nil }); !slices.Equal(got, want) {
			t.Fatalf("%v is sorted as %v, want %v", columns[0], got, want)
		}
	}
}

func TestManyRowsOfOneFloatAreNumberedAndSentExactly(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 2)), NewTable(types.KindFloat)
	for _, distinct := range []int{3, 5000, 40, 1 << 30, 1} {
		table.Reset()
		want := map[uint64]int32{}
		for range 30 {
			v, back := types.Vector{Kind: types.KindFloat, Floats: make([]float64, 100+random.IntN(900))}, types.Vector{Kind: types.KindFloat}
			for i := range v.Floats {
				v.Floats[i] = float64(random.IntN(distinct)-distinct/2) / 100
			}
			v.Floats[random.IntN(100)] = []float64{0, 1, math.Copysign(0, -1), math.NaN(), math.Pi}[random.IntN(5)]
			for i, got := range table.Add([]*types.Vector{&v}, v.Len()) {
				word := floatWord(v.Floats[i])
				if _, known := want[word]; !known {
					want[word] = int32(len(want))
				}
				if got != want[word] {
					t.Fatalf("%v has the number %d; want %d", v.Floats[i], got, want[word])
				}
			}
			in := wire.NewReader(Encode(nil, &v))
			if Decode(&in, &back, v.Len()); in.Err() != nil || in.Len() > 0 || !slices.Equal(simd.Words(back.Floats), simd.Words(v.Floats)) {
				t.Fatalf("%v came back as %v", v.Floats, back.Floats)
			}
		}
	}
}
