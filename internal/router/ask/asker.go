// Package ask is where a node's reads and writes begin. It takes a request's snapshot from the cluster clock, has
// the request admitted, and gives it to package gather with a Chooser. It also waits for a write to be visible.
//
// Any goroutine may call an Asker, and each read or write runs on its caller's goroutine.
package ask

import (
	"context"
	"math/bits"
	"sync/atomic"
	"time"

	"shoal/internal/clock"
	"shoal/internal/contract/backend"
	"shoal/internal/router/admission"
	"shoal/internal/router/choose"
	"shoal/internal/router/deadline"
	"shoal/internal/router/directory"
	"shoal/internal/router/gather"
	"shoal/internal/router/protocol"
	"shoal/internal/router/sched"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/system/waits"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// Config is what an Asker needs from the node around it.
type Config struct {
	View      *choose.View
	Gatherer  *gather.Gatherer
	Clock     Clock
	Catalogs  Catalogs
	Scheduler sched.Scheduler
	Admission *admission.Controller
	// CheckMember, if set, comes before a write is acknowledged. It fails if the cluster has gone on without this node.
	CheckMember func() error
}

// Clock is the cluster clock.
type Clock interface {
	Read(ctx context.Context) (clock.Reading, error)
	// Await returns once some read of the clock has returned at least stamp.
	Await(ctx context.Context, stamp topology.Stamp) error
	// Expedite says that a client is about to wait for a stamp, and for nothing else.
	Expedite(stamp topology.Stamp)
	// Foresee guesses a little above the stamp of a Read that begins now.
	Foresee() topology.Stamp
	Tempo() clock.Tempo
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
	config Config
	// visible is some stamp that another node has seen the clock reach, with the catalog's version by then.
	visible atomic.Pointer[clock.Reading]
	// Clients have made so many reads, which asked so many nodes in all.
	reads, nodes atomic.Uint64
}

// New returns an Asker.
func New(config Config) *Asker { return &Asker{config: config} }

// Counts returns how many reads clients have made, and how many nodes those asked in all.
func (a *Asker) Counts() (reads, nodes uint64) { return a.reads.Load(), a.nodes.Load() }

func (a *Asker) now() time.Duration { return a.config.Scheduler.Now() }

// NewestCatalog returns the newest that the node has, without waiting.
func (a *Asker) NewestCatalog() *catalog.Catalog { return a.config.Catalogs.Catalog() }

// Read runs a fragment at replicas, as backend.Reader describes.
func (a *Asker) Read(ctx context.Context, read *backend.Read, consume func(result []byte) error) (stats backend.ReadStats, err error) {
	if len(read.Spans) == 0 {
		return stats, nil
	}
	task, extent := cpu.From(ctx), keys.Span{Start: read.Spans[0].Start, End: read.Spans[len(read.Spans)-1].End}
	job := gather.Read{Spans: read.Spans, Snapshot: &read.Snapshot, Result: consume, Query: protocol.Query{
		Task: protocol.TaskQuery, Ordered: read.Ordered, Heavy: read.Heavy, Window: read.Window, Stamp: read.Snapshot.Stamp, Extent: extent,
		User: task.User(), Worked: deadline.Of(ctx).Worked(), Cost: costKey(read, extent), Fragment: read.Fragment, Args: read.Args,
	}}
	if waits.Of(ctx).ReachBack(read.Window); len(read.Frozen) > 0 {
		job.Result = a.onceMended(read, consume)
	}
	// Each page of a costly query may be cheap, and its statement's own part may be most of it.
	expected := task.Resemble(job.Query.Cost)
	job.Query.Costly, job.Query.Begun = expected >= cpu.CappedWork, deadline.Of(ctx).Begun() && a.NewestCatalog().ClusterVersion >= version.V7
	if err = a.config.Admission.Admit(&job.Ticket, admission.Work{Kind: admission.Read, User: job.Query.User, Cost: expected, Worked: job.Query.Worked, Begun: job.Query.Begun}); err == nil {
		defer job.Ticket.Leave(0)
		stats, err = a.gather(ctx, &job, read.Own)
		a.reads.Add(1)
		a.nodes.Add(uint64(stats.Nodes))
	}
	if sqlstate.Is(err, sqlstate.Overloaded) {
		a.config.Admission.PaceRefusal(ctx, err)
	}
	return stats, err
}

func (a *Asker) gather(ctx context.Context, job *gather.Read, own backend.OwnRead) (_ backend.ReadStats, err error) {
	if own != nil {
		if job.Snapshot.Guess == nil && !job.Query.Ordered {
			if stats, served := a.config.Gatherer.ReadOwn(ctx, job, own); served {
				return stats, a.consumeOwn(ctx, job, own)
			}
		}
		if job.Query.Args, err = own.Args(); err != nil {
			return backend.ReadStats{}, err
		}
	}
	chooser := a.config.View.ForRead(false)
	if guess := job.Snapshot.Guess; guess != nil {
		if !chooser.Terms().Stamps {
			if err := a.Confirm(ctx, job.Snapshot); err != nil {
				return backend.ReadStats{}, err
			}
		}
		job.Query.Stamp = guess.Stamp
	}
	return a.config.Gatherer.Read(ctx, chooser, job)
}

// consumeOwn may wait for a client, whose time counts as the request's own work.
func (a *Asker) consumeOwn(ctx context.Context, job *gather.Read, own backend.OwnRead) error {
	job.Ticket.Leave(0)
	began := a.now()
	err := own.Consume()
	deadline.Of(ctx).NoteWork(a.now() - began)
	return err
}

func (a *Asker) onceMended(read *backend.Read, consume func([]byte) error) func([]byte) error {
	return func(result []byte) error {
		// A guess has no stamp of its own, but is no older than its catalog.
		if err := a.NewestCatalog().CheckMended(max(read.Snapshot.Stamp, read.Snapshot.Catalog.Mended), read.Frozen, read.Spans...); err != nil {
			return err
		}
		return consume(result)
	}
}

// costKey goes by a read's fragment, its keys and about how far back it reads. So a hot line does not speak for the others.
func costKey(read *backend.Read, extent keys.Span) cpu.CostKey {
	hash := read.Hash
	if hash == 0 {
		hash = choose.HashOf(read.Fragment)
	}
	key := cpu.CostKey(hash) + cpu.CostKey(bits.Len64(uint64(read.Window/time.Second)))<<8
	return key.With(string(extent.Start)).With(string(extent.End))
}

// Gather has a query that has its stamp run over spans, and hands consume parts that tile them.
func (a *Asker) Gather(ctx context.Context, asked *protocol.Query, spans []keys.Span, consume func(protocol.Part) error) (backend.ReadStats, error) {
	return a.config.Gatherer.Read(ctx, a.config.View.ForRead(asked.Depth > 0), &gather.Read{Query: *asked, Spans: spans, Part: consume})
}

// Write gets the commands for the keys of span applied.
func (a *Asker) Write(ctx context.Context, job *gather.Write, span keys.Span) error {
	job.Patient = job.Patient || a.MayKeep(ctx)
	return a.config.Gatherer.Write(ctx, a.config.View.ForWrite(job.Forwarded), job, span)
}

// MayKeep reports whether a request's writes may be kept, to share packets and syncs. That pays on a node that is busy
// with queries, and in a large cluster, whose nodes have too few writes to share anything otherwise.
func (a *Asker) MayKeep(ctx context.Context) bool {
	return wait.IsPatient(ctx) && (a.config.View.Large.Load() || a.config.Clock.Tempo() >= clock.Brisk && !a.config.Admission.HasFewReads())
}

// Hurries reports whether the node leaves out the pauses between the clock's rounds. It does while few queries could use them, since a
// loader that takes many connections in turn looks patient on each, and goes only as fast as it is answered.
func (a *Asker) Hurries() bool {
	return !a.config.View.Large.Load() && a.config.Clock.Tempo() < clock.Full && a.config.Admission.HasFewReads()
}

// Locate is that of choose.View.
func (a *Asker) Locate(span keys.Span) (protocol.Piece, directory.Entry) {
	var request choose.Request
	defer a.config.Gatherer.Run(&request)
	return a.config.View.Locate(&request, span)
}

// Unknown turns the error that ended a write into one that does not deny its effect.
func Unknown(what string, cause error) *sqlstate.Error {
	return sqlstate.InDoubt(cause, "%s: %v", what, cause)
}
