package loads

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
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
func newBacklog(r *traffic.Run) *traffic.Work {
	var feeds [fleet.OddDevices]feed
	write := func(ctx context.Context, w *traffic.Writer) {
		f, from := &feeds[w.Home], feeds[w.Home].acked.Load()
		size, start, step := 9+w.Rand.Int64N(1<<w.Rand.IntN(9)), r.Began.Add(time.Duration(from)*time.Second-30*24*time.Hour), time.Second
		if w.Home < 3 {
			size, start, step = 1001+w.Rand.Int64N(3000), time.Now(), time.Microsecond
			if w.Home == 0 {
				size = 50000 - w.Rand.Int64N(2)*w.Rand.Int64N(45000)
				runner.Sleep(ctx, 4*time.Second)
				start = time.Now()
			}
			runner.Sleep(ctx, time.Second)
		}
		var readings []traffic.Reading
		plant, line, device := r.Fleet.Odd(w.Home)
		for i := range 2 * size {
			readings = append(readings, traffic.Reading{Plant: plant, Line: line, Device: device, Sensor: []string{"v", "w"}[i%2], At: start.Add(time.Duration(i/2) * step), Value: fmt.Sprint(from + i/2)})
		}
		f.mu.Lock()
		f.ends = append(f.ends, from+size)
		f.mu.Unlock()
		for way := w.Rand.IntN(traffic.ByBackfill); ctx.Err() == nil; runner.Sleep(ctx, 50*time.Millisecond) {
			if size > 5000 && way == traffic.ByInsert {
				way = traffic.ByCopy
			}
			n := r.Nodes[w.Rand.IntN(2)] // Two nodes take most, so that their queues fill.
			if w.Rand.IntN(4) == 0 {
				n = w.AnyNode()
			}
			known, rejected, err := r.Store(traffic.Patient(ctx), traffic.SizeOf("feed", way, readings), n, way, "feeds", false, readings)
			if rejected {
				r.Violate("rejected", "node %d at %v rejected readings %d to %d of feed %d: %v", n.ID, r.Now(), from, from+size, w.Home, err)
			}
			if known == record.Done {
				f.acked.Store(from + size)
				return
			} else if r.Stopped.Load() && r.Now() > r.StoppedAt()+traffic.Patience {
				r.Violate("audit", "feed %d was never acknowledged: %v", w.Home, err)
				return
			}
		}
	}
	look := func(ctx context.Context, n *traffic.Node) error {
		var least [fleet.OddDevices]int64
		for i := range feeds {
			least[i] = feeds[i].acked.Load()
		}
		sent := r.Now()
		res, err := r.SQL(ctx, "feeds read", n, "SELECT device, count(*), min(value), max(value), sum(value) FROM @feeds GROUP BY plant, line, device, sensor")
		for i := 0; err == nil && i < fleet.OddDevices; i++ {
			_, _, device := r.Fleet.Odd(i)
			rows := slices.DeleteFunc(slices.Clone(res.Rows), func(row []string) bool { return row[0] != device })
			feeds[i].check(&r.History, fmt.Sprintf("node %d [%v, %v], feed %d", n.ID, sent, r.Now(), i), rows, least[i])
		}
		return err
	}
	return &traffic.Work{
		Schema: []string{"CREATE TABLE IF NOT EXISTS @feeds (LIKE readings INCLUDING ALL)"},
		Clients: []traffic.Client{{Copies: fleet.OddDevices, Pause: 900 * time.Millisecond, Step: write},
			{Copies: 2, Pause: 100 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { _ = look(ctx, w.AnyNode()) }}},
		Audit: look, Needs: []string{history.Backlog + "feed", history.Long + "feed", "feeds read"},
	}
}

// check wants both sensors to end where a batch does, and not before least.
func (f *feed) check(h *history.History, who string, rows [][]string, least int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(rows) == 0 && least == 0 {
		return
	} else if len(rows) != 2 || !slices.Equal(rows[0], rows[1]) {
		h.Violate("torn", "%s: its sensors are %.40v", who, rows)
	} else if first, last, whole := span(rows[0]); !whole || first != 0 {
		h.Violate("prefix", "%s: %v", who, rows[0][1:])
	} else if last+1 < least {
		h.Violate("stale", "%s: %d readings of %d", who, last+1, least)
	} else if !slices.Contains(f.ends, last+1) {
		h.Violate("torn", "%s: %d readings are no whole number of requests", who, last+1)
	}
}

