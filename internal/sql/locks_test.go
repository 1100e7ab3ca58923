package sql_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// expectToWait fails unless a statement is still held up when its time runs out.
func expectToWait(t *testing.T, s *sqltest.Session, text string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
	defer cancel()
	if err := s.Session.Run(ctx, text, &sqltest.Sink{}); !sqlstate.Is(err, sqlstate.Canceled) {
		t.Errorf("%s did not wait, and gave %v", text, err)
	}
	s.Must("ROLLBACK")
}

// whileWaiting runs a text in a new session, and calls meanwhile once that has looked again and again.
func whileWaiting(t *testing.T, c *sqltest.Cluster, text string, meanwhile func()) {
	s, before := c.Session(t), c.Snapshots.Load()
	var running sync.WaitGroup
	running.Go(func() {
		if _, err := s.Copy(text, "7\n"); err != nil {
			t.Errorf("%s: %v", text, err)
		}
	})
	for c.Snapshots.Load() < before+4 && !t.Failed() {
		time.Sleep(time.Millisecond)
	}
	meanwhile()
	running.Wait()
}

const aReading = "INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)"

func TestNoWriteIsAcknowledgedBetweenARemovalAndItsCommit(t *testing.T) {
	eachRemoval(t, func(t *testing.T, c *sqltest.Cluster, reset, begin, remove string) {
		s, other, earlier := c.Session(t), c.Session(t), c.Session(t)
		s.Must(reset)
		earlier.Must("BEGIN; INSERT INTO t VALUES (8); INSERT INTO paid VALUES ('e')")
		s.Must(begin + remove)
		for _, text := range []string{
			"INSERT INTO t VALUES (7)", "UPDATE t SET n = 0", "DELETE FROM t", "COPY t FROM STDIN", "BEGIN; INSERT INTO t VALUES (7)",
			"TRUNCATE t", "DROP TABLE t", "ALTER TABLE t ADD m int", "CREATE VIEW v AS TABLE t",
		} {
			expectToWait(t, other, text)
		}
		_, err := earlier.Run("COMMIT")
		expectCode(t, err, sqlstate.Conflict)
		other.Must("INSERT INTO paid VALUES ('o')")
		expect(t, other, "SELECT sum(n), (SELECT count(*) FROM paid) FROM t", "20|1")
		s.Must("COMMIT")
	})
}

func TestAWriteThatWaitedForATruncationOutlivesIt(t *testing.T) {
	for _, write := range []string{
		"INSERT INTO t VALUES (7)", "COPY t (id) FROM STDIN", "BEGIN; INSERT INTO t VALUES (7); COMMIT",
		"PREPARE p (int) AS INSERT INTO t VALUES ($1) RETURNING id; EXECUTE p(7)",
	} {
		for end, want := range map[string]string{"COMMIT": "9", "INSERT INTO equipment VALUES ('p', 'l', 'd'); COMMIT": "9", "ROLLBACK": "8"} {
			eachKindOfTable(t, func(t *testing.T, c *sqltest.Cluster, s, _ *sqltest.Session) {
				s.Must("INSERT INTO t VALUES (1)")
				s.Must("BEGIN; TRUNCATE t; INSERT INTO t VALUES (2)")
				whileWaiting(t, c, write, func() { s.Must(end) })
				expect(t, s, "SELECT sum(id) FROM t", want)
			})
		}
	}
}

func TestReadingsWaitForATruncation(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must("BEGIN; TRUNCATE readings")
		_, err := c.WriteReadings(t.Context(), []backend.Reading{{Table: c.Catalog().Tables["readings"].ID}}, backend.WriteOptions{})
		expectCode(t, err, sqlstate.Conflict)
		whileWaiting(t, c, aReading, func() { s.Must("COMMIT") })
		expect(t, s, "SELECT count(*) FROM readings", "1")
	})
}

