package sql_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/feed"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

// follower replays a feed.
type follower struct {
	*sqltest.Session
	t *testing.T
	// call has a place for the position.
	call, position string
	rows           map[string]int
}

func follow(t *testing.T, s *sqltest.Session, table, arguments string) *follower {
	f := &follower{Session: s, t: t, call: "SELECT * FROM shoal.changes('" + table + "', after => %s" + arguments + ")", position: "NULL", rows: map[string]int{}}
	f.next()
	return f
}

func (f *follower) try() (*sqltest.Result, error) { return f.Run(fmt.Sprintf(f.call, f.position)) }

// next returns the changes of one call, without their positions.
func (f *follower) next() string {
	f.t.Helper()
	result, err := f.try()
	noError(f.t, err)
	var changes []string
	for line := range strings.SplitSeq(result.String(), "\n") {
		position, change, _ := strings.Cut(line, "|")
		diff, row, _ := strings.Cut(change, "|")
		if f.position != "NULL" && f.position > "'"+position+"'" {
			f.t.Fatalf("%s follows %s", position, f.position)
		}
		if f.position = "'" + position + "'"; diff == "0" {
			continue
		}
		changes = append(changes, change)
		f.rows[row] += map[string]int{"1": 1, "-1": -1}[diff]
		if f.rows[row] < 0 {
			f.t.Fatalf("%s was not there to go", row)
		}
		if f.rows[row] == 0 {
			delete(f.rows, row)
		}
	}
	return strings.Join(changes, "\n")
}

func (f *follower) requireEqualTo(query string) {
	f.t.Helper()
	for f.next() != "" {
	}
	want := map[string]int{}
	for line := range strings.Lines(f.Must(query).String()) {
		want[strings.TrimSuffix(line, "\n")]++
	}
	if !maps.Equal(want, f.rows) {
		f.t.Fatalf("the table has %d kinds of row, and the replayed feed %d", len(want), len(f.rows))
	}
}

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%+v", *sqlstate.From(err))
	}
}

func same[T any](t *testing.T, want, got T) {
	t.Helper()
	if !reflect.DeepEqual(want, got) {
		t.Fatalf("got %.2000v\nwant %.2000v", fmt.Sprint(got), fmt.Sprint(want))
	}
}

func expectMessage(t *testing.T, err error, part, of string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error()+sqlstate.From(err).Hint, part) {
		t.Errorf("%s: got %v, want an error with %q", of, err, part)
	}
}

const ordersWithFeed = `CREATE TABLE orders (plant text, line text, device text, id int, status text, PRIMARY KEY (plant, line, device, id)) WITH (changes = '7 days');
	INSERT INTO orders VALUES ('p1', 'l', 'd', 1, 'open'), ('p2', 'l', 'd', 2, 'open')`

func TestAFeedGivesThePresentRowsAndThenEachCommit(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(ordersWithFeed)
	f := follow(t, s, "orders", "")
	same(t, []string{"p1|l|d|1|open", "p2|l|d|2|open"}, slices.Sorted(maps.Keys(f.rows)))
	same(t, "", f.next())

	s.Must("UPDATE orders SET status = 'done'")
	s.Must("UPDATE orders SET status = status")
	s.Must("BEGIN; UPDATE orders SET id = 3 WHERE id = 1; INSERT INTO orders VALUES ('p1', 'l', 'e', 4, NULL); ROLLBACK")
	s.Must("DELETE FROM orders WHERE id = 2")
	same(t, "-1|p1|l|d|1|open\n-1|p2|l|d|2|open\n1|p1|l|d|1|done\n1|p2|l|d|2|done\n-1|p2|l|d|2|done", f.next())

	s.Must("INSERT INTO orders VALUES ('p3', 'l', 'd', 5, 'open')")
	s.Must("ALTER TABLE orders ADD COLUMN cost int DEFAULT 7, DROP COLUMN status")
	s.Must("ALTER TABLE orders RENAME TO jobs")
	f.call = strings.Replace(f.call, "orders", "public.JOBS", 1)
	same(t, "1|p3|l|d|5|7", f.next())
}

func TestAnUpdateThatShowsNoDifferenceIsNoChangeWhateverColumnsCameOrWent(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(ordersWithFeed)
	f := follow(t, s, "orders", "")
	s.Must("ALTER TABLE orders ADD COLUMN cost float8 DEFAULT 0")
	s.Must("UPDATE orders SET status = status")
	same(t, "", f.next())

	s.Must("UPDATE orders SET status = 'done'")
	s.Must("ALTER TABLE orders DROP COLUMN status")
	same(t, "", f.next())

	f = follow(t, s, "orders", "")
	s.Must("UPDATE orders SET cost = '-0' WHERE id = 1")
	same(t, "-1|p1|l|d|1|0\n1|p1|l|d|1|-0", f.next())
}