// scriptsSQL gives the messages from an id on that are there in part, or whose reading is there without their rows.
const scriptsSQL = `SELECT id, sum(part) FROM (SELECT id, part FROM @parts UNION ALL SELECT id, 4 FROM @notes
	UNION ALL SELECT value::bigint, 8 FROM @traces) p WHERE id >= %d GROUP BY id`

// newScripts sends several statements in one message, or before one Sync. They are one transaction and one request.
func newScripts(r *traffic.Run) *traffic.Work {
	var book ledger
	var traced sync.Map
	send := func(ctx context.Context, w *traffic.Writer) {
		id, a, b := book.next.Add(1), w.Rand.IntN(fleet.Devices), w.Rand.IntN(fleet.Devices)
		if focus := r.Focus.Load(); focus != nil && w.Rand.IntN(2) == 0 {
			b = *focus
		}
		statements := []string{
			fmt.Sprintf("INSERT INTO @parts VALUES (%s, %d, 1)", r.Fleet.At(a), id),
			fmt.Sprintf("INSERT INTO @parts VALUES (%s, %d, 2)", r.Fleet.At(b), id),
			fmt.Sprintf("SELECT sum(part) FROM @parts WHERE id = %d AND (%s OR %s)", id, r.Fleet.Where(a), r.Fleet.Where(b)),
			fmt.Sprintf("INSERT INTO @notes VALUES (%d)", id)}
		trace, fails := w.Rand.IntN(2) == 0, w.Rand.IntN(10) == 0
		if trace {
			statements = append(statements, fmt.Sprintf("INSERT INTO @traces VALUES (%s, 's%d', now(), %[2]d)", r.Fleet.At(w.Rand.IntN(fleet.Devices)), id))
		}
		if fails {
			statements = append(statements, "SELECT 1 / (count(*) - count(*)) FROM @notes WHERE id = 1")
		}
		res, replies, err := r.Message(traffic.Patient(ctx), history.Script+"message", w.AnyNode(), w.Rand.IntN(2) == 0, statements...)
		if len(replies) > 2 && len(replies[2].Rows) == 1 && string(replies[2].Rows[0][0]) != "3" {
			r.Violate("script", "message %d at %v did not see its own rows: %v", id, r.Now(), traffic.Texts(replies[2]))
		}
		known := traffic.OutcomeOf(res, err)
		if fails {
			known = record.Refused
		}
		book.outcomes.Store(id, known)
		if trace && known == record.Done {
			traced.Store(id, true)
		}
	}
	look := func(ctx context.Context, n *traffic.Node, from int64) (stored map[int64]bool, err error) {
		res, err := r.SQL(ctx, "scripts read", n, scriptsSQL, from)
		for _, row := range res.Rows {
			if _, want := traced.Load(int64(fleet.Number(row[0]))); row[1] != "15" && (row[1] != "7" || want && from == 0) {
				r.Violate("script", "node %d at %v shows the parts %s of message %s", n.ID, r.Now(), row[1], row[0])
				break
			}
		}
		return firstColumn(res.Rows), err
	}
	return &traffic.Work{
		Schema: []string{
			"CREATE TABLE IF NOT EXISTS @parts (" + fleet.KeyColumns + ", id bigint, part bigint, PRIMARY KEY (plant, line, device, id, part))",
			"CREATE TABLE IF NOT EXISTS @notes (id bigint PRIMARY KEY)", "CREATE TABLE IF NOT EXISTS @traces (LIKE readings INCLUDING ALL)"},
		Clients: []traffic.Client{{Copies: 5, Pause: 200 * time.Millisecond, Step: send},
			{Copies: 1, Pause: 150 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
				_, _ = look(ctx, w.AnyNode(), max(1, book.next.Load()-50))
			}}},
		Audit: func(ctx context.Context, n *traffic.Node) error {
			stored, err := look(ctx, n, 0)
			if err == nil {
				book.check(&r.History, "message", stored)
			}
			return err
		},
		Needs: []string{history.Script + "message", "scripts read"},
	}
}

