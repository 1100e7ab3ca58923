package sql_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

// migrateSlowly commits a migration with a pause before each write, on the fake clock.
func migrateSlowly(c *sqltest.Cluster, s *sqltest.Session, migration string) {
	s.Must("BEGIN; " + migration)
	commitSlowly(c, s)
}

func commitSlowly(c *sqltest.Cluster, s *sqltest.Session) {
	c.BeforeWrite = func() error {
		time.Sleep(50 * time.Millisecond)
		return nil
	}
	s.Must("COMMIT")
}

// firstChanges calls a feed until it gives some rows. It passes over the conflicts that a migration causes.
func (f *follower) firstChanges() string {
	var changes []string
	for began := time.Now(); changes == nil && time.Since(began) < 5*time.Second; time.Sleep(time.Millisecond) {
		result, err := f.try()
		if sqlstate.Is(err, sqlstate.Conflict) {
			continue
		} else if err != nil {
			return err.Error()
		}
		for line := range strings.SplitSeq(result.String(), "\n") {
			position, change, _ := strings.Cut(line, "|")
			if f.position = "'" + position + "'"; !strings.HasPrefix(change, "0|") {
				changes = append(changes, change)
			}
		}
	}
	return strings.Join(changes, "\n")
}

func TestAFeedTellsOfTheValuesThatAMigrationGivesItsNewColumn(t *testing.T) {
	for _, cluster := range []version.Cluster{version.V7, version.V8} {
		for _, wait := range []string{"", ", wait => '1 min'"} {
			onFakeClock(t, func(t *testing.T) {
				c := sqltest.New(t)
				noError(t, c.ChangeCatalog(t.Context(), func(stored *catalog.Catalog) error {
					stored.ClusterVersion = cluster
					return nil
				}))
				s := c.Session(t)
				s.Must(ordersWithFeed)
				f, told := follow(t, c.Session(t), "orders", wait), make(chan string, 1)
				go func() { told <- f.firstChanges() }()
				migrateSlowly(c, s, "ALTER TABLE orders ADD owner text; UPDATE orders SET owner = 'ann' WHERE id = 1")
				same(t, "-1|p1|l|d|1|open|NULL\n1|p1|l|d|1|open|ann", <-told)
			})
		}
	}
}

// A node of release 0.6.0 reads a feed with the stored columns, whatever is pending.
func TestAFeedsNewColumnIsStoredBeforeItsValuesWhileAnOlderNodeMayReadIt(t *testing.T) {
	const add, key = "ALTER TABLE orders ADD owner text; UPDATE orders SET owner = 'ann'", "plant line device id "
	for _, each := range []struct {
		newest                  version.Cluster
		before, migration, want string
	}{
		{version.V7, "SELECT", add, key + "status owner"},
		{version.V7, "SELECT", "ALTER TABLE orders DROP status, ADD status int; UPDATE orders SET status = 1", key + "status status_1"},
		{version.V7, "ALTER TABLE orders RESET (changes)", add, key + "status"},
		{version.V8, "SELECT", add, key + "status"},
	} {
		c := sqltest.New(t)
		c.Program.Newest = each.newest
		setClusterVersion(t, c, version.V7)
		s := c.Session(t)
		s.Must(ordersWithFeed)
		s.Must(each.before)
		s.Must("BEGIN; " + each.migration)
		var beforeLastStep []string
		c.BeforeWrite = func() error {
			beforeLastStep = nil
			for _, column := range c.Catalog().Tables["orders"].Columns {
				if !column.Hidden {
					beforeLastStep = append(beforeLastStep, column.Name)
				}
			}
			return nil
		}
		s.Must("COMMIT")
		same(t, each.want, strings.Join(beforeLastStep, " "))
	}
}

func TestAFeedTellsOfAMigrationThatBeganBeforeFinalizing(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		setClusterVersion(t, c, version.V7)
		s := c.Session(t)
		s.Must(ordersWithFeed)
		f, told := follow(t, c.Session(t), "orders", ""), make(chan string, 1)
		s.Must("BEGIN; ALTER TABLE orders ADD owner text; UPDATE orders SET owner = 'ann' WHERE id = 1")
		finalize(t, c)
		go func() { told <- f.firstChanges() }()
		commitSlowly(c, s)
		same(t, "-1|p1|l|d|1|open|NULL\n1|p1|l|d|1|open|ann", <-told)
	})
}

const (
	jobsToMove = "CREATE TABLE jobs (id int PRIMARY KEY, hours int); INSERT INTO jobs VALUES (3, 1)"
	moveJob    = "ALTER TABLE jobs ALTER hours TYPE numeric; DELETE FROM jobs; INSERT INTO orders VALUES ('p1', 'l', 'd', 3, 'open')"
	countBoth  = "(SELECT count(*) FROM jobs) + (SELECT count(*) FROM orders)"
)

func TestTheJoinsOfAWaitingCallSeeAMigrationWhole(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must(ordersWithFeed + "; " + jobsToMove)
		f, told := follow(t, c.Session(t), "orders", ""), make(chan string, 1)
		f.call = "SELECT position, diff, " + countBoth + " FROM shoal.changes('orders', %s, '1 min')"
		go func() { told <- f.firstChanges() }()
		migrateSlowly(c, s, moveJob)
		same(t, "1|3", <-told)
	})
}

func TestTheJoinsOfACopyThatFollowsSeeAMigrationWhole(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		s := c.Session(t)
		s.Must(ordersWithFeed + "; " + jobsToMove)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		p, ended, copier := &pipe{flushed: make(chan string), ctx: ctx}, make(chan error, 1), c.Session(t)
		go func() {
			ended <- copier.Session.Run(ctx, "COPY (SELECT "+countBoth+" FROM shoal.changes('orders', follow => true)) TO STDOUT", p)
		}()
		// Its first page waits for the client, who takes it once the migration's rows are stored.
		time.Sleep(time.Second)
		s.Must("BEGIN; " + moveJob)
		stored, onlooker := false, c.Session(t)
		c.BeforeWrite = func() error {
			if !stored && onlooker.Must("SELECT count(*) FROM orders").String() == "3" {
				stored = true
				<-p.flushed
				time.Sleep(50 * time.Millisecond)
			}
			return nil
		}
		s.Must("COMMIT")
		select {
		case counted := <-p.flushed:
			t.Fatalf("it went on, and counted %s", counted)
		case err := <-ended:
			expectCode(t, err, sqlstate.Conflict)
		}
	})
}
