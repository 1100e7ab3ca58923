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

	"shoal/internal/tools/bench/fleet"
)

// preloadRequest is about how many readings one request of the preload holds.
const preloadRequest = 20_000

// preload posts the fleet's history, and returns the number of readings.
func (r *run) preload(ctx context.Context, gateways []*gateway) (int64, error) {
	var sent atomic.Int64
	done := make(chan struct{})
	var progress sync.WaitGroup
	progress.Go(func() { r.showPreload(gateways, &sent, done) })
	defer progress.Wait()
	defer close(done)

	if err := r.bringUpToDate(ctx, gateways, &sent); err != nil {
		return 0, err
	}
	if r.Target.Postgres {
		if _, err := r.query(ctx, "vacuum", "VACUUM ANALYZE equipment, work_orders, readings"); err != nil {
			return 0, err
		}
	}
	return sent.Load(), nil
}

// bringUpToDate posts readings, oldest first, until the gateways are nearly up to date or stop gaining on the present.
func (r *run) bringUpToDate(ctx context.Context, gateways []*gateway, sent *atomic.Int64) error {
	for lag := fleet.Never; lag > 2*fleet.Second; {
		target := r.clock.now()
		if err := r.preloadUntil(ctx, gateways, target, sent); err != nil {
			return err
		}
		previous := lag
		lag = r.clock.now() - target
		if lag > previous/10*9 {
			break
		}
	}
	return nil
}

func (r *run) preloadUntil(ctx context.Context, gateways []*gateway, target fleet.Time, sent *atomic.Int64) error {
	for behind := slices.Clone(gateways); len(behind) > 0; {
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(min(8*len(r.nodes.mine), 128))
		for _, g := range behind {
			group.Go(func() error {
				p, err := g.post(groupCtx, byLineProtocol, min(g.preloadEnd(target), g.stored+g.timeOf(preloadRequest)), longTimeout)
				sent.Add(p.readings)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		behind = slices.DeleteFunc(behind, func(g *gateway) bool { return g.stored >= g.preloadEnd(target) })
	}
	return nil
}

func (r *run) showPreload(gateways []*gateway, sent *atomic.Int64, done <-chan struct{}) {
	perSecond := 0.0
	for _, g := range gateways {
		perSecond += g.perSecond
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

// preloadEnd is earlier than now if the gateway's first outage begins before the warm-up.
func (g *gateway) preloadEnd(now fleet.Time) fleet.Time {
	if !g.suffers {
		return now
	}
	return now + min(fleet.Length(g.WarmUp+g.Workload.Outage.From), 0)
}
