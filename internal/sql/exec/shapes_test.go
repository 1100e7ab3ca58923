package exec_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// fleetShape has as many lines to a plant, devices to a line, and sensors and work orders to a device.
type fleetShape struct {
	name                                    string
	plants, lines, devices, sensors, orders int
	// ownNames gives all sensors but vibration a name that no other device has, like a historian's tags.
	ownNames bool
}

// Each has 48,000 sensors.
var fleetShapes = []fleetShape{
	{"usual", 1, 8, 1500, 4, 2, false},
	{"short_lines", 1, 1500, 8, 4, 2, false},
	{"one_line", 1, 1, 12000, 4, 2, false},
	{"many_plants", 500, 3, 8, 4, 2, false},
	{"wide_devices", 1, 8, 20, 300, 2, false},
	{"own_names", 1, 8, 300, 20, 2, true},
	{"many_orders", 1, 8, 1500, 4, 50, false},
}

// load gives each sensor 15 minutes of readings.
func (f fleetShape) load(t testing.TB, c *sqltest.Cluster) {
	const period, samples = 5 * types.Second, 180
	random, tables, now := rand.New(rand.NewPCG(1, 1)), c.Catalog().Tables, c.Now()
	var rows []backend.Mutation
	put := func(table string, row ...types.Value) {
		device, rowKey := tables[table].Key(row)
		rows = append(rows, backend.Mutation{Table: tables[table].ID, Device: device, RowKey: rowKey, New: row})
	}
	var readings []backend.Reading
	for n, all := 0, f.plants*f.lines*f.devices; n < all; n++ {
		plant, line, device := fmt.Sprint("p", n/f.devices/f.lines), fmt.Sprint("l", n/f.devices%f.lines), fmt.Sprintf("d%05d", n%f.devices)
		p, l, d := types.NewText(plant), types.NewText(line), types.NewText(device)
		put("equipment", p, l, d, types.NewText(fmt.Sprint("model-", random.IntN(12))), types.NewText("vendor"), types.NewTimestamp(0))
		for id := range int64(f.orders) {
			status := map[bool]string{false: "closed", true: "open"}[random.IntN(5*f.orders) == 0]
			put("work_orders", p, l, d, types.NewInt(id), types.NewText(status), types.NewInt(id%3), types.NewTimestamp(now-random.Int64N(types.Day)), types.NewText("summary"))
		}
		for s := range f.sensors {
			sensor := fmt.Sprint("s", s)
			if s == 0 {
				sensor = "vibration"
			} else if f.ownNames {
				sensor = fmt.Sprint("tag", n, ".", sensor)
			}
			key, first, level := keys.Device(plant, line, device), now-samples*period+random.Int64N(5000)*types.Millisecond, random.Float64()
			for i := range int64(samples) {
				readings = append(readings, backend.Reading{Device: key, Table: tables["readings"].ID, Sensor: sensor, Time: first + i*period, Value: usualValue(random, sensor, level)})
			}
		}
		if len(readings) < 100_000 && n < all-1 {
			continue
		}
		if _, err := c.WriteReadings(t.Context(), readings, backend.WriteOptions{}); err != nil {
			t.Fatal(err)
		}
		if _, err := c.Save(t.Context(), rows, backend.Author{}); err != nil {
			t.Fatal(err)
		}
		readings, rows = readings[:0], nil
	}
}

// BenchmarkFleetShapes times the same queries in fleets of one size that are divided differently.
func BenchmarkFleetShapes(b *testing.B) {
	for _, shape := range fleetShapes {
		b.Run(shape.name, func(b *testing.B) {
			c := sqltest.New(b)
			c.SetLeastLine(exec.DefaultLeastLine)
			shape.load(b, c)
			s := c.Session(b)
			eachQuery(b, "testdata/shapes.sql", func(name, query string) { measure(b, s, name, query) })
		})
	}
}

