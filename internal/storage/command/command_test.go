package command

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

func decodeReadings(command []byte) (readings []backend.Reading, err error) {
	var runs Runs
	for runs.Reset(command); runs.Next(); {
		sensor := runs.Sensors[runs.Sensor]
		for i, time := range runs.Times {
			readings = append(readings, backend.Reading{
				Device: keys.Key(runs.Device), Table: sensor.Table, Sensor: string(sensor.Name), Time: time, Value: runs.Values[i],
			})
		}
	}
	return readings, runs.Err()
}

// inEachForm runs a test with each encoder of an Append.
func inEachForm(t *testing.T, test func(t *testing.T, encode func([]byte, []backend.Reading) []byte)) {
	t.Run("short", func(t *testing.T) { test(t, EncodeReadings) })
	t.Run("fixed", func(t *testing.T) { test(t, encodeFixed) })
}

func sameBits(a, b backend.Reading) bool {
	same := math.Float64bits(a.Value) == math.Float64bits(b.Value)
	a.Value, b.Value = 0, 0
	return same && a == b
}

func TestReadingsComeBackInOrder(t *testing.T) {
	var readings []backend.Reading
	for i := range 600 {
		readings = append(readings, backend.Reading{
			Device: keys.Device("p", fmt.Sprint(i/200), fmt.Sprintf("%03d", i/50)), Table: catalog.TableID(i / 2 % 2),
			Sensor: fmt.Sprint(i / 2 % 23), Time: []int64{math.MinInt64, math.MaxInt64, int64(i)}[i%3], Value: float64(i) / 7,
		})
	}
	inEachForm(t, func(t *testing.T, encode func([]byte, []backend.Reading) []byte) {
		if got, err := decodeReadings(encode(nil, readings)); err != nil || !slices.Equal(got, readings) {
			t.Fatalf("got %v with error %v", got, err)
		}
	})
}

// randomReadings has devices, times and values of many shapes.
func randomReadings(random *rand.Rand) (readings []backend.Reading) {
	stem, tail, sensors, longest := strings.Repeat("x", random.IntN(1<<random.IntN(8))), random.IntN(1<<random.IntN(5)), 1+random.IntN(1<<random.IntN(9)), 1+random.IntN(1<<random.IntN(4))
	origin, unit, timeBits, ragged := random.Int64(), []int64{1, 1000}[random.IntN(2)], random.IntN(40), random.IntN(2)
	kinds := []func() float64{
		func() float64 {
			return float64(random.Int64N(1<<random.IntN(30))-50) / []float64{1, 100, 1000}[random.IntN(3)]
		},
		func() float64 { return float64(1<<random.IntN(53) + random.Int64N(1000)) },
		func() float64 { return float64(1<<44+random.Int64N(1000)) / []float64{1, 10}[random.IntN(2)] },
		func() float64 { return float64(random.Float32() - 0.5) },
		func() float64 { return math.Float64frombits(random.Uint64()) },
		func() float64 { return []float64{0, math.Copysign(0, -1), math.Inf(1), math.NaN(), 1}[random.IntN(5)] },
	}[:1+random.IntN(6)]
	for device := range 1 + random.IntN(1<<random.IntN(11)) {
		key := keys.Device("p", stem, fmt.Sprintf("%04d%s", device, strings.Repeat("y", tail-random.IntN(1+ragged*tail))))
		for range 1 + random.IntN(3) {
			sensor := random.IntN(sensors)
			r := backend.Reading{Device: key, Sensor: fmt.Sprint("s", sensor)}
			for range 1 + random.IntN(longest) {
				r.Time, r.Value = (origin/2000+random.Int64N(1<<timeBits))*unit, kinds[sensor%len(kinds)]()
				readings = append(readings, r)
			}
		}
	}
	return readings
}

func TestRunsOfAnyShapeComeBackAndDamageIsSurvived(t *testing.T) {
	inEachForm(t, func(t *testing.T, encode func([]byte, []backend.Reading) []byte) {
		for seed := range uint64(500) {
			random := rand.New(rand.NewPCG(seed, 1))
			readings := randomReadings(random)
			command := encode(nil, readings)
			if got, err := decodeReadings(command); err != nil || !slices.EqualFunc(got, readings, sameBits) {
				t.Fatalf("seed %d: got %d of %d readings, or other ones, with error %v", seed, len(got), len(readings), err)
			}
			if _, err := decodeReadings(command[:len(command)-1]); err == nil {
				t.Fatalf("seed %d: a command that was cut short was accepted", seed)
			}
			for range 10 {
				damaged := slices.Clone(command)
				damaged[random.IntN(1+random.IntN(len(command)))] = byte(random.Uint32())
				_, _ = decodeReadings(damaged)
			}
		}
	})
}

