package backend

import (
	"time"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// LongWork is the work that makes a request a long one.
	LongWork = 200 * time.Millisecond
	// ContestLimit is the age at which a request stops contending with other transactions for its rows.
	// A later attempt that met an outage could only be left in doubt, and after more than two seconds.
	ContestLimit = 1500 * time.Millisecond
	// A request that has spent ownDoing other than by waiting is old for reasons of its own, and its limit counts from its first rival.
	ownDoing = time.Second
	// A request that has met no rival for contestGap starts a new contest with the next. No attempt takes that long.
	contestGap = 2 * time.Second
)

// Ticket is a commit's rank among those that contend for its rows.
type Ticket struct {
	// The earlier Deadline is senior. Number tells those of one deadline apart.
	Deadline topology.Stamp
	Number   uint64
	// Queued means that ranges may be keeping rows for it.
	Queued bool
}

// Contend records that another transaction is in the request's way. It returns code 40001 once
// that has gone on for too long, unless the request is a long one. t may be nil.
func (t *Timesheet) Contend() error {
	if t == nil {
		return nil
	}
	age, waited := t.Age(), time.Duration(t.Waited.Load())
	if last := time.Duration(t.lastRival.Swap(int64(age))); !t.Contended.Swap(true) || age-last >= contestGap {
		t.firstRival.Store(int64(age))
		t.spent.Store(int64(age - waited))
	}
	if t.Worked.Load() >= int64(LongWork) {
		return nil
	}
	if spent := time.Duration(t.spent.Load()); spent >= ownDoing {
		age -= time.Duration(t.firstRival.Load())
	} else {
		// The contest counts as waiting, so that the last attempt ends with the request's deadline.
		t.Waited.Add(int64(max(age-spent-waited, 0)))
	}
	if age < ContestLimit {
		return nil
	}
	err := sqlstate.Errorf(sqlstate.Conflict, "could not commit in time, because other transactions kept changing the same rows")
	err.Hint = "The transaction might succeed if retried."
	return err
}
