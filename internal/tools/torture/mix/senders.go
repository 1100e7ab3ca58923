package mix

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// Backlogs and large requests, messages of several statements, now(), and serial values.

// A feed is one device's two sensors, whose values count up from 0 in batches.
type feed struct {
	mu    sync.Mutex
	ends  []int64 // of the batches that were sent
	acked atomic.Int64
}

// newBacklog has gateways send old readings, large live requests and a few huge ones to devices with odd names.
func newBacklog(r *run) *work {
	var feeds [oddDevices]feed
	write := func(ctx context.Context, w *writer) {
		f, from := &feeds[w.home], feeds[w.home].acked.Load()
		size, start, step := 9+w.rng.Int64N(1<<w.rng.IntN(9)), r.began.Add(time.Duration(from)*time.Second-30*24*time.Hour), time.Second
		if w.home < 3 {
			size, start, step = 1001+w.rng.Int64N(3000), time.Now(), time.Microsecond
			if w.home == 0 {
				size = 50000 - w.rng.Int64N(2)*w.rng.Int64N(45000)
				runner.Sleep(ctx, 4*time.Second)
				start = time.Now()
			}
			runner.Sleep(ctx, time.Second)
		}
		var readings []reading
		plant, line, device := r.fleet.odd(w.home)
		for i := range 2 * size {
			readings = append(readings, reading{plant, line, device, []string{"v", "w"}[i%2], start.Add(time.Duration(i/2) * step), fmt.Sprint(from + i/2)})
		}
		f.mu.Lock()
		f.ends = append(f.ends, from+size)
		f.mu.Unlock()
		for way := w.rng.IntN(byBackfill); ctx.Err() == nil; runner.Sleep(ctx, 50*time.Millisecond) {
			if size > 5000 && way == byInsert {
				way = byCopy
			}
			n := r.Nodes[w.rng.IntN(2)] // Two nodes take most, so that their queues fill.
			if w.rng.IntN(4) == 0 {
				n = w.any()
			}
			known, rejected, err := r.store(patient(ctx), sizeOf("feed", way, readings), n, way, "feeds", false, readings)
			if rejected {
				r.violate("rejected", "node %d at %v rejected readings %d to %d of feed %d: %v", n.ID, r.now(), from, from+size, w.home, err)
			}
			if known == record.Done {
				f.acked.Store(from + size)
				return
			} else if r.stopped.Load() && r.now() > r.stoppedAt()+patience {
				r.violate("audit", "feed %d was never acknowledged: %v", w.home, err)
				return
			}
		}
	}
	look := func(ctx context.Context, n *node) error {
		var least [oddDevices]int64
		for i := range feeds {
			least[i] = feeds[i].acked.Load()
		}
		sent := r.now()
		res, err := r.sql(ctx, "feeds read", n, "SELECT device, count(*), min(value), max(value), sum(value) FROM @feeds GROUP BY plant, line, device, sensor")
		for i := 0; err == nil && i < oddDevices; i++ {
			_, _, device := r.fleet.odd(i)
			rows := slices.DeleteFunc(slices.Clone(res.rows), func(row []string) bool { return row[0] != device })
			feeds[i].check(&r.history, fmt.Sprintf("node %d [%v, %v], feed %d", n.ID, sent, r.now(), i), rows, least[i])
		}
		return err
	}
	return &work{
		schema: []string{"CREATE TABLE IF NOT EXISTS @feeds (LIKE readings INCLUDING ALL)"},
		clients: []client{{oddDevices, 900 * time.Millisecond, write},
			{2, 100 * time.Millisecond, func(ctx context.Context, w *writer) { _ = look(ctx, w.any()) }}},
		audit: look, needs: []string{backlog + "feed", long + "feed", "feeds read"},
	}
}

