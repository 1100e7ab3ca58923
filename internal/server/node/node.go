// Package node puts the parts of Shoal together into one process.
//
// A node's id belongs to its data folder: an empty folder is a new node, whatever its
// address. A node starts from what it saved, with no other node's help, so a majority
// that restarts needs no operator. Parts start from the bottom up, and stop in the
// opposite order.
//
// Any goroutine may call a Node.
package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/server/httpapi"
	"shoal/internal/server/migrate"

	"shoal/internal/clock"
	"shoal/internal/control/balance"
	"shoal/internal/control/gossip"
	"shoal/internal/control/meta"
	"shoal/internal/control/retention"
	"shoal/internal/control/segments"
	"shoal/internal/network/pki"
	"shoal/internal/network/transport"
	"shoal/internal/replication/readreplica"
	"shoal/internal/replication/replica"
	"shoal/internal/router"
	"shoal/internal/router/directory"
	"shoal/internal/server/pgwire"
	"shoal/internal/sql"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/exec"
	"shoal/internal/storage"
	"shoal/internal/storage/wal"
	"shoal/internal/system/life"
	"shoal/internal/system/monitor"
	"shoal/internal/values/topology"
)

const (
	// clientGrace is how long a stopping node lets its clients' work finish.
	clientGrace = 5 * time.Second
	// handoverGrace is how long it then tries to give away its leadership.
	handoverGrace = 2 * time.Second
	// saveGrace is how long it then takes to save its ranges. The log holds the rest.
	saveGrace = 20 * time.Second
)

// ErrIDTaken means that the node joined in a history that the meta range has lost, and that another has its id now.
var ErrIDTaken = errors.New("this node joined in a history that the cluster lost when a machine was rolled back, and its id has been given to another; " +
	"it stops and keeps its data, as docs/operate/recovery.md says")

// ErrRemoved means that the node has been drained and removed from the cluster.
var ErrRemoved = errors.New("this node has been removed from the cluster; empty its data folder to start a new node")

var errStopping = errors.New("this node is stopping")

// Node is a running node.
type Node struct {
	config   Config
	log      *slog.Logger
	keys     *pki.Keys
	folder   *folder
	identity identity

	token *machineToken
	lives *life.Lives
	// keeperAnchor is nil unless the anchor is trusted.
	keeperAnchor *wal.Anchor

	peerPort, sqlPort, httpPort *port

	transport  *transport.Transport
	clock      *clock.System
	meta       *meta.Client
	metaStore  *meta.Store
	gossip     *gossip.Gossip
	directory  *directory.Directory
	store      *storage.Store
	segments   *segments.Service
	zoneChecks zoneChecks
	// isNew says that the node joined at this start.
	isNew        bool
	host         *replica.Host
	readReplicas *readreplica.Host
	standing     atomic.Pointer[standingPlace]
	router       *router.Router
	executor     *exec.Executor
	monitor      *monitor.Monitor
	balancer     *balance.Balancer
	expirer      *retention.Expirer
	migration    *migrate.Migration
	audit        audit.Log
	engine       *sql.Engine
	sqlServer    *pgwire.Server
	httpServer   *httpapi.Server

	// rebuilt says that the node has, in this run, had every replica that it should. Only a survey sets it.
	rebuilt atomic.Bool
	surveys surveys
	// heldAtStart describes the replicas that the node found in its folder.
	heldAtStart []*topology.Range
	paused      pauseWatch
	absences    absences
	advice      advice
	syncs       longestSync
	// metaLeadership is signalled when this node comes to lead the meta range.
	metaLeadership chan struct{}
	// healthy ends when the node fails or begins to stop.
	healthy context.Context //nolint:containedctx // It is the node's state.
	fail    context.CancelCauseFunc
	// closers undo the steps of starting, and run last first.
	closers   []func() error
	closeOnce sync.Once
	closeErr  error
}

