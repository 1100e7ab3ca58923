package balance

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
	"shoal/internal/values/topology"
)

const (
	// A learner whose node has received nothing for stallAfter is given up. That time doubles with each
	// one that the range gives up, in case they are only slow, up to maxDoublings times.
	stallAfter, maxDoublings = 15 * time.Second, 5
	progressInterval         = time.Second
	// shunFor is how long a node that failed to take a replica is given none.
	shunFor = 20 * time.Second

	eventGivenUp = "given_up"
)

// arrivalWatch is what a leader has seen of its range's learner. While there is one, the range can have no other repair.
type arrivalWatch struct {
	job     jobSlot
	learner topology.ReplicaID
	// received is the learner's node's count, and behind the entries that the learner lacked, as of progressAt.
	received, behind uint64
	progressAt       time.Duration
	givenUp          int
	givenUpAt        time.Duration
}

// progressCall asks a node how much it has received of any range, since it loads them in turn.
type progressCall struct {
	// GivenUp tells it that it took too long.
	GivenUp bool
}

func (b *Balancer) serveProgress(ctx context.Context, call progressCall) (uint64, error) {
	if call.GivenUp {
		b.mu.Lock()
		b.stalledUntil = b.now() + shunFor
		b.mu.Unlock()
	}
	status, err := b.Host.Status(ctx)
	if b.CopiedBytes != nil {
		status.Received += uint64(b.CopiedBytes())
	}
	return status.Received, err
}

func (b *Balancer) shun(node topology.NodeID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.shunned[node], b.view = b.now()+shunFor, nil
}

func (b *Balancer) shunnedLocked() map[topology.NodeID]bool {
	maps.DeleteFunc(b.shunned, func(_ topology.NodeID, until time.Duration) bool { return until <= b.now() })
	nodes := map[topology.NodeID]bool{}
	for node := range b.shunned {
		nodes[node] = true
	}
	return nodes
}

// watchArrivalLocked gives up a learner that makes no progress, whose disk has filled, that holds up a repair, or that would take the voter of a zone that has returned.
func (b *Balancer) watchArrivalLocked(ctx context.Context, now time.Duration, r *ledRange, status replica.RangeStatus) {
	w := &r.arrival
	i := slices.IndexFunc(status.Members, func(m replica.MemberStatus) bool { return m.Role == topology.Learner && !m.Leaving })
	if i < 0 {
		w.learner = 0
		return
	}
	learner := status.Members[i]
	// One that has it all waits for the voters, or is gaining on the log.
	if learner.ID != w.learner || learner.Complete && (learner.Ready || learner.Behind < w.behind) {
		w.learner, w.behind, w.progressAt = learner.ID, learner.Behind, now
	}
	if !learner.Complete {
		w.behind = math.MaxUint64
	}
	patience := stallAfter << min(w.givenUp, maxDoublings)
	var replaced replica.MemberStatus
	if i := slices.IndexFunc(status.Members, func(m replica.MemberStatus) bool { return m.Role == topology.Voter && m.Leaving }); i >= 0 {
		replaced = status.Members[i]
	}
	switch {
	case !w.job.free(now):
	case replaced.Ready && b.viewLocked().UndoesSpread(status.Range, replaced.Node, learner.Node):
		b.runLocked(ctx, r, &w.job, retryAfter, func() error {
			return b.dropLearner(ctx, status.Range, learner.Node, fmt.Sprintf("node %d has returned, and its zone needs the voter", replaced.Node))
		})
	case !learner.Complete && replaced.Node != 0 && r.planner.HoldsUpRepair(now, &r.state, replaced.Node, b.viewLocked()):
		b.runLocked(ctx, r, &w.job, retryAfter, func() error {
			return b.dropLearner(ctx, status.Range, learner.Node, "the range lacks a voter, whose repair comes first")
		})
	case !learner.Complete && b.viewLocked().Overflows(learner.Node, status.Range.ID):
		b.runLocked(ctx, r, &w.job, retryAfter, func() error { return b.giveUp(ctx, r, status.Range, learner.Node, "its disk is full") })
	case learner.Complete:
		if now-w.progressAt > patience {
			b.runLocked(ctx, r, &w.job, retryAfter, func() error {
				return b.giveUp(ctx, r, status.Range, learner.Node, fmt.Sprintf("it has not gained on the range's writes for %v", patience))
			})
		}
	case now-w.progressAt > patience:
		b.runLocked(ctx, r, &w.job, retryAfter, func() error {
			return b.giveUp(ctx, r, status.Range, learner.Node, fmt.Sprintf("it has received nothing for %v; check that other nodes can reach its peer address", patience))
		})
	case now-w.progressAt > progressInterval:
		w.job.next = now + progressInterval
		b.runLocked(ctx, r, &w.job, progressInterval, func() error {
			received, err := callQuickly[uint64](ctx, b, learner.Node, kindProgress, progressCall{})
			b.mu.Lock()
			defer b.mu.Unlock()
			if err == nil && received != w.received {
				w.received, w.progressAt = received, b.now()
			}
			return nil
		})
	}
}

func (b *Balancer) giveUp(ctx context.Context, r *ledRange, described *topology.Range, node topology.NodeID, why string) error {
	b.shun(node)
	b.mu.Lock()
	r.arrival.givenUpAt = b.now()
	b.mu.Unlock()
	if err := b.dropLearner(ctx, described, node, why); err != nil {
		return err
	}
	b.mu.Lock()
	r.arrival.givenUp++
	b.mu.Unlock()
	// Other leaders then need not find out for themselves.
	_, _ = callQuickly[uint64](ctx, b, node, kindProgress, progressCall{GivenUp: true})
	return nil
}

func (b *Balancer) dropLearner(ctx context.Context, described *topology.Range, node topology.NodeID, why string) error {
	if err := b.Host.Change(ctx, described.ID, replica.Remove{Node: node, Generation: described.Generation}); err != nil {
		return err
	}
	reason := fmt.Sprintf("the new replica on node %d is given up, because %s", node, why)
	b.Log.Warn(reason, "range", described.ID)
	b.Meta.Record(backend.Event{Kind: eventGivenUp, Range: described.ID, Span: described.Span, Node: node, Reason: reason})
	return nil
}
