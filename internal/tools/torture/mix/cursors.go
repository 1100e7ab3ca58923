package mix

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"shoal/internal/tools/torture/runner"
)

// A cursorStep is a cursor's DECLARE, or one FETCH.
type cursorStep struct {
	sent, replied instant
	err           string
	// reached is the device of the last row that it gave. It is beforeRows for DECLARE, and pastRows once the rows have run out.
	reached int
}

const (
	beforeRows = -1
	pastRows   = devices
)

// cursor reads a query in parts through a cursor WITH HOLD. There are no steps if it got no connection from the pool.
func (r *run) cursor(ctx context.Context, what string, n *node, sql string, part int, pause time.Duration) (rows [][]string, steps []cursorStep, err error) {
	err = r.session(patient(ctx), what, n, func(q session) error {
		name, sent := fmt.Sprint("c", r.now().Nanoseconds()), r.now()
		res, err := q("DECLARE %s CURSOR WITH HOLD FOR %s", name, sql)
		if steps = append(steps, cursorStep{sent, r.now(), code(err), beforeRows}); err != nil {
			return err
		}
		defer func() { _, _ = q("CLOSE ALL") }()
		for more := true; more && err == nil; more = len(res.rows) > 0 {
			if r.now()-steps[0].replied < 20*time.Second {
				runner.Sleep(ctx, pause)
			}
			step := cursorStep{sent: r.now(), reached: pastRows}
			res, err = q("FETCH %d FROM %s", part, name)
			if step.replied, step.err = r.now(), code(err); len(res.rows) == part {
				step.reached = deviceOf(res.rows[part-1])
			}
			r.checkFetch(name+" on "+r.place(n), steps[len(steps)-1], len(res.rows), part)
			rows, steps = append(rows, res.rows...), append(steps, step)
		}
		return err
	})
	return rows, steps, err
}

// checkFetch wants no rows after a FETCH that came short, which a client takes for the end, and no more than were asked for.
func (h *history) checkFetch(where string, previous cursorStep, rows, asked int) {
	if rows > asked || rows > 0 && previous.reached == pastRows {
		h.violate("partial", "cursor %s gave %d rows for %d, after %+v", where, rows, asked, previous)
	}
}

// wholeDevices narrows a listing whose cursor has failed to the devices that it had passed, and returns their rows.
func (r *read) wholeDevices(rows [][]string) [][]string {
	reached := r.lo
	for _, s := range r.cursor {
		if s.err == "" {
			reached = max(reached, s.reached)
		}
	}
	if reached >= r.hi {
		return rows
	}
	r.hi = reached
	return slices.DeleteFunc(rows, func(row []string) bool { return deviceOf(row) >= reached })
}

// deviceOf takes a row of a listing. One that is malformed is reported by fold.
func deviceOf(row []string) int {
	d, _ := strconv.Atoi(strings.TrimPrefix(row[2], "d"))
	return d
}

// checkCursor judges each step of a listing, whose rows come in the order of their devices, by that step's own times.
// With a snapshot from before the outage a step may be answered, as its rows may have been read ahead.
// With a later one it may only give rows that lie before every lost range.
func (h *history) checkCursor(o *outage, r *read) {
	firstLost := r.lo
	for firstLost < r.hi && firstLost != o.device && !o.lost[firstLost] {
		firstLost++
	}
	if o.clock {
		firstLost = beforeRows
	} else if firstLost == r.hi {
		if o.spares(r) && slices.ContainsFunc(r.cursor[1:], func(s cursorStep) bool { return s.sent > o.from && s.replied < o.to }) {
			h.Count("cursor on a sound line in an outage")
		}
		return
	}
	older := r.sent <= o.from+outageGrace
	for i, s := range r.cursor {
		if s.sent < o.to && s.replied > o.from && h.checkRefusal(o, r.step(i), older || s.reached < firstLost) && i > 0 {
			h.Count(strings.TrimSpace(map[bool]string{true: "older fetch in an outage ", false: "fetch in an outage "}[older] + s.err))
		}
	}
}

// refusedSteps gives each DECLARE or FETCH that was told of a lost majority, as a query of its cursor's line.
func (h *history) refusedSteps() (steps []*read) {
	for _, r := range h.cursors {
		for i, s := range r.cursor {
			if s.err == "58000" {
				steps = append(steps, r.step(i))
			}
		}
	}
	return steps
}

func (r *read) step(i int) *read {
	s := r.cursor[i]
	return &read{kind: fmt.Sprint("step ", i, " of a cursor's join"), node: r.node, lo: r.lo, hi: r.hi, sent: s.sent, replied: s.replied, err: s.err, why: r.why}
}

// newCursors keeps slow cursors open on every line, so that an outage finds some under way, and opens more during it.
func newCursors(r *run) *work {
	part := func() int { return 50 + int(10*r.now().Seconds()) } // A line's rows grow with time.
	return &work{needs: []string{"listing judged", "fetch in an outage 58000"}, clients: []client{
		{devices / perLine, time.Second, func(ctx context.Context, w *writer) {
			r.listLine(ctx, w.any(), w.home*perLine, part(), 50*time.Millisecond<<w.rng.IntN(3))
		}},
		{3, 300 * time.Millisecond, func(ctx context.Context, w *writer) {
			if d := r.focus.Load(); d != nil {
				r.listLine(ctx, w.any(), *d-*d%perLine, 8*part(), time.Millisecond<<w.rng.IntN(8))
			}
		}}}}
}
