// Package router takes reads and writes to the ranges that they concern, and
// serves those that other nodes bring. It only joins the packages under it:
//
//	readings   saves readings
//	txn        commits rows, and asks verdicts about those that a fault interrupts
//	ask        begins a request: takes its snapshot, and has it admitted
//	choose     says which node to ask, from what peers and directory remember
//	gather     gets each key served once, and repeats what did not get through
//	serve      answers reads and proposes commands at the local replicas
//	offers     says when the large commands of other nodes may come
//	forward    passes on those that another node leaves to this one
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

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/replication/replica"
	"shoal/internal/router/admission"
	"shoal/internal/router/ask"
	"shoal/internal/router/choose"
	"shoal/internal/router/directory"
	"shoal/internal/router/forward"
	"shoal/internal/router/gather"
	"shoal/internal/router/peers"
	"shoal/internal/router/protocol"
	"shoal/internal/router/readings"
	"shoal/internal/router/sched"
	"shoal/internal/router/serve"
	"shoal/internal/router/txn"
	"shoal/internal/router/verdicts"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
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
	Copies Copies
	// Directory must be told of every change that Host reports.
	Directory *directory.Directory
	Clock     ask.Clock
	Catalogs  ask.Catalogs
	Judge     verdicts.Judge
	Executor  Executor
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

// Copies has what a node can read without asking another, and makes more of that.
type Copies interface {
	serve.Copies
	gather.Copier
	// Expect is that of forward.Forwarder.
	Expect(keys.Key, topology.Stamp)
}

// Executor runs query fragments, and merges their results for other nodes.
type Executor interface {
	scan.Executor
	// Combine appends to out one partial result that stands for all the given ones.
	Combine(ctx context.Context, fragment, args []byte, results [][]byte, out []byte) ([]byte, error)
}

// These are a real node's Config.FanOut and Tuning.RelayBytes.
const (
	DefaultFanOut     = 32
	defaultRelayBytes = 4 << 20
)

// Router implements backend.Reader and cluster.Writer.
type Router struct {
	*ask.Asker
	*txn.Coordinator
	*readings.Writer
	view      *choose.View
	gatherer  *gather.Gatherer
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
	r := &Router{admission: admission.New(config.Node, config.Cores, config.Scheduler, config.CPU)}
	sender := &protocol.Sender{Node: config.Node, Network: config.Network, Loopback: r.Receive}
	r.view = choose.New(choose.Config{
		Node: config.Node, Peers: peers.New(config.Node), Directory: config.Directory, Copies: config.Copies, Backlog: r.admission.Backlog,
		Random: config.Scheduler.Random, Near: config.Near, OwnReplicas: config.OwnReplicas, FanOut: cmp.Or(config.FanOut, DefaultFanOut),
	})
	r.gatherer = gather.New(r.view, gather.Config{
		Scheduler: config.Scheduler, Sender: sender, Admission: r.admission, Copier: config.Copies, Nodes: config.Nodes,
		NeedsRoom: func(length int) bool { return r.server.NeedsRoom(length) },
		Expedite:  config.Clock.Expedite, Reached: func(reading clock.Reading) { r.NoteReached(reading) },
		ServeInline: func(ctx context.Context, asked *protocol.Query, pieces []protocol.Piece, use func(*protocol.ReadReply) error) error {
			return r.server.ServeInline(ctx, asked, pieces, use)
		},
		ServeOwn: func(ctx context.Context, asked *protocol.Query, pieces []protocol.Piece, runner scan.Runner) (time.Duration, bool) {
			return r.server.ServeOwn(ctx, asked, pieces, runner)
		},
	})
	r.Asker = ask.New(ask.Config{
		View: r.view, Gatherer: r.gatherer, Clock: config.Clock, Catalogs: config.Catalogs, Scheduler: config.Scheduler, Admission: r.admission, CheckMember: config.CheckMember,
	})
	r.Coordinator = txn.New(r.Asker, config.Judge, r.admission, config.Scheduler)
	r.Writer = readings.New(r.Asker, r.Coordinator, r.admission, config.Scheduler)
	r.server = serve.New(serve.Config{
		Node: config.Node, Cores: config.Cores, CPU: config.CPU, Host: config.Host, Copies: config.Copies, Open: config.Open, Directory: config.Directory,
		Executor: config.Executor, Meter: config.Meter, Room: config.Room, Sealer: config.Sealer, Scheduler: config.Scheduler, Sender: sender, Admission: r.admission,
		Catalog: r.NewestCatalog, Transactions: r.Coordinator, Tuning: config.Tuning, Forwarder: &forward.Forwarder{
			Asker: r.Asker, Clock: config.Clock, Scheduler: config.Scheduler, Admission: r.admission, Expect: config.Copies.Expect,
			Combine: config.Executor.Combine, ReplyBytes: cmp.Or(config.Tuning.RelayBytes, defaultRelayBytes),
		},
	})
	return r
}

