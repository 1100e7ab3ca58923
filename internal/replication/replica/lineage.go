package replica

import (
	"slices"

	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// maxLineage bounds the splits that a range remembers, and maxLeaps the leaps. One vouch makes a leap in each range, and merges gather them all.
const maxLineage, maxLeaps = 32, 4096

// lineage lists the newest splits that led to a range, oldest first. It is never
// changed in place.
//
// A majority of voters hold a split's entry, and it is on them that the new
// ranges' data is durable. So a replica that holds the entry must apply it before
// it is replaced or removed, even if no leader ever tells it of the commit. Any
// descendant's lineage can.
type lineage []splitEntry

// splitEntry names a committed split in the log of the range that was split.
type splitEntry struct {
	parent      topology.RangeID
	index, term uint64
}

func (l lineage) with(more ...splitEntry) lineage { return l.withUpTo(maxLineage, more...) }

func (l lineage) withUpTo(most int, more ...splitEntry) lineage {
	all := slices.Clone(l)
	for _, entry := range more {
		if !slices.Contains(all, entry) {
			all = append(all, entry)
		}
	}
	return all[max(0, len(all)-most):]
}

func (l lineage) without(parent topology.RangeID) lineage {
	return slices.DeleteFunc(slices.Clone(l), func(entry splitEntry) bool { return entry.parent == parent })
}

func (l lineage) append(dst []byte) []byte {
	dst = wire.AppendUint(dst, len(l))
	for _, entry := range l {
		dst = wire.AppendUint(wire.AppendUint(wire.AppendUint(dst, entry.parent), entry.index), entry.term)
	}
	return dst
}

func readLineage(in *wire.Reader) lineage {
	l := make(lineage, in.Count())
	for i := range l {
		l[i] = splitEntry{parent: topology.RangeID(in.Uint()), index: in.Uint(), term: in.Uint()}
	}
	return l
}

// learnSplits commits the splits of a peer's lineage that local replicas hold.
func (h *Host) learnSplits(l lineage) {
	for _, entry := range l {
		if r := h.replicas[entry.parent]; r != nil {
			r.learnCommit(entry.index, entry.term)
		}
	}
}

// learnCommit takes word from outside Raft that an entry is committed.
func (r *replica) learnCommit(index, term uint64) {
	if r.condition != running || index <= r.state.index {
		return
	}
	r.advance()
	if r.condition == running && index > r.log.commit && r.log.matches(index, term) {
		r.log.commit = index
		r.restartRaft()
	}
}

// holdsSplit reports whether a split is among the replica's unapplied entries up to index.
func (r *replica) holdsSplit(index uint64) bool {
	return r.condition == running && len(r.unappliedCuts(index)) > 0
}

func (r *replica) unappliedCuts(index uint64) (cuts []Cut) {
	for _, c := range r.unapplied(commandSplit, index) {
		cuts = append(cuts, c.cuts...)
	}
	return cuts
}

// unapplied returns the commands of one kind among the replica's unapplied entries up to index.
func (r *replica) unapplied(kind commandKind, index uint64) (commands []command) {
	for _, entry := range r.log.entries[r.state.index-r.log.baseIndex : index-r.log.baseIndex] {
		if data := entry.GetData(); len(data) > 0 && commandKind(data[0]) == kind {
			// An entry that cannot be read stops the Host when it is applied.
			c, _ := decodeCommand(entry)
			commands = append(commands, c)
		}
	}
	return commands
}
