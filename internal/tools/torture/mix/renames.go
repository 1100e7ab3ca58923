package mix

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

const renamedDevices = 4

// A renaming has a table of readings whose name counts up. Its views and its roll-up keep their names.
// Post i of a device has the number i, the text i, and a number i that is rejected as too far ahead.
type renaming struct {
	*run
	name        atomic.Int64 // the highest that any client has seen
	sent, acked [renamedDevices]atomic.Int64
}

func newRenames(r *run) *work {
	g := &renaming{run: r}
	return &work{
		schema: []string{"CREATE TABLE IF NOT EXISTS @named0 (LIKE readings INCLUDING ALL)",
			`CREATE MATERIALIZED VIEW IF NOT EXISTS @nameroll WITH (timescaledb.continuous) AS SELECT plant, line, device,
			time_bucket('10 seconds', ts) AS b, count(*) AS n, sum(value) AS total FROM @named0 GROUP BY plant, line, device, b`,
			`CREATE OR REPLACE VIEW @nameview AS SELECT plant, line, device, count(*) AS n, sum(value) AS total, 0 AS part FROM @named0 GROUP BY 1, 2, 3
			UNION ALL SELECT plant, line, device, count(*), sum(value::float8), 1 FROM text_@named0 GROUP BY 1, 2, 3
			UNION ALL SELECT plant, line, device, sum(n), sum(total), 2 FROM @nameroll GROUP BY 1, 2, 3
			UNION ALL SELECT plant, line, device, count(*), sum(value), 3 FROM rejected_@named0 GROUP BY 1, 2, 3`},
		clients: []client{{2, time.Second, g.rename}, {2, 100 * time.Millisecond, func(ctx context.Context, w *writer) { _ = g.list(ctx, w.any()) }},
			{renamedDevices, 100 * time.Millisecond, g.post}, {2, 150 * time.Millisecond, func(ctx context.Context, w *writer) { _ = g.begin()(ctx, w.any()) }}},
		audit:     func(ctx context.Context, n *node) error { return g.begin()(ctx, n) },
		backingUp: g.begin, needs: []string{"rename", "renamed read", "renamed names", "renamed post"},
	}
}

func (g *renaming) rename(ctx context.Context, w *writer) {
	old := g.name.Load()
	if _, err := g.sql(ctx, "rename", w.any(), "ALTER TABLE @named%d RENAME TO @named%d", old, old+1); err != nil {
		return
	}
	raise(&g.name, old+1)
	n := w.any()
	if _, err := g.sql(ctx, "old name", n, "SELECT 1 FROM %s@named%d LIMIT 1", []string{"", "text_", "rejected_", "rejected_text_"}[w.rng.IntN(4)], old); !faulty(err) {
		g.checkCode("rename", "a former name on "+g.place(n), err, "42P01")
	}
}

func (g *renaming) list(ctx context.Context, n *node) error {
	floor := g.name.Load()
	res, err := g.sql(ctx, "renamed names", n, // Reading a table too keeps the node from answering by its own copy of the catalog.
		"SELECT split_part(tablename, '@named', 2), (SELECT count(*) FROM work_orders WHERE %s) FROM pg_tables WHERE tablename LIKE '%%@named%%'", g.fleet.where(0))
	if err == nil && g.checkNames(g.place(n), res.rows, floor) {
		raise(&g.name, int64(number(res.rows[0][0])))
	}
	return err
}

// checkNames wants a table and its three companions under one name, and no older one than was seen before.
func (h *history) checkNames(where string, rows [][]string, floor int64) bool {
	ok := len(rows) == 4 && len(firstColumn(rows)) == 1 && number(rows[0][0]) >= float64(floor)
	if !ok {
		h.violate("rename", "%s lists the names %v, after %d was seen", where, rows, floor)
	}
	return ok
}

func (g *renaming) post(ctx context.Context, w *writer) {
	i, d := g.acked[w.home].Load()+1, w.home*devices/renamedDevices
	g.sent[w.home].Store(i)
	plant, line, device := g.fleet.key(d)
	at := g.began.Add(time.Duration(i) * 10 * time.Millisecond)
	if _, err := g.sql(ctx, "renamed insert", w.any(), "INSERT INTO @named%d VALUES (%s, 'ahead', '%s', %d)",
		g.name.Load(), g.fleet.at(d), at.AddDate(1, 0, 0).UTC().Format(time.RFC3339Nano), i); code(err) != "23000" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, sqlTimeout)
	defer cancel()
	if _, _, err := g.send(ctx, "renamed post", w.any(), fmt.Sprintf(`%s%d,plant=%s,line=%s,device=%s n=%d,t="%[6]d" %d000`,
		g.named("@named"), g.name.Load(), plant, line, device, i, at.UnixMicro())); err == nil {
		g.acked[w.home].Store(i)
	}
}

func (g *renaming) begin() func(context.Context, *node) error {
	var floors [renamedDevices]int64
	for i := range floors {
		floors[i] = g.acked[i].Load()
	}
	return func(ctx context.Context, n *node) error {
		res, err := g.sql(ctx, "renamed read", n, "SELECT * FROM @nameview")
		var parts [4][][]string
		for _, row := range res.rows {
			parts[int(number(row[5]))] = append(parts[int(number(row[5]))], row)
		}
		for i := 0; err == nil && i < renamedDevices; i++ {
			var totals [4][2]int64
			for part, rows := range parts {
				totals[part] = g.fleet.totalOf(i*devices/renamedDevices, rows)
			}
			g.checkRenamed(g.place(n), totals, floors[i], g.sent[i].Load())
		}
		return err
	}
}

// checkRenamed wants a fresh prefix in the numbers, texts, roll-up and rejected readings, and the same one in the first three.
func (h *history) checkRenamed(where string, totals [4][2]int64, acked, sent int64) {
	for part, t := range totals {
		if t[0] < acked || t[0] > sent || t[1] != t[0]*(t[0]+1)/2 || part < 3 && t != totals[0] {
			h.violate("rename", "%s has the counts and sums %v, after %d were acknowledged and %d sent", where, totals, acked, sent)
			return
		}
	}
}
