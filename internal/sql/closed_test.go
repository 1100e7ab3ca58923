package sql_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// delayed is a cluster in which the next write, once admitted, is held up while something else happens.
type delayed struct {
	*sqltest.Cluster
	meanwhile func()
	// afterSnapshot, if set, runs before a snapshot is returned.
	afterSnapshot func()
}

func (d *delayed) Save(ctx context.Context, mutations []backend.Mutation) (topology.Stamp, error) {
	run := d.meanwhile
	if run == nil {
		return d.Cluster.Save(ctx, mutations)
	}
	d.meanwhile = nil
	run()
	return d.SaveAdmitted(mutations)
}

func (d *delayed) Snapshot(ctx context.Context) (backend.Snapshot, error) {
	snapshot, err := d.Cluster.Snapshot(ctx)
	if d.afterSnapshot != nil {
		d.afterSnapshot()
	}
	return snapshot, err
}

const copierNode = 7

// closing is a table of rows 1 and 2, and a transaction that has replaced it with its copy and is about to commit.
type closing struct {
	*delayed
	copier        *sqltest.Session
	copiersEngine *sql.Engine
	// outcome is the error of the commit, once finish has returned.
	outcome error
	// finish lets the commit take its last step, and waits for it.
	finish func()
}

func newClosing(t *testing.T) *closing {
	c := &closing{delayed: &delayed{Cluster: sqltest.New(t)}}
	c.Session(t).Must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE TABLE other (id int); CREATE VIEW v AS TABLE other")
	reached, release, done := make(chan struct{}), make(chan struct{}), make(chan error)
	c.Engine = sql.NewEngine(sql.Config{Node: copierNode, Reader: c.Cluster, Writer: c.Cluster, Schema: lastStep{c.Cluster, func() { close(reached); <-release }}})
	c.copier, c.copiersEngine = c.Session(t), c.Engine
	c.copier.Must(`BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE kept (id int); INSERT INTO kept TABLE t; DROP TABLE t;
		CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t TABLE kept; DROP TABLE kept`)
	c.Engine = sql.NewEngine(sql.Config{Reader: c.delayed, Writer: c.delayed, Schema: c.Cluster})
	c.meanwhile = func() {
		go func() {
			_, err := c.copier.Run("COMMIT")
			done <- err
		}()
		<-reached
	}
	c.finish = sync.OnceFunc(func() {
		close(release)
		c.outcome = <-done
	})
	t.Cleanup(func() {
		if c.finish(); c.outcome != nil {
			t.Error(c.outcome)
		}
	})
	return c
}

// lastStep is a cluster that calls before when a pending commit is about to end.
type lastStep struct {
	*sqltest.Cluster
	before func()
}

func (l lastStep) ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	if len(l.Catalog().Closed()) > 0 {
		l.before()
	}
	return l.Cluster.ChangeCatalog(ctx, edit)
}

// deleteTooLate deletes row 2 with a write that lands after the commit has compared the table.
func (c *closing) deleteTooLate(t *testing.T) {
	_, err := c.Session(t).Run("DELETE FROM t WHERE id = 2")
	expectCode(t, err, sqlstate.OutcomeUnknown)
}

func TestAWriteThatACopyMissedIsNeverSeen(t *testing.T) {
	for _, text := range []string{
		"SELECT count(*) FROM t",
		"DELETE FROM t WHERE id = 2 RETURNING id",
		"INSERT INTO other TABLE t; SELECT count(*) FROM v",
		"EXECUTE p",
		"BEGIN; DECLARE c CURSOR FOR SELECT count(*) FROM t; FETCH c",
		"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE other; SELECT max(id) FROM t",
	} {
		t.Run(text, func(t *testing.T) {
			c := newClosing(t)
			c.deleteTooLate(t)
			s := c.Session(t)
			s.Must("TABLE v")
			s.Must("PREPARE p AS SELECT count(*) FROM t")
			c.afterSnapshot = c.finish
			if got := s.Must(text).String(); got != "2" {
				t.Errorf("got %q, which lacks the row that the copy has", got)
			}
		})
	}
}

func TestAStatementGivesUpOnATableThatStaysClosed(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	c.deleteTooLate(t)
	_, err := c.Session(t).Run("DELETE FROM t WHERE id = 2")
	expectCode(t, err, sqlstate.Conflict)
}

func TestAWriteDoesNotGiveWayToOneThatACopyMissed(t *testing.T) {
	c := newClosing(t)
	commit := c.meanwhile
	c.meanwhile = func() {
		c.meanwhile = commit
		c.deleteTooLate(t)
	}
	_, err := c.Session(t).Run("DELETE FROM t WHERE id = 2")
	expectCode(t, err, sqlstate.Conflict)
}

