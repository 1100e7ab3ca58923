package replica

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/clock"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/wal"
	"shoal/internal/values/topology"
)

// Config is what a Host needs from the node around it.
type Config struct {
	Node topology.NodeID
	// Store holds every range, the meta range included.
	Store statemachine.Store
	// FS and Dir say where the log is kept.
	FS  vfs.FS
	Dir string
	// Identify tells restored files from those that the node wrote. It is
	// wal.IdentifyFile on a real disk, and nil where files have no identity.
	Identify wal.IdentifyFunc
	// Anchors is empty if the node keeps none.
	Anchors Anchors
	// Shared may be nil. The node then forgets its marks whenever its process ends.
	Shared SharedMemory
	// Lives may be nil. Each run is then one life.
	Lives Lives
	// Machine may be nil. Only a leap of the timers of peers that have not restarted then shows a restore with memory.
	Machine Machine
	// Keepers, which may be nil, returns the clock's.
	Keepers func() clock.Set
	// Finalized says that the cluster is known to have reached version 7. See Host.Finalize.
	Finalized bool
	// TrustFiles is the operator's word that the folder was moved or copied whole
	// while the node was stopped, and is not an older copy.
	TrustFiles bool
	// Bootstrap creates the ranges of a new cluster, with this node as their only
	// voter, unless the node has had them before.
	Bootstrap bool

	Scheduler Scheduler
	Network   Network
	Clock     Clock
	// Cores is how many the node may use.
	Cores int
	// Seed must differ at every start.
	Seed   uint64
	Logger *slog.Logger
	// Tuning is DefaultTuning if it is zero.
	Tuning Tuning

	// HasHistory reports whether a node is known to have the files that a led range names beside its data. It runs on the
	// scheduler, must not block, and is asked again while a change of voters waits for it. If it is nil, there are no such files.
	HasHistory func(*topology.Range, statemachine.Range, topology.NodeID) bool

	// OnChange reports a local replica whose description or leader has changed.
	// Like the other hooks it may be nil, runs on the scheduler, and must not block.
	OnChange func(Update)
	// OnEntry gets, in order, the entries that a replica applies after Feed or Export.
	OnEntry func(Entry)
	// OnVerdict reports the node's epoch once the start-up checks are over, and
	// again if later evidence shows that the disk has forgotten something. State
	// that was saved under another epoch may be out of date.
	OnVerdict func(Epoch)
	// OnDiverged reports a member, which may be this node, that has stopped with committed entries which its range has lost.
	OnDiverged func(topology.RangeID, topology.NodeID)
	// OnFailure reports the disk error that stopped the Host. From then on the Host
	// refuses all work, and is silent toward its peers.
	OnFailure func(error)
	// OnSync is told how long each write of the log took.
	OnSync func(time.Duration)
}

// Anchors are notes, kept apart from the log, of how far it went. They are witnesses as peers are, but never away.
type Anchors struct {
	// Found holds the notes that earlier runs left.
	Found [][]byte
	// Last, unless it is nil, is the last note of the present life. That life ends unless the log ends there.
	Last []byte
	// Kept are written after each sync of the log, before anything in it is acknowledged. Their owner closes them.
	Kept []Anchor
}

// Anchor keeps the newest note, of at most 55 bytes. Write runs apart from the steps, one call at a time.
type Anchor interface {
	Write(note []byte) error
}

// SharedMemory outlasts a process, but not its machine. It is an shm.Segment.
type SharedMemory interface {
	// Bytes has at least 128, aligned to eight, and is valid until Grow succeeds.
	Bytes() []byte
	// Grow doubles the memory, with zeros.
	Grow() error
}

// Update is a range as one of its replicas now sees it.
type Update struct {
	Range *topology.Range
	// Leader is 0 if none is known.
	Leader topology.NodeID
	Term   uint64
}

// Scheduler is the Host's only source of time and concurrency. Loop is the one
// for a real process. One that runs a single function at a time, in an order
// drawn from a seed, makes the Host repeatable.
type Scheduler interface {
	// Now returns monotonic time since some fixed moment.
	Now() time.Duration
	// Post queues a step. Steps run one at a time, in order, and never inside Post.
	// Any goroutine may call it.
	Post(step func())
	// Run is Post for a caller that holds no lock and has nothing urgent to do next. It may run some steps
	// itself, which spares waking a thread.
	Run(step func())
	// After posts a step once delay has passed.
	After(delay time.Duration, step func())
	// Go runs work, which may wait for the disk, apart from the steps.
	Go(work func())
	// Compute is Go for work that mostly needs a processor.
	Compute(work func())
}

// Clock is the node's clock.Clock.
type Clock interface {
	// Estimate and Next may be wrong, which costs time only.
	Estimate() topology.Stamp
	Next(period topology.Stamp, after time.Duration) (stamp topology.Stamp, in time.Duration)
	Tempo() clock.Tempo
	Reached() topology.Stamp
	ReadFunc(done func(clock.Reading, error))
	Raise(stamp topology.Stamp, version uint64)
}

// Network carries frames to the Receive of other Hosts. It may lose, repeat and
// reorder them. Its methods must not block, nor keep the frame.
type Network interface {
	Send(to topology.NodeID, frame []byte)
	// SendWithin may keep a frame for so long, for it to share a packet with other messages.
	SendWithin(to topology.NodeID, frame []byte, delay time.Duration)
	// SendBulk is for large frames, which must not delay the others.
	SendBulk(to topology.NodeID, frame []byte)
}

// Settings are the cluster settings that a Host follows.
type Settings struct {
	// Lead is the furthest ahead of the clock that a range closes.
	Lead time.Duration
	// KeepStamps is how long a snapshot stays readable.
	KeepStamps time.Duration
	// Held, unless it is 0, is a stamp that stays readable however old it is.
	Held topology.Stamp
}

// MaxLead caps Settings.Lead.
const MaxLead = time.Second

// DefaultSettings returns the settings of a new cluster.
func DefaultSettings() Settings {
	return Settings{Lead: 75 * time.Millisecond, KeepStamps: 30 * time.Second}
}

// Tuning holds the sizes that tests shrink in order to reach rare states.
type Tuning struct {
	// CheckpointAge and CheckpointBytes bound what a restart replays: a range is
	// saved when its oldest unsaved entry is that old, or that far back in the log.
	CheckpointAge   time.Duration
	CheckpointBytes int64
	// SegmentBytes is the size of a log file.
	SegmentBytes int64
	// SegmentAge, unless it is 0, is how often a new one is started however little is written, so that deleted readings leave the log.
	SegmentAge time.Duration
	// RetainBytes bounds the entries kept in memory for members that lag. A member
	// that needs older ones is sent a snapshot.
	RetainBytes int64
	// HistoryBytesPerSecond paces the history that a node pulls.
	HistoryBytesPerSecond int64
	// TickedReplicas, unless it is 0, is about how many take each tick though they have nothing to time.
	TickedReplicas int
}

// DefaultTuning returns the sizes for a real node.
func DefaultTuning() Tuning {
	return Tuning{
		CheckpointAge:         40 * time.Second,
		CheckpointBytes:       256 << 20,
		SegmentBytes:          16 << 20,
		SegmentAge:            10 * time.Minute,
		RetainBytes:           192 << 20,
		HistoryBytesPerSecond: 48 << 20,
		TickedReplicas:        48,
	}
}
