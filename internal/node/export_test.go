package node

import "shoal/internal/replica"

// Host returns the node's replicas.
func (n *Node) Host() *replica.Host { return n.host }
