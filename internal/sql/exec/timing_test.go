package exec_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"shoal/internal/contract/backend"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// loadPlant fills plant p01 with lines of devices that have five sensors, and for each
// line the given number of readings of each sensor, 4.8 s apart and up to now.
func loadPlant(t testing.TB, c backend.Writer, schema backend.Schema, devices int, samples ...int) {
	loadValues(t, c, schema, devices, samples, func(random *rand.Rand, _ string, _ float64) float64 { return float64(random.IntN(1000)) / 1000 })
}

// usualValue keeps near a level of the device's own, within the range of a sensor name.
func usualValue(random *rand.Rand, sensor string, level float64) float64 {
	low, width := 5.0, 20.0
	switch sensor {
	case "pressure":
		low, width = 3.5, 5
	case "temperature":
		low, width = 40, 38
	case "vibration":
		low, width = 0, 4.5
	}
	return math.Round(1000*(low+width*(0.9*level+0.1*random.Float64()))) / 1000
}

func loadValues(t testing.TB, c backend.Writer, schema backend.Schema, devices int, samples []int, value func(_ *rand.Rand, sensor string, level float64) float64) {
	const period = 4800 * types.Millisecond
	random, tables, now := rand.New(rand.NewPCG(1, 1)), schema.Catalog().Tables, schema.Now()
	for line, samples := range samples {
		var rows []backend.Mutation
		put := func(table string, row ...types.Value) {
			device, rowKey := tables[table].Key(row)
			rows = append(rows, backend.Mutation{Table: tables[table].ID, Device: device, RowKey: rowKey, New: row})
		}
		var readings []backend.Reading
		for device := range devices {
			names := []types.Value{types.NewText("p01"), types.NewText(fmt.Sprint("l", line)), types.NewText(fmt.Sprintf("d%04d", device))}
			put("equipment", append(names[:3:3], types.NewText(fmt.Sprint("model-", random.IntN(12))), types.NewText("vendor"), types.NewTimestamp(0))...)
			for id := range random.IntN(5) {
				status := map[bool]string{false: "closed", true: "open"}[random.IntN(10) == 0]
				put("work_orders", append(names[:3:3], types.NewInt(int64(id)), types.NewText(status), types.NewInt(1), types.NewTimestamp(now-random.Int64N(10*types.Minute)), types.NewText("summary"))...)
			}
			key := keys.Device(names[0].Text(), names[1].Text(), names[2].Text())
			for _, sensor := range []string{"current", "flow", "pressure", "temperature", "vibration"} {
				first, level := now-int64(samples)*period+random.Int64N(4800)*types.Millisecond, math.Mod(float64(device*len(sensor))*math.Phi, 1)
				for i := range int64(samples) {
					readings = append(readings, backend.Reading{Device: key, Table: tables["readings"].ID, Sensor: sensor, Time: first + i*period, Value: value(random, sensor, level)})
				}
			}
			if len(readings) < 100_000 && device < devices-1 {
				continue
			}
			if _, err := c.WriteReadings(t.Context(), readings, backend.WriteOptions{}); err != nil {
				t.Fatal(err)
			}
			readings = readings[:0]
		}
		if _, err := c.Save(t.Context(), rows, backend.Author{}); err != nil {
			t.Fatal(err)
		}
	}
}

type discard struct{ sqltest.Sink }

func (*discard) Rows([][]types.Value) error { return nil }

func (*discard) Complete(string) error { return nil }

// cpuTime returns what the process has used, which a busy machine disturbs less than wall time.
func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// formLines gives a plant of 12,000 devices. The line that most forms read has three hours of history.
var formLines = []int{200, 200, 200, 2250, 200, 200, 200, 200}

const formSchema = `CREATE TABLE models (model text PRIMARY KEY, limit_value float8);
	INSERT INTO models SELECT 'model-' || n, 0.99 FROM generate_series(0, 11) n;
	CREATE TABLE shifts (name int PRIMARY KEY, starts timestamptz, ends timestamptz);
	INSERT INTO shifts SELECT n, now() - n * interval '3 min', now() - (n - 1) * interval '3 min' FROM generate_series(1, 3) n;
	CREATE TABLE limits (sensor text PRIMARY KEY, low float8, high float8);
	INSERT INTO limits VALUES ('temperature', 0, 77), ('vibration', 0, 4.4), ('pressure', 0.001, 8.2);
	CREATE VIEW enriched AS SELECT r.*, e.model FROM readings r LEFT JOIN equipment e USING (plant, line, device)`

