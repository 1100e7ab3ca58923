package exec_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// rawReadings is how many readings each query of BenchmarkRaw needs.
const rawReadings = 290_000

// loadFastSensors gives some devices a sensor that reports 100 times a second, and returns its readings as CSV too.
func loadFastSensors(b *testing.B, c *sqltest.Cluster, devices int) string {
	random, table, start := rand.New(rand.NewPCG(1, 1)), c.Catalog().Tables["readings"].ID, time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	var csv strings.Builder
	for device := range devices {
		name := fmt.Sprintf("d%04d", device)
		readings := make([]backend.Reading, rawReadings/devices)
		for i := range readings {
			at := start.Add(time.Duration(10*i+random.IntN(3)) * time.Millisecond)
			value := math.Round(1000*(50+2*math.Sin(float64(i)/700)+random.NormFloat64())) / 1000
			readings[i] = backend.Reading{Device: keys.Device("p", "l", name), Table: table, Sensor: "s", Time: at.UnixMicro(), Value: value}
			fmt.Fprintf(&csv, "%s,%s,%g\n", name, types.Format(types.Timestamptz, types.NewTimestamp(at.UnixMicro()), nil), value)
		}
		if _, err := c.WriteReadings(b.Context(), readings, backend.WriteOptions{}); err != nil {
			b.Fatal(err)
		}
	}
	return csv.String()
}

// BenchmarkRaw times queries that need each reading, from text to rows: over one sensor, and over 100. If duckdb
// is on the PATH, it also times that on one thread, over a table in memory of just those rows, and compares the answers.
func BenchmarkRaw(b *testing.B) {
	for _, devices := range []int{1, 100} {
		b.Run(fmt.Sprint(devices), func(b *testing.B) {
			c, csv, where := sqltest.New(b), filepath.Join(b.TempDir(), "readings.csv"), "plant = 'p' AND line = 'l' AND sensor = 's'"
			if err := os.WriteFile(csv, []byte(loadFastSensors(b, c, devices)), 0o600); err != nil {
				b.Fatal(err)
			}
			if devices == 1 {
				where += " AND device = 'd0000'"
			}
			s := c.Session(b)
			eachQuery(b, "testdata/raw.sql", func(name, template string) {
				b.Run(name, func(b *testing.B) {
					query, sink := strings.ReplaceAll(template, "{readings}", "(SELECT * FROM readings WHERE "+where+") r"), &discard{}
					// The cache of archived blocks takes a few runs to fill.
					for range 4 {
						s.Must(query)
					}
					for b.Loop() {
						if err := s.Session.Run(b.Context(), query, sink); err != nil {
							b.Fatal(err)
						}
					}
					own := float64(b.Elapsed()) / float64(b.N) / rawReadings
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(own, "ns/reading")
					if _, err := exec.LookPath("duckdb"); err == nil {
						answer, took := runDuckDB(b, csv, strings.ReplaceAll(template, "{readings}", "readings"))
						compareAnswers(b, s.Must(query).String(), answer)
						b.ReportMetric(took/rawReadings, "duckdb-ns/reading")
						b.ReportMetric(took/rawReadings/own, "times-faster")
					}
				})
			})
		})
	}
}

// runDuckDB returns a prepared query's answer, and the nanoseconds of its fastest run less those of a query that reads nothing.
func runDuckDB(b *testing.B, csv, query string) (answer string, nanoseconds float64) {
	const runs, clock = 8, "SELECT 'clock ' || epoch_us(now());\n"
	command := exec.CommandContext(b.Context(), "duckdb", "-list", "-noheader", "-bail")
	// Timestamps without a zone are DuckDB's faster kind.
	command.Stdin = strings.NewReader("SET threads = 1; CREATE TABLE readings (device text, ts timestamp, value float8); COPY readings FROM '" + csv + "' (HEADER false);\n" +
		"PREPARE nothing AS SELECT 1; PREPARE query AS " + strings.ReplaceAll(query, "timestamptz", "timestamp") + ";\n" + clock +
		strings.Repeat("EXECUTE nothing;\n"+clock+"EXECUTE query;\n"+clock, runs))
	output, err := command.CombinedOutput()
	if err != nil {
		b.Fatalf("%v: %s", err, output)
	}
	fastest, before := [2]float64{math.Inf(1), math.Inf(1)}, 0.0
	for i, part := range strings.Split(string(output), "clock ")[1:] {
		micros, rows, _ := strings.Cut(part, "\n")
		now, err := strconv.ParseFloat(micros, 64)
		if err != nil {
			b.Fatal(err)
		}
		if i > 0 {
			fastest[i%2] = min(fastest[i%2], 1000*(now-before))
		}
		if before = now; i%2 == 1 {
			answer = rows
		}
	}
	return answer, fastest[0] - fastest[1]
}

// compareAnswers lets numbers differ in their last digits.
func compareAnswers(b *testing.B, got, want string) {
	isSeparator := func(c rune) bool { return c == '|' || c == '\n' || c == ' ' }
	own, others := strings.FieldsFunc(got, isSeparator), strings.FieldsFunc(want, isSeparator)
	if len(own) != len(others) {
		b.Fatalf("got\n%s\nwant\n%s", got, want)
	}
	for i := range own {
		x, _ := strconv.ParseFloat(own[i], 64)
		y, err := strconv.ParseFloat(others[i], 64)
		if own[i] != others[i] && (err != nil || math.Abs(x-y) > 1e-6*math.Abs(y)) {
			b.Errorf("got %s, want %s", own[i], others[i])
		}
	}
}
