package segments

import (
	"cmp"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Transfer is a file to fetch, and the nodes that have it.
type Transfer struct {
	File    segment.File
	Sources []topology.NodeID
}

// Orders are for a node whose newest report is that of the census which made them.
type Orders struct {
	// Fetch has the files that are short of copies, and Move those that only lie elsewhere.
	Fetch, Move []Transfer
	// Unnamed copies are of files that nothing names or ever will. Surplus ones are of files that are sound on all the nodes where they belong.
	Unnamed, Surplus []segment.ID
}

// Placement is the files that a range needs, and its voters.
type Placement struct {
	Voters []topology.NodeID
	Files  []segment.File
}

// Findings are those of one census.
type Findings struct {
	Orders map[topology.NodeID]*Orders
	// Short counts the files that some voter lacks, and Unplaced the copies that their nodes have no room for.
	Short, Unplaced int
	// Passing is the size of the files that are retired, or not yet named, and Bytes that of all.
	Passing, Bytes int64
	// Lost lists the files that reads need, and of which no node that answered has a sound copy.
	Lost []segment.File
	// Settled says that no copy is being made.
	Settled bool
	Backups
	// Whole says that every range has answered.
	Whole bool
	// mayMissHistory says that a node which has not answered may hold a lost history.
	mayMissHistory bool
	// twins has the objects in buckets of which nodes have copies, and justMoved those of them that were uploaded since the census before.
	twins, justMoved map[segment.Ref]bool
	// reliedOn has each node's copies that make others surplus.
	reliedOn map[topology.NodeID][]segment.Ref

	*tally
}

// Judge works out what a census at a stamp calls for. A node that is missing among the reports is taken to hold nothing.
func Judge(stamp topology.Stamp, members []Member, placements []Placement, reports []Report, backups Backups) Findings {
	t := newTally(0)
	for i := range reports {
		t.add(&reports[i])
	}
	for _, p := range placements {
		t.place(p)
	}
	return t.judge(stamp, members, backups)
}

// judge uses up the tally's room.
func (t *tally) judge(stamp topology.Stamp, members []Member, backups Backups) Findings {
	f := Findings{Orders: map[topology.NodeID]*Orders{}, Settled: true, twins: t.onDiskToo(), reliedOn: map[topology.NodeID][]segment.Ref{}, tally: t}
	f.Backups = Backups{backups.Ended, backups.Began, map[segment.ID]topology.Stamp{}}
	for node := range t.room {
		f.Orders[node] = new(Orders)
	}
	var files []*holding
	for i := range t.files {
		if file := &t.files[i]; t.isAtRest(file) {
			f.Bytes += file.Bytes
		} else if file.onDisk || file.lastCopy != 0 {
			files = append(files, t.holdingOf(file))
		}
	}
	answered := t.answered.Union(nil)
	f.Whole = slices.ContainsFunc(answered, func(span keys.Span) bool { return span.Covers(keyspace.Everything) })
	// The files with the fewest copies come first, and then the newest.
	for _, h := range slices.SortedFunc(slices.Values(files), func(a, b *holding) int {
		return cmp.Or(len(a.sound)-len(b.sound), cmp.Compare(b.file.Deadline, a.file.Deadline), slices.Compare(a.file.ID[:], b.file.ID[:]))
	}) {
		if f.Bytes += h.file.Bytes; !h.live && (h.named || h.file.Deadline > stamp) {
			f.Passing += h.file.Bytes
		}
		h.adoptable = t.restoring && h.file.Deadline > stamp
		switch heard := h.named || slices.ContainsFunc(answered, func(span keys.Span) bool { return span.Covers(h.span) }); {
		case h.named:
			// A newer one may have reached its nodes after they answered.
			if h.live && len(h.sound) == 0 && h.file.Deadline <= stamp {
				f.Lost = append(f.Lost, h.file)
			}
			f.keep(h, members, h.live)
		case h.file.Deadline > stamp:
			// It is being sealed, and its leader sees to its copies.
		case heard:
			at := cmp.Or(backups.UnnamedAt[h.file.ID], backups.Ended)
			if f.UnnamedAt[h.file.ID] = at; backups.mayList(h.file.Deadline, at) {
				f.keep(h, members, false)
				break
			}
			for _, node := range h.all {
				f.Orders[node].Unnamed = append(f.Orders[node].Unnamed, h.file.ID)
			}
		default:
			f.keep(h, members, true)
		}
	}
	return f
}

// homes returns the nodes on which a file belongs. Only backups or snapshots need one that has no voters, or else its range is silent.
// It stays where it is, with other nodes in the place of those that are going.
func (h *holding) homes(members []Member, live bool) []topology.NodeID {
	if len(h.voters) > 0 {
		return h.voters
	}
	var staying []Member
	for _, node := range h.all {
		if m, _ := find(members, node); !m.Going {
			m.ID = node
			staying = append(staying, m)
		}
	}
	count := backend.WantedVoters
	if !live {
		count = min(count, len(h.all))
	}
	return ids(fill(staying, members, count, uint64(h.file.ID[0])))
}

// keep has a file's copies be those of its homes. Only one that may be live counts as short of copies.
func (f *Findings) keep(h *holding, members []Member, live bool) {
	if len(h.all) == 0 {
		return
	}
	wanted := h.homes(members, live)
	lacking := slices.DeleteFunc(slices.Clone(wanted), func(node topology.NodeID) bool { return slices.Contains(h.sound, node) })
	// One that will soon be deleted is copied only so that a node that is going can give it up.
	if !live && !slices.ContainsFunc(h.all, func(node topology.NodeID) bool { return !slices.Contains(wanted, node) }) {
		return
	}
	short := live && len(lacking) > 0
	if short {
		f.Short++
	}
	for _, node := range lacking {
		switch orders := f.Orders[node]; {
		case orders == nil:
			continue
		case f.room[node] < h.file.Bytes:
			if f.Unplaced++; !h.adoptable && len(lacking) == 1 && len(h.voters) >= backend.WantedVoters {
				f.thin(h)
			}
			continue
		case short && len(h.sound) > 0:
			orders.Fetch = append(orders.Fetch, Transfer{h.file, h.all})
		default:
			// Copies that are all damaged may never mend each other, so nothing waits for that.
			orders.Move = append(orders.Move, Transfer{h.file, h.all})
		}
		f.room[node] -= h.file.Bytes
		f.Settled = f.Settled && len(h.sound) == 0
	}
	// A damaged copy counts, since it may have been mended before its node obeys.
	if !h.adoptable && len(lacking) == 0 && len(wanted) >= min(len(h.all), backend.WantedVoters) && len(wanted) > 0 {
		f.drop(h, slices.DeleteFunc(slices.Clone(h.all), func(node topology.NodeID) bool { return slices.Contains(wanted, node) }))
	}
}

// drop has some nodes delete their copies of a file, on the strength of the others.
func (f *Findings) drop(h *holding, surplus []topology.NodeID) {
	for _, node := range h.all {
		if slices.Contains(surplus, node) {
			f.Orders[node].Surplus = append(f.Orders[node].Surplus, h.file.ID)
		} else if len(surplus) > 0 && slices.Contains(h.sound, node) {
			f.reliedOn[node] = append(f.reliedOn[node], h.file.Ref)
		}
	}
}

// thin leaves three copies of a file that one voter has no room for, and frees the fullest disks. Otherwise two full nodes
// could each keep, for ever, what the other lacks.
func (f *Findings) thin(h *holding) {
	others := slices.DeleteFunc(slices.Clone(h.sound), func(node topology.NodeID) bool { return slices.Contains(h.voters, node) })
	slices.SortFunc(others, func(a, b topology.NodeID) int { return cmp.Compare(f.room[a], f.room[b]) })
	f.drop(h, others[:min(len(others), max(0, len(h.sound)-backend.WantedVoters))])
}