func TestTwoReloadsNeverAddUp(t *testing.T) {
	for _, also := range []string{"", "; INSERT INTO log VALUES (1)"} {
		eachKindOfTable(t, func(t *testing.T, c *sqltest.Cluster, s, _ *sqltest.Session) {
			s.Must("CREATE TABLE log (n int)")
			s.Must("BEGIN; TRUNCATE t; INSERT INTO t VALUES (1)" + also)
			c.BeforeWrite = func() error {
				c.Snapshots.Add(1) // Each look at the lock is an attempt to change the catalog.
				return nil
			}
			whileWaiting(t, c, "TRUNCATE t; INSERT INTO t VALUES (2)"+also, func() { s.Must("COMMIT") })
			expect(t, s, "SELECT id FROM t", "2")
		})
	}
}

func TestALockOutlastsItsLeaseAndItsWritersGiveUp(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must("BEGIN; TRUNCATE readings")
		until := func() (latest int64) {
			for _, p := range c.Catalog().Pending {
				latest = p.Until
			}
			return latest
		}
		first := until()
		_, err := c.Session(t).Run(aReading)
		expectCode(t, err, sqlstate.Conflict)
		for until() == first {
			time.Sleep(10 * time.Millisecond)
		}
		s.Must("COMMIT")
	})
}

func TestALockEndsWithItsTransaction(t *testing.T) {
	for _, end := range []string{"COMMIT", "ROLLBACK", "SELECT 1/0", "close", "ROLLBACK TO one; COMMIT"} {
		c := sqltest.New(t)
		s := c.Session(t)
		if s.Must("BEGIN"); strings.Contains(end, "one") {
			s.Must("SAVEPOINT one")
		}
		if s.Must("TRUNCATE readings, equipment"); end == "close" {
			s.Close()
		} else {
			_, _ = s.Run(end)
		}
		c.Session(t).Must(aReading + "; INSERT INTO equipment VALUES ('p', 'l', 'd')")
	}
}

func TestATransactionWritesATableWhoseRemovalItHasUndone(t *testing.T) {
	s := sqltest.New(t).Session(t)
	for _, also := range []string{"SELECT", "DROP TABLE work_orders"} {
		s.Must("BEGIN; SAVEPOINT one; TRUNCATE readings, equipment; ROLLBACK TO one; " + also + "; " + aReading + "; INSERT INTO equipment SELECT 'p', 'l', count(*) FROM equipment; COMMIT")
	}
	expect(t, s, "SELECT count(*), (SELECT count(*) FROM equipment) FROM readings", "2|2")
}

func TestATransactionWhoseLockHasLapsedDestroysNothing(t *testing.T) {
	for _, rest := range []string{"", "INSERT INTO t VALUES (2); ", "INSERT INTO equipment VALUES ('p', 'l', 'd'); ", "TRUNCATE equipment; ", "ROLLBACK TO locked; INSERT INTO t VALUES (2); "} {
		eachKindOfTable(t, func(t *testing.T, c *sqltest.Cluster, s, other *sqltest.Session) {
			s.Must("BEGIN; LOCK t; SAVEPOINT locked; TRUNCATE t")
			for key := range c.Catalog().Pending {
				if err := c.Engine.Settle(t.Context(), key); err != nil {
					t.Fatal(err)
				}
			}
			other.Must("INSERT INTO t VALUES (1)")
			_, err := s.Run(rest + "COMMIT")
			expectCode(t, err, sqlstate.Conflict)
			expect(t, other, "SELECT id FROM t", "1")
		})
	}
}