// Start returns a node that accepts clients. It waits for other nodes only in order to
// join, and ctx bounds only the start. See Ready.
func Start(ctx context.Context, config Config) (*Node, error) {
	config, err := config.withDefaults()
	if err != nil {
		return nil, err
	}
	n := newNode(config)
	if err := n.start(ctx); err != nil {
		return nil, errors.Join(err, n.Abort())
	}
	return n, nil
}

func newNode(config Config) *Node {
	n := &Node{config: config, log: config.Logger, metaLeadership: make(chan struct{}, 1)}
	n.healthy, n.fail = context.WithCancelCause(context.Background())
	return n
}

// ID returns the node's id.
func (n *Node) ID() topology.NodeID { return n.identity.Node }

// Addresses returns where the node is reached.
func (n *Node) Addresses() Addresses {
	return Addresses{n.peerPort.advertised, n.sqlPort.advertised, n.httpPort.advertised}
}

// Router returns the node's backend.Reader and cluster.Writer.
func (n *Node) Router() *router.Router { return n.router }

// Meta returns the node's backend.Schema, and its view of the cluster.
func (n *Node) Meta() *meta.Client { return n.meta }

// Admin returns the node's way to show and change where data lives.
func (n *Node) Admin() *balance.Balancer { return n.balancer }

// Expirer returns what says how far the node has freed readings, and has their roll-ups.
func (n *Node) Expirer() *retention.Expirer { return n.expirer }

// Failed is closed once the node's disk has failed, the node has been removed, or it
// has begun to stop. Until it is closed, it still passes on its clients' work.
func (n *Node) Failed() <-chan struct{} { return n.healthy.Done() }

// Err says why Failed is closed, or is nil.
func (n *Node) Err() error { return context.Cause(n.healthy) }

// Close lets clients finish, hands over leadership, saves and stops.
func (n *Node) Close() error { return n.stop(clientGrace, handoverGrace) }

// Abort stops at once. Peers and clients see what they would see of a crash.
func (n *Node) Abort() error { return n.stop(0, 0) }

func (n *Node) stop(clientGrace, handoverGrace time.Duration) error {
	n.closeOnce.Do(func() {
		n.fail(errStopping)
		if handoverGrace == 0 && n.transport != nil {
			n.transport.Close()
		}
		if n.sqlServer != nil {
			n.stopClients(clientGrace)
		}
		if handoverGrace > 0 {
			n.handOver(handoverGrace)
		}
		for i := len(n.closers) - 1; i >= 0; i-- {
			n.closeErr = errors.Join(n.closeErr, n.closers[i]())
		}
	})
	return n.closeErr
}

func (n *Node) stopClients(grace time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), grace)
	defer cancel()
	var servers sync.WaitGroup
	servers.Go(func() { n.sqlServer.Shutdown(ctx) })
	if err := n.httpServer.Shutdown(ctx); err != nil {
		_ = n.httpServer.Close() // Shutdown has closed the listener, which is all that can fail.
	}
	servers.Wait()
}

func (n *Node) handOver(grace time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), grace)
	defer cancel()
	n.audit.SendAll()
	if err := errors.Join(n.meta.Flush(ctx), n.host.Handover(ctx)); err != nil {
		n.log.Info("stopping without having handed everything over", "error", err)
	}
}

// onClose adds a step to stopping.
func (n *Node) onClose(closer func()) {
	n.closers = append(n.closers, func() error {
		closer()
		return nil
	})
}

// background runs work until the node stops, which it does before what started earlier.
func (n *Node) background(parent context.Context, work ...func(context.Context)) {
	ctx, cancel := context.WithCancel(parent)
	var running sync.WaitGroup
	for _, run := range work {
		running.Go(func() { run(ctx) })
	}
	n.onClose(func() {
		cancel()
		running.Wait()
	})
}

func (n *Node) leads(id topology.RangeID) bool {
	local := n.host.LookupID(id)
	return local != nil && local.Leader() == n.ID()
}

func (n *Node) leadsMeta() bool { return n.leads(topology.MetaRange) }
