package difftest

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
)

func randomQueries(seed uint64, count int) []query {
	queries := make([]query, count)
	for i := range queries {
		g := &generator{random: rand.New(rand.NewPCG(seed, uint64(i)))}
		sql := g.query(true).sql
		if len(g.shared) > 0 {
			sql = "WITH " + strings.Join(g.shared, ", ") + " " + sql
		}
		// Shoal keeps a plan for each shape of query, so ask some shapes again, far
		// enough behind that the first has finished, and in the same layout.
		if behind := 27; i%7 == 6 && i >= behind {
			sql = g.varyLiterals(queries[i-behind].text)
		}
		queries[i] = query{origin: fmt.Sprintf("seed %d, query %d", seed, i), text: sql, anyScale: true}
	}
	return queries
}

var (
	otherLiterals = map[string]string{
		"'p01'": "'p02'", "'l1'": "'l10'", "'d01'": "'d02'", "'d02'": "'D9'", "'vibration'": "'parts'", "'open'": "'closed'",
		"2024-03-31": "2024-03-30", "2024-04-01": "2024-03-31", "'1 hour'": "'1 day'", "'1 day'": "'7 hours'", "'hour'": "'month'",
		"Europe/Berlin": "Asia/Kathmandu", "7.75": "2.5", "LIMIT 1": "LIMIT 2", "LIMIT 3": "LIMIT 1", "/ 300": "/ 3600", "(0.5)": "(0.75)",
	}
	variedLiteral = regexp.MustCompile(`'[a-z0-9 ]+'|2024-\d\d-\d\d|Europe/Berlin|7\.75|LIMIT \d+|/ \d+|\(0\.5\)`)
)

// varyLiterals changes some literals, so that some which were equal no longer are.
func (g *generator) varyLiterals(sql string) string {
	return variedLiteral.ReplaceAllStringFunc(sql, func(literal string) string {
		if other, ok := otherLiterals[literal]; ok && g.chance(60) {
			return other
		}
		return literal
	})
}

// relation is a FROM clause, or a whole query.
type relation struct {
	sql     string
	columns []column
	// large says that it may have thousands of rows.
	large bool
}

var tableColumns = map[string]string{
	"readings":      "plant text, line text, device text, sensor text, ts ts, value exact",
	"text_readings": "plant text, line text, device text, sensor text, ts ts, value text",
	"loads":         "plant text, line text, device text, sensor text, ts ts, value rounded",
	"equipment":     "plant text, line text, device text, model text, vendor text, installed_at ts",
	"work_orders":   "plant text, line text, device text, id int, status text, priority int, opened_at ts, summary text",
	"calibrations":  "plant text, line text, device text, sensor text, valid_from ts, correction exact",
	"open_orders":   "plant text, line text, device text, orders int, priority int",
	"models":        "model text, rated exact, price numeric, axes int, certified bool, service interval",
}

var (
	deviceKey   = []string{"plant", "line", "device"}
	smallTables = []string{"equipment", "equipment", "equipment", "work_orders", "work_orders", "calibrations", "open_orders", "models"}
)

func (g *generator) alias() string {
	g.aliases++
	return fmt.Sprint("t", g.aliases)
}

func (g *generator) table(name string) relation {
	alias := g.alias()
	r := relation{sql: name + " " + alias, large: strings.Contains(tableColumns[name], "ts ts, value")}
	for declaration := range strings.SplitSeq(tableColumns[name], ", ") {
		columnName, k, _ := strings.Cut(declaration, " ")
		r.columns = append(r.columns, column{columnName, alias + "." + columnName, k})
	}
	return r
}

func (g *generator) largeTable() relation {
	if g.series == nil {
		return g.table("readings")
	}
	return g.table(pick(g.random, g.series))
}

// derived makes a query usable in FROM, in place or as a common table expression.
func (g *generator) derived(q relation, mayShare bool) relation {
	alias := g.alias()
	r := relation{sql: "(" + q.sql + ") " + alias, large: q.large}
	if mayShare && g.chance(40) {
		g.shared = append(g.shared, alias+" AS ("+q.sql+")")
		r.sql = alias
	}
	for _, c := range q.columns {
		r.columns = append(r.columns, column{c.name, alias + "." + c.name, c.kind})
	}
	return r
}

