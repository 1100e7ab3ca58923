package sql_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/feed"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

// changesAfter returns the position of each row of a call, and the rest of those that are changes.
func changesAfter(s *sqltest.Session, table, position string) (positions, changes []string) {
	for line := range strings.Lines(s.Must(fmt.Sprintf("SELECT * FROM shoal.changes('%s', after => '%s')", table, position)).String()) {
		position, change, _ := strings.Cut(strings.TrimSpace(line), "|")
		if positions = append(positions, position); !strings.HasPrefix(change, "0|") {
			changes = append(changes, change)
		}
	}
	return positions, changes
}

func TestAReaderGoesOnFromAnyRowWithNothingMissedOrRepeated(t *testing.T) {
	for table, writes := range map[string][]string{
		"orders": {
			"INSERT INTO orders SELECT 'p' || i % 3, 'l', 'd' || i % 7, i + 10, 'open' FROM generate_series(1, 520) i",
			"UPDATE orders SET status = CASE WHEN id % 2 = 0 THEN 'done' ELSE status END WHERE id < 20", "DELETE FROM orders WHERE id = 1",
		},
		"readings": {
			"INSERT INTO readings SELECT 'p' || i % 3, 'l', 'd' || i % 5, 's' || i % 2, to_timestamp(1.7e9 + i), i FROM generate_series(1, 40) i",
			"INSERT INTO readings VALUES ('p1', 'l', 'e', 's', now(), 1), ('p2', 'l', 'e', 's', now(), 2)",
		},
	} {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must(ordersWithFeed + "; ALTER TABLE readings SET (changes = '1h')")
		start, _ := changesAfter(s, table, "now")
		for _, write := range writes {
			s.Must(write)
		}
		positions, all := changesAfter(s, table, start[0])
		c.Cut(keys.Prefix("p1").Start)
		for i, position := range positions {
			if i > 0 && position <= positions[i-1] {
				t.Fatalf("%s follows %s", position, positions[i-1])
			}
			_, rest := changesAfter(s, table, position)
			same(t, strings.Join(all[i+1:], "\n"), strings.Join(rest, "\n"))
		}
	}
}

func TestAReaderWithALimitGetsEveryChange(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(ordersWithFeed)
	f := follow(t, s, "orders", "")
	f.call += " LIMIT 100"
	s.Must("INSERT INTO orders SELECT 'p', 'l', 'd', i + 10, 'open' FROM generate_series(1, 250) i; UPDATE orders SET status = 'done' WHERE id < 3")
	f.requireEqualTo("TABLE orders")
}

func TestAPositionFromWhichNothingCanFollowOnIsRefused(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(ordersWithFeed)
	f := follow(t, s, "orders", "")
	resume := func(position, arguments string) {
		t.Helper()
		_, err := s.Run("SELECT * FROM shoal.changes('orders', after => '" + position + "'" + arguments + ")")
		expectCode(t, err, sqlstate.SnapshotTooOld)
	}
	resume(s.Must("SELECT position FROM shoal.changes('orders') LIMIT 1").String(), "")

	s.Must("UPDATE orders SET status = 'done'")
	positions, _ := changesAfter(s, "orders", strings.Trim(f.position, "'"))
	resume(positions[0], ", plant => 'p2'")
	s.Must("ALTER TABLE orders DROP status")
	resume(positions[0], "")
}

func TestAFirstLimitToPlantsEndsAPosition(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must(ordersWithFeed + "; CREATE USER ann PASSWORD 'a long password' IN ROLE read")
	f := follow(t, c.SessionOf(t, "ann"), "orders", "")
	s.Must("SELECT shoal.limit_to_plants('ann', '{p1}')")
	_, err := f.try()
	expectCode(t, err, sqlstate.SnapshotTooOld)
	f.Must("SELECT * FROM shoal.changes('orders', plant => 'p1', after => " + f.position + ")")
}

// expiring returns what lets time pass for the feed of orders.
func expiring(t *testing.T, c *sqltest.Cluster) func(time.Duration) {
	expirer := feed.Expirer{Reader: c, Writer: c, Schema: c}
	return func(d time.Duration) {
		time.Sleep(d)
		noError(t, expirer.Advance(t.Context()))
		noError(t, expirer.Free(t.Context(), []feed.Log{{Table: c.Catalog().Tables["orders"].ID, Span: keys.Prefix()}}))
	}
}

func TestAPositionInDoubtStaysRefusedOnceTheChangeThatItMissedHasExpired(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s, pass := c.Session(t), expiring(t, c)
		s.Must(ordersWithFeed + "; ALTER TABLE orders SET (changes = '1 min')")
		before, err := c.Snapshot(t.Context())
		noError(t, err)
		s.Must("DELETE FROM orders WHERE id = 1")
		pass(0)
		during := follow(t, s, "orders", "")
		c.Doubt(before.Stamp, before.Stamp+1)
		for range 3 {
			pass(time.Minute)
			_, err = during.try()
			expectCode(t, err, sqlstate.SnapshotTooOld)
		}
	})
}

func TestAReaderThatCallsWithinTheFeedsPeriodKeepsItsPosition(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s, pass := c.Session(t), expiring(t, c)
		s.Must(ordersWithFeed + "; ALTER TABLE orders SET (changes = '1 min')")
		f := follow(t, s, "orders", "")
		s.Must("DELETE FROM orders WHERE id = 1")
		for _, want := range []string{"-1|p1|l|d|1|open", "", ""} {
			for range 10 {
				// This clock moves only with writes.
				s.Must("INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)")
				pass(5 * time.Second)
			}
			same(t, want, f.next())
		}
	})
}

// tooOldAtFirst is a cluster that refuses some reads, as a range does whose snapshot is older than a freeing.
type tooOldAtFirst struct {
	*sqltest.Cluster
	refusals int
}

func (c *tooOldAtFirst) Read(ctx context.Context, read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	if c.refusals--; c.refusals >= 0 {
		return backend.ReadStats{}, sqlstate.Errorf(sqlstate.SnapshotTooOld, "the snapshot is too old")
	}
	return c.Cluster.Read(ctx, read, consume)
}

func TestASnapshotThatIsTooOldEndsNoPosition(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must(ordersWithFeed)
	f := follow(t, s, "orders", "")
	s.Must("DELETE FROM orders WHERE id = 1")
	reader := &tooOldAtFirst{c, 1}
	c.Engine = sql.NewEngine(sql.Config{Reader: reader, Writer: c, Schema: c})
	f.Session = c.Session(t)
	same(t, "-1|p1|l|d|1|open", f.next())
	reader.refusals = 100
	s.Must("DELETE FROM orders")
	_, err := f.try()
	expectCode(t, err, sqlstate.Conflict)
}
