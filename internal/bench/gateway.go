package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"shoal/internal/bench/check"
	"shoal/internal/bench/fleet"
	"shoal/internal/bench/report"
)

// readingsPerRequest is about the most that a gateway puts in one request.
const readingsPerRequest = 20_000

// gateway posts the readings of its devices, one request at a time. Each
// request holds all their readings from where the last one ended.
type gateway struct {
	*run
	*fleet.Gateway
	index    int
	encoders *encoders
	gzip     bool
	// phase is its offset within each interval.
	phase fleet.Time
	// longest is the most time that one request covers.
	longest fleet.Time
	stored  fleet.Time
}

func (r *run) newGateways() []*gateway {
	var gateways []*gateway
	random, shared, writes := r.newRandom(streamGateways), newEncoders(), r.Workload.Writes
	for index := range r.fleet.Gateways {
		if !r.owns(index) {
			continue
		}
		served, interval := &r.fleet.Gateways[index], fleet.Length(writes.Interval)
		gateways = append(gateways, &gateway{
			run: r, Gateway: served, index: index, encoders: shared, stored: r.fleet.Origin,
			gzip:    spread(len(gateways), writes.GzipShare),
			phase:   fleet.Time(random.Int64N(int64(interval))),
			longest: max(2*interval, fleet.Time(readingsPerRequest/r.fleet.ReadingsPerSecond(served))*fleet.Second),
		})
	}
	return gateways
}

// post stores the readings up to until, and returns their number and how many attempts failed.
func (g *gateway) post(ctx context.Context, until fleet.Time, patience time.Duration) (readings int64, failures int, err error) {
	e := g.encoders.get()
	defer g.encoders.put(e)
	var attempt func(context.Context, int) error
	if g.Target.Postgres {
		readings = e.encodeRows(g.fleet, g.Gateway, g.stored, until)
		attempt = adding(func(ctx context.Context, node int) error { return g.cluster.Copy(ctx, node, "readings", e.text) })
	} else {
		readings = e.encodeLines(g.fleet, g.Gateway, g.stored, until)
		body := e.text
		if g.gzip {
			body = g.encoders.compress(e)
		}
		attempt = func(ctx context.Context, node int) error { return g.cluster.Post(ctx, node, body, g.gzip) }
	}
	if readings == 0 {
		g.stored = until
		return 0, 0, nil
	}

	write := check.Write{Source: g.index, State: int64(until)}
	g.journal.sending(write)
	if failures, err = g.insist(ctx, "write readings", patience, attempt); err != nil {
		return 0, failures, err
	}
	g.journal.acknowledged(write)
	g.stored = until
	return readings, failures, nil
}

// live posts once an interval until the run ends. A request that is sent late
// also stands for those that fell due meanwhile.
func (g *gateway) live(ctx context.Context) error {
	interval, outage := fleet.Length(g.Workload.Writes.Interval), g.Workload.Outage
	suffers := float64(g.Line.Plant) < outage.Plants*float64(len(g.fleet.PlantNames))
	for due := g.warmUp + g.phase; due < g.end(); due += interval {
		if err := g.clock.sleepUntil(ctx, due); err != nil {
			return err
		}
		longest := g.longest
		if suffers && due >= g.start {
			if (due-g.start)%fleet.Length(outage.Every) < fleet.Length(outage.Length) {
				continue
			}
			longest = fleet.Time(outage.CatchUp) * interval
		}
		first := due
		due += max(min(g.clock.now(), g.end()-1)-due, 0) / interval * interval
		readings, failures, err := g.post(ctx, min(due, g.stored+longest), g.writePatience())
		if err != nil {
			return err
		}
		now := g.clock.now()
		g.recorder.at(now, func(_ *report.Recording, second *report.SecondRecording) { second.Readings += readings })
		for missed := first; readings > 0 && missed <= due; missed += interval {
			g.recorder.at(missed, func(_ *report.Recording, second *report.SecondRecording) {
				second.Writes.Add(g.writeLatency(missed, now, failures))
			})
		}
	}
	return nil
}

// preload posts the fleet's history, oldest first, until the gateways are nearly
// up to date or stop gaining on the present. It returns the number of readings.
func (r *run) preload(ctx context.Context, gateways []*gateway) (int64, error) {
	var sent atomic.Int64
	done := make(chan struct{})
	var progress sync.WaitGroup
	progress.Go(func() { r.showPreload(gateways, &sent, done) })
	defer progress.Wait()
	defer close(done)

	for lag := fleet.Never; lag > 2*fleet.Second; {
		target := r.clock.now()
		if err := r.preloadUntil(ctx, gateways, target, &sent); err != nil {
			return 0, err
		}
		previous := lag
		if lag = r.clock.now() - target; lag > previous/10*9 {
			break
		}
	}
	if r.Target.Postgres {
		if _, err := r.query(ctx, "vacuum", "VACUUM ANALYZE equipment, work_orders, readings"); err != nil {
			return 0, err
		}
	}
	return sent.Load(), nil
}

func (r *run) preloadUntil(ctx context.Context, gateways []*gateway, target fleet.Time, sent *atomic.Int64) error {
	for behind := slices.Clone(gateways); len(behind) > 0; {
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(min(8*len(r.nodes.mine), 128))
		for _, g := range behind {
			group.Go(func() error {
				readings, _, err := g.post(groupCtx, min(target, g.stored+g.longest), longPatience)
				sent.Add(readings)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		behind = slices.DeleteFunc(behind, func(g *gateway) bool { return g.stored >= target })
	}
	return nil
}

func (r *run) showPreload(gateways []*gateway, sent *atomic.Int64, done <-chan struct{}) {
	perSecond := 0.0
	for _, g := range gateways {
		perSecond += r.fleet.ReadingsPerSecond(g.Gateway)
	}
	ticker, began := time.NewTicker(2*time.Second), time.Now()
	defer ticker.Stop()
	for {
		select {
		case <-done:
			return
		case <-ticker.C:
		}
		count, total := float64(sent.Load()), perSecond*(r.clock.now()-r.fleet.Origin).Duration().Seconds()
		fmt.Fprintf(r.Progress, "preload %3.0f%%  %s readings, %s a second\n", 100*count/max(total, 1),
			humanize.Comma(int64(count)), humanize.Comma(int64(count/time.Since(began).Seconds())))
	}
}
