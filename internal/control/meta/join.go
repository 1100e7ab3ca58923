package meta

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/network/transport"
	"shoal/internal/system/wait"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

const (
	// A node that is asked tries for admitTimeout, because a crowd that was sent away
	// would come back, with a new handshake each. The asker allows for that.
	admitTimeout = 8 * time.Second
	joinTimeout  = 3 * admitTimeout
	// A party gathers for longer in a larger cluster, whose View costs more to send.
	gatherPerNode = 250 * time.Microsecond
	// The first partyGuides of a party are sent the View. Each node then passes it to
	// partyFanOut others, which look every guidePause whether it has started.
	partyGuides = 2
	partyFanOut = 8
	guidePause  = 100 * time.Millisecond
)

// Admission is what a node learns by joining.
type Admission struct {
	Cluster string
	Node    topology.NodeID
	// Era is that of the View which first listed the node, or a later one.
	Era uint64
	// Repeated says that the folder had joined before. It may be a copy from before that, which has forgotten all that the node did.
	Repeated bool
}

// welcome holds either the View, or the addresses of nodes that will soon have it.
type welcome struct {
	Admission
	View   *delta
	Guides []string
}

// party is the nodes that join together. They share one command, and pass the View on
// among themselves, so the larger a crowd is, the less each of its nodes costs.
type party struct {
	nodes []Node
	// view or err is set before done is closed.
	done chan struct{}
	view *View
	err  error
}

// Join registers a new node through the one at address, and saves the cluster's View
// at path for NewClient. Joining again with the same Folder gives the same id.
func Join(ctx context.Context, t *transport.Transport, address string, self Node, fs vfs.FS, path string) (Admission, error) {
	asking, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	answer, err := transport.CallValueAt[welcome](asking, t, address, kindJoin, self)
	if err == nil && answer.View == nil {
		answer.View, err = askGuides(ctx, t, answer.Guides)
	}
	if err != nil {
		return Admission{}, err
	}
	return answer.Admission, versionedFile(fs, path).Write(wire.Encode(answer.View))
}

// askGuides gives each guide in turn an equal time to start.
func askGuides(ctx context.Context, t *transport.Transport, guides []string) (*delta, error) {
	for _, address := range guides {
		ctx, cancel := context.WithTimeout(ctx, admitTimeout)
		defer cancel()
		for wait.Sleep(ctx, guidePause) {
			if answer, err := transport.CallValueAt[reply](ctx, t, address, kindSync, request{}); err == nil && answer.View != nil {
				return answer.View, nil
			}
		}
	}
	return nil, fmt.Errorf("the nodes at %v, which joined with this one, have not started", guides)
}

// admit answers a node that joins. The first of each party registers all.
func (c *Client) admit(ctx context.Context, node Node) (welcome, error) {
	if len(c.View().Nodes) == 0 {
		return welcome{}, errUnavailable
	}
	joined, place := c.enterParty(node.AsOf(c.Catalog().ClusterVersion))
	defer c.stopJoining(node.Folder)
	if place == 0 {
		c.register(ctx, joined)
	}
	<-joined.done
	if joined.err != nil {
		return welcome{}, joined.err
	}
	node, isListed := joined.view.ownerOf(node.Folder)
	if !isListed {
		// Its next handshake says what to do.
		return welcome{}, errors.New("its key was revoked while it waited to join")
	} else if node.State == Removed {
		return welcome{}, errRemoved(node.ID)
	}
	c.Record(backend.Event{Kind: "join", Node: node.ID, Reason: fmt.Sprintf("started at %s on machine %s", node.PeerAddress, node.Machine)})
	answer := welcome{Admission: Admission{c.transport.Cluster(), node.ID, joined.view.Era, node.Repeated}}
	if place < partyGuides {
		answer.View = joined.view.since(0)
		return answer, nil
	}
	guide := (place - partyGuides) / partyFanOut
	answer.Guides = []string{joined.nodes[guide].PeerAddress, joined.nodes[(guide+1)%partyGuides].PeerAddress}
	return answer, nil
}

func (c *Client) enterParty(node Node) (_ *party, place int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.nextParty == nil {
		c.nextParty = &party{done: make(chan struct{})}
	}
	c.nextParty.nodes, c.joining = append(c.nextParty.nodes, node), append(c.joining, node.Folder)
	return c.nextParty, len(c.nextParty.nodes) - 1
}

func (c *Client) stopJoining(folder string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.Index(c.joining, folder)
	c.joining = slices.Delete(c.joining, i, i+1)
}

// Joining returns the folders that are asking this node to admit them, and so hold nothing.
func (c *Client) Joining() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.joining)
}

// register closes the next party once the last is through, and commits its nodes.
func (c *Client) register(ctx context.Context, next *party) {
	defer close(next.done)
	wait.Sleep(ctx, time.Duration(len(c.View().Nodes))*gatherPerNode)
	c.admitting.Lock()
	defer c.admitting.Unlock()
	c.mu.Lock()
	c.nextParty = nil
	c.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, admitTimeout)
	defer cancel()
	registration := command{ID: rand.Uint64(), Register: next.nodes}
	for {
		_, next.err = c.run(ctx, registration)
		if next.err == nil || !wait.Sleep(ctx, retryPause) {
			next.view = c.View()
			return
		}
	}
}
