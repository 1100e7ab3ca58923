package sql_test

import (
	"context"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

func TestDefinitionsRecreateTheCatalog(t *testing.T) {
	original, restored := sqltest.New(t).Session(t), sqltest.New(t).Session(t)
	original.Must(`
		CREATE TABLE "Odd ""name" ("select" "char", span interval day to second(2), codes varchar(3)[], c char(2) NOT NULL DEFAULT 'x',
			fresh bool DEFAULT (now() > '2020-01-01' AND true));
		CREATE TABLE power (LIKE readings INCLUDING ALL);
		CREATE TABLE editable (LIKE readings INCLUDING ALL) WITH (append_only = false);
		CREATE VIEW z (n) AS SELECT count(*) FROM power WHERE sensor <> 'it''s';
		CREATE VIEW a AS TABLE z;
		CREATE VIEW starred AS SELECT *, 1 AS last FROM equipment;
		ALTER TABLE equipment ADD last text;
		ALTER SYSTEM SET shoal.retention = '36 hours'`)
	restored.Must("DROP TABLE equipment, work_orders, readings")
	for _, row := range original.Must("SELECT statement FROM shoal.definitions WHERE statement IS NOT NULL ORDER BY position").Rows {
		restored.Must(row[0].Text())
	}
	for _, text := range []string{
		"SELECT * FROM shoal.definitions WHERE name <> 'starred'",
		"INSERT INTO equipment VALUES ('p', 'l', 'd'); TABLE starred",
	} {
		expect(t, restored, text, original.Must(text).String())
	}
	expect(t, restored, "SELECT kind, count(*) FROM shoal.definitions GROUP BY 1 ORDER BY 1", "rejected|4\nretention|1\nrows|4\nseries|2\ntext|2\nview|3")
}

// lagging is a node whose own catalog never changes. Its clock fails while err is set.
type lagging struct {
	*sqltest.Cluster
	own *catalog.Catalog
	err error
}

func (l *lagging) Catalog() *catalog.Catalog { return l.own }

func (l *lagging) Snapshot(ctx context.Context) (backend.Snapshot, error) {
	if l.err != nil {
		return backend.Snapshot{}, l.err
	}
	return l.Cluster.Snapshot(ctx)
}

// timeless is a node that has the cluster's time only from snapshots.
type timeless struct{ lagging }

func (*timeless) Now() int64 { return 0 }

func TestNodeThatHasNotHeardTheTime(t *testing.T) {
	c := sqltest.New(t)
	node := &timeless{lagging{Cluster: c, own: c.Catalog(), err: sqlstate.Errorf(sqlstate.Unavailable, "no majority")}}
	c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
	s := c.Session(t)
	expect(t, s, "SELECT count(*) FROM shoal.nodes", "1")
	for _, text := range []string{"now()", "current_date", "'today'::date", "clock_timestamp()", "age('2020-01-01'::timestamp)"} {
		_, err := s.Run("SELECT " + text)
		expectCode(t, err, sqlstate.Unavailable)
	}
	s.Must("BEGIN")
	node.err = nil
	expect(t, s, "SELECT now() > '2020-01-01'", "t")
}

// behind is a node whose own idea of the time lags.
type behind struct{ lagging }

func (b *behind) Now() int64 { return b.Cluster.Now() - time.Hour.Microseconds() }

func TestNowComesFromAReadOfTheClock(t *testing.T) {
	c := sqltest.New(t)
	node := &behind{lagging{Cluster: c, own: c.Catalog()}}
	c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
	sent := time.Now().Truncate(time.Microsecond).Format(time.RFC3339Nano)
	expect(t, c.Session(t), "SELECT now() >= '"+sent+"'", "t")
}

func TestNodeWithAnOldCatalog(t *testing.T) {
	c := sqltest.New(t)
	current := c.Session(t)
	current.Must("CREATE USER guest PASSWORD 'x'")
	node := &lagging{Cluster: c, own: c.Catalog()}
	c.Engine = sql.NewEngine(sql.Config{Reader: node, Writer: node, Schema: node, Admin: node})
	s, guest := c.Session(t), c.SessionOf(t, "guest")
	s.Must("TABLE equipment")

	current.Must(`DROP USER guest; DROP TABLE equipment; CREATE TABLE equipment (a int); INSERT INTO equipment VALUES (1);
		CREATE VIEW fresh AS SELECT 2`)
	expect(t, s, "TABLE equipment", "1")
	expect(t, s, "TABLE fresh", "2")
	_, err := guest.Run("TABLE readings")
	expectCode(t, err, "28000")

	node.err = sqlstate.Errorf(sqlstate.Unavailable, "no majority")
	for _, text := range []string{"TABLE readings", "TABLE fresh", "SELECT a FROM equipment", "TABLE pg_class"} {
		_, err = s.Run(text)
		expectCode(t, err, sqlstate.Unavailable)
	}
	expect(t, s, "SELECT count(*) FROM shoal.nodes", "1")
	if result := s.Must("SELECT count(*) > 0 FROM pg_type"); result.String() != "t" || len(result.Notices) != 1 {
		t.Errorf("got %v with notices %q", result, result.Notices)
	}
}