func TestARepeatableReadDestroysNoTableThatItHasRead(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (2, 1); CREATE TABLE archive (LIKE t); CREATE VIEW v AS TABLE readings")
	for read, remove := range map[string]string{
		"INSERT INTO archive TABLE t": "DROP TABLE t",
		"TABLE t":                     "TRUNCATE t",
		"SAVEPOINT x; TRUNCATE t; ROLLBACK TO x; TABLE t": "TRUNCATE t",
		"TABLE v":                                "TRUNCATE readings",
		"TABLE rejected_readings":                "DROP TABLE readings CASCADE",
		"DELETE FROM t WHERE id = 2 RETURNING *": "TRUNCATE t RESTART IDENTITY",
		"INSERT INTO t VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET v = t.v RETURNING *": "TRUNCATE t",
	} {
		_, err := s.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; " + read + "; " + remove)
		expectCode(t, err, "25001")
		s.Must("ROLLBACK; BEGIN; " + read + "; " + remove + "; ROLLBACK")
	}
}

func TestACopyOfALockedTableMissesNoWrite(t *testing.T) {
	eachKindOfTable(t, func(t *testing.T, c *sqltest.Cluster, s, other *sqltest.Session) {
		s.Must("CREATE TABLE archive (id int); INSERT INTO t VALUES (1)")
		s.Must("BEGIN; LOCK TABLE t; INSERT INTO archive SELECT id FROM t")
		whileWaiting(t, c, "INSERT INTO t VALUES (2)", func() { s.Must("TRUNCATE t; COMMIT") })
		expect(t, other, "SELECT t.id, archive.id FROM t, archive", "2|1")
	})
}

func TestALockHoldsUntilItsOwnRowsAreCommitted(t *testing.T) {
	eachKindOfTable(t, func(t *testing.T, c *sqltest.Cluster, s, other *sqltest.Session) {
		s.Must("BEGIN; LOCK TABLE t, readings IN SHARE ROW EXCLUSIVE MODE; INSERT INTO t SELECT count(*) FROM t")
		c.BeforeWrite = func() error {
			if c.Catalog().LockHolder(c.Catalog().Tables["t"].ID) == 0 {
				t.Error("the table was free before the commit's last step")
			}
			return nil
		}
		s.Must("COMMIT")
		c.BeforeWrite = nil
		expect(t, other, "INSERT INTO t VALUES (1); SELECT count(*) FROM t", "2")
		for text, code := range map[string]string{
			"LOCK t": "25P01", "BEGIN; LOCK t NOWAIT": "0A000", "BEGIN; LOCK t IN ROW SHARE MODE": "0A000", "BEGIN; LOCK nothing": "42P01",
			"BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK t": "0A000", "LOCK readings; " + aReading: "25001", "LOCK rejected_readings; " + aReading: "25001",
		} {
			_, err := s.Run(text)
			expectCode(t, err, code)
			s.Must("ROLLBACK")
		}
		expect(t, s, "LOCK readings; TRUNCATE readings; "+aReading+"; SELECT count(*) FROM readings", "1")
	})
}

func TestATransactionNeverLosesSightOfItsOwnWrites(t *testing.T) {
	c := sqltest.New(t)
	s, other := c.Session(t), c.Session(t)
	const create = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)"
	s.Must(create)
	s.Must("BEGIN; SAVEPOINT before; DELETE FROM t")
	other.Must("DROP TABLE t; " + create)
	_, err := s.Run("TABLE t")
	expectCode(t, err, sqlstate.Conflict)
	expect(t, s, "ROLLBACK TO before; TABLE t", "1")
}

// stepCounter counts reads by whether their request expects many steps.
type stepCounter struct {
	*sqltest.Cluster
	reads map[bool]int
}

func (c stepCounter) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	c.reads[backend.TimesheetOf(ctx).ManySteps.Load()]++
	return c.Cluster.Read(ctx, read, consume)
}

func TestATruncationThatChangesNoOtherTableReadsNothing(t *testing.T) {
	c := sqltest.New(t)
	node := stepCounter{c, map[bool]int{}}
	c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
	s := c.Session(t)
	s.Must("CREATE TABLE t (id int); CREATE TABLE log (id int); INSERT INTO t VALUES (1)")
	if s.Must("TRUNCATE t; INSERT INTO t VALUES (1)"); len(node.reads) > 0 {
		t.Errorf("the reads were %v", node.reads)
	}
	if s.Must("BEGIN; TRUNCATE t; INSERT INTO log VALUES (1); COMMIT"); node.reads[true] != 1 || node.reads[false] > 0 {
		t.Errorf("with another table's rows, the reads were %v", node.reads)
	}
}

