package storage

import (
	"testing"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
)

// review reads one line as a look back over a shift does: a window of up to two hours, which
// half of the time ends up to an hour ago. The turn chooses a sum, a maximum or a chart.
func (p *plant) review(b *testing.B, line, turn int, out []scan.Summary) {
	const hour, width = 3600 * second, 240 * second
	window, buckets, need := scan.Window{To: p.now - p.random.Int64N(2)*p.random.Int64N(hour)}, scan.Buckets{}, scan.NeedSum
	window.From = window.To - p.random.Int64N(2*hour)
	var devices [scan.MaxBatchDevices]int32
	var classes [scan.MaxBatchDevices]uint8
	for i := range devices {
		devices[i] = int32(i)
	}
	sensor := min(turn%4/2, len(benchSensors)-1)
	switch turn % 4 {
	case 2:
		need, window.From = need|scan.NeedExtremes, window.To-p.random.Int64N(hour/3)
	case 3:
		need, buckets = need|scan.NeedExtremes, scan.Buckets{Start: window.From - window.From%width, Width: width}
	}
	p.read(b, p.lineSpan(line), func(batch scan.Batch) error {
		n := len(batch.Devices())
		if buckets.Width == 0 {
			return batch.Summarize(readingsTable, sensor, devices[:n], window, need, out)
		}
		all := scan.Classes{Devices: devices[:n], Of: classes[:n], Count: 1}
		return batch.(scan.ClassBatch).SummarizeClasses(readingsTable, sensor, all, window, buckets, need, out[:(window.To-buckets.Start)/width+1])
	})
}

// seal moves all that the plant has to segments.
func (p *plant) seal(b testing.TB) {
	apply := func(c *command.Sealing) {
		p.stamp++
		p.Apply(p.stamp, c.Encode(nil))
	}
	for range 2 {
		apply(&command.Sealing{Kind: command.Cut, Span: p.span})
	}
	seal, _, err := p.WriteUnsealed(b.Context(), must(p.SealTerms(p.store.expired.Load().Of)), 0, folderOutput{p.folder, p.stamp + 1})
	check(b, err)
	apply(seal)
}

// BenchmarkReview measures lines with three hours of history, from caches that are empty.
func BenchmarkReview(b *testing.B) {
	const lines = 8
	defer func(all []string) { benchSensors = all }(benchSensors)
	benchSensors = benchSensors[:2]
	p, out := newPlant(b, lines*lineDevices), make([]scan.Summary, scan.MaxBatchDevices)
	p.seal(b)
	for range 4 {
		p.run(45*time.Minute, 15*time.Minute)
		p.seal(b)
	}
	p.run(20*time.Second, time.Second)
	check(b, save(p.Range))
	caches := &p.store.caches
	// ask reads each of some lines that often a second, and returns the milliseconds of a read.
	ask := func(lines, perSecond, seconds int) float64 {
		var took time.Duration
		for turn := range perSecond * seconds {
			start := time.Now()
			for line := range lines {
				p.review(b, line, turn, out)
			}
			if took += time.Since(start); turn%perSecond == 0 {
				caches.Indexes.Sweep()
			}
		}
		return took.Seconds() * 1000 / float64(lines*perSecond*seconds)
	}
	run := func(name string, lines, perSecond, firstSeconds int) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				caches.Blocks.SetLimit(0)
				caches.Blocks.SetLimit(1 << 30)
				for caches.Indexes.Bytes() > 0 {
					caches.Indexes.Sweep()
				}
				b.ReportMetric(ask(lines, perSecond, firstSeconds), "ms/first")
				b.ReportMetric(ask(lines, perSecond, 3*firstSeconds), "ms/next")
				b.ReportMetric(ask(lines, perSecond, 4*firstSeconds), "ms/later")
				b.ReportMetric(float64(caches.Indexes.Bytes()>>20)/float64(lines), "index-MiB/line")
				b.ReportMetric(float64(caches.Blocks.Bytes()>>20)/float64(lines), "cache-MiB/line")
			}
		})
	}
	run("jump", 1, 500, 1)
	run("warm", lines, 10, 4)
	run("cool", lines, 2, 8)
}
