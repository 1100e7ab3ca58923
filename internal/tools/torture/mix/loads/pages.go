package loads

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
)

const (
	giant     = 40 // the device that has most of the rows
	giantRows = 2400
	oddRows   = 12
	movers    = 24 // rows that change their keys; the others only trade amounts
	pageRows  = giantRows + fleet.OddDevices*oddRows + movers
)

// home is where a row starts. Ids count from 1.
func home(f fleet.Fleet, id int) (plant, line, device string) {
	if id <= giantRows {
		return f.Key(giant)
	}
	return f.Odd(id % fleet.OddDevices)
}

func row(f fleet.Fleet, id int) string {
	plant, line, device := home(f, id)
	return fmt.Sprintf("(plant = '%s' AND line = '%s' AND device = '%s' AND id = %d)", plant, line, device, id)
}

// The queries give every row as plant, line, device, id, amount, padding, and maybe its plant's work order.
var pageQueries = []struct {
	order int
	sql   string
}{
	{1, "SELECT * FROM @pages ORDER BY plant, line, device, id"},
	{0, "SELECT * FROM @pages"},
	{-1, "SELECT * FROM @pages ORDER BY plant DESC, line DESC, device DESC, id DESC"},
	{0, "SELECT p.*, w.priority FROM @pages p LEFT JOIN work_orders w ON (w.plant, w.line, w.device, w.id) = (p.plant, p.line, p.device, 2)"},
	{1, "SELECT p.*, w.priority FROM @pages p LEFT JOIN work_orders w ON (w.plant, w.line, w.device, w.id) = (p.plant, p.line, p.device, 2) ORDER BY p.plant, p.line, p.device, p.id"},
	{0, "SELECT a.plant, a.line, a.device, a.id, b.n, a.pad FROM @pages a JOIN @pages b USING (plant, line, device, id)"},
	{0, "SELECT * FROM @pages WHERE id < 0 UNION ALL SELECT * FROM @pages WHERE id > 0"},
}

// newPages reads megabytes of rows, most of them on one device, while they trade amounts and change places.
func newPages(r *traffic.Run) *traffic.Work {
	schema := []string{"CREATE TABLE IF NOT EXISTS @pages (" + fleet.KeyColumns + ", id bigint, n bigint, pad text, PRIMARY KEY (plant, line, device, id))"}
	for from := 1; from <= pageRows; from += 500 {
		var rows []string
		for id := from; id < min(from+500, pageRows+1); id++ {
			plant, line, device := home(r.Fleet, id)
			rows = append(rows, fmt.Sprintf("('%s', '%s', '%s', %d, 0, repeat('x', 600))", plant, line, device, id))
		}
		schema = append(schema, "INSERT INTO @pages VALUES "+strings.Join(rows, ", ")+" ON CONFLICT DO NOTHING")
	}
	look := func(ctx context.Context, n *traffic.Node, kind, way int, pause time.Duration) (err error) {
		var res traffic.Result
		q, sent := pageQueries[kind], r.Now()
		switch way {
		case 0:
			res, err = r.SQL(traffic.Patient(ctx), history.Long+"pages", n, "%s", q.sql)
		case 1:
			res.Rows, _, err = cursor(ctx, r, history.Long+"pages", n, q.sql, 450, pause)
		default:
			var text strings.Builder
			_, err = r.Exchange(traffic.Patient(ctx), history.Long+"pages", n, func(ctx context.Context, s *traffic.Slot) error {
				_, err := s.Conn.CopyTo(ctx, &text, r.Named("COPY ("+q.sql+") TO STDOUT (NULL '')"))
				return err
			})
			for line := range strings.Lines(text.String()) {
				res.Rows = append(res.Rows, strings.Split(strings.TrimSuffix(line, "\n"), "\t"))
			}
		}
		if err == nil {
			r.Count("pages judged")
			checkPages(&r.History, fmt.Sprintf("node %d [%v, %v], way %d: %s", n.ID, sent, r.Now(), way, q.sql), res.Rows, q.order)
		}
		return err
	}
	whole := func(ctx context.Context, n *traffic.Node) error { return look(ctx, n, 0, 0, 0) }
	return &traffic.Work{
		Schema: schema,
		Clients: []traffic.Client{
			{Copies: 2, Pause: 60 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
				if a, b := 1+w.Rand.IntN(giantRows), 1+w.Rand.IntN(pageRows-movers); a != b {
					_, _ = r.SQL(ctx, "trade", w.AnyNode(), "UPDATE @pages SET n = n + CASE id WHEN %d THEN 1 ELSE -1 END WHERE %s OR %s", a, row(r.Fleet, a), row(r.Fleet, b))
				}
			}},
			{Copies: 1, Pause: 150 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
				plant, line, device := home(r.Fleet, 1+w.Rand.IntN(2)*(giantRows+w.Rand.IntN(fleet.OddDevices)))
				if w.Rand.IntN(3) == 0 {
					plant, line, device = r.Fleet.Key(w.Rand.IntN(fleet.Devices))
				}
				_, _ = r.SQL(ctx, "place", w.AnyNode(), "UPDATE @pages SET plant = '%s', line = '%s', device = '%s', id = -id WHERE id IN (%d, -%[4]d)", plant, line, device, pageRows-w.Rand.IntN(movers))
			}},
			{Copies: 3, Pause: 700 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
				_ = look(ctx, w.AnyNode(), w.Rand.IntN(len(pageQueries)), w.Rand.IntN(3), time.Millisecond<<w.Rand.IntN(11)) // Errors are counted.
			}},
			{Copies: 1, Pause: 1500 * time.Millisecond, Step: list}},
		Audit: whole, Restored: whole, Needs: []string{"pages judged", "trade", "place", "listing judged"},
	}
}

