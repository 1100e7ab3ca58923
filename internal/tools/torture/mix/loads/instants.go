package loads

import (
	"context"
	"slices"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

const clockError = 100 * time.Millisecond

// checkInstants wants one now() throughout a transaction, near the time from its BEGIN to its first answer.
func checkInstants(h *history.History, where string, micros []int64, from, to time.Time) {
	if len(micros) == 0 {
		return
	}
	if slices.Min(micros) != slices.Max(micros) {
		h.Violate("now-fixed", "%s: one transaction had the times %v", where, micros)
	} else if at := time.UnixMicro(micros[0]); at.Before(from.Add(-clockError)) || at.After(to.Add(clockError)) {
		h.Violate("now-off", "%s: now() was %v after the BEGIN of a transaction that answered in %v", where, at.Sub(from), to.Sub(from))
	}
}

// newInstants asks for now() in several ways within a transaction, on its node and on the ranges.
func newInstants(r *traffic.Run) *traffic.Work {
	micros := func(of string) string { return "(extract(epoch FROM " + of + ") * 1000000)::bigint" }
	step := func(ctx context.Context, w *traffic.Writer) {
		d := w.Rand.IntN(fleet.Devices)
		ways := []string{"SELECT " + micros("now()"), "SELECT " + micros("current_timestamp"),
			"SELECT DISTINCT " + micros("CASE WHEN priority >= 0 THEN now() END") + " FROM work_orders WHERE " + r.Fleet.Where(d),
			"INSERT INTO @instants VALUES (" + r.Fleet.At(d) + ") RETURNING " + micros("at")}
		w.Rand.Shuffle(len(ways), func(a, b int) { ways[a], ways[b] = ways[b], ways[a] })
		var times []int64
		var answered time.Time
		n, begun := w.AnyNode(), time.Now()
		_ = r.Session(ctx, "instant", n, func(q traffic.Session) error { // Each reply has been judged.
			for _, sql := range []string{"BEGIN ISOLATION LEVEL " + []string{"READ COMMITTED", "REPEATABLE READ"}[w.Rand.IntN(2)],
				"SAVEPOINT s", ways[0], ways[1], "ROLLBACK TO s", ways[2], ways[3]} {
				res, err := q("%s", sql)
				if err != nil {
					return err
				}
				for _, row := range res.Rows {
					if times = append(times, int64(fleet.Number(row[0]))); len(times) == 1 {
						answered = time.Now()
					}
					runner.Sleep(ctx, 30*time.Millisecond)
				}
			}
			r.Count("instants compared")
			return nil
		})
		checkInstants(&r.History, r.Place(n), times, begun, answered)
	}
	return &traffic.Work{Schema: []string{"CREATE TABLE IF NOT EXISTS @instants (" + fleet.KeyColumns + ", at timestamptz DEFAULT now(), PRIMARY KEY (plant, line, device))"},
		Clients: []traffic.Client{{Copies: 3, Pause: 100 * time.Millisecond, Step: step}}, Needs: []string{"instants compared"}}
}
