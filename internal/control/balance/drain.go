package balance

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/control/balance/policy"
	"shoal/internal/control/meta"
	"shoal/internal/system/wait"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// drainPatience is how long a drain waits for the machines or the room that it lacks. It outlasts a restart.
const drainPatience = 30 * time.Second

// Drain implements backend.Admin. It only marks the node: each range's leader then
// repairs its range away from it, so a drain goes on if the caller leaves. One that can no longer end is called off.
func (b *Balancer) Drain(ctx context.Context, id topology.NodeID) error {
	if err := b.drain(ctx, id); err != nil || b.Drained == nil {
		return err
	}
	return b.Drained(backend.Afresh(ctx), id)
}

func (b *Balancer) drain(ctx context.Context, id topology.NodeID) error {
	switch node, _ := b.Meta.View().Node(id); node.State {
	case meta.Removed:
		return nil
	case meta.Active:
		ranges, err := b.Ranges(ctx)
		if err == nil {
			err = b.Meta.StartDraining(ctx, id, func() error { return b.checkDrain(ctx, id, ranges) })
		}
		if err != nil {
			return err
		}
	}
	for possibleAt := b.now(); wait.Sleep(ctx, tick); {
		view := b.Meta.View()
		if node, _ := view.Node(id); node.State == meta.Active {
			return sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "the drain of node %d was called off; shoal.events says why", id)
		}
		ranges, err := b.Ranges(ctx)
		if err != nil {
			continue
		}
		if !view.Keepers.Contains(id) && !slices.ContainsFunc(ranges, func(r backend.RangeStatus) bool {
			_, holds := r.Range.ReplicaOn(id)
			return holds
		}) {
			relieved := b.Relieved == nil
			if err = checkCurrent(ranges); err == nil && !relieved {
				relieved, err = b.Relieved(ctx, id)
			}
			if err == nil && relieved {
				return b.remove(ctx, id)
			}
		} else {
			err = b.checkDrain(ctx, id, ranges)
		}
		if err == nil {
			possibleAt = b.now()
		} else if b.now()-possibleAt > drainPatience {
			return b.callOffDrain(ctx, id, err)
		}
	}
	return context.Cause(ctx)
}

// remove ends a drain, and says so if that leaves the node's key a member's.
func (b *Balancer) remove(ctx context.Context, id topology.NodeID) error {
	if err := b.Meta.SetNodeState(ctx, id, meta.Removed); err != nil {
		return err
	}
	if sharers := b.Meta.View().KeySharers(id); len(sharers) > 0 {
		b.Meta.Record(backend.Event{Kind: eventKeyKept, Node: id, Reason: fmt.Sprintf(
			"a key of node %d is not revoked while %d other nodes, such as node %d, may use it; give them folders from shoal certify", id, len(sharers), sharers[0])})
	}
	return nil
}

const eventKeyKept = "key_kept"

// checkCurrent fails unless a leader and most voters vouch for each range's members. Otherwise they may be those of a replica,
// or a paused leader, that has missed a move. What is left of one that has missed a split has the id, and so the leader, of another range.
func checkCurrent(ranges []backend.RangeStatus) error {
	seen := map[topology.RangeID]bool{}
	for _, r := range ranges {
		voters := 0
		for _, member := range r.Range.Replicas {
			if member.Role.Votes() {
				voters++
			}
		}
		if r.Leader == 0 || seen[r.Range.ID] || 2*(len(r.Silent)+len(r.Lacking)) >= voters {
			return fmt.Errorf("it may hold some of %s, whose range has no leader or no majority that answers; start the nodes that are down, or see shoal recover", r.Range.Span)
		}
		seen[r.Range.ID] = true
	}
	return nil
}

func (b *Balancer) checkDrain(ctx context.Context, id topology.NodeID, ranges []backend.RangeStatus) error {
	nodes, _ := b.Nodes(ctx)
	if err := policy.NewCluster(nodes, false).CheckDrain(id, ranges); err != nil {
		return invalid("%v", err)
	}
	return nil
}

func (b *Balancer) callOffDrain(ctx context.Context, id topology.NodeID, why error) error {
	if err := b.Meta.SetNodeState(ctx, id, meta.Active); err != nil {
		return err
	}
	failure := sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "the drain of node %d is called off: %v", id, why)
	b.Log.Warn(failure.Message)
	b.Meta.Record(backend.Event{Kind: eventGivenUp, Node: id, Reason: failure.Message})
	return failure
}
