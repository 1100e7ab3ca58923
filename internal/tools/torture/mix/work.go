package mix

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
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// A work is a further load, with tables of its own on the fleet's devices. It judges each answer
// as it comes. In its SQL, @ stands for the fleet's name.
type work struct {
	schema  []string // each statement is safe to repeat
	prepare func(ctx context.Context) error
	clients []client
	// audit checks all the data through one node, after the clients have finished.
	audit func(ctx context.Context, n *node) error
	// restored checks a node that holds a backup.
	restored func(ctx context.Context, n *node) error
	// backingUp is called as a backup begins, and gives one more check of the node that will hold it.
	backingUp func() func(ctx context.Context, n *node) error
	// finish runs once, after every audit.
	finish func(ctx context.Context) error
	needs  []string // counts that must not be zero
}

// A client is copies goroutines, which rest up to pause between steps.
type client struct {
	copies int
	pause  time.Duration
	step   func(ctx context.Context, w *writer)
}

var workloads = map[string]func(*run) *work{
	"bank": newBank, "upsert": newUpsert, "rekey": newRekey, "bulk": newBulk, "births": newBirths, "ddl": newDDL,
	"history": newArchive, "expiry": newExpiry, "rejects": newRejects, "hot": newHot, "backup": newBackup,
	"fixes": newFixes, "catalog": newCatalog, "access": newAccess, "pages": newPages, "hold": newHold, "doomed": newDoomed, "sparse": newSparse, "tickets": newTickets, "bench": newBench,
	"backlog": newBacklog, "scripts": newScripts, "clock": newClock, "serials": newSerials,
	"late": newLate, "frozen": newFrozen, "sealed": newSealed, "reorder": newReorder, "locks": newLocks, "plants": newPlants, "increments": newIncrements,
	"undo": newUndo, "rollups": newRollups, "renames": newRenames, "copies": newCopies, "instants": newInstants, "ingest": newIngest, "cancels": newCancels,
	"cursors": newCursors, "local": newLocal, "unblocked": newUnblocked,
	"additions": newAdditions, "unheld": newUnheld, "relayed": newRelayed, "erase": newErase, "mqtt": newMQTT, "cold": newCold,
}

const keyColumns = "plant text, line text, device text"

// at and where spell a device's key as values and as a filter.
func (f fleet) at(d int) string {
	plant, line, device := f.key(d)
	return fmt.Sprintf("'%s', '%s', '%s'", plant, line, device)
}

func (f fleet) where(d int) string {
	plant, line, device := f.key(d)
	return fmt.Sprintf("plant = '%s' AND line = '%s' AND device = '%s'", plant, line, device)
}

func (w *writer) any() *node {
	if n := w.shaky.Load(); n != nil && w.rng.IntN(4) == 0 {
		return n
	}
	i := w.rng.IntN(len(w.Nodes))
	if w.Nodes[i].away.Load() && w.rng.IntN(200) > 0 {
		i = (i + 1) % len(w.Nodes)
	}
	return w.Nodes[i]
}

// A session runs statements on one connection.
type session func(format string, args ...any) (result, error)

// session lends a connection, and ends any transaction that use leaves open.
func (r *run) session(ctx context.Context, what string, n *node, use func(session) error) error {
	return n.others.with(func(s *slot) error {
		err := use(func(format string, args ...any) (result, error) {
			pauses := n.Paused.Mark()
			res, err := s.exec(ctx, n.SQLURL, r.named(fmt.Sprintf(format, args...)))
			r.judgeReply(what, n, pauses, res.asked, code(err), err)
			return res, err
		})
		if s.conn != nil && !s.conn.IsClosed() && s.conn.TxStatus() != 'I' {
			if _, err := s.exec(ctx, n.SQLURL, "ROLLBACK"); err != nil {
				_ = s.conn.Close(ctx)
			}
		}
		return err
	})
}

func (r *run) sql(ctx context.Context, what string, n *node, format string, args ...any) (res result, err error) {
	err = r.session(ctx, what, n, func(q session) (err error) { res, err = q(format, args...); return err })
	return res, err
}

// refused reports whether a statement is promised to have written nothing, and never to.
func refused(res result, err error) bool {
	return err != nil && (res.asked.IsZero() || slices.Contains([]string{"58000", "53000", "53100", "40001", "23505", "42P01"}, code(err)))
}

func outcomeOf(res result, err error) record.Outcome {
	if err == nil {
		return record.Done
	} else if refused(res, err) {
		return record.Refused
	}
	return record.Unknown
}

