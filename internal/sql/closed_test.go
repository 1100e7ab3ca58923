package sql_test

import (
	"context"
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
	// closedSeen gets a value when a snapshot with a pending commit is taken.
	closedSeen chan struct{}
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
	if len(snapshot.Catalog.Pending) > 0 {
		select {
		case d.closedSeen <- struct{}{}:
		default:
		}
	}
	return snapshot, err
}

// closing is a table of rows 1 and 2, and a transaction that has replaced it with its copy and is about to commit.
type closing struct {
	*delayed
	copier *sqltest.Session
	// finish lets the commit take its last step, and waits for it.
	finish func()
}

func newClosing(t *testing.T) *closing {
	c := &closing{delayed: &delayed{Cluster: sqltest.New(t), closedSeen: make(chan struct{}, 1)}}
	c.Session(t).Must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE TABLE other (id int); CREATE VIEW v AS TABLE other")
	reached, release, done := make(chan struct{}), make(chan struct{}), make(chan error)
	c.Engine = sql.NewEngine(sql.Config{Reader: c.Cluster, Writer: c.Cluster, Schema: lastStep{c.Cluster, func() { close(reached); <-release }}})
	c.copier = c.Session(t)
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
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(c.finish)
	return c
}

// lastStep is a cluster that calls before when a pending commit is about to end.
type lastStep struct {
	*sqltest.Cluster
	before func()
}

func (l lastStep) ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	if len(l.Catalog().Pending) > 0 {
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
		"PREPARE p AS SELECT count(*) FROM t; EXECUTE p",
		"BEGIN; DECLARE c CURSOR FOR SELECT count(*) FROM t; FETCH c",
		"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE other; SELECT max(id) FROM t",
	} {
		t.Run(text, func(t *testing.T) {
			c := newClosing(t)
			c.deleteTooLate(t)
			c.Session(t).Must("TABLE v")
			<-c.closedSeen
			go func() {
				<-c.closedSeen
				c.finish()
			}()
			if got := c.Session(t).Must(text).String(); got != "2" {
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
