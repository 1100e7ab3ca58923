package sql_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/tests/tier"
)

// drawKeyTest returns a condition on the key (a int, b text, c numeric).
func drawKeyTest(random *rand.Rand, depth int) string {
	if depth > 0 && random.IntN(3) > 0 {
		return "(" + drawKeyTest(random, depth-1) + []string{" AND ", " AND ", " OR "}[random.IntN(3)] + drawKeyTest(random, depth-1) + ")"
	}
	column := []string{"a", "a", "b", "c"}[random.IntN(4)]
	value := func() string {
		if random.IntN(20) == 0 {
			return "NULL"
		}
		return map[string]string{
			"a": fmt.Sprint(random.IntN(24) - 12), "b": "'" + strings.Repeat("x", random.IntN(5)) + "'", "c": fmt.Sprint(random.IntN(6), ".50"),
		}[column]
	}
	switch operator := []string{"=", "=", "<", "<=", ">", ">=", "<>"}[random.IntN(7)]; random.IntN(8) {
	case 0:
		return fmt.Sprintf("%s IN (%s, %s, %s)", column, value(), value(), value())
	case 1:
		return fmt.Sprintf("a = ANY ('{%d, %d, NULL}')", random.IntN(12), random.IntN(12))
	case 2:
		return fmt.Sprintf("b LIKE '%s%s'", strings.Repeat("x", random.IntN(4)), []string{"", "%", "_"}[random.IntN(3)])
	case 3:
		return fmt.Sprintf("(a, b) %s (%d, 'xx')", operator, random.IntN(12))
	default:
		return column + " " + operator + " " + value()
	}
}

func TestReadingByKeyGivesWhatAScanDoes(t *testing.T) {
	s, random := sqltest.New(t).Session(t), rand.New(rand.NewPCG(1, 0))
	s.Must(`CREATE TABLE small (n int, c numeric, b text, a int, PRIMARY KEY (a, b, c));
		CREATE TABLE local (plant text, line text, device text, LIKE small, PRIMARY KEY (plant, line, device, a, b, c));
		CREATE TABLE plain (LIKE local);
		INSERT INTO small SELECT 0, c / 2.0, repeat('x', b), a FROM generate_series(-10, 10) a, generate_series(0, 3) b, generate_series(0, 9) c;
		INSERT INTO local SELECT 'p', 'l', d, small.* FROM small, unnest('{d, e}'::text[]) d;
		INSERT INTO plain TABLE local`)
	for round := range 400 {
		if round%40 == 0 {
			// Tables are read from the disk after a write, and from the cache after a scan.
			s.Must(map[bool]string{true: "UPDATE small SET n = 0 WHERE a = 0; UPDATE local SET n = 0 WHERE a = 0", false: "SELECT sum(n) FROM small UNION SELECT sum(n) FROM local"}[round%80 == 0])
		}
		order := []string{"a, b, c", "a DESC, b DESC, c DESC", "a, b DESC, c", "c DESC, b DESC, a DESC"}[random.IntN(4)]
		rest := fmt.Sprintf("%s ORDER BY %s LIMIT %s", drawKeyTest(random, 3), order, []string{"ALL", "1", "30 OFFSET 7"}[random.IntN(3)])
		want := s.Must("SELECT a, b, c FROM plain WHERE device = 'e' AND " + rest).String()
		expect(t, s, "SELECT a, b, c FROM small WHERE "+rest, want)
		expect(t, s, "SELECT a, b, c FROM local WHERE plant = 'p' AND line = 'l' AND device = 'e' AND "+rest, want)
		if round%40 > 30 {
			both := "SELECT a, b, c FROM %s WHERE plant = 'p' AND %s"
			expect(t, s, fmt.Sprintf(both, "local", rest), s.Must(fmt.Sprintf(both, "plain", rest)).String())
		}
	}
}

