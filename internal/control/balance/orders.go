package balance

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/control/balance/policy"
	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	// leaderWait is how long an order looks for a range's leader.
	leaderWait = 1500 * time.Millisecond
	// busyWait is how long an order waits for other changes to the range to finish.
	busyWait   = 30 * time.Second
	orderPause = 50 * time.Millisecond
	// mergeInterval is how often, on average, a cool range looks at its neighbour.
	mergeInterval = 5 * time.Second
	// holdRenewal is how often a merge by hand tells its ranges' leaders to keep them in place.
	holdRenewal = time.Second
	// maxMergeSteps is above the steps that lining up two ranges can take.
	maxMergeSteps = 200
)

// errStale means that the range is no longer as the sender of an order saw it.
var errStale = sqlstate.Errorf(sqlstate.Conflict, "the range was changed at the same time; try again")

func errBusy(id topology.RangeID) error {
	return sqlstate.Errorf(sqlstate.Overloaded, "range %d is busy with another change, or one of its nodes is down; try again", id)
}

// order asks a range's leader to take a step that was decided elsewhere.
type order struct {
	Step   policy.Step
	ByHand bool
}

// verdict is the answer to an order.
type verdict struct {
	Outcome outcome
	// Leader is a hint that goes with notLeader, or 0.
	Leader topology.NodeID
}

type outcome uint8

const (
	done outcome = iota
	notLeader
	busy
	stale
)

func (b *Balancer) serveOrder(ctx context.Context, request order) (verdict, error) {
	local := b.Host.LookupID(request.Step.Range)
	switch {
	case local == nil:
		return verdict{Outcome: notLeader}, nil
	case local.Leader() != b.self:
		return verdict{notLeader, local.Leader()}, nil
	case local.Range.Generation > request.Step.Generation:
		return verdict{Outcome: stale}, nil
	}
	b.mu.Lock()
	r := b.ledLocked(request.Step.Range)
	r.planner.Hold(b.now())
	r.tending.next = b.now() + tick // The order goes before the range's own next step.
	step, began := request.Step, b.now()
	fits := step.Kind != policy.Move && step.Kind != policy.AddVoter || r.state.Range == nil || b.viewLocked().HasRoom(step.To, &r.state)
	b.mu.Unlock()
	if !fits {
		return verdict{}, sqlstate.Errorf(pgerrcode.DiskFull, "node %d has no room for range %d, on its disk or in its memory", step.To, step.Range)
	}

	err := b.execute(ctx, step, request.ByHand)
	b.mu.Lock()
	givenUp := r.arrival.givenUpAt > began
	b.mu.Unlock()
	if err != nil && givenUp {
		return verdict{}, sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "the new replica of range %d on node %d was given up; shoal.events says why", step.Range, step.To)
	}
	refusal, refused := errors.AsType[*replica.Refusal](err)
	switch {
	case !refused:
		return verdict{}, err
	case refusal.Reason == replica.NotLeader || refusal.Reason == replica.NoReplica:
		return verdict{notLeader, refusal.Leader}, nil
	case refusal.Reason == replica.Busy || refusal.Reason == replica.Merging:
		return verdict{Outcome: busy}, nil
	case refusal.Reason == replica.Stale:
		return verdict{Outcome: stale}, nil
	case refusal.Reason == replica.Invalid && step.Kind == policy.Merge:
		// The sender saw the two lined up. They have changed since, or this node has yet to apply the neighbour's move.
		return verdict{Outcome: stale}, nil
	}
	return verdict{}, err
}

// command has a range's leader take a step, wherever that leader is.
func (b *Balancer) command(ctx context.Context, r *topology.Range, step policy.Step, byHand bool) error {
	step.Range, step.Generation = r.ID, r.Generation
	started, lastSawLeader := b.now(), b.now()
	var leader topology.NodeID
	calls := rollCall{}
	for attempt := 0; ; attempt++ {
		if leader == 0 {
			leader = r.Replicas[attempt%len(r.Replicas)].Node
		}
		answer, err := b.sendOrder(ctx, leader, order{Step: step, ByHand: byHand}, calls)
		switch {
		case err != nil:
			return err
		case answer.Outcome == done:
			return nil
		case answer.Outcome == stale:
			return errStale
		case answer.Outcome == busy && b.now()-started > busyWait:
			return errBusy(r.ID)
		case answer.Outcome == busy:
			if err := b.checkNeeded(r, step); err != nil {
				return err
			}
			lastSawLeader = b.now()
			clear(calls)
		case b.now()-lastSawLeader > leaderWait:
			if b.isMergedAway(ctx, r) {
				return errStale
			}
			return calls.noLeader(r)
		default:
			leader = answer.Leader
			if leader != 0 && attempt < len(r.Replicas) {
				continue
			}
		}
		if !wait.Sleep(ctx, orderPause) {
			return context.Cause(ctx)
		}
	}
}

