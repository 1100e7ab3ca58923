package mix

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"shoal/internal/tools/torture/runner"
)

// Reads of many pages, and snapshots that last.

const (
	giant     = 40 // the device that has most of the rows
	giantRows = 2400
	oddRows   = 12
	movers    = 24 // rows that change their keys; the others only trade amounts
	pageRows  = giantRows + oddDevices*oddRows + movers
)

// home is where a row starts. Ids count from 1.
func (f fleet) home(id int) (plant, line, device string) {
	if id <= giantRows {
		return f.key(giant)
	}
	return f.odd(id % oddDevices)
}

func (f fleet) row(id int) string {
	plant, line, device := f.home(id)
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
func newPages(r *run) *work {
	schema := []string{"CREATE TABLE IF NOT EXISTS @pages (" + keyColumns + ", id bigint, n bigint, pad text, PRIMARY KEY (plant, line, device, id))"}
	for from := 1; from <= pageRows; from += 500 {
		var rows []string
		for id := from; id < min(from+500, pageRows+1); id++ {
			plant, line, device := r.fleet.home(id)
			rows = append(rows, fmt.Sprintf("('%s', '%s', '%s', %d, 0, repeat('x', 600))", plant, line, device, id))
		}
		schema = append(schema, "INSERT INTO @pages VALUES "+strings.Join(rows, ", ")+" ON CONFLICT DO NOTHING")
	}
	look := func(ctx context.Context, n *node, kind, way int, pause time.Duration) (err error) {
		var res result
		q, sent := pageQueries[kind], r.now()
		switch way {
		case 0:
			res, err = r.sql(patient(ctx), long+"pages", n, "%s", q.sql)
		case 1:
			res.rows, _, err = r.cursor(ctx, long+"pages", n, q.sql, 450, pause)
		default:
			var text strings.Builder
			_, err = r.exchange(patient(ctx), long+"pages", n, func(ctx context.Context, s *slot) error {
				_, err := s.conn.CopyTo(ctx, &text, r.named("COPY ("+q.sql+") TO STDOUT (NULL '')"))
				return err
			})
			for line := range strings.Lines(text.String()) {
				res.rows = append(res.rows, strings.Split(strings.TrimSuffix(line, "\n"), "\t"))
			}
		}
		if err == nil {
			r.Count("pages judged")
			r.checkPages(fmt.Sprintf("node %d [%v, %v], way %d: %s", n.ID, sent, r.now(), way, q.sql), res.rows, q.order)
		}
		return err
	}
	whole := func(ctx context.Context, n *node) error { return look(ctx, n, 0, 0, 0) }
	return &work{
		schema: schema,
		clients: []client{
			{2, 60 * time.Millisecond, func(ctx context.Context, w *writer) {
				if a, b := 1+w.rng.IntN(giantRows), 1+w.rng.IntN(pageRows-movers); a != b {
					_, _ = r.sql(ctx, "trade", w.any(), "UPDATE @pages SET n = n + CASE id WHEN %d THEN 1 ELSE -1 END WHERE %s OR %s", a, r.fleet.row(a), r.fleet.row(b))
				}
			}},
			{1, 150 * time.Millisecond, func(ctx context.Context, w *writer) {
				plant, line, device := r.fleet.home(1 + w.rng.IntN(2)*(giantRows+w.rng.IntN(oddDevices)))
				if w.rng.IntN(3) == 0 {
					plant, line, device = r.fleet.key(w.rng.IntN(devices))
				}
				_, _ = r.sql(ctx, "place", w.any(), "UPDATE @pages SET plant = '%s', line = '%s', device = '%s', id = -id WHERE id IN (%d, -%[4]d)", plant, line, device, pageRows-w.rng.IntN(movers))
			}},
			{3, 700 * time.Millisecond, func(ctx context.Context, w *writer) {
				_ = look(ctx, w.any(), w.rng.IntN(len(pageQueries)), w.rng.IntN(3), time.Millisecond<<w.rng.IntN(11)) // Errors are counted.
			}},
			{1, 1500 * time.Millisecond, r.list}},
		audit: whole, restored: whole, needs: []string{"pages judged", "trade", "place", "listing judged"},
	}
}

func (h *history) checkPages(who string, rows [][]string, order int) {
	ids, orders, sum := map[float64]bool{}, map[string]string{}, 0.0
	for i, row := range rows {
		id := number(row[3])
		ids[max(id, -id)], sum = true, sum+number(row[4])
		if i > 0 && order != 0 {
			step := slices.Compare(row[:3], rows[i-1][:3])
			if step == 0 {
				step = int(id - number(rows[i-1][3]))
			}
			if step*order <= 0 {
				h.violate("rows", "%s: row %d is out of order: %.60v after %.60v", who, i, row[:4], rows[i-1][:4])
				return
			}
		}
		if len(row) > 6 && row[6] != "" {
			if old, ok := orders[row[0]]; ok && old != row[6] {
				h.violate("torn", "%s: row %d has its plant's work order at %s, and an earlier one at %s", who, i, row[6], old)
				return
			}
			orders[row[0]] = row[6]
		}
	}
	if len(rows) != pageRows || len(ids) != pageRows {
		h.violate("partial", "%s: %d rows, %d of them distinct, of %d", who, len(rows), len(ids), pageRows)
	} else if sum != 0 {
		h.violate("torn", "%s: the amounts add up to %v", who, sum)
	}
}

const listSQL = `SELECT plant, line, device, r.sensor, r.value, w.id, w.priority FROM readings r JOIN work_orders w USING (plant, line, device)
	WHERE plant = '%s' AND line = '%s' ORDER BY plant, line, device, r.sensor, r.ts`

// list streams a line's single readings, and makes the result one more read of the history.
func (r *run) list(ctx context.Context, w *writer) {
	n, lo := w.any(), perLine*w.rng.IntN(devices/perLine)
	if w.rng.IntN(2) == 0 {
		r.listLine(ctx, n, lo, 5000, time.Millisecond<<w.rng.IntN(10))
	} else {
		r.listLine(ctx, n, lo, 0, 0)
	}
}

// listLine fetches part rows at a time, or uses no cursor if that is 0.
func (r *run) listLine(ctx context.Context, n *node, lo, part int, pause time.Duration) {
	plant, line, _ := r.fleet.key(lo)
	rd := &read{kind: "listing", node: n.ID, lo: lo, hi: lo + perLine, due: never, sent: r.now()}
	var res result
	var err error
	if part == 0 {
		res, err = r.sql(patient(ctx), long+"listing", n, listSQL, plant, line)
		rd.replied = r.now()
	} else if res.rows, rd.cursor, err = r.cursor(ctx, long+"listing", n, fmt.Sprintf(listSQL, plant, line), part, pause); rd.cursor != nil {
		rd.kind, rd.replied, rd.cursor[0].sent, rd.why = "cursor", rd.cursor[0].replied, rd.sent, err
	}
	r.recordListing(r.fleet, rd, res.rows, err == nil)
}

// recordListing also judges the rows that a cursor gave before it failed.
func (h *history) recordListing(f fleet, rd *read, rows [][]string, ended bool) {
	given := *rd
	if ended {
		h.Count("listing judged")
	} else if _, ok := h.summarize(rd, rows); ok {
		rows = given.wholeDevices(rows)
	} else {
		return
	}
	if groups, ok := h.summarize(&given, rows); ok {
		h.fold(f, &given, groups, true)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if rd.cursor != nil {
		h.cursors = append(h.cursors, rd)
	}
	if given.hi > given.lo {
		h.reads = append(h.reads, &given)
	}
}

// summarize turns rows of listSQL, whose values must count up from 1, into rows of joinSQL.
func (h *history) summarize(rd *read, rows [][]string) (groups [][]string, ok bool) {
	counts := map[[6]string]float64{}
	for i, row := range rows {
		key := [6]string{row[0], row[1], row[2], row[3], row[5], row[6]}
		if counts[key]++; number(row[4]) != counts[key] {
			h.violate("prefix", "%v: row %d is %v, and its value should be %v", rd, i, row, counts[key])
			return nil, false
		}
	}
	for k, n := range counts {
		groups = append(groups, cells(k[0], k[1], k[2], k[3], n, n, triangle(n), k[4], k[5]))
	}
	return groups, true
}

const snapshotLife = 30 * time.Second

// newHold keeps snapshots for up to 50 s. Each table must go on giving the answer that it gave first.
func newHold(r *run) *work {
	last, _, _ := r.fleet.key(devices - 1)
	first, _, _ := r.fleet.key(0)
	hold := func(ctx context.Context, w *writer) {
		asks := []string{fmt.Sprintf(joinSQL, fmt.Sprintf("plant BETWEEN '%s' AND '%s'", first, last)) + " ORDER BY 1, 2, 3, 4, 8"}
		for name, sql := range map[string]string{
			"fixes": "SELECT device, sensor, count(*), sum(value), max(ts) FROM @fix GROUP BY plant, line, device, sensor UNION ALL SELECT device, sensor, count(*), sum(value::float8), max(ts) FROM text_@fix GROUP BY plant, line, device, sensor ORDER BY 1, 2",
			"pages": "SELECT device, count(*), sum(n * id) FROM @pages GROUP BY plant, line, device ORDER BY 1",
			"bank":  "SELECT device, balance, (SELECT count(*) FROM @receipts) FROM @accounts ORDER BY 1", "rekey": "SELECT id, device FROM @tools ORDER BY 1",
			"rejects": "SELECT reason, count(*) FROM rejected_@late GROUP BY 1 ORDER BY 1", "expiry": fmt.Sprintf(spanSQL, "expiring", "true") + " ORDER BY 1",
			"births": "SELECT count(*), sum(value) FROM @born", "history": fmt.Sprintf(spanSQL, "history", "true") + " ORDER BY 1"} {
			if r.works[name] != nil {
				asks = append(asks, sql)
			}
		}
		slices.Sort(asks)
		r.hold(ctx, w, time.Duration(5+w.rng.IntN(45))*time.Second, asks, func() {})
	}
	return &work{clients: []client{{3, 100 * time.Millisecond, hold}}, needs: []string{"held answers"}}
}

// hold repeats queries in one REPEATABLE READ transaction. It calls meanwhile once each has been answered.
func (r *run) hold(ctx context.Context, w *writer, length time.Duration, asks []string, meanwhile func()) {
	n, began := w.any(), r.now()
	_ = r.session(patient(ctx), long+"hold", n, func(q session) error { // Errors are counted.
		var once sync.Once
		answers := map[string][][]string{}
		_, err := q("BEGIN ISOLATION LEVEL REPEATABLE READ")
		if err == nil {
			_, err = q("SAVEPOINT s")
		}
		for i := 0; err == nil && r.now() < began+length && !r.stopped.Load(); i++ {
			sql := asks[i%len(asks)]
			res, failure := q("%s", sql)
			if old, ok := answers[sql]; failure == nil && ok {
				r.Count("held answers")
				r.checkHeld(fmt.Sprintf("node %d [%v, %v]: %s", n.ID, began, r.now(), sql), old, res.rows)
			}
			if failure == nil {
				if answers[sql] = res.rows; len(answers) == len(asks) {
					once.Do(meanwhile)
				}
			} else if code(failure) == "72000" {
				if r.now()-began < snapshotLife {
					r.violate("snapshot", "node %d: one from %v was gone at %v: %v", n.ID, began, r.now(), failure)
				}
				return failure
			} else if !slices.Contains(refusals, code(failure)) { // The transaction may have gone with its connection.
				return failure
			} else {
				_, err = q("ROLLBACK TO s")
			}
			runner.Sleep(ctx, time.Duration(w.rng.IntN(900))*time.Millisecond)
		}
		return err
	})
}

// newDoomed holds a snapshot of a table for up to 150 s, while all its readings or rows are removed and their disk is freed.
func newDoomed(r *run) *work {
	doom := func(ctx context.Context, w *writer) {
		name, rows := fmt.Sprint("doomed", r.now().Microseconds()), w.rng.IntN(4) == 0
		do := func(what, format string) bool {
			_, err := r.sql(patient(ctx), what, w.any(), "%s", strings.ReplaceAll(format, "#", "@"+name))
			return err == nil
		}
		ends := []string{"TRUNCATE #", "DROP TABLE #", "DELETE FROM #", "ALTER TABLE # SET (retention = '1 s'); SELECT shoal.free_expired('#')"}
		kind, count := "", 1500
		if rows {
			kind, count, ends = "WITH (append_only = false)", 100, ends[:3]
		}
		if do("doom", "CREATE TABLE # ("+keyColumns+", sensor text, ts timestamptz, value float8, PRIMARY KEY (plant, line, device, sensor, ts)) "+kind) &&
			do(long+"doom", fmt.Sprintf("INSERT INTO # SELECT k.*, 'v', now() - g * interval '1 minute', g FROM (%s) k, generate_series(1, %d) g", r.fleet.spread(""), count)) {
			end := ends[w.rng.IntN(len(ends))]
			r.hold(ctx, w, time.Duration(20+w.rng.IntN(130))*time.Second, []string{
				fmt.Sprintf(spanSQL, name, "true") + " ORDER BY 1 /* " + end + " */",
				"SELECT device, count(*), sum(value) FROM @" + name + " WHERE value < 8 GROUP BY plant, line, device ORDER BY 1 /* " + end + " */"}, func() {
				r.backingUp.RLock()
				defer r.backingUp.RUnlock()
				for sql := range strings.SplitSeq(end, "; ") {
					if !do(long+"doom", sql) {
						return
					}
				}
				r.Count("doomed while held")
			})
		}
		r.backingUp.RLock()
		defer r.backingUp.RUnlock()
		do("doom", "DROP TABLE IF EXISTS #")
	}
	return &work{clients: []client{{8, time.Second, doom}}, needs: []string{"held answers", "doomed while held"}}
}

func (h *history) checkHeld(who string, first, now [][]string) {
	for i := range max(len(first), len(now)) {
		if i >= min(len(first), len(now)) || !slices.Equal(first[i], now[i]) {
			h.violate("snapshot", "%s: had %d rows and has %d; from row %d: %.200s became %.200s", who, len(first), len(now), i, fmt.Sprint(first[i:]), fmt.Sprint(now[i:]))
			return
		}
	}
}
