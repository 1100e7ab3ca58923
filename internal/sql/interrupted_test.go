package sql_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/sql/sqltest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

var migrationSeeds = flag.Int("migrations", 12, "how many seeds of interrupted migrations to run")

var migrationSteps = []string{
	"ALTER TABLE $t ADD $c int DEFAULT $n", "ALTER TABLE $t ADD $c int NOT NULL DEFAULT $n", "ALTER TABLE $t ADD $c int",
	"ALTER TABLE $t DROP $c CASCADE", "ALTER TABLE $t RENAME $c TO $d", "ALTER TABLE $t RENAME TO $u",
	"CREATE TABLE $t AS TABLE $u", "CREATE TABLE $t (LIKE $u INCLUDING ALL)", "DROP TABLE $t CASCADE", "TRUNCATE $t", "LOCK TABLE $t",
	"CREATE VIEW w AS SELECT id, $c FROM $t", "INSERT INTO $t (id) VALUES ($n)", "INSERT INTO $t (id, $c) VALUES ($n, $n)",
	"UPDATE $t SET $c = $d + 1", "UPDATE $t SET $c = $n", "DELETE FROM $t WHERE id = 1",
}

// startMigration leaves a seed's transaction open. It passes over the steps that fail.
func startMigration(t *testing.T, seed uint64) (c *sqltest.Cluster, s *sqltest.Session, steps []string) {
	c, random := sqltest.New(t), rand.New(rand.NewPCG(seed, 0))
	s = c.Session(t)
	s.Must(`CREATE TABLE a (id int PRIMARY KEY, x int, y int NOT NULL DEFAULT 5); INSERT INTO a VALUES (1, 2, 3), (4, 5, 6);
		CREATE TABLE b AS TABLE a; CREATE VIEW v AS SELECT id, x FROM a`)
	s.Must("BEGIN")
	one := func(letters string) string { return string(letters[random.IntN(len(letters))]) }
	for n := range 20 {
		names := strings.NewReplacer("$t", one("aabc"), "$u", one("abc"), "$c", one("xyz"), "$d", one("xyz"), "$n", fmt.Sprint(10+n))
		step := names.Replace(migrationSteps[random.IntN(len(migrationSteps))])
		if _, err := s.Run("SAVEPOINT s; " + step); err == nil {
			steps = append(steps, step)
		} else if s.Must("ROLLBACK TO s"); sqlstate.Is(err, sqlstate.Internal) {
			t.Errorf("after %q, %s gave %v", steps, step, err)
		}
	}
	return c, s, steps
}

// everyAnswer returns what a query of each table's and view's columns gives, by its text.
func everyAnswer(c *sqltest.Cluster, s *sqltest.Session) map[string]string {
	answers := map[string]string{}
	for name := range strings.SplitSeq("abcvw", "") {
		var columns []catalog.Column
		if table, view := c.Catalog().Tables[name], c.Catalog().Views[name]; table != nil {
			columns = table.Columns
		} else if view != nil {
			columns = view.Columns
		}
		var names []string
		for _, column := range columns {
			if !column.Hidden {
				names = append(names, column.Name)
			}
		}
		if query := fmt.Sprintf("SELECT %s FROM %s ORDER BY %[1]s", strings.Join(names, ", "), name); names != nil {
			answers[query] = s.Must(query).String()
		}
	}
	return answers
}

// Each step of each commit fails in turn. Only 40003 may leave anything, and then all of it, or nothing but added columns.
func TestAnInterruptedMigrationIsWholeOrUndone(t *testing.T) {
	for seed := range uint64(tier.Seeds(*migrationSeeds)) {
		var migrated map[string]string
		for failing, reached := int64(0), true; reached; failing++ {
			onFakeClock(t, func(t *testing.T) {
				c, s, steps := startMigration(t, seed)
				other := c.Session(t)
				before := everyAnswer(c, other)
				var taken atomic.Int64
				c.BeforeWrite = func() error {
					if taken.Add(1) == failing {
						return sqlstate.Errorf(sqlstate.Unavailable, "no majority")
					}
					return nil
				}
				_, err := s.Run("COMMIT")
				time.Sleep(time.Second)
				after := everyAnswer(c, other)
				if reached = taken.Load() > failing; failing == 0 {
					migrated = after
				}
				right := maps.Equal(after, migrated)
				if err != nil && !sqlstate.Is(err, sqlstate.OutcomeUnknown) {
					right = maps.Equal(after, before) && (failing > 0 || sqlstate.Is(err, "25001"))
				} else if err != nil && !right {
					right = true
					for query, answer := range before {
						got, err := other.Run(query)
						right = right && err == nil && got.String() == answer
					}
				}
				if !right {
					t.Errorf("seed %d, %q: with step %d failing, the commit gave %v\nbefore %v\n after %v\n whole %v", seed, steps, failing, err, before, after, migrated)
				}
			})
		}
	}
}
