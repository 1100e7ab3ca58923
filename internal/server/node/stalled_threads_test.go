//go:build stalls

package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"shoal/internal/server/node/nodetest"
)

// Each write changes all lines at once, so every answer shows all of a write or none of it.
func TestDashboardsReadOneSnapshotWhileThreadsStall(t *testing.T) {
	const (
		lines, readers, duration = 12, 16, 25 * time.Second
		everyDevice              = "FROM generate_series(1, 12) l, generate_series(1, 2) d"
		byModel                  = `SELECT e.model, count(*) FROM readings JOIN equipment e USING (plant, line, device)
			WHERE sensor = 'fixed' GROUP BY e.model`
		// A line's readings of one write have one stamp, and each write gives a device one more, whose value counts them.
		byLine = `SELECT e.vendor, sum(value) - count(*) * (count(*) / 2 + 1) / 2 FROM readings JOIN equipment e USING (plant, line, device)
			WHERE plant = 'p' AND line = 'l1' AND sensor = 'counter' AND ts > now() - interval '10 minutes' GROUP BY e.vendor`
	)
	c := nodetest.Start(t, 1, nodetest.SealSoon)
	addReadings := func(sensor string, value int) string {
		return fmt.Sprintf("INSERT INTO readings SELECT 'p', 'l' || l, 'd' || d, '%s', now(), %d %s", sensor, value, everyDevice)
	}
	c.Await(0, "", addReadings("fixed", 1)+"; "+addReadings("counter", 1))
	c.Await(0, "", "INSERT INTO equipment SELECT 'p', 'l' || l, 'd' || d, 'd' || d, 'v', now() "+everyDevice)

	var clients errgroup.Group
	end := time.Now().Add(duration)
	// repeat runs a step until the end, and at least once. A step that the node refuses is not counted.
	repeat := func(step func(ctx context.Context, conn *pgx.Conn, done int) error) {
		conn := c.Connect(0)
		clients.Go(func() error {
			for done := 0; done == 0 || time.Now().Before(end); {
				if err := step(t.Context(), conn, done); err == nil {
					done++
				} else if !isRefusal(err) {
					return err
				}
			}
			return nil
		})
	}
	for _, device := range []string{"d1", "d2"} {
		repeat(func(ctx context.Context, conn *pgx.Conn, done int) error {
			_, err := conn.Exec(ctx, "UPDATE equipment SET model = $1 WHERE device = $2", fmt.Sprint(device, "-", done), device)
			return err
		})
	}
	repeat(func(ctx context.Context, conn *pgx.Conn, _ int) error {
		_, err := conn.Exec(ctx, `INSERT INTO readings SELECT plant, line, device, sensor, max(ts) + interval '1 ms', count(*) + 1
			FROM readings WHERE plant = 'p' AND line = 'l1' AND sensor = 'counter' GROUP BY 1, 2, 3, 4`)
		return err
	})
	for i := range readers {
		query, groups, want := byModel, 2, float64(lines)
		if i%4 == 0 {
			query, groups, want = byLine, 1, 0
		}
		repeat(func(ctx context.Context, conn *pgx.Conn, _ int) error {
			return checkGroups(ctx, conn, query, groups, want)
		})
	}
	if err := clients.Wait(); err != nil {
		t.Fatal(err)
	}
}

// checkGroups fails unless a query gives so many rows, which all have the wanted figure.
func checkGroups(ctx context.Context, conn *pgx.Conn, query string, count int, want float64) error {
	type group struct {
		Name   string
		Figure float64
	}
	rows, _ := conn.Query(ctx, query)
	groups, err := pgx.CollectRows(rows, pgx.RowToStructByPos[group])
	if err != nil {
		return err
	}
	if len(groups) != count || slices.ContainsFunc(groups, func(g group) bool { return g.Figure != want }) {
		return fmt.Errorf("%s gave %v", query, groups)
	}
	return nil
}

// isRefusal reports whether a statement met a conflict, overload or a node that seemed to be missing.
func isRefusal(err error) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.Contains([]string{"40001", "40003", "53000", "58000"}, refusal.Code)
}
