package node

import (
	"slices"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// knownWaits returns whom each suspect waits for, as far as this node's keeper and replicas know.
func (n *Node) knownWaits() map[topology.NodeID]backend.Awaited {
	waits := map[topology.NodeID]backend.Awaited{}
	note := func(suspect topology.NodeID, missing []topology.NodeID) {
		awaited := waits[suspect]
		awaited.Add(missing...)
		waits[suspect] = awaited
	}
	silent, alike := n.clock.Awaited()
	for _, keeper := range append(alike, n.ID()) {
		note(keeper, silent)
	}
	note(n.ID(), n.host.Awaited())
	for _, local := range n.host.Overlapping(keys.Span{Start: keys.Min, End: keys.Max}, []*replica.Local{n.host.LookupID(topology.MetaRange)}) {
		if local == nil {
			continue
		}
		if stopped := local.Wait(); stopped != nil {
			for _, suspect := range stopped.Suspects {
				note(suspect, stopped.Missing)
			}
		}
	}
	return waits
}

// addKnownWaits brings the nodes' own word up to date. Gossip carries that late, and not at all before cluster version 7.
func (n *Node) addKnownWaits(nodes []backend.NodeStatus) {
	for suspect, awaited := range n.knownWaits() {
		if i := slices.IndexFunc(nodes, func(node backend.NodeStatus) bool { return node.ID == suspect }); i >= 0 {
			if suspect == n.ID() {
				nodes[i].Awaits = backend.Awaited{}
			}
			nodes[i].Awaits.Add(awaited.Nodes()...)
		}
	}
}

// adviceLife spares each of many refusals a look at every node.
const adviceLife = 100 * time.Millisecond

type advice struct {
	mu    sync.Mutex
	text  string
	until time.Duration
}

// describeWait returns what to add to a refusal for want of a majority, which is nothing unless suspects are its likely cause.
func (n *Node) describeWait() string {
	a := &n.advice
	a.mu.Lock()
	defer a.mu.Unlock()
	if now := wait.Uptime(); now >= a.until {
		nodes := n.nodes()
		n.addKnownWaits(nodes)
		a.text, a.until = backend.DescribeWait(nodes), now+adviceLife
	}
	return a.text
}
