package node

import "shoal/internal/replication/replica"

// Host returns the node's replicas.
func (n *Node) Host() *replica.Host { return n.host }
