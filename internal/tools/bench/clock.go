package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"shoal/internal/tools/bench/check"
	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/workload"
)

// clock is a time at its creation plus monotonic time, so it never steps.
type clock struct {
	base   time.Time
	atBase fleet.Time
}

func newClock() clock {
	now := time.Now()
	return clock{now, fleet.Time(now.UnixMicro())}
}

func (c clock) now() fleet.Time { return c.atBase + fleet.Length(time.Since(c.base)) }

// stepped returns how far the machine's wall clock has been set since the clock's creation.
func (c clock) stepped() time.Duration {
	now := time.Now()
	return (now.Round(0).Sub(c.base.Round(0)) - now.Sub(c.base)).Round(time.Millisecond)
}

// deadline converts t for use with timers.
func (c clock) deadline(t fleet.Time) time.Time { return c.base.Add((t - c.atBase).Duration()) }

// offsetTo returns how far another clock is ahead, by the quickest of some readings. That is 0 unless the reading
// shows that they differ.
func (c clock) offsetTo(read func() (fleet.Time, error)) (offset fleet.Time, _ error) {
	const readings = 32
	quickest := fleet.Never
	for range readings {
		sent := c.now()
		theirs, err := read()
		replied := c.now()
		if err != nil {
			return 0, err
		}
		if replied-sent >= quickest {
			continue
		}
		if quickest, offset = replied-sent, 0; theirs < sent || theirs > replied {
			offset = theirs - sent - quickest/2
		}
	}
	return offset, nil
}

// adoptStoreTime sets the clock to that of a store on other machines. It does so once, before any load, so a now() that
// strays later is still caught.
func (r *run) adoptStoreTime(ctx context.Context) error {
	if len(r.Processes) > 0 {
		return nil
	}
	offset, err := r.clock.offsetTo(func() (fleet.Time, error) {
		result, err := r.cluster.Query(ctx, 0, "SELECT now()")
		if err != nil {
			return 0, err
		}
		now, err := time.Parse(check.TimeLayout, result.Rows[0][0])
		return fleet.Time(now.UnixMicro()), err
	})
	if r.clock.atBase += offset; offset != 0 {
		fmt.Fprintf(r.Progress, "using the store's time, which is this machine's plus %v\n", offset.Duration())
	}
	return err
}

func (c clock) sleepUntil(ctx context.Context, t fleet.Time) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(c.deadline(t))):
	}
	return ctx.Err()
}

// poisson is the times of random arrivals. It keeps fractions of a microsecond,
// which matter to the rate when arrivals are close together.
type poisson struct {
	random  *rand.Rand
	first   fleet.Time
	elapsed float64
	// perSecond gives the rate at a time.
	perSecond func(fleet.Time) float64
}

func newPoisson(random *rand.Rand, first fleet.Time, perSecond func(fleet.Time) float64) *poisson {
	return &poisson{random: random, first: first, perSecond: perSecond}
}

// next returns the next arrival. At a rate of zero that is later than any run.
func (p *poisson) next() fleet.Time {
	p.elapsed += p.random.ExpFloat64() * float64(fleet.Second) / p.perSecond(p.first+fleet.Time(p.elapsed))
	p.elapsed = min(p.elapsed, float64(fleet.Never/2))
	return p.first + fleet.Time(p.elapsed)
}

// onRoundTimes moves an arrival within its period of the clock, so that evenly spread arrivals
// bunch as the dashboards say. It keeps their order.
func onRoundTimes(t fleet.Time, d workload.Dashboards) fleet.Time {
	if d.RoundShare == 0 {
		return t
	}
	into := t % fleet.Length(d.RoundEvery)
	every, spread := float64(fleet.Length(d.RoundEvery)), float64(fleet.Length(d.RoundSpread))
	// The arrivals of the period's first part go into the burst.
	part := d.RoundShare*every + (1-d.RoundShare)*spread
	if float64(into) < part {
		return t - into + fleet.Time(float64(into)*spread/part)
	}
	return t - into + fleet.Time(spread+(float64(into)-part)/(1-d.RoundShare))
}

// The streams of random numbers that each client derives from the seed.
const (
	streamQueries = iota
	streamExplained
	streamOrders
	streamGateways
)

func (r *run) newRandom(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(r.Seed, uint64(r.Team.Index+1)<<32|stream))
}