// Each device has a few of many names. Some sensors have blocks, and some only a reading in the log.
func TestSparseSensorNamesReadLikeRows(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`CREATE TABLE copied (id int PRIMARY KEY, plant text, line text, device text, sensor text, ts timestamptz, value float8);
		INSERT INTO equipment (plant, line, device, model) SELECT 'p', 'l', 'd' || d, 'm' || d % 3 FROM generate_series(0, 140) d`)
	s.Must(`INSERT INTO copied SELECT (d * 3 + k) * 100 + n, 'p', 'l', 'd' || d, 's' || (d * 7 + k * 11) % 50, '2026-01-01'::timestamptz + n * interval '5 s', d + n
		FROM generate_series(0, 149) d, generate_series(0, 2) k, generate_series(0, 59) n WHERE d % 5 > 0 OR n = 59`)
	s.Must(`INSERT INTO readings SELECT plant, line, device, sensor, ts, value FROM copied WHERE id / 300 % 5 > 0 ORDER BY id`)
	s.Must(`INSERT INTO readings SELECT plant, line, device, sensor, ts, value FROM copied WHERE id / 300 % 5 = 0`)
	for _, query := range []string{
		"SELECT count(*), sum(value) FROM %s",
		"SELECT sensor, count(DISTINCT device), max(value) FROM %s GROUP BY 1 ORDER BY 1",
		"SELECT DISTINCT sensor FROM %s WHERE device > 'd90' ORDER BY 1",
		"SELECT model, sensor, sum(value) FROM %s JOIN equipment USING (plant, line, device) GROUP BY 1, 2 ORDER BY 1, 2",
		"SELECT model, count(DISTINCT device) FROM %s JOIN equipment USING (plant, line, device) WHERE sensor = 's7' AND device > 'd1' GROUP BY 1 ORDER BY 1",
		"SELECT device, time_bucket('2m', ts), sum(value) FROM %s GROUP BY 1, 2 ORDER BY 1, 2",
		"SELECT DISTINCT ON (device, sensor) device, sensor, value FROM %s ORDER BY 1, 2, ts DESC",
		"SELECT device, sensor, value FROM %s WHERE value::int %% 59 = 0 ORDER BY 1, 2, 3",
	} {
		if got, want := s.Must(fmt.Sprintf(query, "readings")).String(), s.Must(fmt.Sprintf(query, "copied")).String(); got != want || got == "" {
			t.Errorf("%s gave\n%.300s\nwant\n%.300s", query, got, want)
		}
	}
}

// A plant's short lines are read together, and get a timeline once they are read often. Longer lines and a range's end lie among them.
func TestShortLinesReadLikeRows(t *testing.T) {
	c := sqltest.New(t)
	c.Cut(keys.Prefix("p1", "l25").Start, keys.Device("p1", "l31", "d2"))
	s := c.Session(t)
	s.Must(`CREATE TABLE copied (plant text, line text, device text, sensor text, ts timestamptz, value float8, PRIMARY KEY (plant, line, device, sensor, ts));
		INSERT INTO equipment (plant, line, device, model) SELECT 'p' || p, 'l' || l, 'd' || d, 'm' || (l + d) % 3
		FROM generate_series(0, 1) p, generate_series(10, 39) l, generate_series(0, 11) d WHERE d < 2 + l % 4 OR l = 17`)
	add := func(first, last int) {
		for _, table := range []string{"copied", "readings"} {
			s.Must(fmt.Sprintf(`INSERT INTO %s SELECT plant, line, device, 'flow', '2026-01-01'::timestamptz + n * interval '1 s', (n * 7 + ascii(right(line, 1)) * ascii(right(device, 1))) %% 101
				FROM equipment, generate_series(%d, %d) n WHERE line <> 'l12' ORDER BY n`, table, first, last))
		}
	}
	add(0, 119)
	for round := range 4 {
		for _, query := range []string{
			"SELECT count(*), sum(value) FROM %s WHERE plant = 'p1' AND ts > '2026-01-01 00:00:17'",
			"SELECT plant, time_bucket('30s', ts), count(*), max(value) FROM %s WHERE sensor = 'flow' AND ts > '2026-01-01 00:00:05' GROUP BY 1, 2 ORDER BY 1, 2",
			"SELECT plant, line, count(*), sum(value) FROM %s WHERE sensor = 'flow' AND ts > '2026-01-01 00:00:11' GROUP BY 1, 2 ORDER BY 1, 2",
			"SELECT right(line, 1), model, sum(value) FROM %s JOIN equipment USING (plant, line, device) WHERE plant = 'p0' GROUP BY 1, 2 ORDER BY 1, 2",
			"SELECT model, count(*), min(value) FROM %s JOIN equipment USING (plant, line, device) WHERE plant = 'p1' AND ts > '2026-01-01 00:00:03' GROUP BY 1 ORDER BY 1",
			"SELECT line, count(DISTINCT device), count(*) FILTER (WHERE value > 60) FROM %s WHERE plant = 'p0' GROUP BY 1 ORDER BY 1",
			"SELECT sum(value) FROM %s WHERE plant = 'p0' AND line LIKE '%%3'",
			"SELECT sum(value) FROM %s WHERE plant = 'p0' AND (line LIKE '%%3' OR device = 'd1')",
			"SELECT sum(value) FROM %s r JOIN equipment e USING (plant, line, device) WHERE r.line LIKE '%%4' OR model = 'm1'",
		} {
			want := s.Must(fmt.Sprintf(query, "copied")).String()
			for range 10 {
				if got := s.Must(fmt.Sprintf(query, "readings")).String(); got != want || got == "" {
					t.Fatalf("in round %d, %s gave\n%.300s\nwant\n%.300s", round, query, got, want)
				}
			}
		}
		add(120+5*round, 124+5*round)
		s.Must(fmt.Sprintf("UPDATE equipment SET model = 'm%d' WHERE line = 'l2%[1]d'", round))
	}
}
