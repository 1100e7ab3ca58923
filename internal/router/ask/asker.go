// Package ask takes reads and commands to the replicas that can serve them.
//
// The results of a read cover each asked key exactly once. The directory, suspicions and
// timings only choose whom to ask. Any goroutine may call an Asker, and each read or write
// runs on its caller's goroutine.
package ask

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/clock"
	"shoal/internal/replication/replica"
	"shoal/internal/router/admission"
	"shoal/internal/router/directory"
	"shoal/internal/router/protocol"
	"shoal/internal/router/sched"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Config is what an Asker needs from the node around it.
type Config struct {
	Node      topology.NodeID
	Copies    Copies
	Directory *directory.Directory
	Clock     Clock
	Catalogs  Catalogs
	Scheduler sched.Scheduler
	Sender    *protocol.Sender
	Admission *admission.Controller
	// ServeInline serves pieces from the local replicas, on the caller's goroutine.
	// The reply is valid only during use.
	ServeInline func(ctx context.Context, asked *protocol.Query, pieces []protocol.Piece, use func(*protocol.ReadReply) error) error
	// Nodes, if set, returns the size of the cluster.
	Nodes func() int
	// Near, if set, reports whether a node is in this one's zone.
	Near func(topology.NodeID) bool
	// OwnReplicas, if set, reports whether the node alone must serve its reads of the ranges in which it votes.
	OwnReplicas func() bool
	// CheckMember, if set, comes before a write is acknowledged. It fails if the cluster has gone on without this node.
	CheckMember func() error
	// FanOut is the most nodes that a read asks directly.
	FanOut int
}

// Copies finds what this node can read without asking another.
type Copies interface {
	// Lookup, Overlapping and AwaitClosed are those of replica.Host.
	Lookup(key keys.Key) *replica.Local
	Overlapping(span keys.Span, dst []*replica.Local) []*replica.Local
	AwaitClosed(id topology.RangeID, stamp topology.Stamp, done func())
	// Asked reports a read of a range of which the node has no copy. It must not block.
	Asked(described *topology.Range)
	// Late reports that such a read was held back, or refused by a busy replica.
	Late(described *topology.Range)
}

// Clock is the cluster clock.
type Clock interface {
	Read(ctx context.Context) (clock.Reading, error)
	// Await returns once some read of the clock has returned at least stamp.
	Await(ctx context.Context, stamp topology.Stamp) error
	// Expedite says that a client is about to wait for a stamp, and for nothing else.
	Expedite(stamp topology.Stamp)
	// Version returns the highest version of the catalog that a read has carried.
	Version() uint64
	// Raise makes later reads push the keepers to at least these values.
	Raise(stamp topology.Stamp, version uint64)
	// Silence returns how long the keepers have been asked without a majority answering.
	Silence() time.Duration
	// Walls returns the wall times of a Reading as this node knows them, or zeros.
	Walls() (wall, safe int64)
}

// Catalogs supplies the catalog.
type Catalogs interface {
	// Catalog returns the newest at hand.
	Catalog() *catalog.Catalog
	// CatalogAt returns a catalog of at least the given version.
	CatalogAt(ctx context.Context, version uint64) (*catalog.Catalog, error)
	// RecentCatalog returns exactly the given version if it is at hand, or else nil. FetchCatalog
	// also asks other nodes for it.
	RecentCatalog(version uint64) *catalog.Catalog
	FetchCatalog(ctx context.Context, version uint64) *catalog.Catalog
}

// Asker takes reads and commands to the replicas that can serve them.
type Asker struct {
	config    Config
	admission *admission.Controller
	sender    *protocol.Sender

	// visible is some stamp that a hub has seen the clock reach, with the catalog's version by then.
	visible atomic.Pointer[clock.Reading]
	// outageAt is when any range was last found to lack a majority.
	outageAt  atomic.Int64
	hubs      atomic.Pointer[[]topology.NodeID]
	large     atomic.Bool
	standing  atomic.Pointer[Standing]
	budget    budget
	ranges    rangeTable
	peers     peers
	work      workTable
	calls     callTable
	refresher refresher
	counters  counters
	readJobs  sync.Pool

	// background ends when the Asker is closed.
	background context.Context
	stop       context.CancelFunc
}

// New returns an Asker that is ready for replies.
func New(config Config) *Asker {
	a := &Asker{config: config, admission: config.Admission, sender: config.Sender}
	a.peers.nodes = map[topology.NodeID]*peer{}
	// Replies to an earlier run of this node must not match this run's calls.
	a.calls = callTable{last: config.Scheduler.Random() >> 1, waiting: map[uint64]*inbox{}}
	a.readJobs.New = func() any {
		j := new(readJob)
		j.useInline = j.absorbInline
		return j
	}
	a.background, a.stop = context.WithCancel(context.Background())
	return a
}

// Close cancels the work that the Asker does in the background.
func (a *Asker) Close() { a.stop() }

// Stats counts what an Asker has done since it started.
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
	// Own counts the node's own reads and writes, of which Forwarded went to a hub. Routed counts
	// those that this node took to replicas, for itself or for others, and RoutedReads the reads among those.
	Own, Forwarded, Routed, RoutedReads uint64
	// LocalWork is the time for which routed reads scanned this node's own copies.
	LocalWork time.Duration
}

type counters struct {
	reads, nodes, requests, hedges, stalls atomic.Uint64
	retries, probes, denied                atomic.Uint64
	own, forwarded, routed, routedReads    atomic.Uint64
	localWork                              atomic.Int64
}

// Stats returns the Asker's counters.
func (a *Asker) Stats() Stats {
	c := &a.counters
	return Stats{
		Reads: c.reads.Load(), Nodes: c.nodes.Load(), Requests: c.requests.Load(), Hedges: c.hedges.Load(), Stalls: c.stalls.Load(),
		Retries: c.retries.Load(), Probes: c.probes.Load(), Denied: c.denied.Load(),
		Own: c.own.Load(), Forwarded: c.forwarded.Load(), Routed: c.routed.Load(), RoutedReads: c.routedReads.Load(), LocalWork: time.Duration(c.localWork.Load()),
	}
}

func (a *Asker) now() time.Duration { return a.config.Scheduler.Now() }

// repeat reports whether the budget allows one more retry, hedge or probe, and counts it.
func (a *Asker) repeat(count *atomic.Uint64, now time.Duration, reserve float64) bool {
	resting := float64(restingBalance)
	if a.Forwards() {
		resting = restingWithHubs
	}
	if !a.budget.spend(now, resting, reserve) {
		a.counters.denied.Add(1)
		return false
	}
	count.Add(1)
	return true
}