func checkPages(h *history.History, who string, rows [][]string, order int) {
	ids, orders, sum := map[float64]bool{}, map[string]string{}, 0.0
	for i, row := range rows {
		id := fleet.Number(row[3])
		ids[max(id, -id)], sum = true, sum+fleet.Number(row[4])
		if i > 0 && order != 0 {
			step := slices.Compare(row[:3], rows[i-1][:3])
			if step == 0 {
				step = int(id - fleet.Number(rows[i-1][3]))
			}
			if step*order <= 0 {
				h.Violate("rows", "%s: row %d is out of order: %.60v after %.60v", who, i, row[:4], rows[i-1][:4])
				return
			}
		}
		if len(row) > 6 && row[6] != "" {
			if old, ok := orders[row[0]]; ok && old != row[6] {
				h.Violate("torn", "%s: row %d has its plant's work order at %s, and an earlier one at %s", who, i, row[6], old)
				return
			}
			orders[row[0]] = row[6]
		}
	}
	if len(rows) != pageRows || len(ids) != pageRows {
		h.Violate("partial", "%s: %d rows, %d of them distinct, of %d", who, len(rows), len(ids), pageRows)
	} else if sum != 0 {
		h.Violate("torn", "%s: the amounts add up to %v", who, sum)
	}
}

const listSQL = `SELECT plant, line, device, r.sensor, r.value, w.id, w.priority FROM readings r JOIN work_orders w USING (plant, line, device)
	WHERE plant = '%s' AND line = '%s' ORDER BY plant, line, device, r.sensor, r.ts`

// list streams a line's single readings, and makes the result one more read of the history.
func list(ctx context.Context, w *traffic.Writer) {
	n, lo := w.AnyNode(), fleet.PerLine*w.Rand.IntN(fleet.Devices/fleet.PerLine)
	if w.Rand.IntN(2) == 0 {
		listLine(ctx, w.Run, n, lo, 5000, time.Millisecond<<w.Rand.IntN(10))
	} else {
		listLine(ctx, w.Run, n, lo, 0, 0)
	}
}

// listLine fetches part rows at a time, or uses no cursor if that is 0.
func listLine(ctx context.Context, r *traffic.Run, n *traffic.Node, lo, part int, pause time.Duration) {
	plant, line, _ := r.Fleet.Key(lo)
	rd := &history.Read{Kind: "listing", Node: n.ID, Lo: lo, Hi: lo + fleet.PerLine, Due: history.Never, Sent: r.Now()}
	var res traffic.Result
	var err error
	if part == 0 {
		res, err = r.SQL(traffic.Patient(ctx), history.Long+"listing", n, listSQL, plant, line)
		rd.Replied = r.Now()
	} else if res.Rows, rd.Cursor, err = cursor(ctx, r, history.Long+"listing", n, fmt.Sprintf(listSQL, plant, line), part, pause); rd.Cursor != nil {
		rd.Kind, rd.Replied, rd.Cursor[0].Sent, rd.Why = "cursor", rd.Cursor[0].Replied, rd.Sent, err
	}
	r.RecordListing(r.Fleet, rd, res.Rows, err == nil)
}
