package node

import (
	"context"
	"errors"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/meta"
	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/router"
	"shoal/internal/sql/audit"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// lanes sends one kind of message. It implements protocol.Network.
type lanes struct {
	transport *transport.Transport
	kind      transport.Kind
}

func (l lanes) Send(to topology.NodeID, message []byte) error {
	return l.transport.Send(to, l.kind, message)
}

func (l lanes) SendWithin(to topology.NodeID, message []byte, delay time.Duration) error {
	return l.transport.SendWithin(to, l.kind, message, delay)
}

func (l lanes) SendBulk(to topology.NodeID, message []byte) error {
	return l.transport.Send(to, l.kind|transport.Bulk, message)
}

// replicaNetwork drops errors, since Raft treats every loss alike.
type replicaNetwork struct{ lanes lanes }

func (n replicaNetwork) Send(to topology.NodeID, frame []byte) { _ = n.lanes.Send(to, frame) }

func (n replicaNetwork) SendWithin(to topology.NodeID, frame []byte, delay time.Duration) {
	_ = n.lanes.SendWithin(to, frame, delay)
}

func (n replicaNetwork) SendBulk(to topology.NodeID, frame []byte) { _ = n.lanes.SendBulk(to, frame) }

// timelySchema is the backend.Schema of statements, which must hear of a missing majority in time.
type timelySchema struct {
	*meta.Client
	router *router.Router
	sign   func(*backend.Event)
}

func (s timelySchema) ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error {
	var events []backend.Event
	if event, found := audit.Attached(ctx); found {
		s.sign(&event)
		events = append(events, event)
	}
	return s.router.Within(ctx, func(timely context.Context) error { return s.ChangeCatalogFor(timely, ctx, edit, events...) })
}

// metaLog implements meta.Log. The meta range's entries need no clock.
type metaLog struct{ host *replica.Host }

func (l metaLog) Append(ctx context.Context, command []byte) ([]byte, error) {
	_, result, err := l.host.Write(ctx, replica.Proposal{Range: topology.MetaRange, Command: command, Urgent: true})
	if _, refused := errors.AsType[*replica.Refusal](err); refused {
		return nil, meta.ErrRefused
	}
	return result, err
}

func (l metaLog) Diverged(ctx context.Context) bool {
	if l.host.LookupID(topology.MetaRange) != nil {
		return false
	}
	diverged, err := l.host.HasDiverged(ctx, topology.MetaRange)
	return diverged || err != nil
}

func (l metaLog) Absent() bool {
	local := l.host.LookupID(topology.MetaRange)
	return local == nil || local.Stranded()
}

func (l metaLog) Leader() topology.NodeID {
	if local := l.host.LookupID(topology.MetaRange); local != nil {
		return local.Leader()
	}
	return 0
}
