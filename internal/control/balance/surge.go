package balance

import (
	"context"
	"slices"
	"time"

	"shoal/internal/control/balance/policy"
	"shoal/internal/network/transport"
	"shoal/internal/router/rangeload"
	"shoal/internal/system/cpu"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

const (
	// surgeBacklog is the work, for each core, that a surge adds before it is noticed.
	surgeBacklog = 8 * time.Millisecond
	// witnessLife is how long the witnesses' word stands before they are asked again.
	witnessLife = 100 * time.Millisecond
)

// witnessedWork is the mean work that some other nodes had at one time.
type witnessedWork struct {
	at   time.Duration
	work float64
}

func (b *Balancer) setSurge(view *policy.Cluster) {
	cores := cpu.Cores()
	b.Meter.SetSurge(view.SurgeLoad(cores), time.Duration(cores)*surgeBacklog)
}

func (b *Balancer) receiveSurge(message transport.Message) {
	if surge, err := wire.Decode[rangeload.Surge](message.Payload); err == nil {
		select {
		case b.surges <- surge:
		default: // One that lasts is sent again.
		}
	}
}

// noteSurge lets a range be split before any report has come. Routers avoid a leader that
// is busy, so the other replicas and the standing copies tell it of their surges.
func (b *Balancer) noteSurge(surge rangeload.Surge, own bool) {
	local := b.Host.LookupID(surge.Range)
	if local == nil && own {
		local = b.standingCopy(surge.Range)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	beforeSplit := func(read rangeload.Sample) bool { return !local.Range.Span.Covers(read.Served) }
	if local == nil || slices.ContainsFunc(surge.Reads, beforeSplit) || !b.Meta.Catalog().Settings.Balancing {
		return
	}
	now := b.now()
	if leader := local.Leader(); leader != b.self {
		if leader != 0 && own && now >= b.nextSurgeSent {
			b.nextSurgeSent = now + tick
			_ = b.Transport.Send(leader, kindSurge, wire.Encode(surge))
		}
		return
	}
	// What was measured during a step is from before that step took effect.
	if r := b.ledLocked(surge.Range); !r.spreading.running && r.planner.Surge(now) {
		r.usage.reads = surge.Reads
		r.assumed, r.assumedUntil = rangeLoad{read: surge.Load * float64(len(local.Range.Replicas))}, now+assumeFor
		b.planSoon()
	}
}

// spread takes a hot range's next step, if it still stands out beside what other nodes are
// doing at this moment.
func (b *Balancer) spread(ctx context.Context, r *ledRange) error {
	b.mu.Lock()
	if b.now() >= b.witnessed.at+witnessLife {
		witnesses := b.viewLocked().Witnesses(r.state.Range, b.random)
		b.mu.Unlock()
		work := b.askWork(ctx, witnesses)
		b.mu.Lock()
		b.witnessed, b.view = witnessedWork{b.now(), work}, nil
	}
	step, ok := r.planner.Spread(b.now(), &r.state, b.viewLocked())
	b.mu.Unlock()
	if !ok {
		return nil
	}
	return b.execute(ctx, step, false)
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
