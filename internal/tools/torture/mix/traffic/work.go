package traffic

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// A Work is a further load, with tables of its own on the fleet's devices. It judges each answer
// as it comes. In its SQL, @ stands for the fleet's name.
type Work struct {
	Schema  []string // each statement is safe to repeat
	Prepare func(ctx context.Context) error
	Clients []Client
	// Audit checks all the data through one node, after the clients have finished.
	Audit func(ctx context.Context, n *Node) error
	// Restored checks a node that holds a backup.
	Restored func(ctx context.Context, n *Node) error
	// BackingUp is called as a backup begins, and gives one more check of the node that will hold it.
	BackingUp func() func(ctx context.Context, n *Node) error
	// Finish runs once, after every audit.
	Finish func(ctx context.Context) error
	Needs  []string // counts that must not be zero
}

// FedByCopy is counted for each copy of a range that a node has loaded from another copy.
const FedByCopy = "copy fed by a copy"

// A Client is copies goroutines, which rest up to pause between steps.
type Client struct {
	Copies int
	Pause  time.Duration
	Step   func(ctx context.Context, w *Writer)
}

// AnyNode draws the node for a request.
func (w *Writer) AnyNode() *Node {
	if n := w.Shaky.Load(); n != nil && w.Rand.IntN(4) == 0 {
		return n
	}
	i := w.Rand.IntN(len(w.Nodes))
	if w.Nodes[i].Away.Load() && w.Rand.IntN(200) > 0 {
		i = (i + 1) % len(w.Nodes)
	}
	return w.Nodes[i]
}

// A Session runs statements on one connection.
type Session func(format string, args ...any) (Result, error)

// Session lends a connection, and ends any transaction that use leaves open.
func (r *Run) Session(ctx context.Context, what string, n *Node, use func(Session) error) error {
	return n.Others.with(func(s *Slot) error {
		err := use(func(format string, args ...any) (Result, error) {
			pauses := n.Paused.Mark()
			res, err := s.Exec(ctx, n.SQLURL, r.Named(fmt.Sprintf(format, args...)))
			r.JudgeReply(what, n, pauses, res.Asked, history.Code(err), err)
			return res, err
		})
		if s.Conn != nil && !s.Conn.IsClosed() && s.Conn.TxStatus() != 'I' {
			if _, err := s.Exec(ctx, n.SQLURL, "ROLLBACK"); err != nil {
				_ = s.Conn.Close(ctx)
			}
		}
		return err
	})
}

// SQL runs one statement in a session of its own.
func (r *Run) SQL(ctx context.Context, what string, n *Node, format string, args ...any) (res Result, err error) {
	err = r.Session(ctx, what, n, func(q Session) (err error) { res, err = q(format, args...); return err })
	return res, err
}

// Refused reports whether a statement is promised to have written nothing, and never to.
func Refused(res Result, err error) bool {
	return err != nil && (res.Asked.IsZero() || slices.Contains([]string{"58000", "53000", "53100", "40001", "23505", "42P01"}, history.Code(err)))
}

// OutcomeOf says what the reply to a statement that commits promises.
func OutcomeOf(res Result, err error) record.Outcome {
	if err == nil {
		return record.Done
	} else if Refused(res, err) {
		return record.Refused
	}
	return record.Unknown
}

