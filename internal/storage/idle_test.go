package storage

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/segment"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// sealedRange is one replica that leads itself.
type sealedRange struct {
	*Range
	t      testing.TB
	dir    string
	output folderOutput
	stamp  topology.Stamp
}

func newSealedRange(t testing.TB) *sealedRange {
	r := &sealedRange{t: t, dir: t.TempDir()}
	r.output = folderOutput{must(segment.OpenFolder(vfs.Default, r.dir)), noStamp}
	store := must(Open(Options{FS: vfs.NewCrashableMem(), Dir: "data", Logger: slog.New(slog.DiscardHandler), Segments: r.output.Folder}))
	t.Cleanup(func() { check(t, store.Close()) })
	r.Range = store.Create(statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
	return r
}

// restart cuts the power, and goes on with the first of the ranges that come back.
func (r *sealedRange) restart() (ranges []*Range) {
	options := r.store.options
	options.FS = options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	store := must(Open(options))
	r.t.Cleanup(func() { check(r.t, store.Close()) })
	for _, recovered := range must(store.Recover()) {
		check(r.t, recovered.Damage)
		ranges = append(ranges, recovered.Data.(*Range))
	}
	r.Range = ranges[0]
	return ranges
}

func (r *sealedRange) do(encoded []byte) {
	r.t.Helper()
	r.stamp++
	if result := must(command.DecodeResult(r.Apply(r.stamp, encoded))); result.Status != command.Done || len(result.Skipped)+len(result.Held) > 0 {
		r.t.Fatalf("a command of kind %d got %+v", encoded[1], result)
	}
	r.Forget(r.stamp)
}

func (r *sealedRange) sealAll() {
	r.do((&command.Sealing{Kind: command.Cut, Span: r.span}).Encode(nil))
	seal, _, err := r.WriteUnsealed(r.t.Context(), must(r.SealTerms(r.store.expired.Load().Of)), 0, r.output)
	check(r.t, err)
	r.do(seal.Encode(nil))
}

func TestAnIdleSensorKeepsOnlyItsLastReadingInMemory(t *testing.T) {
	const devices, each = 1000, 190
	r := newSealedRange(t)
	for i := range devices {
		r.do(command.EncodeReadings(nil, steady(keys.Device("p", "l", fmt.Sprintf("idle%04d", i)), epoch, each)))
	}
	r.sealAll()
	before := r.RecentBytes()
	if r.evict(math.MaxInt64); r.RecentBytes() > before/4 || r.Size().Sensors != devices {
		t.Errorf("idle sensors take %d bytes, and took %d", r.RecentBytes(), before)
	}
	r.do(command.EncodeReadings(nil, steady(keys.Device("p", "l", "idle0000"), epoch+7*3600*second, 3)))
	expectCount(t, r.Range, r.stamp, math.MinInt64, devices*each+3)
}

func (r *sealedRange) evict(leastBytes int64) {
	for _, c := range r.NextEvictions(epoch+3600*second, leastBytes) {
		r.do(c.Encode(nil))
	}
	if left := r.NextEvictions(epoch+3600*second, leastBytes); len(left) > 0 {
		r.t.Errorf("%d evictions are left", len(left))
	}
}

// sensorScope reads one sensor name at all times.
type sensorScope struct {
	scan.TableScope
	name string
}

func (sensorScope) Earliest(catalog.TableID) int64 { return math.MinInt64 }

func (s sensorScope) SoleSensor(catalog.TableID) (string, bool) { return s.name, true }

func TestManyIdleSensorsLeaveMemoryAndComeBack(t *testing.T) {
	const names, each = 3000, 10
	r := newSealedRange(t)
	named := func(i int, from int64) []backend.Reading {
		readings := steady(keys.Device("p", "l", fmt.Sprint(i%10)), from, each)
		for k := range readings {
			readings[k].Sensor = fmt.Sprint("batch", i/2)
		}
		return readings
	}
	for i := range names {
		r.do(command.EncodeReadings(nil, named(i, epoch)))
	}
	r.sealAll()
	r.evict(1 << 20)
	check(t, save(r.Range))
	if r.restart(); r.Size().Sensors > 0 {
		t.Errorf("%d sensors are in memory", r.Size().Sensors)
	}
	expectCount(t, r.Range, r.stamp, math.MinInt64, names*each)

	recent := openAt(r.Range, r.stamp)
	recent.Narrow(scan.TableScope{Table: readingsTable, Cutoff: epoch + 3600*second})
	check(t, recent.Batches(func(b scan.Batch) error {
		if loaded := b.Sensors(readingsTable); len(loaded) > 0 {
			t.Errorf("a read of later times loads %d sensors", len(loaded))
		}
		return nil
	}))
	recent.Close()

	for _, i := range []int{0, 14, 1235, names - 1} {
		sole, count := openAt(r.Range, r.stamp), int64(0)
		name := named(i, epoch)[0].Sensor
		sole.Narrow(sensorScope{scan.TableScope{Table: readingsTable}, name})
		check(t, sole.Batches(func(b scan.Batch) error {
			if loaded := b.Sensors(readingsTable); !slices.Equal(loaded, []string{name}) {
				t.Fatalf("a read of %s loads %d sensors", name, len(loaded))
			}
			sums := make([]scan.Summary, len(b.Devices()))
			err := b.Summarize(readingsTable, 0, allDevices(b), corrections.EveryTime, scan.NeedCount, sums)
			for _, sum := range sums {
				count += sum.Count
			}
			return err
		}))
		if sole.Close(); count != 2*each {
			t.Errorf("a read of %s counts %d readings", name, count)
		}
	}

	r.stamp++
	if result := appendReadings(r.Range, r.stamp, named(0, epoch+5*second)); len(result.Skipped) != each-1 || r.Size().Sensors != 2 {
		t.Errorf("a sensor that comes back skips %v, and %d are in memory", result.Skipped, r.Size().Sensors)
	}
	expectCount(t, r.Range, r.stamp, math.MinInt64, names*each+1)
}

// This is a known issue, so the test is expected to fail. No cache keeps the sensors that a read has brought back.
func TestAReadOfAllTimeLoadsIdleSensorsOnce(t *testing.T) {
	const names = 3000
	r := newSealedRange(t)
	for i := range names {
		readings := steady(keys.Device("p", "l", fmt.Sprint(i%10)), epoch, 1)
		readings[0].Sensor = fmt.Sprint("batch", i)
		r.do(command.EncodeReadings(nil, readings))
	}
	r.sealAll()
	r.evict(1 << 20)
	check(t, save(r.Range))
	allocations := testing.AllocsPerRun(1, func() {
		view := openAt(r.Range, r.stamp)
		defer view.Close()
		listed := 0
		check(t, view.Batches(func(b scan.Batch) error {
			listed += len(b.Sensors(readingsTable))
			return nil
		}))
		if listed != names || r.Size().Sensors > 0 {
			t.Fatalf("%d sensors are listed, and %d in memory", listed, r.Size().Sensors)
		}
	})
	if allocations >= names {
		t.Skipf("expected to fail: a second read makes %.0f allocations", allocations)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

func TestASensorTakesAnyNumberOfBackfillsNewestFirst(t *testing.T) {
	const loads = corrections.OldMaxLayers + 100
	r := newSealedRange(t)
	r.do(command.EncodeReadings(nil, steady(deviceA, epoch, 1)))
	for i := range int64(loads) {
		r.do(command.EncodeBackfill(nil, command.Terms{Since: r.stamp, Checked: r.stamp, Whole: true}, steady(deviceA, epoch-(i+1)*second, 1), nil))
	}
	r.sealAll()
	for _, step := range r.NextFlattens(epoch) {
		r.do(must(r.WriteFlattened(t.Context(), step, r.stamp, r.output)).Encode(nil))
	}
	if layers := r.Size().Sensors; layers != 1 {
		t.Errorf("the sensor still has %d layers", layers)
	}
	expectCount(t, r.Range, r.stamp, math.MinInt64, loads+1)
}

// TestRandomHistoriesWithSensorsOnDisk has most sensors leave memory between any two commands.
func TestRandomHistoriesWithSensorsOnDisk(t *testing.T) {
	for seed := range uint64(tier.Seeds(*seeds)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			defer w.close()
			for range 200 {
				[]func(){w.correctSome, w.deleteSomeWhole}[seed/2%2]()
				w.sealingStep()
				if n := pick(w.random, w.nodes); w.random.IntN(3) == 0 {
					r := pick(w.random, n.ranges)
					w.tend(r)
					w.evict(r)
				}
			}
			if !slices.ContainsFunc(w.nodes[0].ranges, func(r *Range) bool { return r.published.Load().hasIdle }) {
				t.Error("no sensor left memory")
			}
		})
	}
}
