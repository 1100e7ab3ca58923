// Package traffic sends the requests of a mix, and holds every reply to the promised errors and times. It has the base load,
// in which each stream counts up under one writer, and runs the further loads that it is given.
//
// Any goroutine may use a Run. A Writer belongs to one.
package traffic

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
	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/runner"
)

// The base load's size, and its one limit of waiting.
const (
	Gateways = fleet.Devices / fleet.Plants // each serves one device in every plant, so requests cross ranges
	Patience = time.Minute                  // for recovery, for the last writes, and for each step of the audit
)

// A Run is the clients of one cluster and their history.
type Run struct {
	*Cluster
	history.History
	Fleet   fleet.Fleet
	Seed    uint64
	Began   time.Time
	HTTP    *http.Transport
	Focus   atomic.Pointer[int]  // a device that should draw half of the queries
	Shaky   atomic.Pointer[Node] // one that keeps stopping, and should have many requests under way
	Example sync.Map             // an error message for each error code

	Retention, Duration time.Duration
	BenchFlags          string
	UpgradeTo           string
	Works               map[string]*Work
	Firewall            *faults.Firewall // nil unless a fault cuts it
	Bucket              *runner.Process  // the S3 server, if a fault needs one
	Flooded             atomic.Bool
	stalled             atomic.Int64 // when this program last overslept by 100 ms
	Stopped             atomic.Bool  // the clients should finish
	StopTime            atomic.Int64
	ForgetfulUntil      atomic.Int64 // the end of the last fault that rebooted a machine beside another's trouble, or history.Never while it lasts
	BackingUp           sync.RWMutex // a correction, or dropping a table of readings, would fail a backup, as documented
}

// StoppedAt returns when the clients were told to finish.
func (r *Run) StoppedAt() history.Instant { return history.Instant(r.StopTime.Load()) }

// Now is the time base of the history.
func (r *Run) Now() history.Instant { return time.Since(r.Began) }

// Rand returns the random numbers of one client.
func (r *Run) Rand(id int) *rand.Rand { return rand.New(rand.NewPCG(r.Seed, uint64(id))) }

// Retry repeats try until it succeeds or patience runs out.
func Retry(ctx context.Context, try func() error) error { return runner.Retry(ctx, Patience, try) }

// Scoped runs sql with its %s replaced by a filter on span devices from lo.
func (r *Run) Scoped(ctx context.Context, p *pool, sql string, lo, span int) (Result, error) {
	plant, line, device := r.Fleet.Key(lo)
	where, args := "plant = $1 AND line = $2 AND device = $3", []any{plant, line, device}
	switch span {
	case fleet.PerLine:
		where, args = "plant = $1 AND line = $2", args[:2]
	case fleet.PerPlant:
		where, args = "plant = $1", args[:1]
	case fleet.Devices:
		last, _, _ := r.Fleet.Key(fleet.Devices - 1)
		where, args = "plant BETWEEN $1 AND $2", []any{plant, last}
	}
	return p.Exec(ctx, fmt.Sprintf(sql, where), args...)
}

// SetUp makes every row that a query can return, so that a missing one is always an error.
func (r *Run) SetUp(ctx context.Context) error {
	for d := range fleet.Devices {
		plant, line, device := r.Fleet.Key(d)
		if err := Retry(ctx, func() error {
			_, err := r.Nodes[d%len(r.Nodes)].Writers.Exec(ctx, `INSERT INTO work_orders (plant, line, device, id, status, priority)
				VALUES ($1, $2, $3, 1, 'open', 0), ($1, $2, $3, 2, 'open', 0)`, plant, line, device)
			if history.Code(err) == "23505" { // An earlier attempt went through.
				return nil
			}
			return err
		}); err != nil {
			return err
		}
	}
	for g := range Gateways {
		if w := (Writer{r, r.Rand(g), g}); !w.post(ctx, g) {
			return fmt.Errorf("the first readings were not acknowledged")
		}
	}
	return nil
}

// Load starts the clients. They begin nothing after stop ends, and give up when ctx does.
func (r *Run) Load(ctx, stop context.Context, wg *sync.WaitGroup, qps int) {
	id := Gateways
	loop := func(step func(w *Writer) bool) {
		w := &Writer{r, r.Rand(id), id}
		id++
		wg.Go(func() {
			for runner.Sleep(stop, time.Duration(w.Rand.IntN(150))*time.Millisecond) && step(w) {
			}
		})
	}
	for g := range Gateways {
		loop(func(w *Writer) bool { return w.post(ctx, g) })
	}
	for lo := 0; lo < fleet.Devices; lo += fleet.PerLine {
		turn := 0
		loop(func(w *Writer) bool { turn++; return w.bump(ctx, lo+turn%fleet.PerLine, 1) })
	}
	for lo := 0; lo < fleet.Devices; lo += fleet.PerPlant {
		loop(func(w *Writer) bool { return w.bump(ctx, lo, fleet.PerPlant) })
	}
	for i, n := range r.Nodes {
		rng := r.Rand(id + i)
		wg.Go(func() { // Open loop: a slow answer does not delay the next query's due time.
			for due := r.Now(); runner.Sleep(stop, due-r.Now()); due += history.Instant(rng.ExpFloat64() * 1e9 * float64(len(r.Nodes)) / float64(qps)) {
				d, q, at := rng.IntN(fleet.Devices), 0, due
				for share := rng.IntN(100); share >= history.Queries[q].Share; q++ {
					share -= history.Queries[q].Share
				}
				if aim, focus := rng.IntN(2) == 0, r.Focus.Load(); aim && focus != nil {
					d = *focus
				}
				wg.Go(func() { _ = r.Ask(ctx, n, history.Queries[q], d, at) }) // The history has the error.
			}
		})
	}
}

