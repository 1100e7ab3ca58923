package difftest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"shoal/internal/sql/sqltest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// stepData has devices with no row, no orders or no readings, sensors that start late, and values that overflow or are not numbers.
func stepData(random *rand.Rand) (script, readings string) {
	var rows strings.Builder
	for device := range 20 {
		for i, sensor := range []string{"Z", "a", "a b", "b", "odd"} {
			at := dataStart.Add(time.Duration(random.IntN(3)) * time.Hour)
			for n := random.IntN(90); n > 0 && (device+i)%5 != 0 && device != 7; n-- {
				at = at.Add(time.Duration(1+random.IntN(200)) * time.Second)
				value := fmt.Sprint(float64(random.IntN(2000)-500) / 100)
				if sensor == "odd" && random.IntN(25) == 0 {
					value = pick(random, []string{"NaN", "Infinity", "-Infinity", "-0", "1.7e308", "1.7e308"})
				}
				fmt.Fprintf(&rows, "p\tl\td%02d\t%s\t%s\t%s\n", device, sensor, at.Format(time.RFC3339), value)
			}
		}
	}
	return `INSERT INTO equipment (plant, line, device, model, vendor)
		SELECT 'p', 'l', 'd' || lpad(n::text, 2, '0'), 'm' || n % 3, nullif('v' || n % 4, 'v0') FROM generate_series(0, 21) n WHERE n % 6 <> 2;
	INSERT INTO work_orders (plant, line, device, id, status, priority)
		SELECT 'p', 'l', 'd' || lpad((n % 13)::text, 2, '0'), n, CASE WHEN n % 3 = 0 THEN 'closed' ELSE 'open' END, nullif(n % 5, 0) FROM generate_series(1, 30) n;
	CREATE TABLE limits (sensor text PRIMARY KEY, high float8);
	INSERT INTO limits VALUES ('a', 5), ('b', NULL), ('odd', 9)`, rows.String()
}

// stepQuery returns a dashboard's query of one device or a few.
func stepQuery(r *rand.Rand) string {
	choose := func(choices ...string) string { return pick(r, choices) }
	device := func() string { return fmt.Sprintf("'d%02d'", r.IntN(23)) }
	sensor := func() string { return choose("'a'", "'b'", "'odd'", "'Z'", "'none'") }
	own := "w.plant = r.plant AND w.line = r.line AND w.device = r.device"
	join, joined, _ := strings.Cut(choose("|", "|", "JOIN equipment USING (plant, line, device)|model", "LEFT JOIN equipment USING (plant, line, device)|vendor",
		"JOIN work_orders o USING (plant, line, device)|status", "LEFT JOIN work_orders o USING (plant, line, device)|priority", "JOIN limits USING (sensor)|high",
		"LEFT JOIN (SELECT sensor AS name, high FROM limits) k ON name = sensor AND high > length(device) + 2|high"), "|")
	from := fmt.Sprintf("FROM readings r %s WHERE r.plant = 'p' AND r.line = 'l' AND r.device %s", join,
		choose("= "+device(), "= "+device(), "= "+device(), "IN ("+device()+", "+device()+")", "BETWEEN 'd01' AND "+device())) +
		choose("", "", " AND sensor = "+sensor(), " AND sensor = "+sensor(), " AND sensor IN ("+sensor()+", "+sensor()+")", " AND (sensor > 'a' OR sensor = 'Z')") +
		choose("", fmt.Sprintf(" AND ts > '%s'::timestamptz + interval '%d min'", dataStart.Format(time.RFC3339), r.IntN(200))) +
		choose("", "", "", " AND value > 3", " AND EXISTS (SELECT FROM work_orders w WHERE "+own+" AND w.status = 'open')")
	end := choose("", "", " LIMIT 1", " LIMIT 4", " LIMIT 3 OFFSET 2")
	if r.IntN(6) == 0 {
		return "SELECT DISTINCT ON (sensor, device) sensor, device, ts, value " + from + " ORDER BY sensor" + choose("", " DESC") + ", device, ts" + choose("", " DESC") + end
	}
	bucket := choose("time_bucket('10 min', ts)", "time_bucket('10 min', ts)", "to_timestamp(floor(extract(epoch FROM ts) / 420) * 420)", "date_trunc('hour', ts)", "extract(minute FROM ts)")
	keys := strings.Split(choose("sensor", "sensor", bucket, bucket, "sensor;"+bucket, bucket+";sensor", "device", "device;sensor", "device;"+bucket), ";")
	if joined != "" {
		keys = append(keys, joined)
	}
	figure := func() string {
		return choose("count(*)", "sum(value)", "avg(value)", "min(value)", "max(value)", "stddev(value)", "var_pop(value)", "max(ts)", "min(ts)", "last(value, ts)",
			"first(value, ts)", "max(value * 1.8 + 32)", "count(DISTINCT sensor)", "max(sensor)") + choose("", "", "", " FILTER (WHERE value > 12)")
	}
	columns := append(keys[:len(keys):len(keys)], figure(), figure(), choose(figure(), "100 / (count(*) - 3)", "(SELECT count(*) FROM work_orders WHERE device = 'd03' AND line = 'l' AND plant = 'p')"))
	order := make([]string, 1+r.IntN(len(columns)))
	for i := range order {
		order[i] = fmt.Sprint(choose(fmt.Sprint(i+1), fmt.Sprint(i+1), fmt.Sprint(i+1), fmt.Sprint(1+r.IntN(len(columns)))), choose("", "", "", " DESC"))
	}
	return fmt.Sprintf("SELECT %s %s GROUP BY %s%s ORDER BY %s%s", strings.Join(columns, ", "), from, strings.Join(keys, ", "),
		choose("", "", "", " HAVING count(*) > 2"), strings.Join(order, ", "), end)
}

func TestStepsMatchTheOperators(t *testing.T) {
	random := rand.New(rand.NewPCG(*seed, 0))
	script, readings := stepData(random)
	start := func(plain, remote bool) *sqltest.Session {
		c := sqltest.New(t)
		// An index by time is built when it happens to pay, and could change which rows tie.
		c.DisableIndexes()
		c.SetPlain(plain)
		c.Remote = remote
		s := c.Session(t)
		s.Must(script)
		_, err := s.Copy("COPY readings FROM STDIN", readings)
		must(t, err)
		return s
	}
	ask := func(s *sqltest.Session, text string) string {
		result, err := s.Run(text)
		if err != nil {
			return "ERROR " + sqlstate.From(err).Code
		}
		for _, row := range result.Rows {
			for i, value := range row {
				if value.Kind() == types.KindFloat {
					row[i] = types.NewText(approximate(value.Float()))
				}
			}
		}
		return result.String()
	}
	oracle, steps := start(true, true), map[string]*sqltest.Session{"own copies": start(false, false), "other nodes": start(false, true)}
	queries, answered := 500+tier.Seeds(*count/5), 0
	for range queries {
		text := stepQuery(random)
		want := ask(oracle, text)
		if want != "" && !strings.HasPrefix(want, "ERROR") {
			answered++
		}
		for place, s := range steps {
			if got := ask(s, text); got != want {
				t.Fatalf("%s\ngives on %s\n%s\nand by the operators\n%s", text, place, got, want)
			}
		}
	}
	if answered < queries/2 {
		t.Errorf("only %d of %d queries had rows", answered, queries)
	}
}
