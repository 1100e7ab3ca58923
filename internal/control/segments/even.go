package segments

import (
	"cmp"
	"slices"

	"shoal/internal/values/topology"
)

// Usage is what a census has found of the disks.
type Usage struct {
	// BinBytes has the size of each bin's files.
	BinBytes []int64
	// Capacity is how many bytes of segments each node that answered could hold.
	Capacity map[topology.NodeID]int64
	// Settled says that no copy is being made.
	Settled bool
}

const (
	// A bin moves only if its new node is then emptier than its old one was by evenMargin, so it has no reason to return.
	evenMargin = 1.1
	// A smaller bin than leastMovedBytes moves only off a node that cannot hold its bins.
	leastMovedBytes = 64 << 20
)

// Even returns the bins with some moved from fuller disks to emptier ones. A node gives at most one, and takes at most one.
// While copies are being made, only a node that cannot hold its bins gives any.
func (b Bins) Even(members []Member, u Usage) Bins {
	assigned, held := map[topology.NodeID]int64{}, map[topology.NodeID][]int{}
	for bin, bytes := range u.BinBytes[:min(len(b), len(u.BinBytes))] {
		for _, id := range b[bin] {
			assigned[id], held[id] = assigned[id]+bytes, append(held[id], bin)
		}
	}
	fill := func(m Member, more int64) float64 {
		return float64(assigned[m.ID]+more) / float64(max(u.Capacity[m.ID], 1))
	}
	// The emptiest come first.
	idle := slices.DeleteFunc(slices.Clone(members), func(m Member) bool { _, answered := u.Capacity[m.ID]; return !answered || m.Going })
	slices.SortStableFunc(idle, func(x, y Member) int { return cmp.Compare(fill(x, 0), fill(y, 0)) })
	next := slices.Clone(b)
	for len(idle) > 1 {
		from := idle[len(idle)-1]
		idle = idle[:len(idle)-1]
		slices.SortStableFunc(held[from.ID], func(x, y int) int { return cmp.Compare(u.BinBytes[y], u.BinBytes[x]) })
		for _, bin := range held[from.ID] {
			bytes := u.BinBytes[bin]
			if bytes == 0 || !slices.Equal(next[bin], b[bin]) || fill(from, 0) <= 1 && (!u.Settled || bytes < leastMovedBytes) {
				continue
			}
			var others []Member
			for _, id := range b[bin] {
				if m, exists := find(members, id); exists && id != from.ID {
					others = append(others, m)
				}
			}
			i := slices.IndexFunc(idle, func(to Member) bool {
				return to.takes() && fill(to, bytes) <= min(1, fill(from, 0)/evenMargin) && inZone(others, to.Zone) <= inZone(others, from.Zone) &&
					!onMachine(others, to.Machine)
			})
			if i >= 0 {
				next[bin] = ids(append(others, idle[i]))
				idle = slices.Delete(idle, i, i+1)
				break
			}
		}
	}
	return next
}
