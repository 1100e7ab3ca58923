package loads

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// A rollupLife is one aged table and its roll-up, which one client takes from their making to their dropping.
// In its SQL, {t} and {r} stand for their present names. After an unknown outcome it does nothing more.
type rollupLife struct {
	*traffic.Writer
	table, rollup string
	over          bool
	log           []string
}

// do sends a statement until it has a reply that no fault explains.
func (l *rollupLife) do(ctx context.Context, sql string) (res traffic.Result, err error) {
	sql = strings.NewReplacer("{t}", l.table, "{r}", l.rollup).Replace(sql)
	for l.over = l.over || l.Stopped.Load(); !l.over; l.over = l.over || l.Stopped.Load() || !runner.Sleep(ctx, 200*time.Millisecond) {
		res, err = l.SQL(ctx, history.Long+"roll-up step", l.AnyNode(), "%s", sql)
		query := strings.HasPrefix(sql, "SELECT")
		if !query {
			l.log = append(l.log, fmt.Sprintf("%v %.60s: %s", l.Now(), sql, history.Code(err)))
		}
		if !traffic.Faulty(err) {
			break
		}
		l.over = !query && traffic.OutcomeOf(res, err) == record.Unknown
	}
	return res, err
}

func (l *rollupLife) gets(ctx context.Context, want, sql string) {
	if _, err := l.do(ctx, sql); !l.over {
		l.over = !l.CheckCode("rollup-life", fmt.Sprintf("%.60s after %q", sql, l.log), err, want)
	}
}

// shows wants so many hours in the table and in the roll-up.
func (l *rollupLife) shows(ctx context.Context, table, rollup int) {
	res, err := l.do(ctx, "SELECT count(*), coalesce(sum(v), 0), 0 FROM {t} AS t(p, l, d, s, at, v) UNION ALL SELECT coalesce(sum(n), 0), coalesce(sum(total), 0), 1 FROM {r} ORDER BY 3")
	if !l.over {
		l.over = !checkRollup(&l.History, fmt.Sprintf("at %v, with the error %v, after %q", l.Now(), err, l.log), res.Rows, table, rollup)
	}
}

func checkRollup(h *history.History, where string, rows [][]string, table, rollup int) bool {
	ok := len(rows) == 2 && showsHours(rows[:1], 1, table) && showsHours(rows[1:], 1, rollup)
	if !ok {
		h.Violate("rollup-life", "a table and its roll-up have %v, and not %d and %d hours, %s", rows, table, rollup, where)
	}
	return ok
}

func (l *rollupLife) rename(ctx context.Context) {
	l.gets(ctx, "", "ALTER TABLE {t} RENAME TO {t}x")
	l.table += "x"
	l.gets(ctx, "", "ALTER MATERIALIZED VIEW {r} RENAME TO {r}x")
	l.rollup += "x"
}

func (l *rollupLife) live(ctx context.Context, freezes bool) {
	const all, define = 48, `CREATE MATERIALIZED VIEW {r} WITH (timescaledb.continuous) AS SELECT plant, line, device,
		time_bucket('5 hours', ts) AS b, count(*) AS n, sum(value) AS total FROM {t} GROUP BY plant, line, device, b`
	kept := 2 + l.Rand.IntN(20)
	l.gets(ctx, "", "CREATE TABLE {t} (LIKE readings INCLUDING ALL)")
	l.gets(ctx, "", aged(l.Run, "{t}", all))
	l.gets(ctx, "", define)
	l.gets(ctx, "", fmt.Sprintf("ALTER TABLE {t} SET (retention = '%d hours')", kept))
	l.shows(ctx, kept, all)
	if freezes {
		l.gets(ctx, "", "SELECT shoal.free_expired('{t}')")
		for frozen := false; !frozen && !l.over && runner.Sleep(ctx, 300*time.Millisecond); l.shows(ctx, kept, all) {
			res, _ := l.do(ctx, "SELECT 1 FROM frozen_{r} LIMIT 1")
			frozen = len(res.Rows) > 0
		}
		for end := l.Now() + 40*time.Millisecond<<l.Rand.IntN(12); l.Now() < end && !l.over && runner.Sleep(ctx, 300*time.Millisecond); {
			l.shows(ctx, kept, all)
		}
	}
	l.gets(ctx, "55000", "DELETE FROM {t}")
	l.rename(ctx)
	l.gets(ctx, "", "ALTER TABLE {t} RENAME value TO v")
	l.shows(ctx, kept, all)
	l.gets(ctx, "", "ALTER TABLE {t} RENAME v TO value")
	l.gets(ctx, "", "TRUNCATE {t} CASCADE")
	l.shows(ctx, 0, 0)
	l.gets(ctx, "", aged(l.Run, "{t}", kept))
	runner.Sleep(ctx, time.Second)
	l.shows(ctx, kept, kept)
	l.gets(ctx, "", "DROP MATERIALIZED VIEW {r}")
	l.gets(ctx, "42P01", "SELECT 1 FROM frozen_{r}")
	l.gets(ctx, "", define)
	l.shows(ctx, kept, kept)
	l.gets(ctx, "", "DROP TABLE {t} CASCADE")
	l.gets(ctx, "42P01", "SELECT 1 FROM frozen_{r}")
	if !l.over {
		l.Count(fmt.Sprint("roll-up life, frozen: ", freezes))
	}
}

// newRollups deletes from, renames, truncates and drops tables with roll-ups, most of them with frozen buckets.
func newRollups(r *traffic.Run) *traffic.Work {
	var next atomic.Int64
	return &traffic.Work{Needs: []string{"roll-up life, frozen: false", "roll-up life, frozen: true"},
		Clients: []traffic.Client{{Copies: 6, Pause: 5 * time.Second, Step: func(ctx context.Context, w *traffic.Writer) {
			id := next.Add(1)
			l := &rollupLife{Writer: w, table: fmt.Sprint("@life", id), rollup: fmt.Sprint("@liferoll", id)}
			l.live(ctx, w.Home > 0)
		}}}}
}