// newClock writes a reading with the client's time, with now() or with none. Another node must then count it as past.
func newClock(r *traffic.Run) *traffic.Work {
	var next atomic.Int64
	step := func(ctx context.Context, w *traffic.Writer) {
		id, d, way := next.Add(1), w.Rand.IntN(fleet.Devices), w.Rand.IntN(3)
		sensor := fmt.Sprint("s", id)
		ctx, cancel := context.WithTimeout(ctx, 2*traffic.SQLTimeout)
		defer cancel()
		var err error
		writer := w.AnyNode()
		if way == 0 {
			_, err = r.SQL(ctx, "clock write", writer, "INSERT INTO @times VALUES (%s, '%s', now(), 1)", r.Fleet.At(d), sensor)
		} else {
			var body strings.Builder
			writeLine(r.Fleet, &body, "times", d, sensor+"=1", time.Now())
			text := body.String()
			if way == 2 {
				text = text[:strings.LastIndexByte(text, ' ')]
			}
			var status int
			if status, _, err = r.Send(ctx, "clock write", writer, text); status == http.StatusBadRequest {
				r.Violate("rejected", "node %d at %v refused the present: %v", writer.ID, r.Now(), err)
			}
		}
		if err != nil {
			return
		}
		n, begins := w.AnyNode(), w.Rand.IntN(3) == 0
		_ = r.Session(ctx, "clock read", n, func(q traffic.Session) (err error) { // Errors are counted.
			sent := time.Now()
			if begins {
				_, err = q("BEGIN")
			}
			if err != nil {
				return err
			}
			res, err := q("SELECT count(*), extract(epoch FROM now()) FROM @times WHERE %s AND sensor = '%s' AND ts <= now()", r.Fleet.Where(d), sensor)
			if err == nil {
				who := fmt.Sprintf("node %d at %v, after a reading through node %d with %s", n.ID, r.Now(), writer.ID, []string{"now()", "the client's time", "no time"}[way])
				checkNow(&r.History, who, begins, res.Rows[0], sent, time.Now())
			}
			return err
		})
	}
	return &traffic.Work{Schema: []string{"CREATE TABLE IF NOT EXISTS @times (LIKE readings INCLUDING ALL)"},
		Clients: []traffic.Client{{Copies: 3, Pause: 100 * time.Millisecond, Step: step}}, Needs: []string{"clock read"}}
}

// checkNow judges a row (count, now). All the nodes' clocks but one are the client's own.
func checkNow(h *history.History, who string, begins bool, row []string, sent, replied time.Time) {
	now, kind := time.UnixMicro(int64(fleet.Number(row[1])*1e6)), map[bool]string{false: "now", true: "now-begin"}[begins]
	if row[0] != "1" {
		h.Violate(kind, "%s: ts <= now() gave %s readings, and now() was %v after the query was sent", who, row[0], now.Sub(sent))
	} else if sent.Sub(now) > map[bool]time.Duration{false: time.Millisecond, true: 100 * time.Millisecond}[begins] || now.Sub(replied) > 100*time.Millisecond {
		h.Violate(kind, "%s: now() was %v after the query was sent, which took %v", who, now.Sub(sent), replied.Sub(sent))
	}
}

// newSerials takes serial values, with clients that would notice a request that is never answered.
func newSerials(r *traffic.Run) *traffic.Work {
	var floor atomic.Int64
	var taken sync.Map
	return &traffic.Work{
		Schema: []string{"CREATE TABLE IF NOT EXISTS @serials (" + fleet.KeyColumns + ", id bigserial, PRIMARY KEY (plant, line, device, id))"},
		Clients: []traffic.Client{{Copies: 4, Pause: 150 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
			least := floor.Load()
			res, err := r.SQL(traffic.Patient(ctx), "serial", w.AnyNode(), "INSERT INTO @serials (plant, line, device) VALUES (%s) RETURNING id", r.Fleet.At(w.Rand.IntN(fleet.Devices)))
			if err != nil {
				return
			}
			id := int64(fleet.Number(res.Rows[0][0]))
			if _, twice := taken.LoadOrStore(id, true); twice || id <= least {
				r.Violate("serial", "%d at %v (before: %v), after %d", id, r.Now(), twice, least)
			}
			traffic.Raise(&floor, id)
		}}},
		Needs: []string{"serial"},
	}
}

const (
	sparseEvery   = 4 // one device in so many
	sparseSensors = 40
	sparseTail    = 6000
)