func TestAReplayedFeedEqualsItsTable(t *testing.T) {
	for _, definition := range []string{"PRIMARY KEY (plant, line, device, id)", "PRIMARY KEY (id, device, plant)", "note text"} {
		c, random := sqltest.New(t), rand.New(rand.NewPCG(1, 2))
		s := c.Session(t)
		c.Cut(keys.Prefix("p1").Start, keys.Device("p2", "l", "d150"))
		s.Must("CREATE TABLE t (plant text, line text, device text, id int, n int, " + definition + ")")
		change := func() {
			a, b := random.IntN(300), random.IntN(9)
			_, err := s.Run([]string{
				fmt.Sprintf("INSERT INTO t (plant, line, device, id, n) SELECT 'p' || i %% 3, 'l', 'd' || i, %d, 0 FROM generate_series(%d, %[2]d + 40) i ON CONFLICT DO NOTHING", b, a),
				fmt.Sprintf("UPDATE t SET n = n + 1 WHERE id = %d AND device > 'd%d'", b, a),
				fmt.Sprintf("UPDATE t SET device = 'd%d' WHERE device = 'd%d'", a, a+3),
				fmt.Sprintf("DELETE FROM t WHERE id = %d AND device < 'd%d'", b, a),
			}[random.IntN(4)])
			if err != nil && !sqlstate.Is(err, pgerrcode.UniqueViolation) {
				t.Fatalf("%v", err)
			}
		}
		for range 20 {
			change()
		}
		s.Must("ALTER TABLE t SET (changes = '1 hour')")
		keen, slow := follow(t, s, "t", ""), follow(t, s, "t", "")
		for i := range 200 {
			change()
			if keen.next(); i%50 == 49 {
				keen.requireEqualTo("SELECT * FROM t")
				slow.requireEqualTo("SELECT * FROM t")
			}
		}
	}
}

func TestALargeBacklogComesInPagesOfWholeCommits(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	c.Cut(keys.Prefix("p1").Start)
	s.Must(ordersWithFeed)
	f := follow(t, s, "orders", "")
	sizes := []int{300, 300, 300, 300, 300, 2500, 300}
	for i, size := range sizes {
		s.Must(fmt.Sprintf("INSERT INTO orders SELECT 'p' || i %% 2, 'l', 'e' || i %% 7, %d + i, repeat('x', 4000) FROM generate_series(1, %d) i", 10_000*i, size))
	}
	var pages []int
	for page := f.next(); page != ""; page = f.next() {
		pages = append(pages, strings.Count(page, "\n")+1)
	}
	same(t, []int{900, 600, 2500, 300}, pages)
	f.requireEqualTo("SELECT * FROM orders")
}

func TestAFeedObeysPlantsAndGrants(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must(ordersWithFeed + "; CREATE TABLE rules (id int PRIMARY KEY) WITH (changes = '1h'); CREATE USER ann PASSWORD 'a long password' IN ROLE read")
	s.Must("SELECT shoal.limit_to_plants('ann', '{p2,p3}')")
	ann := c.SessionOf(t, "ann")
	own, one := follow(t, ann, "orders", ""), follow(t, s, "orders", ", plant => 'p1'")
	s.Must("UPDATE orders SET status = 'done'")
	own.requireEqualTo("SELECT * FROM orders WHERE plant = 'p2'")
	one.requireEqualTo("SELECT * FROM orders WHERE plant = 'p1'")

	_, err := ann.Run("SELECT * FROM shoal.changes('orders', after => " + one.position + ", plant => 'p1')")
	expectCode(t, err, pgerrcode.InsufficientPrivilege)
	rules := follow(t, s, "rules", "")
	rules.Session = ann
	_, err = rules.try()
	expectCode(t, err, pgerrcode.InsufficientPrivilege)
	s.Must("GRANT SELECT ON rules TO ann; INSERT INTO rules VALUES (1)")
	same(t, "1|1", rules.next())
}

