package difftest

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// copiedSubqueries are numbers for a row e, which has a device and a number n. The optimizer has a rule for each.
var copiedSubqueries = []string{
	"(SELECT count(*) FROM work_orders o WHERE <tied>)",
	"(SELECT count(*) + e.n FROM batches o WHERE <tied>)",
	"(SELECT min(value) FROM readings o WHERE <tied> AND sensor = 'parts')::int",
	"(SELECT value FROM readings o WHERE <tied> AND sensor = 'vibration' ORDER BY ts DESC LIMIT 1)::int",
	"(SELECT value FROM readings o WHERE <tied> AND sensor = 'vibration' ORDER BY ts LIMIT 1 OFFSET e.n)::int",
	"(SELECT count(*) FROM models LEFT JOIN equipment q USING (model) WHERE q.device IS NULL) + 1",
	"(SELECT count(*) FROM work_orders o LEFT JOIN batches b USING (plant, line, device) WHERE b.batch IS NULL AND <tied>)",
	"(SELECT count(*) + (SELECT count(*) FROM batches o WHERE <tied>) FROM calibrations o WHERE <tied>)",
	"(WITH c AS (SELECT priority FROM work_orders o WHERE <tied>) SELECT count(*) FROM c WHERE priority > (SELECT min(priority) FROM c))",
	"(WITH RECURSIVE c (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < e.n) SELECT max(i) FROM c)",
	"(SELECT avg(value) FROM readings WHERE sensor = 'vibration')::int",
	"(SELECT priority FROM work_orders o WHERE <tied> UNION SELECT 2 ORDER BY 1 DESC LIMIT 1 OFFSET 1)",
	"(e.n IN (SELECT priority FROM work_orders o WHERE <tied> GROUP BY 1))::int * 3",
	"cardinality(ARRAY(SELECT priority FROM work_orders o WHERE <tied>))",
}

// copyingConditions are spelled out with their operand in several places.
var copyingConditions = []string{
	"<number> BETWEEN 2 AND 3", "n BETWEEN SYMMETRIC <number> AND 3", "(<number>, 1) > (n, 2)", "(n, <number>, 1) <= (3, n, 2)",
	"(<number>, n) IN ((3, 3), (2, 2), (0, 2))", "nullif(<number>, 3) IS NULL", "CASE <number> WHEN 2 THEN true WHEN n THEN true END",
	"n = coalesce(<number>, n)", "(<number>, 1) < ANY (SELECT axes, 2 FROM models WHERE axes < 3)", "(<number>, 1) > (SELECT 2, 0)",
	"device = coalesce('d0' || <number>, device)",
}

var copyingQueries = []string{
	"SELECT device, n FROM <rows> WHERE <condition>",
	"SELECT device, n, <condition> AS k FROM <rows>",
	"SELECT <condition> AS k, count(*) FROM <rows> GROUP BY k ORDER BY k",
	"SELECT count(*) FILTER (WHERE <condition>), avg(n) FILTER (WHERE <condition> OR n = 2) FROM <rows>",
	"SELECT device, axes FROM <rows> LEFT JOIN models ON axes = n AND <condition>",
	"SELECT device, n FROM (SELECT * FROM <rows> UNION ALL SELECT plant, line, device, 2 FROM batches) e WHERE <condition>",
	"SELECT n, sum(<number>) FROM <rows> GROUP BY ROLLUP (n)",
	"SELECT n, count(*) OVER (ORDER BY <number> RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM <rows>",
	"SELECT axes FROM (SELECT <number> AS axes FROM <rows>) x FULL JOIN models USING (axes) WHERE axes > 1",
	"SELECT (array_agg(<number> ORDER BY ts))[1], count(*) FILTER (WHERE value > <number> OR value < 1) FROM (SELECT *, 2 AS n FROM readings " +
		"WHERE (plant, line, device, sensor) = ('p01', 'l1', 'D9', 'vibration')) e",
	"SELECT ts, value FROM <rows>, LATERAL (SELECT ts, value FROM readings o WHERE <tied> AND sensor = 'vibration' ORDER BY ts OFFSET abs(<number>)) x " +
		"ORDER BY ts DESC, value LIMIT 3",
}

// queriesWithCopies returns random queries whose plans may hold a subquery twice, with the same column ids.
func queriesWithCopies(seed uint64, count int) []query {
	queries := make([]query, count)
	random := rand.New(rand.NewPCG(seed, 3))
	for i := range queries {
		sql := strings.ReplaceAll(pick(random, copyingQueries), "<condition>", pick(random, copyingConditions))
		sql = strings.ReplaceAll(sql, "<number>", pick(random, copiedSubqueries))
		sql = strings.ReplaceAll(sql, "<tied>", "(o.plant, o.line, o.device) = (e.plant, e.line, e.device)")
		sql = strings.ReplaceAll(sql, "<rows>", "(SELECT plant, line, device, priority AS n FROM work_orders) e")
		queries[i] = query{origin: fmt.Sprintf("seed %d, query with copies %d", seed, i), text: sql, anyScale: true}
	}
	return queries
}
