package backend

import (
	"context"
	"strings"
	"time"

	"shoal/internal/system/durable/reserve"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Admin shows and changes where data lives. A change returns once it is done.
type Admin interface {
	Ranges(ctx context.Context) ([]RangeStatus, error)
	Nodes(ctx context.Context) ([]NodeStatus, error)
	Segments(ctx context.Context, onlyWeak bool) ([]SegmentStatus, error)
	Archives(ctx context.Context) ArchiveStatus
	Events(ctx context.Context, log Log) ([]Event, error)
	// Split makes at the start of a range, and returns that range.
	Split(ctx context.Context, at keys.Key) (topology.RangeID, error)
	// Merge joins a range and its right neighbour.
	Merge(ctx context.Context, left topology.RangeID) error
	Move(ctx context.Context, id topology.RangeID, from, to topology.NodeID) error
	// Drain moves everything off a node and removes it from the cluster.
	Drain(ctx context.Context, node topology.NodeID) error
}

// ArchiveStatus is what shoal.archives shows beside the catalog.
type ArchiveStatus struct {
	// UnclaimedBytes has how much stays in each of the catalog's Archives only because another copy of the cluster may need it.
	UnclaimedBytes map[int]int64
	// Failure is why some node cannot use the bucket.
	Failure string
}

// RangeStatus is a row of shoal.ranges. Its rates cover all the replicas.
type RangeStatus struct {
	Range *topology.Range
	// Leader is 0 if none is known.
	Leader topology.NodeID
	// Lacking lists the voters that answer, but have no whole and working replica.
	Lacking []topology.NodeID
	// Applied is the newest entry that a working replica has applied.
	Applied uint64
	// Silent lists the voters that did not answer.
	Silent []topology.NodeID
	// Awaited lists the missing voters that the range waits for, because others cannot prove their disks current.
	Awaited []topology.NodeID
	// Diverged lists the members that hold committed writes which the range has lost.
	Diverged []topology.NodeID
	// ReadReplicas are the nodes that keep a copy for their own reads, in order.
	ReadReplicas       []topology.NodeID
	QueriesPerSecond   float64
	WritesPerSecond    float64
	CPUMillisPerSecond float64
	Bytes, Sensors     int64
}

// NodeState is the text of shoal.nodes.state.
type NodeState string

// The states of a node.
const (
	NodeLive     NodeState = "live"
	NodeSuspect  NodeState = "suspect"
	NodeDead     NodeState = "dead"
	NodeDraining NodeState = "draining"
	NodeRemoved  NodeState = "removed"
)

// NodeStatus is a row of shoal.nodes.
type NodeStatus struct {
	topology.Node
	State  NodeState
	Keeper bool
	// HoldsMeta says that the node has a replica of the meta range.
	HoldsMeta bool
	// Silent says that the node has stopped answering, which the state of a draining one does not.
	Silent bool
	NodeLoad
}

// NodeLoad is what a node reports of itself.
type NodeLoad struct {
	// Cores is how many the node uses at once, and MachineCores how many it may run on.
	Cores, MachineCores int
	// CPUMillisPerSecond and CPUSeconds are the whole process's.
	CPUMillisPerSecond float64
	CPUSeconds         float64
	// These count what the node's own clients send.
	QueriesPerSecond float64
	WritesPerSecond  float64
	QueryP99Millis   float64
	// FarthestPeerMillis is the network's round trip to the most distant node that this one talks to.
	FarthestPeerMillis float64
	// WorkMillisPerSecond is the part of the CPU time that moves with replicas.
	WorkMillisPerSecond float64
	// RoutingMillisPerSecond estimates the time that goes to taking requests to replicas, as a server does.
	RoutingMillisPerSecond float64
	// Hub is set for a server or a relay.
	Hub      bool
	HubSizes HubSizes
	// Standing is the share of all ranges of which the node has loaded its standing copies.
	Standing Share
	// MachineBusy is the share of time for which the machine's cores, or the node's own if that is more, are in use, and
	// Fill that of its memory or disk, whichever is fuller, that its own data takes. Both run to 1.
	MachineBusy, Fill float64
	// MachineStolen is the share of the time that a virtual machine wants for which its host keeps it waiting. A bad spell fades over minutes.
	// Every wake-up is then late, however little the machine has to do.
	MachineStolen float64
	// Slow says that this has lately been far more than on most machines of the zone.
	Slow bool
	// Weight measures the data of the node's voters, in the balancer's unit.
	Weight      int64
	MemoryBytes int64
	DiskBytes   int64
	Sensors     int64
	Replicas    int
	Leaders     int
	// A node with MemoryFull takes no new sensors, and one with DiskFull has no room for new data.
	MemoryFull, DiskFull bool
	Room                 Room
	// Awaits is empty unless a range or the clock is stopped because this node cannot prove its disk current.
	Awaits Awaited
	// Stalled says which of its background jobs keeps failing, and why. It needs version.V8.
	Stalled string
}

// HubSizes is what a node thinks its zone needs. A server sets Shares, to the number that its memory calls for.
// Only release 0.5.0 sets the others, and they are passed on for its sake.
type HubSizes struct{ Relays, Hubs, Shares int }

// Share is one of some equal parts, counted from 0. The zero Share is none.
type Share struct{ Nth, Of int }

// Room is how much more a node can take in replicas, and still work. The zero value is not measured, and has no limit.
type Room struct {
	Measured       bool
	Bytes, Sensors int64
}

// WithoutSlack takes off the part of some room that a replica needs only while it arrives, until Pebble has compacted it.
func WithoutSlack(bytes int64) int64 { return bytes / 5 * 4 }

// WithFullDisk returns r with no room for replicas, and some that may be lent to make room. That is kept in a negative Bytes.
func (r Room) WithFullDisk(lendable int64) Room {
	r.Bytes = ^lendable
	return r
}

// Lendable undoes WithFullDisk, and reports whether that was called.
func (r Room) Lendable() (bytes int64, known bool) { return ^r.Bytes, r.Bytes < 0 }

// LeastLentBytes is too little to matter to any disk.
const LeastLentBytes = 1 << 20

// LendableBytes returns the room that a node's disk has for work that takes some before it gives more back.
func (l *NodeLoad) LendableBytes() int64 {
	// A disk that does not say what it can lend is taken to have one part in lentShare of its data, as its reserve does.
	const lentShare, plenty = 16, 1 << 40
	bytes, known := l.Room.Lendable()
	if !known {
		bytes = min(l.DiskBytes/lentShare, reserve.MostBytes)
	}
	if !known && !l.DiskFull {
		bytes += min(l.Room.Bytes, plenty)
	}
	return max(bytes, LeastLentBytes)
}

// IsSpent reports whether a full disk has nothing to lend.
func (r Room) IsSpent() bool { return r == r.WithFullDisk(0) }

// BytesPerSensor is about what a sensor's recent readings take.
const BytesPerSensor = 1200

// Holds reports whether replicas of that size fit. Their recent readings count twice, as each save writes them again.
func (r Room) Holds(bytes, sensors int64) bool {
	return !r.Measured || bytes+min(bytes, sensors*BytesPerSensor) <= r.Bytes && sensors <= r.Sensors
}

// Log is one of the cluster's logs. Each keeps its own newest events, so that none can push out another's.
type Log uint8

// The logs.
const (
	// ClusterEvents is shoal.events.
	ClusterEvents Log = iota
	// RefusedLines is shoal.refused_lines.
	RefusedLines
	// AuditedChanges and AuditedAttempts are shoal.audit_log.
	AuditedChanges
	AuditedAttempts
)

// IsAudit reports whether the log has the retention of the audit log.
func (l Log) IsAudit() bool { return l == AuditedChanges || l == AuditedAttempts }

// Event is an entry of a Log.
type Event struct {
	Log Log
	// User and Client say who sent the Text, and from which address.
	User, Client, Text string

	At     time.Time
	Kind   string
	Range  topology.RangeID
	Span   keys.Span
	Node   topology.NodeID
	Reason string
	// Tables are those whose rows an audited statement changes. They need cluster version 8.
	Tables TableNames `cbor:",omitzero"`
}

// TableNames is a list in one string, so that events can be compared.
type TableNames string

// NameTables returns the list of some names.
func NameTables(names ...string) TableNames { return TableNames(strings.Join(names, "\x00")) }

// List returns the names. An empty list has the one name "".
func (t TableNames) List() []string { return strings.Split(string(t), "\x00") }

// The kinds of event that tell of a node's life.
const (
	EventNodeDead     = "node_dead"
	EventNodeReturned = "node_returned"
	EventPause        = "pause"
	EventSlowSync     = "slow_sync"
)

// EventLoginFailed is the one kind of audited event whose User is only a claim.
const EventLoginFailed = "login_failed"

// EventDropped stands for the audited events of a user that a log had no room for. It needs cluster version 8.
const EventDropped = "dropped"

// Observer shows where load has been.
type Observer interface {
	// Activity gathers what the nodes that answer remember from since on.
	Activity(ctx context.Context, since time.Time) (_ Activity, answered int)
}

// HeatStep is the time between a range's heat cells.
const HeatStep = 2 * time.Second

// Activity is recent load over the key space.
type Activity struct {
	Heat []HeatCell
	// Traffic is in order of time.
	Traffic []Traffic
	// RecordedFrom is when the last of the nodes that answered started. Earlier heat may be missing.
	RecordedFrom time.Time
	// Devices lists those whose own queries cost the most, hottest first.
	Devices []HotDevice
}

// Traffic is what clients got in one step of time. Its p99 is that of the slowest node.
type Traffic struct {
	At                                                              time.Time
	QueriesPerSecond, ErrorsPerSecond, ReadingsPerSecond, P99Millis float64
}

// HeatCell is a range's load at one time.
type HeatCell struct {
	At                 time.Time
	Span               keys.Span
	CPUMillisPerSecond float64
}

// HotDevice is an estimate, from samples, of the load that names one device.
type HotDevice struct {
	Device             keys.Key
	CPUMillisPerSecond float64
}
