package node_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

// readingsReplay follows the feed of a table of readings.
type readingsReplay struct {
	t          *testing.T
	connection *pgx.Conn
	table      string
	position   *string
	rows       map[string]int
}

const asText = "concat_ws(' ', plant, device, sensor, extract(epoch FROM ts), value)"

// next returns the changes of one call, and reports whether the replay then equals the table.
func (r *readingsReplay) next() (changes []string, isEqual bool) {
	r.t.Helper()
	rows, _ := r.connection.Query(r.t.Context(), fmt.Sprintf("SELECT position, diff, %s FROM shoal.changes('%s', $1) UNION ALL SELECT NULL, 0, %[1]s FROM %[2]s", asText, r.table), r.position)
	var position *string
	var diff int
	var row string
	stored := map[string]int{}
	_, err := pgx.ForEachRow(rows, []any{&position, &diff, &row}, func() error {
		if position == nil {
			stored[row]++
		} else if r.position = new(*position); diff != 0 {
			changes = append(changes, fmt.Sprint(diff, " ", row))
			if r.rows[row] += diff; r.rows[row] < 0 || r.rows[row] > 1 {
				return fmt.Errorf("%s is there %d times", row, r.rows[row])
			}
		}
		return nil
	})
	if err != nil {
		r.t.Fatal(err)
	}
	maps.DeleteFunc(r.rows, func(_ string, count int) bool { return count == 0 })
	return changes, maps.Equal(r.rows, stored)
}

func (r *readingsReplay) catchUp() {
	r.t.Helper()
	for changes, isEqual := r.next(); !isEqual; changes, isEqual = r.next() {
		if len(changes) == 0 {
			r.t.Fatalf("the replayed feed of %s has %d readings, which are not the table's", r.table, len(r.rows))
		}
	}
}

func followReadings(t *testing.T, connection *pgx.Conn, table string) *readingsReplay {
	r := &readingsReplay{t: t, connection: connection, table: table, rows: map[string]int{}}
	r.catchUp()
	return r
}

const upsert = " ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value"

func TestAFeedOfReadingsHasLateOnesCorrectionsAndDeletionsButNoRepeatsOrExpiry(t *testing.T) {
	c := nodetest.Start(t, 1)
	c.Await(0, "", "ALTER TABLE readings SET (changes = '1 hour'); INSERT INTO readings VALUES ('p', 'l', 'd', 's', to_timestamp(10), 1)")
	r := followReadings(t, c.Connect(0), "readings")
	const insert = "INSERT INTO readings VALUES ('p', 'l', 'd', 's', to_timestamp(%d), %d)"
	for _, step := range [][2]string{
		{fmt.Sprintf(insert, 20, 2), "[1 p d s 20.000000 2]"},
		{fmt.Sprintf(insert, 20, 2), "[]"},
		{fmt.Sprintf(insert, 15, 3), "[]"},
		{"ALTER TABLE readings SET (late_readings = 'store')", "[]"},
		{fmt.Sprintf(insert, 15, 3), "[1 p d s 15.000000 3]"},
		{fmt.Sprintf(insert, 10, 4) + upsert, "[-1 p d s 10.000000 1 1 p d s 10.000000 4]"},
		{"DELETE FROM readings WHERE value = 3", "[-1 p d s 15.000000 3]"},
	} {
		if _, err := r.connection.Exec(t.Context(), step[0]); err != nil && !strings.Contains(err.Error(), "1 rejected") {
			t.Fatal(err)
		}
		if changes, isEqual := r.next(); fmt.Sprint(changes) != step[1] || !isEqual {
			t.Fatalf("%s gives %s, and not %s; the replay equals the table: %t", step[0], changes, step[1], isEqual)
		}
	}
	c.Await(0, "", fmt.Sprintf(insert, 30, 5))
	c.Await(0, "", "ALTER TABLE readings SET (retention = '1 day')")
	before := *r.position
	if changes, _ := r.next(); len(changes) > 0 || *r.position <= before {
		t.Fatalf("with all readings expired the feed has %s, and goes from %s to %s", changes, before, *r.position)
	}
}

