// Package segments runs a cluster's sealed segments: it has ranges' leaders seal and merge, keeps the files with the ranges' voters,
// serves their bytes, and finds which copies to delete. journal/segments.md and journal/history-on-voters.md have the reasons.
//
// One rule places them: every voter of a range has every file that the range names. A file is named once a majority has it, and a node
// becomes a voter once it has them all. So history survives just what the log does. What is safe to delete follows from what
// ranges name and what nodes say that they hold, and never from a timer.
//
// A Service is made of these parts:
//
//	reader    gives a file's bytes, from any place       reads.go
//	placer    has files reach voters before they count   voters.go, rollcall.go
//	uploader  takes a restore's files                    uploads.go
//	repairer  fetches what the node lacks                repair.go, catchup.go
//	sealer    turns readings into files                  sealer.go, schedule.go, evictor.go
//	merger    writes files again                         merger.go, abandoned.go
//	holder    reports and deletes the node's copies      holder.go, surplus.go, disk.go
//	census    says what to copy and delete               taking.go, census.go, tally.go
//	archiver  keeps the bucket                           archiver.go, sweeper.go, signs.go, sites.go, objects.go
package segments

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/gossip"
	"shoal/internal/control/meta"
	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/storage/archive"
	"shoal/internal/storage/segment"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	kindFrames = transport.SegmentKinds + iota
	kindFetch
	kindDigest
	kindReport
	kindOrders
	kindNeeded
	kindCensus
	_ // Release 0.4.0 had this kind.
	kindCopies
	kindTrouble
	kindSite
	kindWrite
	kindNames
	kindHolds
	kindSpoiled
	kindAbandoned
	// That fills the segments' kinds, so this is the last of gossip's.
	kindVerify = transport.GossipKinds + 15
)

// Tuning says when things are due. Only tests change it.
type Tuning struct {
	// Step is how often a node looks at its ranges.
	Step time.Duration
	// A range is sealed once it has had unsealed readings for SealAge, or SealBytes stay in memory only for want of that.
	SealAge   time.Duration
	SealBytes int64
	// FlattenAge is how old late readings must be to join the others, whose neighbours leave memory for that. If it is 0, none do.
	FlattenAge time.Duration
	// IdleAge is how old a sensor's last reading must be for it to leave memory. If it is 0, none does.
	IdleAge time.Duration
	// ScrubAfter is how long after a start the node first reads all its copies. If it is 0, that is as long as between passes.
	ScrubAfter time.Duration
	// CensusEvery is the longest time between two.
	CensusEvery time.Duration
	// KeepRetired, if set, is how long a replaced file stays named, in place of as long as a snapshot may be in use.
	KeepRetired time.Duration
	// KeepUnnamed is how long a node with room keeps a file that nothing names, and Lifetime how long a small new one can still be named.
	KeepUnnamed, Lifetime time.Duration
}

// DefaultTuning returns the Tuning of real clusters.
func DefaultTuning() Tuning {
	return Tuning{
		Step: time.Second, SealAge: 15 * time.Minute, SealBytes: 32 << 20, FlattenAge: 20 * time.Minute, IdleAge: 6 * time.Hour,
		ScrubAfter: time.Minute, CensusEvery: 5 * time.Minute, KeepUnnamed: 30 * time.Minute, Lifetime: time.Minute,
	}
}

// HurriedTuning returns one for tests, with which all of it happens within seconds.
func HurriedTuning() Tuning {
	return Tuning{
		Step: 100 * time.Millisecond, SealAge: 2 * time.Second, SealBytes: 64 << 10, FlattenAge: 2 * time.Second, IdleAge: 3 * time.Second,
		ScrubAfter: time.Minute, CensusEvery: 6 * time.Second, Lifetime: 10 * time.Second,
	}
}

// Config is what a Service needs of its node.
type Config struct {
	Node      topology.NodeID
	Folder    *segment.Folder
	Transport *transport.Transport
	Meta      *meta.Client
	Members   func() []gossip.Member
	CPU       *cpu.Scheduler
	Memory    *memory.Budget
	Log       *slog.Logger
	Tuning    Tuning
	// Room returns how many more bytes of segments the disk should take.
	Room func() int64
	// Fail stops the node, and Failure says why it has stopped, or is nil.
	Fail    func(error)
	Failure func() error
	// Site returns a text that differs in any copy of the node's folder or machine, and may outlast a restart of the process.
	// It is given the cluster's time, and changes unless it is called often by that.
	Site func(now int64) string
	// Archive needs no Address or Room.
	Archive archive.Config
}