// eachForm visits the forms and their spellings.
func eachForm(b *testing.B, visit func(name, query string)) {
	eachQuery(b, "testdata/forms.sql", visit)
	eachQuery(b, "testdata/spellings.sql", visit)
}

// eachQuery visits the queries in a file.
func eachQuery(t testing.TB, path string, visit func(name, query string)) {
	forms, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for form := range strings.SplitSeq(string(forms), "\n\n") {
		name, query, _ := strings.Cut(strings.TrimPrefix(form, "-- "), "\n")
		visit(name, query)
	}
}

// BenchmarkForms times each form from its text to its rows.
func BenchmarkForms(b *testing.B) {
	c := sqltest.New(b)
	loadPlant(b, c, c, 1500, formLines...)
	s := c.Session(b)
	s.Must(formSchema)
	eachForm(b, func(name, query string) { measure(b, s, name, query) })
}

// BenchmarkDashboards does the same for queries as tools and plant engineers write them.
func BenchmarkDashboards(b *testing.B) {
	c := sqltest.New(b)
	loadValues(b, c, c, 1500, formLines, usualValue)
	s := c.Session(b)
	eachQuery(b, "testdata/plant_tables.sql", func(_, script string) { s.Must(script) })
	for _, path := range []string{"testdata/dashboards.sql", "testdata/operations.sql"} {
		eachQuery(b, path, func(name, query string) { measure(b, s, name, query) })
	}
}

// BenchmarkProtocols times each form as one client of three nodes sees it: sent as text, parsed
// each time by the extended protocol, and prepared.
func BenchmarkProtocols(b *testing.B) {
	nodes := nodetest.Start(b, 3)
	nodes.AwaitReplication()
	connection := nodes.Connect(0)
	if _, err := connection.Exec(b.Context(), formSchema); err != nil {
		b.Fatal(err)
	}
	loadPlant(b, nodes.Node(0).Router(), nodes.Node(0).Meta(), 1500, formLines...)
	modes := []pgx.QueryExecMode{pgx.QueryExecModeSimpleProtocol, pgx.QueryExecModeExec, pgx.QueryExecModeCacheStatement}
	eachForm(b, func(name, query string) {
		for i, protocol := range []string{"simple", "unnamed", "prepared"} {
			run := func(b *testing.B) {
				rows, _ := connection.Query(b.Context(), query, modes[i])
				rows.Close()
				if rows.Err() != nil {
					b.Fatal(rows.Err())
				}
			}
			b.Run(protocol+"/"+name, func(b *testing.B) {
				for run(b); b.Loop(); {
					run(b)
				}
			})
		}
	})
}

// BenchmarkLongWindows reads a day of a line's history, and a month of one sensor's.
func BenchmarkLongWindows(b *testing.B) {
	const samplesPerDay = 18_000
	day, month := sqltest.New(b), sqltest.New(b)
	loadPlant(b, day, day, 1500, samplesPerDay)
	loadPlant(b, month, month, 1, 30*samplesPerDay)
	for _, window := range []string{"30 minutes", "1 hour", "8 hours", "24 hours"} {
		measure(b, day.Session(b), "line/"+window, `SELECT model, avg(value) FROM readings JOIN equipment USING (plant, line, device)
			WHERE plant = 'p01' AND line = 'l0' AND sensor = 'vibration' AND ts > now() - interval '`+window+`' GROUP BY 1`)
	}
	measure(b, month.Session(b), "sensor/30 days hourly", `SELECT time_bucket('1 hour', ts), avg(value), max(value) FROM readings
		WHERE plant = 'p01' AND line = 'l0' AND device = 'd0000' AND sensor = 'vibration' AND ts > now() - interval '30 days' GROUP BY 1 ORDER BY 1`)
}

func measure(b *testing.B, s *sqltest.Session, name, query string) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		sink := &discard{}
		// The cache of archived blocks takes a few runs to fill.
		for range 8 {
			s.Must(query)
		}
		start := cpuTime(b)
		for b.Loop() {
			if err := s.Session.Run(b.Context(), query, sink); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64((cpuTime(b)-start).Microseconds())/float64(b.N), "cpu-µs/op")
	})
}
