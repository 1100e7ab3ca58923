package rules_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
)

func TestMain(m *testing.M) { nodetest.Main(m) }

// startSplit returns a cluster in which two plants, and the two halves of all indexes, have a range each.
func startSplit(t *testing.T, nodes int, schema ...string) *nodetest.Cluster {
	c := nodetest.Start(t, nodes)
	c.AwaitReplication()
	connection := c.Connect(0)
	for _, statement := range append([]string{"ALTER SYSTEM SET shoal.balancing = off", "SELECT shoal.split('(indexes)', '', '80')", "SELECT shoal.split('p0')", "SELECT shoal.split('p1')"}, schema...) {
		c.Eventually(func(ctx context.Context) error {
			_, err := connection.Exec(ctx, statement)
			return err
		})
	}
	return c
}

// untilAnswered repeats a statement through faults and conflicts. It returns its code, and whether an earlier try may have been saved.
func untilAnswered(ctx context.Context, connection *pgx.Conn, statement string) (code string, inDoubt bool) {
	for ctx.Err() == nil {
		_, err := connection.Exec(ctx, statement)
		if code = client.Code(err); err != nil && code == "" {
			return err.Error(), inDoubt
		}
		if connection.PgConn().TxStatus() != 'I' {
			_, _ = connection.Exec(ctx, "ROLLBACK")
		}
		if !pgerrcode.IsTransactionRollback(code) && !pgerrcode.IsInsufficientResources(code) && !pgerrcode.IsSystemError(code) {
			break
		}
		inDoubt = inDoubt || code == pgerrcode.StatementCompletionUnknown
	}
	return code, inDoubt
}

func TestRacingInsertsOfOneValueLeaveOneRowAcrossALeadersDeath(t *testing.T) {
	tier.Long(t)
	const values, racers = 30, 4
	c := startSplit(t, 3, "ALTER TABLE work_orders ADD UNIQUE (id)")
	var leader int
	if err := c.Connect(0).QueryRow(t.Context(), "SELECT leader - 1 FROM shoal.ranges WHERE start_key LIKE '/(indexes)/%'").Scan(&leader); err != nil {
		t.Fatal(err)
	}
	var connections [racers]*pgx.Conn
	for i := range connections {
		connections[i] = c.Connect((leader + 1 + i%2) % 3)
	}
	for value := range values {
		var racing sync.WaitGroup
		var saved, doubted atomic.Int64
		for i, connection := range connections {
			statement := fmt.Sprintf("INSERT INTO work_orders VALUES ('p%d', 'l', 'd%d', %d)", i%2, i, value)
			if i >= racers/2 {
				statement = "BEGIN; " + statement + "; COMMIT"
			}
			racing.Go(func() {
				switch code, inDoubt := untilAnswered(t.Context(), connection, statement); {
				case code == "":
					saved.Add(1)
				case code != pgerrcode.UniqueViolation:
					t.Errorf("%s gave %s", statement, code)
				case inDoubt:
					doubted.Add(1)
				}
			})
		}
		if value == values/3 {
			c.Kill(leader)
		}
		if racing.Wait(); saved.Load() > 1 || saved.Load()+doubted.Load() == 0 {
			t.Errorf("%d inserts of %d succeeded", saved.Load(), value)
		}
	}
	c.Await((leader+1)%3, fmt.Sprint(values, " ", values), "SELECT concat(count(*), ' ', count(DISTINCT id)) FROM work_orders")
}

