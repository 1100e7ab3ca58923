package sql_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/sql"
	"shoal/internal/sql/auth"
	"shoal/internal/sql/sqltest"
	"shoal/internal/system/memory"
	"shoal/internal/system/monitor"
	"shoal/internal/tests/tier"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// onFakeClock runs a test whose time passes only while all its goroutines wait, so a slow machine ends no request.
func onFakeClock(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		// The watcher of sessions ends a while after the last of them.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t)
	})
}

func expect(t *testing.T, s *sqltest.Session, text, want string) {
	t.Helper()
	if got := s.Must(text).String(); got != want {
		t.Errorf("%s\n got %q\nwant %q", text, got, want)
	}
}

func expectCode(t *testing.T, err error, code sqlstate.Code) {
	t.Helper()
	if !sqlstate.Is(err, code) {
		t.Errorf("got %v, want code %s", err, code)
	}
}

func prepare(t testing.TB, s *sqltest.Session, text string) *sql.Prepared {
	t.Helper()
	p, err := s.Prepare(t.Context(), "", text, nil)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return p
}

func TestParameterAndResultTypes(t *testing.T) {
	s := sqltest.New(t).Session(t)
	for text, want := range map[string]string{
		"SELECT $1, $2::int + $3, count(*) FROM equipment":                                                   "[text integer integer] [{?column? text 0} {?column? integer 0} {count bigint 0}]",
		"SELECT avg(value)::real FROM readings WHERE device = ANY($2) AND ts > $1 AND sensor = 's' LIMIT $3": "[timestamp with time zone text[] bigint] [{avg real 0}]",
		"SELECT time_bucket($1, ts) FROM readings WHERE value IN ($2, 1) AND ts > now() - $3::interval":      "[interval double precision interval] [{time_bucket timestamp with time zone 0}]",
		"INSERT INTO work_orders SELECT $1, $1, $1, $2 RETURNING id AS key":                                  "[text bigint] [{key bigint 0}]",
		"UPDATE work_orders SET priority = $1 WHERE opened_at BETWEEN $2 AND $3":                             "[bigint timestamp with time zone timestamp with time zone] []",
		"SHOW timezone": "[] [{TimeZone text 0}]",
		" -- nothing":   "[] []",
	} {
		if p := prepare(t, s, text); fmt.Sprint(p.Parameters, p.Columns) != want {
			t.Errorf("%s\n got %v %v\nwant %s", text, p.Parameters, p.Columns, want)
		}
	}
	for text, code := range map[string]sqlstate.Code{"SELECT $2": "42P18", "SELECT 1; SELECT 2": "42601", "SELECT $70000": "54000", "SELECT '\xff'": "22021"} {
		_, err := s.Prepare(t.Context(), "", text, nil)
		expectCode(t, err, code)
	}
}

func TestExecutionsWaitForSync(t *testing.T) {
	c := sqltest.New(t)
	s, other := c.Session(t), c.Session(t)
	insert := prepare(t, s, "INSERT INTO equipment VALUES ('p', 'l', $1)")
	execute := func(device string) error {
		return s.Execute(t.Context(), insert, []types.Value{types.NewText(device)}, &sqltest.Sink{})
	}
	if err := errors.Join(execute("a"), execute("b")); err != nil {
		t.Fatal(err)
	}
	expect(t, other, "SELECT count(*) FROM equipment", "0")
	if err := errors.Join(s.Sync(t.Context()), execute("c")); err != nil {
		t.Fatal(err)
	}
	expectCode(t, execute("a"), "23505")
	if err := s.Sync(t.Context()); err != nil {
		t.Fatal(err)
	}
	expect(t, other, "SELECT device FROM equipment ORDER BY 1", "a\nb")
}

// once runs a statement of another session just before the next write.
func once(t *testing.T, c *sqltest.Cluster, text string) {
	c.BeforeWrite = func() error {
		c.BeforeWrite = nil
		c.Session(t).Must(text)
		return nil
	}
}

