package router

import (
	"cmp"
	"context"
	"time"

	"shoal/internal/clock"
	"shoal/internal/cluster"
	"shoal/internal/sqlstate"
	"shoal/internal/topology"
)

const (
	// giveUpAfter is how long a request may wait for keys that nobody serves. It leaves
	// room for a last try, and an answer within two seconds.
	giveUpAfter = 1500 * time.Millisecond
	// electionTime is the patience that is left to trouble which starts late.
	electionTime = 200 * time.Millisecond
	// lastChance is the latest that a request may give up and still answer in time.
	lastChance = 1850 * time.Millisecond
	// lastWord is how long a request that is giving up waits for a reply on its way.
	lastWord = 100 * time.Millisecond
	// longRunning is an age that only a request's own work can explain.
	longRunning = 4 * time.Second
)

// patience returns how long trouble may last if it began when a request had the
// given age. A long-running request has all of its patience again.
func patience(age time.Duration) time.Duration {
	if age < 0 || age > longRunning {
		return giveUpAfter
	}
	if age < lastChance {
		return min(max(giveUpAfter-age, electionTime), lastChance-age)
	}
	return electionTime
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

// readClock reads the clock within the request's patience.
func (r *Router) readClock(ctx context.Context) (clock.Reading, error) {
	age, _ := cluster.AgeOf(ctx)
	left := patience(age)
	if left >= giveUpAfter-electionTime {
		// The clock's own patience is near enough, and needs no timer.
		return r.config.Clock.Read(ctx)
	}
	bounded, cancel := r.config.Scheduler.WithTimeout(ctx, left)
	defer cancel()
	reading, err := r.config.Clock.Read(bounded)
	if err != nil && bounded.Err() != nil && ctx.Err() == nil {
		err = sqlstate.Errorf(sqlstate.Unavailable, "the cluster clock has no majority that this node can reach")
	}
	return reading, err
}

// AwaitVisible returns once every later snapshot is at or above stamp.
func (r *Router) AwaitVisible(ctx context.Context, stamp topology.Stamp) error {
	ctx = r.withArrival(ctx, false)
	for {
		age, _ := cluster.AgeOf(ctx)
		bounded, cancel := r.config.Scheduler.WithTimeout(ctx, max(giveUpAfter-age, electionTime/2))
		err := r.config.Clock.Await(bounded, stamp)
		timedOut := bounded.Err() != nil
		cancel()
		if err == nil || !timedOut {
			return err
		}
		// The wait may rightly last a whole lead, but not for a clock that has stopped.
		if _, err := r.readClock(ctx); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
}
