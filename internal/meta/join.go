package meta

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/snappy"

	"shoal/internal/cluster"
	"shoal/internal/topology"
	"shoal/internal/transport"
	"shoal/internal/wait"
	"shoal/internal/wire"
)

const (
	// A node that is asked tries for admitPatience, because a crowd that was sent away
	// would come back, with a new handshake each. The asker allows for that.
	admitPatience = 8 * time.Second
	joinPatience  = 3 * admitPatience
)

// Admission is what a node learns by joining.
type Admission struct {
	Cluster string
	Node    topology.NodeID
}

// welcome is the answer to all the nodes of a party. Each finds itself in the View.
type welcome struct {
	Cluster string
	View    *delta
}

// party is the nodes that join together. They share one command and one answer, so the
// larger a crowd is, the less each of its nodes costs.
type party struct {
	nodes []Node
	// answer or err is set before done is closed.
	done   chan struct{}
	answer []byte
	err    error
}

// Join registers a new node through the one at address, and saves the cluster's View
// at path for NewClient. Joining again with the same Folder gives the same id.
func Join(ctx context.Context, t *transport.Transport, address string, self Node, fs vfs.FS, path string) (Admission, error) {
	ctx, cancel := context.WithTimeout(ctx, joinPatience)
	defer cancel()
	encoded, err := t.CallAddress(ctx, address, kindJoin, wire.Encode(self))
	if err != nil {
		return Admission{}, err
	}
	if encoded, err = snappy.Decode(nil, encoded); err != nil {
		return Admission{}, err
	}
	answer, err := wire.Decode[welcome](encoded)
	if err != nil {
		return Admission{}, err
	}
	view, err := emptyView().with(answer.View)
	if err != nil {
		return Admission{}, err
	}
	admitted, found := view.ownerOf(self.Folder)
	if !found {
		return Admission{}, fmt.Errorf("the node at %s did not register this one", address)
	}
	return Admission{answer.Cluster, admitted.ID}, versionedFile(fs, path).Write(wire.Encode(answer.View))
}

// admit answers a node that joins. The first of each party does the work for all.
func (c *Client) admit(ctx context.Context, _ topology.NodeID, request []byte) ([]byte, error) {
	node, err := wire.Decode[Node](request)
	if err != nil {
		return nil, err
	}
	if len(c.View().Nodes) == 0 {
		return nil, errUnavailable
	}
	joined, first := c.enterParty(node)
	if first {
		c.admitting.Lock()
		defer c.admitting.Unlock()
		c.mu.Lock()
		c.nextParty = nil
		c.mu.Unlock()
		joined.answer, joined.err = c.welcome(ctx, joined.nodes)
		close(joined.done)
	}
	<-joined.done
	return joined.answer, joined.err
}

func (c *Client) enterParty(node Node) (_ *party, first bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if first = c.nextParty == nil; first {
		c.nextParty = &party{done: make(chan struct{})}
	}
	c.nextParty.nodes = append(c.nextParty.nodes, node)
	return c.nextParty, first
}

// welcome registers nodes, and returns the answer to them.
func (c *Client) welcome(ctx context.Context, nodes []Node) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, admitPatience)
	defer cancel()
	registration := command{ID: rand.Uint64(), Register: nodes}
	for {
		if _, err := c.run(ctx, registration); err == nil {
			break
		} else if !wait.Sleep(ctx, retryPause) {
			return nil, err
		}
	}
	view := c.View()
	for _, node := range nodes {
		node, _ = view.ownerOf(node.Folder)
		c.Record(cluster.Event{Kind: "join", Node: node.ID, Reason: fmt.Sprintf("started at %s on machine %s", node.PeerAddress, node.Machine)})
	}
	return snappy.Encode(nil, wire.Encode(welcome{c.transport.Cluster(), view.since(0)})), nil
}