// check wants both sensors to end where a batch does, and not before least.
func (f *feed) check(h *history, who string, rows [][]string, least int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(rows) == 0 && least == 0 {
		return
	} else if len(rows) != 2 || !slices.Equal(rows[0], rows[1]) {
		h.violate("torn", "%s: its sensors are %.40v", who, rows)
	} else if first, last, whole := span(rows[0]); !whole || first != 0 {
		h.violate("prefix", "%s: %v", who, rows[0][1:])
	} else if last+1 < least {
		h.violate("stale", "%s: %d readings of %d", who, last+1, least)
	} else if !slices.Contains(f.ends, last+1) {
		h.violate("torn", "%s: %d readings are no whole number of requests", who, last+1)
	}
}

// scriptsSQL gives the messages from an id on that are there in part, or whose reading is there without their rows.
const scriptsSQL = `SELECT id, sum(part) FROM (SELECT id, part FROM @parts UNION ALL SELECT id, 4 FROM @notes
	UNION ALL SELECT value::bigint, 8 FROM @traces) p WHERE id >= %d GROUP BY id`

// newScripts sends several statements in one message, or before one Sync. They are one transaction and one request.
func newScripts(r *run) *work {
	var book ledger
	var traced sync.Map
	send := func(ctx context.Context, w *writer) {
		id, a, b := book.next.Add(1), w.rng.IntN(devices), w.rng.IntN(devices)
		if focus := r.focus.Load(); focus != nil && w.rng.IntN(2) == 0 {
			b = *focus
		}
		statements := []string{
			fmt.Sprintf("INSERT INTO @parts VALUES (%s, %d, 1)", r.fleet.at(a), id),
			fmt.Sprintf("INSERT INTO @parts VALUES (%s, %d, 2)", r.fleet.at(b), id),
			fmt.Sprintf("SELECT sum(part) FROM @parts WHERE id = %d AND (%s OR %s)", id, r.fleet.where(a), r.fleet.where(b)),
			fmt.Sprintf("INSERT INTO @notes VALUES (%d)", id)}
		trace, fails := w.rng.IntN(2) == 0, w.rng.IntN(10) == 0
		if trace {
			statements = append(statements, fmt.Sprintf("INSERT INTO @traces VALUES (%s, 's%d', now(), %[2]d)", r.fleet.at(w.rng.IntN(devices)), id))
		}
		if fails {
			statements = append(statements, "SELECT 1 / (count(*) - count(*)) FROM @notes WHERE id = 1")
		}
		res, replies, err := r.message(patient(ctx), script+"message", w.any(), w.rng.IntN(2) == 0, statements...)
		if len(replies) > 2 && len(replies[2].Rows) == 1 && string(replies[2].Rows[0][0]) != "3" {
			r.violate("script", "message %d at %v did not see its own rows: %v", id, r.now(), texts(replies[2]))
		}
		known := outcomeOf(res, err)
		if fails {
			known = record.Refused
		}
		book.outcomes.Store(id, known)
		if trace && known == record.Done {
			traced.Store(id, true)
		}
	}
	look := func(ctx context.Context, n *node, from int64) (stored map[int64]bool, err error) {
		res, err := r.sql(ctx, "scripts read", n, scriptsSQL, from)
		for _, row := range res.rows {
			if _, want := traced.Load(int64(number(row[0]))); row[1] != "15" && (row[1] != "7" || want && from == 0) {
				r.violate("script", "node %d at %v shows the parts %s of message %s", n.ID, r.now(), row[1], row[0])
				break
			}
		}
		return firstColumn(res.rows), err
	}
	return &work{
		schema: []string{
			"CREATE TABLE IF NOT EXISTS @parts (" + keyColumns + ", id bigint, part bigint, PRIMARY KEY (plant, line, device, id, part))",
			"CREATE TABLE IF NOT EXISTS @notes (id bigint PRIMARY KEY)", "CREATE TABLE IF NOT EXISTS @traces (LIKE readings INCLUDING ALL)"},
		clients: []client{{5, 200 * time.Millisecond, send},
			{1, 150 * time.Millisecond, func(ctx context.Context, w *writer) { _, _ = look(ctx, w.any(), max(1, book.next.Load()-50)) }}},
		audit: func(ctx context.Context, n *node) error {
			stored, err := look(ctx, n, 0)
			if err == nil {
				book.check(&r.history, "message", stored)
			}
			return err
		},
		needs: []string{script + "message", "scripts read"},
	}
}