func TestTheFeedOfASmallTableThatStartsWithThePlantObeysPlants(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must(`CREATE TABLE shifts (plant text, id int, PRIMARY KEY (plant, id)) WITH (changes = '1h', by_plant); INSERT INTO shifts VALUES ('p1', 1), ('p2', 2), ('p3', 3);
		CREATE USER ann PASSWORD 'a long password' IN ROLE read; SELECT shoal.limit_to_plants('ann', '{p2,p3}')`)
	own, one := follow(t, c.SessionOf(t, "ann"), "shifts", ""), follow(t, s, "shifts", ", plant => 'p1'")
	for _, change := range []string{"UPDATE shifts SET id = id + 10", "UPDATE shifts SET plant = CASE plant WHEN 'p1' THEN 'p2' ELSE 'p1' END", "DELETE FROM shifts WHERE plant = 'p1'"} {
		s.Must(change)
		own.requireEqualTo("SELECT * FROM shifts WHERE plant > 'p1'")
		one.requireEqualTo("SELECT * FROM shifts WHERE plant = 'p1'")
	}
}

func TestAPositionServesNoPlantsThatItHasNotCovered(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must(ordersWithFeed + "; CREATE USER ann PASSWORD 'a long password' IN ROLE read; SELECT shoal.limit_to_plants('ann', '{p2}')")
	whole, one, limited := follow(t, s, "orders", ""), follow(t, s, "orders", ", plant => 'p1'"), follow(t, c.SessionOf(t, "ann"), "orders", "")
	s.Must("SELECT * FROM shoal.changes('orders', after => " + whole.position + ", plant => 'p2')")
	for _, others := range []string{"", ", plant => 'p2'"} {
		_, err := s.Run("SELECT * FROM shoal.changes('orders', after => " + one.position + others + ")")
		expectCode(t, err, "72000")
	}
	s.Must("SELECT shoal.limit_to_plants('ann', '{p1,p2}')")
	_, err := limited.try()
	expectCode(t, err, "72000")
	s.Must("SELECT shoal.limit_to_plants('ann', '{}')")
	limited = follow(t, limited.Session, "orders", "")
	s.Must("SELECT shoal.limit_to_plants('ann', '{p1}')")
	_, err = limited.try()
	expectCode(t, err, "72000")
}

// waitInVain has act run once a call has found nothing, and returns what that call then gives.
func waitInVain(t *testing.T, c *sqltest.Cluster, f *follower, act func()) (*sqltest.Result, error) {
	before, done := c.Snapshots.Load(), make(chan struct{})
	var result *sqltest.Result
	var err error
	go func() {
		defer close(done)
		result, err = f.try()
	}()
	for c.Snapshots.Load() <= before+3 {
		select {
		case <-done:
			t.Fatalf("the call did not wait: %v", err)
		case <-time.After(time.Millisecond):
		}
	}
	act()
	<-done
	return result, err
}

func TestAWaitEndsWithAChangeAtWhoseSnapshotTheRestOfTheQueryRuns(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must(ordersWithFeed)
		f := follow(t, c.Session(t), "orders", ", wait => '1 ms'")
		same(t, "", f.next())
		f.call = "SELECT diff, id, model FROM shoal.changes('orders', %s, '1 hour') LEFT JOIN equipment USING (plant, line, device)"
		result, err := waitInVain(t, c, f, func() {
			s.Must("INSERT INTO equipment (plant, line, device, model) VALUES ('p1', 'l', 'd', 'press')")
			s.Must("DELETE FROM orders WHERE id = 1")
		})
		noError(t, err)
		same(t, "-1|1|press", result.String())
	})
}

func TestAWaitingReaderLosesRevokedRights(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must(ordersWithFeed + "; CREATE USER ann PASSWORD 'a long password' IN ROLE read")
		_, err := waitInVain(t, c, follow(t, c.SessionOf(t, "ann"), "orders", ", wait => '1 hour'"), func() {
			s.Must("SELECT shoal.limit_to_plants('ann', '{p2}')")
			s.Must("DELETE FROM orders")
		})
		expectCode(t, err, pgerrcode.InsufficientPrivilege)
	})
}

func TestAPositionEndsWhenItsFeedMayHaveMissedAChange(t *testing.T) {
	for _, statement := range []string{
		"TRUNCATE orders",
		"ALTER TABLE orders RESET (changes); DELETE FROM orders; ALTER TABLE orders SET (changes = '1h')",
		"DROP TABLE orders; " + ordersWithFeed,
	} {
		s := sqltest.New(t).Session(t)
		s.Must(ordersWithFeed)
		f := follow(t, s, "orders", "")
		s.Must(statement)
		_, err := f.try()
		expectCode(t, err, sqlstate.SnapshotTooOld)
		expectMessage(t, err, "after => NULL", statement)
	}
}

