package difftest

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

// rollups holds the columns and the query of each, after the names that all begin with.
var rollups = map[string][2]string{
	"by_hour": {"ts ts, value exact, n int, mean rounded, low exact, opened exact, ended ts",
		"time_bucket('1 hour', ts) ts, sum(value) AS value, count(*) n, avg(value) mean, min(value) low, first(value, ts) opened, max(ts) ended FROM rolled GROUP BY 1, 2, 3, 4, 5"},
	"by_shift": {"ts ts, value exact, high int, peak exact, ran bool, spread rounded",
		`time_bucket('8 hours', ts, 'Europe/Berlin') ts, last(value, ts) AS value, count(*) FILTER (WHERE value > 5) high, max(value * 2) FILTER (WHERE value < 3) peak,
		bool_or(value = 1) ran, round(var_samp(value) * 1.0001) spread FROM rolled WHERE value <> 2 AND sensor <> 'parts' GROUP BY 1, 2, 3, 4, 5`},
	"by_month": {"ts ts, value exact, model text, ones int",
		`time_bucket('1 month', ts, 'Asia/Kolkata') ts, sum(abs(value - 3)) AS value, model, sum(CASE WHEN value = 1 THEN 1 ELSE 0 END) ones
		FROM rolled LEFT JOIN equipment USING (plant, line, device) GROUP BY 1, 2, 3, 4, 5, model HAVING count(*) > 3`},
}

// summaries has the columns of a roll-up of summaries, and what PostgreSQL computes in their place from each reading and the next.
// It adds times up as numeric: as floats, two equal integrals can differ in their last bit, and a UNION then keeps both.
var summaries = [][3]string{
	{"value exact", "last_val(time_weight('linear', ts, value))", "last(value, ts)"},
	{"held rounded", "integral(time_weight('locf', ts, value))", "coalesce(sum(value::numeric * seconds), 0)::float8"},
	{"sloped rounded", "integral(time_weight('linear', ts, value))", "coalesce(sum(((value + next) / 2)::numeric * seconds), 0)::float8"},
	{"made rounded", "delta(counter_agg(ts, value))", "coalesce(sum(CASE WHEN next < value THEN next ELSE next - value END), 0)"},
	{"resets int", "num_resets(counter_agg(ts, value))", "count(*) FILTER (WHERE next < value)"},
	{"ran rounded", "date_part('epoch', duration_in(state_agg(ts, value), 1))", "coalesce(sum(seconds) FILTER (WHERE value = 1), 0)::float8"},
	{"high rounded", "date_part('epoch', duration_in(state_agg(ts, CASE WHEN value > 4 THEN 'above the limit' ELSE '' END), 'above the limit'))", "coalesce(sum(seconds) FILTER (WHERE value > 4), 0)::float8"},
}

const oeeBucket, oeeFinite = "time_bucket('8 hours', ts, 'Europe/Berlin')", "abs(value) < 1e9"

// oeeRollup returns the columns and the query of that roll-up, and its query without summaries.
func oeeRollup() (rollup [2]string, plain string) {
	rollup, plain = [2]string{"ts ts", oeeBucket + " ts"}, oeeBucket+" ts"
	for _, s := range summaries {
		name := " AS " + strings.Fields(s[0])[0]
		rollup[0], rollup[1], plain = rollup[0]+", "+s[0], rollup[1]+", "+s[1]+name, plain+", "+s[2]+name
	}
	rollup[1] += " FROM rolled WHERE " + oeeFinite + " GROUP BY 1, 2, 3, 4, 5"
	return rollup, plain + ` FROM (SELECT *, lead(value) OVER w AS next, extract(epoch FROM lead(ts) OVER w - ts) AS seconds FROM rolled WHERE ` + oeeFinite +
		" WINDOW w AS (PARTITION BY plant, line, device, sensor, " + oeeBucket + " ORDER BY ts)) r GROUP BY 1, 2, 3, 4, 5"
}

func init() { rollups["oee"], _ = oeeRollup() }

