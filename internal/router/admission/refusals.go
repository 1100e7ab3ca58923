package admission

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"shoal/internal/router/deadline"
	"shoal/internal/router/sched"
	"shoal/internal/system/cpu"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// A core refuses its clients at most once in refusalGap, and less often as that takes time
	// from queued reads. Once refusals are held back for longRefusal, clients are asking as fast
	// as they are answered, and would take the core. The gap is then slowRefusals times as long.
	refusalGap   = 50 * time.Microsecond
	longRefusal  = 100 * time.Millisecond
	slowRefusals = 5

	costlyHint = "Ask again later, or for fewer readings. Cheaper queries are still answered."
)

// Overloaded returns the error that says that a node is.
func Overloaded(node topology.NodeID) *sqlstate.Error {
	return &sqlstate.Error{Code: sqlstate.Overloaded, Message: "node " + strconv.FormatUint(uint64(node), 10) + " is overloaded; try again"}
}

// Shed counts a refusal, and returns its error. Besides Admit, it is for admitted work that an overload has made run out of time.
func (c *Controller) Shed() *sqlstate.Error {
	c.shedCount.Add(1)
	return new(*c.overloaded)
}

// ShedCount returns how many requests the node has refused because it was overloaded.
func (c *Controller) ShedCount() uint64 { return c.shedCount.Load() }

func (c *Controller) shedCostly() error {
	c.shedCount.Add(1)
	err := sqlstate.Errorf(sqlstate.Overloaded, "node %d has too many costly queries waiting; try again", c.node)
	err.Hint = costlyHint
	return err
}

// IsTooCostly reports whether a refusal leaves room for cheaper work.
func IsTooCostly(err error) bool {
	coded, ok := errors.AsType[*sqlstate.Error](err)
	return ok && coded.Hint == costlyHint
}

// PaceRefusal holds back the news that a client's read was refused, if there is too much of it.
func (c *Controller) PaceRefusal(ctx context.Context, refusal error) {
	now := c.now()
	latest := now + min(deadline.GiveUpAfter-deadline.Of(ctx).Age(), time.Second)
	gap := max(refusalGap/time.Duration(c.cores), max(c.cheap.overhead(), c.moderate.overhead())/3)
	if c.refusals.bookedUntil() > now+longRefusal {
		gap *= slowRefusals
	}
	wait := c.refusals.book(now, latest, gap) - now
	if IsTooCostly(refusal) {
		wait = max(wait, refuseWithin-deadline.Of(ctx).Age())
	}
	if wait >= 2*time.Millisecond {
		cpu.StepAside(ctx)
		_ = sched.Sleep(ctx, c.scheduler, wait) // The read has failed either way.
	}
}

// timetable hands out moments that are some gap apart. Any goroutine may use it.
type timetable struct {
	mutex sync.Mutex
	last  time.Duration
}

// book returns the next free moment from earliest on, or latest if there is none before that.
func (t *timetable) book(earliest, latest, gap time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	next := max(t.last+gap, earliest)
	if next > latest {
		return latest
	}
	t.last = next
	return next
}

func (t *timetable) bookedUntil() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.last
}