// newClock writes a reading with the client's time, with now() or with none. Another node must then count it as past.
func newClock(r *run) *work {
	var next atomic.Int64
	step := func(ctx context.Context, w *writer) {
		id, d, way := next.Add(1), w.rng.IntN(devices), w.rng.IntN(3)
		sensor := fmt.Sprint("s", id)
		ctx, cancel := context.WithTimeout(ctx, 2*sqlTimeout)
		defer cancel()
		var err error
		writer := w.any()
		if way == 0 {
			_, err = r.sql(ctx, "clock write", writer, "INSERT INTO @times VALUES (%s, '%s', now(), 1)", r.fleet.at(d), sensor)
		} else {
			var body strings.Builder
			r.fleet.line(&body, "times", d, sensor+"=1", time.Now())
			text := body.String()
			if way == 2 {
				text = text[:strings.LastIndexByte(text, ' ')]
			}
			var status int
			if status, _, err = r.send(ctx, "clock write", writer, text); status == http.StatusBadRequest {
				r.violate("rejected", "node %d at %v refused the present: %v", writer.ID, r.now(), err)
			}
		}
		if err != nil {
			return
		}
		n, begins := w.any(), w.rng.IntN(3) == 0
		_ = r.session(ctx, "clock read", n, func(q session) (err error) { // Errors are counted.
			sent := time.Now()
			if begins {
				_, err = q("BEGIN")
			}
			if err != nil {
				return err
			}
			res, err := q("SELECT count(*), extract(epoch FROM now()) FROM @times WHERE %s AND sensor = '%s' AND ts <= now()", r.fleet.where(d), sensor)
			if err == nil {
				who := fmt.Sprintf("node %d at %v, after a reading through node %d with %s", n.ID, r.now(), writer.ID, []string{"now()", "the client's time", "no time"}[way])
				r.checkNow(who, begins, res.rows[0], sent, time.Now())
			}
			return err
		})
	}
	return &work{schema: []string{"CREATE TABLE IF NOT EXISTS @times (LIKE readings INCLUDING ALL)"},
		clients: []client{{3, 100 * time.Millisecond, step}}, needs: []string{"clock read"}}
}

// checkNow judges a row (count, now). All the nodes' clocks but one are the client's own.
func (h *history) checkNow(who string, begins bool, row []string, sent, replied time.Time) {
	now, kind := time.UnixMicro(int64(number(row[1])*1e6)), map[bool]string{false: "now", true: "now-begin"}[begins]
	if row[0] != "1" {
		h.violate(kind, "%s: ts <= now() gave %s readings, and now() was %v after the query was sent", who, row[0], now.Sub(sent))
	} else if sent.Sub(now) > map[bool]time.Duration{false: time.Millisecond, true: 100 * time.Millisecond}[begins] || now.Sub(replied) > 100*time.Millisecond {
		h.violate(kind, "%s: now() was %v after the query was sent, which took %v", who, now.Sub(sent), replied.Sub(sent))
	}
}

// newSerials takes serial values, with clients that would notice a request that is never answered.
func newSerials(r *run) *work {
	var floor atomic.Int64
	var taken sync.Map
	return &work{
		schema: []string{"CREATE TABLE IF NOT EXISTS @serials (" + keyColumns + ", id bigserial, PRIMARY KEY (plant, line, device, id))"},
		clients: []client{{4, 150 * time.Millisecond, func(ctx context.Context, w *writer) {
			least := floor.Load()
			res, err := r.sql(patient(ctx), "serial", w.any(), "INSERT INTO @serials (plant, line, device) VALUES (%s) RETURNING id", r.fleet.at(w.rng.IntN(devices)))
			if err != nil {
				return
			}
			id := int64(number(res.rows[0][0]))
			if _, twice := taken.LoadOrStore(id, true); twice || id <= least {
				r.violate("serial", "%d at %v (before: %v), after %d", id, r.now(), twice, least)
			}
			raise(&floor, id)
		}}},
		needs: []string{"serial"},
	}
}

const (
	sparseEvery   = 4 // one device in so many
	sparseSensors = 40
	sparseTail    = 6000
)

