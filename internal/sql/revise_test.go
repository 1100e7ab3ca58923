package sql_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

func TestCommitRepeatsOnlyWhatDependsOnTheRowAlone(t *testing.T) {
	const update, upsert = "UPDATE t SET v = %s WHERE id = 1", "INSERT INTO t VALUES (1, 0, 0) ON CONFLICT (id) DO UPDATE SET v = %s"
	for _, form := range []string{update, upsert} {
		for _, value := range []string{"currval('log_id_seq')", "nextval('log_id_seq')", "current_setting('app.n')::int", "(SELECT count(*) FROM log)", "random() * 1e6"} {
			c := sqltest.New(t)
			s := c.Session(t)
			s.Must("CREATE TABLE log (id serial PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY, v int, beats int); INSERT INTO t VALUES (1, 0, 0)")
			s.Must("BEGIN; SET LOCAL app.n = 1; INSERT INTO log DEFAULT VALUES; " + fmt.Sprintf(form, value) + "; SET LOCAL app.n = 2; INSERT INTO log DEFAULT VALUES")
			c.Session(t).Must("UPDATE t SET beats = 1")
			_, err := s.Run("COMMIT")
			expectCode(t, err, sqlstate.Conflict)
		}
	}
}

func TestCommitKeepsTheValuesOfRowsThatDidNotConflict(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)")
	s.Must(`BEGIN; SET LOCAL app.n = 1; INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET v = current_setting('app.n')::int;
		SET LOCAL app.n = 2; UPDATE t SET v = v + 1 WHERE id = 2`)
	c.Session(t).Must("UPDATE t SET v = 10 WHERE id = 2")
	expect(t, s, "COMMIT; SELECT v FROM t ORDER BY id", "1\n11")
}

func TestSubqueriesHaveOneResultForRowsThatConflictToo(t *testing.T) {
	tier.Long(t)
	const runs, sample = "SELECT count(DISTINCT run), count(run) FROM t", "SELECT count(run) FROM t"
	for _, test := range []struct{ own, check, want string }{
		{"UPDATE t SET run = (SELECT gen_random_uuid())", runs, "1|50"},
		{"WITH r AS (SELECT gen_random_uuid() AS id) UPDATE t SET run = (SELECT id FROM r WHERE t.id > 0)", runs, "1|50"},
		{"UPDATE t SET run = r.id FROM (SELECT gen_random_uuid() AS id) r", runs, "1|50"},
		{"UPDATE t SET run = (SELECT gen_random_uuid() WHERE t.id > 0)", runs, "50|50"},
		{"UPDATE t SET run = gen_random_uuid() WHERE id IN (SELECT id FROM t ORDER BY random() LIMIT 10)", sample, "10"},
		{"UPDATE t SET run = gen_random_uuid() FROM (SELECT id FROM t ORDER BY random() LIMIT 10) s, (VALUES (1)) one WHERE s.id = t.id", sample, "10"},
		{"UPDATE t SET run = (SELECT run FROM (SELECT gen_random_uuid() AS run FROM t LIMIT 1) s) WHERE EXISTS (SELECT random())", runs, "1|50"},
		{"WITH a AS (SELECT gen_random_uuid() AS id), b AS (SELECT id, random() FROM a) UPDATE t SET run = a.id FROM a, b WHERE a.id = b.id", runs, "1|50"},
		{"UPDATE t SET run = gen_random_uuid() FROM (SELECT id FROM t LIMIT 10) s LEFT JOIN t u USING (id) WHERE s.id = t.id", sample, "10"},
		{`WITH RECURSIVE n AS (SELECT 1 AS i UNION ALL SELECT i + 1 FROM n WHERE i < 10)
			UPDATE t SET run = gen_random_uuid() WHERE id IN (SELECT i FROM n WHERE random() < 2)`, sample, "10"},
		{"DELETE FROM t WHERE id = ANY (ARRAY(SELECT id FROM t ORDER BY random() LIMIT 10))", "SELECT count(*) FROM t", "40"},
		{"DELETE FROM t USING (SELECT id FROM t ORDER BY random() LIMIT 10) s WHERE s.id = t.id", "SELECT count(*) FROM t", "40"},
		{`WITH r AS (SELECT gen_random_uuid() AS run) INSERT INTO t SELECT g, run FROM r, generate_series(1, 100) g
			ON CONFLICT (id) DO UPDATE SET run = (SELECT run FROM r)`, runs, "1|100"},
		{`WITH s AS (SELECT g FROM generate_series(1, 50) g ORDER BY random() LIMIT 10) INSERT INTO t TABLE s
			ON CONFLICT (id) DO UPDATE SET run = gen_random_uuid() WHERE t.id IN (TABLE s)`, sample, "10"},
	} {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must("CREATE TABLE t (id int PRIMARY KEY, run uuid, seen int); INSERT INTO t SELECT generate_series(1, 50)")
		// Another writer comes before each of the first three attempts.
		rivals := 0
		var overtake func() error
		overtake = func() error {
			c.BeforeWrite = nil
			c.Session(t).Must("UPDATE t SET seen = 1 WHERE id % 5 > 0")
			if rivals++; rivals < 3 {
				c.BeforeWrite = overtake
			}
			return nil
		}
		c.BeforeWrite = overtake
		s.Must(test.own)
		if got := s.Must(test.check).String(); got != test.want {
			t.Errorf("%s\nleft %s, want %s", test.own, got, test.want)
		}
	}
}