func named(columns []column, names ...string) (found []column) {
	for _, name := range names {
		if i := slices.IndexFunc(columns, func(c column) bool { return c.name == name }); i >= 0 {
			found = append(found, columns[i])
		}
	}
	return found
}

func list(columns []column) string {
	items := make([]string, len(columns))
	for i, c := range columns {
		items[i] = c.sql
	}
	return strings.Join(items, ", ")
}

// link returns conditions that join two relations, mostly on the device key. It
// returns none if they have no suitable columns.
func (g *generator) link(left, right relation) (conditions []string) {
	names := deviceKey
	switch {
	case left.large && right.large:
		names = append(slices.Clone(deviceKey), "ts")
		if len(named(left.columns, names...))+len(named(right.columns, names...)) < 8 {
			return nil
		}
	case strings.HasPrefix(right.sql, "models"):
		names = []string{"model"}
	case len(named(left.columns, names...))+len(named(right.columns, names...)) < 6:
		names = []string{"plant", "line", "device", "model", "sensor"}
		if left.large || right.large {
			return nil
		}
	case !left.large && !right.large && g.chance(20):
		names = pick(g.random, [][]string{{"plant", "line"}, {"device"}, {"line", "device"}, {"model"}, {"priority"}})
	}
	for _, name := range names {
		if both := append(named(left.columns, name), named(right.columns, name)...); len(both) == 2 {
			conditions = append(conditions, both[0].sql+" = "+both[1].sql)
		}
	}
	return conditions
}

func (g *generator) source(largePercent int) relation {
	switch {
	case g.aliases < 3 && g.chance(22):
		g.aliases++
		return g.derived(g.query(false), true)
	case g.chance(largePercent):
		return g.largeTable()
	}
	return g.table(pick(g.random, smallTables))
}

// from returns a FROM clause with its WHERE.
func (g *generator) from() relation {
	r := g.source(55)
	for joins := 0; joins < 2 && g.chance(42); joins++ {
		r = g.join(r)
	}
	conditions := g.conditions(r)
	if g.chance(15) {
		conditions = append(conditions, g.subqueryCondition(r))
	}
	r.sql = " FROM " + r.sql + where(conditions)
	return r
}

func where(conditions []string) string {
	if len(conditions) == 0 {
		return ""
	}
	return " WHERE " + strings.Join(conditions, " AND ")
}

func (g *generator) conditions(r relation) (conditions []string) {
	percent := 8
	if r.large {
		percent = pick(g.random, []int{15, 35, 60})
	}
	for i, c := range r.columns {
		choices := filters[c.name]
		if c.name == "value" && c.kind == text {
			choices = textFilters
		}
		if choices != nil && g.chance(percent/(1+i/6)) {
			conditions = append(conditions, fmt.Sprintf(g.fill(choices[g.random.IntN(1+g.random.IntN(len(choices)+1))%len(choices)], nil, 0), c.sql))
		}
	}
	if len(conditions) > 1 && g.chance(12) {
		conditions = append(conditions[2:], "("+conditions[0]+" OR "+conditions[1]+")")
	}
	if g.chance(20) {
		conditions = append(conditions, g.expression(boolean, r.columns, 2))
	}
	return conditions
}

