// Package router takes reads and writes to the ranges that they concern, and
// serves those that other nodes bring. It only joins the packages under it:
//
//	serve      answers reads and proposes commands at the local replicas
//	readings   saves readings
//	txn        commits rows, and asks verdicts about those that a fault interrupts
//	ask        finds replicas, and repeats what did not get through
//	admission  decides what a node takes on
//	deadline, protocol, tiling and sched are what those share
//
// Invariants:
//   - A read is answered only by replicas that have closed its stamp, and the
//     results that it yields cover each asked key exactly once.
//   - A write takes its floor from a clock read that began after the write arrived,
//     and is answered only once the clock has reached its stamp.
//   - Every command is safe to repeat, so any doubt is settled by asking again.
//   - The directory, suspicions and timings only choose whom to ask.
//
// Any goroutine may call a Router. Each read or write runs on its caller's
// goroutine, waits only through the Scheduler and the Clock, and holds no lock
// while it waits. So a simulation can run the same code one task at a time.
package router

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/router/admission"
	"shoal/internal/router/ask"
	"shoal/internal/router/directory"
	"shoal/internal/router/protocol"
	"shoal/internal/router/readings"
	"shoal/internal/router/sched"
	"shoal/internal/router/serve"
	"shoal/internal/router/txn"
	"shoal/internal/router/verdicts"
	"shoal/internal/system/cpu"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Config is what a Router needs from the node around it.
type Config struct {
	Node topology.NodeID
	// Cores is how many cores the node may use.
	Cores int
	// CPU shares them out. If it is nil the Router makes its own, on Scheduler.
	CPU *cpu.Scheduler
	// Host holds the node's replicas, and Open opens views of their data.
	Host *replica.Host
	Open serve.OpenFunc
	// Copies has what the node can read. It is Host's replicas if it is nil.
	Copies ask.Copies
	// Directory must be told of every change that Host reports.
	Directory *directory.Directory
	Clock     ask.Clock
	Catalogs  ask.Catalogs
	Judge     verdicts.Judge
	Executor  serve.Executor
	// Room and Sealer may be nil.
	Sealer    serve.Sealer
	Room      serve.Room
	Meter     serve.Meter
	Network   protocol.Network
	Scheduler sched.Scheduler
	// Nodes, if set, returns the size of the cluster.
	Nodes func() int
	// Near, if set, reports whether a node is in this one's zone.
	Near func(topology.NodeID) bool
	// OwnReplicas, if set, reports whether the node alone must serve its reads of the ranges in which it votes.
	OwnReplicas func() bool
	// CheckMember, if set, comes before a write is acknowledged. It fails if the cluster has gone on without this node.
	CheckMember func() error
	// FanOut is the most nodes that a read asks directly. A wider read goes through
	// a tree of relays. It is DefaultFanOut if it is zero.
	FanOut int
	Tuning serve.Tuning
}

// DefaultFanOut is the FanOut of a real node.
const DefaultFanOut = 32

// Router implements backend.Reader and cluster.Writer.
type Router struct {
	*ask.Asker
	*txn.Coordinator
	*readings.Writer
	admission *admission.Controller
	server    *serve.Server
}

// New returns a Router that is ready for Receive.
func New(config Config) *Router {
	if config.Copies == nil {
		config.Copies = onlyReplicas{config.Host}
	}
	if config.CPU == nil {
		config.CPU = cpu.New(config.Cores, config.Scheduler)
	}
	r := &Router{admission: admission.New(config.Node, config.Cores, config.Scheduler)}
	r.admission.CountLine(config.CPU.Line())
	sender := &protocol.Sender{Node: config.Node, Network: config.Network, Loopback: r.Receive}
	r.Asker = ask.New(ask.Config{
		Node: config.Node, Copies: config.Copies, Directory: config.Directory, Clock: config.Clock, Catalogs: config.Catalogs,
		Scheduler: config.Scheduler, Sender: sender, Admission: r.admission, CheckMember: config.CheckMember,
		Nodes: config.Nodes, Near: config.Near, OwnReplicas: config.OwnReplicas, FanOut: cmp.Or(config.FanOut, DefaultFanOut),
		ServeInline: func(ctx context.Context, asked *protocol.Query, pieces []protocol.Piece, use func(*protocol.ReadReply) error) error {
			return r.server.ServeInline(ctx, asked, pieces, use)
		},
	})
	r.Coordinator = txn.New(r.Asker, config.Judge, r.admission, config.Scheduler)
	r.Writer = readings.New(r.Asker, r.Coordinator, r.admission, config.Scheduler)
	r.server = serve.New(serve.Config{
		Node: config.Node, Cores: config.Cores, CPU: config.CPU, Host: config.Host, Copies: config.Copies, Open: config.Open, Directory: config.Directory,
		Executor: config.Executor, Meter: config.Meter, Room: config.Room, Sealer: config.Sealer, Scheduler: config.Scheduler, Sender: sender, Admission: r.admission,
		Asker: r.Asker, Transactions: r.Coordinator, Tuning: config.Tuning,
	})
	return r
}

// onlyReplicas is the ask.Copies of a node that follows no range.
type onlyReplicas struct{ *replica.Host }

func (onlyReplicas) Asked(*topology.Range) {}
func (onlyReplicas) Late(*topology.Range)  {}

// Close cancels the work that the Router does for other nodes and in the background.
func (r *Router) Close() {
	r.Asker.Close()
	r.Coordinator.Close()
	r.server.Close()
}

// Receive takes a message from another node's Router. It neither blocks nor keeps
// the message, and ignores one that it cannot read.
func (r *Router) Receive(from topology.NodeID, message []byte) {
	in := wire.NewReader(message)
	kind, id := protocol.Kind(in.Byte()), in.Fixed()
	body := in.Take(in.Len())
	switch {
	case in.Err() != nil:
	case kind == protocol.KindReply:
		r.ReceiveReply(from, id, bytes.Clone(body))
	case kind == protocol.KindAlive:
		r.ReceiveAlive(from, id, body)
	default:
		r.server.Receive(from, kind, id, body)
	}
}

// Disconnected reports that the connection to a node broke, or could not be made.
func (r *Router) Disconnected(node topology.NodeID) {
	r.Asker.Disconnected(node)
	r.server.Disconnected(node)
}

// Backlog estimates how long a cheap read would now wait for its turn on this node.
func (r *Router) Backlog() time.Duration { return r.admission.Backlog() }

// Shed refuses a statement that has waited in line for too long.
func (r *Router) Shed() error { return r.admission.ShedFromLine() }

// Stats counts what a Router has done since it started.
type Stats struct {
	ask.Stats
	// Shed counts the requests that this node refused because it was overloaded.
	Shed uint64
	// Unfinished counts the times that intents were left for a later reader or writer.
	Unfinished uint64
}

// Stats returns the Router's counters.
func (r *Router) Stats() Stats {
	return Stats{r.Asker.Stats(), r.admission.ShedCount(), r.Unfinished()}
}
