package loads

import (
	"context"
	"fmt"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

// cursor reads a query in parts through a cursor WITH HOLD. There are no steps if it got no connection from the pool.
func cursor(ctx context.Context, r *traffic.Run, what string, n *traffic.Node, sql string, part int, pause time.Duration) (rows [][]string, steps []history.CursorStep, err error) {
	err = r.Session(traffic.Patient(ctx), what, n, func(q traffic.Session) error {
		name, sent := fmt.Sprint("c", r.Now().Nanoseconds()), r.Now()
		res, err := q("DECLARE %s CURSOR WITH HOLD FOR %s", name, sql)
		if steps = append(steps, history.CursorStep{Sent: sent, Replied: r.Now(), Err: history.Code(err), Reached: history.BeforeRows}); err != nil {
			return err
		}
		defer func() { _, _ = q("CLOSE ALL") }()
		for more := true; more && err == nil; more = len(res.Rows) > 0 {
			if r.Now()-steps[0].Replied < 20*time.Second {
				runner.Sleep(ctx, pause)
			}
			step := history.CursorStep{Sent: r.Now(), Reached: history.PastRows}
			res, err = q("FETCH %d FROM %s", part, name)
			if step.Replied, step.Err = r.Now(), history.Code(err); len(res.Rows) == part {
				step.Reached = history.DeviceOf(res.Rows[part-1])
			}
			r.CheckFetch(name+" on "+r.Place(n), steps[len(steps)-1], len(res.Rows), part)
			rows, steps = append(rows, res.Rows...), append(steps, step)
		}
		return err
	})
	return rows, steps, err
}

// newCursors keeps slow cursors open on every line, so that an outage finds some under way, and opens more during it.
func newCursors(r *traffic.Run) *traffic.Work {
	part := func() int { return 50 + int(10*r.Now().Seconds()) } // A line's rows grow with time.
	return &traffic.Work{Needs: []string{"listing judged", "fetch in an outage 58000"}, Clients: []traffic.Client{
		{Copies: fleet.Devices / fleet.PerLine, Pause: time.Second, Step: func(ctx context.Context, w *traffic.Writer) {
			listLine(ctx, r, w.AnyNode(), w.Home*fleet.PerLine, part(), 50*time.Millisecond<<w.Rand.IntN(3))
		}},
		{Copies: 3, Pause: 300 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
			if d := r.Focus.Load(); d != nil {
				listLine(ctx, r, w.AnyNode(), *d-*d%fleet.PerLine, 8*part(), time.Millisecond<<w.Rand.IntN(8))
			}
		}}}}
}