func TestLoneStatementActsOnTheNewestRows(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t SELECT k, 1 FROM generate_series(1, 4) k")
	once(t, c, "UPDATE t SET n = 5 WHERE k = 1; UPDATE t SET n = 100 WHERE k = 2; DELETE FROM t WHERE k = 3")
	expect(t, s, "UPDATE t SET n = n + (SELECT min(n) FROM t) WHERE n < 10 RETURNING *", "4|2\n1|6")
	once(t, c, "INSERT INTO t VALUES (7, 10)")
	expect(t, s, "INSERT INTO t VALUES (7, 1) ON CONFLICT (k) DO UPDATE SET n = t.n + 1 RETURNING n", "11")
	once(t, c, "UPDATE t SET n = 0 WHERE k = 7")
	expect(t, s, "DELETE FROM t WHERE n > 10 RETURNING k", "2")
	once(t, c, "INSERT INTO t VALUES (8, 0)")
	_, err := s.Run("UPDATE t SET k = 8 WHERE k = 1")
	expectCode(t, err, "23505")
	expect(t, s, "TABLE t ORDER BY 1", "1|6\n4|2\n7|0\n8|0")
}

func TestTransactionNeverSeesAKeyTwice(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("CREATE TABLE t (k int PRIMARY KEY, owner text)")
	s.Must("BEGIN; INSERT INTO t VALUES (1, 'mine')")
	c.Session(t).Must("INSERT INTO t VALUES (1, 'theirs')")
	expect(t, s, "TABLE t", "1|mine")
	_, err := s.Run("COMMIT")
	expectCode(t, err, "40001")
}

func TestConcurrentIncrementsAreNotLost(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		var group sync.WaitGroup
		for range 8 {
			s := c.Session(t)
			group.Go(func() {
				for range 25 {
					_, err := s.Run(`INSERT INTO work_orders VALUES ('p', 'l', 'd', 1, 'open', 1)
					ON CONFLICT (plant, line, device, id) DO UPDATE SET priority = work_orders.priority + 1`)
					if err == nil {
						_, err = s.Run("UPDATE work_orders SET priority = priority + 1")
					}
					if err != nil {
						t.Error(err)
					}
				}
			})
		}
		group.Wait()
		expect(t, c.Session(t), "SELECT priority FROM work_orders", "400")
	})
}

func TestConcurrentTransfersNeverOverdraw(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const accounts = 3
		c := sqltest.New(t)
		c.BeforeWrite = func() error {
			runtime.Gosched()
			return nil
		}
		c.Session(t).Must("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (0, 5), (1, 5), (2, 5)")
		var balances [accounts]atomic.Int64
		var group sync.WaitGroup
		for nth := range 9 {
			s, from, to, amount := c.Session(t), nth%accounts, (nth+1)%accounts, nth/2+1
			group.Go(func() {
				for range 100 {
					debit, err := s.Run(fmt.Sprintf("BEGIN; UPDATE accounts SET balance = balance - %d WHERE id = %d AND balance >= %[1]d", amount, from))
					if err == nil && debit.Tags[1] == "UPDATE 1" {
						_, err = s.Run(fmt.Sprintf("UPDATE accounts SET balance = balance + %d WHERE id = %d; COMMIT", amount, to))
						if err == nil {
							balances[from].Add(int64(-amount))
							balances[to].Add(int64(amount))
						}
					}
					lowest, readErr := s.Run("ROLLBACK; SELECT min(balance) >= 0, sum(balance) FROM accounts")
					if err != nil && !sqlstate.Is(err, sqlstate.Conflict) || readErr != nil || lowest.String() != "t|15" {
						t.Errorf("got %v, and then %s and %v", err, lowest, readErr)
					}
				}
			})
		}
		group.Wait()
		for id := range balances {
			expect(t, c.Session(t), fmt.Sprint("SELECT balance - 5 FROM accounts WHERE id = ", id), fmt.Sprint(balances[id].Load()))
		}
	})
}