// newSparse gives each of many sensors one reading a request, an hour after the last, so that some block ends in every
// command. A long run of one more device's readings follows them. Every node must count all of them, whoever answers.
func newSparse(r *traffic.Run) *traffic.Work {
	var acked, sent atomic.Int64 // rounds
	var keys []string
	for d := 0; d < fleet.Devices; d += sparseEvery {
		keys = append(keys, fmt.Sprintf("(%s, %d)", r.Fleet.At(d), d))
	}
	slow := fmt.Sprintf("(VALUES %s) k (plant, line, device, d), generate_series(1, %d) s", strings.Join(keys, ", "), sparseSensors)
	const epoch = "timestamptz '2001-01-01'"
	tables := []string{"@sparse", "text_@sparse"}
	write := func(ctx context.Context, w *traffic.Writer) {
		k := acked.Load()
		sent.Store(k + 1)
		var statements []string
		for i, table := range tables {
			plant, line, device := r.Fleet.Key(int(k*29) % fleet.Devices)
			statements = append(statements, fmt.Sprintf(`INSERT INTO %s SELECT plant, line, device, 's' || s, %s + %d * interval '1 hour', %s FROM %s UNION ALL
				SELECT '%s', '%s', '%s~', 'tail', %[2]s + (%[9]d + i) * interval '1 ms', %[4]s FROM generate_series(1, %[10]d) i`,
				table, epoch, k, fmt.Sprintf([]string{"%d", "'%d'"}[i], k%7), slow, plant, line, device, k*sparseTail, sparseTail))
		}
		if _, _, err := r.Message(traffic.Patient(ctx), history.Long+"sparse", w.AnyNode(), false, statements...); err == nil {
			acked.Store(k + 1)
		}
	}
	look := func(ctx context.Context, n *traffic.Node, table, scope string) error {
		least, asked := acked.Load(), r.Now()
		res, err := r.SQL(traffic.Patient(ctx), history.Long+"sparse read", n, `SELECT device, count(*), min(n), max(n) FROM (SELECT plant, line, device, count(*) AS n FROM %s
			WHERE sensor <> 'tail' AND ts >= %s AND %s GROUP BY plant, line, device, sensor) c GROUP BY device`, table, epoch, scope)
		if err == nil && least > 0 {
			checkSparse(&r.History, fmt.Sprintf("node %d [%v, %v], %s", n.ID, asked, r.Now(), table), res.Rows, least, sent.Load())
		}
		return err
	}
	// The tails' devices have no work orders, so their names must never meet this cast.
	choose := func(ctx context.Context, w *traffic.Writer) {
		res, err := r.SQL(ctx, "sparse choice", w.AnyNode(), "SELECT count(*) FROM work_orders WHERE plant BETWEEN '%[1]sp0' AND '%[1]sp9' AND id = 1 AND mod(substr(device, 2)::int, %d) = 0", r.Fleet, sparseEvery)
		if err == nil && (len(res.Rows) != 1 || fleet.Number(res.Rows[0][0]) != fleet.Devices/sparseEvery) {
			r.Violate("sparse", "at %v, one device in %d was %v", r.Now(), sparseEvery, res.Rows)
		}
	}
	head := fmt.Sprintf("SELECT plant, line, device, 's' || s, %s - i * interval '1 hour', %%s FROM generate_series(1, 127) i, %s WHERE i <= mod(7 * d + 3 * s, 128)", epoch, slow)
	return &traffic.Work{
		Schema: []string{"CREATE TABLE IF NOT EXISTS @sparse (LIKE readings INCLUDING ALL)", // Each sensor has a head start of its own.
			"INSERT INTO @sparse " + fmt.Sprintf(head, "0"), "INSERT INTO text_@sparse " + fmt.Sprintf(head, "'0'")},
		Clients: []traffic.Client{{Copies: 1, Pause: 50 * time.Millisecond, Step: write}, {Copies: 1, Pause: 10 * time.Second, Step: choose}, {Copies: 2, Pause: 300 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
			_ = look(ctx, w.AnyNode(), tables[w.Rand.IntN(2)], r.Fleet.Where(sparseEvery*w.Rand.IntN(fleet.Devices/sparseEvery))) // Errors are counted.
		}}},
		Audit: func(ctx context.Context, n *traffic.Node) (err error) {
			for i := 0; i < 2*fleet.Devices && err == nil; i += sparseEvery { // A small read stays with the node's own replica.
				err = look(ctx, n, tables[i/fleet.Devices], r.Fleet.Where(i%fleet.Devices))
			}
			return err
		},
		Needs: []string{history.Long + "sparse", history.Long + "sparse read"},
	}
}

