package mix

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/runner"
)

const (
	gateways = devices / plants // each serves one device in every plant, so requests cross ranges
	patience = time.Minute      // for recovery, for the last writes, and for each step of the audit
)

// A query covers span devices around a random one. Shares are in percent.
type query struct {
	kind        string
	span, share int
	sql         string
}

const (
	groupSQL = `SELECT plant, line, device, sensor, count(*), max(value), sum(value)
		FROM readings WHERE %s GROUP BY plant, line, device, sensor`
	joinSQL = `SELECT plant, line, device, r.sensor, count(*), max(r.value), sum(r.value), w.id, w.priority
		FROM readings r JOIN work_orders w USING (plant, line, device)
		WHERE %s GROUP BY plant, line, device, r.sensor, w.id, w.priority`
	totalSQL = `SELECT count(*), sum(value) FROM readings WHERE %s`
	rawSQL   = `SELECT sensor, value FROM readings WHERE %s ORDER BY sensor, ts`
)

var queries = []query{
	{"device", 1, 25, groupSQL}, {"device-join", 1, 15, joinSQL},
	{"line", perLine, 20, groupSQL}, {"line-join", perLine, 20, joinSQL}, {"line-total", perLine, 5, totalSQL},
	{"fleet", devices, 5, groupSQL}, {"fleet-join", devices, 5, joinSQL}, {"fleet-total", devices, 5, totalSQL},
}

// A run is the clients of one cluster and their history.
type run struct {
	*cluster
	history
	fleet   fleet
	seed    uint64
	began   time.Time
	http    *http.Transport
	focus   atomic.Pointer[int]  // a device that should draw half of the queries
	shaky   atomic.Pointer[node] // one that keeps stopping, and should have many requests under way
	example sync.Map             // an error message for each error code

	retention, duration time.Duration
	benchFlags          string
	upgradeTo           string
	works               map[string]*work
	net                 *faults.Firewall // nil unless a fault cuts it
	bucket              *runner.Process  // the S3 server, if a fault needs one
	flooded             atomic.Bool
	stalled             atomic.Int64 // when this program last overslept by 100 ms
	stopped             atomic.Bool  // the clients should finish
	stopTime            atomic.Int64
	backingUp           sync.RWMutex // a correction, or dropping a table of readings, would fail a backup, as documented
}

func (r *run) stoppedAt() instant { return instant(r.stopTime.Load()) }

func (r *run) now() instant          { return time.Since(r.began) }
func (r *run) rng(id int) *rand.Rand { return rand.New(rand.NewPCG(r.seed, uint64(id))) }

// retry repeats try until it succeeds or patience runs out.
func retry(ctx context.Context, try func() error) error { return runner.Retry(ctx, patience, try) }

// scoped runs sql with its %s replaced by a filter on span devices from lo.
func (r *run) scoped(ctx context.Context, p *pool, sql string, lo, span int) (result, error) {
	plant, line, device := r.fleet.key(lo)
	where, args := "plant = $1 AND line = $2 AND device = $3", []any{plant, line, device}
	switch span {
	case perLine:
		where, args = "plant = $1 AND line = $2", args[:2]
	case perPlant:
		where, args = "plant = $1", args[:1]
	case devices:
		last, _, _ := r.fleet.key(devices - 1)
		where, args = "plant BETWEEN $1 AND $2", []any{plant, last}
	}
	return p.exec(ctx, fmt.Sprintf(sql, where), args...)
}

// setUp makes every row that a query can return, so that a missing one is always an error.
func (r *run) setUp(ctx context.Context) error {
	for d := range devices {
		plant, line, device := r.fleet.key(d)
		if err := retry(ctx, func() error {
			_, err := r.Nodes[d%len(r.Nodes)].writers.exec(ctx, `INSERT INTO work_orders (plant, line, device, id, status, priority)
				VALUES ($1, $2, $3, 1, 'open', 0), ($1, $2, $3, 2, 'open', 0)`, plant, line, device)
			if code(err) == "23505" { // An earlier attempt went through.
				return nil
			}
			return err
		}); err != nil {
			return err
		}
	}
	for g := range gateways {
		if w := (writer{r, r.rng(g), g}); !w.post(ctx, g) {
			return fmt.Errorf("the first readings were not acknowledged")
		}
	}
	return nil
}

