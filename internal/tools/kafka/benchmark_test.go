package kafka

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// BenchmarkConsumer saves a backlog of b.N readings from 10,000 devices, of which a few are far busier, in three nodes.
func BenchmarkConsumer(b *testing.B) {
	for _, format := range []string{"json", "line", "untimed"} {
		for _, each := range []int{1, 10, 100} {
			b.Run(fmt.Sprint(format, "/", each), func(b *testing.B) { benchmarkConsumer(b, format, each) })
		}
	}
}

func benchmarkConsumer(b *testing.B, format string, each int) {
	r, random := newRig(b, 3, 12), rand.New(rand.NewPCG(1, 2))
	if r.config.Log = slog.New(slog.DiscardHandler); format == "line" {
		r.config.Format = format
	}
	producer, devices, records := r.producer(), rand.NewZipf(random, 1.1, 10, 9999), (b.N+each-1)/each
	start := time.Now().Add(-time.Duration(records) * time.Millisecond).UnixMilli()
	for i := range int64(records) {
		head, field, tail := fmt.Sprintf(`{"ts":%d,`, start+i), `"s%d":%.2f,`, "}"
		switch format {
		case "line":
			head, field, tail = "readings ", "s%d=%.2f,", fmt.Sprintf(" %d000000", start+i)
		case "untimed":
			head = "{"
		}
		value, device := []byte(head), devices.Uint64()
		for sensor := range each {
			value = fmt.Appendf(value, field, sensor, 100*random.Float64())
		}
		producer.Produce(b.Context(), &kgo.Record{Key: fmt.Appendf(nil, "p%d/l%d/d%d", device%4, device%40, device), Value: append(value[:len(value)-1], tail...), Timestamp: time.UnixMilli(start + i)}, nil)
	}
	r.must(producer.Flush(b.Context()))
	b.ResetTimer()
	r.start()
	r.awaitCommitted(int64(records))
	b.StopTimer()
	b.ReportMetric(float64(records*each)/b.Elapsed().Seconds(), "readings/s")
	r.expect("SELECT count(*)::text FROM readings", fmt.Sprint(records*each))
}
