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

func TestReadingsComeBackInOrder(t *testing.T) {
	var readings []backend.Reading
	for i := range 600 {
		readings = append(readings, backend.Reading{
			Device: keys.Device("p", fmt.Sprint(i/200), fmt.Sprintf("%03d", i/50)), Table: catalog.TableID(i / 2 % 2),
			Sensor: fmt.Sprint(i / 2 % 23), Time: []int64{math.MinInt64, math.MaxInt64, int64(i)}[i%3], Value: float64(i) / 7,
		})
	}
	command := EncodeReadings(nil, readings)
	if got, err := decodeReadings(command); err != nil || !slices.Equal(got, readings) {
		t.Fatalf("got %v with error %v", got, err)
	}
	if _, err := decodeReadings(command[:len(command)-1]); err == nil {
		t.Fatal("a command that was cut short was accepted")
	}
}

func TestRunsOfAnyShapeComeBackAndDamageIsSurvived(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		stem, tail, sensors, longest := strings.Repeat("x", random.IntN(140)), random.IntN(20), 1+random.IntN(1<<random.IntN(8)), 1+random.IntN(3)
		var readings []backend.Reading
		for device := range 1 + random.IntN(400) {
			key := keys.Device("p", stem, fmt.Sprintf("%03d%s", device, strings.Repeat("y", random.IntN(1+tail))))
			for range 1 + random.IntN(3) {
				r := backend.Reading{Device: key, Sensor: fmt.Sprint("s", random.IntN(sensors))}
				for range 1 + random.IntN(longest) {
					r.Time, r.Value = 1000*random.Int64N(1<<random.IntN(32)), float64(random.Int64N(1<<random.IntN(30))-50)/[]float64{1, 100, 100, 100, 7}[random.IntN(5)]
					readings = append(readings, r)
				}
			}
		}
		command := EncodeReadings(nil, readings)
		if got, err := decodeReadings(command); err != nil || !slices.Equal(got, readings) {
			t.Fatalf("seed %d: got %d of %d readings, or other ones, with error %v", seed, len(got), len(readings), err)
		}
		for range 5 {
			command[random.IntN(len(command))] = byte(random.Uint32())
			_, _ = decodeReadings(command)
		}
	}
}

func TestAnAppendOfAnEarlierReleaseIsReadAlike(t *testing.T) {
	released := []byte("\x01\x01\x02da\x02db\x01" + "\x02\x00\x01\x02\x07\x01s\x0a\x20\x02\x40" + "\x02\x00\x02\x07\x01t\x00\x60" + "\x01\x01b\x00\x00\x22")
	want := []backend.Reading{
		{Device: "da", Table: 7, Sensor: "s", Time: 5, Value: 1}, {Device: "da", Table: 7, Sensor: "s", Time: 6, Value: 2},
		{Device: "da", Table: 7, Sensor: "t", Time: 6, Value: 3}, {Device: "db", Table: 7, Sensor: "s", Time: 6, Value: 0.1},
	}
	for _, command := range [][]byte{released, EncodeReadings(nil, want)} {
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
	got, err := decodeReadings(EncodeReadings(nil, readings))
	same := func(a, b backend.Reading) bool {
		return a.Time == b.Time && math.Float64bits(a.Value) == math.Float64bits(b.Value)
	}
	if err != nil || !slices.EqualFunc(got, readings, same) {
		t.Fatalf("got %v with error %v", got, err)
	}
}

func BenchmarkRuns(b *testing.B) {
	readings := make([]backend.Reading, 260)
	for i := range readings {
		readings[i] = backend.Reading{Device: keys.Device("p01", "l1", fmt.Sprintf("d%04d", i)), Sensor: fmt.Sprint(i % 5), Time: int64(i * 7919 % 1000 * 1000), Value: float64(i*7919%100000) / 1000}
	}
	command := EncodeReadings(nil, readings)
	var runs Runs
	decoded := 0
	for b.Loop() {
		for runs.Reset(command); runs.Next(); {
			decoded += len(runs.Times)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(decoded), "ns/reading")
	b.ReportMetric(float64(len(command))/float64(len(readings)), "B/reading")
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