func TestStuckCommitDoesNotHoldUpOthers(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		const upsert = "INSERT INTO equipment VALUES ('p', 'l', 'd', 'x') ON CONFLICT (plant, line, device) DO UPDATE SET model = equipment.model || 'x'"
		c := sqltest.New(t)
		stuck, released := make(chan struct{}), make(chan struct{})
		var writes atomic.Int64
		c.BeforeWrite = func() error {
			if writes.Add(1) == 1 {
				close(stuck)
				<-released
			}
			return nil
		}
		var group sync.WaitGroup
		first := c.Session(t)
		group.Go(func() { _, _ = first.Run(upsert) })
		<-stuck
		c.Session(t).Must(upsert)
		close(released)
		group.Wait()
		expect(t, first, "SELECT model FROM equipment", "xx")
	})
}

func TestClockReads(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	for text, want := range map[string]int64{
		"BEGIN; SET application_name = 'x'; SELECT 1; COMMIT": 0,
		"TABLE shoal.nodes": 1,
		"SELECT (SELECT count(*) FROM equipment), count(*) FROM readings": 1,
		"UPDATE equipment SET model = 'm'":                                1,
		"TABLE equipment; TABLE readings":                                 2,
	} {
		c.Snapshots.Store(0)
		s.Must(text)
		if c.Snapshots.Load() != want {
			t.Errorf("%s read the clock %d times, want %d", text, c.Snapshots.Load(), want)
		}
	}
}

func TestSharedSnapshotsStayFresh(t *testing.T) {
	c := sqltest.New(t)
	s, other := c.Session(t), c.Session(t)
	s.Received(nil)
	expect(t, s, "TABLE equipment; INSERT INTO equipment VALUES ('p', 'l', 'a'); COMMIT; SELECT count(*) FROM equipment", "1")
	s.Must("INSERT INTO equipment VALUES ('p', 'l', 'b')")
	expect(t, s, "SELECT count(*) FROM equipment", "2")
	other.Must("DELETE FROM equipment")
	s.Received(nil)
	expect(t, s, "SELECT count(*) FROM equipment", "0")
}

func valuesList(rows int, row func(i int) string) string {
	list := make([]string, rows)
	for i := range list {
		list[i] = row(i)
	}
	return strings.Join(list, ",\n")
}

func TestLongInsert(t *testing.T) {
	s := sqltest.New(t).Session(t)
	result := s.Must("INSERT INTO readings VALUES " + valuesList(70_000, func(i int) string {
		return fmt.Sprintf("('p', 'l', 'd%d', 's', to_timestamp(%d), %s)", i%7, i, []string{"-1", "2.5", "'3'::int", "(1 /* , */ + 0.5)"}[i%4])
	}))
	if !slices.Equal(result.Tags, []string{"INSERT 0 70000"}) {
		t.Errorf("got %v", result.Tags)
	}
	expect(t, s, "SELECT count(*), sum(value) FROM readings", "70000|105000")

	orders := "INSERT INTO work_orders AS w VALUES " + valuesList(10, func(i int) string {
		return fmt.Sprintf("('p', 'l', 'd', %d, %s, 1)", i, []string{"'a'", "NULL", "DEFAULT"}[i%3])
	})
	s.Must(orders)
	s.Must(orders + " ON CONFLICT (plant, line, device, id) DO UPDATE SET priority = w.priority + 10 WHERE w.id < 5")
	expect(t, s, "SELECT count(status), sum(priority) FROM work_orders", "4|60")
	for tail, code := range map[string]sqlstate.Code{", ('p', 'l', 'e', 1)": "42601", ", ('p', 'l', 'e', 'x', '', 1)": "22P02", ", ('p', 'l', 'e', 1, +, 1)": "42601"} {
		_, err := s.Run(strings.ReplaceAll(orders, "'d'", "'other'") + tail)
		expectCode(t, err, code)
	}
	expect(t, s, "SELECT count(*) FROM work_orders", "10")
}

