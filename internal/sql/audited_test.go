package sql_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// attachingSchema keeps the entries that changes of the catalog bring with them.
type attachingSchema struct {
	*sqltest.Cluster
	texts []string
}

func (s *attachingSchema) ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	if err := edit(s.Catalog().Clone()); err != nil {
		return err
	}
	event, _ := audit.Attached(ctx)
	s.texts = append(s.texts, event.Text)
	return s.Cluster.ChangeCatalog(ctx, edit)
}

func TestALoneDefinitionBringsItsEntryWithItsFirstChange(t *testing.T) {
	for _, text := range []string{"DROP TABLE equipment", "CREATE TABLE notes (n int)", "CREATE USER planner PASSWORD 'secret'", "ALTER SYSTEM SET shoal.balancing = off"} {
		c := sqltest.New(t)
		schema := &attachingSchema{Cluster: c}
		log := &audit.Log{Now: c.Now, Store: func(_ context.Context, event backend.Event) error {
			schema.texts = append(schema.texts, event.Text)
			return nil
		}}
		c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: schema, Admin: c, Audit: log})
		c.BeforeWrite = func() error {
			if len(schema.texts) == 0 {
				t.Errorf("%s wrote with no entry", text)
			}
			return nil
		}
		c.Session(t).Must(text)
		if want := strings.TrimSuffix(text, " 'secret'"); len(schema.texts) == 0 || schema.texts[0] != want || strings.Join(schema.texts, "") != want {
			t.Errorf("%s stored the entries %q", text, schema.texts)
		}
	}
}

func TestNothingChangesUnlessItsEntryIsStored(t *testing.T) {
	for _, test := range [][2]string{
		{"", "TRUNCATE equipment"}, {"", "BEGIN; DROP TABLE equipment"}, {"", "DELETE FROM readings"}, {"", "BEGIN; CREATE USER planner PASSWORD 'secret'"},
		{"", "SELECT shoal.create_token('gateway', 'admin')"}, {"", "SELECT add_retention_policy('readings', '1 day')"}, {"", "CREATE TABLE notes AS SELECT 1 AS n"},
		{"BEGIN; CREATE TABLE notes (n int)", "COMMIT"},
	} {
		c := sqltest.New(t)
		var outage error
		var logged []backend.Event
		record := func(_ context.Context, events ...backend.Event) { logged = append(logged, events...) }
		// An entry may be stored although its node never hears so.
		log := &audit.Log{Now: c.Now, Record: record, Store: func(ctx context.Context, event backend.Event) error {
			record(ctx, event)
			return outage
		}}
		c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, Audit: log})
		session := c.Session(t)
		session.Must(test[0])
		outage = sqlstate.Errorf(sqlstate.Unavailable, "no majority")
		c.BeforeWrite = func() error {
			t.Errorf("%s wrote with no entry", test[1])
			return nil
		}
		_, err := session.Run(test[1])
		expectCode(t, err, sqlstate.Unavailable)
		if shown := audit.Outcomes(logged); len(shown) != len(logged)-1 || shown[len(shown)-1].Reason != sqlstate.Unavailable {
			t.Errorf("%s left the entries %+v", test[1], shown)
		}
	}
}

// clockless is a cluster whose clock has no majority.
type clockless struct{ *sqltest.Cluster }

func (clockless) Snapshot(context.Context) (backend.Snapshot, error) {
	return backend.Snapshot{}, sqlstate.Errorf(sqlstate.Unavailable, "no majority")
}

// Asking would start a second wait.
func TestTheAuditLogIsNotAskedForWithoutTheClock(t *testing.T) {
	c := sqltest.New(t)
	c.Engine = sql.NewEngine(sql.Config{Reader: clockless{c}, Writer: c, Schema: c, Admin: c})
	_, err := c.Session(t).Run("TABLE shoal.audit_log")
	expectCode(t, err, sqlstate.Unavailable)
}

func TestTheAuditLogHasOrCountsEveryUpdateAndDelete(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := sqltest.New(t)
		c.Session(t).Must(`CREATE TABLE limits (id int PRIMARY KEY, highest int); INSERT INTO limits SELECT n, n FROM generate_series(1, 200) n;
			CREATE TABLE wages (id int PRIMARY KEY, amount int); INSERT INTO wages VALUES (1, 1)`)
		recorded := make(chan backend.Event, 100)
		log := &audit.Log{Now: c.Now, Record: func(_ context.Context, events ...backend.Event) {
			for _, e := range events {
				recorded <- e
			}
		}}
		c.Engine = sql.NewEngine(sql.Config{Reader: c, Writer: c, Schema: c, Admin: c, Audit: log})
		s := c.Session(t)
		for id := 1; id <= 25; id++ {
			s.Must(fmt.Sprintf("UPDATE limits SET highest = 1 WHERE id <= 2; DELETE FROM limits WHERE id = %d", 201-id))
		}
		s.Must("UPDATE limits SET highest = 0; UPDATE wages SET amount = 4711; UPDATE wages SET amount = 0 WHERE false")
		s.Must("INSERT INTO wages VALUES (1, 4711) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount")
		s.Must("INSERT INTO wages VALUES (2, 2) ON CONFLICT (id) DO UPDATE SET amount = 0")
		time.Sleep(time.Hour)
		var all []string
		for len(recorded) > 0 {
			e := <-recorded
			all = append(all, fmt.Sprint(e.Kind, " of ", e.Tables, ": ", e.Text))
		}
		for text, want := range map[string]int{
			"update of limits: UPDATE limits SET highest = 0": 1, "update of limits: UPDATE": 11, "delete of limits: DELETE": 10, "update of wages": 2, "4711": 0,
			"update of limits: /* 15 more statements, of 30 rows */ limits": 1, "delete of limits: /* 15 more statements, of 15 rows */ limits": 1,
		} {
			if got := strings.Count(strings.Join(all, "\n"), text); got != want {
				t.Errorf("the log has %q %d times: %q", text, got, all)
			}
		}
	})
}