// checkSparse judges a row (device, sensors, fewest readings, most readings).
func checkSparse(h *history.History, who string, rows [][]string, least, most int64) {
	if !every(rows, 1, func(row []string) bool {
		n := int64(fleet.Number(row[2]))
		return fleet.Number(row[1]) == sparseSensors && row[2] == row[3] && least <= n && n <= most
	}) {
		h.Violate("sparse", "%s: each of %d sensors should have the same %d to %d readings: %v", who, sparseSensors, least, most, rows)
	}
}

// newTickets writes a row, a reading or a rejected reading under a new key, and deletes it at once. Whatever
// copy of the write is still on its way, it must never come back.
func newTickets(r *traffic.Run) *traffic.Work {
	var book ledger // of tickets that were surely written and surely deleted
	tables := []string{"@tickets", "@stubs", "text_@stubs", "rejected_@stubs"}
	step := func(ctx context.Context, w *traffic.Writer) {
		id, d, kind := book.next.Add(1), w.Rand.IntN(fleet.Devices), w.Rand.IntN(len(tables))
		plant, line, device := r.Fleet.Key(d)
		device += []string{"", fmt.Sprint(".t", id)}[w.Rand.IntN(2)] // The store forgets a device that has nothing.
		var known record.Outcome
		at := time.Now()
		if kind == 0 {
			other := fmt.Sprintf(", (%s, 's%d', %[2]d)", r.Fleet.At((d+fleet.PerPlant)%fleet.Devices), id)
			known = traffic.OutcomeOf(r.SQL(ctx, "ticket", w.AnyNode(), "INSERT INTO @tickets VALUES ('%s', '%s', '%s', 's%d', %[4]d)%s", plant, line, device, id, other[:w.Rand.IntN(2)*len(other)]))
		} else {
			if kind == 3 {
				at = at.Add(time.Hour)
			}
			known, _, _ = r.Store(ctx, "ticket", w.AnyNode(), traffic.ByPost, "stubs", kind == 2, []traffic.Reading{{Plant: plant, Line: line, Device: device, Sensor: fmt.Sprint("s", id), At: at, Value: fmt.Sprint(id)}})
		}
		r.BackingUp.RLock()
		defer r.BackingUp.RUnlock()
		res, err := r.SQL(ctx, "ticket deletion", w.AnyNode(), "DELETE FROM %s WHERE line = '%s' AND sensor = 's%d'", tables[kind], line, id)
		if known == record.Done && err == nil {
			book.outcomes.Store(id, record.Refused)
			if res.Affected == 0 {
				r.Violate("stale", "ticket %d was in %s at %v, and a DELETE did not find it", id, tables[kind], r.Now())
			}
		}
	}
	look := func(ctx context.Context, n *traffic.Node) error {
		gone := map[int64]bool{}
		book.outcomes.Range(func(id, _ any) bool { gone[id.(int64)] = true; return true })
		res, err := r.SQL(ctx, "tickets read", n, "SELECT substr(sensor, 2), 0 FROM %s UNION ALL SELECT substr(sensor, 2), 1 FROM %s UNION ALL SELECT substr(sensor, 2), 2 FROM %s UNION ALL SELECT substr(sensor, 2), 3 FROM %s",
			tables[0], tables[1], tables[2], tables[3])
		for _, row := range res.Rows {
			if id := int64(fleet.Number(row[0])); gone[id] {
				book.outcomes.Delete(id)
				r.Violate("ghost", "node %d at %v: ticket %d was deleted from %s, and is back", n.ID, r.Now(), id, tables[int(fleet.Number(row[1]))])
			}
		}
		return err
	}
	return &traffic.Work{
		Schema: []string{"CREATE TABLE IF NOT EXISTS @stubs (LIKE readings INCLUDING ALL)",
			"CREATE TABLE IF NOT EXISTS @tickets (" + fleet.KeyColumns + ", sensor text, id bigint, PRIMARY KEY (plant, line, device, sensor))"},
		Clients: []traffic.Client{{Copies: 12, Pause: 150 * time.Millisecond, Step: step}, {Copies: 1, Pause: time.Second, Step: func(ctx context.Context, w *traffic.Writer) { _ = look(ctx, w.AnyNode()) }}},
		Audit:   look, Needs: []string{"ticket deletion", "tickets read"},
	}
}
