package sql_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/deadline"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// outage is a time without a majority, from a node's start.
type outage struct{ from, to time.Duration }

// flickering is a node with outages. It ends the steps that wait for them by the router's deadline.
type flickering struct {
	*sqltest.Cluster
	started time.Time
	outages []outage
}

// flicker gives the cluster's later sessions such a node.
func flicker(c *sqltest.Cluster, outages ...outage) {
	node := &flickering{c, time.Now(), outages}
	c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
}

func (c *flickering) step(ctx context.Context) error {
	const tick = 10 * time.Millisecond
	limit, waited := deadline.Of(ctx), time.Duration(0)
	lasts := func(o outage) bool { return o.from <= time.Since(c.started) && time.Since(c.started) < o.to }
	for time.Sleep(tick); !limit.Ended(); waited += tick {
		if !slices.ContainsFunc(c.outages, lasts) {
			limit.NoteStep(waited)
			return nil
		}
		time.Sleep(tick)
		limit.NoteWait(tick)
	}
	return deadline.OutOfTime()
}

func (c *flickering) Snapshot(ctx context.Context) (backend.Snapshot, error) {
	if err := c.step(ctx); err != nil {
		return backend.Snapshot{}, err
	}
	return c.Cluster.Snapshot(ctx)
}

func (c *flickering) Barrier(ctx context.Context, _ []*catalog.Table) error { return c.step(ctx) }

func (c *flickering) ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	if err := c.step(ctx); err != nil {
		return err
	}
	return c.Cluster.ChangeCatalog(ctx, edit)
}

// behindLock runs a text while a lock lasts that long.
func behindLock(t *testing.T, text string, lasts time.Duration, outages ...outage) (took time.Duration, err error) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		holder := c.Session(t)
		holder.Must("BEGIN; DROP TABLE equipment")
		released := make(chan struct{})
		time.AfterFunc(lasts, func() {
			holder.Must("ROLLBACK")
			close(released)
		})
		flicker(c, outages...)
		s, began := c.Session(t), time.Now()
		_, err = s.Run(text)
		took = time.Since(began)
		<-released
	})
	return took, err
}

func TestAStatementBehindALockIsRefusedWithinTwoSeconds(t *testing.T) {
	const ms = time.Millisecond
	for _, text := range []string{"INSERT INTO equipment VALUES ('p', 'l', 'd')", "DROP TABLE equipment", "ALTER TABLE equipment ADD n int", "BEGIN; ALTER TABLE equipment ADD n int; COMMIT"} {
		if _, err := behindLock(t, text, 900*ms); err != nil {
			t.Errorf("%s did not outwait a short lock: %v", text, err)
		}
		for _, lasts := range []time.Duration{950 * ms, 1390 * ms, 1900 * ms, 15 * time.Second} {
			for _, from := range []time.Duration{980 * ms, 1400 * ms, 1920 * ms} {
				if took, err := behindLock(t, text, lasts, outage{from, 20 * time.Second}); took > backend.RefusalLimit {
					t.Errorf("behind a lock of %v, with an outage from %v, %s ended after %v with %v", lasts, from, text, took, err)
				}
			}
		}
	}
}

func TestAWriteBehindALockHasOneDeadlineForAllItsOutages(t *testing.T) {
	const ms, write = time.Millisecond, "INSERT INTO equipment VALUES ('p', 'l', 'd')"
	if _, err := behindLock(t, write, 1300*ms, outage{100 * ms, 400 * ms}, outage{900 * ms, 1200 * ms}); err != nil {
		t.Errorf("short delays ended the wait: %v", err)
	}
	took, err := behindLock(t, write, 3*time.Second, outage{100 * ms, 1500 * ms}, outage{1800 * ms, 20 * time.Second})
	if took > backend.RefusalLimit || !sqlstate.Is(err, sqlstate.Conflict) {
		t.Errorf("the write ended after %v with %v", took, err)
	}
}

// refusing is a node whose meta range refuses at once for a while, from the first barrier on.
type refusing struct {
	*sqltest.Cluster
	until *atomic.Pointer[time.Time]
}

func (c refusing) check() error {
	if until := c.until.Load(); until != nil && time.Now().Before(*until) {
		return sqlstate.Errorf(sqlstate.Unavailable, "no majority")
	}
	return nil
}

func (c refusing) Barrier(context.Context, []*catalog.Table) error {
	c.until.CompareAndSwap(nil, new(time.Now().Add(200*time.Millisecond)))
	return c.check()
}

func (c refusing) ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	if err := c.check(); err != nil {
		return err
	}
	return c.Cluster.ChangeCatalog(ctx, edit)
}

func TestTheLockOfAFailedDropEndsSoonAfterItsOutage(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		node := refusing{c, new(atomic.Pointer[time.Time])}
		c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
		s := c.Session(t)
		_, err := s.Run("DROP TABLE equipment")
		expectCode(t, err, sqlstate.Unavailable)
		time.Sleep(time.Until(*node.until.Load()))
		if s.Must("DROP TABLE equipment"); time.Since(*node.until.Load()) > 200*time.Millisecond {
			t.Errorf("the retry took %v", time.Since(*node.until.Load()))
		}
	})
}
