package loads

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

// A replay follows one feed from node to node. Each call also reads the feed's table, which it does at the same snapshot.
type replay struct {
	// table has the columns device, id and n, unless it is of readings. plant is empty unless only one is followed.
	table, plant       string
	ofReadings, ofView bool
	// balanced says that each commit leaves the sum of n at 0.
	balanced bool

	mu       sync.Mutex
	position string
	// askedAt is when the call that gave the position began.
	askedAt history.Instant
	rows    map[string]int
	sum     float64
	// staleAt has the starts of the calls that were told that a view is failing or far behind.
	staleAt []history.Instant
}

// judgeStale lets only a view be stale, and only during a fault or just after one.
func (p *replay) judgeStale(h *history.History) {
	const catchUp = 2 * time.Second
	for _, at := range p.staleAt {
		if !p.ofView || h.Quiet(at-catchUp, at) {
			h.Violate("view", "the feed of %s gave 55000 at %v", p.table, at)
		}
	}
}

// commitOf returns the part of a position that the rows of one commit share.
func commitOf(position string) string { return position[:min(len(position), 16)] }

// inTable stands for the position of the table's own rows.
const inTable = "table"

// inDoubt is in the one error that may end a position, and only if that is older than the end of a fault in which most machines could forget.
const inDoubt = "the position may have missed a change"

func (p *replay) next(ctx context.Context, r *traffic.Run, n *traffic.Node, wait string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	after, plant, where := "NULL", "", ""
	if p.position != "" {
		after = "'" + p.position + "'"
	}
	if p.plant != "" {
		plant, where = ", plant => '"+p.plant+"'", " WHERE plant = '"+p.plant+"'"
	}
	content := "concat(device, '/', id), coalesce(n, 0)"
	if p.ofReadings {
		content = "concat(device, '/', sensor, '/', extract(epoch FROM ts)), coalesce(value, 0)"
	}
	began := r.Now()
	res, err := r.SQL(ctx, "changes", n, "SELECT position, diff, %s FROM shoal.changes('%s', after => %s, wait => '%s'%s) UNION ALL SELECT '%s', 1, %[1]s FROM %[2]s%[7]s",
		content, p.table, after, wait, plant, inTable, where)
	if history.Code(err) == "72000" && strings.Contains(err.Error(), inDoubt) && p.askedAt < history.Instant(r.ForgetfulUntil.Load()) {
		r.Count("changes started again after restarts")
		p.position, p.rows, p.sum = "", nil, 0
	} else if history.Code(err) == "72000" {
		r.Violate("feed-ended", "%s after %s, on node %d: %v", p.table, after, n.ID, err)
	} else if history.Code(err) == "55000" {
		p.staleAt = append(p.staleAt, began)
	} else if err == nil {
		r.Count("changes replayed")
		p.askedAt = began
		p.judge(&r.History, fmt.Sprintf("%s%s after %s, on node %d at %v", p.table, plant, after, n.ID, r.Now()), res.Rows)
	}
	return err
}

// judge applies a call's changes. After a violation the replay starts afresh.
func (p *replay) judge(h *history.History, who string, rows [][]string) {
	if p.rows == nil {
		p.rows = map[string]int{}
	}
	stored, from := map[string]int{}, p.position
	violate := func(kind, format string, args ...any) {
		h.Violate(kind, "%s: %s", who, fmt.Sprintf(format, args...))
		p.position, p.rows, p.sum = "", nil, 0
	}
	for i, row := range rows {
		position, diff, content := row[0], int(fleet.Number(row[1])), row[2]+"="+row[3]
		if position == inTable {
			stored[content]++
			continue
		}
		p.rows[content], p.sum = p.rows[content]+diff, p.sum+float64(diff)*fleet.Number(row[3])
		switch ends := i+1 == len(rows) || !strings.HasPrefix(rows[i+1][0], commitOf(position)); {
		case position < p.position || commitOf(position) == commitOf(from) && diff != 0:
			violate("feed-order", "%v follows %s", row, p.position)
			return
		case p.rows[content] < 0:
			violate("feed", "%v takes away a row that was not there", row)
			return
		case ends && p.balanced && p.sum != 0:
			violate("feed-torn", "the rows add up to %v at %s", p.sum, position)
			return
		case p.rows[content] == 0:
			delete(p.rows, content)
		}
		p.position = position
	}
	if !maps.Equal(p.rows, stored) {
		violate("feed", "the replayed feed has %d kinds of row, and they are not the table's %d", len(p.rows), len(stored))
	}
}

// awaitViews wants the views to catch up with their table by themselves, while nobody writes.
func awaitViews(ctx context.Context, r *traffic.Run, n *traffic.Node, pause time.Duration) error {
	const tries = 60
	var res traffic.Result
	var err error
	for range tries {
		res, err = r.SQL(ctx, "audit", n, "SELECT count(*) FROM shoal.refreshed_views WHERE name LIKE '@followed%%' AND refreshed_at IS NULL")
		if err == nil && res.Rows[0][0] == "0" {
			res, err = r.SQL(ctx, "audit", n, `WITH v AS (SELECT * FROM @followed WHERE n <> 0), l AS (SELECT line, id, sum(n) FROM @followed GROUP BY 1, 2)
				SELECT (SELECT count(*) FROM ((TABLE v EXCEPT ALL TABLE @followed_view) UNION ALL (TABLE @followed_view EXCEPT ALL TABLE v)) a)
				+ (SELECT count(*) FROM ((TABLE l EXCEPT ALL TABLE @followed_lines) UNION ALL (TABLE @followed_lines EXCEPT ALL TABLE l)) b) AS behind`)
		}
		if err != nil || res.Rows[0][0] == "0" {
			return err
		}
		runner.Sleep(ctx, pause)
	}
	r.Violate("view", "node %d: the views still differ from their queries, by %s rows", n.ID, res.Rows[0][0])
	return nil
}

