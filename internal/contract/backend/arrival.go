package backend

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/values/sqlstate"
)

// Arrival is a client's request that is under way.
type Arrival interface {
	// Age returns how long ago the request arrived.
	Age() time.Duration
}

// Timesheet is the context of an Arrival, in which the router records where its time went.
type Timesheet struct {
	context.Context
	Arrival
	// Waited is how long the cluster has kept the request waiting, and Worked how long
	// its scans have run, in nanoseconds.
	Waited, Worked atomic.Int64
	// ManySteps means that the request takes too many steps for one deadline, so that those
	// which end soon are excused. Excused is their part of Waited.
	ManySteps atomic.Bool
	Excused   atomic.Int64
	// Brief is the part of Waited that went to such steps, and has not been excused.
	Brief atomic.Int64
	// OnStep, if set, is called after each step that ends soon, for the sake of others who wait behind the request.
	OnStep atomic.Pointer[func()]
	// Contended means that another transaction has been in the request's way.
	Contended atomic.Bool
	// Begun means that the request writes, or that a refusal would undo its transaction. Its reads are not refused for want of room.
	Begun atomic.Bool
	// Tickets maps the lowest table of a commit that a conflict has ended to its Ticket, for the commit that follows it.
	// Those of other tables, such as a sequence's counter, may come in between.
	Tickets sync.Map
	// Snapshot spares the next Save a read of the clock. It must have been taken for this request, which has written nothing since.
	Snapshot atomic.Pointer[Snapshot]
	// lastRival is the request's age when it last met one, and contestEnds that at which it gives up, or 0 between contests.
	lastRival, contestEnds atomic.Int64
}

type timesheetKey struct{}

// Value implements context.Context.
func (t *Timesheet) Value(key any) any {
	if key == (timesheetKey{}) {
		return t
	}
	return t.Context.Value(key)
}

// WithArrival makes all the calls under a context share one request's deadline for
// whatever has no majority, so that together they fail within two seconds. A call
// without it has that deadline to itself. The request's age so far counts as waiting.
func WithArrival(ctx context.Context, request Arrival) *Timesheet {
	t := &Timesheet{Context: ctx, Arrival: request}
	t.Waited.Store(int64(request.Age()))
	return t
}

const (
	// Young is the age up to which a request can wait afresh, and still be refused in time.
	Young = 1450 * time.Millisecond
	// EndAfter is the age at which a request that has been held up ends.
	EndAfter = 1850 * time.Millisecond
	// RefusalLimit is the age by which a request is to be refused. An older one has nothing left to keep.
	RefusalLimit = 2 * time.Second
	// HeldUpFrom is the wait from which the cluster has held a request up. A long script may have any number of shorter ones.
	HeldUpFrom = EndAfter - Young
	// Forever is far enough from overflow to be added to.
	Forever = time.Duration(math.MaxInt64 / 4)
)

// Left returns how much more waiting ends the request. t may be nil.
func (t *Timesheet) Left() time.Duration {
	if t == nil || t.Worked.Load() >= int64(LongWork) {
		return Forever
	}
	return max(EndAfter-t.Age(), EndAfter-Young-time.Duration(t.Waited.Load()-t.Excused.Load()))
}

// OutOfTime ends a request that has been held up, though nothing is known to lack a majority.
func OutOfTime() *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.Overloaded, "the cluster is answering too slowly; try again")
}

// ExpectManySteps sets ManySteps, and excuses the waits so far if the request is Young. t may be nil.
func (t *Timesheet) ExpectManySteps() {
	if t != nil && !t.ManySteps.Swap(true) && t.Age() <= Young {
		t.Excused.Store(t.Waited.Load())
		t.Brief.Store(0)
	}
}

// TimesheetOf returns nil if ctx belongs to no request.
func TimesheetOf(ctx context.Context) *Timesheet {
	t, _ := ctx.Value(timesheetKey{}).(*Timesheet)
	return t
}

// ArrivedAt is an Arrival by this node's timer.
type ArrivedAt time.Time

// Age implements Arrival.
func (a ArrivedAt) Age() time.Duration { return time.Since(time.Time(a)) }

// Afresh gives work under ctx a deadline of its own, from now.
func Afresh(ctx context.Context) *Timesheet { return WithArrival(ctx, ArrivedAt(time.Now())) }