// checkNeeded fails if a node is down without which a step cannot begin.
func (b *Balancer) checkNeeded(r *topology.Range, step policy.Step) error {
	for _, node := range b.Members() {
		_, isMember := r.ReplicaOn(node.ID)
		if !node.IsUp() && (node.ID == step.To || isMember && step.Kind == policy.Merge) {
			return sqlstate.Errorf(sqlstate.Overloaded, "range %d needs node %d for this change, and that node is down; try again once it is back or replaced", r.ID, node.ID)
		}
	}
	return nil
}

// isMergedAway reports whether the directory has a newer range in the place of one. Its nodes then answer as missing voters would.
func (b *Balancer) isMergedAway(ctx context.Context, r *topology.Range) bool {
	ctx, cancel := context.WithTimeout(ctx, quickCall/2)
	defer cancel()
	_ = b.Directory.Refresh(ctx, keys.Point(r.Span.Start)) // This node may know already.
	entry, known := b.Directory.Lookup(r.Span.Start)
	return known && r.ID != topology.MetaRange && entry.Range.ID != r.ID && entry.Range.Generation > r.Generation
}

// sendOrder waits as long as the step takes, but only on a node that keeps answering, and is part of the majority.
func (b *Balancer) sendOrder(ctx context.Context, to topology.NodeID, request order, calls rollCall) (verdict, error) {
	offer, err := callQuickly[offerReply](ctx, b, to, kindOffer, request.Step.Range)
	calls.note(to, offer, err)
	if err != nil || offer.Leader != to {
		return verdict{notLeader, offer.Leader}, context.Cause(ctx)
	}
	answer, err := transport.WhileAnswering(ctx, func(ctx context.Context) bool {
		offer, err := transport.CallValue[offerReply](ctx, b.Transport, to, kindOffer, request.Step.Range)
		return err == nil && !offer.Stranded
	}, func(ctx context.Context) (verdict, error) {
		return transport.CallValue[verdict](ctx, b.Transport, to, kindOrder, request)
	})
	switch {
	case errors.Is(err, transport.ErrNotSent):
		return verdict{Outcome: notLeader}, nil
	case errors.Is(err, transport.ErrLost):
		return verdict{}, sqlstate.Errorf(sqlstate.OutcomeUnknown, "node %d went away during the %s; shoal.ranges shows how far it got", to, request.Step.Kind)
	}
	return answer, err
}

// offerReply is a node's word on a range. Only its leader makes an offer.
type offerReply struct {
	Leader topology.NodeID
	Offer  policy.Offer
	// Cool says that the range may merge, and Followed that it has read replicas.
	Cool, Followed bool
	// Stranded says that the replica has long heard from no majority.
	Stranded bool
}

func (b *Balancer) serveOffer(_ context.Context, id topology.RangeID) (offerReply, error) {
	local := b.Host.LookupID(id)
	if local == nil {
		return offerReply{}, nil
	}
	reply := offerReply{Leader: local.Leader(), Stranded: local.Stranded()}
	b.mu.Lock()
	defer b.mu.Unlock()
	if r := b.led[id]; r != nil && r.state.Range != nil && reply.Leader == b.self {
		reply.Offer, reply.Cool = r.planner.Offer(b.now(), &r.state, b.viewLocked())
		reply.Cool, reply.Followed = reply.Cool && !r.working(), len(r.state.ReadReplicas) > 0
	}
	reply.Offer.Range = local.Range
	return reply, nil
}

// askLeader returns the offer of the range that holds key. Its description is the
// leader's own, so it is current.
func (b *Balancer) askLeader(ctx context.Context, key keys.Key) (offerReply, error) {
	for started, calls := b.now(), (rollCall{}); ; {
		if reply, ok := b.askMembers(ctx, key, calls); ok {
			return reply, nil
		}
		if b.now()-started > leaderWait {
			if entry, known := b.Directory.Lookup(key); known {
				return offerReply{}, calls.noLeader(entry.Range)
			}
			return offerReply{}, sqlstate.Errorf(sqlstate.Unavailable, "this node cannot find the range that holds %s", key)
		}
		if !wait.Sleep(ctx, orderPause) {
			return offerReply{}, context.Cause(ctx)
		}
		refresh, cancel := context.WithTimeout(ctx, quickCall)
		_ = b.Directory.Refresh(refresh, keys.Point(key)) // The members may still know.
		cancel()
	}
}

