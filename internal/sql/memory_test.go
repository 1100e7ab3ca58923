package sql_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/memory"
	"shoal/internal/tests/tier"
	"shoal/internal/values/sqlstate"
)

func withBudget(c *sqltest.Cluster, bytes int64) *memory.Budget {
	budget := memory.New(bytes)
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, Memory: budget})
	return budget
}

func TestTheParsersCopiesOfATextCountTowardTheBudget(t *testing.T) {
	c := sqltest.New(t)
	budget := withBudget(c, 16<<20)
	s, long := c.Session(t), "'"+strings.Repeat("a", 1<<20-100)+"'"
	s.Must("CREATE TABLE t (s text)")
	for _, text := range []string{
		"SELECT length(@)", "SELECT 1; SELECT length(@) AS later", "SELECT 1 /* @ */ AS commented",
		"INSERT INTO t VALUES (lower(@))" + strings.Repeat(", ('b')", 100),
	} {
		if _, err := s.Run(strings.Replace(text, "@", long, 1)); !sqlstate.Is(err, sqlstate.PastLimit) || !strings.Contains(err.Error(), "memory") {
			t.Errorf("%.40s: %v", text, err)
		}
		s.Must(strings.Replace(text, "@", long[:100<<10]+"'", 1))
	}
	if held := budget.Usage().Work[memory.Statements]; held != 0 {
		t.Errorf("%d bytes are still held", held)
	}
}

func TestLargeRowsThatAnInsertMeetsAreLeftOutOrCounted(t *testing.T) {
	c := sqltest.New(t)
	c.Session(t).Must("CREATE TABLE docs (id int PRIMARY KEY, n int, body text); INSERT INTO docs SELECT g, 0, repeat('x', 1000000) FROM generate_series(1, 40) g")
	const insert = "INSERT INTO docs SELECT g, 1, '' FROM generate_series(1, 41) g"
	const upsert = insert + " ON CONFLICT (id) DO UPDATE SET n = docs.n + 1"
	roomy := c.Session(t)
	withBudget(c, 64<<20)
	s := c.Session(t)
	_, err := s.Run(insert)
	expectCode(t, err, pgerrcode.UniqueViolation)
	expect(t, s, insert+" ON CONFLICT DO NOTHING RETURNING id", "41")
	for _, text := range []string{upsert, "BEGIN; " + insert + " ON CONFLICT DO NOTHING"} {
		if _, err := c.Session(t).Run(text); err == nil || !strings.Contains(err.Error(), "out of memory") {
			t.Errorf("%s: %v", text, err)
		}
	}
	roomy.Must(upsert)
	expect(t, roomy, "SELECT sum(n), sum(length(body)) FROM docs", "42|40000000")
}

// withTotals returns a session that has too little memory for all the groups of its view.
func withTotals(t *testing.T) *sqltest.Session {
	c := sqltest.New(t)
	c.Session(t).Must(`CREATE VIEW totals AS SELECT plant, line, ts, sum(value) v FROM readings GROUP BY 1, 2, 3;
		INSERT INTO readings SELECT 'p', 'l' || l, 'd' || d, 's', to_timestamp(i), i FROM generate_series(1, 200) l, generate_series(1, 2) d, generate_series(1, 500) i`)
	withBudget(c, 16<<20)
	return c.Session(t)
}

func TestAViewOfSumsIsNarrowedForAUseThatFollowsAnother(t *testing.T) {
	s := withTotals(t)
	expect(t, s, "SELECT count(*) FROM totals a WHERE line = 'l1' AND v = (SELECT max(v) FROM totals b WHERE b.line = a.line)", "1")
	expect(t, s, "SELECT count(*) FROM totals a WHERE line IN ('l1', 'l2') AND v > (SELECT avg(v) FROM totals b WHERE a.line = b.line AND b.ts > to_timestamp(100))", "400")
}

func TestAViewOfSumsOverSeveralDevicesIsNarrowedForEachUse(t *testing.T) {
	s := withTotals(t)
	s.Must("CREATE VIEW buckets AS SELECT plant, line, time_bucket('1 s', ts) AS ts, sum(value) v FROM readings GROUP BY 1, 2, 3")
	for _, view := range []string{"totals", "buckets"} {
		expect(t, s, "SELECT v FROM "+view+" WHERE line = 'l1' INTERSECT SELECT v FROM "+view+" WHERE ts = to_timestamp(7)", "14")
		expect(t, s, "SELECT v FROM "+view+" WHERE plant = 'p' AND line = 'l1' AND v > 2 INTERSECT SELECT v FROM "+view+" WHERE plant = 'p' AND ts = to_timestamp(7)", "14")
	}
}