// Replicas is what a Service needs of the parts that start after the store, which reads through it.
type Replicas struct {
	// Host is nil on a node that cannot start.
	Host *replica.Host
	// Stamp reads the clock.
	Stamp func(context.Context) (topology.Stamp, error)
	// Await returns once the clock has reached a stamp.
	Await func(context.Context, topology.Stamp) error
	// Readable appends the replicas and read replicas that the node has of a span.
	Readable func(keys.Span, []*replica.Local) []*replica.Local
	// Ranges lists the cluster's.
	Ranges func(context.Context) ([]backend.RangeStatus, error)
	// Kept returns how long a snapshot may be in use.
	Kept func() time.Duration
}

// Service is a node's share in all of it. It is the store's segment.Source. Any goroutine may call it.
//
// Each part has its own state and lock, and calls only the parts before it.
type Service struct {
	*env
	*reader
	*placer
	*uploader
	*repairer
	*sealer
	*merger
	*holder
	*census
	*archiver

	archive *archive.Archive
	// repaired says that Ready has seen all repairs end, and counted that its last census had an answer.
	repaired, counted atomic.Bool
}

// New returns a Service that can only read, until Serve is called.
func New(config Config) *Service {
	en := &env{config: config}
	config.Archive.Address, config.Archive.Room = en.archiveAddress, config.Room
	s := &Service{env: en, archive: archive.Open(config.Archive)}
	freeing := &freeing{env: en, archive: s.archive}
	s.reader = &reader{env: en, archive: s.archive}
	s.placer = &placer{env: en, rolls: rangeRolls{all: map[topology.RangeID]*rangeRoll{}}}
	s.uploader, s.repairer = &uploader{env: en}, newRepairer(en)
	s.sealer, s.merger = newSealer(en, s.placer), &merger{env: en, placer: s.placer}
	s.holder = &holder{env: en, archive: s.archive, repairer: s.repairer, freeing: freeing, verifier: newVerifier(2 * config.Tuning.CensusEvery)}
	s.census = &census{env: en, fence: &s.holder.fence, freeing: freeing, files: s.reader}
	s.archiver = &archiver{env: en, archive: s.archive, files: s.reader, placer: s.placer, merger: s.merger, repairer: s.repairer, census: s.census, freeing: freeing}
	en.noteMembers()
	return s
}

// Serve must come before the transport listens.
func (s *Service) Serve(replicas Replicas) {
	s.replicas = replicas
	s.serving.Store(true)
	t := s.config.Transport
	t.ServeReusing(kindFrames, s.serveFrames, recycleFrames)
	t.Serve(kindWrite, s.serveWrite)
	transport.ServeValues(t, kindFetch, s.fetch)
	transport.ServeValues(t, kindDigest, s.serveDigest)
	transport.ServeValues(t, kindReport, s.report)
	transport.ServeValues(t, kindOrders, s.obey)
	transport.ServeValues(t, kindNeeded, s.countNeeded)
	transport.ServeValues(t, kindCensus, s.serveCensus)
	transport.ServeValues(t, kindCopies, s.serveCopies)
	transport.ServeValues(t, kindTrouble, s.serveTrouble)
	transport.ServeValues(t, kindSite, s.serveSite)
	transport.ServeValues(t, kindNames, s.serveNames)
	transport.ServeValues(t, kindHolds, s.serveHolds)
	transport.ServeValues(t, kindSpoiled, s.serveSpoiled)
	transport.ServeValues(t, kindAbandoned, s.serveAbandoned)
	transport.ServeValues(t, kindVerify, s.serveVerify)
}

// Run does the node's part until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var running sync.WaitGroup
	for _, part := range [...]func(context.Context){
		s.followSnapshots, s.watchDisk,
		s.repair, s.catchUp,
		s.sealRanges, s.evictIdle, s.mergeRanges,
		s.verifyCopies, s.scrub, s.callCensuses,
		s.takeCensuses, s.searchAbandoned,
		s.archiveRanges, s.sweepArchive, s.confirmObjects, s.followSites, s.uncacheUnnamed,
	} {
		running.Go(func() { part(ctx) })
	}
	for wait.Tick(ctx, s.config.Tuning.Step) {
		s.listed.Store(nil)
		s.rolls.dropOld()
		s.archive.TrimCache()
		s.archive.Probe()
	}
	s.archive.Close()
	for id := range s.arriving.Range {
		s.dropUpload(id)
	}
	running.Wait()
}
