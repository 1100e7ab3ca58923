// Package segments runs a cluster's sealed segments: it has ranges' leaders seal and merge, places the files on nodes,
// serves their bytes, and finds which copies to make and to delete. journal/segments.md has the reasons.
//
// Ranges name files, and know no node. The catalog maps bins to nodes, and says only where files should be. What is
// safe to delete follows from what ranges name and what nodes say that they hold, and never from that map or a timer.
package segments

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"shoal/internal/storage/segment"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
)

// A file has wantedCopies, and a cluster has binsPerNode for each node.
const wantedCopies, binsPerNode = 3, 5

// Bins holds the nodes of each bin. It is immutable.
type Bins [][]topology.NodeID

func (b Bins) of(bin segment.Bin) []topology.NodeID {
	if int(bin) >= len(b) {
		return nil
	}
	return b[bin]
}

// Member is a node as placement sees it.
type Member struct {
	topology.Node
	// Up says that it answers. Going says that it is draining, or has long been dead. Full says that it has no room.
	Up, Going, Full bool
}

func (m Member) takes() bool { return m.Up && !m.Going && !m.Full }

// isOld reports whether the node runs release 0.4.0.
func (m Member) isOld() bool { return m.ID != 0 && m.Program.Newest < version.V6 }

// find needs the members in order of id.
func find(members []Member, id topology.NodeID) (Member, bool) {
	i, found := sort.Find(len(members), func(i int) int { return cmp.Compare(id, members[i].ID) })
	if !found {
		return Member{}, false
	}
	return members[i], true
}

// fill adds to some holders until they are enough, from other machines and first from other zones. Among equals it takes the least by rank.
func fill(holders, members []Member, rank func(Member) uint64) []Member {
	for len(holders) < wantedCopies {
		others := slices.DeleteFunc(slices.Clone(members), func(m Member) bool {
			return !m.takes() || onMachine(holders, m.Machine)
		})
		if len(others) == 0 {
			break
		}
		holders = append(holders, slices.MinFunc(others, func(a, b Member) int {
			return cmp.Or(cmp.Compare(inZone(holders, a.Zone), inZone(holders, b.Zone)), cmp.Compare(rank(a), rank(b)))
		}))
	}
	return holders
}

func inZone(members []Member, zone string) (count int) {
	for _, m := range members {
		if m.Zone == zone {
			count++
		}
	}
	return count
}

func onMachine(members []Member, machine string) bool {
	return slices.ContainsFunc(members, func(m Member) bool { return m.Machine == machine })
}

func ids(members []Member) []topology.NodeID {
	all := make([]topology.NodeID, len(members))
	for i, m := range members {
		all[i] = m.ID
	}
	slices.Sort(all)
	return all
}

func scramble(a, b uint64) uint64 {
	x := (a + b*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	return (x ^ x>>31) * 0x94d049bb133111eb
}

// Tend returns at least the bins that have a size, with other nodes in place of those that are going. One stays if none can take its place.
// The others each take about the same bytes, since a repair lasts as long as the largest share.
func (b Bins) Tend(members []Member, binBytes []int64) Bins {
	// With equal loads, nodes meet in the same few ways. So few sets of three share a bin, and yet a repair has many sources.
	const shuffles = 4
	load, takenMiB := map[topology.NodeID]uint64{}, map[topology.NodeID]uint64{}
	for _, holders := range b {
		for _, id := range holders {
			load[id]++
		}
	}
	staying := slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.Going })
	next := make(Bins, max(len(b), len(binBytes), binsPerNode*len(staying)))
	mib, largestFirst := make([]uint64, len(next)), make([]int, len(next))
	for bin := range next {
		if largestFirst[bin] = bin; bin < len(binBytes) {
			mib[bin] = uint64(binBytes[bin] >> 20)
		}
	}
	slices.SortStableFunc(largestFirst, func(x, y int) int { return cmp.Compare(mib[y], mib[x]) })
	for _, bin := range largestFirst {
		rank := func(m Member) uint64 {
			return min(mib[bin], 1)*takenMiB[m.ID]<<34 | load[m.ID]<<20 | scramble(uint64(m.ID), load[m.ID]%shuffles)>>44
		}
		var kept, leaving []Member
		for _, id := range b.of(segment.Bin(bin)) {
			m, exists := find(members, id)
			crowds := inZone(kept, m.Zone) > 0 && slices.ContainsFunc(members, func(other Member) bool {
				return other.takes() && other.Zone != m.Zone && !slices.ContainsFunc(b[bin], func(id topology.NodeID) bool { own, _ := find(members, id); return own.Zone == other.Zone })
			})
			if exists && (m.Going || crowds) {
				leaving = append(leaving, m)
			} else if exists {
				kept = append(kept, m)
			}
		}
		filled := fill(slices.Clone(kept), members, rank)
		for _, m := range filled[len(kept):] {
			load[m.ID]++
			takenMiB[m.ID] += mib[bin]
		}
		for _, m := range leaving {
			if len(filled) < wantedCopies && !onMachine(filled, m.Machine) {
				filled = append(filled, m)
			}
		}
		next[bin] = ids(filled)
	}
	return next
}

// A file lies by its range's voters only if it starts within nearFor, as it is then often read and soon merged. Ranges share
// their voters, so a bin that kept all their history could be neither moved nor quickly repaired.
const nearFor = 4 * time.Hour

// Place returns the bin for a new file, and the nodes that must have it before it is named. Those are the bin's own, with others
// in place of any that cannot take it. There are fewer than three only if no further machine works, and none if they
// would be no majority of the range's voters. choice picks among the bins or, if near is set, among those that share most nodes with the voters.
func (b Bins) Place(members []Member, voters []topology.NodeID, near bool, choice uint64) (bin segment.Bin, holders []topology.NodeID) {
	var best []Member
	var bestScore uint64
	for number, own := range b {
		var taking []Member
		var shared uint64
		for _, id := range own {
			if m, _ := find(members, id); m.takes() {
				if taking = append(taking, m); near && slices.Contains(voters, id) {
					shared++
				}
			}
		}
		if score := uint64(len(taking))<<60 | shared<<56 | scramble(choice, uint64(number))>>8; score > bestScore {
			bin, best, bestScore = segment.Bin(number), taking, score
		}
	}
	best = fill(best, members, func(m Member) uint64 { return scramble(choice, uint64(m.ID)) })
	if len(b) > 0 && len(best) >= min(len(voters)/2+1, wantedCopies) {
		return bin, ids(best)
	}
	if !slices.ContainsFunc(members, func(m Member) bool { return m.Full }) {
		return 0, nil
	}
	// Writes have stopped by now, so a new file only replaces something that is no smaller. That is how deleted readings make room.
	members = slices.Clone(members)
	for i := range members {
		members[i].Full = false
	}
	return b.Place(members, voters, near, choice)
}
