package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"shoal/internal/network/transport"
	"shoal/internal/router/choose/roles"
	"shoal/internal/system/wait"
)

const (
	// maxIntroductions bounds the Join addresses that a node greets at once.
	maxIntroductions = 8
	// The pause between rounds doubles from the least to the most. In a large cluster, where one dead
	// node has many asking, it goes on to introductionPausePerNode for each node.
	minIntroductionPause, maxIntroductionPause = 100 * time.Millisecond, 2 * time.Second
	introductionPausePerNode                   = 50 * time.Millisecond
	// After a power cut, all nodes would greet the same few at once. So each waits up to firstPausePerNode for every node.
	firstPausePerNode = 10 * time.Millisecond
	// twinTimeout bounds the look at this node's former address.
	twinTimeout = time.Second
)

// introduce greets the Join addresses, in case the saved addresses of peers are out of date. It does so again
// whenever some node cannot be reached, or this one's address is not on record.
//
// It fails if at first all of them are of another cluster, or if an older process turns out to be this same node.
func (n *Node) introduce(ctx context.Context, isNew bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.transport.Superseded(), cancel)()

	var outcomes []error
	pause := max(minIntroductionPause, time.Duration(len(n.meta.View().Nodes))*firstPausePerNode)
	// Above some size, the seeds are left to the nodes that need them.
	inTouch := func(size int) bool {
		view := n.meta.View()
		return len(view.Nodes) > size && n.gossip.Hears() && !roles.Cluster{Live: n.gossip.Live(), Listed: len(view.Nodes), Keepers: view.Keepers}.CutOff()
	}
	if !isNew && wait.Sleep(ctx, rand.N(1+pause-minIntroductionPause)) && !inTouch(roles.CrowdLimit) {
		outcomes = n.greetSeeds(ctx)
	}
	if len(outcomes) > 0 && !slices.ContainsFunc(outcomes, func(err error) bool { return !errors.Is(err, transport.ErrWrongCluster) }) {
		return fmt.Errorf("%w; correct --join, or empty %s to join that cluster as a new node", outcomes[0], n.config.Dir)
	}
	// A seed that was missed may know addresses that this node has yet to find that it needs.
	missed := errors.Join(outcomes...) != nil
	var failedDials uint64
	for wait.Sleep(ctx, pause/2+rand.N(pause/2)) {
		view := n.meta.View()
		recorded, _ := view.Node(n.ID())
		if failed := n.transport.FailedDials(); failed > failedDials && !inTouch(roles.DirectLimit) || recorded.PeerAddress != n.peerPort.advertised || missed && pause < maxIntroductionPause {
			failedDials, missed = failed, errors.Join(n.greetSeeds(ctx)...) != nil
		}
		pause = min(2*pause, max(maxIntroductionPause, time.Duration(len(view.Nodes))*introductionPausePerNode))
	}
	return n.twinError()
}

func (n *Node) greetSeeds(ctx context.Context) []error {
	seeds := n.seeds()
	outcomes := make([]error, min(len(seeds), maxIntroductions))
	var greetings sync.WaitGroup
	for i := range outcomes {
		greetings.Go(func() { outcomes[i] = n.greet(ctx, seeds[i]) })
	}
	greetings.Wait()
	return outcomes
}

// greet also has the View brought up to date from a node that it does not list. All those that it does
// may be gone, and nobody gossips with a node whose place another has taken.
func (n *Node) greet(ctx context.Context, address string) error {
	peer, err := n.transport.Introduce(ctx, address)
	if view := n.meta.View(); err == nil && peer != 0 {
		if _, listed := view.Node(peer); !listed {
			n.meta.Heard(peer, view.Revision+1)
		}
	}
	return err
}

// checkFormerAddress fails if an older process is this same node at the address on record. This one's folder is then a
// copy of that one's, and the two would take the id from each other without end.
func (n *Node) checkFormerAddress(ctx context.Context) error {
	if recorded, known := n.meta.View().Node(n.ID()); known && recorded.PeerAddress != n.peerPort.advertised {
		ctx, cancel := context.WithTimeout(ctx, twinTimeout)
		defer cancel()
		_, _ = n.transport.Introduce(ctx, recorded.PeerAddress) // Usually nobody is there.
	}
	return n.twinError()
}

func (n *Node) twinError() error {
	if cause := context.Cause(n.transport.Superseded()); cause != nil {
		return fmt.Errorf("%w; stop that process, or empty %s to start a new node", cause, n.config.Dir)
	}
	return nil
}