// transaction runs statements in a block, and ends it with COMMIT or ROLLBACK.
func (r *run) transaction(ctx context.Context, what string, n *node, end string, statements ...string) record.Outcome {
	known := record.Refused
	_ = r.session(ctx, what, n, func(q session) error { // Each reply has been judged.
		for _, sql := range slices.Concat([]string{"BEGIN"}, statements, []string{end}) {
			res, err := q("%s", sql)
			if sql == "COMMIT" {
				known = outcomeOf(res, err)
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	return known
}

// faulty reports whether a fault or a race can explain an error, whatever the request was.
func faulty(err error) bool {
	return err != nil && slices.Contains(slices.Concat(refusals, ordinary), code(err))
}

// checkCode wants a reply to have one SQLSTATE, or none.
func (h *history) checkCode(kind, what string, err error, want string) bool {
	if code(err) != want {
		h.violate(kind, "%s should get %q, and got %v", what, want, err)
	}
	return code(err) == want
}

func (r *run) place(n *node) string { return fmt.Sprintf("node %d at %v", n.ID, r.now()) }

// raise makes floor at least v.
func raise(floor *atomic.Int64, v int64) {
	for old := floor.Load(); old < v && !floor.CompareAndSwap(old, v); old = floor.Load() {
	}
}

// Replies that any request may get, and those that only one kind may.
var (
	refusals = []string{"58000", "53000", "40003", "503"}
	ordinary = []string{"", "40001", "57P01", "57P03", "timeout", "other", "400"}
	expected = map[string][]string{"claim": {"23505"}, "ddl": {"42P01"}, "catalog read": {"42P01", "0A000"},
		"access post": {"401"}, script + "message": {"22012"}, long + "hold": {"72000"},
		long + "roll-up step": {"55000", "42P01"}, "rename": {"42P01", "42P07"}, "old name": {"42P01"}, "renamed insert": {"23000", "42P01"},
		"copy read": {"42P01"}, "hasty write": {"57014"}, "unheld": {"0A000"}}
)

// largeWrite names the requests that promises.md exempts from the time limits.
const largeWrite = "large write"

// How the names of some requests begin. A long one is old by its own doing, and must only be answered
// at all. The other two are held to the 2 s under names of their own, as the documents now exempt them.
const (
	long    = "long "
	backlog = "backlog "
	script  = "script "
)

// judgeReply counts a reply, which must be a documented one. A node that was not paused must
// refuse in time, and must not leave a client waiting for all of sqlTimeout.
func (r *run) judgeReply(what string, n *node, pauses faults.Mark, asked time.Time, outcome string, err error) {
	r.Count(strings.TrimSpace(what + " " + outcome))
	if err == nil {
		return
	}
	r.example.LoadOrStore("reply "+outcome, err)
	if !slices.Contains(slices.Concat(refusals, ordinary, expected[what]), outcome) {
		r.violate("undocumented", "%s on node %d at %v: %v", what, n.ID, r.now(), err)
	}
	if what == largeWrite || asked.IsZero() || n.Paused.Since(pauses) {
		return
	}
	took, starved := time.Since(asked), ""
	if r.stalled.Load() > int64(asked.Sub(r.began)) {
		starved = " (the checker stalled too)"
	}
	r.fail(failure{what, outcome, n.ID, asked.Sub(r.began), took, fmt.Sprintf("%.300v%s", err, starved)})
	if outcome == "timeout" && took > hangTime*9/10 {
		r.violate("silent", "%s on node %d at %v had no reply in %v%s", what, n.ID, asked.Sub(r.began), took, starved)
	}
	if strings.HasPrefix(what, long) {
		return
	}
	if slices.Contains(refusals, outcome) && took > 2*time.Second {
		r.Count(fmt.Sprintf("refusals after over 2 s (extended protocol: %v)", strings.HasPrefix(err.Error(), "extended")))
	}
	if slices.Contains(refusals, outcome) && took > refuseWithin || outcome == "timeout" && took > sqlTimeout*9/10 {
		kind := "slow"
		if strings.HasPrefix(what, backlog) || what == "history post" {
			kind = "slow-backlog"
		} else if strings.HasPrefix(what, script) {
			kind = "slow-script"
		}
		r.violate(kind, "%s on node %d at %v took %v%s: %v", what, n.ID, asked.Sub(r.began), took, starved, err)
	}
}

// watchStalls notes when this program gets no CPU, so that starvation can be told from a fault.
func (r *run) watchStalls(stop context.Context) {
	for last := r.now(); runner.Sleep(stop, 10*time.Millisecond); last = r.now() {
		if r.now()-last > 100*time.Millisecond {
			r.stalled.Store(int64(r.now()))
			r.Count("checker stalls over 100 ms")
		}
	}
}

func (r *run) setUpWork(ctx context.Context) error {
	for _, name := range slices.Sorted(maps.Keys(r.works)) {
		for _, sql := range r.works[name].schema {
			if err := retry(ctx, func() error { _, err := r.sql(ctx, "setup", r.Nodes[0], "%s", sql); return err }); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		if prepare := r.works[name].prepare; prepare != nil {
			if err := prepare(ctx); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

func (r *run) startWork(ctx, stop context.Context, wg *sync.WaitGroup) {
	id := 1000
	for _, name := range slices.Sorted(maps.Keys(r.works)) {
		for _, c := range r.works[name].clients {
			for i := range c.copies {
				w := &writer{r, r.rng(id), i}
				id++
				wg.Go(func() {
					for runner.Sleep(stop, time.Duration(w.rng.Int64N(int64(c.pause)))) {
						c.step(ctx, w)
					}
				})
			}
		}
	}
}

func (r *run) auditWork(ctx context.Context) error {
	for name, w := range r.works {
		for i := 0; w.audit != nil && i < len(r.Nodes); i++ {
			if err := retry(ctx, func() error { return w.audit(ctx, r.Nodes[i]) }); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

func (r *run) finishWork(ctx context.Context) error {
	for name, w := range r.works {
		if w.finish != nil {
			if err := w.finish(ctx); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

func (r *run) enoughWork() error {
	for _, w := range r.works {
		for _, what := range w.needs {
			if r.Counted(what) == 0 {
				return fmt.Errorf("no %q was counted", what)
			}
		}
	}
	return nil
}

// newHot piles queries on one device or line, and moves on every 15 s. That brings read replicas.
func newHot(r *run) *work {
	return &work{needs: []string{"event add_read_replica"}, clients: []client{{3, 3 * time.Millisecond, func(ctx context.Context, w *writer) {
		turn := int(r.now() / (15 * time.Second))
		if r.ask(ctx, w.any(), queries[1+2*(turn%2)], r.rng(-2-turn).IntN(devices), r.now()) != nil {
			runner.Sleep(ctx, 20*time.Millisecond)
		}
	}}}}
}