func TestUpsertReturnsTheStoredRowsInTheOrderSent(t *testing.T) {
	for _, begin := range []string{"", "BEGIN; "} {
		s := sqltest.New(t).Session(t)
		s.Must("CREATE TABLE t (code text PRIMARY KEY, n int); INSERT INTO t VALUES ('bolt', 1), ('nut', 2)")
		expect(t, s, begin+"INSERT INTO t VALUES ('bolt', 0), ('gear', 5), ('nut', 0), ('axle', 4) ON CONFLICT (code) DO UPDATE SET n = t.n + excluded.n RETURNING code, 100 / n",
			"bolt|100\ngear|20\nnut|50\naxle|25")
		expect(t, s, "INSERT INTO t VALUES ('bolt', 0), ('cam', 1) ON CONFLICT DO NOTHING RETURNING 100 / n", "100")
		expect(t, s, "INSERT INTO t VALUES ('nut', 1), ('pin', 1) ON CONFLICT (code) DO UPDATE SET n = 1 RETURNING code, current_setting('timezone')", "nut|UTC\npin|UTC")
	}
}

func TestSubqueryInReturningHasOneResult(t *testing.T) {
	rows := valuesList(30, func(i int) string { return fmt.Sprintf("(%d)", i) })
	for _, tail := range []string{"", "ON CONFLICT (id) DO UPDATE SET id = t.id"} {
		s := sqltest.New(t).Session(t)
		s.Must("CREATE TABLE t (id int PRIMARY KEY)")
		if tail != "" {
			s.Must("INSERT INTO t VALUES (3)")
		}
		got := s.Must("INSERT INTO t VALUES " + rows + tail + " RETURNING (SELECT gen_random_uuid())").String()
		if first, _, _ := strings.Cut(got, "\n"); strings.Count(got, first) != 30 {
			t.Errorf("got %s", got)
		}
	}
}

func TestPreparedLongInsertKeepsItsOwnLiterals(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE t (id int PRIMARY KEY, stock int, state text)")
	upsert := func(batch int) string {
		return fmt.Sprintf("INSERT INTO t VALUES %s ON CONFLICT (id) DO UPDATE SET state = 'seen' RETURNING id, 'batch %d'",
			valuesList(10, func(i int) string { return fmt.Sprintf("(%d, 0, 'new')", i) }), batch)
	}
	first, err := s.Prepare(t.Context(), "first", upsert(0), nil)
	if err != nil {
		t.Fatal(err)
	}
	for batch := range 40 {
		s.Must(upsert(batch + 1))
	}
	if err := s.ExecuteAndSync(t.Context(), first, nil, &sqltest.Sink{}); err != nil {
		t.Fatal(err)
	}
	expect(t, s, "SELECT DISTINCT state FROM t", "seen")
}

func TestLongInsertDoesNotSeeItsOwnReadings(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("BEGIN; INSERT INTO readings VALUES ('p', 'l', 'd', 'first', now(), 1)")
	s.Must("INSERT INTO readings VALUES " + valuesList(6, func(i int) string {
		return fmt.Sprintf("('p', 'l', 'd', 's', '2026-01-01 00:0%d', (SELECT count(*) FROM readings))", i)
	}))
	expect(t, s, "COMMIT; SELECT DISTINCT value FROM readings", "1")
}

// impatient is a client that cancels its statement when the first rows come. Like a connection, it then lets other work run.
type impatient struct {
	sqltest.Sink
	session *sqltest.Session
	cancel  func()
	fails   error
}

func (i *impatient) Rows(rows [][]types.Value) error {
	i.cancel()
	if err := i.session.Yield(); err != nil {
		return err
	}
	if i.fails != nil {
		return i.fails
	}
	return i.Sink.Rows(rows)
}

