package difftest

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"time"
)

// kind is the type of a random expression. Floats have three kinds, so that no
// answer depends on the order in which they were added up.
type kind = string

const (
	boolean   kind = "bool"
	integer   kind = "int"
	numeric   kind = "numeric"
	text      kind = "text"
	timestamp kind = "ts"
	interval  kind = "interval"
	// exact floats have few binary digits, and so have their sums.
	exact kind = "exact"
	// rounded floats are the same on any server, but their sums are not.
	rounded kind = "rounded"
	// inexact floats are only ever output.
	inexact kind = "inexact"
)

var scalarKinds = []kind{boolean, integer, numeric, text, timestamp, interval, exact, exact, rounded}

// In a template, {kind} is an expression of that kind, {same} is one of the
// template's own kind, and {a;b} is a or b. None can fail when it runs, because
// servers may evaluate in different orders.
var (
	anyKindTemplates = []string{
		"coalesce({same}, {same})", "nullif({same}, {same})", "{greatest;least}({same}, {same})",
		"CASE WHEN {bool} THEN {same} ELSE {same} END", "CASE WHEN {bool} THEN {same} END",
		"CASE {int} WHEN 1 THEN {same} WHEN 2 THEN {same} ELSE {same} END",
	}
	templates = map[kind][]string{
		boolean: {
			"({int} {cmp} {int})", "({exact} {cmp} {exact})", "({exact} {cmp} {int})", "({text} {cmp} {text})", "({ts} {cmp} {ts})",
			"({numeric} {cmp} {numeric})", "({rounded} {cmp} {exact})", "({interval} {cmp} {interval})",
			"({bool} AND {bool})", "({bool} OR {bool})", "(NOT {bool})", "({bool} IS {TRUE;NOT TRUE;FALSE;NOT FALSE;UNKNOWN})",
			"({text} IS {;NOT }NULL)", "({int} IS {;NOT }NULL)", "({ts} IS {;NOT }NULL)", "({text} IS {;NOT }DISTINCT FROM {text})",
			"({exact} {;NOT }BETWEEN {exact} AND {exact})", "({int} {;NOT }IN ({int}, {int}, {3;NULL}))", "({text} {;NOT }IN ({text}, {text}))",
			"({text} {= ANY;<> ALL}(ARRAY[{text}, {text}]))", "({text} {LIKE;NOT LIKE;ILIKE} '{p%;%0_;%e%;d0_;%\\_%;_;%}')", "({text} {~;!~*} '{^d0;[aeo]n;\\d$}')",
		},
		integer: {
			"({int} {+;-} {int})", "({int} * {2;3;-1})", "({int} {/;%} {2;3;-4})", "({int} / nullif({int}, 0))", "abs({int})", "length({text})",
			"{exact}::bigint", "{bool}::int", "strpos({text}, '{0;e}')", "extract({hour;dow;day} FROM {ts})::int", "{numeric}::bigint",
		},
		numeric: {
			"({numeric} {+;-} {numeric})", "({numeric} * {1.5;2;0.1})", "round({numeric} / {3;7.0}, {0;2;4})", "{int}::numeric", "{exact}::numeric",
			"{floor;ceil;round;abs}({numeric})", "extract({minute;second;doy} FROM {ts})", "({numeric} % 4)",
		},
		text: {
			"({text} || {text})", "({text} || {int})", "{upper;lower;initcap;btrim;reverse}({text})", "{left;right}({text}, {1;2;-1})",
			"substr({text}, {0;2}, 3)", "replace({text}, '{0;e}', '_')", "concat({text}, {int}, {bool})", "{int}::text", "{ts}::text",
			"split_part({text}, '-', {1;2})", "to_char({ts}, '{HH24;Dy DD;YYYY-MM}')",
		},
		timestamp: {
			"({ts} {+;-} {interval})", "time_bucket({width}, {ts})", "date_trunc('{minute;hour;day;week;month}', {ts})", "{ts}::date::timestamptz",
			"({ts} AT TIME ZONE '{Europe/Berlin;Asia/Kolkata}' AT TIME ZONE 'UTC')",
		},
		interval: {"({ts} - {ts})", "justify_hours({interval} {+;-} {interval})", "({int} % 100 * interval '{1 hour;90 seconds}')", "({interval} * {2;-1})"},
		exact: {
			"({exact} {+;-} {exact})", "({exact} * {2;0.5;-3})", "({exact} / {2;4})", "({exact} + {int})", "{abs;floor;ceil;round;sign}({exact})",
			"(- {exact})", "{int}::float8", "date_part('{hour;minute}', {ts})",
		},
		rounded: {"({exact} / {3;7})", "({exact} / nullif({exact}, 0))", "sqrt(abs({exact}))", "({rounded} * 1.8 + 32)", "{numeric}::float8", "{exact}"},
	}
	literals = map[kind]string{
		boolean:   "{true;false;true;NULL::bool}",
		integer:   "{0;1;2;3;4;10;(-1);25;NULL::int}",
		numeric:   "{0.0;1.5;2.25;(-0.75);100.00}",
		text:      "'{d01;l1;p02;open;press-a;vibration;Acme;}'::text",
		timestamp: "{instant}::timestamptz",
		interval:  "interval '{1 hour;1 day;90 minutes;-15 seconds;1 mon}'",
		exact:     "{0;1;2.5;5;7.75;40;(-2)}::float8",
		rounded:   "{0.1;3.3;50}::float8",
	}
	// words are the placeholders that are not expressions.
	words = map[string]string{
		"cmp":   "{=;<>;<;<=;>;>=}",
		"width": "'{1 minute;7 minutes;300.000s;1 hour;90 minutes;6 hours;1 day;1 week}'",
	}
	aggregates = map[kind][]string{
		integer:   {"count(*)", "count(*)", "count({text})", "count({exact})", "count(DISTINCT {text})", "count(DISTINCT {int})", "{min;max}({int})"},
		numeric:   {"{sum;min;max}({numeric})", "sum({int}::bigint)"},
		text:      {"{min;max}({text})"},
		timestamp: {"{min;max}({ts})"},
		interval:  {"sum({interval})"},
		boolean:   {"{bool_and;bool_or}({bool})"},
		exact:     {"{sum;min;max}({exact})", "{sum;min;max}({exact})", "sum(DISTINCT {exact})", "percentile_{cont;disc}({0;0.25;0.5;1}) WITHIN GROUP (ORDER BY {exact})"},
		rounded:   {"avg({exact})", "avg({exact})", "{min;max}({rounded})"},
		inexact:   {"{stddev_samp;stddev_pop;var_samp;var_pop}({exact})", "{sum;avg}(abs({rounded}))", "percentile_cont(0.9) WITHIN GROUP (ORDER BY {rounded})"},
	}
	buckets = []string{
		"time_bucket({width}, %s)", "time_bucket({width}, %s)", "time_bucket({width}, %s, {instant}::timestamptz)",
		"time_bucket({width}, %s, interval '{10 minutes;-6 hours}')", "time_bucket('{1 day;8 hours;1 month}', %s, '{Europe/Berlin;Asia/Kolkata}')",
		"date_bin({width}, %s, '2001-01-01 00:00:30Z')", "date_trunc('{hour;day;week}', %s)", "to_timestamp(floor(extract(epoch FROM %s) / 900) * 900)",
	}
	// filters holds the conditions that dashboards put on a column of each name.
	filters = map[string][]string{
		"plant":  {"%s = '{p01;p01;p02;p03}'", "%s {cmp} 'p01'", "%s IN ('p02', 'p01')"},
		"line":   {"%s = '{l1;l1;l10;l2}'", "%s {cmp} '{l1;l10;l}'", "%s IN ('l1', 'l2')", "%s LIKE 'l1%%'"},
		"device": {"%s = '{d01;d02;D9;d02 b}'", "%s BETWEEN '{d01;D}' AND 'd02'", "%s {cmp} '{d02;d0}'", "%s = ANY('{{d01,d02 b,d01}}')"},
		"sensor": {"%s = '{vibration;vibration;temperature;parts;running;none}'", "%s {;NOT }IN ('temperature', 'running')", "%s {cmp} 'running'"},
		"ts":     {"%s {>;>=;<;<=} {instant}", "%s BETWEEN {instant} AND {instant}", "%[1]s >= {instant} AND %[1]s < {instant}", "%s > {instant}::timestamptz - interval '6 hours'"},
		"value":  {"%s {cmp} {0;1;5;7.75;50}"},
		"model":  {"%s = '{press-a;kiln}'", "%s LIKE 'press%%'", "%s IS {;NOT }NULL"},
		"status": {"%s = 'open'", "%s <> 'closed'"},
	}
	textFilters = []string{"%s {cmp} '{fault;open;;lot 1}'", "%s {;NOT }LIKE '{lot%%;%%n%%}'", "%s IN ('running', 'idle ')"}
)

