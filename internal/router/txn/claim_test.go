package txn_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// A commit of few rows goes by its lock's lease, and one of many by its fence.
const fewRows, manyRows = 1, 1500

func underLock(rows int) string {
	return fmt.Sprintf("BEGIN; SELECT pg_advisory_xact_lock(1); INSERT INTO a SELECT 'p', 'l', 'x' || i, 1 FROM generate_series(1, %d) i; COMMIT", rows)
}

// endLocks takes their holders for dead, and lets no renewal count.
func endLocks(t *testing.T, c *nodetest.Cluster) {
	n := c.Node(0)
	through := topology.Stamp(0)
	err := n.Meta().ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
		for key, entry := range c.Pending {
			// Only a lease that is there gets renewed.
			unleased := *entry
			through, unleased.Through = max(through, entry.Through), 0
			c.SetPending(key, &unleased)
		}
		return nil
	})
	c.Await(0, "t", fmt.Sprint("SELECT shoal.stamp() > ", through))
	reaper := sql.NewEngine(sql.Config{Reader: n.Router(), Writer: n.Router(), Schema: n.Meta()})
	for key := range n.Meta().Catalog().Pending {
		if err == nil {
			err = reaper.Settle(t.Context(), key)
		}
	}
	if err != nil {
		t.Error(err)
	}
}

func TestACommitThatStallsPastItsAdvisoryLockIsNotSaved(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for _, rows := range []int{fewRows, manyRows} {
		t.Run(fmt.Sprint(rows), func(t *testing.T) {
			t.Parallel()
			c := openAccounts(t, "p")
			err := overtaken(t, c, underLock(rows), func() {
				endLocks(t, c)
				c.Await(0, "1", "SELECT count(*) FROM a")
			})
			if !sqlstate.Is(err, pgerrcode.LockNotAvailable) {
				t.Errorf("got %v", err)
			}
			c.Await(0, "1", "SELECT count(*) FROM a")
		})
	}
}

// undecided is a Writer that holds back a client's write, and says that it does not know its outcome.
type undecided struct {
	backend.Writer
	schema backend.Schema
	held   []backend.Mutation
	by     backend.Author
	leased topology.Stamp
}

func (u *undecided) hold(by backend.Author) error {
	u.by, u.leased = backend.Author{Claims: by.Claims}, by.LeasedThrough(u.schema.Catalog())
	return sqlstate.Errorf(sqlstate.OutcomeUnknown, "its range is slow")
}

func (u *undecided) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	if mutations[0].Table == catalog.SequenceTable {
		return u.Writer.Save(ctx, mutations, by)
	}
	u.held = mutations
	by.Claims[0].Fenced.Store(true)
	return 0, u.hold(by)
}

func (u *undecided) WriteReadings(_ context.Context, _ []backend.Reading, options backend.WriteOptions) ([]backend.Rejection, error) {
	return nil, u.hold(options.By)
}

func TestAWriteInDoubtCannotFollowTheNextHolderOfItsAdvisoryLock(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const readings = "BEGIN; SELECT pg_advisory_xact_lock(1); INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1); COMMIT"
	for name, text := range map[string]string{"rows": underLock(manyRows), "readings": readings} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := openAccounts(t, "p")
			n := c.Node(0)
			slow := &undecided{Writer: n.Router(), schema: n.Meta()}
			s, err := sql.NewEngine(sql.Config{Reader: n.Router(), Writer: slow, Schema: n.Meta()}).NewSession(c.Connect(0).Config().User, nil)
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			if err := s.Run(t.Context(), text, &sqltest.Sink{}); !sqlstate.Is(err, sqlstate.OutcomeUnknown) || slow.leased == 0 {
				t.Fatalf("got %v, under a lease up to %d", err, slow.leased)
			}
			c.Await(0, "t", "SELECT pg_try_advisory_xact_lock(1)")
			if now, err := n.Router().Snapshot(t.Context()); err != nil || now.Stamp < slow.leased {
				t.Errorf("the lock passed on by %d, with a write on its way until %d: %v", now.Stamp, slow.leased, err)
			}
			// It was admitted before the lock ended.
			slow.by.Claims[0].Since = math.MaxUint64
			if _, err := n.Router().Save(t.Context(), slow.held, slow.by); slow.held != nil && !sqlstate.Is(err, pgerrcode.LockNotAvailable) {
				t.Errorf("after another session had its lock, the commit gave %v", err)
			}
			c.Await(0, "1", "SELECT count(*) FROM a")
		})
	}
}