// Transaction runs statements in a block, and ends it with COMMIT or ROLLBACK.
func (r *Run) Transaction(ctx context.Context, what string, n *Node, end string, statements ...string) record.Outcome {
	known := record.Refused
	_ = r.Session(ctx, what, n, func(q Session) error { // Each reply has been judged.
		for _, sql := range slices.Concat([]string{"BEGIN"}, statements, []string{end}) {
			res, err := q("%s", sql)
			if sql == "COMMIT" {
				known = OutcomeOf(res, err)
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	return known
}

// Faulty reports whether a fault or a race can explain an error, whatever the request was.
func Faulty(err error) bool {
	return err != nil && slices.Contains(slices.Concat(history.Refusals, history.Ordinary), history.Code(err))
}

// Place names a node and the present time, for a complaint.
func (r *Run) Place(n *Node) string { return fmt.Sprintf("node %d at %v", n.ID, r.Now()) }

// Raise makes floor at least v.
func Raise(floor *atomic.Int64, v int64) {
	for old := floor.Load(); old < v && !floor.CompareAndSwap(old, v); old = floor.Load() {
	}
}

// JudgeReply counts a reply, which must be a documented one. A node that was not paused must
// refuse in time, and must not leave a client waiting for all of SQLTimeout.
func (r *Run) JudgeReply(what string, n *Node, pauses faults.Mark, asked time.Time, outcome string, err error) {
	r.Count(strings.TrimSpace(what + " " + outcome))
	if err == nil {
		return
	}
	r.Example.LoadOrStore("reply "+outcome, err)
	if !slices.Contains(slices.Concat(history.Refusals, history.Ordinary, history.Expected[what]), outcome) {
		r.Violate("undocumented", "%s on node %d at %v: %v", what, n.ID, r.Now(), err)
	}
	if what == history.LargeWrite || asked.IsZero() || n.Paused.Since(pauses) {
		return
	}
	took, starved := time.Since(asked), ""
	if r.stalled.Load() > int64(asked.Sub(r.Began)) {
		starved = " (the harness stalled too)"
	}
	r.Fail(history.Failure{What: what, Outcome: outcome, Node: n.ID, Sent: asked.Sub(r.Began), Took: took, Message: fmt.Sprintf("%.300v%s", err, starved)})
	if outcome == "timeout" && took > HangTime*9/10 {
		r.Violate("silent", "%s on node %d at %v had no reply in %v%s", what, n.ID, asked.Sub(r.Began), took, starved)
	}
	if strings.HasPrefix(what, history.Long) {
		return
	}
	if slices.Contains(history.Refusals, outcome) && took > 2*time.Second {
		r.Count(fmt.Sprintf("refusals after over 2 s (extended protocol: %v)", strings.HasPrefix(err.Error(), "extended")))
	}
	if slices.Contains(history.Refusals, outcome) && took > history.RefuseWithin || outcome == "timeout" && took > SQLTimeout*9/10 {
		kind := "slow"
		if strings.HasPrefix(what, history.Backlog) || what == "history post" {
			kind = "slow-backlog"
		} else if strings.HasPrefix(what, history.Script) {
			kind = "slow-script"
		}
		r.Violate(kind, "%s on node %d at %v took %v%s: %v", what, n.ID, asked.Sub(r.Began), took, starved, err)
	}
}

// WatchStalls notes when this program gets no CPU, so that starvation can be told from a fault.
func (r *Run) WatchStalls(stop context.Context) {
	for last := r.Now(); runner.Sleep(stop, 10*time.Millisecond); last = r.Now() {
		if r.Now()-last > 100*time.Millisecond {
			r.stalled.Store(int64(r.Now()))
			r.Count("checker stalls over 100 ms")
		}
	}
}

// SetUpWork makes the loads' tables, and prepares them.
func (r *Run) SetUpWork(ctx context.Context) error {
	for _, name := range slices.Sorted(maps.Keys(r.Works)) {
		for _, sql := range r.Works[name].Schema {
			if err := Retry(ctx, func() error { _, err := r.SQL(ctx, "setup", r.Nodes[0], "%s", sql); return err }); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		if prepare := r.Works[name].Prepare; prepare != nil {
			if err := prepare(ctx); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

// StartWork starts the loads' clients, which begin nothing after stop ends.
func (r *Run) StartWork(ctx, stop context.Context, wg *sync.WaitGroup) {
	id := 1000
	for _, name := range slices.Sorted(maps.Keys(r.Works)) {
		for _, c := range r.Works[name].Clients {
			for i := range c.Copies {
				w := &Writer{r, r.Rand(id), i}
				id++
				wg.Go(func() {
					for runner.Sleep(stop, time.Duration(w.Rand.Int64N(int64(c.Pause)))) {
						c.Step(ctx, w)
					}
				})
			}
		}
	}
}

// AuditWork has each load audit its data through every node.
func (r *Run) AuditWork(ctx context.Context) error {
	for name, w := range r.Works {
		for i := 0; w.Audit != nil && i < len(r.Nodes); i++ {
			if err := Retry(ctx, func() error { return w.Audit(ctx, r.Nodes[i]) }); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

// FinishWork has each load make its last checks.
func (r *Run) FinishWork(ctx context.Context) error {
	for name, w := range r.Works {
		if w.Finish != nil {
			if err := w.Finish(ctx); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

// EnoughWork fails if a load has not met something that it needs to prove anything.
func (r *Run) EnoughWork() error {
	for _, w := range r.Works {
		for _, what := range w.Needs {
			if r.Counted(what) == 0 {
				return fmt.Errorf("no %q was counted", what)
			}
		}
	}
	return nil
}
