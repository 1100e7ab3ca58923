package meta

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"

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
	// Elsewhere is set instead if the node asked is busy. It holds other nodes' addresses.
	Elsewhere []string
}

const (
	// maxAdmitting bounds the joins that one node serves at once. Each takes a copy of
	// the View, and a thousand that share one core would all time out together.
	maxAdmitting = 4
	referrals    = 3
)

var errBusy = errors.New("the node is busy with others that are joining")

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
	if answer.Node == 0 {
		return answer.Admission, errBusy
	}
	return answer.Admission, versionedFile(fs, path).Write(wire.Encode(answer.View))
}

func (c *Client) admit(ctx context.Context, node Node) (welcome, error) {
	if len(c.View().Nodes) == 0 {
		return welcome{}, errUnavailable
	}
	defer c.admitting.Add(-1)
	if c.admitting.Add(1) > maxAdmitting {
		return welcome{Admission: Admission{Elsewhere: c.View().someAddresses()}}, nil
	}
	result, err := c.run(ctx, command{Register: &node})
	if err != nil {
		return welcome{}, err
	}
	c.Record(cluster.Event{Kind: "join", Node: result.Node, Reason: fmt.Sprintf("started at %s on machine %s", node.PeerAddress, node.Machine)})
	return welcome{Admission{Cluster: c.transport.Cluster(), Node: result.Node}, c.View().since(0)}, nil
}

func (v *View) someAddresses() []string {
	var addresses []string
	for range referrals {
		if node := v.Nodes[rand.IntN(len(v.Nodes))]; node.State == Active && !node.Displaced {
			addresses = append(addresses, node.PeerAddress)
		}
	}
	return addresses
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