func TestAPositionThatARestartHasPutInDoubtIsRefused(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		for _, wait := range []string{"", ", wait => '1 ms'"} {
			c := sqltest.New(t)
			s := c.Session(t)
			s.Must(ordersWithFeed + "; ALTER TABLE equipment SET (changes = '1h')")
			earlier, untouched := follow(t, s, "orders", wait), follow(t, s, "equipment", wait)
			before, err := c.Snapshot(t.Context())
			noError(t, err)
			s.Must("DELETE FROM orders WHERE id = 1")
			during := follow(t, s, "orders", wait)
			during.next()
			untouched.next()
			s.Must("INSERT INTO readings VALUES ('p', 'l', 'd', 's', now(), 1)")
			c.Doubt(before.Stamp, before.Stamp+1)

			_, err = during.try()
			expectMessage(t, err, "restarted", "a position of that moment")
			same(t, "", untouched.next())
			same(t, "-1|p1|l|d|1|open", earlier.next())
			// That change's position is from a later read.
			same(t, "", earlier.next())
		}
	})
}

func TestAReaderCanStartFromNow(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(ordersWithFeed)
	f := follow(t, s, "orders", "")
	f.position = "'" + s.Must("SELECT position FROM shoal.changes('orders', 'now')").String() + "'"
	s.Must("DELETE FROM orders WHERE id = 1")
	same(t, "-1|p1|l|d|1|open", f.next())
}

// lateCluster is ahead of a cluster's time.
type lateCluster struct {
	*sqltest.Cluster
	by time.Duration
}

func (c *lateCluster) Now() int64 { return c.Cluster.Now() + c.by.Microseconds() }

func (c *lateCluster) Snapshot(ctx context.Context) (backend.Snapshot, error) {
	s, err := c.Cluster.Snapshot(ctx)
	s.Now, s.SafeNow = c.Now(), c.Now()
	return s, err
}

func TestExpiredChangesAreRefusedAndFreedButAnOlderSnapshotKeepsThem(t *testing.T) {
	c := &lateCluster{Cluster: sqltest.New(t)}
	s, expirer := c.Session(t), feed.Expirer{Reader: c, Writer: c, Schema: c}
	s.Must(ordersWithFeed)
	old, held := follow(t, s, "orders", ""), follow(t, c.Session(t), "orders", "")
	s.Must("UPDATE orders SET status = repeat('secret', 1000)")
	recent := follow(t, s, "orders", "")
	pass := func(d time.Duration) {
		c.by += d
		noError(t, expirer.Advance(t.Context()))
		noError(t, expirer.Free(t.Context(), []feed.Log{{Table: c.Catalog().Tables["orders"].ID, Span: keys.Prefix()}}))
	}
	pass(0)
	s.Must("DELETE FROM orders WHERE id = 1")
	pass(7*24*time.Hour - time.Minute)
	_, err := old.try()
	noError(t, err)
	held.Must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM orders")

	pass(2 * time.Minute)
	_, err = old.try()
	expectCode(t, err, sqlstate.SnapshotTooOld)
	recent.requireEqualTo("SELECT * FROM orders")
	held.requireEqualTo("SELECT * FROM orders")

	// With the expiry undone, what is left of the log shows.
	noError(t, c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error { c.FeedExpiries = nil; return nil }))
	result, err := old.try()
	noError(t, err)
	same(t, 1, len(result.Rows))
}

func TestTheChangesOfAFeedThatIsTurnedOffAreFreedInTheNextRound(t *testing.T) {
	c := sqltest.New(t)
	s, expirer := c.Session(t), feed.Expirer{Reader: c, Writer: c, Schema: c}
	s.Must(ordersWithFeed)
	table, old := c.Catalog().Tables["orders"], follow(t, s, "orders", "")
	logs := []feed.Log{{Table: table.ID, Span: keys.Prefix()}}
	s.Must("DELETE FROM orders")
	noError(t, expirer.Free(t.Context(), logs))
	s.Must("ALTER TABLE orders RESET (changes)")
	noError(t, expirer.Free(t.Context(), logs))

	// With the feed as it was, what is left of the log shows.
	noError(t, c.ChangeCatalog(t.Context(), func(c *catalog.Catalog) error { c.Tables["orders"].Feed = table.Feed; return nil }))
	same(t, "", old.next())
}

// pipe takes a COPY's output as it is flushed.
type pipe struct {
	sqltest.Sink
	strings.Builder
	flushed chan string
	ctx     context.Context
}

func (p *pipe) CopyOut(bool, int) (sql.CopyOutput, error) { return p, nil }

func (*pipe) Close() error { return nil }

func (p *pipe) Flush() error {
	defer p.Reset()
	select {
	case p.flushed <- p.String():
		return nil
	case <-p.ctx.Done():
		return io.ErrClosedPipe
	}
}

