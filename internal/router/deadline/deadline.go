// Package deadline says how long a request may still wait, over all its steps.
//
// A Deadline is a view of the request's backend.Timesheet. Any goroutine may use it.
package deadline

import (
	"context"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router/sched"
	"shoal/internal/values/sqlstate"
)

const (
	// GiveUpAfter is the age at which a request stops asking for keys that nobody serves.
	GiveUpAfter = 1500 * time.Millisecond
	// EndAfter is the age at which a request that has been held up ends, whatever it is
	// waiting for. No later fault can then put off its refusal.
	EndAfter = backend.EndAfter
	// A request has been held up once it has waited heldUp in all.
	heldUp = EndAfter - Young
	// Young is the age up to which a request that meets trouble still ends at EndAfter.
	Young = backend.Young
	// PromptAnswer is the start of each wait for an answer, which does not count.
	PromptAnswer = 30 * time.Millisecond
	// LongWork is the work that makes a request a long one, which EndAfter does not end.
	LongWork = backend.LongWork
	// ElectionTime is how long a range may take to find a new leader.
	ElectionTime = 200 * time.Millisecond
	// ForwardLimit is how long a node goes without any answer, or any from most voters, before it hands another's request back.
	ForwardLimit = 2 * ElectionTime
	// MaxPause is the longest between two rounds of requests, and the longest that a replica holds a light read.
	MaxPause = 250 * time.Millisecond
	// Grace is what late trouble gets, and how long a long request that is giving up
	// waits for a reply on its way.
	Grace = 100 * time.Millisecond
	// BulkLimit replaces the other limits for a large write or a bulk
	// load, unless the range is known to have no majority or nobody answers for it.
	BulkLimit = 30 * time.Second
	forever   = backend.Forever
)

// Deadline says how long a request may still wait. The node's own work has no request,
// and counts as long.
type Deadline struct{ request *backend.Timesheet }

// Of returns the deadline of the request that ctx belongs to.
func Of(ctx context.Context) Deadline { return Deadline{backend.TimesheetOf(ctx)} }

// OfClient reports whether there is a request.
func (d Deadline) OfClient() bool { return d.request != nil }

// Long reports whether the request has worked for LongWork.
func (d Deadline) Long() bool {
	return d.request == nil || d.request.Worked.Load() >= int64(LongWork)
}

// Begun reports whether the request's reads are part of work that has begun.
func (d Deadline) Begun() bool { return d.request != nil && d.request.Begun.Load() }

// Worked returns how long the request has worked.
func (d Deadline) Worked() time.Duration {
	if d.request == nil {
		return 0
	}
	return time.Duration(d.request.Worked.Load())
}

// Age returns how long ago the request arrived.
func (d Deadline) Age() time.Duration {
	if d.request == nil {
		return forever
	}
	return d.request.Age()
}

// AgeForRelay returns the age to tell a node that takes all of it for waiting. That node then
// has as long for trouble as this one, also if the request is old for reasons of its own.
func (d Deadline) AgeForRelay() time.Duration {
	if d.Long() {
		return d.Age()
	}
	return min(d.Age(), GiveUpAfter-(heldUp-Grace)+d.waited())
}

func (d Deadline) waited() time.Duration {
	if d.request == nil {
		return 0
	}
	return time.Duration(d.request.Waited.Load() - d.request.Excused.Load())
}

// HeldUp returns how long the request has waited, or 0 if that has not held it up.
func (d Deadline) HeldUp() time.Duration {
	if waited := d.waited(); waited >= heldUp {
		return waited
	}
	return 0
}

// NoteWait charges time for which the cluster kept the request waiting.
func (d Deadline) NoteWait(length time.Duration) {
	if d.request != nil && length > 0 {
		d.request.Waited.Add(int64(length))
	}
}

// NoteStep records that a step has succeeded, for which the given waits were noted. A request
// of many steps is not charged for one that did not hold it up by itself.
func (d Deadline) NoteStep(waited time.Duration) {
	if d.request == nil || waited >= heldUp {
		return
	}
	if waited > 0 && d.request.ManySteps.Load() {
		d.request.Excused.Add(int64(waited))
	} else if waited > 0 {
		d.request.Brief.Add(int64(waited))
	}
	if notify := d.request.OnStep.Load(); notify != nil {
		(*notify)()
	}
}

// NoteWork records time that went to the request's own work.
func (d Deadline) NoteWork(length time.Duration) {
	if d.request != nil {
		d.request.Worked.Add(int64(length))
	}
}

// Contend records that another transaction is in the way, and returns code 40001 if that has gone on for too long.
func (d Deadline) Contend() error { return d.request.Contend() }

// Left returns how much more waiting ends the request.
func (d Deadline) Left() time.Duration { return d.request.Left() }

// Ended reports whether the request must end now.
func (d Deadline) Ended() bool { return d.waited() >= heldUp && d.Left() <= 0 }

// LeftForTrouble returns how much longer trouble of the given length may last.
func (d Deadline) LeftForTrouble(lasted time.Duration) time.Duration {
	age := d.Age()
	if !d.Long() {
		return max(GiveUpAfter-age, heldUp-Grace-d.waited(), Grace-lasted)
	}
	if age-lasted < GiveUpAfter {
		return max(GiveUpAfter-age, ElectionTime-lasted)
	}
	return GiveUpAfter - lasted
}

// Explain returns the error for a request whose deadline has ended in cause. One that
// other transactions kept until after its time for refusals has lost to them.
func (d Deadline) Explain(cause error) error {
	if d.Long() || !d.request.Contended.Load() || d.Age() < EndAfter+PromptAnswer || !sqlstate.Is(cause, sqlstate.Unavailable) {
		return cause
	}
	return sqlstate.Errorf(sqlstate.Conflict, "could not commit before other transactions, and then %v", cause)
}

// OutOfTime ends a request that has been held up, though nothing is known to lack a majority.
func OutOfTime() *sqlstate.Error { return backend.OutOfTime() }

// arrival is a backend.Arrival by the Scheduler's timer.
type arrival struct {
	scheduler sched.Scheduler
	at        time.Duration
}

func (a *arrival) Age() time.Duration { return a.scheduler.Now() - a.at }

// WithAge returns a context whose request arrived that long ago, and has waited ever since.
func WithAge(ctx context.Context, s sched.Scheduler, age time.Duration, long bool) *backend.Timesheet {
	request := backend.WithArrival(ctx, &arrival{s, s.Now() - age})
	if long {
		request.Worked.Store(int64(LongWork))
	}
	return request
}

// WithArrival makes the steps of one call share their deadline, if its caller has not.
// A large write is long, and starts afresh: its statement may have spent the time making it.
func WithArrival(ctx context.Context, s sched.Scheduler, large bool) context.Context {
	if !large && backend.TimesheetOf(ctx) != nil {
		return ctx
	}
	return WithAge(ctx, s, 0, large)
}