func TestAnIndexThatIsBuiltBesideWritesHasEveryRowAndNoOther(t *testing.T) {
	tier.Long(t)
	const rows, writers = 6000, 4
	c := startSplit(t, 1, fmt.Sprintf("INSERT INTO work_orders SELECT 'p' || i %% 2, 'l', 'd' || i %% 50, i, 'open', i FROM generate_series(0, %d) i", rows-1))
	var writing sync.WaitGroup
	var built atomic.Bool
	var beside atomic.Int64
	for w := range uint64(writers) {
		connection, random := c.Connect(0), rand.New(rand.NewPCG(w, 0))
		writing.Go(func() {
			for !built.Load() {
				// A row's priority is its id, or that and rows.
				i := random.IntN(rows)
				key := fmt.Sprintf("(plant, line, device, id) = ('p%d', 'l', 'd%d', %d)", i%2, i%50, i)
				statement := []string{
					fmt.Sprintf("UPDATE work_orders SET priority = (priority + %d) %% %d WHERE %s", rows, 2*rows, key), "DELETE FROM work_orders WHERE " + key,
					"BEGIN; DELETE FROM work_orders WHERE " + key + "; COMMIT", "UPDATE work_orders SET status = 'done' WHERE " + key,
				}[random.IntN(4)]
				if code, _ := untilAnswered(t.Context(), connection, statement); code != "" {
					t.Errorf("%s gave %s", statement, code)
				}
				beside.Add(1)
			}
		})
	}
	connection := c.Connect(0)
	code, _ := untilAnswered(t.Context(), connection, "CREATE UNIQUE INDEX by_priority ON work_orders (priority)")
	built.Store(true)
	if writing.Wait(); code != "" || beside.Load() == 0 {
		t.Fatalf("the build gave %q, beside %d writes", code, beside.Load())
	}
	// Only an entry with no row can refuse a free value, and only a missing one can keep a row from being found.
	if code, _ := untilAnswered(t.Context(), connection, fmt.Sprintf(
		"INSERT INTO work_orders SELECT 'p0', 'l', 'free', i, 'open', i FROM generate_series(0, %d) i WHERE i NOT IN (SELECT priority FROM work_orders)", 2*rows-1)); code != "" {
		t.Fatalf("taking the free values gave %s", code)
	}
	for from := 0; from < 2*rows; from += 500 {
		values := make([]int64, 500)
		for i := range values {
			values[i] = int64(from + i)
		}
		var found int
		if err := connection.QueryRow(t.Context(), "SELECT count(*) FROM work_orders WHERE priority = ANY ($1)", values).Scan(&found); err != nil || found != len(values) {
			t.Fatalf("the index finds %d of the values from %d: %v", found, from, err)
		}
	}
	explained, _ := connection.Query(t.Context(), "EXPLAIN ANALYZE SELECT id FROM work_orders WHERE priority = 7")
	lines, err := pgx.CollectRows(explained, pgx.RowTo[string])
	if text := strings.Join(lines, "\n"); err != nil || !strings.Contains(text, "by_priority  (rows=1)") || !strings.Contains(text, "Asked: 1 range ") {
		t.Errorf("a row by its value is read so: %s %v", text, err)
	}
}

func TestRulesWaitForTheClusterVersion(t *testing.T) {
	c := nodetest.Start(t, 1, nodetest.AtVersion6)
	connection := c.Connect(0)
	for _, want := range []string{pgerrcode.ObjectNotInPrerequisiteState, ""} {
		for _, statement := range []string{
			"CREATE INDEX ON equipment (model)", "CREATE TABLE a (n int CHECK (n > 0))", "ALTER TABLE work_orders ADD FOREIGN KEY (plant, line, device) REFERENCES equipment",
			"ALTER TABLE equipment ALTER vendor SET NOT NULL", "ALTER TABLE equipment ADD n int NOT NULL", "CREATE TABLE b (d jsonb[])",
			"CREATE TABLE c AS SELECT to_jsonb(1)", "SELECT pg_advisory_xact_lock(1)",
			"CREATE TABLE d (t text DEFAULT jsonb_typeof('1'))", "ALTER TABLE equipment ADD t text DEFAULT NULL::jsonb", "ALTER TABLE equipment ALTER vendor SET DEFAULT to_jsonb(1)::text",
			"CREATE VIEW e AS SELECT jsonb_typeof(NULL)", "CREATE VIEW f AS SELECT jsonb_array_length('[]')", "CREATE VIEW g AS SELECT * FROM jsonb_object_keys(NULL)",
		} {
			if code, _ := untilAnswered(t.Context(), connection, statement); code != want {
				t.Errorf("%s gave %q, and not %q", statement, code, want)
			}
		}
		c.Finalize(0)
	}
}

func TestAnAdvisoryLockKeepsSessionsOfSeveralNodesInTurn(t *testing.T) {
	tier.Long(t)
	const nodes, turns = 3, 5
	c := startSplit(t, nodes, "CREATE TABLE IF NOT EXISTS counts (n int)")
	var sessions sync.WaitGroup
	for i := range nodes {
		connection := c.Connect(i)
		sessions.Go(func() {
			for range turns {
				if code, _ := untilAnswered(t.Context(), connection, "BEGIN; SELECT pg_advisory_xact_lock(1); INSERT INTO counts SELECT count(*) FROM counts; COMMIT"); code != "" {
					t.Errorf("a turn gave %s", code)
				}
			}
		})
	}
	sessions.Wait()
	c.Await(0, "t", fmt.Sprintf("SELECT concat(count(*) >= %d AND count(*) = count(DISTINCT n)) FROM counts", nodes*turns))
}
