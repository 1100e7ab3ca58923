package meta

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// Found makes self node 1 of a new cluster, and its only keeper. It does nothing more
// if it has been done before.
func (c *Client) Found(ctx context.Context, self Node, first catalog.Catalog) error {
	first.Version = 1
	encoded, err := json.Marshal(first)
	if err != nil {
		return err
	}
	_, err = c.run(ctx, command{Register: []Node{self.AsOf(first.ClusterVersion)}, Catalog: encoded})
	return err
}

// Register records a node's new addresses, failure domains, program or key.
func (c *Client) Register(ctx context.Context, self Node) error {
	_, err := c.run(ctx, command{Register: []Node{self.AsOf(c.Catalog().ClusterVersion)}})
	return err
}

// SetNodeState starts or ends the draining of a node, or removes it for good.
func (c *Client) SetNodeState(ctx context.Context, id topology.NodeID, state NodeState) error {
	_, err := c.run(ctx, command{SetState: &stateChange{Node: id, State: state}})
	return err
}

// StartDraining marks a node as draining if check allows it. check runs again if another node changes meanwhile.
func (c *Client) StartDraining(ctx context.Context, id topology.NodeID, check func() error) error {
	for {
		seen := c.View().Revision
		if err := check(); err != nil {
			return err
		}
		if result, err := c.run(ctx, command{SetState: &stateChange{id, Draining, seen}}); err != nil || !result.Stale {
			return err
		}
	}
}

// DrainNewsTimeout bounds HearOfDrains, since nodes must be listed in an outage too.
const DrainNewsTimeout = 250 * time.Millisecond

// HearOfDrains learns ahead of gossip whether the drains in the View have ended. One of the meta range's replicas has applied each end that was reported.
func (c *Client) HearOfDrains(ctx context.Context) {
	view := c.View()
	if view.Meta == nil || !slices.ContainsFunc(view.Nodes, func(node Node) bool { return node.State == Draining }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, DrainNewsTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, member := range view.Meta.Replicas {
		if member.Node != c.transport.Self() {
			asking.Go(func() { _ = c.Sync(ctx, member.Node) }) // Gossip makes up for one that does not answer.
		}
	}
	asking.Wait()
}