// changeReadings adds, overwrites or deletes some readings of the last half minute, and deletes older ones.
func changeReadings(ctx context.Context, w *traffic.Writer) {
	const spread, every = 30, 8
	now, devices := spread+int(w.Now().Seconds()), w.Rand.Perm(fleet.Devices/every)
	from := now - w.Rand.IntN(1+w.Rand.IntN(spread))
	statement := fmt.Sprintf(`INSERT INTO @followed_readings SELECT plant, line, device, 's' || t %% 2, to_timestamp(t), %d FROM (VALUES (%s), (%s)) d (plant, line, device), generate_series(%d, %d) t
		ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value`, w.Rand.IntN(5), w.Fleet.At(every*devices[0]), w.Fleet.At(every*devices[1]), from, min(from+4, now))
	if w.Rand.IntN(5) == 0 {
		statement = fmt.Sprintf("DELETE FROM @followed_readings WHERE ts < to_timestamp(%d) OR value = %d AND ts > to_timestamp(%d)", now-spread, w.Rand.IntN(5), from)
	}
	_, _ = w.SQL(ctx, "followed readings", w.AnyNode(), "%s", statement) // The feed must have whatever it did.
}

// newChanges replays the feeds of tables of rows and of readings, of one of their plants, of a small table and of two refreshed views, beside commits of every size.
func newChanges(r *traffic.Run) *traffic.Work {
	const ids, viewPause = 12, 500 * time.Millisecond
	plant, _, _ := r.Fleet.Key(0)
	replays := []*replay{
		{table: "@followed", balanced: true}, {table: "@followed", balanced: true}, {table: "@followed", plant: plant}, {table: "@followed_small", balanced: true},
		{table: "@followed_view", ofView: true, balanced: true}, {table: "@followed_lines", ofView: true, balanced: true},
		{table: "@followed_readings", ofReadings: true}, {table: "@followed_readings", ofReadings: true, plant: plant},
	}
	write := func(ctx context.Context, w *traffic.Writer) {
		pair, id, amount := w.Rand.Perm(fleet.Devices), w.Rand.IntN(ids), 1+w.Rand.IntN(9)
		const add = "INSERT INTO %s AS f VALUES (%s, %d, %d), (%s, %[3]d, -%[4]d) ON CONFLICT (%[6]s) DO UPDATE SET n = f.n + excluded.n"
		statements := []string{fmt.Sprintf(add, "@followed", r.Fleet.At(pair[0]), id, amount, r.Fleet.At(pair[1]), "plant, line, device, id")}
		switch step := w.Rand.IntN(40); {
		case step == 0:
			statements = []string{"UPDATE @followed SET n = 0"}
		case step < 4:
			statements = []string{"DELETE FROM @followed WHERE n = 0 AND " + r.Fleet.Where(pair[0])}
		case step < 16:
			statements = append(statements, fmt.Sprintf(add, "@followed_small", "'a'", id, amount, "'b'", "device, id"))
		}
		r.Transaction(ctx, "followed write", w.AnyNode(), []string{"ROLLBACK", "COMMIT"}[min(w.Rand.IntN(10), 1)], statements...)
	}
	follow := func(ctx context.Context, w *traffic.Writer) {
		_ = replays[w.Home%len(replays)].next(ctx, r, w.AnyNode(), []string{"0", "50ms", "200ms"}[w.Rand.IntN(3)]) // Errors are counted.
	}
	return &traffic.Work{
		Schema: []string{
			"CREATE TABLE IF NOT EXISTS @followed (" + fleet.KeyColumns + ", id bigint, n bigint, PRIMARY KEY (plant, line, device, id)) WITH (changes = '1 hour')",
			"CREATE TABLE IF NOT EXISTS @followed_small (device text, id bigint, n bigint, PRIMARY KEY (device, id)) WITH (changes = '1 hour')",
			"CREATE TABLE IF NOT EXISTS @followed_readings (LIKE readings INCLUDING ALL) WITH (late_readings = 'store', changes = '1 hour')",
			"CREATE MATERIALIZED VIEW IF NOT EXISTS @followed_view WITH (refresh = '250ms') AS SELECT * FROM @followed WHERE n <> 0",
			"CREATE MATERIALIZED VIEW IF NOT EXISTS @followed_lines WITH (refresh = '100ms') AS SELECT line AS device, id, sum(n) AS n FROM @followed GROUP BY 1, 2"},
		Prepare: func(ctx context.Context) error { return awaitViews(ctx, r, r.Nodes[0], viewPause) },
		Clients: []traffic.Client{{Copies: 4, Pause: 60 * time.Millisecond, Step: write}, {Copies: len(replays), Pause: 200 * time.Millisecond, Step: follow}, {Copies: 3, Pause: 100 * time.Millisecond, Step: changeReadings}},
		Audit: func(ctx context.Context, n *traffic.Node) error {
			for _, p := range replays {
				if err := p.next(ctx, r, n, "0"); err != nil {
					return err
				}
			}
			return awaitViews(ctx, r, n, viewPause)
		},
		Finish: func(context.Context) error {
			for _, p := range replays {
				p.judgeStale(&r.History)
			}
			return nil
		},
		Needs: []string{"followed write", "followed readings", "changes replayed"},
	}
}
