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

// Register records a node's new addresses or failure domains.
func (c *Client) Register(ctx context.Context, self Node) error {
	_, err := c.run(ctx, command{Register: []Node{self}})
	return err
}

// SetNodeState starts or ends the draining of a node, or removes it for good.
func (c *Client) SetNodeState(ctx context.Context, id topology.NodeID, state NodeState) error {
	_, err := c.run(ctx, command{SetState: &stateChange{id, state}})
	return err
}