// drawKeyQuery returns a query on the tables s (k, n) and r (plant, line, device, k, n).
func drawKeyQuery(random *rand.Rand) string {
	aliases := 0
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	source := func() (from, where, alias string) {
		aliases++
		alias = fmt.Sprint("t", aliases)
		switch random.IntN(4) {
		case 0:
			return fmt.Sprintf("(VALUES (%d, 2), (3, NULL), (3, 40)) %s(k, n)", random.IntN(9), alias), "true", alias
		case 1:
			return "s " + alias, "true", alias
		}
		return "r " + alias, fmt.Sprintf(pick("true", "%[1]s.plant = 'p' AND %[1]s.line = 'l' AND %[1]s.device = 'd'", "(%[1]s.plant, %[1]s.line, %[1]s.device) = ('p', 'l', 'e')")+"%.0[1]s", alias), alias
	}
	var value, condition func(outer string, depth int) string
	value = func(outer string, depth int) string {
		if depth == 0 || random.IntN(2) == 0 {
			return pick(fmt.Sprint(random.IntN(9)), fmt.Sprint(random.IntN(9)), outer)
		}
		from, where, alias := source()
		where += " AND " + condition(alias, depth-1) + pick("", " AND "+alias+".k <= "+outer)
		return fmt.Sprintf(pick("(SELECT max(%s.k) FROM %s WHERE %s)", "(SELECT min(%s.k) FROM %s WHERE %s)", "(SELECT %s.k FROM %s WHERE %s ORDER BY 1 DESC LIMIT 1)"), alias, from, where)
	}
	condition = func(alias string, depth int) string {
		return alias + ".k " + pick("=", "=", "=", ">", "<=") + " " + value(alias+".n", depth)
	}
	left, leftWhere, a := source()
	right, rightWhere, b := source()
	on := fmt.Sprintf("%s AND %s.k = %s.%s", rightWhere, b, a, pick("k", "n", "n + 1"))
	where := leftWhere + " AND " + condition(a, 2)
	if random.IntN(3) == 0 {
		return fmt.Sprintf("SELECT %s.k, %[1]s.n FROM %s WHERE %s AND %s (SELECT FROM %s WHERE %s) ORDER BY 1, 2", a, left, where, pick("EXISTS", "NOT EXISTS"), right, on)
	}
	return fmt.Sprintf("SELECT %s.k, %[1]s.n, %s.n, %s FROM %s %s JOIN %s ON %s WHERE %s ORDER BY 1, 2, 3, 4", a, b, value(a+".n", 1), left, pick("", "LEFT", "RIGHT"), right, on, where)
}

func TestJoinsAndSubqueriesByKeyGiveWhatScansDo(t *testing.T) {
	keyed, plain, random := sqltest.New(t).Session(t), sqltest.New(t).Session(t), rand.New(rand.NewPCG(2, 0))
	keyed.Must("CREATE TABLE s (k int PRIMARY KEY, n int); CREATE TABLE r (plant text, line text, device text, k int, n int, PRIMARY KEY (plant, line, device, k))")
	plain.Must("CREATE TABLE s (k int, n int); CREATE TABLE r (plant text, line text, device text, k int, n int)")
	for _, s := range []*sqltest.Session{keyed, plain} {
		s.Must(`INSERT INTO s SELECT k, nullif(k * 5 % 7, 4) FROM generate_series(1, 7) k;
			INSERT INTO r SELECT 'p', 'l', d, k + ascii(d) % 2, n FROM s, unnest('{d, e, f}'::text[]) d`)
	}
	for round := range 600 {
		if round == 450 {
			for _, s := range []*sqltest.Session{keyed, plain} {
				s.Must("BEGIN; UPDATE s SET k = 8 WHERE k = 2; DELETE FROM r WHERE k = 7")
			}
		}
		query := drawKeyQuery(random)
		expect(t, keyed, query, plain.Must(query).String())
	}
}

