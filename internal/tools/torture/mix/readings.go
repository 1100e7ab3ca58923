package mix

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

// Loads of readings whose values count up from 0, so that any window has a known answer.

func (f fleet) line(out *strings.Builder, table string, d int, fields string, at time.Time) {
	plant, line, device := f.key(d)
	fmt.Fprintf(out, "%s_%s,plant=%s,line=%s,device=%s %s %d000\n", f, table, plant, line, device, fields, at.UnixMicro())
}

func stamp(t time.Time) string { return t.UTC().Format("'2006-01-02 15:04:05.000000+00'") }

const spanSQL = "SELECT device, count(*), min(value), max(value), sum(value) FROM @%s WHERE sensor = 'v' AND %s GROUP BY plant, line, device"

// span reads a row of spanSQL, and reports whether it holds each value from first to last once.
func span(row []string) (first, last int64, whole bool) {
	lo, hi := number(row[2]), number(row[3])
	return int64(lo), int64(hi), number(row[1]) == hi-lo+1 && number(row[4]) == triangle(hi)-triangle(lo-1)
}

// An archive writes weeks of readings in minutes, so that most are in blocks and rollups on disk.
// A sensor of noise, which does not compress, makes them take time to copy.
type archive struct {
	*run
	acked, sent [archivists]atomic.Int64 // readings of each of a writer's devices
}

const (
	archivists   = 4
	archiveEvery = 6 // one device in so many has history
	archiveBatch = 150
	archiveStep  = 5 * time.Second
	archiveAge   = 50 * 24 * time.Hour
)

func archivist(d int) int { return d / archiveEvery % archivists }

func (a *archive) time(k int64) time.Time {
	return a.began.Truncate(time.Second).Add(time.Duration(k)*archiveStep - archiveAge)
}

func newArchive(r *run) *work {
	a := &archive{run: r}
	return &work{
		schema: []string{"CREATE TABLE IF NOT EXISTS @history (LIKE readings INCLUDING ALL)"},
		prepare: func(ctx context.Context) (err error) {
			for i := range archivists {
				err = errors.Join(err, a.write(ctx, &writer{r, r.rng(i), i}))
			}
			return err
		},
		clients: []client{
			{archivists, 150 * time.Millisecond, func(ctx context.Context, w *writer) { _ = a.write(ctx, w) }}, // The next step sends it again.
			{2, 100 * time.Millisecond, a.read}},
		audit:    func(ctx context.Context, n *node) error { return a.window(ctx, n, -1, 0, 1<<24, true) },
		restored: func(ctx context.Context, n *node) error { return a.window(ctx, n, -1, 0, 1<<24, false) },
		needs:    []string{"history post", "history read"},
	}
}

// write sends a writer's next batch, or now and then an old one again.
func (a *archive) write(ctx context.Context, w *writer) error {
	from := a.acked[w.home].Load()
	if from > 0 && w.rng.IntN(20) == 0 || a.time(from+archiveBatch).After(a.began) {
		from = w.rng.Int64N(from - archiveBatch + 1)
	}
	var body strings.Builder
	for d := w.home * archiveEvery; d < devices; d += archivists * archiveEvery {
		for k := from; k < from+archiveBatch; k++ {
			a.fleet.line(&body, "history", d, fmt.Sprintf("v=%d,noise=%v", k, math.Sin(float64(k+int64(d)))), a.time(k))
		}
	}
	raise(&a.sent[w.home], from+archiveBatch)
	ctx, cancel := context.WithTimeout(ctx, sqlTimeout)
	defer cancel()
	status, text, err := a.send(ctx, "history post", w.any(), body.String())
	if status == http.StatusBadRequest {
		a.violate("rejected", "good history from %d of writer %d was refused at %v: %s", from, w.home, a.now(), text)
	} else if err == nil {
		raise(&a.acked[w.home], from+archiveBatch)
	}
	return err
}

