package segments

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"shoal/internal/contract/backend"
	"shoal/internal/control/gossip"
	"shoal/internal/control/meta"
	"shoal/internal/network/transport"
	"shoal/internal/replication/replica"
	"shoal/internal/storage"
	"shoal/internal/storage/archive"
	"shoal/internal/storage/command"
	"shoal/internal/storage/segment"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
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
	// Readable appends the replicas and read replicas that the node has of a span.
	Readable func(keys.Span, []*replica.Local) []*replica.Local
	// Ranges lists the cluster's.
	Ranges func(context.Context) ([]backend.RangeStatus, error)
	// Kept returns how long a snapshot may be in use.
	Kept func() time.Duration
}

// Service is a node's share in all of it. It is the store's segment.Source. Any goroutine may call it.
type Service struct {
	config   Config
	replicas Replicas
	listed   atomic.Pointer[[]Member]
	backlog  atomic.Pointer[Backlog]
	fence    fence
	verifier *verifier
	archive  *archive.Archive
	// uploadFailure and swept are those of the last round of each.
	uploadFailure atomic.Pointer[error]
	swept         atomic.Pointer[swept]
	// confirmed has the objects that the bucket has given since copies of them were found on nodes. A stored map never changes.
	confirmed atomic.Pointer[map[segment.Ref]bool]
	// arriving has an *arriving for each id.
	arriving sync.Map
	// limit paces all the node's copying but that of new files.
	limit *rate.Limiter
	// copying has a call for each file that it paces.
	copying singleflight.Group
	// repairs signals a census's orders, and behind that a replica may lack files.
	repairs, behind chan struct{}
	rolls           rangeRolls
	// likely has the nodes to ask first for each file that has lately been read from others.
	likely sync.Map
	// counting is held for a census, and guards when the last one began.
	counting  sync.Mutex
	countedAt time.Time
	// censused holds what the last whole census found, until searchAbandoned takes it.
	censused atomic.Pointer[censused]
	// abandoned has the files that the node was last told of. Only mergeRanges uses a map that has been stored.
	abandoned atomic.Pointer[map[segment.ID]bool]
	// repaired says that Ready has seen all repairs end, and counted that its last census had an answer.
	repaired, counted atomic.Bool
	// awaitsSites says that only a silent node can tell whether the cluster is a copy.
	awaitsSites atomic.Bool
	// reportedBytes is what the node held at its last report.
	reportedBytes atomic.Int64
	spareBytes    atomic.Int64
	// serving says that Serve has been called, and stopped that Shed has.
	serving, stopped atomic.Bool
	counts           counts
	// findings is that of the last census that this node took.
	findings atomic.Pointer[Findings]

	mu              sync.Mutex
	toFetch, toMove []Transfer
	setbacks        map[segment.ID]setback
	unnamedSince    map[segment.ID]time.Time
	spans           map[segment.ID]keys.Span
	// catalog is the last that isFreeing saw, and freedAt when one last gave up readings.
	catalog *catalog.Catalog
	freedAt time.Time
	// through is a stamp that no snapshot in use is below.
	through topology.Stamp
}

// New returns a Service that can only read, until Serve is called.
func New(config Config) *Service {
	s := &Service{config: config, repairs: make(chan struct{}, 1), behind: make(chan struct{}, 1), setbacks: map[segment.ID]setback{}}
	s.rolls.all, s.verifier = map[topology.RangeID]*rangeRoll{}, newVerifier(2*config.Tuning.CensusEvery)
	config.Archive.Address, config.Archive.Room = s.archiveAddress, config.Room
	s.archive, s.limit = archive.Open(config.Archive), rate.NewLimiter(1, burstBytes)
	s.backlog.Store(new(Backlog))
	s.noteMembers()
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
	for _, part := range [...]func(context.Context){s.archiveRanges, s.sweepArchive, s.confirmObjects, s.verifyCopies, s.followSites, s.repair, s.catchUp, s.scrub, s.watchDisk, s.takeCensuses, s.callCensuses, s.sealRanges, s.mergeRanges, s.searchAbandoned, s.evictIdle, s.uncacheUnnamed, s.followSnapshots} {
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

// signal wakes whoever waits on a channel with room for one.
func signal(to chan struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

// followSnapshots keeps through up to date.
func (s *Service) followSnapshots(ctx context.Context) {
	for ctx.Err() == nil {
		stamp, err := s.replicas.Stamp(ctx)
		for since := time.Now(); time.Since(since) < cmp.Or(s.config.Tuning.KeepRetired, s.replicas.Kept()) && wait.Tick(ctx, s.config.Tuning.Step); {
		}
		if err == nil && ctx.Err() == nil {
			s.mu.Lock()
			s.through = stamp
			s.mu.Unlock()
		}
	}
}

func (s *Service) unusedThrough() topology.Stamp {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.through
}

// led is a range of data that the node leads.
type led struct {
	*topology.Range
	data *storage.Range
}

func (s *Service) ledRanges(ctx context.Context) (all []led) {
	if s.replicas.Host == nil {
		return nil
	}
	status, _ := s.replicas.Host.Status(ctx) // A host that has stopped leads nothing.
	for _, r := range status.Ranges {
		if data, ok := r.Data.(*storage.Range); ok && r.Leader == s.config.Node {
			all = append(all, led{r.Range, data})
		}
	}
	return all
}

// callTimeout bounds a call that moves no file, and quickCall one that is answered from memory.
const callTimeout, quickCall = 10 * time.Second, 2 * time.Second

var errNoEffect = errors.New("the range has changed meanwhile")

// propose returns nil once the node's own replica has applied a command, with a stamp above floor.
func (s *Service) propose(ctx context.Context, id topology.RangeID, floor topology.Stamp, c *command.Sealing) error {
	return s.proposeEncoded(ctx, id, floor, c.Span, c.Encode(nil))
}

func (s *Service) proposeEncoded(ctx context.Context, id topology.RangeID, floor topology.Stamp, span keys.Span, c []byte) error {
	return s.write(ctx, replica.Proposal{Range: id, Floor: floor, Command: c, Span: span})
}

func (s *Service) write(ctx context.Context, p replica.Proposal) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, encoded, err := s.replicas.Host.Write(ctx, p)
	if err != nil {
		return err
	}
	result, err := command.DecodeResult(encoded)
	if err == nil && result.Status != command.Done {
		err = errNoEffect
	}
	return err
}