// load starts the clients. They begin nothing after stop ends, and give up when ctx does.
func (r *run) load(ctx, stop context.Context, wg *sync.WaitGroup, qps int) {
	id := gateways
	loop := func(step func(w *writer) bool) {
		w := &writer{r, r.rng(id), id}
		id++
		wg.Go(func() {
			for runner.Sleep(stop, time.Duration(w.rng.IntN(150))*time.Millisecond) && step(w) {
			}
		})
	}
	for g := range gateways {
		loop(func(w *writer) bool { return w.post(ctx, g) })
	}
	for lo := 0; lo < devices; lo += perLine {
		turn := 0
		loop(func(w *writer) bool { turn++; return w.bump(ctx, lo+turn%perLine, 1) })
	}
	for lo := 0; lo < devices; lo += perPlant {
		loop(func(w *writer) bool { return w.bump(ctx, lo, perPlant) })
	}
	for i, n := range r.Nodes {
		rng := r.rng(id + i)
		wg.Go(func() { // Open loop: a slow answer does not delay the next query's due time.
			for due := r.now(); runner.Sleep(stop, due-r.now()); due += instant(rng.ExpFloat64() * 1e9 * float64(len(r.Nodes)) / float64(qps)) {
				d, q, at := rng.IntN(devices), 0, due
				for share := rng.IntN(100); share >= queries[q].share; q++ {
					share -= queries[q].share
				}
				if aim, focus := rng.IntN(2) == 0, r.focus.Load(); aim && focus != nil {
					d = *focus
				}
				wg.Go(func() { _ = r.ask(ctx, n, queries[q], d, at) }) // The history has the error.
			}
		})
	}
}