func rollupQueries(seed uint64, count int) (queries []query) {
	names := slices.Sorted(maps.Keys(rollups))
	for _, name := range names {
		tableColumns[name] = "plant text, line text, device text, sensor text, " + rollups[name][0]
		queries = append(queries, query{origin: name, text: "SELECT * FROM " + name})
	}
	for i := range count {
		g := &generator{random: rand.New(rand.NewPCG(seed, 2<<32+uint64(i))), series: names}
		sql := g.query(true).sql
		if len(g.shared) > 0 {
			sql = "WITH " + strings.Join(g.shared, ", ") + " " + sql
		}
		if slices.ContainsFunc(names, func(name string) bool { return strings.Contains(sql, name) }) {
			queries = append(queries, query{origin: fmt.Sprintf("seed %d, query %d of roll-ups", seed, i), text: sql, anyScale: true})
		}
	}
	return queries
}

func createRollups(t *testing.T, url, format string) {
	conn := connect(t, url)
	must(t, conn.Exec(t.Context(), "CREATE TABLE rolled (LIKE readings INCLUDING ALL); INSERT INTO rolled TABLE readings").Close())
	for name, rollup := range rollups {
		if name == "oee" && !strings.Contains(format, "MATERIALIZED") {
			_, rollup[1] = oeeRollup()
		}
		must(t, conn.Exec(t.Context(), fmt.Sprintf(format, name)+" AS SELECT plant, line, device, sensor, "+rollup[1]).Close())
	}
}

// reviseRolled deletes some readings, brings others late, and corrects some.
func reviseRolled(t *testing.T, url string, isShoal bool) {
	conn, statements := connect(t, url), []string{
		"DELETE FROM rolled WHERE value IN (1, 4) AND device = 'd02'",
		"INSERT INTO rolled SELECT plant, line, device, sensor, ts + interval '1 microsecond', 1 FROM readings WHERE value = 3 ON CONFLICT DO NOTHING",
		"INSERT INTO rolled SELECT plant, line, device, sensor, ts, 0 FROM readings WHERE value = 5 AND line = 'l1' ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value",
	}
	if isShoal {
		statements = slices.Insert(statements, 0, "ALTER TABLE rolled SET (late_readings = 'store')")
	}
	for _, statement := range statements {
		result, err := conn.Exec(t.Context(), statement).ReadAll()
		if must(t, err); !strings.HasPrefix(statement, "ALTER") && result[0].CommandTag.RowsAffected() == 0 {
			t.Fatalf("%s changed nothing", statement)
		}
	}
}

// The plain views are PostgreSQL's with -postgres, and otherwise those of another cluster.
func TestRollupsMatchViewsOfReadingsThatNeverExpire(t *testing.T) {
	tier.Long(t)
	data, queries := newFleet(*seed, deviceNames, *dense), rollupQueries(*seed, *count/6)
	var reference string
	if *live {
		reference = loadedPostgres(t, data)
	} else {
		reference = nodetest.Start(t, 1).SQLURL(0)
		data.load(t, reference)
	}
	createRollups(t, reference, "CREATE VIEW %s")
	reviseRolled(t, reference, !*live)
	right := oracle{answers: askAll(t, reference, queries)}
	var all []int
	for i, a := range right.answers {
		right.digests, all = append(right.digests, a.digest()), append(all, i)
	}

	cluster := nodetest.Start(t, 1)
	url, conn := cluster.SQLURL(0), cluster.Connect(0)
	data.load(t, url)
	createRollups(t, url, "CREATE MATERIALIZED VIEW %s WITH (timescaledb.continuous)")
	reviseRolled(t, url, true)
	run := func(sql string) { must(t, conn.PgConn().Exec(t.Context(), sql).Close()) }
	run("SELECT shoal.split('p01', 'l1', 'd02'), shoal.split('p02')")
	for _, hours := range []time.Duration{11, 26, 51, 80} {
		run(fmt.Sprintf("ALTER TABLE rolled SET (retention = '%d s')", time.Since(dataStart.Add(hours*time.Hour+17*time.Minute))/time.Second))
		t.Run(fmt.Sprintf("%d hours are hidden", hours), func(t *testing.T) { right.check(t, url, queries, all, false) })
		run("SELECT shoal.free_expired('rolled')")
		// With no retention, nothing waits for the end of its bucket.
		run("ALTER TABLE rolled RESET (retention)")
		cluster.Eventually(func(ctx context.Context) error {
			return conn.QueryRow(ctx, "SELECT FROM shoal.rollups JOIN shoal.retention USING (table_name) HAVING bool_and(frozen_before IS NOT DISTINCT FROM freed_before)").Scan()
		})
	}
	t.Run("all is frozen", func(t *testing.T) { right.check(t, url, queries, all, false) })
}