func (a *archive) read(ctx context.Context, w *writer) {
	d, known := -1, a.acked[0].Load()
	if w.rng.IntN(2) == 0 {
		d = archiveEvery * w.rng.IntN(devices/archiveEvery)
	}
	for i := range a.acked {
		known = min(known, a.acked[i].Load())
	}
	from := max(0, known-1-w.rng.Int64N(1<<w.rng.IntN(21)))
	_ = a.window(ctx, w.any(), d, from, from+1+w.rng.Int64N(1<<w.rng.IntN(24)), true) // Errors are counted.
}

// window checks readings [from, to) of a device, or of all if d is negative. Each has reading from.
func (a *archive) window(ctx context.Context, n *node, d int, from, to int64, fresh bool) error {
	var least [archivists]int64
	for i := 0; fresh && i < archivists; i++ {
		least[i] = a.acked[i].Load()
	}
	where, want := fmt.Sprintf("ts >= %s AND ts < %s", stamp(a.time(from)), stamp(a.time(to))), devices/archiveEvery
	if d >= 0 {
		where, want = where+" AND "+a.fleet.where(d), 1
	}
	res, err := a.sql(ctx, "history read", n, spanSQL, "history", where)
	if err == nil {
		a.checkWindow(fmt.Sprintf("node %d at %v", n.ID, a.now()), res.rows, want, from, to, least)
	}
	return err
}

func (a *archive) checkWindow(who string, rows [][]string, want int, from, to int64, least [archivists]int64) {
	if len(rows) != want {
		a.violate("partial", "%s: history %d to %d has %d devices of %d: %v", who, from, to, len(rows), want, rows)
	}
	for _, row := range rows {
		i := archivist(int(number(row[0][1:])))
		first, last, whole := span(row)
		if end := last + 1; !whole || first != from || end < min(to, least[i]) || end > min(to, a.sent[i].Load()) || end != to && end%archiveBatch != 0 {
			a.violate("history", "%s: readings %d to %d, with %d acknowledged, gave %v", who, from, to, least[i], row)
			return
		}
	}
}

const (
	expiryEvery = 8
	expiryStep  = 10 * time.Millisecond
	expiryLate  = time.Second
	expiryEarly = 200 * time.Millisecond
	expiring    = 90000 // for each device; they last 15 minutes, and most are archived

	systemRetention = 24 * time.Hour // shorter than the age of history, which it must not touch
)

// newExpiry stores readings that expire one by one during the run, on all devices at the same moments.
// One table has a retention of its own. Plants of another fleet hold the same in readings, under shoal.retention.
func newExpiry(r *run) *work {
	var begin time.Time // when reading 0 expires
	other := r.fleet + "x"
	lookAt := func(ctx context.Context, n *node, table string) error {
		sql := fmt.Sprintf(spanSQL, "expiring", "true")
		if table == "readings" {
			sql = fmt.Sprintf(strings.Replace(spanSQL, "@", "", 1), table, fmt.Sprintf("plant BETWEEN '%[1]sp0' AND '%[1]sp9'", other))
		}
		res, err := r.sql(ctx, "expiry read", n, "%s", sql)
		if err == nil {
			r.checkExpiry(fmt.Sprintf("node %d at %v, %s", n.ID, r.now(), table), res.rows, res.sent.Sub(begin), time.Since(begin))
		}
		return err
	}
	tables := []string{"expiring", "readings"}
	return &work{
		schema: []string{"CREATE TABLE IF NOT EXISTS @expiring (LIKE readings INCLUDING ALL)"},
		prepare: func(ctx context.Context) (err error) {
			begin = time.Now().Add(15 * time.Second)
			for d := 0; d < devices && err == nil; d += expiryEvery {
				var own, system strings.Builder
				plant, line, device := other.key(d)
				for k := range min(expiring, int64(r.retention/expiryStep)) {
					expires := begin.Add(time.Duration(k) * expiryStep)
					r.fleet.line(&own, "expiring", d, fmt.Sprint("v=", k), expires.Add(-r.retention))
					fmt.Fprintf(&system, "readings,plant=%s,line=%s,device=%s v=%d %d000\n", plant, line, device, k, expires.Add(-systemRetention).UnixMicro())
				}
				for _, body := range []string{own.String(), system.String()} {
					err = errors.Join(err, retry(ctx, func() error { _, _, err := r.send(ctx, "setup", r.Nodes[0], body); return err }))
				}
			}
			for _, sql := range []string{fmt.Sprintf("ALTER TABLE @expiring SET (retention = '%.0fs')", r.retention.Seconds()), "SELECT shoal.free_expired('@expiring')",
				fmt.Sprintf("ALTER SYSTEM SET shoal.retention = '%.0fs'", systemRetention.Seconds())} {
				if err == nil {
					err = retry(ctx, func() error { _, err := r.sql(ctx, "setup", r.Nodes[0], "%s", sql); return err })
				}
			}
			return err
		},
		clients: []client{{2 * len(tables), 80 * time.Millisecond, func(ctx context.Context, w *writer) { _ = lookAt(ctx, w.any(), tables[w.home/2]) }}},
		audit: func(ctx context.Context, n *node) error {
			return errors.Join(lookAt(ctx, n, tables[0]), lookAt(ctx, n, tables[1]))
		},
		needs: []string{"expiry read"},
	}
}