// The node has stood still since it last looked at the lock, so it knows nothing of its end.
func TestNoChangeOfReadingsOutlastsTheLeaseOfItsAdvisoryLock(t *testing.T) {
	t.Parallel()
	const state = "SELECT concat((SELECT count(*) FROM readings), (SELECT sum(value) FROM rejected_readings))"
	c := nodetest.Start(t, 1)
	n, ctx := c.Node(0), t.Context()
	now, err := n.Router().Snapshot(ctx)
	if err != nil {
		t.Fatal(err)
	}
	table := now.Catalog.Tables["readings"]
	reading := func(in catalog.TableID, at int64) []backend.Reading {
		return []backend.Reading{{Table: in, Device: keys.Device("p", "l", "d"), Sensor: "s", Time: at, Value: float64(at)}}
	}
	for _, at := range []int64{9, 1} {
		c.Eventually(func(ctx context.Context) error {
			_, err := n.Router().WriteReadings(ctx, reading(table.ID, at), backend.WriteOptions{})
			return err
		})
	}
	c.Eventually(func(ctx context.Context) error {
		return n.Meta().ChangeCatalog(ctx, func(c *catalog.Catalog) error {
			c.SetPending(1, &catalog.Pending{Until: math.MaxInt64, Through: now.Stamp})
			return nil
		})
	})
	by, bad := backend.Author{Claims: []backend.Claim{{Key: 1}}}, reading(table.ID, 2)
	backend.Reject(&bad[0], backend.RejectedBad, "")
	if now, err = n.Router().Snapshot(ctx); err != nil {
		t.Fatal(err)
	}
	doomed := []backend.Deletion{{Device: bad[0].Device, Sensor: "s", Windows: []scan.Window{{To: 10}}}}
	_, rejecting := n.Router().WriteReadings(ctx, bad, backend.WriteOptions{By: by})
	for name, err := range map[string]error{
		"deleting":    n.Router().DeleteReadings(ctx, now, table.ID, doomed, by),
		"rejecting":   rejecting,
		"unrejecting": n.Router().RemoveRejected(ctx, now.Stamp, reading(table.Rejected, 1), by),
	} {
		if err == nil {
			t.Errorf("%s went ahead", name)
		}
	}
	c.Await(0, "11", state)
}

func TestFinalizingGivesALeaseToAnAdvisoryLockThatIsHeld(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1, nodetest.Unfinalized)
	holder := c.Connect(0)
	c.Eventually(func(ctx context.Context) error {
		_, err := holder.Exec(ctx, "SELECT pg_advisory_lock(1)")
		return err
	})
	c.Finalize(0)
	leased := 0
	for _, entry := range c.Node(0).Meta().Catalog().Pending {
		if entry.Through != 0 {
			leased++
		}
	}
	if leased != 1 {
		t.Errorf("%d locks have a lease", leased)
	}
}

// This is a known issue, so the test is expected to fail. The node has checked the lock, and stands still before it sends the command.
func TestNoReadingOutlastsItsAdvisoryLockBeforeFinalizing(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 1, nodetest.Unfinalized)
	n := c.Node(0)
	setLock := func(entry *catalog.Pending) {
		c.Eventually(func(ctx context.Context) error {
			return n.Meta().ChangeCatalog(ctx, func(c *catalog.Catalog) error {
				if delete(c.Pending, 1); entry != nil {
					c.SetPending(1, entry)
				}
				return nil
			})
		})
	}
	c.Await(0, "", "INSERT INTO readings VALUES ('p', 'l', 'd', 's', 'epoch', 1)")
	c.Eventually(func(ctx context.Context) error {
		setLock(&catalog.Pending{Until: math.MaxInt64})
		now, err := n.Router().Snapshot(ctx)
		if err != nil {
			return err
		}
		by := backend.Author{Claims: []backend.Claim{{Key: 1}}, Sender: stall(func() { setLock(nil) })}
		doomed := []backend.Deletion{{Device: keys.Device("p", "l", "d"), Sensor: "s", Windows: []scan.Window{{To: 10}}}}
		_ = n.Router().DeleteReadings(ctx, now, now.Catalog.Tables["readings"].ID, doomed, by) // Its outcome is unknown at best.
		var left int
		if err := c.Connect(0).QueryRow(ctx, "SELECT count(*) FROM readings").Scan(&left); err != nil || left == 0 {
			return err
		}
		return errors.New("the reading stays: make this a plain test, and remove the known issue")
	})
	t.Skip("expected to fail: the reading is deleted after the lock has passed on")
}

// stall is a sender at whose sight its node stands still.
type stall func()

func (s stall) Gone() bool {
	s()
	return false
}
