package storage

import (
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

var benchLines = flag.Int("lines", 16, "how many lines of 1,500 devices the benchmarks load")

const (
	lineDevices    = 1500
	gatewayDevices = 250
	period         = 4800_000
)

var benchSensors = []string{"current", "pressure", "speed", "temperature", "vibration"}

// plant is a store on the real disk, with sensors that report every 4.8 s.
type plant struct {
	*Range
	dir     string
	folder  *segment.Folder
	devices []keys.Key
	random  *rand.Rand
	stamp   topology.Stamp
	// round gives a value the digits that its sensor sends.
	round func(float64) float64
	// text, if set, takes the place of every value.
	text *backend.Detail
	// now is the time up to which the sensors have reported.
	now int64
	// applying is the time spent in Apply.
	applying time.Duration
	readings int
}

func newPlant(b testing.TB, devices int) *plant { return newPlantOn(b, vfs.Default, devices) }

func newPlantOn(b testing.TB, segments vfs.FS, devices int) *plant {
	p := &plant{dir: b.TempDir(), random: rand.New(rand.NewPCG(1, 2)), now: epoch}
	p.round = func(value float64) float64 { return math.Round(value*1000) / 1000 }
	p.folder = must(segment.OpenFolder(segments, filepath.Join(p.dir, "segments")))
	p.Range = must(Open(Options{FS: vfs.Default, Dir: p.dir, Logger: slog.New(slog.DiscardHandler), Segments: p.folder})).Create(statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
	b.Cleanup(func() { check(b, p.store.Close()) })
	for i := range devices {
		p.devices = append(p.devices, keys.Device("p01", fmt.Sprintf("l%03d", i/lineDevices), fmt.Sprintf("d%04d", i%lineDevices)))
	}
	return p
}

// run has each gateway send one command for every step of a while.
func (p *plant) run(while, step time.Duration) {
	var readings []backend.Reading
	var encoded []byte
	for end := p.now + while.Microseconds(); p.now < end; p.now += step.Microseconds() {
		p.stamp += topology.Stamp(step.Milliseconds())
		for first := 0; first < len(p.devices); first += gatewayDevices {
			readings = readings[:0]
			for device := first; device < min(first+gatewayDevices, len(p.devices)); device++ {
				readings = p.appendDue(readings, device, p.now+step.Microseconds())
			}
			encoded = command.EncodeWrite(encoded[:0], command.Terms{Fixed: true}, readings)
			start := time.Now()
			p.Apply(p.stamp, encoded)
			p.applying, p.readings = p.applying+time.Since(start), p.readings+len(readings)
		}
		p.Forget(p.stamp - min(p.stamp, 30_000))
	}
}

func (p *plant) appendDue(readings []backend.Reading, device int, until int64) []backend.Reading {
	for i, sensor := range benchSensors {
		phase := int64(device*len(benchSensors)+i) * 2654435761 % 4800 * 1000
		for due := (p.now-phase+period-1)/period*period + phase; due < until; due += period {
			value := 50 + 2*math.Sin(float64(due/second+phase)/1000) + p.random.Float64() - 0.5
			readings = append(readings, backend.Reading{
				Table: readingsTable, Device: p.devices[device], Sensor: sensor,
				Time: due + p.random.Int64N(41)*1000, Value: p.round(value), Detail: p.text,
			})
		}
	}
	return readings
}

func (p *plant) lineSpan(line int) keys.Span { return keys.Prefix("p01", fmt.Sprintf("l%03d", line)) }

func (p *plant) read(b testing.TB, span keys.Span, visit func(scan.Batch) error) {
	view := must(p.Open(Read{Span: span, Stamp: p.stamp}))
	check(b, view.Batches(visit))
	view.Close()
}

// summarize times Summarize of one sensor over lines that take turns.
func (p *plant) summarize(b *testing.B, lines int, length time.Duration, need scan.Need) {
	devices, out := make([]int32, scan.MaxBatchDevices), make([]scan.Summary, scan.MaxBatchDevices)
	for i := range devices {
		devices[i] = int32(i)
	}
	var window scan.Window
	turn := 0
	visit := func(batch scan.Batch) error {
		return batch.Summarize(readingsTable, turn/lines%len(benchSensors), devices[:len(batch.Devices())], window, need, out)
	}
	spans := make([]keys.Span, lines)
	for line := range spans {
		spans[line] = p.lineSpan(line)
	}
	b.ReportAllocs()
	for b.Loop() {
		window.To = p.now - p.random.Int64N(second)
		window.From = window.To - length.Microseconds() - p.random.Int64N(10*second)
		p.read(b, spans[turn%lines], visit)
		if lines > 1 {
			turn++
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/lineDevices, "ns/device")
}

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func dirBytes(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil && !entry.IsDir() {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

// BenchmarkLive measures a fleet that has been running for half an hour.
func BenchmarkLive(b *testing.B) {
	p := newPlant(b, *benchLines*lineDevices)
	empty := heapBytes()
	p.run(30*time.Minute, 10*time.Minute)
	b.Logf("bulk apply: %.0f ns a reading", float64(p.applying)/float64(p.readings))
	p.run(2*time.Minute, time.Second)
	b.Run("apply", func(b *testing.B) {
		p.applying, p.readings = 0, 0
		for b.Loop() {
			p.run(time.Second, time.Second)
		}
		b.ReportMetric(float64(p.applying)/float64(p.readings), "ns/reading")
		b.ReportMetric(float64(heapBytes()-empty)/float64(p.Size().Sensors), "heap-B/sensor")
	})
	b.Run("sum/hot", func(b *testing.B) { p.summarize(b, 1, 10*time.Minute, scan.NeedSum) })
	b.Run("sum/cold", func(b *testing.B) { p.summarize(b, *benchLines, 10*time.Minute, scan.NeedSum) })
	b.Run("spread/hot", func(b *testing.B) { p.summarize(b, 1, 10*time.Minute, scan.NeedSum|scan.NeedSpread) })
	b.Run("max/hot", func(b *testing.B) { p.summarize(b, 1, 10*time.Minute, scan.NeedSum|scan.NeedExtremes) })
	b.Run("last/hot", func(b *testing.B) { p.summarize(b, 1, 10*time.Minute, scan.NeedLast) })
	b.Run("sum/30min", func(b *testing.B) { p.summarize(b, 1, 30*time.Minute, scan.NeedSum) })
	b.Run("trend", func(b *testing.B) { p.buckets(b, 10*time.Minute, 15*time.Second) })
	b.Run("rows", p.scanOrders)
}

// BenchmarkSaves saves a fleet every 50 s for an hour, and loads a copy of each save.
func BenchmarkSaves(b *testing.B) {
	const saves = 72
	p := newPlant(b, *benchLines*lineDevices)
	p.run(30*time.Minute, 10*time.Minute)
	sensors, seen := float64(p.Size().Sensors), map[string]bool{}
	var saving, loading, slowest time.Duration
	var written, held int64
	p.readings = 0
	for range saves {
		p.run(50*time.Second, time.Second)
		start := time.Now()
		check(b, save(p.Range))
		saving += time.Since(start)
		for _, name := range must(vfs.Default.List(p.store.checkpoints.Dir)) {
			size := must(vfs.Default.Stat(filepath.Join(p.store.checkpoints.Dir, name))).Size()
			if held += size; !seen[name] {
				seen[name], written = true, written+size
			}
		}
		start = time.Now()
		check(b, p.store.loadGroups(must(readRecords(p.store.db))[0]))
		loading, slowest = loading+time.Since(start), max(slowest, time.Since(start))
	}
	b.ReportMetric(float64(written)/float64(p.readings), "written-B/reading")
	b.ReportMetric(float64(held)/saves/sensors, "held-B/sensor")
	b.ReportMetric(float64(saving)/saves/sensors, "save-ns/sensor")
	b.ReportMetric(float64(loading)/saves/sensors, "load-ns/sensor")
	b.ReportMetric(float64(slowest)/sensors, "slowest-load-ns/sensor")
}

func (p *plant) buckets(b *testing.B, length, width time.Duration) {
	window, found := scan.Window{From: p.now - length.Microseconds(), To: p.now}, 0
	count := func(int64, *scan.Summary) { found++ }
	visit := func(batch scan.Batch) error {
		return batch.SummarizeBuckets(readingsTable, 0, 0, window, 0, width.Microseconds(), scan.NeedSum|scan.NeedExtremes, count)
	}
	b.ReportAllocs()
	for b.Loop() {
		p.read(b, keys.Point(pick(p.random, p.devices)), visit)
	}
	b.ReportMetric(float64(found)/float64(b.N), "buckets")
}

// scanOrders times reading a line's rows just after one of them has changed.
func (p *plant) scanOrders(b *testing.B) {
	put := func(device keys.Key, id int) {
		plant, line, name := device.Names()
		row := []types.Value{
			types.NewText(plant), types.NewText(line), types.NewText(name), types.NewInt(int64(id)),
			types.NewText("open"), types.NewInt(2), types.NewTimestamp(p.now), types.NewText(fmt.Sprint("inspect ", name, id)),
		}
		m := backend.Mutation{Table: ordersTable, Device: device, RowKey: fmt.Sprint(id), New: row}
		p.stamp++
		p.Apply(p.stamp, (&command.Change{Kind: command.Insert, Mutations: []backend.Mutation{m}}).Encode(nil))
	}
	for i := range 2 * lineDevices {
		put(p.devices[i/2], i)
	}
	check(b, save(p.Range))
	p.Forget(p.stamp)
	visit := func(batch scan.Batch) error {
		return batch.ScanRows(scan.AllRows(ordersTable), func(scan.Rows) bool { return true })
	}
	b.ReportAllocs()
	for b.Loop() {
		put(pick(p.random, p.devices[:lineDevices]), int(p.stamp))
		p.read(b, p.lineSpan(0), visit)
	}
}

// BenchmarkDay measures a line's last 24 hours.
func BenchmarkDay(b *testing.B) {
	p := newPlant(b, lineDevices)
	p.run(25*time.Hour, 10*time.Minute)
	check(b, save(p.Range))
	b.Logf("%.0f ns to apply a reading, and %.2f bytes on disk", float64(p.applying)/float64(p.readings), float64(dirBytes(p.dir))/float64(p.readings))
	b.Run("sum", func(b *testing.B) { p.summarize(b, 1, 24*time.Hour, scan.NeedSum) })
	b.Run("hour", func(b *testing.B) { p.summarize(b, 1, time.Hour, scan.NeedSum) })
}

// BenchmarkMonth measures one sensor's 30 days in hourly buckets.
func BenchmarkMonth(b *testing.B) {
	p := newPlant(b, 50)
	p.run(30*24*time.Hour, time.Hour)
	check(b, save(p.Range))
	b.Run("hourly", func(b *testing.B) { p.buckets(b, 30*24*time.Hour, time.Hour) })
	b.Run("daily", func(b *testing.B) { p.buckets(b, 30*24*time.Hour, 24*time.Hour) })
}

// BenchmarkColdOrders measures reading two columns of a line's 30,000 work orders from the disk into the cache.
func BenchmarkColdOrders(b *testing.B) {
	p, statuses := newPlant(b, lineDevices), []string{"closed", "closed", "closed", "open"}
	for _, device := range p.devices[:lineDevices] {
		plant, line, name := device.Names()
		change := command.Change{Kind: command.Insert}
		for id := range int64(20) {
			row := []types.Value{
				types.NewText(plant), types.NewText(line), types.NewText(name), types.NewInt(id),
				types.NewText(pick(p.random, statuses)), types.NewInt(2), types.NewTimestamp(p.now), types.NewText("Check alignment after an alarm"),
			}
			change.Mutations = append(change.Mutations, backend.Mutation{Table: ordersTable, Device: device, RowKey: string(types.AppendKey(nil, row[3])), New: row})
		}
		p.stamp++
		p.Apply(p.stamp, change.Encode(nil))
	}
	check(b, save(p.Range))
	check(b, p.store.db.Flush())
	read := scan.RowRead{Table: ordersTable, Columns: scan.Column(3) | scan.Column(4)}
	for b.Loop() {
		p.store.rowCache.SetLimit(0)
		p.store.rowCache.SetLimit(1 << 30)
		p.read(b, p.lineSpan(0), func(batch scan.Batch) error { return batch.ScanRows(read, func(scan.Rows) bool { return true }) })
	}
}