func (g *generator) join(left relation) relation {
	joined := func(sql string, right relation, large bool) relation {
		return relation{left.sql + sql, slices.Concat(left.columns, right.columns), left.large || large}
	}
	if !left.large && g.chance(30) {
		right := g.derived(g.lookup(left), false)
		return joined(g.fill(" {;LEFT }JOIN LATERAL ", nil, 0)+right.sql+" ON true", right, false)
	}
	right := g.source(25)
	conditions := g.link(left, right)
	if conditions == nil {
		return left
	}
	kind := g.fill(" {;;;LEFT ;LEFT ;LEFT ;RIGHT ;FULL }JOIN ", nil, 0)
	bothHaveKey := len(named(left.columns, deviceKey...))+len(named(right.columns, deviceKey...)) == 2*len(deviceKey)
	if bothHaveKey && len(conditions) == len(deviceKey) && !strings.Contains(left.sql, "JOIN") && g.chance(50) {
		return joined(kind+right.sql+" USING (plant, line, device)", right, right.large)
	}
	if g.chance(25) {
		conditions = append(conditions, g.conditions(relation{columns: slices.Concat(right.columns, left.columns)})...)
	}
	return joined(kind+right.sql+" ON "+strings.Join(conditions, " AND "), right, right.large)
}

// correlated returns a FROM clause with its WHERE, which refers to outer.
func (g *generator) correlated(outer relation) relation {
	inner := g.table(pick(g.random, smallTables))
	if !outer.large && named(outer.columns, "device") != nil && g.chance(60) {
		inner = g.largeTable()
	}
	conditions := append(g.link(outer, inner), g.conditions(relation{columns: inner.columns})...)
	if times := named(outer.columns, "opened_at", "valid_from", "ts"); inner.large && times != nil && g.chance(50) {
		conditions = append(conditions, named(inner.columns, "ts")[0].sql+g.fill(" {<=;<;>} ", nil, 0)+times[0].sql)
	}
	if inner.large && g.chance(50) {
		conditions = append(conditions, named(inner.columns, "sensor")[0].sql+g.fill(" = '{vibration;temperature}'", nil, 0))
	}
	inner.sql = " FROM " + inner.sql + where(conditions)
	return inner
}

// lookup returns a query for a few rows that depend on outer.
func (g *generator) lookup(outer relation) relation {
	inner := g.correlated(outer)
	if g.chance(35) {
		return g.selection("", g.aggregateList(inner, false), inner.sql)
	}
	order := list(inner.columns)
	if inner.large {
		order = named(inner.columns, "ts")[0].sql + g.fill("{; DESC; DESC}, ", nil, 0) + list(named(inner.columns, "sensor", "value"))
	}
	return g.selection("", inner.columns[len(inner.columns)-2:], inner.sql+" ORDER BY "+order+g.fill(" LIMIT {1;1;2}", nil, 0))
}

func (g *generator) subqueryCondition(outer relation) string {
	if g.chance(50) {
		return g.fill("{;NOT }EXISTS (SELECT 1", nil, 0) + g.correlated(outer).sql + ")"
	}
	c := pick(g.random, outer.columns)
	if g.chance(40) {
		return c.sql + g.fill(" {cmp} ", nil, 0) + g.scalarSubquery(c.kind, outer)
	}
	inner := g.table(pick(g.random, smallTables))
	item := g.expression(c.kind, inner.columns, 1)
	if same := named(inner.columns, c.name); same != nil && same[0].kind == c.kind {
		item = same[0].sql
	}
	return c.sql + g.fill(" {IN;IN;NOT IN;> ANY;<= ALL} (SELECT ", nil, 0) + item + " FROM " + inner.sql + where(g.conditions(inner)) + ")"
}

func (g *generator) scalarSubquery(k kind, outer relation) string {
	inner := g.correlated(outer)
	return "(SELECT " + g.fill(pick(g.random, aggregates[k]), inner.columns, 1) + inner.sql + ")"
}

// selection names its columns, keeping the names of those that it passes on.
func (g *generator) selection(distinct string, columns []column, rest string) relation {
	var r relation
	items := make([]column, len(columns))
	for i, c := range columns {
		if c.name == "" || named(r.columns, c.name) != nil {
			g.names++
			c.name = fmt.Sprint("x", g.names)
		}
		items[i].sql = c.sql + " AS " + c.name
		r.columns = append(r.columns, column{c.name, c.name, c.kind})
	}
	r.sql = "SELECT " + distinct + list(items) + rest
	return r
}

