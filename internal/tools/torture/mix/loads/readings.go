package loads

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

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
)

// Loads of readings whose values count up from 0, so that any window has a known answer.

func writeLine(f fleet.Fleet, out *strings.Builder, table string, d int, fields string, at time.Time) {
	plant, line, device := f.Key(d)
	fmt.Fprintf(out, "%s_%s,plant=%s,line=%s,device=%s %s %d000\n", f, table, plant, line, device, fields, at.UnixMicro())
}

const spanSQL = "SELECT device, count(*), min(value), max(value), sum(value) FROM @%s WHERE sensor = 'v' AND %s GROUP BY plant, line, device"

// span reads a row of spanSQL, and reports whether it holds each value from first to last once.
func span(row []string) (first, last int64, whole bool) {
	lo, hi := fleet.Number(row[2]), fleet.Number(row[3])
	return int64(lo), int64(hi), fleet.Number(row[1]) == hi-lo+1 && fleet.Number(row[4]) == fleet.Triangle(hi)-fleet.Triangle(lo-1)
}

// An archive writes weeks of readings in minutes, so that most are in blocks and rollups on disk.
// A sensor of noise, which does not compress, makes them take time to copy.
type archive struct {
	*traffic.Run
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
	return a.Began.Truncate(time.Second).Add(time.Duration(k)*archiveStep - archiveAge)
}

func newArchive(r *traffic.Run) *traffic.Work {
	a := &archive{Run: r}
	return &traffic.Work{
		Schema: []string{"CREATE TABLE IF NOT EXISTS @history (LIKE readings INCLUDING ALL)"},
		Prepare: func(ctx context.Context) (err error) {
			for i := range archivists {
				err = errors.Join(err, a.write(ctx, &traffic.Writer{Run: r, Rand: r.Rand(i), Home: i}))
			}
			return err
		},
		Clients: []traffic.Client{
			{Copies: archivists, Pause: 150 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { _ = a.write(ctx, w) }}, // The next step sends it again.
			{Copies: 2, Pause: 100 * time.Millisecond, Step: a.read}},
		Audit:    func(ctx context.Context, n *traffic.Node) error { return a.window(ctx, n, -1, 0, 1<<24, true) },
		Restored: func(ctx context.Context, n *traffic.Node) error { return a.window(ctx, n, -1, 0, 1<<24, false) },
		Needs:    []string{"history post", "history read"},
	}
}

// write sends a writer's next batch, or now and then an old one again.
func (a *archive) write(ctx context.Context, w *traffic.Writer) error {
	from := a.acked[w.Home].Load()
	if from > 0 && w.Rand.IntN(20) == 0 || a.time(from+archiveBatch).After(a.Began) {
		from = w.Rand.Int64N(from - archiveBatch + 1)
	}
	var body strings.Builder
	for d := w.Home * archiveEvery; d < fleet.Devices; d += archivists * archiveEvery {
		for k := from; k < from+archiveBatch; k++ {
			writeLine(a.Fleet, &body, "history", d, fmt.Sprintf("v=%d,noise=%v", k, math.Sin(float64(k+int64(d)))), a.time(k))
		}
	}
	traffic.Raise(&a.sent[w.Home], from+archiveBatch)
	ctx, cancel := context.WithTimeout(ctx, traffic.SQLTimeout)
	defer cancel()
	status, text, err := a.Send(ctx, "history post", w.AnyNode(), body.String())
	if status == http.StatusBadRequest {
		a.Violate("rejected", "good history from %d of writer %d was refused at %v: %s", from, w.Home, a.Now(), text)
	} else if err == nil {
		traffic.Raise(&a.acked[w.Home], from+archiveBatch)
	}
	return err
}

func (a *archive) read(ctx context.Context, w *traffic.Writer) {
	d, known := -1, a.acked[0].Load()
	if w.Rand.IntN(2) == 0 {
		d = archiveEvery * w.Rand.IntN(fleet.Devices/archiveEvery)
	}
	for i := range a.acked {
		known = min(known, a.acked[i].Load())
	}
	from := max(0, known-1-w.Rand.Int64N(1<<w.Rand.IntN(21)))
	_ = a.window(ctx, w.AnyNode(), d, from, from+1+w.Rand.Int64N(1<<w.Rand.IntN(24)), true) // Errors are counted.
}

