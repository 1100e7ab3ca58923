package optimize_test

import (
	"flag"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"shoal/internal/tests/tier"
)

var queries = flag.Int("queries", 600, "how many random queries to check")

// grammar gives the alternatives for each <symbol>. Every alternative of <from> has the
// relations r (readings) and e (equipment).
func grammar() map[string][]string {
	return map[string][]string{
		"query": {
			"SELECT <group>, <aggregate>, <aggregate> FROM <from> WHERE <where> GROUP BY 1",
			"SELECT <group>, <group>, <aggregate>, <aggregate> FROM <from> WHERE <where> GROUP BY 1, 2",
			"SELECT r.plant, r.line, r.device, <group>, <aggregate> FROM <from> WHERE <where> GROUP BY 1, 2, 3, 4",
			"SELECT e.device, <aggregate>, <aggregate> FROM <from> WHERE <where> GROUP BY 1 HAVING count(*) > 3",
			"SELECT <aggregate>, <aggregate> FROM <from> WHERE <where>",
			"SELECT DISTINCT <group>, <group> FROM <from> WHERE <where>",
			"SELECT r.device, r.ts, r.value, e.model, <scalar> FROM <from> WHERE <where>",
			"SELECT r.plant, r.line, r.device, r.sensor, r.ts FROM <from> WHERE <where> ORDER BY 1, 2, 3, 4, 5 <limit>",
			"SELECT r.ts, r.value, e.model FROM <from> WHERE <where> ORDER BY 1 <direction>, 2, 3 <limit>",
			"SELECT r.value, r.ts, e.model FROM <from>, generate_series(1, 9) WHERE <where> ORDER BY 1 <direction>, 2, 3 <limit>",
			"SELECT DISTINCT ON (1, 2) r.device, <group>, r.ts, r.value FROM <from> WHERE <where> ORDER BY 1, 2, 3 <direction>, 4",
			"SELECT r.device, r.ts, rank() OVER (PARTITION BY <partition> ORDER BY r.ts), sum(r.value) OVER (PARTITION BY <partition>) FROM <from> WHERE <where>",
			"SELECT * FROM (SELECT r.line, r.ts, <rank>() OVER (PARTITION BY <partition> ORDER BY <ranked> <direction>) AS n FROM <from> WHERE <where>) t WHERE n <= 2",
			"SELECT g, max(a), count(*) FROM (SELECT r.line, r.device, <group> AS g, <aggregate> AS a FROM <from> WHERE <where> GROUP BY 1, 2, 3) t WHERE device > 'd1' GROUP BY 1",
			"SELECT e.device, <scalar>, <scalar> FROM equipment e WHERE <onEquipment> AND <key:e>",
			"SELECT e.plant, e.line, e.device, e.model, e.installed_at, <aggregate>, <scalar> FROM <from> WHERE <where> GROUP BY 1, 2, 3, 4, 5",
			"SELECT e.device, r.ts FROM equipment e LEFT JOIN readings r ON <tie:r:e> AND <onReadings> WHERE r.sensor IS NULL AND <onEquipment>",
			"SELECT r.device FROM <from> WHERE <where> <set> SELECT e.device FROM equipment e WHERE <onEquipment>",
		},
		"from": {
			"readings r JOIN equipment e ON <tie:r:e>",
			"readings r LEFT JOIN equipment e ON <tie:r:e> AND <onEquipment>",
			"equipment e LEFT JOIN readings r ON <tie:r:e> AND <onReadings>",
			"equipment e FULL JOIN readings r ON <tie:r:e>",
			"work_orders w JOIN readings r ON <tie:r:w> AND <between> JOIN equipment e ON <tie:w:e>",
			"readings r JOIN equipment e ON <tie:r:e> LEFT JOIN work_orders w ON <tie:e:w> AND w.status = 'open'",
			"models m JOIN equipment e ON m.model = e.model JOIN readings r ON <tie:r:e> AND <aboveLimit>",
			"readings r JOIN (SELECT plant, line, device, max(ts) AS ts FROM readings GROUP BY 1, 2, 3) n ON <tie:r:n> AND r.ts = n.ts <join> equipment e ON <tie:r:e>",
			"generate_series(timestamptz '2026-01-05 09:58Z', <time>, '1 minute') g <join> readings r ON date_trunc('minute', r.ts) = g AND <key:r> AND <onReadings> LEFT JOIN equipment e ON (e.plant, e.line, e.device) = ('p1', r.line, 'd1')",
			"readings r JOIN (VALUES ('vibration', 1, 9), ('temperature', NULL, 5), ('vibration', 3, 20)) l (sensor, low, high) ON l.sensor = r.sensor AND (r.value < low OR r.value > high) <join> equipment e ON <tie:r:e>",
			"readings r JOIN (SELECT device FROM equipment ORDER BY model, device, line, plant LIMIT 3) n ON n.device = r.device <join> equipment e ON <tie:r:e>",
			"shifts s JOIN readings r ON r.ts >= s.starts AND r.ts < s.ends LEFT JOIN equipment e ON <tie:r:e>",
			"equipment e <join> LATERAL (SELECT * FROM readings r WHERE <tie:r:e> AND <onReadings> ORDER BY ts <direction>, sensor, plant, line <limit>) r ON true",
			"equipment e <join> LATERAL (SELECT * FROM readings r WHERE (r.plant, r.line, r.device) = (e.plant, e.line, e.device) AND sensor = 'temperature' ORDER BY ts <direction> LIMIT 1) r ON <ended>",
			"equipment e <join> (SELECT plant, line, device, sensor, max(ts) AS ts, sum(value) AS value FROM readings r WHERE <onReadings> GROUP BY 1, 2, 3, 4) r ON <tie:r:e>",
			"(SELECT * FROM readings ORDER BY ts) r JOIN equipment e ON <tie:r:e> <join> LATERAL (SELECT count(*) AS n FROM work_orders x WHERE <tie:x:e>) w ON <counted>",
			"(SELECT max(ts) AS ts FROM readings x WHERE <key:x>) n JOIN readings r ON r.ts > n.ts - interval '3 minutes' JOIN equipment e ON <tie:r:e>",
			"(SELECT DISTINCT ON (plant, line, device, sensor) * FROM readings r WHERE <onReadings> ORDER BY plant, line, device, sensor, ts DESC) r <join> equipment e ON <tie:r:e>",
		},
		"tie": {
			"$1.plant = $2.plant AND $1.line = $2.line AND $1.device = $2.device",
			"$1.plant = $2.plant AND $1.line = $2.line AND $1.device = $2.device",
			"$2.device = $1.device AND $2.line = $1.line AND $2.plant = $1.plant",
			"$1.plant = 'p1' AND $2.plant = 'p1' AND $1.line = $2.line AND $1.device = $2.device",
			"$1.plant = $2.plant AND $1.device = $2.device",
			"($1.plant = $2.plant OR $1.plant IS NULL AND $2.plant IS NULL) AND $1.line IS NOT DISTINCT FROM $2.line AND $1.device = $2.device",
		},
		"where": {"<key:r>", "<key:e> AND <onReadings>", "<key:r> AND <onReadings> AND <onEquipment>", "<onReadings> OR <onEquipment>", "true"},
		"key": {
			"true", "$1.plant = 'p1'", "$1.plant = 'p1' AND $1.line = 'l2'", "$1.plant = 'p1' AND $1.line = 'l1' AND $1.device = '<device>'",
			"$1.plant = 'p1' AND $1.line = 'l1' AND $1.device = '<device>'", "$1.plant = 'p2' AND $1.line = 'l1' AND $1.device BETWEEN 'd2' AND '<device>'",
			"$1.plant LIKE 'p1' AND $1.line LIKE 'l_' AND starts_with($1.device, '<device>')", "$1.plant = coalesce(nullif('<model>', 'm1'), $1.plant)",
			"$1.device IN (SELECT unnest(ARRAY['d1', NULL, '<device>']))", "($1.plant, $1.line) IN (VALUES ('p1', 'l2'), ('p2', 'l1'))",
			"$1.plant = 'p1' AND $1.line = 'l1' AND $1.device = ANY ('{d4,a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p,d2}')",
			"$1.line = 'l1'", "$1.plant = 'p1' AND ('<model>' = 'm1' OR $1.line = 'l1')", "$1.plant IN ('p1', 'p2', NULL) AND $1.line = ANY ('{l2,l7}') AND $1.device < '<device>'",
			"($1.plant = 'p1' AND $1.line <= 'l1' OR $1.plant = 'p2' AND $1.device = '<device>')", "$1.plant > 'p1' AND $1.device LIKE 'd%'",
			"$1.plant = 'p1' AND $1.line = 'l1' AND $1.device = (SELECT min(device) FROM equipment WHERE model = '<model>')",
		},
		"onReadings": {
			"true", "r.sensor = 'vibration'", "r.sensor = 'vibration' AND r.ts > <time>", "r.ts BETWEEN <time> AND <time>", "r.value > 5", "r.ts <= <time>",
			"r.sensor <> 'vibration' AND r.value IS NOT NULL", "(r.sensor = 'temperature' AND r.value < 2 OR r.sensor IN ('vibration') AND r.ts < <time>)",
			"r.value > (SELECT avg(value) FROM readings x WHERE <key:x>)", "r.value IS NULL",
			"time_bucket('2 minutes', r.ts) >= <time>", "date_trunc('minute', r.ts) = <time>", "(r.device = 'd1' AND r.sensor = 'vibration' OR r.device = 'd2')",
			"(r.ts BETWEEN <time> AND <time> OR r.ts > <time> AND r.value > 3 OR r.ts IN (<time>, NULL))", "(r.ts < <time> OR r.ts = <time>)",
			"(r.device, r.ts) IN (SELECT device, max(ts) FROM readings x WHERE <key:x> GROUP BY 1)", "r.device <not> IN (SELECT device FROM readings x WHERE <key:x> AND ts > <time>)",
			"<time>::timestamptz - r.ts < interval '3 minutes'", "r.ts + interval '1 month' <= <time>::timestamptz + interval '1 month'", "r.ts::date = '2026-01-05'",
			"date_part('<field>', r.ts) * -1000 > date_part('<field>', <time>::timestamptz) * -1000", "r.ts AT TIME ZONE 'Europe/Berlin' > '2026-01-05 11:07'",
			"('<model>' = 'm1' OR r.ts BETWEEN <time> AND <time>)", "extract(minute FROM r.ts) IN (2, 7)", "r.value BETWEEN 1 AND 9.5 AND r.value <> 4", "r.value < 20",
			"r.value NOT BETWEEN 0.25 AND 9.5", "abs(r.value - 5) > 4.5", "(20 - r.value * 2 <= 1 OR r.sensor = 'vibration' AND r.value / -2 > -0.25 AND r.device > 'd2')", "abs(r.value - 5) < 1",
			"r.ts = (SELECT max(ts) FROM readings x WHERE <tie:x:r> AND x.sensor = r.sensor)",
		},
		"onEquipment": {
			"true", "e.model = '<model>'", "e.model IS NULL", "e.installed_at < <time>", "e.model IN (SELECT model FROM models WHERE maker = 'acme')",
			"<not> EXISTS (SELECT FROM work_orders x WHERE <tie:x:e> AND x.status = 'open')", "<not> EXISTS (SELECT FROM readings x WHERE <tie:x:e> AND x.value > 9.5)",
			"<not> EXISTS (SELECT FROM readings x WHERE <tie:x:e> AND x.ts < e.installed_at)", "e.device <not> IN (SELECT device FROM work_orders x WHERE <key:x> AND priority = 1)",
			"<scalar> > 1", "(e.model = 'm0' OR EXISTS (SELECT FROM work_orders x WHERE <tie:x:e>))",
		},
		"scalar": {
			"(SELECT count(*) FROM work_orders x WHERE <tie:x:e>)", "(SELECT max(value) FROM readings x WHERE <tie:x:e> AND x.ts > e.installed_at)",
			"(SELECT limit_value FROM models x WHERE x.model = e.model)", "(SELECT count(*) FROM equipment x WHERE x.model = e.model)",
			"(SELECT value FROM readings x WHERE <tie:x:e> AND sensor = 'vibration' ORDER BY ts DESC, plant, line LIMIT 1)",
			"(SELECT value FROM readings x WHERE (x.plant, x.line, x.device) = (e.plant, e.line, e.device) AND sensor = 'vibration' AND value < 8 ORDER BY ts <direction> LIMIT 1)",
			"(SELECT coalesce(value, 1) FROM readings x WHERE (x.plant, x.line, x.device) = (e.plant, e.line, e.device) AND sensor = 'temperature' ORDER BY ts <direction> LIMIT 1)",
			"(SELECT count(*) FROM work_orders x JOIN equipment y ON <tie:x:y> WHERE <tie:x:e>)", "(SELECT sum(priority) FROM work_orders x WHERE <key:x>)",
			"length(e.device || current_setting('search_path') || current_setting(CASE WHEN e.model = 'm1' THEN 'timezone' ELSE 'datestyle' END))",
		},
		"group": {
			"r.sensor", "e.model", "r.line", "e.plant", "r.device", "time_bucket('2 minutes', r.ts)", "date_trunc('minute', r.ts)", "r.value > 5",
			"extract(minute FROM r.ts AT TIME ZONE 'Asia/Kathmandu')", "r.ts::date", "to_char(r.ts, 'DD HH24:MI')", "extract(hour FROM r.ts)",
			"floor(extract(epoch FROM r.ts) / 90) * 90", "floor(date_part('epoch', r.ts) / 60)::bigint % 3", "time_bucket('7 minutes', r.ts, 'Asia/Kathmandu')", "coalesce(r.sensor, e.model)",
			"time_bucket('2 minutes', r.ts + interval '1 hour')", "time_bucket('2 minutes', r.ts - interval '150 s')",
			"date_trunc('minute', r.ts) + interval '20 seconds' * floor(extract(second FROM r.ts) / 20)", "extract(minute FROM r.ts)::int / 4", "to_char(r.ts, 'MI:SS')",
			"extract(epoch FROM r.ts)::bigint / 70 * 70", "to_timestamp(floor(extract(epoch FROM r.ts) / 90) * 90)", "round(extract(epoch FROM r.ts) / 100)",
		},
		"aggregate": {
			"count(*)", "count(*)", "count(r.value)", "count(e.model)", "sum(r.value)", "avg(r.value)", "min(r.value)", "max(r.ts)", "max(e.model)",
			"stddev(r.value)", "var_pop(r.value)", "avg(r.value * 2)", "sum(coalesce(r.value, 1))", "count(DISTINCT r.device)", "count(DISTINCT r.value)",
			"sum(length(e.model))", "avg(length(e.model || r.sensor))", "sum(length(r.device)::float8) FILTER (WHERE e.model > 'm0')", "count(e.model) FILTER (WHERE r.value > 2)", "corr(r.value, length(r.sensor))",
			"avg(r.value::int)", "stddev(r.value::numeric)", "count(*) FILTER (WHERE r.value > 5)", "last(r.ts, r.ts)",
			"avg(r.value) FILTER (WHERE r.sensor = 'vibration')", "max(CASE WHEN e.model = 'm1' THEN r.value END)", "count(*) FILTER (WHERE e.model = 'm1')",
			"max(32 + r.value * 1.8)", "avg(r.value / 4 - 1)", "sum(3 * r.value + 1)", "min(2 - r.value)", "sum(CASE WHEN r.value > 5 THEN 1 ELSE 0 END)",
			"sum(CASE WHEN e.model = 'm1' THEN r.value ELSE 0 END)",
			"avg(r.value) FILTER (WHERE <onTime>)", "stddev(r.value) FILTER (WHERE r.value < 8 AND <onTime>)", "max(r.ts) FILTER (WHERE r.value >= 9)", "count(*) FILTER (WHERE <onTime>)",
			"max(abs(r.value))", "avg(r.value * r.value)", "avg(power(r.value, 2))", "avg(coalesce(r.value, 3))", "(array_agg(r.ts ORDER BY r.ts <direction>))[1]",
			"count(*) FILTER (WHERE r.value NOT BETWEEN 2 AND 8)", "count(*) FILTER (WHERE r.value > 2 OR r.value > 7)", "avg(nullif(r.value, 4))", "sum(1)",
			"sum(1 / (r.value + 1)) FILTER (WHERE r.sensor = 'vibration')", "percentile_cont(0.3) WITHIN GROUP (ORDER BY r.value)",
		},
		"between":    {"true", "r.ts >= w.opened_at", "r.value > w.priority * 4", "r.ts BETWEEN w.opened_at AND w.opened_at + interval '3 minutes'"},
		"ended":      {"true", "true", "r.value > 4"},
		"counted":    {"true", "w.n < 2"},
		"field":      {"epoch", "second"},
		"onTime":     {"r.ts > <time>", "r.ts + interval '1 month' > '2026-02-05 10:04Z'", "r.ts < NULL"},
		"aboveLimit": {"true", "r.value > m.limit_value"},
		"partition":  {"r.plant, r.line, r.device", "r.device, r.sensor", "e.model", "e.plant, e.line, e.device, r.sensor"},
		"rank":       {"rank", "dense_rank"},
		"ranked":     {"r.ts", "r.ts", "extract(epoch FROM r.ts)", "r.sensor"},
		"limit":      {"LIMIT 1", "LIMIT 1", "LIMIT 4", "LIMIT 3 OFFSET 2", "LIMIT 1000"},
		"time":       {"'2026-01-05 10:03Z'", "'2026-01-05 10:08:20Z'", "'2026-01-05 10:14:40Z'"},
		"set":        {"UNION", "UNION ALL", "EXCEPT ALL", "INTERSECT"},
		"device":     {"d1", "d3", "d4", "d9"},
		"model":      {"m1", "m2", "m7"},
		"direction":  {"ASC", "DESC"},
		"join":       {"JOIN", "LEFT JOIN"},
		"not":        {"", "NOT"},
	}
}

var symbol = regexp.MustCompile(`<(\w+)(?::(\w+))?(?::(\w+))?>`)

func expand(text string, rules map[string][]string, random *rand.Rand) string {
	return symbol.ReplaceAllStringFunc(text, func(match string) string {
		parts := symbol.FindStringSubmatch(match)
		chosen := rules[parts[1]][random.IntN(len(rules[parts[1]]))]
		return expand(strings.NewReplacer("$1", parts[2], "$2", parts[3]).Replace(chosen), rules, random)
	})
}

// TestRulesKeepAnswers checks that no mix of rules, and no cut, changes what a query returns.
func TestRulesKeepAnswers(t *testing.T) {
	for seed, cut := range []bool{false, true} {
		s, random, rules := fleet(t, cut), rand.New(rand.NewPCG(uint64(seed), 0)), grammar()
		for range tier.Seeds(*queries / 2) {
			checkAnswer(t, s, expand("<query>", rules, random))
		}
	}
}