// checkExpiry wants one cutoff for all devices, at about the time of the query.
func (h *history) checkExpiry(who string, rows [][]string, sent, replied time.Duration) {
	if len(rows) != devices/expiryEvery {
		h.violate("partial", "%s: %d devices have readings that have not expired", who, len(rows))
	}
	for _, row := range rows {
		first, _, whole := span(row)
		cutoff := time.Duration(first) * expiryStep
		if !whole || row[2] != rows[0][2] || row[3] != rows[0][3] || cutoff < sent-expiryLate || first > 0 && cutoff > replied+expiryEarly {
			h.violate("expiry", "%s: the cutoff should be one, from %v to %v: %v and %v", who, sent, replied, rows[0], row)
			return
		}
	}
}

// newRejects sends two devices a good, a late, a conflicting and a future reading in each request,
// until it is answered. The next query must show the good ones, and each bad one apart, once.
func newRejects(r *run) *work {
	var rounds int64
	pair := []int{10, devices - 10}
	at := func(k int64) time.Time { return r.began.Add(time.Duration(k) * time.Millisecond) }
	look := func(ctx context.Context, n *node) error {
		res, err := r.sql(ctx, "rejects read", n, `SELECT 'good', count(*), coalesce(sum(value), 0) FROM @late
			UNION ALL SELECT reason, count(*), sum(value) FROM rejected_@late GROUP BY reason`)
		if err == nil {
			r.checkRejects(fmt.Sprintf("node %d at %v", n.ID, r.now()), res.rows, rounds)
		}
		return err
	}
	round := func(ctx context.Context, w *writer, k int64) error {
		var body strings.Builder
		for _, d := range pair {
			if r.fleet.line(&body, "late", d, fmt.Sprint("v=", k), at(2*k)); k > 0 {
				r.fleet.line(&body, "late", d, fmt.Sprint("v=", -k), at(2*k-3))
				r.fleet.line(&body, "late", d, fmt.Sprint("v=", -k), at(2*k-2))
				r.fleet.line(&body, "late", d, fmt.Sprint("v=", -k), at(k).Add(24*time.Hour))
			}
		}
		return retry(ctx, func() error {
			ctx, cancel := context.WithTimeout(ctx, sqlTimeout)
			defer cancel()
			status, text, err := r.send(ctx, "rejects post", w.any(), body.String())
			if k == 0 || err != nil && status != http.StatusBadRequest {
				return err
			}
			var reply struct{ Saved, Rejected int }
			if json.Unmarshal(text, &reply) != nil || reply.Saved != 2 || reply.Rejected != 6 {
				r.violate("rejects", "2 good and 6 bad readings at %v got %d %s", r.now(), status, text)
			}
			return nil
		})
	}
	return &work{
		schema:  []string{"CREATE TABLE IF NOT EXISTS @late (LIKE readings INCLUDING ALL)"},
		prepare: func(ctx context.Context) error { return round(ctx, &writer{r, r.rng(0), 0}, 0) },
		clients: []client{{1, 50 * time.Millisecond, func(ctx context.Context, w *writer) {
			if round(ctx, w, rounds+1) == nil {
				rounds++
				_ = look(ctx, w.any()) // Errors are counted.
			}
		}}},
		audit: look, needs: []string{"rejects read"},
	}
}

