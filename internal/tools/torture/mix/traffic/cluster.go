package traffic

import (
	"context"
	"sync/atomic"

	"shoal/internal/tools/torture/faults"
	"shoal/internal/tools/torture/runner"
)

// A Cluster is the nodes with their connections.
type Cluster struct {
	*runner.Cluster
	Nodes []*Node
}

// Node is a machine with its clients' connections.
type Node struct {
	*faults.Machine
	Readers, Writers, Others *pool       // apart, so that a backlog of queries holds up nothing else
	Away                     atomic.Bool // for so long that most clients have learned to avoid it
}

// Connect returns a cluster whose connections open when they are first used.
func Connect(running *runner.Cluster) *Cluster {
	c := &Cluster{Cluster: running}
	for _, n := range running.Nodes {
		c.Nodes = append(c.Nodes, &Node{Machine: &faults.Machine{Node: n},
			Readers: NewPool(n.SQLURL, 32), Writers: NewPool(n.SQLURL, 16), Others: NewPool(n.SQLURL, 96)})
	}
	return c
}

// Shut closes the connections, and ends the processes that this program started.
func (c *Cluster) Shut() {
	for _, n := range c.Nodes {
		n.HangUp()
	}
	c.Close()
}

// Restart starts a node whose process has ended.
func (c *Cluster) Restart(n *Node) error {
	defer n.HangUp()
	return c.Launch(n.Node)
}

// Serves asks a node once whether it is ready.
func (c *Cluster) Serves(ctx context.Context, n *Node) error { return c.Ready(ctx, n.Node, SQLTimeout) }

// Shoal runs a command of the store's own program.
func (c *Cluster) Shoal(ctx context.Context, args ...string) error {
	return c.Command(ctx, 2*Patience, args...)
}

// HangUp closes a node's idle connections.
func (n *Node) HangUp() {
	n.Readers.Reset()
	n.Writers.Reset()
	n.Others.Reset()
}

// Machines returns the machines of nodes.
func Machines(nodes []*Node) (all []*faults.Machine) {
	for _, n := range nodes {
		all = append(all, n.Machine)
	}
	return all
}