func TestACopyFollowsAFeed(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must(ordersWithFeed)
		ctx, cancel := context.WithCancel(t.Context())
		p, ended, copier := &pipe{flushed: make(chan string), ctx: ctx}, make(chan error), c.Session(t)
		go func() {
			ended <- copier.Session.Run(ctx, "COPY (SELECT diff, id FROM shoal.changes('orders', plant => 'p1', follow => true, wait => '1h')) TO STDOUT (FORMAT csv)", p)
		}()
		same(t, "1,1\n0,\n", <-p.flushed)
		s.Must("DELETE FROM orders")
		same(t, "-1,1\n", <-p.flushed)
		s.Must("INSERT INTO orders VALUES ('p1', 'l', 'd', 3, 'open')")
		same(t, "1,3\n", <-p.flushed)
		cancel()
		err := <-ended
		if !errors.Is(err, context.Canceled) && !sqlstate.Is(err, sqlstate.Canceled) {
			t.Fatalf("%v", err)
		}
	})
}

func TestChangesCanBeReadThroughACursorAWithQueryAndAStoredPosition(t *testing.T) {
	s := sqltest.New(t).Session(t)
	s.Must(ordersWithFeed)
	same(t, "2|3", s.Must("WITH c AS (SELECT * FROM shoal.changes('orders')) SELECT sum(diff), (SELECT count(*) FROM c) FROM c").String())
	s.Must("CREATE TABLE cursors (at text); INSERT INTO cursors VALUES (" + follow(t, s, "orders", "").position + ")")
	s.Must("DELETE FROM orders")
	s.Must("BEGIN; DECLARE c CURSOR FOR SELECT diff, id FROM shoal.changes('orders', after => (SELECT at FROM cursors))")
	same(t, "-1|1", s.Must("FETCH 1 FROM c").String())
	same(t, "-1|2", s.Must("FETCH 5 FROM c").String())
}

func TestWhatAFeedCannotDoIsRefusedByName(t *testing.T) {
	c := sqltest.New(t)
	s := c.Session(t)
	s.Must(ordersWithFeed + "; CREATE VIEW v AS SELECT * FROM orders; CREATE TABLE small (id int) WITH (changes = '1h')")
	at := follow(t, s, "orders", "").position
	for statement, message := range map[string]string{
		"SELECT * FROM shoal.changes('work_orders')":                                                     "keeps no changes",
		"SELECT * FROM shoal.changes('nothing')":                                                         "does not exist",
		"SELECT * FROM shoal.changes('v')":                                                               "is not a table",
		"SELECT * FROM shoal.changes('shoal.nodes')":                                                     "is not a table",
		"SELECT * FROM shoal.changes(lower('orders'))":                                                   "name in quotes",
		"SELECT shoal.changes('orders')":                                                                 "SELECT * FROM",
		"SELECT * FROM shoal.changes('orders', since => 1)":                                              "after, wait, plant and follow",
		"SELECT * FROM shoal.changes('orders', after => '17')":                                           "not a position",
		"SELECT * FROM shoal.changes('orders', after => '7" + at[2:] + ")":                               "later than",
		"SELECT * FROM shoal.changes('small', after => " + at + ")":                                      "not of the present feed",
		"SELECT * FROM shoal.changes('small', plant => 'p1')":                                            "not by_plant",
		"SELECT * FROM shoal.changes('orders', wait => '-1s')":                                           "negative",
		"SELECT * FROM shoal.changes('orders', follow => true)":                                          "outside COPY",
		"SELECT * FROM shoal.changes('orders') a, shoal.changes('orders') b":                             "second call",
		"SELECT * FROM equipment e, shoal.changes('orders', plant => e.plant)":                           "missing FROM",
		"CREATE VIEW w AS SELECT * FROM shoal.changes('orders')":                                         "in a view",
		"INSERT INTO small SELECT diff FROM shoal.changes('orders')":                                     "statement that writes",
		"DELETE FROM orders; SELECT * FROM shoal.changes('orders')":                                      "commit first",
		"ALTER TABLE equipment SET (changes = '1h'); SELECT * FROM shoal.changes('equipment')":           "commit first",
		"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM shoal.changes('orders', " + at + ", '1s')": "cannot wait",
		"ALTER TABLE rejected_readings SET (changes = '1h')":                                             "not supported",
		"ALTER TABLE orders SET (changes = 7)":                                                           "needs a unit",
	} {
		_, err := s.Run(statement)
		expectMessage(t, err, message, statement)
		s.Must("ROLLBACK")
	}
	setClusterVersion(t, c, version.V6)
	_, err := s.Run("ALTER TABLE equipment SET (changes = '1h')")
	expectMessage(t, err, "upgrade finalize", "before the upgrade")
}
