package txn_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"shoal/internal/contract/backend"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

func codeOf(err error) string {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return refusal.Code
	}
	return fmt.Sprint(err)
}

func TestMigrationsOnRealNodes(t *testing.T) {
	c := nodetest.Start(t, 3)
	conn, other := c.Connect(0), c.Connect(1)
	expect := func(from string, want int) {
		t.Helper()
		if got := count(t, other, from); got != want {
			t.Errorf("%s has %d rows, want %d", from, got, want)
		}
	}
	commit := func(text, want string) {
		t.Helper()
		if _, err := conn.Exec(t.Context(), text); codeOf(err) != want {
			t.Fatalf("%s: got %v, want %s", text, err, want)
		}
	}
	run(t, conn, "CREATE TABLE parts (id int PRIMARY KEY); INSERT INTO parts SELECT generate_series(1, 100)", "CREATE TABLE versions (n int); INSERT INTO versions VALUES (0)")

	const move = `CREATE TABLE power (LIKE readings INCLUDING ALL); ALTER TABLE versions ADD note text;
		INSERT INTO power SELECT 'p', 'l', 'd', 's', to_timestamp(id), id FROM parts; INSERT INTO readings TABLE power;
		DROP TABLE parts; UPDATE versions SET n = n + 1, note = 'moved'`
	run(t, conn, "BEGIN", move)
	run(t, other, "UPDATE versions SET n = n + 1")
	commit("COMMIT", sqlstate.Conflict)
	expect("parts", 100)
	expect("readings", 0)
	expect("information_schema.columns WHERE table_name = 'power' OR column_name = 'note'", 0)
	run(t, conn, move)
	expect("power NATURAL JOIN readings, versions WHERE n = 2 AND note = 'moved'", 100)

	// Readings that are rejected again are kept, though the same commit clears the place where.
	const late = "INSERT INTO readings VALUES ('p', 'l', 'd', 's', to_timestamp(0), 0)"
	commit(late, "23000")
	for clear, want := range map[string]string{"DELETE FROM rejected_readings": "<nil>", "TRUNCATE rejected_readings": "25001"} {
		commit(clear+"; "+late, want)
		expect("rejected_readings", 1)
	}
	commit("TRUNCATE power; INSERT INTO power VALUES ('p', 'l', 'd', 's', now(), 1), ('p', 'l', 'd', 's', now() + interval '1 year', 2)", "<nil>")
	expect("power", 1)
	expect("rejected_power", 1)
}

func TestReloadsThatRaceNeverShowMoreOrLessThanOne(t *testing.T) {
	tier.Long(t)
	c := nodetest.Start(t, 3)
	reader := c.Connect(0)
	run(t, reader, "SELECT shoal.split('p', 'l5')", "CREATE TABLE report (plant text, line text, device text, id serial, PRIMARY KEY (plant, line, device, id))")
	const fill = "INSERT INTO report SELECT 'p', 'l' || g, 'd' FROM generate_series(0, 9) g"
	run(t, reader, fill)
	var group errgroup.Group
	for i, empty := range []string{"TRUNCATE report", "TRUNCATE report", "TRUNCATE report RESTART IDENTITY"} {
		conn := c.Connect(i)
		group.Go(func() error {
			for range 15 {
				if _, err := conn.Exec(t.Context(), empty+"; "+fill); err != nil && codeOf(err) != sqlstate.Conflict {
					return err
				}
				if err := expectOneLoad(t.Context(), conn); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Error(err)
	}
}

func expectOneLoad(ctx context.Context, conn *pgx.Conn) error {
	var rows int
	if err := conn.QueryRow(ctx, "SELECT count(*) FROM report").Scan(&rows); err != nil || rows == 10 {
		return err
	}
	return fmt.Errorf("the table has %d rows", rows)
}

// dying is a node that can change the catalog only once.
type dying struct {
	backend.Schema
	changes atomic.Int64
}

func (d *dying) ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	if d.changes.Add(1) > 1 {
		return sqlstate.Errorf(sqlstate.Unavailable, "the node has died")
	}
	return d.Schema.ChangeCatalog(ctx, edit)
}

func TestTheMetaRangesLeaderFinishesACommitThatDied(t *testing.T) {
	tier.Long(t)
	c := nodetest.Start(t, 1)
	conn, n := c.Connect(0), c.Node(0)
	run(t, conn, "CREATE TABLE old (id int); INSERT INTO old VALUES (7)")
	engine := sql.NewEngine(sql.Config{Reader: n.Router(), Writer: n.Router(), Schema: &dying{Schema: n.Meta()}})
	s, err := engine.NewSession(conn.Config().User, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	err = s.Run(t.Context(), "CREATE TABLE made (id serial, n numeric(4, 1) DEFAULT 2); INSERT INTO made TABLE old; CREATE VIEW v AS TABLE made; DELETE FROM old", &sqltest.Sink{})
	if !sqlstate.Is(err, sqlstate.OutcomeUnknown) {
		t.Fatalf("the commit gave %v", err)
	}
	c.Eventually(func(ctx context.Context) error {
		_, err := conn.Exec(ctx, "TABLE v")
		return err
	})
	if moved, left := count(t, conn, "v WHERE id = 7 AND n = 2"), count(t, conn, "old"); moved != 1 || left != 0 {
		t.Errorf("%d rows were moved, and %d are left", moved, left)
	}
}
