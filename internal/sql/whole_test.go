package sql_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql/sqltest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

// commitUpTo sends a COMMIT whose node dies before the write with some number, and reports whether it came so far.
// Writes then fail until mend is called. The commit's clean-up goes on trying in the background, so the hook stays in place.
func commitUpTo(c *sqltest.Cluster, s *sqltest.Session, writes int, meanwhile func()) (died bool, mend func()) {
	var taken atomic.Int64
	var works atomic.Bool
	c.BeforeWrite = func() error {
		if works.Load() {
			return nil
		}
		switch number := int(taken.Add(1)); {
		case number < writes:
			return nil
		case number == writes:
			works.Store(true)
			meanwhile()
			works.Store(false)
		}
		return sqlstate.Errorf(sqlstate.Unavailable, "the node is dead")
	}
	_, _ = s.Run("COMMIT")
	return int(taken.Load()) >= writes, func() { works.Store(true) }
}

func TestAMigrationIsSeenWholeOrNotAtAllAtEveryStepOfItsCommit(t *testing.T) {
	const (
		tables = `CREATE TABLE jobs (id int PRIMARY KEY, hours int); CREATE TABLE done (id int PRIMARY KEY);
			INSERT INTO jobs VALUES (1, 1), (2, 2); CREATE VIEW both_kinds AS SELECT id FROM jobs UNION ALL TABLE done`
		move    = "; INSERT INTO done VALUES (1); DELETE FROM jobs WHERE id = 1"
		columns = "(SELECT count(*) FROM information_schema.columns WHERE table_name IN ('jobs', 'fresh'))"
	)
	for _, test := range []struct{ migration, query, before, after string }{
		{"ALTER TABLE jobs ALTER hours TYPE numeric" + move, "SELECT count(*) FROM both_kinds", "2", "2"},
		{"ALTER TABLE jobs ALTER hours TYPE numeric" + move, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SELECT count(*) FROM both_kinds; COMMIT", "2", "2"},
		{"ALTER TABLE jobs ADD cost int DEFAULT 0; UPDATE jobs SET cost = 80" + move, "SELECT * FROM jobs ORDER BY id", "1|1\n2|2", "2|2|80"},
		{"ALTER TABLE jobs ADD cost int DEFAULT 0; UPDATE jobs SET cost = 80" + move, "SELECT count(*), " + columns + " FROM done", "0|2", "1|3"},
		{"CREATE TABLE fresh AS SELECT 1 AS n" + move, "SELECT count(*), " + columns + " FROM done", "0|2", "1|3"},
		{"CREATE TABLE fresh AS SELECT 1 AS n" + move, "SELECT count(*), (to_regclass('fresh') IS NOT NULL)::int FROM done", "0|0", "1|1"},
	} {
		for died, writes := true, 1; died; writes++ {
			onFakeClock(t, func(t *testing.T) {
				c := sqltest.New(t)
				s, reader := c.Session(t), c.Session(t)
				s.Must(tables + "; COMMIT; BEGIN; " + test.migration)
				look := func() {
					want := map[string]string{"0": test.before, "1": test.after}[reader.Must("SELECT count(*) FROM done").String()]
					expect(t, reader, test.query, want)
				}
				died, _ = commitUpTo(c, s, writes, look)
				look()
			})
		}
	}
}

func TestAMigrationWhoseNodeDiedCanBeRunAgain(t *testing.T) {
	for _, then := range []string{"", "ALTER TABLE jobs ALTER cost DROP DEFAULT", "ALTER TABLE jobs ALTER cost SET DEFAULT 6"} {
		runAgain(t, "BEGIN; ALTER TABLE jobs ADD cost int NOT NULL DEFAULT 5, ADD tags text[] DEFAULT ARRAY['it''s']; "+then+"; UPDATE jobs SET cost = 80 WHERE id = 1")
	}
}

// runAgain has another session add a row at each step of a migration's commit, and another after its node has died there.
func runAgain(t *testing.T, migration string) {
	for died, writes := true, 1; died; writes++ {
		onFakeClock(t, func(t *testing.T) {
			c := sqltest.New(t)
			s, other := c.Session(t), c.Session(t)
			s.Must("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
			s.Must(migration)
			hadNoColumn := false
			var mend func()
			died, mend = commitUpTo(c, s, writes, func() {
				if hadNoColumn = len(other.Must("TABLE jobs").Columns) == 1; hadNoColumn {
					other.Must("INSERT INTO jobs VALUES (2)")
				}
			})
			mend()
			for key := range c.Catalog().Pending {
				if err := c.Engine.Settle(t.Context(), key); err != nil {
					t.Fatal(err)
				}
			}
			if len(other.Must("TABLE jobs").Columns) == 1 {
				other.Must("INSERT INTO jobs VALUES (3); DELETE FROM jobs WHERE id = 3")
				other.Must(migration + "; COMMIT")
			}
			if hadNoColumn {
				expect(t, other, "SELECT * FROM jobs WHERE id = 2", "2|5|{it's}")
			}
			expect(t, other, "SELECT * FROM jobs WHERE id = 1", "1|80|{it's}")
		})
	}
}

// A real node caches the receipts, and searches them once they are many.
func TestAMigrationIsSeenWholeAfterManyOthers(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const migrations = 300
	c := nodetest.Start(t, 1)
	c.Await(0, "", "CREATE TABLE IF NOT EXISTS jobs (id int PRIMARY KEY, hours int)")
	c.Await(0, "", "CREATE TABLE IF NOT EXISTS done (id int PRIMARY KEY)")
	c.Await(0, "", fmt.Sprintf("INSERT INTO jobs SELECT generate_series(1, %d) ON CONFLICT DO NOTHING", migrations))
	writer, reader := c.Connect(0), c.Connect(0)
	var ended atomic.Bool
	var reading sync.WaitGroup
	defer reading.Wait()
	defer ended.Store(true)
	reading.Go(func() {
		for !ended.Load() && !t.Failed() {
			// A refusal is no wrong answer.
			var total int
			if reader.QueryRow(t.Context(), "SELECT (SELECT count(*) FROM jobs) + count(*) FROM done").Scan(&total) == nil && total != migrations {
				t.Errorf("a query counted %d of %d rows", total, migrations)
			}
		}
	})
	for id := 1; id <= migrations && !t.Failed(); id++ {
		c.Eventually(func(context.Context) error {
			_, err := writer.Exec(t.Context(), fmt.Sprintf(
				"ALTER TABLE jobs ALTER hours TYPE int USING 1; INSERT INTO done SELECT id FROM jobs WHERE id = %d; DELETE FROM jobs WHERE id = %[1]d", id))
			return err
		})
	}
}

func TestAMigrationIsSeenWholeBeforeFinalizing(t *testing.T) {
	for died, writes := true, 1; died; writes++ {
		onFakeClock(t, func(t *testing.T) {
			c := sqltest.New(t)
			setClusterVersion(t, c, version.V7)
			s, reader := c.Session(t), c.Session(t)
			s.Must(`CREATE TABLE jobs (id int PRIMARY KEY, hours int); CREATE TABLE done (id int PRIMARY KEY); INSERT INTO jobs VALUES (1, 1); COMMIT;
				BEGIN; ALTER TABLE jobs ALTER hours TYPE numeric; INSERT INTO done VALUES (1); DELETE FROM jobs`)
			died, _ = commitUpTo(c, s, writes, func() { expect(t, reader, "SELECT id FROM jobs UNION ALL TABLE done", "1") })
		})
	}
}
