package sql_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
)

// definitionProbes show all that drawDefinition's statements change.
var definitionProbes = []string{
	"SELECT sensor, ts, value FROM a ORDER BY 1, 2", "SELECT sensor, ts, value FROM b ORDER BY 1, 2",
	"SELECT * FROM yearly ORDER BY 1, 2", "SELECT * FROM other ORDER BY 1, 2",
	"SELECT relname, relkind, reloptions FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1",
	"SELECT name FROM shoal.rollups ORDER BY 1",
	"SELECT * FROM shoal.users ORDER BY 1", "SELECT * FROM shoal.tokens ORDER BY 1",
}

// drawDefinition returns a statement, and whether a rollback undoes it. It writes only the given sensor.
func drawDefinition(random *rand.Rand, sensor int) (text string, undoable bool) {
	one := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	table, view, user := one("a", "a", "b"), one("yearly", "other"), one("ann", "bob")
	insert := fmt.Sprintf("INSERT INTO %s VALUES ('p', 'l', 'd', 's%d', '%d-06-01', %d)", table, sensor, 1801+50*random.IntN(5), random.IntN(100))
	switch random.IntN(7) {
	case 0, 1:
		return insert + one(" ON CONFLICT DO NOTHING", " ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value"), true
	case 2:
		create := fmt.Sprintf("CREATE MATERIALIZED VIEW %s WITH (timescaledb.continuous) AS SELECT sensor, time_bucket('1 year', ts), %s(value) FROM %s GROUP BY 1, 2", view, one("sum", "max", "count"), table)
		return one(create, create, "DROP MATERIALIZED VIEW "+view, "ALTER MATERIALIZED VIEW "+view+" "+one("SET (retention = '100 years')", "RESET (retention)", "RENAME TO other")), true
	case 3:
		return "ALTER TABLE " + table + " " + one("SET (late_readings = 'store')", "SET (late_readings = 'reject')", "SET (retention = '100 years')", "SET (retention = '50 years')", "RESET (retention)", "SET (backfill = on)"), true
	case 4:
		create := "CREATE TABLE " + table + " (LIKE readings INCLUDING ALL)" + one("", " WITH (late_readings = 'store')")
		return one(create, create, "TRUNCATE "+table, "DROP TABLE "+table+" CASCADE", "ALTER TABLE a RENAME TO b", "ALTER TABLE b RENAME TO a"), true
	case 5:
		return one("CREATE USER "+user, "CREATE USER "+user, "DROP USER "+user, "GRANT write TO "+user, "REVOKE write FROM "+user), true
	}
	return "SELECT count(" + one("shoal.create_token('gateway', 'ingest')", "shoal.drop_token('gateway')", "shoal.limit_to_plants('"+one(user, "gateway")+"', ARRAY['"+one("p", "q")+"'])",
		"add_retention_policy('"+table+"', '50 years')", "remove_retention_policy('"+table+"')") + ")", false
}

// serialTwins has a cluster that runs transactions, and one that runs their statements one at a time.
type serialTwins struct {
	t             *testing.T
	whole, serial *pgx.Conn
	history       []string
}

// outcome returns a statement's rows, or its error's code.
func (x *serialTwins) outcome(connection *pgx.Conn, text string) (told string, ok bool) {
	results, err := connection.PgConn().Exec(x.t.Context(), text).ReadAll()
	if err != nil {
		return client.Code(err), false
	}
	return fmt.Sprintf("%s", results[len(results)-1].Rows), true
}

// try runs a statement in the open transaction, and undoes it if it fails or is not to be kept.
func (x *serialTwins) try(text string, keep bool) string {
	told, ok := x.outcome(x.whole, "SAVEPOINT s; "+text)
	if !ok || !keep {
		x.outcome(x.whole, "ROLLBACK TO s")
	}
	x.outcome(x.whole, "RELEASE s")
	return told
}

func (x *serialTwins) compare(text, told string) {
	// Only a statement that saves nothing at all reports its rejected reading as an error.
	if want, _ := x.outcome(x.serial, text); told != want && want != pgerrcode.IntegrityConstraintViolation {
		x.t.Fatalf("%s gave %s, and one at a time %s, after\n%s", text, told, want, strings.Join(x.history[max(len(x.history)-20, 0):], "\n"))
	}
}

func (x *serialTwins) probe() {
	for _, query := range definitionProbes {
		if told := x.try(query, true); told[0] == '[' || told == pgerrcode.UndefinedTable {
			x.compare(query, told)
		} else if told != pgerrcode.ActiveSQLTransaction {
			x.t.Fatalf("%s gave %s", query, told)
		}
	}
}

// A transaction may refuse a mix by name. What it takes, it must show and commit just as single statements do.
func TestATransactionOfDefinitionsMatchesItsStatementsOneAtATime(t *testing.T) {
	for seed := range max(tier.Seeds(*interleavings)/8, 1) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			x := &serialTwins{t: t, whole: nodetest.Start(t, 1).Connect(0), serial: nodetest.Start(t, 1).Connect(0)}
			for range 15 {
				x.outcome(x.whole, "BEGIN")
				x.probe()
				wrote, retained := false, false
				for sensor := range 1 + random.IntN(8) {
					text, undoable := drawDefinition(random, sensor)
					// A commit saves readings by the longer of the stored retention and its last, whatever their order.
					writes, retains := strings.HasPrefix(text, "INSERT"), strings.Contains(text, "retention") && !strings.Contains(text, "VIEW")
					if writes && retained || retains && wrote {
						continue
					}
					wrote, retained = wrote || writes, retained || retains
					keep := !undoable || random.IntN(6) > 0
					told := x.try(text, keep)
					if x.history = append(x.history, fmt.Sprintf("%s -> %s, kept: %v", text, told, keep)); keep && told != pgerrcode.ActiveSQLTransaction {
						x.compare(text, told)
					}
					x.probe()
				}
				told, ok := x.outcome(x.whole, "COMMIT")
				if x.history = append(x.history, "COMMIT -> "+told); told == pgerrcode.ActiveSQLTransaction {
					return
				} else if !ok && told != pgerrcode.IntegrityConstraintViolation {
					t.Fatalf("the commit failed:\n%s", strings.Join(x.history[max(len(x.history)-20, 0):], "\n"))
				}
			}
		})
	}
}