func TestBulkLoadThatFailsPartWaySaysSo(t *testing.T) {
	c := sqltest.New(t)
	s, writes := c.Session(t), 0
	c.BeforeWrite = func() error {
		writes++
		if writes > 1 {
			return sqlstate.Errorf(sqlstate.Unavailable, "no majority")
		}
		return nil
	}
	const load = "INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(n), n FROM generate_series(1, 300000) n"
	_, err := s.Run(load)
	expectCode(t, err, sqlstate.OutcomeUnknown)
	expect(t, s, "SELECT count(*) FROM readings", "250000")
	_, err = s.Run(load)
	expectCode(t, err, sqlstate.Unavailable)
}

func TestBinaryCopyRoundTrip(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(`INSERT INTO work_orders SELECT 'p', 'l', 'd', n, repeat('é', n), NULL, now() FROM generate_series(1, 500) n;
		CREATE TABLE copied (LIKE work_orders INCLUDING ALL)`)
	if _, err := s.Copy("COPY copied FROM STDIN BINARY", s.Must("COPY work_orders TO STDOUT BINARY").Copied.String()); err != nil {
		t.Fatal(err)
	}
	expect(t, s, "SELECT count(*) FROM (TABLE copied INTERSECT TABLE work_orders) alike", "500")
}

func TestCancellationGivesItsCause(t *testing.T) {
	s := sqltest.New(t).Session(t)
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(sqlstate.Errorf("57P01", "shutting down"))
	expectCode(t, s.Session.Run(ctx, "SELECT count(*) FROM generate_series(1, 1e12::bigint)", &sqltest.Sink{}), "57P01")
}

func TestObservationsHoldNoSecrets(t *testing.T) {
	c := sqltest.New(t)
	var seen []string
	c.Observe = func(o monitor.Statement) {
		seen = append(seen, fmt.Sprint(o.Shape, " ", o.Rows, " ", o.Err != nil, o.Err))
	}
	s := c.Session(t)
	for _, text := range []string{"CREATE USER a PASSWORD 'hunter2'", `ALTER USER a PASSWORD "hunter2"`, "ALTER USER a PASSWORD $$hunter2", "SELECT 'hunter2' /* hunter2 */"} {
		_, _ = s.Run(text)
	}
	if len(seen) != 4 || strings.Contains(fmt.Sprint(seen), "hunter2") || !strings.HasPrefix(seen[3], "SELECT ? /**/ 1 false") {
		t.Errorf("got %q", seen)
	}
}

func TestAMisplacedTokenIsNeitherObservedNorListed(t *testing.T) {
	c, token := sqltest.New(t), auth.NewSecret()
	var seen []string
	c.Observe = func(o monitor.Statement) { seen = append(seen, o.Shape) }
	s := c.Session(t)
	for _, text := range []string{"SELECT shoal.drop_token('@')", `SELECT shoal.drop_token("@")`, `DROP USER "@"`} {
		_, _ = s.Run(strings.Replace(text, "@", token, 1))
		seen = append(seen, c.Session(t).Must("SELECT query FROM pg_stat_activity").String())
	}
	if all := fmt.Sprint(seen); strings.Contains(all, token) || strings.Count(all, "drop_token") != 4 {
		t.Errorf("got %s", all)
	}
}

func TestObservationsTellWritesFromQueries(t *testing.T) {
	c := sqltest.New(t)
	var seen []bool
	c.Observe = func(o monitor.Statement) { seen = append(seen, o.Writes) }
	_, err := c.Session(t).Run("BEGIN; INSERT INTO equipment VALUES ('p', 'l', 'd'); SELECT 1; COMMIT; BEGIN; TABLE equipment; COMMIT")
	if want := "[false true false true false false false]"; err != nil || fmt.Sprint(seen) != want {
		t.Errorf("got %v and %v, want %s", seen, err, want)
	}
}

func TestStartupParametersAreReported(t *testing.T) {
	c := sqltest.New(t)
	session, err := c.Engine.NewSession(sqltest.Admin, map[string]string{"database": "shoal", "TimeZone": "Asia/Tokyo", "options": `-c application_name=my\ app`})
	if err != nil {
		t.Fatal(err)
	}
	reported := map[string]string{}
	report := func(name, value string) { reported[name] = value }
	session.ReportParameters(report)
	if reported["TimeZone"] != "Asia/Tokyo" || reported["application_name"] != "my app" {
		t.Errorf("got %v", reported)
	}
	clear(reported)
	err = session.Run(t.Context(), "SET TIME ZONE 'UTC'; SET application_name = 'x'; RESET application_name", &sqltest.Sink{})
	session.ReportParameters(report)
	if err != nil || fmt.Sprint(reported) != "map[TimeZone:UTC]" {
		t.Errorf("got %v and %v", reported, err)
	}
}