// Runs are the unit of some rules, so replicas must not depend on the form that a writer chose.
func TestBothFormsHaveTheSameRuns(t *testing.T) {
	fixed := 0
	for seed := range uint64(200) {
		readings := randomReadings(rand.New(rand.NewPCG(seed, 2)))
		var a, b Runs
		a.Reset(EncodeReadings(nil, readings))
		if b.Reset(encodeFixed(nil, readings)); b.kind == fixedAppend {
			fixed++
		}
		for last := ""; a.Next(); last = string(a.Device) {
			if !b.Next() || string(a.Device) != string(b.Device) || a.Sensor != b.Sensor || !slices.Equal(a.Times, b.Times) {
				t.Fatalf("seed %d: a run of %q differs", seed, a.Device)
			}
			if shared := b.SharedAt(int(b.Batch[b.Current].Device)); last != "" && last != string(b.Device) && last[:shared] != string(b.Device[:shared]) {
				t.Fatalf("seed %d: %q does not share %d bytes with %q", seed, b.Device, shared, last)
			}
		}
	}
	if fixed < 100 {
		t.Fatalf("only %d commands took the fixed form", fixed)
	}
}

func TestAnAppendOfAnEarlierReleaseIsReadAlike(t *testing.T) {
	released := []byte("\x01\x01\x02da\x02db\x01" + "\x02\x00\x01\x02\x07\x01s\x0a\x20\x02\x40" + "\x02\x00\x02\x07\x01t\x00\x60" + "\x01\x01b\x00\x00\x22")
	want := []backend.Reading{
		{Device: "da", Table: 7, Sensor: "s", Time: 5, Value: 1}, {Device: "da", Table: 7, Sensor: "s", Time: 6, Value: 2},
		{Device: "da", Table: 7, Sensor: "t", Time: 6, Value: 3}, {Device: "db", Table: 7, Sensor: "s", Time: 6, Value: 0.1},
	}
	for _, command := range [][]byte{released, EncodeReadings(nil, want), encodeFixed(nil, want)} {
		if got, err := decodeReadings(command); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q gave %v with error %v", command, got, err)
		}
	}
}

func TestValuesComeBackBitForBit(t *testing.T) {
	values := []float64{0, 60.123, -0.001, 1e-14, 1e-15, 7, math.Copysign(0, -1), math.NaN(), math.Inf(-1), 1e15, -1e300, math.Pi, 1 << 50, 2.5}
	var readings []backend.Reading
	for i, value := range values {
		readings = append(readings, backend.Reading{Device: keys.Global, Time: int64(i-3) * 1000, Value: value})
	}
	inEachForm(t, func(t *testing.T, encode func([]byte, []backend.Reading) []byte) {
		if got, err := decodeReadings(encode(nil, readings)); err != nil || !slices.EqualFunc(got, readings, sameBits) {
			t.Fatalf("got %v with error %v", got, err)
		}
	})
}

func BenchmarkRuns(b *testing.B) {
	readings := make([]backend.Reading, 260)
	for i := range readings {
		readings[i] = backend.Reading{Device: keys.Device("p01", "l1", fmt.Sprintf("d%04d", i)), Sensor: fmt.Sprint(i % 5), Time: int64(i * 7919 % 1000 * 1000), Value: float64(i*7919%100000) / 1000}
	}
	command := encodeFixed(nil, readings)
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			command = encodeFixed(command[:0], readings)
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(readings)), "ns/reading")
		b.ReportMetric(float64(len(command))/float64(len(readings)), "B/reading")
	})
	b.Run("decode", func(b *testing.B) {
		var runs Runs
		for b.Loop() {
			for runs.Reset(command); runs.Next(); {
				runs.Current = len(runs.Batch) - 1
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(readings)), "ns/reading")
	})
}

func TestChangesAndResultsComeBack(t *testing.T) {
	request := Request{ID: RequestID{1, 2}, Anchor: keys.Global, Deadline: 9}
	row := []types.Value{types.NewText("open"), {}}
	change := &Change{
		Kind: Prepare, Request: request, Decision: Decision{Committed, 7}, Span: keys.Prefix("p"), Table: 3, Limit: 5,
		Mutations: []backend.Mutation{{Table: 4, Device: keys.Global, RowKey: "k", New: row}, {Old: []types.Value{}, Seen: 8, Moves: true}},
	}
	if got, err := DecodeChange(change.Encode(nil)); err != nil || !reflect.DeepEqual(got, change) {
		t.Fatalf("got %+v with error %v", got, err)
	}
	for _, result := range []Result{
		{}, {Skipped: []int{0, 300}}, {Status: Decided, Decision: Decision{Outcome: Aborted}}, {Status: Blocked, Blocker: request},
		{Status: Conflicted, Conflicts: []backend.Conflict{{Mutation: 1}, {Mutation: 2, Newest: row, Stamp: 4, Moved: true}}}, {Status: OutOfSpan}, {Status: Outdated},
	} {
		if got, err := DecodeResult(result.Encode()); err != nil || !reflect.DeepEqual(got, result) {
			t.Errorf("%+v came back as %+v with error %v", result, got, err)
		}
	}
}

func TestAChangeMayEndBeforeItsTrailer(t *testing.T) {
	change := &Change{Kind: Commit, Mutations: []backend.Mutation{{Table: 4, Device: keys.Global, Old: []types.Value{types.NewInt(1)}}}}
	encoded := change.Encode(nil)
	if got, err := DecodeChange(encoded[:len(encoded)-len(change.appendTrailer(nil))-2]); err != nil || !reflect.DeepEqual(got, change) {
		t.Fatalf("got %+v with error %v", got, err)
	}
}