// Ask sends one query and records it.
func (r *Run) Ask(ctx context.Context, n *Node, q history.Query, d int, due history.Instant) error {
	lo := d - d%q.Span
	pauses := n.Paused.Mark()
	res, err := r.Scoped(ctx, n.Readers, q.SQL, lo, q.Span)
	r.JudgeReply("query", n, pauses, res.Asked, history.Code(err), err)
	rd := &history.Read{Kind: q.Kind, Node: n.ID, Lo: lo, Hi: lo + q.Span, Due: due, Sent: history.Never, Replied: r.Now(), Err: history.Code(err), Why: err}
	if !res.Sent.IsZero() {
		rd.Sent = res.Sent.Sub(r.Began)
	}
	switch {
	case err != nil:
		r.Example.LoadOrStore("query "+rd.Err, err)
	case q.SQL != history.TotalSQL:
		r.Fold(r.Fleet, rd, res.Rows, q.SQL == history.JoinSQL)
	case len(res.Rows) == 1 && len(res.Rows[0]) == 2:
		rd.Total = &[2]float64{fleet.Number(res.Rows[0][0]), fleet.Number(res.Rows[0][1])}
	default:
		r.Violate("rows", "%v: malformed answer %v", rd, res.Rows)
	}
	r.Mutex.Lock()
	defer r.Mutex.Unlock()
	r.Reads = append(r.Reads, rd)
	return err
}

// A Writer has one write in flight at a time. It keeps mostly to one node until that fails it.
type Writer struct {
	*Run
	Rand *rand.Rand
	Home int
}

// deliver raises the streams by step, trying node after node, and reports whether it succeeded.
func (w *Writer) deliver(ctx context.Context, ids []int, step int64, try func(context.Context, *Node) error) bool {
	if w.Rand.IntN(50) == 0 {
		w.Home++
	}
	done, silence := history.Write{Sent: w.Now(), Acked: history.Never}, time.Second
	err := Retry(ctx, func() error {
		n := w.Nodes[w.Home%len(w.Nodes)]
		done.Nodes = append(done.Nodes, n.ID)
		ctx, cancel := context.WithTimeout(ctx, silence)
		defer cancel()
		err := try(ctx, n)
		if err != nil {
			w.Example.LoadOrStore("write "+history.Code(err), err)
			w.Home, silence = w.Home+1, min(2*silence, 4*time.Second)
		} else {
			done.Acked = w.Now()
		}
		return err
	})
	for _, s := range ids {
		done.Value = w.Latest(s) + step
		w.Writes[s] = append(w.Writes[s], done)
	}
	return err == nil
}

// post sends the next readings of a gateway's sensors in one request, and sometimes repeats it.
func (w *Writer) post(ctx context.Context, gateway int) bool {
	var body strings.Builder
	var ids []int
	step, at := 1+w.Rand.Int64N(2), w.Began.UnixMicro()+w.Now().Microseconds()
	for d := gateway; d < fleet.Devices; d += Gateways {
		plant, line, device := w.Fleet.Key(d)
		ids = append(ids, d)
		for i := range step * fleet.Sensors {
			fmt.Fprintf(&body, "readings,plant=%s,line=%s,device=%s,sensor=s%d value=%d %d000\n",
				plant, line, device, i%fleet.Sensors, w.Latest(d)+1+i/fleet.Sensors, at+i/fleet.Sensors)
		}
	}
	send := func(ctx context.Context, n *Node) error {
		status, text, err := w.Send(ctx, "post", n, body.String())
		if status == http.StatusBadRequest {
			w.Violate("rejected", "node %d refused good readings of devices %v: %s", n.ID, ids, text)
		}
		return err
	}
	ok := w.deliver(ctx, ids, step, send)
	if ok && w.Rand.IntN(20) == 0 {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = send(ctx, w.Nodes[w.Rand.IntN(len(w.Nodes))]) // Saved already, so it must change nothing.
	}
	return ok
}

// Send posts line protocol. Any reply but 204 is also an error.
func (r *Run) Send(ctx context.Context, what string, n *Node, body string) (status int, text []byte, err error) {
	return r.SendAs(ctx, what, n, r.Token, body)
}