func TestStatementsThatExpandAreRefused(t *testing.T) {
	tier.Long(t)
	s := sqltest.New(t).Session(t)
	for _, text := range []string{
		"SELECT " + strings.Repeat("nullif(", 60) + "1" + strings.Repeat(", 2)", 60),
		"SELECT " + strings.Repeat("((", 60) + "true" + strings.Repeat(", 1) < (true, 2))", 60),
		"WITH c0 AS (SELECT 1), " + valuesList(60, func(i int) string { return fmt.Sprintf("c%d AS (TABLE c%d UNION TABLE c%[2]d)", i+1, i) }) + " TABLE c60",
	} {
		_, err := s.Run(text)
		expectCode(t, err, sqlstate.PastLimit)
	}
}

// TestCachedPlansGiveFreshAnswers runs statements of a few shapes with random literals,
// and compares each answer with that of the same statement in a shape of its own.
func TestCachedPlansGiveFreshAnswers(t *testing.T) {
	s, random := sqltest.New(t).Session(t), rand.New(rand.NewPCG(1, 2))
	s.Must("INSERT INTO work_orders SELECT 'p', (n % 2)::text, (n % 3)::text, n, (n % 4)::text, n % 5 FROM generate_series(1, 60) n")
	templates := []string{
		"SELECT id / #, count(*), '#' FROM work_orders WHERE line = '#' OR device = '#' GROUP BY id / # ORDER BY #, 1 LIMIT #",
		"SELECT DISTINCT priority * #, (#.# + id)::numeric(#, 0) > # FROM work_orders WHERE id IN (#, -#, #) ORDER BY priority * #, 2",
		"SELECT sum(id) OVER (ORDER BY id RANGE # PRECEDING), interval '#' day FROM work_orders w WHERE '#' BETWEEN device AND status ORDER BY id OFFSET #",
	}
	for i := range 1500 {
		favourite := random.IntN(40)
		text := regexp.MustCompile("#").ReplaceAllStringFunc(templates[i%len(templates)], func(string) string {
			return fmt.Sprint([]int{favourite, favourite, favourite, 1, 2}[random.IntN(5)])
		})
		got, gotErr := s.Run(text)
		want, wantErr := s.Run(text + strings.Repeat(" ", i+1))
		if got.String() != want.String() || fmt.Sprint(gotErr) != fmt.Sprint(wantErr) {
			t.Fatalf("%s\n got %v, %v\nwant %v, %v", text, got, gotErr, want, wantErr)
		}
	}
}

func TestUnsavedChangesAreBounded(t *testing.T) {
	c := sqltest.New(t)
	c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Memory: memory.New(2300 << 20)})
	// The rows share one string, so they take far less memory than they are charged for.
	hold := func(s *sqltest.Session, mebibytes int) error {
		_, err := s.Run(fmt.Sprintf("BEGIN; INSERT INTO notes SELECT repeat('x', 1 << 19) FROM generate_series(1, %d)", 2*mebibytes))
		return err
	}
	first, second, third := c.Session(t), c.Session(t), c.Session(t)
	first.Must("CREATE TABLE notes (body text)")
	expectCode(t, hold(first, 600), sqlstate.PastLimit)
	first.Must("ROLLBACK")
	if err := errors.Join(hold(first, 500), hold(second, 500)); err != nil {
		t.Fatal(err)
	}
	expectCode(t, hold(third, 100), sqlstate.Overloaded)
	c.Session(t).Must("INSERT INTO notes VALUES ('small')")
	first.Close()
	third.Must("ROLLBACK")
	if hold(third, 100) != nil {
		t.Error("a closed session's memory was not freed")
	}
}