func TestPlansThatReadByKey(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t SELECT k, 10 - k FROM generate_series(1, 9) k;
		CREATE TABLE codes (c char(3) PRIMARY KEY); INSERT INTO codes VALUES ('a'), ('ab'), ('b');
		INSERT INTO work_orders (plant, line, device, id, priority) SELECT 'p', 'l', d, k, n FROM t, unnest('{d, e}'::text[]) d`)
	const orders = "work_orders w WHERE w.plant = 'p' AND w.line = 'l' AND w.device = 'd'"
	for query, want := range map[string]string{
		"SELECT c FROM codes WHERE c IN ('a ', 'b')":                                         "a  \nb  ",
		"SELECT n FROM t WHERE k = (SELECT max(k) FROM t)":                                   "1",
		"SELECT min(k) FROM t WHERE k > 3":                                                   "4",
		"SELECT max(k) FROM t WHERE k < 0":                                                   "NULL",
		"SELECT b.n FROM t a JOIN t b ON b.k = a.n WHERE a.k = 2":                            "2",
		"SELECT b.n FROM t a LEFT JOIN t b ON b.k = a.n + 5 WHERE a.k = 2":                   "NULL",
		"SELECT k FROM t WHERE k IN (SELECT unnest('{3, 30}'::int[]))":                       "3",
		"SELECT v FROM (VALUES (1), (50)) l(v) WHERE NOT EXISTS (SELECT FROM t WHERE k = v)": "50",
		"UPDATE t SET n = t.n FROM (VALUES (1), (50)) l(v) WHERE k = v RETURNING k":          "1",
		"SELECT max(id) FROM " + orders:                                                      "9",
		"SELECT priority FROM " + orders + " AND id = (SELECT max(id) FROM " + orders + ")":  "1",
		"SELECT n FROM t, " + orders + " AND id = 4 AND k = priority":                        "4",
		"SELECT priority FROM t, " + orders + " AND k = 4 AND id = n":                        "4",
		"SELECT count(*) FROM work_orders JOIN (VALUES (1), (2)) l(v) ON id = v":             "4",
	} {
		expect(t, s, query, want)
		for line := range strings.Lines(s.Must("EXPLAIN " + query).String()) {
			if scansTable.MatchString(line) && !strings.Contains(line, "by key") && !strings.Contains(line, "backward") {
				t.Errorf("%s has %s", query, line)
			}
		}
	}
}

var scansTable = regexp.MustCompile(`Scan (t|codes|work_orders)\b`)

func TestPagesWithinADeviceFitTogether(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`CREATE TABLE wide (k int PRIMARY KEY, note text);
		INSERT INTO wide SELECT k, repeat('x', 1000) || k FROM generate_series(1, 15000) k;
		INSERT INTO readings SELECT 'p', 'l', 'd', 's' || n % 3, to_timestamp(n), n FROM generate_series(1, 30000) n`)
	for query, want := range map[string]int{
		"SELECT k, note FROM wide WHERE k % 5 > 0":                                            12000,
		"SELECT k, note FROM wide WHERE k < 7000 OR k > 8000":                                 13999,
		"SELECT value::int, repeat('x', 500) || value FROM readings WHERE value::int % 5 > 0": 24000,
	} {
		rows, seen := s.Must(query).Rows, map[int64]bool{}
		for _, row := range rows {
			seen[row[0].Int()] = true
		}
		if len(rows) != want || len(seen) != want {
			t.Errorf("%s gave %d rows with %d keys, want %d", query, len(rows), len(seen), want)
		}
		if plan := s.Must("EXPLAIN ANALYZE " + query).String(); !strings.Contains(plan, " rounds") {
			t.Errorf("the result was one page:\n%s", plan)
		}
	}
}

func TestPagesOfAJoinFitTogether(t *testing.T) {
	tier.Long(t)
	s := sqltest.New(t).Session(t)
	s.Must(`INSERT INTO work_orders (plant, line, device, id, summary) SELECT 'p', 'l', 'd', k, repeat('x', 1000) FROM generate_series(1, 9000) k;
		INSERT INTO readings SELECT 'p', 'l', 'd', 's' || n % 3, to_timestamp(n), n FROM generate_series(1, 9000) n`)
	const (
		ofReadings = "SELECT a.value::int * 10000 + w.id, w.summary || w.id || a.value FROM readings a"
		ofOrders   = "SELECT a.id * 10000 + w.id, w.summary || w.id || a.id FROM work_orders a"
		sameDevice = "(w.plant, w.line, w.device) = (a.plant, a.line, a.device) AND "
		join       = " JOIN work_orders w ON " + sameDevice
		lateral    = ", LATERAL (SELECT * FROM work_orders w WHERE " + sameDevice
	)
	for from, want := range map[string]int{
		ofReadings + join + "w.id <= 7":                                         63000,
		ofReadings + join + "a.value::int % 1000 = 0 AND a.value < 6001":        54000,
		ofOrders + join + "w.id % 1500 = a.id % 1500 WHERE a.device = 'd'":      54000,
		ofReadings + lateral + "id <= 5 + a.value / 1e6 ORDER BY id LIMIT 5) w": 45000,
	} {
		rows, seen := s.Must(from).Rows, map[int64]bool{}
		for _, row := range rows {
			seen[row[0].Int()] = true
		}
		if len(rows) != want || len(seen) != want {
			t.Errorf("%s gave %d rows with %d keys, want %d", from, len(rows), len(seen), want)
		}
		if plan := s.Must("EXPLAIN ANALYZE " + from).String(); !strings.Contains(plan, " rounds") {
			t.Errorf("the result was one page:\n%s", plan)
		}
	}
}

func BenchmarkByKey(b *testing.B) {
	s := sqltest.New(b).Session(b)
	s.Must("CREATE TABLE small (id bigint PRIMARY KEY, priority bigint, summary text)")
	for part := range 4 {
		rows := fmt.Sprintf("id, 1, 'order ' || id FROM generate_series(%d, %d) id", part*250_000+1, (part+1)*250_000)
		s.Must("INSERT INTO small SELECT " + rows)
		s.Must("INSERT INTO work_orders (plant, line, device, id, priority, summary) SELECT 'p', 'l', 'd', " + rows)
	}
	for table, where := range map[string]string{"small": "", "work_orders": "plant = 'p' AND line = 'l' AND device = 'd' AND"} {
		for name, format := range map[string]string{
			"lookup":   "SELECT * FROM %s WHERE %s id = %d",
			"update":   "UPDATE %s SET priority = priority + 1 WHERE %s id = %d",
			"next 20":  "SELECT * FROM %s WHERE %s id > %d ORDER BY id LIMIT 20",
			"prior 20": "SELECT * FROM %s WHERE %s id < %d ORDER BY id DESC LIMIT 20",
		} {
			b.Run(table+"/"+name, func(b *testing.B) {
				for b.Loop() {
					s.Must(fmt.Sprintf(format, table, where, rand.IntN(1_000_000)))
				}
			})
		}
	}
}
