package difftest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
)

// fastReadings returns sensors of very different lengths, so that batches are full, short, and end anywhere in a sensor.
// Their values are quarters, whose sums are exact. One sensor, which sorts between the others, also has values that no kernel takes.
func fastReadings(random *rand.Rand) string {
	var rows strings.Builder
	for device, count := range []int{2600, 3, 1024, 40, 1, 700} {
		for _, sensor := range []string{"a", "b", "amiss"}[:1+device%3] {
			at := dataStart
			for range count {
				at = at.Add(time.Duration(1+random.IntN(20)) * 10 * time.Millisecond)
				value := fmt.Sprint(float64(random.IntN(80)-20) / 4)
				if sensor == "amiss" && random.IntN(150) == 0 {
					value = pick(random, []string{"NaN", "Infinity", "-Infinity"})
				}
				fmt.Fprintf(&rows, "p\tl\td%d\t%s\t%s\t%s\n", device, sensor, at.Format(time.RFC3339Nano), value)
			}
		}
	}
	return rows.String()
}

func fastQuery(r *rand.Rand) query {
	test := func() string {
		return pick(r, []string{"value > 3", "value BETWEEN 0 AND 5", "(value < 0 OR value >= 12)", "abs(value - 4) > 2", "value <> 0 AND 1 / value > 0.25",
			"(value = 0 OR 8 / value < 1)", "nullif(value, 1) > 0", "(nullif(value, 2) < 3 AND value > -2)", "value * 2 > floor(value) + 5", "value >= 'NaN'",
			"(nullif(value, 2) > 9 OR nullif(value, 5) < 3)", "((nullif(value, 2) > 1 AND nullif(value, 0) < 9) IS NULL)"})
	}
	number := func() string {
		return pick(r, []string{"value", "value", "value * value", "abs(value - 5)", "power(value - 2, 3)", "floor(value / 2)", "greatest(value, 1)", "-value",
			"least(nullif(value, 2), 4)", "CASE WHEN nullif(value, 3) > 1 THEN nullif(value, 7) WHEN value < 0 THEN NULL ELSE 1 END",
			"nullif(value, 0)", "nullif(floor(value / 8), 0)", "CASE WHEN " + test() + " THEN value - 1 WHEN value < 0 THEN 2 ELSE 0 END",
			"CASE WHEN value <> 0 THEN round(4 / value) ELSE 0 END", "CASE WHEN " + test() + " THEN value END", "width_bucket(least(value, 99), 0, 8, 4)::float8"})
	}
	seconds := pick(r, []string{"extract(epoch FROM ts - '" + dataStart.Format(time.RFC3339) + "')",
		"extract(epoch FROM ts) - extract(epoch FROM '" + dataStart.Format(time.RFC3339) + "'::timestamptz)"})
	figure := func() string {
		filter := pick(r, []string{"", "", " FILTER (WHERE " + test() + ")"})
		return pick(r, []string{"count(*)", "count(" + number() + ")", "sum(" + number() + ")", "avg(" + number() + ")", "min(" + number() + ")", "max(" + number() + ")",
			"var_pop(" + number() + ")", "count(DISTINCT " + number() + ")", "sum((" + test() + ")::int)", "max(ts)", "sum(" + seconds + ")",
			"covar_pop(" + number() + ", " + seconds + ")",
			"regr_slope(value, (" + seconds + ") / 60)", "percentile_disc(0.9) WITHIN GROUP (ORDER BY " + number() + " DESC)",
			"percentile_cont(0.37) WITHIN GROUP (ORDER BY least(value, 99) + 0)", "percentile_disc(ARRAY[0.9, 0.1, 0.5, 0.5]) WITHIN GROUP (ORDER BY value)"}) + filter
	}
	from := "readings WHERE plant = 'p' AND line = 'l'" + pick(r, []string{"", "", " AND device = 'd0'", " AND device = 'd5'"}) +
		pick(r, []string{"", " AND sensor = 'a'", " AND sensor = 'a'"}) + pick(r, []string{"", "", " AND " + test()})
	group := pick(r, []string{"line", "device", "device, sensor", "floor(value)", "device, floor(value / 3)", "date_trunc('minute', ts), ceil(value)",
		"device, date_trunc('second', ts)", "sensor, nullif(sign(value), 1)"})
	frame := pick(r, []string{"", "ROWS 5 PRECEDING", "ROWS BETWEEN 40 PRECEDING AND 3 FOLLOWING", "ROWS BETWEEN 2 FOLLOWING AND 9 FOLLOWING",
		"ROWS BETWEEN 9 PRECEDING AND 4 PRECEDING", "RANGE interval '2 seconds' PRECEDING", "GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING",
		"RANGE BETWEEN interval '1 second' FOLLOWING AND interval '1.2 seconds' FOLLOWING"})
	over := func() string {
		return pick(r, []string{"lag(value)", "lag(value)", "lead(" + number() + ", 3)", "lag(value, 70, -1::float8)", "lag(value, -2)", "lag(ts)", "lead(value, 0)", "count(" + number() + ")",
			"sum(" + number() + ")", "avg(value)", "max(" + number() + ")", "min(value)", "var_samp(" + number() + ")", "sum((value > 2)::int)"}) + " OVER w"
	}
	return query{origin: "fast sensors", text: pick(r, []string{
		fmt.Sprintf("SELECT %s, %s FROM %s", figure(), figure(), from),
		fmt.Sprintf("SELECT %s, %s, %s FROM %s GROUP BY %[1]s", group, figure(), figure(), from),
		fmt.Sprintf("SELECT device, sensor, ts, %s, %s FROM %s WINDOW w AS (PARTITION BY device, sensor ORDER BY ts %s)", over(), over(), from, frame),
		fmt.Sprintf("SELECT device, percentile_cont(0.5) %[1]s, percentile_cont(0.99) %[1]s, percentile_disc(0.5) %[1]s, percentile_cont(0.5) %[1]s, percentile_disc(0) %[1]s FROM %s GROUP BY 1",
			"WITHIN GROUP (ORDER BY least(greatest("+number()+", -99), 99))"+pick(r, []string{"", " FILTER (WHERE value > 14.5)"}), from),
		fmt.Sprintf("SELECT kind, %s FROM (SELECT * FROM %s) r JOIN (VALUES ('a', 'x', 3), ('b', 'y', 9), (%s, 'x', 0)) k (name, kind, bound) ON name = sensor AND value > bound GROUP BY 1",
			figure(), from, pick(r, []string{"'amiss'", "'a'", "NULL"})),
		fmt.Sprintf("SELECT %s AS x, device, sensor, ts FROM %s ORDER BY 1 %s, 2, 3, 4 LIMIT 7", number(), from, pick(r, []string{"ASC", "DESC", "DESC NULLS LAST"})),
	})}
}

func TestQueriesOfFastSensorsMatchPostgres(t *testing.T) {
	if !*live {
		t.Skip("needs -postgres")
	}
	random := rand.New(rand.NewPCG(*seed, 3))
	urls, rows := []string{nodetest.Start(t, 1).SQLURL(0), loadedPostgres(t, &fleet{})}, fastReadings(random)
	queries := make([]query, *count/12)
	for i := range queries {
		queries[i] = fastQuery(random)
	}
	var answers [2][]answer
	for i, url := range urls {
		_, err := connect(t, url).CopyFrom(t.Context(), strings.NewReader(rows), "COPY readings FROM STDIN")
		must(t, err)
		answers[i] = askAll(t, url, queries)
	}
	failures := 0
	for i, q := range queries {
		if got, want := answers[0][i], answers[1][i]; got.digest() != want.digest() || want.message != "" {
			if t.Errorf("%s\n%s", q.text, difference(got, want)); failures == *shown {
				return
			}
			failures++
		}
	}
}
