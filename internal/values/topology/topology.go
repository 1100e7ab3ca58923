// Package topology names the nodes and ranges of a cluster. Its values are
// plain data, and are never changed once they have been shared.
package topology

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/values/keys"
	"shoal/internal/values/version"
	"shoal/internal/values/wire"
)

// NodeID names one data folder for life. It starts at 1 and is never reused.
type NodeID uint32

// Hash places the node in one of many random orders, which are the same on every node.
func (id NodeID) Hash(order uint32) uint64 {
	var key [8]byte
	binary.LittleEndian.PutUint64(key[:], uint64(order)<<32|uint64(id))
	return xxhash.Sum64(key[:])
}

// RangeID names one Raft group. It is never reused.
type RangeID uint64

// ReplicaID is a member's id in its Raft group. A range never reuses one.
type ReplicaID uint64

// Stamp is a value of the cluster clock. It orders writes and reads, and has no
// relation to wall time.
type Stamp uint64

// The ranges of a new cluster.
const (
	// MetaRange holds nodes, the directory and the catalog. Its span is empty.
	MetaRange RangeID = 1
	// GlobalRange holds the tables that have no device key.
	GlobalRange RangeID = 2
	// FirstDeviceRange holds every device until the first split.
	FirstDeviceRange RangeID = 3
)

// Node says where a node is and what fails together with it.
type Node struct {
	ID          NodeID
	PeerAddress string
	SQLAddress  string
	HTTPAddress string
	Machine     string
	Zone        string
	// Program is what the node ran when it last registered.
	Program version.Program
}

// Role is what a replica does for its range.
type Role uint8

const (
	// Voter counts toward the majority, and holds the range's whole history.
	Voter Role = iota
	// Learner is catching up in order to vote, or has been demoted and is leaving.
	Learner
	// ReadReplica is found only in data that earlier versions stored. A leader removes such a member.
	ReadReplica
	// IncomingVoter votes only in the new half of a joint configuration.
	IncomingVoter
	// OutgoingVoter votes only in the old half of a joint configuration.
	OutgoingVoter
)

// Votes reports whether the role counts toward some majority.
func (r Role) Votes() bool { return r == Voter || r == IncomingVoter || r == OutgoingVoter }

// Replica is one member of a range. A node holds at most one for each range.
type Replica struct {
	ID   ReplicaID
	Node NodeID
	Role Role
}

// Range describes a range's span and members.
type Range struct {
	ID   RangeID
	Span keys.Span
	// Generation rises with every split, merge and change of members. Of two
	// descriptions whose spans overlap, the higher generation is the newer.
	Generation uint64
	// ManualStart says that the cut at Span.Start was made by hand, so that no
	// automatic merge removes it.
	ManualStart bool
	Replicas    []Replica
}

// ReplicaOn returns the member on the given node.
func (r *Range) ReplicaOn(node NodeID) (Replica, bool) {
	i := slices.IndexFunc(r.Replicas, func(m Replica) bool { return m.Node == node })
	if i < 0 {
		return Replica{}, false
	}
	return r.Replicas[i], true
}

// Append appends the encoding of r to dst.
func (r *Range) Append(dst []byte) []byte {
	dst = wire.AppendUint(dst, r.ID)
	dst = keys.AppendSpan(dst, r.Span)
	dst = wire.AppendUint(dst, r.Generation)
	dst = wire.AppendBool(dst, r.ManualStart)
	dst = wire.AppendUint(dst, len(r.Replicas))
	for _, m := range r.Replicas {
		dst = append(wire.AppendUint(wire.AppendUint(dst, m.ID), m.Node), byte(m.Role))
	}
	return dst
}

// ReadRange reads what Range.Append wrote.
func ReadRange(in *wire.Reader) *Range {
	r := &Range{
		ID:          RangeID(in.Uint()),
		Span:        keys.ReadSpan(in),
		Generation:  in.Uint(),
		ManualStart: in.Bool(),
		Replicas:    make([]Replica, in.Count()),
	}
	for i := range r.Replicas {
		r.Replicas[i] = Replica{ID: ReplicaID(in.Uint()), Node: NodeID(in.Uint()), Role: Role(in.Byte())}
	}
	return r
}

// GroupOf describes nodes that decide by a majority, such as the clock's keepers, as a range's voters.
func GroupOf(nodes []NodeID) *Range {
	group := &Range{Replicas: make([]Replica, len(nodes))}
	for i, node := range nodes {
		group.Replicas[i] = Replica{Node: node, Role: Voter}
	}
	return group
}

// HasMajority reports whether most of the range's voters pass a test, in each half of a joint configuration.
func (r *Range) HasMajority(passes func(NodeID) bool) bool {
	for _, other := range [...]Role{IncomingVoter, OutgoingVoter} {
		lead := 0
		for _, m := range r.Replicas {
			switch {
			case !m.Role.Votes() || m.Role == other:
			case passes(m.Node):
				lead++
			default:
				lead--
			}
		}
		if lead <= 0 {
			return false
		}
	}
	return true
}