func (b *Balancer) askMembers(ctx context.Context, key keys.Key, calls rollCall) (offerReply, bool) {
	if local := b.Host.Lookup(key); local != nil {
		b.Directory.Learn(local.Range, local.Leader())
	}
	entry, known := b.Directory.Lookup(key)
	if !known {
		return offerReply{}, false
	}
	members := []topology.NodeID{entry.Leader()}
	for _, member := range entry.Range.Replicas {
		members = append(members, member.Node)
	}
	for _, node := range members {
		if node == 0 {
			continue
		}
		reply, err := callQuickly[offerReply](ctx, b, node, kindOffer, entry.Range.ID)
		calls.note(node, reply, err)
		if err != nil || reply.Offer.Range == nil {
			continue
		}
		b.Directory.Learn(reply.Offer.Range, reply.Leader)
		if reply.Leader == node {
			return reply, reply.Offer.Range.Span.Contains(key)
		}
	}
	return offerReply{}, false
}

// mergeIfCool merges a cool range with its right neighbour, if the policy agrees.
func (b *Balancer) mergeIfCool(ctx context.Context, left policy.Offer) error {
	if left.Range.Span.End == keys.Max {
		return nil
	}
	right, err := b.askLeader(ctx, left.Range.Span.End)
	if err != nil || !right.Cool {
		return err
	}
	b.mu.Lock()
	step, ok := b.viewLocked().PlanMerge(left, right.Offer)
	b.mu.Unlock()
	if !ok {
		return nil
	}
	return b.merge(ctx, left.Range, step.Range == left.Range.ID, step.Reason, false)
}

// serveHold keeps a range in place if this node leads it, and reports whether it does.
func (b *Balancer) serveHold(_ context.Context, id topology.RangeID) (bool, error) {
	if local := b.Host.LookupID(id); local == nil || local.Leader() != b.self {
		return false, nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ledLocked(id).planner.Hold(b.now())
	return true, nil
}

// whileHeld runs work while the balancer is kept from moving the range that holds key. A hold
// ends after a while and with its leader, so it is renewed. Without it, work is only slower.
func (b *Balancer) whileHeld(ctx context.Context, key keys.Key, work func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	hold := func() {
		if holder, err := b.askLeader(ctx, key); err == nil {
			_, _ = callQuickly[bool](ctx, b, holder.Leader, kindHold, holder.Offer.Range.ID)
		}
	}
	hold()
	var renewing sync.WaitGroup
	defer renewing.Wait()
	defer cancel()
	renewing.Go(func() {
		for wait.Sleep(ctx, holdRenewal) {
			hold()
		}
	})
	return work()
}

// merge puts a range and its right neighbour on the same nodes, by moving one of them,
// and merges them.
func (b *Balancer) merge(ctx context.Context, left *topology.Range, moveLeft bool, reason string, byHand bool) error {
	for steps, restedAt := 0, b.now(); steps < maxMergeSteps; {
		leftNow, err := b.askLeader(ctx, left.Span.Start)
		if err != nil {
			return err
		}
		rightNow, err := b.askLeader(ctx, left.Span.End)
		if err != nil {
			return err
		}
		subject, other := leftNow.Offer.Range, rightNow.Offer.Range
		if subject.ID != left.ID || subject.Span != left.Span {
			return errStale
		}
		if !byHand && (leftNow.Followed || rightNow.Followed) {
			// One of them has become hot meanwhile.
			return nil
		}
		if !policy.AtRest(subject) || !policy.AtRest(other) {
			if !byHand || b.now()-restedAt > busyWait || !wait.Sleep(ctx, orderPause) {
				return errBusy(left.ID)
			}
			continue
		}
		mover, model := other, subject
		if moveLeft {
			mover, model = subject, other
		}
		b.mu.Lock()
		step, unaligned := b.viewLocked().Align(mover, model)
		b.mu.Unlock()
		if !unaligned {
			step = policy.Step{Kind: policy.Merge}
		} else if step.Range == other.ID {
			subject = other
		}
		step.Reason = reason
		if unaligned {
			step.Reason += ", and must be on the same nodes to merge"
		}
		switch err := b.command(ctx, subject, step, byHand); {
		case errors.Is(err, errStale) && byHand:
			if !wait.Sleep(ctx, orderPause) {
				return context.Cause(ctx)
			}
		case err != nil || !unaligned:
			return err
		}
		steps, restedAt = steps+1, b.now()
	}
	return errStale
}
