package node

import (
	"context"
	"errors"
	"time"

	"shoal/internal/control/segments"
	"shoal/internal/replication/replica"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// Host returns the node's replicas.
func (n *Node) Host() *replica.Host { return n.host }

// ReachedStamp returns the highest that the node has read from the clock.
func (n *Node) ReachedStamp() topology.Stamp { return n.clock.Reached() }

// SealBacklog returns how far the node is behind with its seals.
func (n *Node) SealBacklog() *segments.Backlog { return n.segments.Backlog() }

// Copies returns the node's read replicas.
func (n *Node) Copies() []*replica.Local { return n.readReplicas.Copies() }

// NotePause has the node's timer fire as late as after a pause, and then stop.
func (n *Node) NotePause() {
	n.paused.expect(wait.Uptime() - longPause)
	n.paused.expect(0)
}

// NoteAbsence is NotePause for one that a recovery fits in.
func (n *Node) NoteAbsence() {
	n.paused.expect(wait.Uptime() - leastAbsence)
	n.paused.expect(0)
}

// ReturnTimeout bounds the wait that follows.
const ReturnTimeout = returnTimeout

// EndLapsedIn is a sweep of leases by a node that has just woken with an old catalog, and takes itself to lead the meta range.
func (n *Node) EndLapsedIn(ctx context.Context, old *catalog.Catalog) error {
	reaper := n.newReaper()
	reaper.IsElected = func() bool { return false }
	noted := reaper.EndLapsed(ctx, old, time.Now().Add(-time.Hour))
	reaper.IsElected = n.leadsMeta
	return errors.Join(noted, reaper.EndLapsed(ctx, old, time.Now()))
}
