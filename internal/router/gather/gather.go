// Package gather gets each key of a read or a write served exactly once, and repeats what did not get through.
//
// It is the mechanism of routing: rounds, calls, hedges, probes and deadlines. Whom to ask, and on what
// terms, it leaves to a choose.Chooser, whose word it never has to trust.
//
// Invariants:
//   - The results of a read cover each asked key exactly once, and all have one stamp.
//   - A write says whether any of its commands may have been applied unseen.
//   - Code 58000 needs evidence that a majority is missing. Any other silence is 53000.
//
// Any goroutine may call a Gatherer. Each read or write runs on its caller's goroutine.
package gather

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/router/admission"
	"shoal/internal/router/choose"
	"shoal/internal/router/protocol"
	"shoal/internal/router/sched"
	"shoal/internal/values/topology"
)

// Config is what a Gatherer needs from the node around it.
type Config struct {
	Scheduler sched.Scheduler
	Sender    *protocol.Sender
	Admission *admission.Controller
	Copier    Copier
	// ServeInline serves pieces from the local replicas, on the caller's goroutine.
	// The reply is valid only during use.
	ServeInline func(ctx context.Context, asked *protocol.Query, pieces []protocol.Piece, use func(*protocol.ReadReply) error) error
	// ServeOwn is that of serve.Server.
	ServeOwn func(ctx context.Context, asked *protocol.Query, pieces []protocol.Piece, runner scan.Runner) (work time.Duration, served bool)
	// Expedite says that a client is about to wait for a stamp, and Reached that another node has seen the clock reach one.
	Expedite func(topology.Stamp)
	Reached  func(clock.Reading)
	// NeedsRoom is that of serve.Server.
	NeedsRoom func(length int) bool
	// Nodes, if set, returns the size of the cluster.
	Nodes func() int
}

// Copier makes read replicas of the ranges that a node keeps asking for. It must not block.
type Copier interface {
	// Asked reports a read of a range of which the node has no copy.
	Asked(described *topology.Range)
	// Late reports that such a read was held back, or refused by a busy replica.
	Late(described *topology.Range)
}

// Gatherer sends a node's requests, and takes their replies.
type Gatherer struct {
	config    Config
	view      *choose.View
	table     callTable
	refresher refresher
	readJobs  sync.Pool
	ownJobs   sync.Pool
	counters  struct {
		requests, stalls atomic.Uint64
		localWork        atomic.Int64
	}

	// background ends when the Gatherer is closed.
	background context.Context
	stop       context.CancelFunc
}

// New returns a Gatherer that is ready for replies, and tells view what they show.
func New(view *choose.View, config Config) *Gatherer {
	// Replies to an earlier run of this node must not match this run's calls.
	g := &Gatherer{config: config, view: view, table: callTable{last: config.Scheduler.Random() >> 1, waiting: map[uint64]*inbox{}, replied: map[topology.NodeID]uint64{}}}
	g.readJobs.New = func() any {
		j := new(readJob)
		j.useInline = j.absorbInline
		return j
	}
	g.ownJobs.New = func() any { return new(ownJob) }
	g.background, g.stop = context.WithCancel(context.Background())
	return g
}

// Close cancels the work that the Gatherer does in the background.
func (g *Gatherer) Close() { g.stop() }

// Counts returns how many requests have been sent, how many of them were left without any sign
// of life, and for how long reads have scanned this node's own copies.
func (g *Gatherer) Counts() (requests, stalls uint64, localWork time.Duration) {
	return g.counters.requests.Load(), g.counters.stalls.Load(), time.Duration(g.counters.localWork.Load())
}

func (g *Gatherer) now() time.Duration { return g.config.Scheduler.Now() }

// Run does a request's errands.
func (g *Gatherer) Run(r *choose.Request) {
	for _, errand := range r.Errands {
		switch errand.Kind {
		case choose.Probe:
			g.sendProbe(errand.Node, 0, errand.Span.Start, r.Now)
		case choose.Refresh:
			g.refresh(errand.Span)
		case choose.WantCopy:
			g.config.Copier.Asked(errand.Range)
		case choose.NeedCopy:
			g.config.Copier.Late(errand.Range)
		}
	}
	r.Errands = r.Errands[:0]
}

// guessSlack is how far a guess of the wall time may lie outside the wait for its stamp.
const guessSlack = 5 * time.Millisecond

// Confirm gives a guess the stamp of a read of the clock that began after it was made, unless that shows it to be wrong.
func Confirm(snapshot *backend.Snapshot, reading clock.Reading, now time.Duration) error {
	behind := time.Duration(reading.Wall-snapshot.Now) * time.Microsecond
	if reading.Version != snapshot.Catalog.Version || behind < -guessSlack || behind > now-snapshot.Guess.At+guessSlack {
		return backend.ErrWrongGuess
	}
	snapshot.Guess.Stamp = reading.Stamp
	return nil
}
