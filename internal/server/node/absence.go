package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"shoal/internal/values/sqlstate"
)

const (
	// leastAbsence is shorter than any pause for which a recovery can take a node for lost.
	leastAbsence = 2 * time.Second
	// returnTimeout is how long writes then wait for a silent voter of the meta range.
	returnTimeout = 500 * time.Millisecond
)

// absences has the end of the last after which the node has asked whether it is still a member.
type absences struct {
	mu      sync.Mutex
	checked time.Duration
}

// checkNotGivenUp greets the meta range's voters once after each absence. A paused majority goes on over the connections
// that it had, and only a new one tells it of a recovery. Every recovery has one of those voters among its survivors.
func (n *Node) checkNotGivenUp() error {
	returned := n.paused.lastReturn()
	if returned == 0 {
		return nil
	}
	n.absences.mu.Lock()
	defer n.absences.mu.Unlock()
	if view := n.meta.View(); n.absences.checked < returned && view.Meta != nil {
		ctx, cancel := context.WithTimeout(n.healthy, returnTimeout)
		defer cancel()
		var greetings sync.WaitGroup
		for _, voter := range view.Meta.Replicas {
			if peer, known := view.Node(voter.Node); known && peer.ID != n.ID() {
				greetings.Go(func() { _, _ = n.transport.Introduce(ctx, peer.PeerAddress) }) // A survivor's refusal fails this node.
			}
		}
		greetings.Wait()
		n.absences.checked = returned
	}
	if errors.Is(n.Err(), ErrRemoved) {
		return sqlstate.Errorf(sqlstate.Unavailable, "%v", ErrRemoved)
	}
	return nil
}
