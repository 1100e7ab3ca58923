package mix

import (
	"context"
	"sync/atomic"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/runner"
)

// A cluster is the nodes with their connections.
type cluster struct {
	*runner.Cluster
	Nodes []*node
}

type node struct {
	*faults.Machine
	readers, writers, others *pool       // apart, so that a backlog of queries holds up nothing else
	away                     atomic.Bool // for so long that most clients have learned to avoid it
}

func connect(running *runner.Cluster) *cluster {
	c := &cluster{Cluster: running}
	for _, n := range running.Nodes {
		c.Nodes = append(c.Nodes, &node{Machine: &faults.Machine{Node: n},
			readers: newPool(n.SQLURL, 32), writers: newPool(n.SQLURL, 16), others: newPool(n.SQLURL, 96)})
	}
	return c
}

// close ends the processes that this program started.
func (c *cluster) close() {
	for _, n := range c.Nodes {
		n.hangUp()
	}
	c.Close()
}

func (c *cluster) start(n *node) error {
	defer n.hangUp()
	return c.Launch(n.Node)
}

func (c *cluster) ready(ctx context.Context, n *node) error { return c.Ready(ctx, n.Node, sqlTimeout) }

// shoal runs a command of the store's own program.
func (c *cluster) shoal(ctx context.Context, args ...string) error {
	return c.Command(ctx, 2*patience, args...)
}

func (n *node) hangUp() {
	n.readers.reset()
	n.writers.reset()
	n.others.reset()
}

func machines(nodes []*node) (all []*faults.Machine) {
	for _, n := range nodes {
		all = append(all, n.Machine)
	}
	return all
}