// query returns a query. Only an outermost one may have inexact columns.
func (g *generator) query(outermost bool) relation {
	var r relation
	switch roll := g.random.IntN(100); {
	case roll < 50:
		r = g.aggregation(outermost)
	case roll < 73:
		r = g.projection()
	case roll < 81:
		return g.distinctOn()
	case roll < 93:
		r = g.windowing()
	default:
		r = g.setOperation()
	}
	return g.sorted(r, outermost)
}

// sorted may add an ORDER BY that leaves no ties, and a LIMIT.
func (g *generator) sorted(r relation, outermost bool) relation {
	limited := g.chance(20) || outermost && r.large && g.chance(85)
	var keys []string
	for _, i := range g.random.Perm(len(r.columns)) {
		if c := r.columns[i]; c.kind != inexact {
			keys = append(keys, fmt.Sprint(i+1, g.fill("{;;; DESC; DESC; NULLS FIRST; DESC NULLS LAST}", nil, 0)))
		}
	}
	if keys == nil || !limited && (!outermost || g.chance(50)) {
		return r
	}
	r.sql += " ORDER BY " + strings.Join(keys, ", ")
	if limited {
		r.sql, r.large = r.sql+g.fill(" LIMIT {1;3;10;40}{;;; OFFSET 2}", nil, 0), false
	}
	return r
}

func (g *generator) someColumns(from relation) []column {
	columns := named(from.columns, deviceKey[:g.random.IntN(2)*len(deviceKey)]...)
	for range 1 + g.random.IntN(3) {
		columns = append(columns, pick(g.random, from.columns))
	}
	return columns
}

func (g *generator) projection() relation {
	from := g.from()
	columns := g.someColumns(from)
	for range g.random.IntN(3) {
		k := pick(g.random, scalarKinds)
		columns = append(columns, column{sql: g.expression(k, from.columns, 3), kind: k})
	}
	if k := pick(g.random, scalarKinds); g.chance(20) {
		columns = append(columns, column{sql: g.scalarSubquery(k, from), kind: k})
	}
	r := g.selection(g.fill("{;;;DISTINCT }", nil, 0), columns, from.sql)
	r.large = from.large
	return r
}

func (g *generator) aggregateList(from relation, outermost bool) (columns []column) {
	kinds := append([]kind{integer, integer, exact, exact, rounded}, scalarKinds...)
	if outermost {
		kinds = append(kinds, inexact, inexact)
	}
	depth := g.random.IntN(2) * g.random.IntN(3)
	for range 1 + g.random.IntN(4) {
		k := pick(g.random, kinds)
		call := g.fill(pick(g.random, aggregates[k]), from.columns, depth)
		if g.chance(10) {
			call += g.fill(" FILTER (WHERE {bool})", from.columns, 1)
		}
		columns = append(columns, column{sql: call, kind: k})
	}
	return columns
}

func (g *generator) groupKeys(from relation) []column {
	keys := named(from.columns, pick(g.random, [][]string{
		nil, nil, {"plant"}, {"plant", "line"}, deviceKey, deviceKey, {"plant", "line", "device", "sensor"}, {"sensor"}, {"line", "model"}, {"device"},
	})...)
	if times := named(from.columns, "ts", "opened_at"); times != nil && g.chance(35) {
		if bucket := fmt.Sprintf(g.fill(pick(g.random, buckets), nil, 0), times[0].sql); g.chance(80) {
			keys = append(keys, column{"ts", bucket, timestamp})
		} else {
			keys = append(keys, column{"", "floor(extract(epoch FROM " + times[0].sql + g.fill(") / {300) * 300;3600) * 3600;0.7) * 0.7}", nil, 0), numeric})
		}
	}
	if g.chance(15) {
		keys = append(keys, pick(g.random, from.columns))
	}
	if k := pick(g.random, scalarKinds); g.chance(10) {
		keys = append(keys, column{sql: g.expression(k, from.columns, 2), kind: k})
	}
	return keys
}