func TestStatementThatHasCommittedIsNotToldOfARollback(t *testing.T) {
	for _, text := range []string{
		"DELETE FROM queue RETURNING *", "INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(id), id FROM queue RETURNING *",
	} {
		for _, fails := range []error{nil, sqlstate.Errorf(sqlstate.Overloaded, "no memory for the result")} {
			s := sqltest.New(t).Session(t)
			s.Must("CREATE TABLE queue (id int PRIMARY KEY); INSERT INTO queue VALUES (1), (2)")
			ctx, cancel := context.WithCancel(t.Context())
			client := &impatient{session: s, cancel: cancel, fails: fails}
			if err := s.Session.Run(ctx, text, client); fails != nil {
				expectCode(t, err, sqlstate.OutcomeUnknown)
			} else if err != nil || len(client.Result.Rows) != 2 {
				t.Errorf("%s gave %d rows and %v", text, len(client.Result.Rows), err)
			}
		}
	}
}

// floored notes the stamp that each commit is to lie above.
type floored struct {
	*sqltest.Cluster
	floor *topology.Stamp
}

func (f floored) SaveAfter(ctx context.Context, mutations []backend.Mutation, after backend.Prelude, by backend.Author) (topology.Stamp, error) {
	*f.floor = after.Stamp
	return f.Cluster.SaveAfter(ctx, mutations, after, by)
}

func TestStatementIsStampedAboveTheWriteThatItGaveWayTo(t *testing.T) {
	for own, theirs := range map[string]string{
		"INSERT INTO t VALUES (3, 0), (4, 0) ON CONFLICT DO NOTHING": "INSERT INTO t VALUES (3, 1)",
		"UPDATE t SET n = 2 WHERE n = 0":                             "UPDATE t SET n = 1 WHERE id = 1",
		"DELETE FROM t":                                              "DELETE FROM t WHERE id = 1",
	} {
		c := sqltest.New(t)
		other, node := c.Session(t), floored{c, new(topology.Stamp)}
		other.Must("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
		c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
		var rival backend.Snapshot
		c.BeforeWrite = func() (err error) {
			c.BeforeWrite = nil
			other.Must(theirs)
			rival, err = c.Snapshot(t.Context())
			return err
		}
		c.Session(t).Must(own)
		if *node.floor < rival.Stamp {
			t.Errorf("%s was to be stamped above %d, and gave way to a write at %d", own, *node.floor, rival.Stamp)
		}
	}
}

func TestTransactionsNowComesFromAReadOfTheClock(t *testing.T) {
	c := sqltest.New(t)
	node := &behind{lagging{Cluster: c, own: c.Catalog()}}
	c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
	sent := time.Now().Truncate(time.Microsecond).Format(time.RFC3339Nano)
	for _, start := range []string{"BEGIN", "SET application_name = 'x'", "BEGIN; SELECT 1; SAVEPOINT s"} {
		s := c.Session(t)
		expect(t, s, start+"; SELECT now() >= '"+sent+"'", "t")
		if s.Status() == sql.InTransaction {
			expect(t, s, "SELECT now()", s.Must("SELECT now()").String())
		}
	}
}

func TestAnyQueryFixesTheSnapshotOfRepeatableRead(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	c.Session(t).Must("INSERT INTO equipment VALUES ('p', 'l', 'd')")
	expect(t, s, "SELECT count(*) FROM equipment", "0")
	_, err := s.Run("ROLLBACK; BEGIN; SAVEPOINT s; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
	expectCode(t, err, "25001")
}

// forgetful is a node whose replicas have forgotten the snapshots below a stamp.
type forgetful struct {
	*sqltest.Cluster
	oldest *topology.Stamp
}

func (f forgetful) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	if read.Snapshot.Stamp < *f.oldest {
		return backend.ReadStats{}, sqlstate.Errorf("72000", "snapshot too old")
	}
	return f.Cluster.Read(ctx, read, consume)
}

// slowInput lets something happen before it ends.
type slowInput func()

func (meanwhile slowInput) Read([]byte) (int, error) {
	meanwhile()
	return 0, io.EOF
}

func TestCopyInATransactionOutlastsItsSnapshot(t *testing.T) {
	c := sqltest.New(t)
	other, node := c.Session(t), forgetful{c, new(topology.Stamp)}
	other.Must("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE beats (n int)")
	c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
	input := io.MultiReader(strings.NewReader("1\n2\n"), slowInput(func() {
		other.Must("INSERT INTO beats VALUES (1)")
		now, _ := c.Snapshot(t.Context())
		*node.oldest = now.Stamp
	}))
	if err := c.Session(t).Session.Run(t.Context(), "BEGIN; COPY t FROM STDIN; COMMIT", &sqltest.Sink{Input: input}); err != nil {
		t.Fatal(err)
	}
	expect(t, other, "SELECT count(*) FROM t", "2")
}

func TestRetentionViewIsCurrentOnANodeThatLags(t *testing.T) {
	c := sqltest.New(t)
	current, node := c.Session(t), &lagging{Cluster: c, own: c.Catalog()}
	c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
	current.Must("ALTER TABLE readings SET (retention = '25 hours')")
	expect(t, c.Session(t), "SELECT retention FROM shoal.retention WHERE table_name = 'readings'", "25h")
}
