package node

import (
	"context"

	"shoal/internal/contract/backend"
	"shoal/internal/control/balance"
	"shoal/internal/sql/auth"
	"shoal/internal/system/monitor"
	"shoal/internal/values/version"
)

// ownAdmin adds to the list of nodes what this one lacks, which the others learn by gossip.
type ownAdmin struct {
	*balance.Balancer
	node *Node
}

func (a ownAdmin) Nodes(ctx context.Context) ([]backend.NodeStatus, error) {
	a.node.meta.HearOfDrains(ctx)
	nodes, err := a.Balancer.Nodes(ctx)
	for i := range nodes {
		if nodes[i].ID == a.node.ID() {
			lacks := a.node.ownShortage()
			nodes[i].MemoryFull, nodes[i].DiskFull = lacks.Memory, lacks.Disk
			nodes[i].Hub = a.node.gossip.Load(a.node.ID()).Hub
			nodes[i].FarthestPeerMillis = a.node.transport.Farthest().Seconds() * 1000
		}
	}
	a.node.addKnownWaits(nodes)
	return nodes, err
}

func (a ownAdmin) Segments(ctx context.Context, onlyWeak bool) ([]backend.SegmentStatus, error) {
	return a.node.segments.List(ctx, onlyWeak)
}

func (a ownAdmin) Archives(ctx context.Context) backend.ArchiveStatus {
	return a.node.segments.Archives(ctx)
}

// countingWriter counts the readings that statements save.
type countingWriter struct {
	backend.Writer
	monitor *monitor.Monitor
}

func (w countingWriter) WriteReadings(ctx context.Context, readings []backend.Reading, options backend.WriteOptions) ([]backend.Rejection, error) {
	rejections, err := w.Writer.WriteReadings(ctx, readings, options)
	if err == nil {
		w.monitor.CountReadings(len(readings) - len(rejections))
	}
	return rejections, err
}

func (w countingWriter) StreamReadings(options backend.WriteOptions) backend.ReadingStream {
	return countingStream{w.Writer.StreamReadings(options), w.monitor}
}

func (w countingWriter) BackfillReadings(options backend.WriteOptions) backend.ReadingStream {
	return countingStream{w.Writer.BackfillReadings(options), w.monitor}
}

type countingStream struct {
	backend.ReadingStream
	monitor *monitor.Monitor
}

func (s countingStream) Write(ctx context.Context, readings []backend.Reading) ([]backend.Rejection, error) {
	rejections, err := s.ReadingStream.Write(ctx, readings)
	if err == nil {
		s.monitor.CountReadings(len(readings) - len(rejections))
	}
	return rejections, err
}

// recordNow adds this node's events to the cluster's logs, and waits for that while ctx lasts.
func (n *Node) recordNow(ctx context.Context, events ...backend.Event) {
	for i := range events {
		n.sign(&events[i])
	}
	n.meta.Record(events...)
	if ctx.Err() == nil {
		_ = n.meta.Flush(ctx) // It is tried again in the background.
	}
}

// storeEvent adds one of this node's events to its log, or fails within the request's time.
func (n *Node) storeEvent(ctx context.Context, event backend.Event) error {
	n.sign(&event)
	return n.router.Within(ctx, func(timely context.Context) error { return n.meta.Store(timely, event) })
}

// sign makes an event this node's, and fit to keep. A change goes to its own log too, out of which nobody can push it.
func (n *Node) sign(e *backend.Event) {
	if current := n.meta.Catalog(); e.Log.IsAudit() {
		e.User, e.Text = auth.WithoutTokens(current, e.User), auth.WithoutTokens(current, e.Text)
		if current.ClusterVersion < version.V8 {
			e.Tables = ""
		}
	}
	if e.Node = n.ID(); e.Log == backend.AuditedChanges {
		n.log.Info("audit", "action", e.Kind, "user", e.User, "client", e.Client, "error", e.Reason)
	}
}