func (h *history) checkRejects(who string, rows [][]string, rounds int64) {
	n, ok := float64(rounds), len(rows) == 4 || rounds == 0
	for _, row := range rows {
		want := [2]float64{2 * n, -2 * triangle(n)}
		if row[0] == "good" {
			want = [2]float64{2*n + 2, 2 * triangle(n)}
		}
		ok = ok && want == [2]float64{number(row[1]), number(row[2])}
	}
	if !ok {
		h.violate("rejects", "%s: after %d rounds the counts and sums are %v", who, rounds, rows)
	}
}

const midwives = 6

// newBirths writes each next number to a device or a sensor that is new, as a reading or as a row.
// Whatever reads them, a backup too, must find each writer's numbers from 0 up with no gap.
func newBirths(r *run) *work {
	var acked [midwives]atomic.Int64
	look := func(ctx context.Context, n *node, fresh bool) error {
		var least [midwives]int64
		for i := 0; fresh && i < midwives; i++ {
			least[i] = acked[i].Load()
		}
		res, err := r.sql(ctx, "births read", n, `SELECT left(sensor, 1), count(*), min(value), max(value), sum(value)
			FROM (SELECT sensor, value FROM @born UNION ALL SELECT sensor, value FROM @born_rows) b GROUP BY 1`)
		if err == nil {
			r.checkBirths(fmt.Sprintf("node %d at %v", n.ID, r.now()), res.rows, least)
		}
		return err
	}
	return &work{
		schema: []string{
			"CREATE TABLE IF NOT EXISTS @born (LIKE readings INCLUDING ALL)",
			"CREATE TABLE IF NOT EXISTS @born_rows (" + keyColumns + ", sensor text, ts timestamptz, value float8, PRIMARY KEY (plant, line, device, sensor))"},
		clients: []client{
			{midwives, 20 * time.Millisecond, func(ctx context.Context, w *writer) {
				k := acked[w.home].Load()
				choice := r.rng(w.home<<32 + int(k)) // A repeat must be the same.
				plant, line, device := r.fleet.key(choice.IntN(devices))
				if choice.IntN(4) > 0 {
					device += fmt.Sprint(".", choice.IntN(1000))
				}
				if _, err := r.sql(ctx, "birth", w.any(), "INSERT INTO @%s VALUES ('%s', '%s', '%s', '%d.%d', %s, %[6]d) ON CONFLICT DO NOTHING",
					[]string{"born", "born", "born_rows"}[k%3], plant, line, device, w.home, k, stamp(r.began.Add(time.Duration(k)*time.Millisecond))); err == nil {
					acked[w.home].Add(1)
				}
			}},
			{1, 200 * time.Millisecond, func(ctx context.Context, w *writer) { _ = look(ctx, w.any(), true) }}},
		audit:    func(ctx context.Context, n *node) error { return look(ctx, n, true) },
		restored: func(ctx context.Context, n *node) error { return look(ctx, n, false) },
		needs:    []string{"birth", "births read"},
	}
}

func (h *history) checkBirths(who string, rows [][]string, least [midwives]int64) {
	var seen [midwives]int64
	for _, row := range rows {
		first, last, whole := span(row)
		if seen[int(number(row[0]))] = last + 1; !whole || first != 0 {
			h.violate("prefix", "%s: new devices and sensors have a gap or a repeat: %v", who, row)
		}
	}
	for i := range seen {
		if seen[i] < least[i] {
			h.violate("stale", "%s: writer %d had made %d devices and sensors, and %d were seen", who, i, least[i], seen[i])
		}
	}
}