func (g *generator) aggregation(outermost bool) relation {
	from := g.from()
	keys := g.groupKeys(from)
	columns := append(slices.Clone(keys), g.aggregateList(from, outermost)...)
	// Only within one sensor of the readings table are there no ties in time.
	if series := named(keys, "plant", "line", "device", "sensor"); strings.HasPrefix(from.sql, " FROM readings") && list(series) == list(from.columns[:4]) {
		columns = append(columns, column{sql: g.fill("{first;last}(", nil, 0) + list(named(from.columns, "value", "ts")) + ")", kind: exact})
	}
	rest := from.sql
	for i := range keys {
		rest += fmt.Sprint(map[bool]string{true: " GROUP BY ", false: ", "}[i == 0], i+1)
	}
	if g.chance(15) {
		rest += " HAVING " + g.fill("{exact} {cmp} {exact} OR {int} > 2", g.aggregateList(from, false), 0)
	}
	r := g.selection("", columns, rest)
	r.large = from.large && slices.ContainsFunc(keys, func(c column) bool { return c.kind != text })
	return r
}

func (g *generator) distinctOn() relation {
	from := g.from()
	keys := named(from.columns, pick(g.random, [][]string{{"plant", "line", "device", "sensor"}, deviceKey, {"sensor"}, {"line"}})...)
	if keys == nil {
		keys = from.columns[:1]
	}
	columns := slices.Concat(keys, named(from.columns, "ts", "value"), g.someColumns(from))
	order := list(keys) + ", " + columns[len(keys)].sql + g.fill("{; DESC; DESC}, ", nil, 0) + list(columns[len(keys):])
	r := g.selection("DISTINCT ON ("+list(keys)+") ", columns, from.sql+" ORDER BY "+order)
	r.large = from.large && keys[0].kind != text
	return r
}

func (g *generator) windowing() relation {
	from := g.from()
	window := ""
	if keys := named(from.columns, pick(g.random, [][]string{{"plant", "line", "device", "sensor"}, deviceKey, {"plant"}, nil})...); keys != nil {
		window = "PARTITION BY " + list(keys)
	}
	window += " ORDER BY " + append(named(from.columns, "ts"), pick(g.random, from.columns))[0].sql + g.fill("{;; DESC}", nil, 0)
	// Functions that tell peers apart need an order in which only equal rows tie.
	calls := map[kind]string{integer: "{rank();dense_rank();count(*)}", exact: "{sum;min;max}({exact})", rounded: "avg({exact})"}
	if g.chance(65) {
		window += ", " + list(from.columns) + g.fill("{;; ROWS 2 PRECEDING; ROWS BETWEEN 1 PRECEDING AND 3 FOLLOWING; ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING}", nil, 0)
		calls[integer], calls[timestamp] = "{row_number();ntile(3);count(*)}", "{lag;lead;first_value;last_value}({ts})"
		calls[exact] = pick(g.random, []string{calls[exact], "{lag;lead}({exact}{;, 2;, 1, 0})"})
	}
	columns := g.someColumns(from)
	for _, k := range []kind{integer, exact, rounded, timestamp} {
		if calls[k] != "" && (k == exact || g.chance(50)) {
			columns = append(columns, column{sql: g.fill(calls[k], from.columns, g.random.IntN(2)) + " OVER (" + window + ")", kind: k})
		}
	}
	r := g.selection("", columns, from.sql)
	r.large = from.large
	return r
}

func (g *generator) setOperation() relation {
	left, right := g.from(), g.from()
	columns := g.someColumns(left)
	others := make([]column, len(columns))
	for i, c := range columns {
		others[i] = column{sql: g.expression(c.kind, right.columns, 1), kind: c.kind}
		if same := named(right.columns, c.name); same != nil && same[0].kind == c.kind {
			others[i] = same[0]
		}
	}
	r := g.selection("", columns, left.sql)
	r.sql += g.fill(" {UNION;UNION ALL;UNION ALL;EXCEPT;INTERSECT} ", nil, 0) + g.selection("", others, right.sql).sql
	r.large = left.large || right.large
	return r
}
