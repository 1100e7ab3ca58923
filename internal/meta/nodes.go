package meta

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/catalog"
	"shoal/internal/cluster"
	"shoal/internal/topology"
	"shoal/internal/transport"
	"shoal/internal/wire"
)

// Admission is what a node learns by joining.
type Admission struct {
	Cluster string
	Node    topology.NodeID
}

type welcome struct {
	Admission
	View *delta
}

// Join registers a new node through the one at address, and saves the cluster's View
// at path for NewClient. Joining again with the same Folder gives the same id.
func Join(ctx context.Context, t *transport.Transport, address string, self Node, fs vfs.FS, path string) (Admission, error) {
	answer, err := transport.CallValueAt[welcome](ctx, t, address, kindJoin, self)
	if err != nil {
		return Admission{}, err
	}
	return answer.Admission, versionedFile(fs, path).Write(wire.Encode(answer.View))
}

func (c *Client) admit(ctx context.Context, node Node) (welcome, error) {
	if c.View().Revision == 0 {
		return welcome{}, errUnavailable
	}
	result, err := c.run(ctx, command{Register: &node})
	if err != nil {
		return welcome{}, err
	}
	c.Record(cluster.Event{Kind: "join", Node: result.Node, Reason: fmt.Sprintf("started at %s on machine %s", node.PeerAddress, node.Machine)})
	return welcome{Admission{c.transport.Cluster(), result.Node}, c.View().since(0)}, nil
}

// Found makes self node 1 of a new cluster, and its only keeper. It does nothing more
// if it has been done before.
func (c *Client) Found(ctx context.Context, self Node, first catalog.Catalog) error {
	first.Version = 1
	encoded, err := json.Marshal(first)
	if err != nil {
		return err
	}
	_, err = c.run(ctx, command{Register: &self, Catalog: encoded})
	return err
}

// Register records a node's new addresses or failure domains.
func (c *Client) Register(ctx context.Context, self Node) error {
	_, err := c.run(ctx, command{Register: &self})
	return err
}

// SetNodeState starts or ends the draining of a node, or removes it for good.
func (c *Client) SetNodeState(ctx context.Context, id topology.NodeID, state NodeState) error {
	_, err := c.run(ctx, command{SetState: &stateChange{id, state}})
	return err
}
