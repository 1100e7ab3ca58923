package balance

import (
	"context"
	"errors"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/control/balance/policy"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const (
	byHandReason = "by hand"
	// staleTries is how often an order is worked out again after a change got in first.
	staleTries = 20
)

// Nodes implements backend.Admin.
func (b *Balancer) Nodes(context.Context) ([]backend.NodeStatus, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	nodes := b.nodesLocked()
	for i, node := range nodes {
		if node.State == backend.NodeDead || node.State == backend.NodeRemoved {
			nodes[i].NodeLoad = backend.NodeLoad{} // Its last report is no longer true.
		}
	}
	return nodes, nil
}

// Events implements backend.Admin.
func (b *Balancer) Events(ctx context.Context, log backend.Log) ([]backend.Event, error) {
	return b.Meta.Events(ctx, log)
}

func untilCurrent(attempt func() error) error {
	err := attempt()
	for try := 1; try < staleTries && errors.Is(err, errStale); try++ {
		err = attempt()
	}
	return err
}

// Split implements backend.Admin.
func (b *Balancer) Split(ctx context.Context, at keys.Key) (topology.RangeID, error) {
	if pause := b.takeSplitTurn(); pause > 0 && !wait.Sleep(ctx, pause) {
		return 0, context.Cause(ctx)
	}
	var id topology.RangeID
	err := untilCurrent(func() error {
		holder, err := b.askLeader(ctx, at)
		if err != nil {
			return err
		}
		if r := holder.Offer.Range; r.Span.Start != at {
			if err := b.command(ctx, r, policy.Step{Kind: policy.Split, Cuts: []keys.Key{at}, Reason: byHandReason}, true); err != nil {
				return err
			}
			if holder, err = b.askLeader(ctx, at); err != nil {
				return err
			}
		}
		id = holder.Offer.Range.ID
		return nil
	})
	return id, err
}

// Merge implements backend.Admin.
func (b *Balancer) Merge(ctx context.Context, id topology.RangeID) error {
	left, err := b.findRange(ctx, id)
	switch {
	case err != nil:
		return err
	case left.Span.Start < keys.FirstDevice:
		return invalid("range %d holds no devices, and cannot merge", id)
	case left.Span.End == keys.Max:
		return invalid("range %d is the last one; a range merges with its right neighbour", id)
	}
	return b.whileHeld(ctx, left.Span.Start, func() error {
		return b.whileHeld(ctx, left.Span.End, func() error { return b.merge(ctx, left, false, byHandReason, true) })
	})
}

// Move implements backend.Admin.
func (b *Balancer) Move(ctx context.Context, id topology.RangeID, from, to topology.NodeID) error {
	return untilCurrent(func() error {
		r, err := b.findRange(ctx, id)
		if err != nil {
			return err
		}
		nodes, _ := b.Nodes(ctx)
		if err := policy.NewCluster(nodes, false).CheckMove(r, from, to); err != nil {
			return invalid("%v", err)
		}
		return b.command(ctx, r, policy.Step{Kind: policy.Move, From: from, To: to, Reason: byHandReason}, true)
	})
}

func (b *Balancer) findRange(ctx context.Context, id topology.RangeID) (*topology.Range, error) {
	ranges, err := b.Ranges(ctx)
	if err != nil {
		return nil, err
	}
	for _, r := range ranges {
		if r.Range.ID == id {
			return r.Range, nil
		}
	}
	return nil, sqlstate.Errorf(pgerrcode.UndefinedObject, "range %d does not exist; shoal.ranges lists those that do", id)
}

func invalid(format string, args ...any) error {
	return sqlstate.Errorf(pgerrcode.InvalidParameterValue, format, args...)
}
