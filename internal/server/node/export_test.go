package node

import (
	"shoal/internal/control/segments"
	"shoal/internal/replication/replica"
)

// Host returns the node's replicas.
func (n *Node) Host() *replica.Host { return n.host }

// SealBacklog returns how far the node is behind with its seals.
func (n *Node) SealBacklog() *segments.Backlog { return n.segments.Backlog() }

// Copies returns the node's read replicas.
func (n *Node) Copies() []*replica.Local { return n.followers.Copies() }