// window checks readings [from, to) of a device, or of all if d is negative. Each has reading from.
func (a *archive) window(ctx context.Context, n *traffic.Node, d int, from, to int64, fresh bool) error {
	var least [archivists]int64
	for i := 0; fresh && i < archivists; i++ {
		least[i] = a.acked[i].Load()
	}
	where, want := fmt.Sprintf("ts >= %s AND ts < %s", traffic.Stamp(a.time(from)), traffic.Stamp(a.time(to))), fleet.Devices/archiveEvery
	if d >= 0 {
		where, want = where+" AND "+a.Fleet.Where(d), 1
	}
	res, err := a.SQL(ctx, "history read", n, spanSQL, "history", where)
	if err == nil {
		a.checkWindow(fmt.Sprintf("node %d at %v", n.ID, a.Now()), res.Rows, want, from, to, least)
	}
	return err
}

func (a *archive) checkWindow(who string, rows [][]string, want int, from, to int64, least [archivists]int64) {
	if len(rows) != want {
		a.Violate("partial", "%s: history %d to %d has %d devices of %d: %v", who, from, to, len(rows), want, rows)
	}
	for _, row := range rows {
		i := archivist(int(fleet.Number(row[0][1:])))
		first, last, whole := span(row)
		if end := last + 1; !whole || first != from || end < min(to, least[i]) || end > min(to, a.sent[i].Load()) || end != to && end%archiveBatch != 0 {
			a.Violate("history", "%s: readings %d to %d, with %d acknowledged, gave %v", who, from, to, least[i], row)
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
func newExpiry(r *traffic.Run) *traffic.Work {
	var begin time.Time // when reading 0 expires
	other := r.Fleet + "x"
	lookAt := func(ctx context.Context, n *traffic.Node, table string) error {
		sql := fmt.Sprintf(spanSQL, "expiring", "true")
		if table == "readings" {
			sql = fmt.Sprintf(strings.Replace(spanSQL, "@", "", 1), table, fmt.Sprintf("plant BETWEEN '%[1]sp0' AND '%[1]sp9'", other))
		}
		res, err := r.SQL(ctx, "expiry read", n, "%s", sql)
		if err == nil {
			checkExpiry(&r.History, fmt.Sprintf("node %d at %v, %s", n.ID, r.Now(), table), res.Rows, res.Sent.Sub(begin), time.Since(begin))
		}
		return err
	}
	tables := []string{"expiring", "readings"}
	return &traffic.Work{
		Schema: []string{"CREATE TABLE IF NOT EXISTS @expiring (LIKE readings INCLUDING ALL)"},
		Prepare: func(ctx context.Context) (err error) {
			begin = time.Now().Add(15 * time.Second)
			for d := 0; d < fleet.Devices && err == nil; d += expiryEvery {
				var own, system strings.Builder
				plant, line, device := other.Key(d)
				for k := range min(expiring, int64(r.Retention/expiryStep)) {
					expires := begin.Add(time.Duration(k) * expiryStep)
					writeLine(r.Fleet, &own, "expiring", d, fmt.Sprint("v=", k), expires.Add(-r.Retention))
					fmt.Fprintf(&system, "readings,plant=%s,line=%s,device=%s v=%d %d000\n", plant, line, device, k, expires.Add(-systemRetention).UnixMicro())
				}
				for _, body := range []string{own.String(), system.String()} {
					err = errors.Join(err, traffic.Retry(ctx, func() error { _, _, err := r.Send(ctx, "setup", r.Nodes[0], body); return err }))
				}
			}
			for _, sql := range []string{fmt.Sprintf("ALTER TABLE @expiring SET (retention = '%.0fs')", r.Retention.Seconds()), "SELECT shoal.free_expired('@expiring')",
				fmt.Sprintf("ALTER SYSTEM SET shoal.retention = '%.0fs'", systemRetention.Seconds())} {
				if err == nil {
					err = traffic.Retry(ctx, func() error { _, err := r.SQL(ctx, "setup", r.Nodes[0], "%s", sql); return err })
				}
			}
			return err
		},
		Clients: []traffic.Client{{Copies: 2 * len(tables), Pause: 80 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { _ = lookAt(ctx, w.AnyNode(), tables[w.Home/2]) }}},
		Audit: func(ctx context.Context, n *traffic.Node) error {
			return errors.Join(lookAt(ctx, n, tables[0]), lookAt(ctx, n, tables[1]))
		},
		Needs: []string{"expiry read"},
	}
}

// checkExpiry wants one cutoff for all devices, at about the time of the query.
func checkExpiry(h *history.History, who string, rows [][]string, sent, replied time.Duration) {
	if len(rows) != fleet.Devices/expiryEvery {
		h.Violate("partial", "%s: %d devices have readings that have not expired", who, len(rows))
	}
	for _, row := range rows {
		first, _, whole := span(row)
		cutoff := time.Duration(first) * expiryStep
		if !whole || row[2] != rows[0][2] || row[3] != rows[0][3] || cutoff < sent-expiryLate || first > 0 && cutoff > replied+expiryEarly {
			h.Violate("expiry", "%s: the cutoff should be one, from %v to %v: %v and %v", who, sent, replied, rows[0], row)
			return
		}
	}
}

// newRejects sends two devices a good, a late, a conflicting and a future reading in each request,
// until it is answered. The next query must show the good ones, and each bad one apart, once.
func newRejects(r *traffic.Run) *traffic.Work {
	var rounds int64
	pair := []int{10, fleet.Devices - 10}
	at := func(k int64) time.Time { return r.Began.Add(time.Duration(k) * time.Millisecond) }
	look := func(ctx context.Context, n *traffic.Node) error {
		res, err := r.SQL(ctx, "rejects read", n, `SELECT 'good', count(*), coalesce(sum(value), 0) FROM @late
			UNION ALL SELECT reason, count(*), sum(value) FROM rejected_@late GROUP BY reason`)
		if err == nil {
			checkRejects(&r.History, fmt.Sprintf("node %d at %v", n.ID, r.Now()), res.Rows, rounds)
		}
		return err
	}
	round := func(ctx context.Context, w *traffic.Writer, k int64) error {
		var body strings.Builder
		for _, d := range pair {
			if writeLine(r.Fleet, &body, "late", d, fmt.Sprint("v=", k), at(2*k)); k > 0 {
				writeLine(r.Fleet, &body, "late", d, fmt.Sprint("v=", -k), at(2*k-3))
				writeLine(r.Fleet, &body, "late", d, fmt.Sprint("v=", -k), at(2*k-2))
				writeLine(r.Fleet, &body, "late", d, fmt.Sprint("v=", -k), at(k).Add(24*time.Hour))
			}
		}
		return traffic.Retry(ctx, func() error {
			ctx, cancel := context.WithTimeout(ctx, traffic.SQLTimeout)
			defer cancel()
			status, text, err := r.Send(ctx, "rejects post", w.AnyNode(), body.String())
			if k == 0 || err != nil && status != http.StatusBadRequest {
				return err
			}
			var reply struct{ Saved, Rejected int }
			if json.Unmarshal(text, &reply) != nil || reply.Saved != 2 || reply.Rejected != 6 {
				r.Violate("rejects", "2 good and 6 bad readings at %v got %d %s", r.Now(), status, text)
			}
			return nil
		})
	}
	return &traffic.Work{
		Schema: []string{"CREATE TABLE IF NOT EXISTS @late (LIKE readings INCLUDING ALL)"},
		Prepare: func(ctx context.Context) error {
			return round(ctx, &traffic.Writer{Run: r, Rand: r.Rand(0), Home: 0}, 0)
		},
		Clients: []traffic.Client{{Copies: 1, Pause: 50 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
			if round(ctx, w, rounds+1) == nil {
				rounds++
				_ = look(ctx, w.AnyNode()) // Errors are counted.
			}
		}}},
		Audit: look, Needs: []string{"rejects read"},
	}
}

func checkRejects(h *history.History, who string, rows [][]string, rounds int64) {
	n, ok := float64(rounds), len(rows) == 4 || rounds == 0
	for _, row := range rows {
		want := [2]float64{2 * n, -2 * fleet.Triangle(n)}
		if row[0] == "good" {
			want = [2]float64{2*n + 2, 2 * fleet.Triangle(n)}
		}
		ok = ok && want == [2]float64{fleet.Number(row[1]), fleet.Number(row[2])}
	}
	if !ok {
		h.Violate("rejects", "%s: after %d rounds the counts and sums are %v", who, rounds, rows)
	}
}

const midwives = 6

// newBirths writes each next number to a device or a sensor that is new, as a reading or as a row.
// Whatever reads them, a backup too, must find each writer's numbers from 0 up with no gap.
func newBirths(r *traffic.Run) *traffic.Work {
	var acked [midwives]atomic.Int64
	look := func(ctx context.Context, n *traffic.Node, fresh bool) error {
		var least [midwives]int64
		for i := 0; fresh && i < midwives; i++ {
			least[i] = acked[i].Load()
		}
		res, err := r.SQL(ctx, "births read", n, `SELECT left(sensor, 1), count(*), min(value), max(value), sum(value)
			FROM (SELECT sensor, value FROM @born UNION ALL SELECT sensor, value FROM @born_rows) b GROUP BY 1`)
		if err == nil {
			checkBirths(&r.History, fmt.Sprintf("node %d at %v", n.ID, r.Now()), res.Rows, least)
		}
		return err
	}
	return &traffic.Work{
		Schema: []string{
			"CREATE TABLE IF NOT EXISTS @born (LIKE readings INCLUDING ALL)",
			"CREATE TABLE IF NOT EXISTS @born_rows (" + fleet.KeyColumns + ", sensor text, ts timestamptz, value float8, PRIMARY KEY (plant, line, device, sensor))"},
		Clients: []traffic.Client{
			{Copies: midwives, Pause: 20 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) {
				k := acked[w.Home].Load()
				choice := r.Rand(w.Home<<32 + int(k)) // A repeat must be the same.
				plant, line, device := r.Fleet.Key(choice.IntN(fleet.Devices))
				if choice.IntN(4) > 0 {
					device += fmt.Sprint(".", choice.IntN(1000))
				}
				if _, err := r.SQL(ctx, "birth", w.AnyNode(), "INSERT INTO @%s VALUES ('%s', '%s', '%s', '%d.%d', %s, %[6]d) ON CONFLICT DO NOTHING",
					[]string{"born", "born", "born_rows"}[k%3], plant, line, device, w.Home, k, traffic.Stamp(r.Began.Add(time.Duration(k)*time.Millisecond))); err == nil {
					acked[w.Home].Add(1)
				}
			}},
			{Copies: 1, Pause: 200 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { _ = look(ctx, w.AnyNode(), true) }}},
		Audit:    func(ctx context.Context, n *traffic.Node) error { return look(ctx, n, true) },
		Restored: func(ctx context.Context, n *traffic.Node) error { return look(ctx, n, false) },
		Needs:    []string{"birth", "births read"},
	}
}

func checkBirths(h *history.History, who string, rows [][]string, least [midwives]int64) {
	var seen [midwives]int64
	for _, row := range rows {
		first, last, whole := span(row)
		if seen[int(fleet.Number(row[0]))] = last + 1; !whole || first != 0 {
			h.Violate("prefix", "%s: new devices and sensors have a gap or a repeat: %v", who, row)
		}
	}
	for i := range seen {
		if seen[i] < least[i] {
			h.Violate("stale", "%s: writer %d had made %d devices and sensors, and %d were seen", who, i, least[i], seen[i])
		}
	}
}
