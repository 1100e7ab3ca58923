package exec_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"shoal/internal/sql/sqltest"
	"shoal/internal/tools/bench/workload"
)

// pasted returns a workload's query on a line of plant p01, with a window of its own.
func pasted(q *workload.Query, random *rand.Rand, line int) string {
	to := time.Now()
	from := to.Add(-q.Window + time.Duration(random.Int64N(int64(q.Window-q.MinWindow)+1))*min(q.MinWindow, 1))
	device := random.IntN(1000)
	return strings.NewReplacer(
		"{plant}", "'p01'", "{line}", fmt.Sprintf("'l%d'", line),
		"{device}", fmt.Sprintf("'d%04d'", device), "{first_device}", fmt.Sprintf("'d%04d'", device), "{last_device}", fmt.Sprintf("'d%04d'", device+49),
		"{sensor}", "'vibration'", "'speed'", "'flow'", "{from}", from.Format("'"+time.RFC3339Nano+"'"), "{to}", to.Format("'"+time.RFC3339Nano+"'"),
	).Replace(strings.NewReplacer("{window ts}", "ts BETWEEN {from} AND {to}", "{window r.ts}", "r.ts BETWEEN {from} AND {to}").Replace(q.SQL))
}

// BenchmarkLine times the queries of two workloads, from text to rows, on lines of 2,140 devices:
// a hot one, and seven in turn with no room for an index.
func BenchmarkLine(b *testing.B) {
	const devices, lines = 2140, 7
	for _, state := range []string{"hot", "cold"} {
		b.Run(state, func(b *testing.B) {
			c, random, turns := sqltest.New(b), rand.New(rand.NewPCG(1, 2)), 1
			if state == "cold" {
				turns = lines
				c.DisableIndexes()
			}
			loadPlant(b, c, c, devices, 200, 200, 200, 200, 200, 200, 200)
			s := c.Session(b)
			for _, name := range []string{"control-room", "veltra"} {
				w, err := workload.Load(name)
				if err != nil {
					b.Fatal(err)
				}
				for _, q := range w.Queries {
					b.Run(q.Name, func(b *testing.B) {
						texts, sink := make([]string, 512), &discard{}
						for i := range texts {
							texts[i] = pasted(&q, random, i%turns)
							s.Must(texts[i])
						}
						start := cpuTime(b)
						for i := 0; b.Loop(); i++ {
							if err := s.Session.Run(b.Context(), texts[i%len(texts)], sink); err != nil {
								b.Fatal(err)
							}
						}
						b.ReportMetric(float64((cpuTime(b)-start).Microseconds())/float64(b.N), "cpu-µs/op")
					})
				}
			}
		})
	}
}
