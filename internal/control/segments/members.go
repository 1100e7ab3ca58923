package segments

import (
	"cmp"
	"slices"
	"sort"

	"shoal/internal/contract/backend"
	"shoal/internal/control/meta"
	"shoal/internal/values/topology"
)

// Member is a node as placement sees it.
type Member struct {
	topology.Node
	// Up says that it answers. Going says that it is draining, or dead. Full says that it has no room.
	Up, Going, Full bool
	// Awaited says that it is dead, but may only be slow to start.
	Awaited bool
}

func (m Member) takes() bool { return m.Up && !m.Going && !m.Full }

// find needs the members in order of id.
func find(members []Member, id topology.NodeID) (Member, bool) {
	i, found := sort.Find(len(members), func(i int) int { return cmp.Compare(id, members[i].ID) })
	if !found {
		return Member{}, false
	}
	return members[i], true
}

// fill adds to some holders until they are so many, from other machines and first from other zones. choice picks among equals.
func fill(holders, members []Member, count int, choice uint64) []Member {
	for len(holders) < count {
		others := slices.DeleteFunc(slices.Clone(members), func(m Member) bool {
			return !m.takes() || onMachine(holders, m.Machine)
		})
		if len(others) == 0 {
			break
		}
		holders = append(holders, slices.MinFunc(others, func(a, b Member) int {
			return cmp.Or(cmp.Compare(inZone(holders, a.Zone), inZone(holders, b.Zone)), cmp.Compare(scramble(choice, uint64(a.ID)), scramble(choice, uint64(b.ID))))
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

func (en *env) isUp(node topology.NodeID) bool {
	m, _ := find(en.knownMembers(), node)
	return m.Up
}

func (en *env) allUp(nodes []topology.NodeID) bool {
	return !slices.ContainsFunc(nodes, func(node topology.NodeID) bool { return !en.isUp(node) })
}

// knownMembers lists them only when asked, which most nodes of a large cluster never are.
func (en *env) knownMembers() []Member {
	if members := en.listed.Load(); members != nil {
		return *members
	}
	return en.noteMembers()
}

func (en *env) noteMembers() []Member {
	var members []Member
	for _, m := range en.config.Members() {
		if m.State != backend.NodeRemoved {
			recorded, _ := en.config.Meta.View().Node(m.ID)
			going := recorded.State == meta.Draining || recorded.Displaced || m.State == backend.NodeDead
			awaited := m.State == backend.NodeDead && recorded.State == meta.Active && !recorded.Displaced && m.DownFor < 2*en.config.Tuning.CensusEvery
			members = append(members, Member{Node: m.Node, Up: m.IsUp() && !recorded.Displaced, Going: going, Full: m.DiskFull, Awaited: awaited})
		}
	}
	en.listed.Store(&members)
	return members
}
