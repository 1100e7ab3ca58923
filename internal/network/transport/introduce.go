package transport

import (
	"context"
	"errors"
	"fmt"
	"time"

	"shoal/internal/values/topology"
)

// ErrTwin means that an older process is running as this same node.
var ErrTwin = errors.New("another process is already running as this node")

// introduction is what two nodes tell each other when one greets the other by its address.
type introduction struct {
	// Process is random, and Age is how long the process has run as the node.
	Process uint64
	Age     time.Duration
	// Addresses holds where the sender has learned that nodes are, apart from its list of members.
	Addresses map[topology.NodeID]string
}

func (t *Transport) introduction() *introduction {
	own := &introduction{Process: t.process, Age: time.Since(t.started), Addresses: map[topology.NodeID]string{}}
	for _, each := range t.peers.Range {
		p := each.(*peer)
		p.mu.Lock()
		if p.learned != "" {
			own.Addresses[p.id] = p.learned
		}
		p.mu.Unlock()
	}
	return own
}

// takeIntroduction keeps the addresses as ones to try. A wrong one costs a refused handshake.
func (t *Transport) takeIntroduction(other *introduction) {
	for id, address := range other.Addresses {
		if id == t.Self() {
			continue
		}
		p := t.peer(id)
		p.mu.Lock()
		if p.address == "" {
			p.learned = address
		}
		p.mu.Unlock()
	}
}

// isTwin reports whether the other end is a second process with this node's id. After a recovery, another folder may have that too.
func (t *Transport) isTwin(other Identity, folder string, said *introduction) bool {
	return said != nil && folder == t.eras().Folder && other.Cluster == t.Cluster() && other.Node == t.Self() && said.Process != t.process
}

// yieldTo ends this process's claim to its id.
func (t *Transport) yieldTo(twin Identity) {
	t.supersede(fmt.Errorf("%w: node %d is at %s", ErrTwin, twin.Node, twin.Address))
}

// Superseded ends, with a cause that wraps ErrTwin, once this process has met an older one with the same id.
func (t *Transport) Superseded() context.Context { return t.superseded }

// Introduce tells whichever node is at address where this one is, and where it has found others, and learns
// the same of it. It is how nodes find each other when all their addresses have changed. It returns that node.
func (t *Transport) Introduce(ctx context.Context, address string) (topology.NodeID, error) {
	c, err := t.connect(ctx, address, greeting{Lane: bulkLane, Introduction: t.introduction()})
	if err != nil {
		return 0, err
	}
	c.close()
	t.peer(c.peer).reached(address)
	return c.peer, nil
}

// FailedDials counts the times that a node could not be reached.
func (t *Transport) FailedDials() uint64 { return t.failedDials.Load() }
