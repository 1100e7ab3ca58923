package loads

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
)

const renamedDevices = 4

// A renaming has a table of readings whose name counts up. Its views and its roll-up keep their names.
// Post i of a device has the number i, the text i, and a number i that is rejected as too far ahead.
type renaming struct {
	*traffic.Run
	name        atomic.Int64 // the highest that any client has seen
	sent, acked [renamedDevices]atomic.Int64
}

func newRenames(r *traffic.Run) *traffic.Work {
	g := &renaming{Run: r}
	return &traffic.Work{
		Schema: []string{"CREATE TABLE IF NOT EXISTS @named0 (LIKE readings INCLUDING ALL)",
			`CREATE MATERIALIZED VIEW IF NOT EXISTS @nameroll WITH (timescaledb.continuous) AS SELECT plant, line, device,
			time_bucket('10 seconds', ts) AS b, count(*) AS n, sum(value) AS total FROM @named0 GROUP BY plant, line, device, b`,
			`CREATE OR REPLACE VIEW @nameview AS SELECT plant, line, device, count(*) AS n, sum(value) AS total, 0 AS part FROM @named0 GROUP BY 1, 2, 3
			UNION ALL SELECT plant, line, device, count(*), sum(value::float8), 1 FROM text_@named0 GROUP BY 1, 2, 3
			UNION ALL SELECT plant, line, device, sum(n), sum(total), 2 FROM @nameroll GROUP BY 1, 2, 3
			UNION ALL SELECT plant, line, device, count(*), sum(value), 3 FROM rejected_@named0 GROUP BY 1, 2, 3`},
		Clients: []traffic.Client{{Copies: 2, Pause: time.Second, Step: g.rename}, {Copies: 2, Pause: 100 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { _ = g.list(ctx, w.AnyNode()) }},
			{Copies: renamedDevices, Pause: 100 * time.Millisecond, Step: g.post}, {Copies: 2, Pause: 150 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { _ = g.begin()(ctx, w.AnyNode()) }}},
		Audit:     func(ctx context.Context, n *traffic.Node) error { return g.begin()(ctx, n) },
		BackingUp: g.begin, Needs: []string{"rename", "renamed read", "renamed names", "renamed post"},
	}
}

func (g *renaming) rename(ctx context.Context, w *traffic.Writer) {
	old := g.name.Load()
	if _, err := g.SQL(ctx, "rename", w.AnyNode(), "ALTER TABLE @named%d RENAME TO @named%d", old, old+1); err != nil {
		return
	}
	traffic.Raise(&g.name, old+1)
	n := w.AnyNode()
	if _, err := g.SQL(ctx, "old name", n, "SELECT 1 FROM %s@named%d LIMIT 1", []string{"", "text_", "rejected_", "rejected_text_"}[w.Rand.IntN(4)], old); !traffic.Faulty(err) {
		g.CheckCode("rename", "a former name on "+g.Place(n), err, "42P01")
	}
}

func (g *renaming) list(ctx context.Context, n *traffic.Node) error {
	floor := g.name.Load()
	res, err := g.SQL(ctx, "renamed names", n, // Reading a table too keeps the node from answering by its own copy of the catalog.
		"SELECT split_part(tablename, '@named', 2), (SELECT count(*) FROM work_orders WHERE %s) FROM pg_tables WHERE tablename LIKE '%%@named%%'", g.Fleet.Where(0))
	if err == nil && checkNames(&g.History, g.Place(n), res.Rows, floor) {
		traffic.Raise(&g.name, int64(fleet.Number(res.Rows[0][0])))
	}
	return err
}

// checkNames wants a table and its three companions under one name, and no older one than was seen before.
func checkNames(h *history.History, where string, rows [][]string, floor int64) bool {
	ok := len(rows) == 4 && len(firstColumn(rows)) == 1 && fleet.Number(rows[0][0]) >= float64(floor)
	if !ok {
		h.Violate("rename", "%s lists the names %v, after %d was seen", where, rows, floor)
	}
	return ok
}

func (g *renaming) post(ctx context.Context, w *traffic.Writer) {
	i, d := g.acked[w.Home].Load()+1, w.Home*fleet.Devices/renamedDevices
	g.sent[w.Home].Store(i)
	plant, line, device := g.Fleet.Key(d)
	at := g.Began.Add(time.Duration(i) * 10 * time.Millisecond)
	if _, err := g.SQL(ctx, "renamed insert", w.AnyNode(), "INSERT INTO @named%d VALUES (%s, 'ahead', '%s', %d)",
		g.name.Load(), g.Fleet.At(d), at.AddDate(1, 0, 0).UTC().Format(time.RFC3339Nano), i); history.Code(err) != "23000" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, traffic.SQLTimeout)
	defer cancel()
	if _, _, err := g.Send(ctx, "renamed post", w.AnyNode(), fmt.Sprintf(`%s%d,plant=%s,line=%s,device=%s n=%d,t="%[6]d" %d000`,
		g.Named("@named"), g.name.Load(), plant, line, device, i, at.UnixMicro())); err == nil {
		g.acked[w.Home].Store(i)
	}
}

func (g *renaming) begin() func(context.Context, *traffic.Node) error {
	var floors [renamedDevices]int64
	for i := range floors {
		floors[i] = g.acked[i].Load()
	}
	return func(ctx context.Context, n *traffic.Node) error {
		res, err := g.SQL(ctx, "renamed read", n, "SELECT * FROM @nameview")
		var parts [4][][]string
		for _, row := range res.Rows {
			parts[int(fleet.Number(row[5]))] = append(parts[int(fleet.Number(row[5]))], row)
		}
		for i := 0; err == nil && i < renamedDevices; i++ {
			var totals [4][2]int64
			for part, rows := range parts {
				totals[part] = totalOf(g.Fleet, i*fleet.Devices/renamedDevices, rows)
			}
			checkRenamed(&g.History, g.Place(n), totals, floors[i], g.sent[i].Load())
		}
		return err
	}
}

// checkRenamed wants a fresh prefix in the numbers, texts, roll-up and rejected readings, and the same one in the first three.
func checkRenamed(h *history.History, where string, totals [4][2]int64, acked, sent int64) {
	for part, t := range totals {
		if t[0] < acked || t[0] > sent || t[1] != t[0]*(t[0]+1)/2 || part < 3 && t != totals[0] {
			h.Violate("rename", "%s has the counts and sums %v, after %d were acknowledged and %d sent", where, totals, acked, sent)
			return
		}
	}
}