// The claim is what a node leaves that dies while it commits the same statement.
func TestCreateTableAsRunsOnceBesideAClaimOnItsName(t *testing.T) {
	for _, text := range []string{"CREATE TABLE IF NOT EXISTS a AS SELECT 1", "CREATE TABLE a AS SELECT 1"} {
		onFakeClock(t, func(t *testing.T) {
			c := sqltest.New(t)
			change := func(edit func(*catalog.Catalog)) {
				if err := c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error { edit(c); return nil }); err != nil {
					t.Error(err)
				}
			}
			change(func(c *catalog.Catalog) {
				rival := catalog.Draft{Base: c.Clone(), Edited: c.Clone()}
				rival.Edited.Tables["a"] = &catalog.Table{Name: "a", ID: 1000}
				c.SetPending(1, &catalog.Pending{Changes: rival.Changes(), Subjects: rival.Subjects()})
			})
			time.AfterFunc(500*time.Millisecond, func() { change(func(c *catalog.Catalog) { c.EndPending(1, false, 0) }) })
			s := c.Session(t)
			s.Must(text)
			expect(t, s, "TABLE a", "1")
		})
	}
}

func TestEveryLockHoldsUntilTheLastStepOfItsCommit(t *testing.T) {
	for _, lock := range []string{
		"ALTER TABLE t RENAME TO busy; ALTER TABLE busy RENAME TO t", "SAVEPOINT s; TRUNCATE t; ROLLBACK TO s", "SAVEPOINT s; LOCK t; ROLLBACK TO s",
		"ALTER TABLE t RENAME v TO w", "ALTER TABLE t RENAME v TO w; ALTER TABLE t RENAME w TO v", "ALTER TABLE t DROP v",
	} {
		for _, also := range []string{"SELECT", "DROP TABLE work_orders", "LOCK equipment", "ALTER TABLE t ADD more int", aReading} {
			c := sqltest.New(t)
			s := c.Session(t)
			s.Must("CREATE TABLE t (id int PRIMARY KEY, v int)")
			s.Must("BEGIN; " + lock + "; " + also + "; INSERT INTO t VALUES (1)")
			c.BeforeWrite = func() error {
				if c.Catalog().LockHolder(c.Catalog().Tables["t"].ID) == 0 {
					t.Errorf("after %s; %s, the table was free before the commit's last step", lock, also)
				}
				return nil
			}
			s.Must("COMMIT")
			c.BeforeWrite = nil
			expect(t, c.Session(t), "INSERT INTO t VALUES (2); SELECT sum(id) FROM t", "3")
		}
	}
}

// barrierCounter counts the tables whose barriers are raised.
type barrierCounter struct {
	*sqltest.Cluster
	raised int
}

func (c *barrierCounter) Barrier(ctx context.Context, tables []*catalog.Table) error {
	c.raised += len(tables)
	return c.Cluster.Barrier(ctx, tables)
}

func TestRenamingOrDroppingAColumnEndsTheWritesUnderWay(t *testing.T) {
	for change, want := range map[string]int{"RENAME v TO w": 1, "DROP v": 1, "DROP v, ADD v bigint": 1, "ADD w int": 0} {
		c := &barrierCounter{Cluster: sqltest.New(t)}
		c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c})
		s := c.Session(t)
		s.Must("CREATE TABLE t (id int PRIMARY KEY, v int)")
		if s.Must("ALTER TABLE t " + change); c.raised != want {
			t.Errorf("%s raised %d barriers, want %d", change, c.raised, want)
		}
	}
}

