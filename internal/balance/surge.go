package balance

import (
	"context"
	"time"

	"shoal/internal/balance/policy"
	"shoal/internal/load"
	"shoal/internal/topology"
)

// witnessLife is how long the witnesses' word stands before they are asked again.
const witnessLife = 100 * time.Millisecond

// witnessedWork is the mean work that some other nodes had at one time.
type witnessedWork struct {
	at   time.Duration
	work float64
}

// noteSurge lets a range that this node leads be spread before any report has come.
func (b *Balancer) noteSurge(surge load.Surge) {
	local := b.Host.LookupID(surge.Range)
	if local == nil || local.Leader() != b.self {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	now, r := b.now(), b.ledLocked(surge.Range)
	if r.working || !b.viewLocked().CanAddReaders(local.Range) {
		return
	}
	r.planner.Surge(now)
	r.usage.reads = surge.Reads
	r.assumedLoad, r.assumedUntil = surge.Load*float64(len(local.Range.Replicas)), now+assumeFor
	b.planSoon()
}

// reconsider checks a step that spreads a hot range against what other nodes are doing at
// this moment, and returns the step to take, if any.
func (b *Balancer) reconsider(ctx context.Context, r *ledRange, step policy.Step) (policy.Step, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if step.Kind != policy.Split && step.Kind != policy.AddReadReplica || !r.planner.Hot(b.now()) || b.now() < b.witnessed.at+witnessLife {
		return step, true
	}
	witnesses := b.viewLocked().Witnesses(r.state.Range, b.random)
	b.mu.Unlock()
	work := b.askWork(ctx, witnesses)
	b.mu.Lock()
	b.witnessed, b.view = witnessedWork{b.now(), work}, nil
	return r.planner.Next(b.now(), &r.state, b.viewLocked())
}

// askWork returns the mean work of the first half of some nodes to answer.
func (b *Balancer) askWork(ctx context.Context, nodes []topology.NodeID) float64 {
	ctx, cancel := context.WithTimeout(ctx, witnessLife)
	defer cancel()
	answers := make(chan float64, len(nodes))
	for _, node := range nodes {
		b.jobs.Go(func() {
			// A node that fails to answer counts as idle, which errs toward spreading.
			work, _ := callQuickly[float64](ctx, b, node, kindWork, true)
			answers <- work
		})
	}
	mean, wanted := 0.0, (len(nodes)+1)/2
	for range wanted {
		mean += <-answers / float64(wanted)
	}
	return mean
}

func (b *Balancer) serveWork(context.Context, bool) (float64, error) { return b.Meter.ReadLoad(), nil }