// onlyReplicas is the Copies of a node that keeps no read replicas.
type onlyReplicas struct{ *replica.Host }

func (onlyReplicas) Asked(*topology.Range)           {}
func (onlyReplicas) Expect(keys.Key, topology.Stamp) {}
func (onlyReplicas) Late(*topology.Range)            {}

// UseRoutes is that of choose.View. It is called every second or two, and then keeps the servers' links open.
func (r *Router) UseRoutes(routes choose.Routes) {
	for _, server := range r.view.UseRoutes(routes) {
		r.KeepLink(server)
	}
}

// SetLarge sets choose.View.Large.
func (r *Router) SetLarge(large bool) { r.view.Large.Store(large) }

// IsLarge returns what SetLarge was last given.
func (r *Router) IsLarge() bool { return r.view.Large.Load() }

// Forwards reports whether the node has servers.
func (r *Router) Forwards() bool { return r.view.Forwards() }

// KeepLink is that of gather.Gatherer.
func (r *Router) KeepLink(node topology.NodeID) { r.gatherer.KeepLink(node) }

// Reaches is that of gather.Gatherer.
func (r *Router) Reaches(nodes ...topology.NodeID) bool { return r.gatherer.Reaches(nodes...) }

// Close cancels the work that the Router does for other nodes and in the background.
func (r *Router) Close() {
	r.gatherer.Close()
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
		r.gatherer.ReceiveReply(from, id, bytes.Clone(body))
	case kind == protocol.KindInvite:
		r.gatherer.ReceiveInvite(from, id)
	case kind == protocol.KindAlive:
		r.gatherer.ReceiveAlive(from, id, body)
	default:
		r.server.Receive(from, kind, id, body)
	}
}

// Disconnected reports that the connection to a node broke, or could not be made.
func (r *Router) Disconnected(node topology.NodeID) {
	r.gatherer.Disconnected(node)
	r.server.Disconnected(node)
}

// Backlog estimates how long a cheap read would now wait for its turn on this node.
func (r *Router) Backlog() time.Duration { return r.admission.Backlog() }

// AdmitLate admits an admission.LateStatement.
func (r *Router) AdmitLate(late backend.LateQueries) error {
	return r.admission.Admit(new(admission.Ticket), admission.Work{Kind: admission.LateStatement, Age: late.Waited, Behind: late.Count - 1, Abandoned: late.Abandoned})
}

// Stats counts what a Router has done since it started.
type Stats struct {
	// Reads asked Nodes nodes in all.
	Reads, Nodes uint64
	// Requests counts the messages that asked a node to read or write.
	Requests uint64
	// Hedges counts the late requests that were also sent to another replica.
	Hedges uint64
	// Stalls counts the requests that a node left without any sign of life.
	Stalls uint64
	// Retries counts the requests that repeated a failed one, and Probes the checks on quiet nodes.
	Retries, Probes uint64
	// Denied counts the retries, hedges and probes that were put off for lack of budget.
	Denied uint64
	// Own counts the node's own reads and writes, of which Forwarded went to a server. Routed counts
	// those that this node took to replicas, for itself or for others.
	Own, Forwarded, Routed uint64
	// LocalWork is the time for which routed reads scanned this node's own copies.
	LocalWork time.Duration
	// Shed counts the requests that this node refused because it was overloaded.
	Shed uint64
	// Unfinished counts the times that intents were left for a later reader or writer.
	Unfinished uint64
}

// Stats returns the Router's counters.
func (r *Router) Stats() Stats {
	v, budget := r.view, &r.view.Peers.Budget
	s := Stats{
		Hedges: budget.Spent[peers.Hedge].Load(), Retries: budget.Spent[peers.Retry].Load(), Probes: budget.Spent[peers.Probe].Load(), Denied: budget.Denied.Load(),
		Own: v.Own.Load(), Forwarded: v.Forwarded.Load(), Routed: v.Routed.Load(), Shed: r.admission.ShedCount(), Unfinished: r.Unfinished(),
	}
	s.Reads, s.Nodes = r.Counts()
	s.Requests, s.Stalls, s.LocalWork = r.gatherer.Counts()
	return s
}