// newSparse gives each of many sensors one reading a request, an hour after the last, so that some block ends in every
// command. A long run of one more device's readings follows them. Every node must count all of them, whoever answers.
func newSparse(r *run) *work {
	var acked, sent atomic.Int64 // rounds
	var keys []string
	for d := 0; d < devices; d += sparseEvery {
		keys = append(keys, fmt.Sprintf("(%s, %d)", r.fleet.at(d), d))
	}
	slow := fmt.Sprintf("(VALUES %s) k (plant, line, device, d), generate_series(1, %d) s", strings.Join(keys, ", "), sparseSensors)
	const epoch = "timestamptz '2001-01-01'"
	tables := []string{"@sparse", "text_@sparse"}
	write := func(ctx context.Context, w *writer) {
		k := acked.Load()
		sent.Store(k + 1)
		var statements []string
		for i, table := range tables {
			plant, line, device := r.fleet.key(int(k*29) % devices)
			statements = append(statements, fmt.Sprintf(`INSERT INTO %s SELECT plant, line, device, 's' || s, %s + %d * interval '1 hour', %s FROM %s UNION ALL
				SELECT '%s', '%s', '%s~', 'tail', %[2]s + (%[9]d + i) * interval '1 ms', %[4]s FROM generate_series(1, %[10]d) i`,
				table, epoch, k, fmt.Sprintf([]string{"%d", "'%d'"}[i], k%7), slow, plant, line, device, k*sparseTail, sparseTail))
		}
		if _, _, err := r.message(patient(ctx), long+"sparse", w.any(), false, statements...); err == nil {
			acked.Store(k + 1)
		}
	}
	look := func(ctx context.Context, n *node, table, scope string) error {
		least, asked := acked.Load(), r.now()
		res, err := r.sql(patient(ctx), long+"sparse read", n, `SELECT device, count(*), min(n), max(n) FROM (SELECT plant, line, device, count(*) AS n FROM %s
			WHERE sensor <> 'tail' AND ts >= %s AND %s GROUP BY plant, line, device, sensor) c GROUP BY device`, table, epoch, scope)
		if err == nil && least > 0 {
			r.checkSparse(fmt.Sprintf("node %d [%v, %v], %s", n.ID, asked, r.now(), table), res.rows, least, sent.Load())
		}
		return err
	}
	// The tails' devices have no work orders, so their names must never meet this cast.
	choose := func(ctx context.Context, w *writer) {
		res, err := r.sql(ctx, "sparse choice", w.any(), "SELECT count(*) FROM work_orders WHERE plant BETWEEN '%[1]sp0' AND '%[1]sp9' AND id = 1 AND mod(substr(device, 2)::int, %d) = 0", r.fleet, sparseEvery)
		if err == nil && (len(res.rows) != 1 || number(res.rows[0][0]) != devices/sparseEvery) {
			r.violate("sparse", "at %v, one device in %d was %v", r.now(), sparseEvery, res.rows)
		}
	}
	head := fmt.Sprintf("SELECT plant, line, device, 's' || s, %s - i * interval '1 hour', %%s FROM generate_series(1, 127) i, %s WHERE i <= mod(7 * d + 3 * s, 128)", epoch, slow)
	return &work{
		schema: []string{"CREATE TABLE IF NOT EXISTS @sparse (LIKE readings INCLUDING ALL)", // Each sensor has a head start of its own.
			"INSERT INTO @sparse " + fmt.Sprintf(head, "0"), "INSERT INTO text_@sparse " + fmt.Sprintf(head, "'0'")},
		clients: []client{{1, 50 * time.Millisecond, write}, {1, 10 * time.Second, choose}, {2, 300 * time.Millisecond, func(ctx context.Context, w *writer) {
			_ = look(ctx, w.any(), tables[w.rng.IntN(2)], r.fleet.where(sparseEvery*w.rng.IntN(devices/sparseEvery))) // Errors are counted.
		}}},
		audit: func(ctx context.Context, n *node) (err error) {
			for i := 0; i < 2*devices && err == nil; i += sparseEvery { // A small read stays with the node's own replica.
				err = look(ctx, n, tables[i/devices], r.fleet.where(i%devices))
			}
			return err
		},
		needs: []string{long + "sparse", long + "sparse read"},
	}
}