func TestQueriesOutsideAStatementsPlanReadNoClosedTable(t *testing.T) {
	c := newClosing(t)
	c.deleteTooLate(t)
	for _, text := range []string{
		"INSERT INTO other VALUES " + strings.Repeat("(1), ", 300) + "((SELECT count(*) FROM t))",
		"PREPARE p (int) AS SELECT $1; EXECUTE p((SELECT count(*) FROM t))",
	} {
		_, err := c.Session(t).Run(text)
		expectCode(t, err, sqlstate.Conflict)
	}
}

func TestATableIsOpenWhileItsCopyIsPrepared(t *testing.T) {
	c := sqltest.New(t)
	s, steps, closed := c.Session(t), 0, 0
	s.Must("BEGIN; TABLE readings; TRUNCATE readings; INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1); INSERT INTO equipment (plant, line, device) VALUES ('p', 'l', 'd')")
	c.BeforeWrite = func() error {
		steps, closed = steps+1, closed+len(c.Catalog().Closed())
		return nil
	}
	s.Must("COMMIT")
	if closed != 2 || steps <= 3 {
		t.Errorf("it was closed in %d of %d steps, and not only to commit the rows and the definitions", closed, steps)
	}
}

func TestATableIsReopenedOnceItsCloserHasDied(t *testing.T) {
	isDown := func(down bool) func(topology.NodeID) bool {
		return func(id topology.NodeID) bool { return down && id == copierNode }
	}
	for _, restarted := range []bool{false, true} {
		c := newClosing(t)
		c.deleteTooLate(t)
		for _, e := range []*sql.Engine{c.Engine, c.copiersEngine} {
			if err := e.Reopen(t.Context(), isDown(false)); err != nil || len(c.Catalog().Closed()) == 0 {
				t.Fatalf("a commit that is running was ended: %v", err)
			}
		}
		e := c.Engine
		if restarted {
			e = sql.NewEngine(sql.Config{Node: copierNode, Reader: c.Cluster, Writer: c.Cluster, Schema: c.Cluster})
		}
		if err := e.Reopen(t.Context(), isDown(!restarted)); err != nil {
			t.Fatal(err)
		}
		// The commit has failed, so the deletion stands.
		expect(t, c.Session(t), "SELECT count(*) FROM t", "1")
		c.finish()
		expectCode(t, c.outcome, sqlstate.Conflict)
		c.outcome = nil
	}
}

// This is a known issue, so the test is expected to fail. Whether the commit's rows were saved is kept in the range of the small tables.
func TestAClosedTableCanBeReadWhileItsCommitCannotBeSettled(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	c.deleteTooLate(t)
	c.BeforeWrite = func() error { return sqlstate.Errorf(sqlstate.Unavailable, "the range has no majority") }
	defer func() { c.BeforeWrite = nil }()
	_ = c.Engine.Reopen(t.Context(), func(topology.NodeID) bool { return true })
	if _, err := c.Session(t).Run("TABLE t"); sqlstate.Is(err, sqlstate.Conflict) {
		t.Skipf("expected to fail: %v", err)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

func TestRowsThatAreReturnedByKeyCountAsCopied(t *testing.T) {
	for _, copies := range []string{
		"DELETE FROM t WHERE id = 2 RETURNING *", "UPDATE t SET v = v WHERE id = 2 RETURNING *",
		"INSERT INTO t VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET v = t.v RETURNING *",
	} {
		for _, empties := range []string{"TRUNCATE t", "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, v int)"} {
			c := sqltest.New(t)
			s, other := c.Session(t), c.Session(t)
			s.Must("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (2, 1)")
			s.Must("BEGIN ISOLATION LEVEL REPEATABLE READ; " + copies + "; " + empties + "; INSERT INTO t VALUES (2, 1)")
			other.Must("DELETE FROM t WHERE id = 2")
			_, err := s.Run("COMMIT")
			expectCode(t, err, sqlstate.Conflict)
			expect(t, other, "SELECT count(*) FROM t", "0")
		}
	}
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

func TestExecuteReadsItsArgumentsInTheSnapshotThatItWaitedFor(t *testing.T) {
	c := newClosing(t)
	c.deleteTooLate(t)
	s, writer := c.Session(t), c.Session(t)
	s.Must("PREPARE p (int) AS SELECT $1, (SELECT count(*) FROM other) FROM t WHERE id = 1")
	c.afterSnapshot = func() {
		c.afterSnapshot = nil
		c.finish()
		writer.Must("INSERT INTO other VALUES (1)")
	}
	expect(t, s, "EXECUTE p((SELECT count(*) FROM other))", "1|1")
}