// ask sends one query and records it.
func (r *run) ask(ctx context.Context, n *node, q query, d int, due instant) error {
	lo := d - d%q.span
	pauses := n.Paused.Mark()
	res, err := r.scoped(ctx, n.readers, q.sql, lo, q.span)
	r.judgeReply("query", n, pauses, res.asked, code(err), err)
	rd := &read{kind: q.kind, node: n.ID, lo: lo, hi: lo + q.span, due: due, sent: never, replied: r.now(), err: code(err), why: err}
	if !res.sent.IsZero() {
		rd.sent = res.sent.Sub(r.began)
	}
	switch {
	case err != nil:
		r.example.LoadOrStore("query "+rd.err, err)
	case q.sql != totalSQL:
		r.fold(r.fleet, rd, res.rows, q.sql == joinSQL)
	case len(res.rows) == 1 && len(res.rows[0]) == 2:
		rd.total = &[2]float64{number(res.rows[0][0]), number(res.rows[0][1])}
	default:
		r.violate("rows", "%v: malformed answer %v", rd, res.rows)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reads = append(r.reads, rd)
	return err
}

// A writer has one write in flight at a time. It keeps mostly to one node until that fails it.
type writer struct {
	*run
	rng  *rand.Rand
	home int
}

// deliver raises the streams by step, trying node after node, and reports whether it succeeded.
func (w *writer) deliver(ctx context.Context, ids []int, step int64, try func(context.Context, *node) error) bool {
	if w.rng.IntN(50) == 0 {
		w.home++
	}
	done, silence := write{sent: w.now(), acked: never}, time.Second
	err := retry(ctx, func() error {
		n := w.Nodes[w.home%len(w.Nodes)]
		done.nodes = append(done.nodes, n.ID)
		ctx, cancel := context.WithTimeout(ctx, silence)
		defer cancel()
		err := try(ctx, n)
		if err != nil {
			w.example.LoadOrStore("write "+code(err), err)
			w.home, silence = w.home+1, min(2*silence, 4*time.Second)
		} else {
			done.acked = w.now()
		}
		return err
	})
	for _, s := range ids {
		done.value = w.latest(s) + step
		w.writes[s] = append(w.writes[s], done)
	}
	return err == nil
}

// post sends the next readings of a gateway's sensors in one request, and sometimes repeats it.
func (w *writer) post(ctx context.Context, gateway int) bool {
	var body strings.Builder
	var ids []int
	step, at := 1+w.rng.Int64N(2), w.began.UnixMicro()+w.now().Microseconds()
	for d := gateway; d < devices; d += gateways {
		plant, line, device := w.fleet.key(d)
		ids = append(ids, d)
		for i := range step * sensors {
			fmt.Fprintf(&body, "readings,plant=%s,line=%s,device=%s,sensor=s%d value=%d %d000\n",
				plant, line, device, i%sensors, w.latest(d)+1+i/sensors, at+i/sensors)
		}
	}
	send := func(ctx context.Context, n *node) error {
		status, text, err := w.send(ctx, "post", n, body.String())
		if status == http.StatusBadRequest {
			w.violate("rejected", "node %d refused good readings of devices %v: %s", n.ID, ids, text)
		}
		return err
	}
	ok := w.deliver(ctx, ids, step, send)
	if ok && w.rng.IntN(20) == 0 {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = send(ctx, w.Nodes[w.rng.IntN(len(w.Nodes))]) // Saved already, so it must change nothing.
	}
	return ok
}

// send posts line protocol. Any reply but 204 is also an error.
func (r *run) send(ctx context.Context, what string, n *node, body string) (status int, text []byte, err error) {
	return r.sendAs(ctx, what, n, r.Token, body)
}

func (r *run) sendAs(ctx context.Context, what string, n *node, token, body string) (status int, text []byte, err error) {
	req, err := http.NewRequestWithContext(ctx, "POST", n.HTTPURL+"/api/v2/write?precision=ns", strings.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	req.Header.Set("Authorization", "Token "+token)
	pauses, asked := n.Paused.Mark(), time.Now()
	resp, err := r.http.RoundTrip(req)
	if err != nil {
		r.judgeReply(what, n, pauses, asked, code(err), err)
		return 0, nil, err
	}
	defer resp.Body.Close()
	text, _ = io.ReadAll(io.LimitReader(resp.Body, 4000))
	outcome := ""
	if resp.StatusCode != http.StatusNoContent {
		outcome, err = fmt.Sprint(resp.StatusCode), fmt.Errorf("HTTP %d %s", resp.StatusCode, text)
	}
	if resp.StatusCode == http.StatusServiceUnavailable && resp.Header.Get("Retry-After") == "" {
		r.violate("undocumented", "%s on node %d at %v has no Retry-After: %v", what, n.ID, r.now(), err)
	}
	r.judgeReply(what, n, pauses, asked, outcome, err)
	if strings.Contains(string(text), missingTable) {
		r.checkDeferred(what+" on "+r.place(n), resp.StatusCode)
		// That is an answer and no outage, so callers judge it as they do any line that is turned away.
		return http.StatusBadRequest, text, err
	}
	return resp.StatusCode, text, err
}

const missingTable = "no table is named"

// checkDeferred wants the status that makes a gateway keep its lines for a missing table.
func (h *history) checkDeferred(where string, status int) {
	if status != http.StatusServiceUnavailable {
		h.violate("undocumented", "%s got %d for a missing table", where, status)
	}
}

// bump adds one to the work order of a device or of a plant. The guard makes resending safe.
func (w *writer) bump(ctx context.Context, lo, span int) bool {
	stream, id, unsure := deviceOrder(lo), 1, false
	if span > 1 {
		stream, id = plantOrder(lo), 2
	}
	sql := fmt.Sprintf("UPDATE work_orders SET priority = priority + 1 WHERE %%s AND id = %d AND priority = %d", id, w.latest(stream))
	return w.deliver(ctx, []int{stream}, 1, func(ctx context.Context, n *node) error {
		pauses := n.Paused.Mark()
		res, err := w.scoped(ctx, n.writers, sql, lo, span)
		w.judgeReply("update", n, pauses, res.asked, code(err), err)
		if err == nil && res.affected != int64(span) && (!unsure || res.affected != 0) {
			w.violate("update", "node %d changed %d rows of %d in stream %d at %v", n.ID, res.affected, span, stream, w.now())
		}
		unsure = unsure || !refused(res, err)
		return err
	})
}

// audit runs once the writers have finished. Every node must then show exactly what was written.
// A write that was never acknowledged fails the run, but must not keep a loss from being seen.
func (r *run) audit(ctx context.Context) (err error) {
	unsure := func(ws []write) bool { return len(ws) > 0 && ws[len(ws)-1].acked == never }
	if s := slices.IndexFunc(r.writes[:], unsure); s >= 0 {
		r.violate("audit", "the last write to stream %d was never acknowledged", s)
	}
	for _, n := range r.Nodes {
		for _, sql := range []string{joinSQL, totalSQL} {
			if err := retry(ctx, func() error { return r.ask(ctx, n, query{kind: "audit", span: devices, sql: sql}, 0, never) }); err != nil {
				return err
			}
		}
	}
	var res result
	get := func(sql string, lo, span int) error {
		return retry(ctx, func() (err error) {
			res, err = r.scoped(ctx, r.Nodes[lo%len(r.Nodes)].readers, sql, lo, span)
			return err
		})
	}
	for d := range devices {
		if unsure(r.writes[d]) { // The queries above have judged it.
			continue
		} else if err := get(rawSQL, d, 1); err != nil {
			return err
		}
		r.checkRaw(d, res.rows)
	}
	if err = get("SELECT device, reason FROM rejected_readings WHERE %s LIMIT 3", 0, devices); err == nil && len(res.rows) > 0 {
		r.violate("rejected", "rejected_readings holds good readings: %v", res.rows)
	}
	return err
}