// This is a known issue, so the test is expected to fail. Sums over several devices depend on the order in which ranges
// answer, so two uses agree only if they share their rows. A computed column narrows those only if all uses test it.
func TestAViewOfSumsIsNarrowedForAUseThatTestsAComputedColumn(t *testing.T) {
	const query = `WITH w AS (SELECT upper(line) AS line, ts, sum(value) v FROM readings GROUP BY 1, 2)
		SELECT v FROM w WHERE line = 'L1' INTERSECT SELECT v FROM w WHERE ts = to_timestamp(7)`
	if _, err := withTotals(t).Run(query); sqlstate.Is(err, sqlstate.PastLimit) || sqlstate.Is(err, sqlstate.Overloaded) {
		t.Skipf("expected to fail: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

func TestLongTextsAreReadAFewAtATime(t *testing.T) {
	c := sqltest.New(t)
	c.Session(t).Must(`INSERT INTO text_readings SELECT 'p', 'l', 'd', 'log', to_timestamp(g), g || repeat('x', 60000) FROM generate_series(1, 1100) g`)
	withBudget(c, 96<<20)
	s := c.Session(t)
	for query, want := range map[string]string{
		"SELECT count(*), sum(rtrim(value, 'x')::int) FROM (SELECT value FROM text_readings WHERE line = 'l' OFFSET 0) t":          "1100|605550",
		"SELECT sum(rtrim(value, 'x')::int) FROM (SELECT value FROM text_readings WHERE line = 'l' AND value LIKE '1%' LIMIT 3) t": "22",
	} {
		expect(t, s, query, want)
	}
}

func TestALargeTransactionReservesWhatItsCommitWillCopy(t *testing.T) {
	c := sqltest.New(t)
	withBudget(c, 256<<20)
	s := c.Session(t)
	s.Must("CREATE TABLE docs (id int PRIMARY KEY, body text)")
	// Each is charged at most about 100 MiB, but long texts are not copied.
	s.Must("BEGIN")
	for first := 0; first < 1000; first += 10 {
		s.Must(fmt.Sprintf("INSERT INTO docs SELECT %d + g, g || repeat('x', 100000) FROM generate_series(1, 10) g", first))
	}
	s.Must("ROLLBACK")
	for _, text := range []string{
		"INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(g), g FROM generate_series(1, 1000000) g",
		"INSERT INTO docs SELECT generate_series(1, 250000)",
		"INSERT INTO docs SELECT generate_series(1, 120000) ON CONFLICT (id) DO UPDATE SET body = ''",
	} {
		if _, err := s.Run("BEGIN; " + text); !sqlstate.Is(err, sqlstate.PastLimit) {
			t.Errorf("%s: %v", text, err)
		}
		s.Must("ROLLBACK")
	}
}

// This is a known issue, so the test is expected to fail. The budget cannot tell a statement's scans from those of its user's others.
func TestALoneQueryThatCanNeverFitIsNotToldToTryAgain(t *testing.T) {
	c := sqltest.New(t)
	c.Session(t).Must(`CREATE TABLE docs (id int PRIMARY KEY, body text); INSERT INTO docs SELECT g, g || repeat('x', 10000) FROM generate_series(1, 4000) g`)
	// It shows if the last straw is a scan's, and not the statement's own.
	blamesOthers := false
	for mebibytes := int64(40); mebibytes < 80; mebibytes += 2 {
		c.SetScanMemory(withBudget(c, mebibytes<<20))
		_, err := c.Session(t).Run("SELECT count(DISTINCT body) FROM (SELECT body FROM docs OFFSET 0) d")
		if err == nil || !strings.Contains(err.Error(), "out of memory") {
			t.Fatalf("with %d MiB it ended with %v", mebibytes, err)
		}
		blamesOthers = blamesOthers || memory.IsShortage(err)
	}
	expectToFail(t, blamesOthers, "it blames other work")
}

// This is a known issue, so the test is expected to fail. A backward scan cannot go on where its last page ended.
func TestABackwardScanOfManyPagesReadsEachRowOnce(t *testing.T) {
	tier.NoRace(t)
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE docs (id int PRIMARY KEY, body text); INSERT INTO docs SELECT g, g || repeat('x', 1000000) FROM generate_series(1, 100) g")
	// The rows are too large for the cache, so each read of one allocates it.
	allocated := func(order string) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		expect(t, s, "SELECT count(*) FROM (SELECT * FROM docs ORDER BY id "+order+" OFFSET 0) d WHERE body LIKE '%x'", "100")
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	forward, backward := allocated("ASC"), allocated("DESC")
	expectToFail(t, backward > forward+150<<20, "it reads them again for each page")
}
