package router

import (
	"context"
	"time"

	"shoal/internal/clock"
	"shoal/internal/cluster"
	"shoal/internal/sqlstate"
)

const (
	// promisedWithin is how soon a client learns that something has no majority.
	promisedWithin = 2 * time.Second
	// giveUpAfter is how long a request may wait for keys that nobody serves.
	giveUpAfter = 1500 * time.Millisecond
	// electionTime is the patience that is left to trouble which starts late.
	electionTime = 250 * time.Millisecond
)

// patience returns how long trouble may last if it began when a request had the
// given age. A request that was older than the promise anyway has all of its
// patience again, so that one election does not fail a long query.
func patience(age time.Duration) time.Duration {
	if age < 0 || age > promisedWithin {
		return giveUpAfter
	}
	return max(giveUpAfter-age, electionTime)
}

// arrival is a cluster.Arrival by the Scheduler's timer.
type arrival struct {
	router *Router
	at     time.Duration
}

func (a *arrival) Age() time.Duration { return a.router.now() - a.at }

// withAge returns a context whose request arrived that long ago.
func (r *Router) withAge(ctx context.Context, age time.Duration) context.Context {
	return cluster.WithArrival(ctx, &arrival{r, r.now() - age})
}

// withArrival makes the steps of one call share their patience, if its caller has not.
// A large write starts afresh, since its statement may have spent the time making it.
func (r *Router) withArrival(ctx context.Context, large bool) context.Context {
	if _, known := cluster.AgeOf(ctx); known && !large {
		return ctx
	}
	return r.withAge(ctx, 0)
}

// isImpatient reports whether a request has too little patience left for the clock's own.
func isImpatient(ctx context.Context) (left time.Duration, impatient bool) {
	age, _ := cluster.AgeOf(ctx)
	left = patience(age)
	return left, left < giveUpAfter-electionTime
}

// readClock reads the clock within the request's patience.
func (r *Router) readClock(ctx context.Context) (clock.Reading, error) {
	left, impatient := isImpatient(ctx)
	if !impatient {
		return r.config.Clock.Read(ctx)
	}
	bounded, cancel := context.WithTimeout(ctx, left)
	defer cancel()
	reading, err := r.config.Clock.Read(bounded)
	if err != nil && bounded.Err() != nil && ctx.Err() == nil {
		err = sqlstate.Errorf(sqlstate.Unavailable, "the cluster clock has no majority that this node can reach")
	}
	return reading, err
}
