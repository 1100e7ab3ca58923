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
	// One that meets its first rival late still gets leastContest.
	ContestLimit, leastContest = 4 * time.Second, 1500 * time.Millisecond
	// A request that has met no rival for contestGap starts a new contest with the next. No attempt takes that long.
	contestGap = 2 * time.Second
)

// Ticket is a commit's rank among those that contend for its rows.
type Ticket struct {
	// The earlier Deadline is senior. Number tells those of one deadline apart.
	Deadline topology.Stamp
	Number   uint64
	// Taken is the request's age at its first attempt.
	Taken time.Duration
	// Conflicts counts the attempts that found its rows changed.
	Conflicts int
	// Queued means that ranges may be keeping rows for it.
	Queued bool
}

// Contend records that another transaction is in the request's way. It returns code 40001 once
// that has gone on for too long, unless the request is a long one. t may be nil.
func (t *Timesheet) Contend() error {
	if t == nil {
		return nil
	}
	age := t.Age()
	t.Contended.Store(true)
	// The prompt steps of an attempt that loses are no sign of trouble. Nor are those of one that rivals have put off past its deadline.
	if t.Excused.Add(t.Brief.Swap(0)); age > Young {
		t.ManySteps.Store(true)
	}
	if last := time.Duration(t.lastRival.Swap(int64(age))); t.contestEnds.Load() == 0 || age-last >= contestGap {
		t.contestEnds.Store(int64(max(ContestLimit, age+leastContest)))
	}
	if int64(age) < t.contestEnds.Load() || t.Worked.Load() >= int64(LongWork) {
		return nil
	}
	err := sqlstate.Errorf(sqlstate.Conflict, "could not commit in time, because other transactions kept changing the same rows")
	err.Hint = "The transaction might succeed if retried."
	return err
}

// EndContest records that the request has got what it contended for. Its next rival starts a new contest. t may be nil.
func (t *Timesheet) EndContest() {
	if t != nil {
		t.contestEnds.Store(0)
	}
}
