// Package router takes reads and writes to the ranges that they concern, and
// serves those that other nodes bring.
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
	"context"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/catalog"
	"shoal/internal/clock"
	"shoal/internal/cluster"
	"shoal/internal/directory"
	"shoal/internal/keys"
	"shoal/internal/replica"
	"shoal/internal/scan"
	"shoal/internal/storage/command"
	"shoal/internal/topology"
)

// Config is what a Router needs from the node around it.
type Config struct {
	Node topology.NodeID
	// Cores is how many cores the node may use.
	Cores int
	// Host holds the node's replicas, and Open opens views of their data.
	Host *replica.Host
	Open OpenFunc
	// Directory must be told of every change that Host reports.
	Directory *directory.Directory
	Clock     Clock
	Catalogs  Catalogs
	Executor  Executor
	Meter     Meter
	Network   Network
	Scheduler Scheduler
	// Nodes, if set, returns the size of the cluster.
	Nodes func() int
	// FanOut is the most nodes that a read asks directly. A wider read goes through
	// a tree of relays. It is DefaultFanOut if it is zero.
	FanOut int
}

// DefaultFanOut is the FanOut of a real node.
const DefaultFanOut = 32

// Clock is the cluster clock.
type Clock interface {
	Read(ctx context.Context) (clock.Reading, error)
	// Await returns once some read of the clock has returned at least stamp.
	Await(ctx context.Context, stamp topology.Stamp) error
}

// Catalogs supplies the catalog.
type Catalogs interface {
	// Catalog returns the newest at hand.
	Catalog() *catalog.Catalog
	// CatalogAt returns a catalog of at least the given version.
	CatalogAt(ctx context.Context, version uint64) (*catalog.Catalog, error)
}

// Executor runs query fragments, and merges their results at relays.
type Executor interface {
	scan.Executor
	// Combine appends to out one partial result that stands for all the given ones.
	Combine(ctx context.Context, fragment, args []byte, results [][]byte, out []byte) ([]byte, error)
}

// Meter is told what each range costs this node.
type Meter interface {
	RecordRead(id topology.RangeID, whole, served keys.Span, elapsed time.Duration)
	RecordMiss(id topology.RangeID)
	RecordWrite(id topology.RangeID, span keys.Span, readings int)
}

// Network carries messages to the Receive of other Routers. It may lose, delay
// and reorder them, but never repeats one. Its methods must not block, nor keep
// the message. An error means that the message certainly will not arrive.
type Network interface {
	Send(to topology.NodeID, message []byte) error
	// SendBulk is for large messages, which must not delay the others.
	SendBulk(to topology.NodeID, message []byte) error
}

// Router implements cluster.Reader and cluster.Writer.
type Router struct {
	config Config

	peers                peers
	work                 workTable
	busy                 busyMeter
	calls                callTable
	serving              servingTable
	light, heavy         lane
	refresher            refresher
	finishing            requestSet
	lightGate, heavyGate gate
	turnstile            turnstile
	// returns has the times at which refused nodes may ask again, and refusals those at
	// which this node's clients are told.
	returns, refusals timetable
	// reading and asking count the reads and the writes that this node's clients have under way.
	reading, asking atomic.Int64
	// parked counts the reads that wait here for a stamp to be closed.
	parked   atomic.Int64
	counters counters

	readJobs, servings, buffers sync.Pool

	// background ends when the Router is closed.
	background context.Context
	stop       context.CancelFunc
}

// New returns a Router that is ready for Receive.
func New(config Config) *Router {
	if config.FanOut == 0 {
		config.FanOut = DefaultFanOut
	}
	r := &Router{config: config}
	r.peers.nodes = map[topology.NodeID]*peer{}
	// Replies to an earlier run of this node must not match this run's calls.
	r.calls = callTable{last: config.Scheduler.Random() >> 1, waiting: map[uint64]*inbox{}}
	r.serving.requests = map[servedRequest]servedCall{}
	r.turnstile.queue.slots = 1
	r.light.slots = config.Cores
	r.heavy.slots = min(max(config.Cores/2, 1), maxHeavySlots)
	r.lightGate = gate{slots: config.Cores, least: minServing * config.Cores, most: maxServing * config.Cores}
	r.heavyGate = gate{slots: r.heavy.slots, least: maxServingHeavy, most: maxServingHeavy}
	r.readJobs.New = func() any { return new(readJob) }
	r.servings.New = func() any { return new(serving) }
	r.finishing.ids = map[command.RequestID]struct{}{}
	r.buffers.New = func() any { return new([]byte) }
	r.background, r.stop = context.WithCancel(context.Background())
	return r
}

// Close cancels the work that the Router does for other nodes and in the background.
func (r *Router) Close() {
	r.stop()
	r.serving.cancelAll()
}

// Snapshot fixes what a statement that has already arrived will see.
func (r *Router) Snapshot(ctx context.Context) (cluster.Snapshot, error) {
	return r.SnapshotBy(ctx, r.config.Clock.Read)
}

// ClockRead returns a reading of the clock.
type ClockRead = func(context.Context) (clock.Reading, error)

// SnapshotBy is Snapshot with a read of the clock that began after the statement arrived.
func (r *Router) SnapshotBy(ctx context.Context, read ClockRead) (cluster.Snapshot, error) {
	reading, err := within(ctx, r, "the cluster clock", read)
	if err != nil {
		return cluster.Snapshot{}, err
	}
	return r.SnapshotAt(ctx, reading)
}

// SnapshotAt is SnapshotBy with a read that has already been answered.
func (r *Router) SnapshotAt(ctx context.Context, reading clock.Reading) (cluster.Snapshot, error) {
	current, err := r.catalogAt(ctx, reading.Version)
	if err != nil {
		return cluster.Snapshot{}, err
	}
	cutoff := current.Settings.Cutoff(reading.SafeWall)
	return cluster.Snapshot{Stamp: reading.Stamp, Now: reading.Wall, Cutoff: cutoff, Catalog: current}, nil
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
	// Shed counts the requests that this node refused because it was overloaded.
	Shed uint64
	// Unfinished counts the times that intents were left for a later reader or writer.
	Unfinished uint64
}

type counters struct {
	reads, nodes, requests, hedges, stalls, shed, unfinished atomic.Uint64
}

// Stats returns the Router's counters.
func (r *Router) Stats() Stats {
	c := &r.counters
	return Stats{
		Reads: c.reads.Load(), Nodes: c.nodes.Load(), Requests: c.requests.Load(), Hedges: c.hedges.Load(),
		Stalls: c.stalls.Load(), Shed: c.shed.Load(), Unfinished: c.unfinished.Load(),
	}
}

func (r *Router) now() time.Duration { return r.config.Scheduler.Now() }

// sleep returns after about the given time, or with ctx's error.
func (r *Router) sleep(ctx context.Context, length time.Duration) error {
	r.config.Scheduler.NewSignal().Wait(ctx, length)
	return ctx.Err()
}

// maxPooledBuffer keeps one huge message from pinning its memory.
const maxPooledBuffer = 4 << 20

func (r *Router) takeBuffer() *[]byte {
	buffer, _ := r.buffers.Get().(*[]byte)
	*buffer = (*buffer)[:0]
	return buffer
}

func (r *Router) returnBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBuffer {
		r.buffers.Put(buffer)
	}
}
