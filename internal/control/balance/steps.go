package balance

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/balance/policy"
	"shoal/internal/replication/replica"
	"shoal/internal/router/rangeload"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// claimCall asks a node to admit its part in a step, or ends that part.
type claimCall struct {
	Claim   policy.Claim
	Side    policy.Side
	Renew   bool
	Release bool
	Taken   bool
}

type claimReply struct {
	Admitted bool
	Claim    policy.Claim
	// Stalled says that the node has lately failed to take a replica.
	Stalled bool
}

// takeStep carries out a step that the range's planner chose. While nodes decline, it
// lets the planner choose again.
func (b *Balancer) takeStep(ctx context.Context, r *ledRange, step policy.Step) error {
	for try := 1; !b.claim(ctx, step); try++ {
		b.mu.Lock()
		next, ok := r.planner.Next(b.now(), &r.state, b.viewLocked())
		ok = ok && try < policy.Tries
		if !ok && step.Claim.Purpose != policy.ForLoad {
			b.declineLocked(r, step.Claim.Purpose)
		}
		b.mu.Unlock()
		if !ok {
			return nil
		}
		step = next
	}
	renewing, stop := context.WithCancel(ctx)
	b.jobs.Go(func() { b.renew(renewing, step) })
	err := b.execute(ctx, step, false)
	stop()
	b.release(ctx, step.Claim, step.Parties(), err == nil)
	if err == nil && step.Claim != nil && step.Claim.Purpose == policy.ForRepair {
		b.resumeRepair()
	}
	return err
}

// resumeRepair ends the wait of one range whose repair was declined, since the node that has just taken a replica is free again.
func (b *Balancer) resumeRepair() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, r := range b.led {
		if r.declinedFor == policy.ForRepair && b.now() < r.declinedUntil {
			r.tending.next, r.declinedUntil = 0, 0
			return
		}
	}
}

// declineLocked puts off a range's next step for a purpose. The more ranges wait like that, the longer each does.
func (b *Balancer) declineLocked(r *ledRange, purpose policy.Purpose) {
	r.tending.next = b.now() + retryAfter
	b.declined++
	r.declinedFor, r.declinedUntil = purpose, b.now()+retryAfter*time.Duration(1+b.random.IntN(1+2*b.declined/declinedPerSecond))
}

// claim reports whether all parties to a step admit it.
func (b *Balancer) claim(ctx context.Context, step policy.Step) bool {
	parties := step.Parties()
	for i, party := range parties {
		reply, err := callQuickly[claimReply](ctx, b, party.Node, kindClaim, claimCall{Claim: *step.Claim, Side: party.Side})
		if party.Side == policy.Target && (err != nil || reply.Stalled) {
			b.shun(party.Node)
		}
		if err != nil {
			// The claim may have been admitted all the same.
			i++
		}
		if err != nil || !reply.Admitted {
			b.release(ctx, step.Claim, parties[:i], false)
			return false
		}
		step.Claim.TargetWeight = reply.Claim.TargetWeight
	}
	return true
}

func (b *Balancer) renew(ctx context.Context, step policy.Step) {
	for wait.Sleep(ctx, policy.RenewEvery) {
		for _, party := range step.Parties() {
			// A claim outlasts several lost renewals.
			_, _ = callQuickly[claimReply](ctx, b, party.Node, kindClaim, claimCall{Claim: *step.Claim, Side: party.Side, Renew: true})
		}
	}
}

func (b *Balancer) release(ctx context.Context, claim *policy.Claim, parties []policy.Party, taken bool) {
	for _, party := range parties {
		// A claim that is not released expires.
		_, _ = callQuickly[claimReply](ctx, b, party.Node, kindClaim, claimCall{Claim: *claim, Side: party.Side, Release: true, Taken: taken})
	}
}

func (b *Balancer) serveClaim(_ context.Context, request claimCall) (claimReply, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if request.Renew {
		b.ledger.Renew(b.now(), request.Claim.Range, request.Side)
		return claimReply{}, nil
	}
	if request.Release {
		b.ledger.Release(b.now(), request.Claim.Range, request.Side, request.Taken)
		if request.Taken && request.Side == policy.Target {
			// This node may lead the range now.
			b.planSoon()
		}
		return claimReply{}, nil
	}
	if request.Side == policy.Target && request.Claim.Purpose != policy.ForLeaders && b.now() < b.stalledUntil {
		return claimReply{Stalled: true}, nil
	}
	own := b.own
	if request.Side == policy.Target && request.Claim.Purpose == policy.ForRelief {
		own.MachineBusy = b.machine.latest()
	}
	admitted := b.ledger.Admit(b.now(), &request.Claim, request.Side, own, b.viewLocked())
	return claimReply{Admitted: admitted, Claim: request.Claim}, nil
}

