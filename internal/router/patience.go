package router

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"shoal/internal/catalog"
	"shoal/internal/clock"
	"shoal/internal/cluster"
	"shoal/internal/replica"
	"shoal/internal/sqlstate"
	"shoal/internal/topology"
)

const (
	// giveUpAfter is the age at which a request stops asking for keys that nobody serves.
	giveUpAfter = 1500 * time.Millisecond
	// endAfter is the age at which a request that has been held up ends, whatever it is
	// waiting for. No later fault can then put off its refusal.
	endAfter = 1850 * time.Millisecond
	// A request has been held up once it has waited heldUp in all. The first promptAnswer
	// of each wait for an answer does not count.
	heldUp       = 400 * time.Millisecond
	promptAnswer = 30 * time.Millisecond
	// longWork is the work that makes a request a long one, which endAfter does not end.
	longWork = 200 * time.Millisecond
	// electionTime is how long a range may take to find a new leader.
	electionTime = 200 * time.Millisecond
	// lastWord is what late trouble gets, and how long a long request that is giving up
	// waits for a reply on its way.
	lastWord = 100 * time.Millisecond
	// forever is far enough from overflow to be added to.
	forever = time.Duration(math.MaxInt64 / 4)
)

// patience says how long a request may still wait. The node's own work has no request,
// and counts as long.
type patience struct{ request *cluster.Timesheet }

func patienceOf(ctx context.Context) patience { return patience{cluster.TimesheetOf(ctx)} }

func (p patience) long() bool {
	return p.request == nil || p.request.Worked.Load() >= int64(longWork)
}

func (p patience) age() time.Duration {
	if p.request == nil {
		return forever
	}
	return p.request.Age()
}

func (p patience) waited() time.Duration {
	if p.request == nil {
		return 0
	}
	return time.Duration(p.request.Waited.Load())
}

func (p patience) noteWait(length time.Duration) {
	if p.request != nil && length > 0 {
		p.request.Waited.Add(int64(length))
	}
}

func (p patience) noteWork(length time.Duration) {
	if p.request != nil {
		p.request.Worked.Add(int64(length))
	}
}

func (p patience) noteContention() {
	if p.request != nil {
		p.request.Contended.Store(true)
	}
}

// left returns how much more waiting ends the request.
func (p patience) left() time.Duration {
	if p.long() {
		return forever
	}
	return max(endAfter-p.age(), heldUp-p.waited())
}

func (p patience) ended() bool { return p.waited() >= heldUp && p.left() <= 0 }

// leftForTrouble returns how much longer trouble of the given length may last.
func (p patience) leftForTrouble(lasted time.Duration) time.Duration {
	age := p.age()
	if !p.long() {
		return max(giveUpAfter-age, heldUp-lastWord-p.waited(), lastWord-lasted)
	}
	if age-lasted < giveUpAfter {
		return max(giveUpAfter-age, electionTime-lasted)
	}
	return giveUpAfter - lasted
}

// explain returns the error for a request whose patience has ended in cause. One that
// other transactions kept until after its time for refusals has lost to them.
func (p patience) explain(cause error) error {
	if p.long() || !p.request.Contended.Load() || p.age() < endAfter+promptAnswer || !sqlstate.Is(cause, sqlstate.Unavailable) {
		return cause
	}
	return sqlstate.Errorf(sqlstate.Conflict, "could not commit before other transactions, and then %v", cause)
}

// outOfTime ends a request that has been held up, though nothing is known to lack a majority.
func outOfTime() *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.Overloaded, "the cluster is answering too slowly; try again")
}

// arrival is a cluster.Arrival by the Scheduler's timer.
type arrival struct {
	router *Router
	at     time.Duration
}

func (a *arrival) Age() time.Duration { return a.router.now() - a.at }

// withAge returns a context whose request arrived that long ago, and has waited ever since.
func (r *Router) withAge(ctx context.Context, age time.Duration, long bool) *cluster.Timesheet {
	request := cluster.WithArrival(ctx, &arrival{r, r.now() - age})
	if long {
		request.Worked.Store(int64(longWork))
	}
	return request
}

// withArrival makes the steps of one call share their patience, if its caller has not.
// A large write is long, and starts afresh: its statement may have spent the time making it.
func (r *Router) withArrival(ctx context.Context, large bool) context.Context {
	if !large && cluster.TimesheetOf(ctx) != nil {
		return ctx
	}
	return r.withAge(ctx, 0, large)
}

// within takes a step that needs a majority of the clock or of the meta range, within
// the request's patience.
func within[T any](ctx context.Context, r *Router, what string, step func(context.Context) (T, error)) (T, error) {
	p := patienceOf(ctx)
	began, left := r.now(), min(p.left(), giveUpAfter+lastWord)
	bounded, cancel := r.config.Scheduler.WithTimeout(ctx, left)
	defer cancel()
	result, err := step(bounded)
	// A wait that outlasts its limit was this node's own stall.
	if took := r.now() - began; took <= left+electionTime {
		p.noteWait(took - promptAnswer)
	}
	switch {
	case err == nil || ctx.Err() != nil:
	case !errors.Is(err, context.DeadlineExceeded) && !sqlstate.Is(err, sqlstate.Unavailable):
	case r.lightGate.refusedAfter(began):
		// This node may only have been too busy to hear the answer.
		err = r.shed()
	case bounded.Err() == nil:
		err = p.explain(err)
	case left < electionTime:
		err = outOfTime()
	default:
		err = p.explain(sqlstate.Errorf(sqlstate.Unavailable, "%s has no majority that this node can reach", what))
	}
	return result, err
}

// Within runs a change of the catalog, whose steps each have patience of their own, within the request's.
func (r *Router) Within(ctx context.Context, change func(context.Context) error) error {
	_, err := within(ctx, r, "the meta range or the cluster clock", func(ctx context.Context) (struct{}, error) { return struct{}{}, change(ctx) })
	return err
}

func (r *Router) readClock(ctx context.Context) (clock.Reading, error) {
	return within(ctx, r, "the cluster clock", r.config.Clock.Read)
}

func (r *Router) catalogAt(ctx context.Context, version uint64) (*catalog.Catalog, error) {
	if current := r.config.Catalogs.Catalog(); current.Version >= version {
		return current, nil
	}
	return within(ctx, r, "the meta range", func(ctx context.Context) (*catalog.Catalog, error) {
		return r.config.Catalogs.CatalogAt(ctx, version)
	})
}

// AwaitVisible returns once every later snapshot is at or above stamp.
func (r *Router) AwaitVisible(ctx context.Context, stamp topology.Stamp) error {
	ctx = r.withArrival(ctx, false)
	p, began := patienceOf(ctx), r.now()
	for {
		limit := max(min(p.left(), electionTime), minPause)
		bounded, cancel := r.config.Scheduler.WithTimeout(ctx, limit)
		err := r.config.Clock.Await(bounded, stamp)
		timedOut := bounded.Err() != nil
		cancel()
		if err == nil || !timedOut {
			return err
		}
		// The wait may rightly last a whole lead, but not for a clock that has stopped.
		if p.noteWait(min(limit, r.now()-began-replica.MaxLead)); p.ended() {
			return outOfTime()
		}
		if _, err := r.readClock(ctx); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
}