func TestASequenceGivesOutNoValueAcrossItsRestart(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s, earlier, repeatable := c.Session(t), c.Session(t), c.Session(t)
		s.Must("CREATE TABLE t (id serial); SELECT setval('t_id_seq', 50)")
		earlier.Must("BEGIN; SELECT nextval('t_id_seq')")
		repeatable.Must("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE equipment")
		s.Must("BEGIN; TRUNCATE t RESTART IDENTITY; INSERT INTO t DEFAULT VALUES")
		expectToWait(t, c.Session(t), "SELECT setval('t_id_seq', 70)")
		whileWaiting(t, c, "SELECT nextval('t_id_seq'); INSERT INTO t VALUES (lastval())", func() { s.Must("COMMIT") })
		_, err := earlier.Run("INSERT INTO t VALUES (51)")
		expectCode(t, err, sqlstate.Conflict)
		_, err = repeatable.Run("SELECT setval('t_id_seq', 1000)")
		expectCode(t, err, sqlstate.Conflict)
		expect(t, s, "SELECT id FROM t ORDER BY 1", "1\n2")
	})
}

func TestALockOnReadingsCoversTheirCompanions(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s, other := c.Session(t), c.Session(t)
		const aText = "INSERT INTO text_readings VALUES ('p', 'l', 'd', 's', now(), 'on')"
		s.Must("BEGIN; LOCK readings")
		for _, write := range []string{aText, "DELETE FROM rejected_readings", "DELETE FROM rejected_text_readings"} {
			expectToWait(t, other, write)
		}
		s.Must(aText + "; COMMIT")
		expect(t, other, "SELECT count(*) FROM text_readings", "1")
	})
}

func TestARepeatableReadCannotLockATableThatWasRenamedSinceItsSnapshot(t *testing.T) {
	for _, since := range []string{"ALTER TABLE t RENAME TO old", "ALTER TABLE t RENAME TO old; CREATE TABLE t (LIKE old)"} {
		for _, remove := range []string{"TRUNCATE t", "DROP TABLE t", "ALTER TABLE t RENAME TO u", "ALTER TABLE t DROP v"} {
			c := sqltest.New(t)
			s, other := c.Session(t), c.Session(t)
			s.Must("CREATE TABLE t (id int PRIMARY KEY, v int)")
			s.Must("BEGIN ISOLATION LEVEL REPEATABLE READ; SET statement_timeout = '10s'; TABLE equipment")
			other.Must(since)
			if _, err := s.Run(remove); !sqlstate.Is(err, sqlstate.Conflict) {
				t.Fatalf("%s after %s gave %v", remove, since, err)
			}
		}
	}
}

func TestARepeatableReadLocksMoreTablesBesideOneThatItHasRenamed(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must("CREATE TABLE t (id int); CREATE TABLE u (id int); INSERT INTO t VALUES (1)")
	s.Must("BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE t RENAME TO old; TRUNCATE old, u; COMMIT")
	expect(t, s, "SELECT count(*) FROM old", "0")
}

func TestATruncationSparesAnotherKindOfTableThatTookTheNameWhileItWaited(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		for _, text := range []string{"TRUNCATE t", "TRUNCATE t RESTART IDENTITY", "BEGIN; TRUNCATE t; COMMIT", "BEGIN; LOCK TABLE t; COMMIT"} {
			c := sqltest.New(t)
			admin := c.Session(t)
			admin.Must("CREATE USER job PASSWORD 'x' IN ROLE write; CREATE TABLE t (id serial); " + aReading)
			admin.Must("BEGIN; DROP TABLE t; ALTER TABLE readings RENAME TO t")
			job := c.SessionOf(t, "job")
			var committed atomic.Bool
			c.BeforeWrite = func() error {
				if !committed.Swap(true) {
					admin.Must("COMMIT")
				}
				return nil
			}
			_, err := job.Run(text)
			expectCode(t, err, sqlstate.Conflict)
			expect(t, admin, "SELECT count(*) FROM t", "1")
		}
	})
}
