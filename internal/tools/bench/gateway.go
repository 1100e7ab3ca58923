package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"shoal/internal/tools/bench/check"
	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/report"
)

// largeRequest is the number of readings that take about a millisecond to encode.
const largeRequest = 5000

// method is how a gateway writes.
type method uint8

const (
	byLineProtocol method = iota
	byCopy
	byInsert
)

// gateway posts the readings of its devices, one request at a time. Each
// request holds all their readings from where the last one ended.
type gateway struct {
	*run
	*fleet.Gateway
	index     int
	encoders  *encoders
	perSecond float64
	method    method
	gzip      bool
	// skew is how far its clock is ahead. It flushes when that is phase past a multiple of the interval.
	skew, phase fleet.Time
	// suffers says that outages affect it.
	suffers bool
	stored  fleet.Time
}

func (r *run) newGateways() []*gateway {
	var gateways []*gateway
	random, shared, writes := r.newRandom(streamGateways), newEncoders(), r.Workload.Writes
	for index := range r.fleet.Gateways {
		if !r.owns(index) {
			continue
		}
		served := &r.fleet.Gateways[index]
		g := &gateway{
			run: r, Gateway: served, index: index, encoders: shared, perSecond: r.fleet.ReadingsPerSecond(served), stored: r.fleet.Origin,
			gzip:    spread(len(gateways), writes.GzipShare),
			suffers: float64(served.Plant) < r.Workload.Outage.Plants*float64(len(r.fleet.PlantNames)),
		}
		if random.Float64() >= writes.RoundShare {
			g.phase = fleet.Time(random.Int64N(int64(fleet.Length(writes.Interval))))
		}
		if random.Float64() < writes.SkewedShare {
			g.skew = fleet.Time((2*random.Float64() - 1) * float64(fleet.Length(writes.ClockSkew)))
		}
		switch draw := random.Float64(); {
		case draw < writes.CopyShare:
			g.method = byCopy
		case draw < writes.CopyShare+writes.InsertShare:
			g.method = byInsert
		}
		gateways = append(gateways, g)
	}
	return gateways
}

// timeOf returns how long the gateway's devices take to make that many readings.
func (g *gateway) timeOf(readings int) fleet.Time {
	return max(fleet.Time(float64(readings)/g.perSecond*float64(fleet.Second)), fleet.Millisecond)
}

// encode fills e with the readings up to until. It returns their number, and how to send them.
func (g *gateway) encode(e *encoder, by method, until fleet.Time) (int64, func(context.Context, int) error) {
	switch {
	case by == byInsert:
		return e.encodeInsert(g.fleet, g.Gateway, g.stored, until), adding(func(ctx context.Context, node int) error {
			_, err := g.cluster.Query(ctx, node, string(e.text))
			return err
		})
	case by == byCopy || g.Target.Postgres:
		return e.encodeRows(g.fleet, g.Gateway, g.stored, until), adding(func(ctx context.Context, node int) error {
			return g.cluster.Copy(ctx, node, "readings", e.text)
		})
	}
	readings, body := e.encodeLines(g.fleet, g.Gateway, g.stored, until), e.text
	if g.gzip {
		body = g.encoders.compress(e)
	}
	return readings, func(ctx context.Context, node int) error { return g.cluster.Post(ctx, node, body, g.gzip) }
}

// posted is the outcome of one request.
type posted struct {
	readings     int64
	failures     int
	acknowledged fleet.Time
}

// post stores the readings up to until. timeout bounds each attempt.
func (g *gateway) post(ctx context.Context, by method, until fleet.Time, timeout time.Duration) (p posted, err error) {
	large := g.start != 0 && until-g.stored > g.timeOf(largeRequest)
	if large {
		g.encoders.large <- struct{}{}
	}
	e := g.encoders.get()
	defer g.encoders.put(e)
	readings, attempt := g.encode(e, by, until)
	if large {
		<-g.encoders.large
	}
	if readings == 0 {
		g.stored = max(g.stored, until)
		return posted{}, nil
	}
	write := check.Write{Source: g.index, State: int64(until)}
	g.journal.sending(write)
	if p.failures, err = g.insist(ctx, "write readings", timeout, attempt); err != nil {
		return posted{}, err
	}
	g.journal.acknowledged(write)
	g.stored, p.readings, p.acknowledged = until, readings, g.clock.now()
	if rand.Float64() < g.Workload.Writes.ResendShare {
		_, err = g.insist(ctx, "resend readings", timeout, attempt)
	}
	return p, err
}

// live posts once an interval until the run ends. A request that is sent late
// also stands for those that fell due meanwhile.
func (g *gateway) live(ctx context.Context) error {
	interval := fleet.Length(g.Workload.Writes.Interval)
	longest := max(2*interval, g.timeOf(g.Workload.Writes.ReadingsPerRequest))
	nextDue := func(t fleet.Time) fleet.Time { return t + interval - (t+g.skew-g.phase)%interval }
	for due := nextDue(g.warmUp); due < g.end(); due += interval {
		if back, silent := g.outageAt(due); silent {
			if err := g.catchUp(ctx, back); err != nil {
				return err
			}
			due = nextDue(g.clock.now()) - interval
			continue
		}
		if err := g.clock.sleepUntil(ctx, due); err != nil {
			return err
		}
		first := due
		due += max(min(g.clock.now(), g.end()-1)-due, 0) / interval * interval
		p, err := g.postLive(ctx, min(due+g.skew, g.stored+longest))
		if err != nil {
			return err
		}
		for missed := first; p.readings > 0 && missed <= due; missed += interval {
			g.recorder.at(missed, func(_ *report.Recording, second *report.SecondRecording) {
				second.Writes.Add(g.writeLatency(missed, p.acknowledged, p.failures))
			})
		}
	}
	return nil
}

func (g *gateway) postLive(ctx context.Context, until fleet.Time) (posted, error) {
	p, err := g.post(ctx, g.method, until, g.writeTimeout())
	g.recorder.at(p.acknowledged, func(_ *report.Recording, second *report.SecondRecording) { second.Readings += p.readings })
	return p, err
}

// outageAt reports whether the gateway is cut off at t, and until when.
func (g *gateway) outageAt(t fleet.Time) (back fleet.Time, silent bool) {
	outage := g.Workload.Outage
	since := t - g.start - fleet.Length(outage.From)
	if !g.suffers || since < 0 {
		return 0, false
	}
	back = t - since%fleet.Length(outage.Every) + fleet.Length(outage.Length)
	return back, t < back
}

// catchUp waits for an outage's end, and then sends the backlog until the gateway is up to date or the run ends.
func (g *gateway) catchUp(ctx context.Context, back fleet.Time) error {
	interval, speed := fleet.Length(g.Workload.Writes.Interval), g.Workload.Outage.CatchUp
	step, pause, next := g.timeOf(g.Workload.Writes.ReadingsPerRequest), fleet.Time(0), back
	if speed > 0 {
		step, pause, next = fleet.Time(speed)*interval, interval, back+g.phase
	}
	for ; g.clock.now() < g.end(); next += pause {
		if err := g.clock.sleepUntil(ctx, min(next, g.end())); err != nil || next >= g.end() {
			return err
		}
		present := g.clock.now() + g.skew
		if _, err := g.postLive(ctx, min(present, g.stored+step)); err != nil {
			return err
		}
		if g.stored >= present {
			g.recorder.update(func(recording *report.Recording) { recording.CatchUps.Add((g.clock.now() - back).Duration()) })
			return nil
		}
	}
	g.recorder.update(func(recording *report.Recording) { recording.CatchUps.Add(report.Failed) })
	return nil
}
