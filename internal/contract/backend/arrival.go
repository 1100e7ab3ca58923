package backend

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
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
	// Contended means that another transaction has been in the request's way.
	Contended atomic.Bool
	// Tickets maps the lowest table of a commit that a conflict has ended to its Ticket, for the commit that follows it.
	// Those of other tables, such as a sequence's counter, may come in between.
	Tickets sync.Map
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

// Young is the age up to which a request can wait afresh, and still be refused in time.
const Young = 1450 * time.Millisecond

// ExpectManySteps sets ManySteps, and excuses the waits so far if the request is Young. t may be nil.
func (t *Timesheet) ExpectManySteps() {
	if t != nil && !t.ManySteps.Swap(true) && t.Age() <= Young {
		t.Excused.Store(t.Waited.Load())
	}
}

// TimesheetOf returns nil if ctx belongs to no request.
func TimesheetOf(ctx context.Context) *Timesheet {
	t, _ := ctx.Value(timesheetKey{}).(*Timesheet)
	return t
}
