package clock

import (
	"slices"

	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// MaxKeepers is the size of the largest set.
const MaxKeepers = 5

// Set is one generation of keepers. Sets are made only by the meta range, each
// after a majority of the one before it has been sealed.
type Set struct {
	Epoch uint64
	// Keepers is padded with zeros.
	Keepers [MaxKeepers]topology.NodeID
	// Start is where the sealed set stopped.
	Start Handoff
}

// Handoff is at least everything that was ever read from a sealed set.
type Handoff struct {
	Stamp   topology.Stamp
	Version uint64
}

// FirstSet returns the keepers of a new cluster.
func FirstSet(nodes ...topology.NodeID) Set { return Set{}.Next(Handoff{Stamp: 1}, nodes) }

// Next returns the set that follows s, which has been sealed at start.
func (s Set) Next(start Handoff, nodes []topology.NodeID) Set {
	next := Set{Epoch: s.Epoch + 1, Start: start}
	copy(next.Keepers[:], nodes)
	return next
}

// Nodes returns the keepers.
func (s Set) Nodes() []topology.NodeID { return slices.Clone(s.Keepers[:s.size()]) }

// Contains reports whether node is a keeper.
func (s Set) Contains(node topology.NodeID) bool { return s.index(node) >= 0 }

func (s Set) index(node topology.NodeID) int { return slices.Index(s.Keepers[:s.size()], node) }

func (s Set) size() int {
	if end := slices.Index(s.Keepers[:], 0); end >= 0 {
		return end
	}
	return MaxKeepers
}

func (s Set) majority() int { return s.size()/2 + 1 }

func (s Set) append(dst []byte) []byte {
	dst = wire.AppendUint(dst, s.Epoch)
	for _, node := range s.Keepers {
		dst = wire.AppendUint(dst, node)
	}
	return wire.AppendUint(wire.AppendUint(dst, s.Start.Stamp), s.Start.Version)
}

func readSet(in *wire.Reader) Set {
	s := Set{Epoch: in.Uint()}
	for i := range s.Keepers {
		s.Keepers[i] = topology.NodeID(in.Uint())
	}
	s.Start = Handoff{topology.Stamp(in.Uint()), in.Uint()}
	return s
}