// execute makes a change to a range that this node leads, and records it.
func (b *Balancer) execute(ctx context.Context, step policy.Step, byHand bool) error {
	before := b.Host.LookupID(step.Range)
	if before == nil {
		return &replica.Refusal{Reason: replica.NoReplica}
	}
	change, effect, err := b.change(ctx, step, byHand)
	if err != nil {
		return err
	}
	loads := b.loadByPiece(step.Range, step.Cuts)
	if err := b.Host.Change(ctx, step.Range, change); err != nil {
		return err
	}
	if split, ok := change.(replica.Split); ok {
		b.adoptPieces(step.Range, split.Cuts, loads)
		b.awaitLeaders(ctx, split.Cuts)
	}
	b.record(step.Kind, before.Range, step.Reason+"; "+effect)
	return nil
}

func (b *Balancer) record(kind policy.Kind, r *topology.Range, reason string) {
	b.Meta.Record(backend.Event{Kind: string(kind), Range: r.ID, Span: r.Span, Node: b.self, Reason: reason})
	b.Log.Info("range changed", "kind", kind, "range", r.ID, "reason", reason)
}

// change returns a step as the replicas take it, and its effect in words.
func (b *Balancer) change(ctx context.Context, step policy.Step, byHand bool) (replica.Change, string, error) {
	fromTo := fmt.Sprintf("from node %d to node %d", step.From, step.To)
	switch step.Kind {
	case policy.Split:
		first, err := b.Meta.AllocateRangeIDs(ctx, len(step.Cuts))
		split := replica.Split{Generation: step.Generation, Manual: byHand}
		var pieces []string
		for i, key := range step.Cuts {
			split.Cuts = append(split.Cuts, replica.Cut{Key: key, ID: first + topology.RangeID(i)})
			pieces = append(pieces, fmt.Sprintf("%d at %s", split.Cuts[i].ID, key))
		}
		return split, "new range " + strings.Join(pieces, ", "), err
	case policy.Merge:
		return replica.Merge{}, "took in its right neighbour", nil
	case policy.Move:
		return replica.AsOf{Generation: step.Generation, Change: replica.Move{From: step.From, To: step.To}}, fromTo, nil
	case policy.AddVoter:
		return replica.AsOf{Generation: step.Generation, Change: replica.AddVoter{Node: step.To}}, fmt.Sprintf("on node %d", step.To), nil
	case policy.DropVoter:
		return replica.Remove{Node: step.From, Generation: step.Generation}, fmt.Sprintf("from node %d", step.From), nil
	case policy.TransferLeader:
		return replica.TransferLeader{To: step.To}, fromTo, nil
	}
	return nil, "", fmt.Errorf("this node does not know the step %q", step.Kind)
}

// awaitLeaders waits briefly for the pieces of a split to elect their leaders.
func (b *Balancer) awaitLeaders(ctx context.Context, cuts []replica.Cut) {
	leaderless := func(cut replica.Cut) bool {
		piece := b.Host.LookupID(cut.ID)
		return piece != nil && piece.Leader() == 0
	}
	for until := b.now() + tick; slices.ContainsFunc(cuts, leaderless) && b.now() < until && wait.Sleep(ctx, time.Millisecond); {
	}
}

// loadByPiece divides a range's load among the pieces that cuts would make.
func (b *Balancer) loadByPiece(id topology.RangeID, cuts []keys.Key) []rangeLoad {
	b.mu.Lock()
	defer b.mu.Unlock()
	led := b.ledLocked(id)
	r, surging := &led.state, led.planner.Surging(b.now())
	reads, writes := sharesByPiece(r.Reads, cuts), sharesByPiece(r.Writes, cuts)
	loads := make([]rangeLoad, len(cuts)+1)
	for piece := range loads {
		if surging && reads[piece] < policy.HotLineShare {
			// A surge has too few samples to tell a warm piece from a cold one.
			reads[piece] = 0
		}
		loads[piece] = rangeLoad{reads[piece] * r.ReadLoad, writes[piece] * r.WriteLoad}
	}
	return loads
}

func sharesByPiece(samples []rangeload.Sample, cuts []keys.Key) []float64 {
	shares := make([]float64, len(cuts)+1)
	for _, sample := range samples {
		first, _ := slices.BinarySearch(cuts, sample.Served.Start.Next())
		last, _ := slices.BinarySearch(cuts, sample.Served.End)
		for piece := first; piece <= last; piece++ {
			shares[piece] += 1 / float64(len(samples)*(last-first+1))
		}
	}
	return shares
}

// adoptPieces passes what a range's leader knows on to the pieces of its split, which
// this node is about to lead.
func (b *Balancer) adoptPieces(parent topology.RangeID, cuts []replica.Cut, loads []rangeLoad) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, planner := b.now(), b.ledLocked(parent).planner
	for i, cut := range append([]replica.Cut{{ID: parent}}, cuts...) {
		piece := b.ledLocked(cut.ID)
		piece.planner, piece.assumed, piece.assumedUntil = planner.Piece(now), loads[i], now+assumeFor
	}
}
