package segment

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/workload"
	"shoal/internal/values/keys"
)

// line is one of veltra's, with its segments on the real disk. TMPDIR must be on one.
type line struct {
	fleet   *fleet.Fleet
	folder  *Folder
	devices []keys.Key
	parts   []Part
}

const benchStart = 20_000 * day

func newLine(b *testing.B, overrides ...string) *line {
	w, err := workload.Load("veltra", overrides...)
	check(b, err)
	l := &line{fleet: fleet.New(w, rand.Uint64(), "", fleet.Time(benchStart-hour)), folder: openFolder(b, vfs.Default, b.TempDir())}
	for device := range l.fleet.Lines[0].Len() {
		l.devices = append(l.devices, keys.Device(l.fleet.Names(&l.fleet.Lines[0], device)))
	}
	return l
}

// seal writes some sensor names' readings from one time up to another, and returns the time that the writer took.
func (l *line) seal(b *testing.B, sensors int, from, end int64) (_ Info, took time.Duration) {
	draft, err := l.folder.NewDraft()
	check(b, err)
	w := NewWriter(draft, NewID(), Summarized)
	var own readings
	for sensor, name := range l.fleet.SensorNames[:sensors] {
		for device, key := range l.devices {
			own.times, own.values = own.times[:0], own.values[:0]
			series := l.fleet.Series(&l.fleet.Lines[0], device, sensor)
			for r := range series.Readings(fleet.Time(from-1), fleet.Time(end-1)) {
				own.times, own.values = append(own.times, int64(r.Time)), append(own.values, float64(r.Thousandths)/1000)
			}
			start := time.Now()
			check(b, w.Add(name, key, own.times, own.values))
			took += time.Since(start)
		}
	}
	info, err := w.Finish()
	check(b, err)
	check(b, draft.Keep(File{Ref: info.Ref}))
	l.parts = append(l.parts, info.Part())
	return info, took
}

// read times sums of one sensor name by device and bucket. Cold reads have nothing in any cache of this machine.
func (l *line) read(b *testing.B, name string, sensors, devices int, width int64, window func() scan.Window) {
	for _, cold := range []bool{true, false} {
		b.Run(name+map[bool]string{true: "/cold", false: "/warm"}[cold], func(b *testing.B) {
			var reader Reader
			var took []time.Duration
			cache := new(Cache)
			for b.Loop() {
				for i := 0; cold && i < len(l.parts); i++ {
					file, err := os.Open(l.folder.path(File{Ref: l.parts[i].Ref}))
					check(b, err)
					check(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
					check(b, file.Close())
					cache.SetLimit(0)
				}
				cache.SetLimit(1 << 30)
				sensor, first, w := rand.IntN(sensors), rand.IntN(len(l.devices)-devices+1), window()
				start, counts := time.Now(), make([]int64, devices)
				for i, device := range l.devices[first:][:devices] {
					if i%scan.MaxBatchDevices == 0 {
						reader.Reset(Files{Source: l.folder, Cache: cache}, l.fleet.SensorNames[sensor], l.parts, devices > 1)
					}
					counts[i] = sum(b, &reader, Query{Device: device, Window: w, Summaries: true, Width: width}).Count
				}
				took = append(took, time.Since(start))
				for i, count := range counts {
					series := l.fleet.Series(&l.fleet.Lines[0], first+i, sensor)
					if want := series.Count(fleet.Time(w.From-1), fleet.Time(w.To)); count != want {
						b.Fatalf("a device has %d readings, want %d", count, want)
					}
				}
			}
			slices.Sort(took)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(took[len(took)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(took[len(took)-1].Seconds()*1000, "worst-ms")
		})
	}
}

func sum(b *testing.B, reader *Reader, q Query) (s scan.Summary) {
	for reader.Seek(q); ; {
		switch piece, err := reader.Next(); {
		case err != nil:
			b.Fatal(err)
		case piece.Done():
			return s
		case piece.Summary != nil:
			block.Merge(&s, piece.Summary, scan.NeedSum)
		default:
			block.AddReadings(&s, piece.Times, piece.Values, scan.NeedSum)
		}
	}
}

// someWindow returns a function that picks a window within the first days.
func someWindow(length, days int64) func() scan.Window {
	return func() scan.Window {
		from := benchStart + rand.Int64N(days*day-length+1)
		return scan.Window{From: from, To: from + length - 1}
	}
}

// BenchmarkDays reads two days of a line.
func BenchmarkDays(b *testing.B) {
	l := newLine(b)
	sensors, devices := len(l.fleet.SensorNames), len(l.devices)
	for _, length := range []int64{hour / 4, 2 * hour, day} {
		info, took := l.seal(b, sensors, benchStart+day-length, benchStart+day)
		start, count := time.Now(), float64(info.Digest.Readings)
		check(b, Verify(l.folder, info, unpaced))
		b.Logf("%v: %.3f bytes a reading, %.1f ns to write and %.1f to verify", time.Duration(length*1000), float64(info.Bytes)/count, float64(took)/count, float64(time.Since(start))/count)
	}
	l.parts = l.parts[len(l.parts)-1:]
	l.seal(b, sensors, benchStart+day, benchStart+2*day)
	l.read(b, "line-hour", sensors, devices, 0, someWindow(hour, 2))
	l.read(b, "line-day", sensors, devices, 0, someWindow(day, 2))
	l.read(b, "line-day-by-5-minutes", sensors, devices, hour/12, someWindow(day, 2))
	l.read(b, "device-hour", sensors, 1, 0, someWindow(hour, 2))
	l.read(b, "device-day-by-5-minutes", sensors, 1, hour/12, someWindow(day, 2))
}

// BenchmarkMonths reads 13 months of a line by day. It has one sensor name, which reports every five minutes, since
// the tables of days are all that is read and are the same at any rate.
func BenchmarkMonths(b *testing.B) {
	const days = 395
	l := newLine(b, "writes.speed = 0.016")
	for i := range int64(days) {
		l.seal(b, 1, benchStart+i*day, benchStart+(i+1)*day)
	}
	l.read(b, "line", 1, len(l.devices), day, someWindow(days*day, days))
	l.read(b, "device", 1, 1, day, someWindow(days*day, days))
}
