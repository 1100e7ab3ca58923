package readreplica

import (
	"log/slog"
	"time"

	"shoal/internal/contract/statemachine"
	"shoal/internal/replication/replica"
	"shoal/internal/values/topology"
)

// Config is what a Host needs from the node around it.
type Config struct {
	Node topology.NodeID
	// Replicas must pass its entries to Host.Committed.
	Replicas *replica.Host
	// Store holds the copies, apart from the replicas' data.
	Store Store
	// ReadLoad returns the milliseconds a second that a range's reads now take on this node.
	ReadLoad func(topology.RangeID) float64
	// Backlog returns how long a read would now wait for its turn on this node.
	Backlog func() time.Duration
	// Distance ranks a node as the feeder of another. It is 0 for a prompt one of the same zone.
	Distance func(readReplica, feeder topology.NodeID) int
	// Crowded reports whether the node is short of memory.
	Crowded func() bool

	Scheduler replica.Scheduler
	Network   replica.Network
	// Seed must differ at every start.
	Seed   uint64
	Logger *slog.Logger
	// Tuning is DefaultTuning if it is zero.
	Tuning Tuning
}

// Store keeps data that no restart needs. Only steps call it.
type Store interface {
	// Import starts to receive a snapshot.
	Import(described *topology.Range) (statemachine.Import, error)
	// Err returns the failure after which the copies cannot be kept, if any.
	Err() error
	// Reset empties a store that has failed. None of its data is in use.
	Reset()
	// Size estimates a replica's or a copy's snapshot, and what it has on disk beside that.
	Size(data statemachine.Range) (snapshotBytes, diskBytes int64)
	// Sensors counts those of a replica or a copy.
	Sensors(data statemachine.Range) int64
}

// Tuning holds the sizes that tests shrink in order to reach rare states.
type Tuning struct {
	// FanOut is the most read replicas of one range that a node feeds.
	FanOut int
	// A node follows a range of one line once it asks ProfitableReads times a second, from where a copy
	// costs less than the messages that it saves. If the range is hot, FewestReads are enough.
	ProfitableReads, FewestReads float64
	// CoolAfter is how long a copy stays once its reads have stopped. It lasts while they are a third of those that
	// it was made for, and two thirds of FewestReads.
	CoolAfter time.Duration
	// KeepEntries is how long a feeder keeps entries for read replicas that come to it from another.
	KeepEntries time.Duration
	// After loading a standing copy, a node pauses for StandingRest times as long as that took.
	StandingRest float64
	// MaxBytes bounds the snapshots of all a node's copies together, but for its standing ones.
	MaxBytes int64
}

// DefaultTuning returns the sizes for a real node.
func DefaultTuning() Tuning {
	return Tuning{
		FanOut: 4, ProfitableReads: 200, FewestReads: 12, CoolAfter: 10 * time.Second, KeepEntries: 10 * time.Second,
		MaxBytes: 256 << 20,
	}
}