// SendAs is Send with another token.
func (r *Run) SendAs(ctx context.Context, what string, n *Node, token, body string) (status int, text []byte, err error) {
	return r.send(ctx, what, n, http.Header{"Authorization": {"Token " + token}}, body)
}

// SendBy is Send with a deadline, which is a stamp of the cluster's clock.
func (r *Run) SendBy(ctx context.Context, what string, n *Node, deadline int64, body string) (status int, text []byte, err error) {
	return r.send(ctx, what, n, http.Header{"Authorization": {"Token " + r.Token}, "X-Shoal-Deadline": {fmt.Sprint(deadline)}}, body)
}

func (r *Run) send(ctx context.Context, what string, n *Node, header http.Header, body string) (status int, text []byte, err error) {
	req, err := http.NewRequestWithContext(ctx, "POST", n.HTTPURL+"/api/v2/write?precision=ns", strings.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	req.Header = header
	pauses, asked := n.Paused.Mark(), time.Now()
	resp, err := r.HTTP.RoundTrip(req)
	if err != nil {
		r.JudgeReply(what, n, pauses, asked, history.Code(err), err)
		return 0, nil, err
	}
	defer resp.Body.Close()
	text, _ = io.ReadAll(io.LimitReader(resp.Body, 4000))
	outcome := ""
	if resp.StatusCode != http.StatusNoContent {
		outcome, err = fmt.Sprint(resp.StatusCode), fmt.Errorf("HTTP %d %s", resp.StatusCode, text)
	}
	if resp.StatusCode == http.StatusServiceUnavailable && resp.Header.Get("Retry-After") == "" {
		r.Violate("undocumented", "%s on node %d at %v has no Retry-After: %v", what, n.ID, r.Now(), err)
	}
	r.JudgeReply(what, n, pauses, asked, outcome, err)
	if strings.Contains(string(text), history.MissingTable) {
		r.CheckDeferred(what+" on "+r.Place(n), resp.StatusCode)
		// That is an answer and no outage, so callers judge it as they do any line that is turned away.
		return http.StatusBadRequest, text, err
	}
	return resp.StatusCode, text, err
}

// bump adds one to the work order of a device or of a plant. The guard makes resending safe.
func (w *Writer) bump(ctx context.Context, lo, span int) bool {
	stream, id, unsure := fleet.DeviceOrder(lo), 1, false
	if span > 1 {
		stream, id = fleet.PlantOrder(lo), 2
	}
	sql := fmt.Sprintf("UPDATE work_orders SET priority = priority + 1 WHERE %%s AND id = %d AND priority = %d", id, w.Latest(stream))
	return w.deliver(ctx, []int{stream}, 1, func(ctx context.Context, n *Node) error {
		pauses := n.Paused.Mark()
		res, err := w.Scoped(ctx, n.Writers, sql, lo, span)
		w.JudgeReply("update", n, pauses, res.Asked, history.Code(err), err)
		if err == nil && res.Affected != int64(span) && (!unsure || res.Affected != 0) {
			w.Violate("update", "node %d changed %d rows of %d in stream %d at %v", n.ID, res.Affected, span, stream, w.Now())
		}
		unsure = unsure || !Refused(res, err)
		return err
	})
}

// Audit runs once the writers have finished. Every node must then show exactly what was written.
// A write that was never acknowledged fails the run, but must not keep a loss from being seen.
func (r *Run) Audit(ctx context.Context) (err error) {
	unsure := func(ws []history.Write) bool { return len(ws) > 0 && ws[len(ws)-1].Acked == history.Never }
	if s := slices.IndexFunc(r.Writes[:], unsure); s >= 0 {
		r.Violate("audit", "the last write to stream %d was never acknowledged", s)
	}
	for _, n := range r.Nodes {
		for _, sql := range []string{history.JoinSQL, history.TotalSQL} {
			if err := Retry(ctx, func() error {
				return r.Ask(ctx, n, history.Query{Kind: "audit", Span: fleet.Devices, SQL: sql}, 0, history.Never)
			}); err != nil {
				return err
			}
		}
	}
	var res Result
	get := func(sql string, lo, span int) error {
		return Retry(ctx, func() (err error) {
			res, err = r.Scoped(ctx, r.Nodes[lo%len(r.Nodes)].Readers, sql, lo, span)
			return err
		})
	}
	for d := range fleet.Devices {
		if unsure(r.Writes[d]) { // The queries above have judged it.
			continue
		} else if err := get(history.RawSQL, d, 1); err != nil {
			return err
		}
		r.CheckRaw(d, res.Rows)
	}
	if err = get("SELECT device, reason FROM rejected_readings WHERE %s LIMIT 3", 0, fleet.Devices); err == nil && len(res.Rows) > 0 {
		r.Violate("rejected", "rejected_readings holds good readings: %v", res.Rows)
	}
	return err
}
