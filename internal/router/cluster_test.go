package router_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"shoal/internal/contract/backend"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

// These tests run the router between the real SQL engine and the real storage.
// Package sim tests it under faults.

func run(t *testing.T, conn *pgx.Conn, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		if _, err := conn.Exec(t.Context(), statement); err != nil {
			t.Fatalf("%s: %v", statement, err)
		}
	}
}

// resendIfStarved sends a statement that is safe to repeat. Under the race detector it does so again, twice at
// most, if that ran out of time while this process went without the CPU. A plain run allows no refusal.
func resendIfStarved(send func() error) (err error) {
	if !tier.DetectsRaces {
		return send()
	}
	for range 3 {
		if !nodetest.Stalled(func() { err = send() }) || err == nil || !strings.Contains(err.Error(), backend.OutOfTime().Message) {
			break
		}
	}
	return err
}

func expect(t *testing.T, conn *pgx.Conn, query string, want ...string) {
	t.Helper()
	var got []string
	err := resendIfStarved(func() (err error) {
		rows, _ := conn.Query(t.Context(), query)
		got, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) {
			values, err := row.Values()
			return fmt.Sprint(values), err
		})
		return err
	})
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("%s\ngave %v and %v, want %v", query, got, err, want)
	}
}

func startSplitCluster(t *testing.T) (*nodetest.Cluster, *pgx.Conn) {
	c := nodetest.Start(t, 4)
	conn := c.Connect(3)
	run(t, conn, `SELECT shoal.split('p', 'l1', 'd')`, `SELECT shoal.split('p', 'l2', 'd')`)
	return c, conn
}

func TestLargeWritesOfReadingsAreSavedOnce(t *testing.T) {
	tier.NoRace(t)
	_, conn := startSplitCluster(t)
	const insert = `INSERT INTO readings SELECT 'p', 'l' || (n %% %d), 'd', 's', to_timestamp(1700000000 + n), %s FROM generate_series(%s) n`
	// Each device has more than one chunk, and the readings arrive newest first.
	all := fmt.Sprintf(insert, 2, "n", "240000, 2, -1")
	run(t, conn, all, all)
	for range 2 {
		if _, err := conn.Exec(t.Context(), fmt.Sprintf(insert, 2, "-1", "0, 3000")); err == nil {
			t.Error("late and conflicting readings were accepted")
		}
	}
	expect(t, conn, `SELECT line, count(*), min(value) FROM readings GROUP BY 1 ORDER BY 1`, "[l0 120000 2]", "[l1 119999 3]")
	expect(t, conn, `SELECT reason, count(*) FROM rejected_readings GROUP BY 1 ORDER BY 1`, "[conflict 2999]", "[late 2]")

	rows, _ := conn.Query(t.Context(), `SELECT value FROM readings WHERE plant = 'p'`)
	values, err := pgx.CollectRows(rows, pgx.RowTo[float64])
	slices.Sort(values)
	if err != nil || len(slices.Compact(values)) != 239_999 {
		t.Errorf("a result of many pages has %d rows, and ended with %v", len(values), err)
	}
}

func TestALargeStatementIsAtomicAcrossRanges(t *testing.T) {
	tier.NoRace(t)
	_, conn := startSplitCluster(t)
	const insert = `INSERT INTO work_orders (plant, line, device, id, priority) SELECT 'p', 'l' || (n %% 3), 'd', n, 1 FROM generate_series(%s) n`
	run(t, conn, fmt.Sprintf(insert, "9000, 9000"))
	if _, err := conn.Exec(t.Context(), fmt.Sprintf(insert, "1, 9000")); err == nil {
		t.Error("a repeated key was accepted")
	}
	expect(t, conn, `SELECT count(*) FROM work_orders`, "[1]")
	run(t, conn, fmt.Sprintf(insert, "1, 8999"), `UPDATE work_orders SET priority = priority + 1`)
	expect(t, conn, `SELECT priority, count(*) FROM work_orders GROUP BY 1`, "[2 9000]")
}

func TestConcurrentTransfersKeepTheirTotal(t *testing.T) {
	const accounts, writers, transfers = 3, 4, 10
	c, conn := startSplitCluster(t)
	run(t, conn, `INSERT INTO work_orders (plant, line, device, id, priority) SELECT 'p', 'l' || n, 'd', 1, 0 FROM generate_series(0, 2) n`,
		`INSERT INTO work_orders (plant, line, device, id, priority) VALUES ('p', 'l0', 'd', 2, 0)`)
	var clients errgroup.Group
	for slot := range writers {
		writer := c.Connect(slot)
		clients.Go(func() error {
			for range transfers {
				lines := rand.Perm(accounts)
				_, err := writer.Exec(t.Context(), `UPDATE work_orders SET priority = priority + CASE WHEN id = 1 AND line = $1 THEN -1 ELSE 1 END
					WHERE plant = 'p' AND (id = 2 OR line IN ($1, $2))`, fmt.Sprint("l", lines[0]), fmt.Sprint("l", lines[1]))
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	done := make(chan error, 1)
	go func() { done <- clients.Wait() }()
	for len(done) == 0 && !t.Failed() {
		expect(t, conn, `SELECT sum(priority)::bigint FROM work_orders WHERE id = 1`, "[0]")
	}
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	expect(t, conn, `SELECT priority FROM work_orders WHERE id = 2`, fmt.Sprintf("[%d]", writers*transfers))
}

func TestAReadingThatAnEarlierRetentionHidesIsRejected(t *testing.T) {
	conn := nodetest.Start(t, 1).Connect(0)
	run(t, conn, `ALTER SYSTEM SET shoal.retention = '1h'`, `SELECT shoal.free_expired('readings')`, `ALTER SYSTEM RESET shoal.retention`)
	if _, err := conn.Exec(t.Context(), `INSERT INTO readings VALUES ('p', 'l', 'd', 's', now() - interval '1 day', 1), ('p', 'l', 'd', 's', now(), 2)`); err == nil {
		t.Error("a reading that no query can see was acknowledged")
	}
	expect(t, conn, `SELECT value FROM readings`, "[2]")
	expect(t, conn, `SELECT value, reason FROM rejected_readings`, "[1 expired]")
}