func TestAReplayedFeedOfReadingsEqualsItsTable(t *testing.T) {
	tier.Long(t)
	c := nodetest.Start(t, 1, nodetest.SealSoon)
	c.Await(0, "", "ALTER TABLE readings SET (late_readings = 'store', changes = '1 hour'); ALTER TABLE text_readings SET (changes = '1 hour')")
	var writers sync.WaitGroup
	done, tables := make(chan struct{}), []string{"readings", "text_readings"}
	for seed := range uint64(4) {
		random, connection := rand.New(rand.NewPCG(seed, 0)), c.Connect(0)
		writers.Go(func() {
			for range 150 {
				table, from := tables[seed%2], random.IntN(200)
				insert := fmt.Sprintf("INSERT INTO %s SELECT 'p' || d %% 2, 'l', 'd' || d, 's' || t %% 2, to_timestamp(t), (random() * 9)::int FROM generate_series(%d, 3) d, generate_series(%d, %d, %d) t",
					table, random.IntN(4), from, from+random.IntN(40), 1+random.IntN(4))
				// Rivals may be refused, or end in doubt. The feed must have whatever they did.
				_, _ = connection.Exec(t.Context(), []string{
					insert + " ON CONFLICT DO NOTHING", insert + upsert, insert + upsert,
					fmt.Sprintf("DELETE FROM %s WHERE ts BETWEEN to_timestamp(%d) AND to_timestamp(%[2]d + 30)", table, from),
					fmt.Sprintf("DELETE FROM %s WHERE value = '%d'", table, random.IntN(9)),
					fmt.Sprintf("SELECT shoal.split('p%d', 'l', 'd%d')", from%2, from%4),
					"SELECT shoal.merge(range_id) FROM (SELECT * FROM shoal.ranges WHERE start_key LIKE '/p%' ORDER BY random() LIMIT 1) r",
				}[random.IntN(7)])
			}
		})
	}
	go func() { writers.Wait(); close(done) }()
	defer func() { <-done }()
	// The feeds start beside the writes.
	replays, changes := []*readingsReplay{followReadings(t, c.Connect(0), tables[0]), followReadings(t, c.Connect(0), tables[1])}, 0
	for last := false; !last; {
		select {
		case <-done:
			last = true
		default:
		}
		for _, r := range replays {
			some, isEqual := r.next()
			if changes += len(some); !isEqual {
				r.catchUp()
			}
		}
	}
	if changes < 2000 {
		t.Fatalf("there were only %d changes", changes)
	}
}

func TestAFeedHasADevicesLargeWritesAndDeletionsAndRefusesLargerOnes(t *testing.T) {
	tier.Long(t)
	c := nodetest.Start(t, 1, nodetest.SealSoon)
	c.Await(0, "", "ALTER TABLE readings SET (late_readings = 'store', changes = '1 hour')")
	connection := c.Connect(0)
	r := followReadings(t, connection, "readings")
	const insert = "INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(t), random() FROM generate_series(%d, %d, %d) t"
	for _, statement := range []string{fmt.Sprintf(insert, 0, 190_000, 2), fmt.Sprintf(insert, 0, 90_000, 1) + upsert, "DELETE FROM readings WHERE value < 0.5", "DELETE FROM readings"} {
		if _, err := connection.Exec(t.Context(), statement); err != nil {
			t.Fatal(err)
		}
		r.catchUp()
	}
	c.Await(0, "", fmt.Sprintf(insert, 200_000, 900_000, 1))
	if _, err := connection.Exec(t.Context(), "DELETE FROM readings"); !strings.Contains(fmt.Sprint(err), "the table has a feed") {
		t.Fatalf("a large deletion gives %v", err)
	}
	c.Await(0, "700001", "SELECT count(*) FROM readings")
	c.Await(0, "", "ALTER TABLE readings RESET (changes)")
	c.Eventually(func(ctx context.Context) error {
		_, err := connection.Exec(ctx, "DELETE FROM readings")
		return err
	})
}