const timestampLayout = "2006-01-02T15:04:05.999999Z"

// column is an expression that is in scope.
type column struct {
	name, sql string
	kind      kind
}

type generator struct {
	random *rand.Rand
	// These count the names given to tables and to columns in the current query.
	aliases, names int
	// shared holds the current query's common table expressions.
	shared []string
	// series lists the tables of readings to choose from. If it is nil, there is only readings.
	series []string
}

func (g *generator) chance(percent int) bool { return g.random.IntN(100) < percent }

var placeholder = regexp.MustCompile(`\{\{[^{}]*\}\}|\{[^{}]*\}`)

// fill replaces a template's placeholders. Doubled braces stand for single ones.
func (g *generator) fill(template string, scope []column, depth int) string {
	return placeholder.ReplaceAllStringFunc(template, func(match string) string {
		switch name := match[1 : len(match)-1]; {
		case strings.HasPrefix(name, "{"):
			return name
		case name == "instant":
			offset := time.Duration(g.random.IntN(160)-8)*30*time.Minute + pick(g.random, []time.Duration{0, 0, time.Microsecond, 433 * time.Second})
			return fmt.Sprintf("'%s'", dataStart.Add(offset).Format(timestampLayout))
		case words[name] != "":
			return g.fill(words[name], nil, 0)
		case literals[name] != "":
			return g.expression(name, scope, depth)
		default:
			return pick(g.random, strings.Split(name, ";"))
		}
	})
}

func (g *generator) expression(k kind, scope []column, depth int) string {
	var candidates []column
	for _, c := range scope {
		if c.kind == k {
			candidates = append(candidates, c)
		}
	}
	switch {
	case depth > 0 && (len(candidates) == 0 || k == boolean || g.chance(45)):
		template := pick(g.random, templates[k])
		if g.chance(15) {
			template = strings.ReplaceAll(pick(g.random, anyKindTemplates), "{same}", "{"+k+"}")
		}
		return g.fill(template, scope, depth-1)
	case len(candidates) > 0 && g.chance(80):
		return pick(g.random, candidates).sql
	}
	return g.fill(literals[k], nil, 0)
}
