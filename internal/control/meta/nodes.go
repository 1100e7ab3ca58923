package meta

import (
	"context"
	"encoding/json"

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
	_, err = c.run(ctx, command{Register: []Node{self}, Catalog: encoded})
	return err
}

// Register records a node's new addresses, failure domains or program.
func (c *Client) Register(ctx context.Context, self Node) error {
	_, err := c.run(ctx, command{Register: []Node{self}})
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
