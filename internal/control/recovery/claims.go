package recovery

import (
	"context"
	"errors"
	"slices"
	"sync"

	"shoal/internal/control/meta"
	"shoal/internal/network/transport"
	"shoal/internal/values/topology"
)

// claim names an order that is being applied, and the node that runs it.
type claim struct {
	Node  topology.NodeID
	Order uint64
}

// claims keeps orders apart. Two that ran at once could survey at different moments, and revive a range
// on two nodes. A claim lasts for as long as its order runs, so no clock ends it and nothing need release it.
// Any goroutine may use claims.
type claims struct {
	// steps is held for a step, and to change the holder. It comes before mu.
	steps sync.Mutex

	mu sync.Mutex
	// holder is the order that this node takes steps for.
	holder claim
	// running lists the orders that this node runs.
	running []claim
}

var errUnclaimed = errors.New("the node has restarted, or another recovery has taken over")

// begin notes that this node runs an order, until end is called.
func (c *claims) begin(order claim) (end func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running = append(c.running, order)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.running = slices.DeleteFunc(c.running, func(other claim) bool { return other == order })
	}
}

func (c *claims) runs(order claim) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Contains(c.running, order)
}

func (c *claims) held() claim {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.holder
}

// grant gives the node to an order unless one that may still run has it, and returns the holder.
// The last holder's steps have all ended by then.
func (c *claims) grant(order claim, mayRun func(claim) bool) claim {
	holder := c.held()
	if holder == order || holder != (claim{}) && mayRun(holder) {
		return holder
	}
	c.steps.Lock()
	defer c.steps.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.holder == holder {
		c.holder = order
	}
	return c.holder
}

// take runs a step if its order has the node.
func (c *claims) take(order claim, step func() (bool, error)) (bool, error) {
	c.steps.Lock()
	defer c.steps.Unlock()
	if c.held() != order {
		return false, errUnclaimed
	}
	return step()
}

// claimFirst claims the survivor with the lowest id, so that of two orders one wins. It then claims this node,
// which no other order can have while this one runs, whichever nodes restart and forget.
func (s service) claimFirst(ctx context.Context, lost []topology.NodeID) error {
	first := true
	for _, node := range s.meta.View().Nodes {
		if node.State == meta.Removed || slices.Contains(lost, node.ID) || !first && node.ID != s.transport.Self() {
			continue
		}
		first = false
		// Only a rival matters yet. This View may be too old to say that the node must answer.
		brief, cancel := context.WithTimeout(ctx, surveyTimeout)
		held, err := s.ask(brief, node, lost)
		cancel()
		if held.Rival != 0 {
			return err
		}
	}
	return nil
}

// mayRun asks an order's node whether it still runs. Silence means no only from a node that is being shut out, or has been.
func (s service) mayRun(ctx context.Context, order claim, lost []topology.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, rivalTimeout)
	defer cancel()
	running, err := transport.CallValue[bool](ctx, s.transport, order.Node, kindRunning, order)
	node, listed := s.meta.View().Node(order.Node)
	return running || err != nil && listed && node.State != meta.Removed && !slices.Contains(lost, order.Node)
}

// step is a request that changes a replica.
type step[Request any] struct {
	Claim   claim
	Request Request
}

func serveStep[Request any](s service, kind transport.Kind, serve func(context.Context, Request) (bool, error)) {
	transport.ServeValues(s.transport, kind, func(ctx context.Context, asked step[Request]) (bool, error) {
		return s.claims.take(asked.Claim, func() (bool, error) { return serve(ctx, asked.Request) })
	})
}

func callStep[Request any](ctx context.Context, s service, node topology.NodeID, kind transport.Kind, request Request) (bool, error) {
	return transport.CallValue[bool](ctx, s.transport, node, kind, step[Request]{s.claim, request})
}
