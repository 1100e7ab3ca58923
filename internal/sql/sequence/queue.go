package sequence

import (
	"context"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/sqlstate"
)

// A node's sessions change a counter one at a time, and those that wait share the next change. It is the cluster
// that keeps them waiting, so each is charged as if the steps were its own, and leaves at its own deadline.

const (
	// promptAnswer is the start of a wait, which does not count, as in the router.
	promptAnswer = 30 * time.Millisecond
	// lastGrace is the most time that an old request has left when the router gives up on its trouble.
	lastGrace = 100*time.Millisecond + promptAnswer
)

// draw is a run of values that some sessions take together.
type draw struct {
	// The counter's mu guards these. members counts the sessions that wait for it, and patient those of them that are.
	count            int64
	members, patient int
	// The rest may be read once done is closed.
	done  chan struct{}
	first int64
	err   error
	// spent means that the request which carried it out had no time left, though others may.
	spent bool
	// hiddenSets is the counter's, as the values were taken.
	hiddenSets int64
}

// taken is the first of a run of values, and the counter's hiddenSets at that time.
type taken struct{ first, hiddenSets int64 }

// take takes count new values.
func (c *counter) take(ctx context.Context, w backend.Writer, count int64) (taken, error) {
	for wait := c.newWait(ctx); ; {
		d, offset := c.join(count, wait.patient)
		led, err := c.finish(ctx, w, d, wait)
		if err != nil {
			// Its values are skipped.
			return taken{}, err
		}
		if d.err == nil || led || !d.spent || wait.left() <= lastGrace {
			return taken{c.after(d.first, offset), d.hiddenSets}, d.err
		}
	}
}

func (c *counter) join(count int64, patient bool) (d *draw, offset int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		c.open = &draw{done: make(chan struct{})}
	}
	d, offset = c.open, c.open.count
	d.count += count
	d.members++
	if patient {
		d.patient++
	}
	return d, offset
}

func (c *counter) leave(d *draw, patient bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if patient {
		d.patient--
	}
	if d.members--; d.members == 0 && c.open == d {
		c.open = nil
	}
}

// finish waits until d is done, and reports whether the caller carried it out.
// Every member waits for the turn, so none depends on another's staying.
func (c *counter) finish(ctx context.Context, w backend.Writer, d *draw, wait *counterWait) (led bool, _ error) {
	defer c.leave(d, wait.patient)
	for {
		if turn, err := wait.until(d.done); !turn {
			return false, err
		}
		if c.claim(d, wait.patient) {
			c.carryOut(context.WithoutCancel(wait.rest(ctx)), w, d)
			return true, nil
		}
		c.saving.Unlock()
	}
}

// claim closes d to newcomers, unless it is done or is better left to a patient member. The caller holds saving.
func (c *counter) claim(d *draw, patient bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open != d || !patient && d.patient > 0 {
		return false
	}
	c.open = nil
	return true
}

// carryOut releases saving. Each attempt also serves those who have come since the last, so that they
// need not sit out a contest with other nodes before their own.
func (c *counter) carryOut(ctx context.Context, w backend.Writer, own *draw) {
	// If the change panics, the others get this error.
	draws, err := []*draw{own}, sqlstate.LostConflict()
	defer func() {
		for _, d := range draws {
			d.err, d.spent = err, backend.TimesheetOf(ctx).Left() <= lastGrace
			close(d.done)
		}
		c.saving.Unlock()
	}()
	err = c.change(ctx, w, nil, func(next int64) int64 {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.open != nil {
			draws, c.open = append(draws, c.open), nil
		}
		for _, d := range draws {
			d.first, d.hiddenSets = next, hiddenSets(c.stored)
			next = c.after(next, d.count)
		}
		return next
	})
}

// progress is the time in which the changes of a counter have gone from one short step to the next.
type progress struct {
	mu          sync.Mutex
	from, until time.Time
	// failed means that the last change did, so the next starts in the same trouble.
	failed bool
}

// follow notes the steps of a change until end is called. request may be nil.
func (p *progress) follow(request *backend.Timesheet) (end func(error)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.failed {
		p.until = time.Now()
	}
	if request != nil {
		request.OnStep.Store(new(p.step))
	}
	return func(err error) {
		if request != nil {
			request.OnStep.Store(nil)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.failed = err != nil
	}
}

func (p *progress) step() {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if now.Sub(p.until) >= promptAnswer+backend.HeldUpFrom {
		p.from = now
	}
	p.until = now
}

// since returns how much of it came after a moment, and up to when it has counted.
func (p *progress) since(moment time.Time) (time.Duration, time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.until.After(moment) {
		return 0, moment
	}
	return min(p.until.Sub(moment), p.until.Sub(p.from)), p.until
}

// counterWait is a request's wait for others' changes of a counter.
type counterWait struct {
	counter *counter
	// request may be nil.
	request *backend.Timesheet
	// A patient request is not ended by short steps. A long one is patient, and has no deadline but that for one outage.
	patient, long bool
	// The wait has been charged up to charged, and progress deducted up to excused. stuck is the difference.
	charged, excused time.Time
	stuck            time.Duration
}

func (c *counter) newWait(ctx context.Context) *counterWait {
	request, counts := backend.TimesheetOf(ctx), time.Now().Add(promptAnswer)
	long := request.Left() == backend.Forever
	return &counterWait{counter: c, request: request, patient: long || request.ManySteps.Load(), long: long, charged: counts, excused: counts}
}

// until waits until it holds saving, which it reports, or until done is closed.
func (w *counterWait) until(done <-chan struct{}) (turn bool, _ error) {
	defer w.charge()
	for {
		select {
		case <-done:
			return false, nil
		case <-w.counter.saving:
			return true, nil
		case <-time.After(max(w.left(), 0) + max(time.Until(w.charged), 0)):
			if w.charge(); w.left() <= 0 {
				return false, backend.OutOfTime()
			}
		}
	}
}

func (w *counterWait) charge() {
	var excused time.Duration
	if w.patient {
		excused, w.excused = w.counter.progress.since(w.excused)
	}
	waited := max(time.Since(w.charged), 0)
	w.charged, w.stuck = w.charged.Add(waited), w.stuck+waited-excused
	if w.request != nil {
		w.request.Waited.Add(int64(waited))
		w.request.Excused.Add(int64(excused))
	}
}

// left returns how much more waiting ends the request.
func (w *counterWait) left() time.Duration {
	if w.request != nil && w.request.Left() == backend.Forever {
		return backend.EndAfter - w.stuck
	}
	return w.request.Left()
}

// rest returns the context for the change that follows the wait. A long request would otherwise wait twice for one outage.
func (w *counterWait) rest(ctx context.Context) context.Context {
	if w.request == nil || !w.long || w.stuck < backend.HeldUpFrom {
		return ctx
	}
	return backend.WithArrival(ctx, backend.ArrivedAt(time.Now().Add(-w.stuck)))
}

// latch is a lock that is taken by receiving, so that a wait for it can end.
type latch chan struct{}

func (l latch) Lock()   { <-l }
func (l latch) Unlock() { l <- struct{}{} }

func (l latch) TryLock() bool {
	select {
	case <-l:
		return true
	default:
		return false
	}
}