// checkSparse judges a row (device, sensors, fewest readings, most readings).
func (h *history) checkSparse(who string, rows [][]string, least, most int64) {
	if !every(rows, 1, func(row []string) bool {
		n := int64(number(row[2]))
		return number(row[1]) == sparseSensors && row[2] == row[3] && least <= n && n <= most
	}) {
		h.violate("sparse", "%s: each of %d sensors should have the same %d to %d readings: %v", who, sparseSensors, least, most, rows)
	}
}

// newTickets writes a row, a reading or a rejected reading under a new key, and deletes it at once. Whatever
// copy of the write is still on its way, it must never come back.
func newTickets(r *run) *work {
	var book ledger // of tickets that were surely written and surely deleted
	tables := []string{"@tickets", "@stubs", "text_@stubs", "rejected_@stubs"}
	step := func(ctx context.Context, w *writer) {
		id, d, kind := book.next.Add(1), w.rng.IntN(devices), w.rng.IntN(len(tables))
		plant, line, device := r.fleet.key(d)
		device += []string{"", fmt.Sprint(".t", id)}[w.rng.IntN(2)] // The store forgets a device that has nothing.
		var known record.Outcome
		at := time.Now()
		if kind == 0 {
			other := fmt.Sprintf(", (%s, 's%d', %[2]d)", r.fleet.at((d+perPlant)%devices), id)
			known = outcomeOf(r.sql(ctx, "ticket", w.any(), "INSERT INTO @tickets VALUES ('%s', '%s', '%s', 's%d', %[4]d)%s", plant, line, device, id, other[:w.rng.IntN(2)*len(other)]))
		} else {
			if kind == 3 {
				at = at.Add(time.Hour)
			}
			known, _, _ = r.store(ctx, "ticket", w.any(), byPost, "stubs", kind == 2, []reading{{plant, line, device, fmt.Sprint("s", id), at, fmt.Sprint(id)}})
		}
		r.backingUp.RLock()
		defer r.backingUp.RUnlock()
		res, err := r.sql(ctx, "ticket deletion", w.any(), "DELETE FROM %s WHERE line = '%s' AND sensor = 's%d'", tables[kind], line, id)
		if known == record.Done && err == nil {
			book.outcomes.Store(id, record.Refused)
			if res.affected == 0 {
				r.violate("stale", "ticket %d was in %s at %v, and a DELETE did not find it", id, tables[kind], r.now())
			}
		}
	}
	look := func(ctx context.Context, n *node) error {
		gone := map[int64]bool{}
		book.outcomes.Range(func(id, _ any) bool { gone[id.(int64)] = true; return true })
		res, err := r.sql(ctx, "tickets read", n, "SELECT substr(sensor, 2), 0 FROM %s UNION ALL SELECT substr(sensor, 2), 1 FROM %s UNION ALL SELECT substr(sensor, 2), 2 FROM %s UNION ALL SELECT substr(sensor, 2), 3 FROM %s",
			tables[0], tables[1], tables[2], tables[3])
		for _, row := range res.rows {
			if id := int64(number(row[0])); gone[id] {
				book.outcomes.Delete(id)
				r.violate("ghost", "node %d at %v: ticket %d was deleted from %s, and is back", n.ID, r.now(), id, tables[int(number(row[1]))])
			}
		}
		return err
	}
	return &work{
		schema: []string{"CREATE TABLE IF NOT EXISTS @stubs (LIKE readings INCLUDING ALL)",
			"CREATE TABLE IF NOT EXISTS @tickets (" + keyColumns + ", sensor text, id bigint, PRIMARY KEY (plant, line, device, sensor))"},
		clients: []client{{12, 150 * time.Millisecond, step}, {1, time.Second, func(ctx context.Context, w *writer) { _ = look(ctx, w.any()) }}},
		audit:   look, needs: []string{"ticket deletion", "tickets read"},
	}
}
