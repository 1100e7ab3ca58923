package exec_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/system/memory"
	"shoal/internal/tests/tier"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

func listOf(n int, format, separator string) string {
	items := make([]string, n)
	for i := range items {
		items[i] = strings.ReplaceAll(format, "#", fmt.Sprint(i))
	}
	return strings.Join(items, separator)
}

func TestWhatExpressionsMakeCountsTowardTheMemoryLimit(t *testing.T) {
	const (
		large = "(SELECT repeat('x', 100000) x OFFSET 0) s"
		many  = "generate_series(1, 2000) g"
	)
	c := sqltest.New(t)
	c.Session(t).Must("INSERT INTO readings SELECT 'p', 'l', 'd', 'v', to_timestamp(g), g FROM " + many)
	for name, text := range map[string]string{
		"results of calls":    "SELECT sum(length(repeat('x', 10000) || g)) FROM " + many,
		"calls at a replica":  "SELECT sum(length(repeat('x', 10000) || value)) FROM readings",
		"numerics":            "SELECT count(g * 1e20000) FROM " + many,
		"constants":           "SELECT " + listOf(100, "length(repeat('x', 100000 + #))", " + "),
		"many vectors":        "SELECT sum(" + listOf(1000, "g", " + ") + ") FROM " + many,
		"a wide row":          "SELECT " + listOf(100, "x", ", ") + " FROM " + large,
		"digits to write":     "SELECT array_agg(g * 1e-16000) FROM " + many,
		"an array of a query": "SELECT ARRAY(SELECT x FROM " + large + ", generate_series(1, 100)) IS NULL",
		"a few long rows":     "SELECT count(t) FROM (SELECT CASE WHEN g % 1024 = 7 THEN repeat('x', 100000 + g % 2) ELSE '' END t FROM generate_series(1, 50000) g ORDER BY t OFFSET 0) s",
		"sums of numerics":    "SELECT count(s) FROM (SELECT sum(x) s FROM (SELECT 1e20000 x OFFSET 0) t, " + many + " GROUP BY g) u",
		"a window's results":  "SELECT count(a) FROM (SELECT array_agg(g) OVER (ORDER BY g) a FROM generate_series(1, 4000) g) s",
		"percentiles":         "SELECT count(a) FROM (SELECT percentile_disc(ARRAY(SELECT 0.5::float8 FROM generate_series(1, 2000))) WITHIN GROUP (ORDER BY g) a FROM generate_series(1, 100) g GROUP BY g) t",
		"a joined string":     "SELECT string_agg(x, '') IS NULL FROM " + large + ", generate_series(1, 100)",
		"a series":            "SELECT count(*) FROM generate_series(1e20000, 1e20000 + 2000)",
		"spans":               "SELECT count(*) FROM readings WHERE plant = repeat('x', 100000) AND line IN (" + listOf(100, "'l#'", ", ") + ")",
		"a pattern":           "SELECT 'a' ~ repeat('a{250}', 250)",
	} {
		query, env := prepare(t, c, text)
		env.MemoryLimit = 4 << 20
		if err := query.Run(t.Context(), env, ignore); !sqlstate.Is(err, sqlstate.PastLimit) {
			t.Errorf("%s: %v", name, err)
		}
		query, env = prepare(t, c, text)
		if err := query.Run(t.Context(), env, ignore); err != nil {
			t.Errorf("%s, with room: %v", name, err)
		}
	}
}

func TestAQueryThatHasRunBeforeStillCountsItsMemory(t *testing.T) {
	query, env := prepare(t, sqltest.New(t), "SELECT length(repeat('x', 3000000 + g)) FROM generate_series(1, 1) g")
	env.Memory = &memory.Owner{Budget: memory.New(1 << 30)}
	for run := range 10 {
		err := query.Run(t.Context(), env, func([][]types.Value) error {
			if counted := env.Memory.Bytes(); counted < 2_900_000 {
				t.Errorf("run %d holds 3 MB, and counts %d bytes", run, counted)
			}
			return nil
		})
		if err != nil || env.Memory.Bytes() != 0 {
			t.Fatalf("run %d left %d bytes: %v", run, env.Memory.Bytes(), err)
		}
	}
}

func TestSummariesAskForMemoryBeforeTheyTakeIt(t *testing.T) {
	tier.NoRace(t)
	c := sqltest.New(t)
	for _, text := range []string{
		"SELECT state_agg(to_timestamp(g), g * 1e300::float8) IS NULL FROM generate_series(1, 300000) g",
		"SELECT rollup((SELECT state_agg(now(), repeat('x', 500000)))) IS NULL FROM generate_series(1, 1000)",
		"SELECT count(*) FROM into_values((SELECT state_agg(to_timestamp(g), g::float8) FROM generate_series(1, 120000) g))",
		"SELECT lttb(to_timestamp(g), g, 199999) IS NULL FROM generate_series(1, 200000) g",
	} {
		query, env := prepare(t, c, text)
		env.MemoryLimit = 8 << 20
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := query.Run(t.Context(), env, ignore)
		runtime.ReadMemStats(&after)
		if taken := (after.TotalAlloc - before.TotalAlloc) >> 20; !sqlstate.Is(err, sqlstate.PastLimit) || taken > 100 {
			t.Errorf("%s took %d MiB, and gave %v", text, taken, err)
		}
	}
}
