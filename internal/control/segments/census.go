package segments

import (
	"cmp"
	"maps"
	"slices"

	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// Report is a node's answer to a census at a stamp.
type Report struct {
	Node   topology.NodeID
	Copies []Copy
	// Named holds the files that the ranges of Spans name. Each of those ranges had by then applied a command above
	// the census's stamp, so it can never first name a file whose deadline is at or below that.
	Spans keyspace.Runs
	Named []segment.File
	// Retired holds those that they name only for snapshots that are in use.
	Retired []segment.File
	// Room is how many more bytes the node can take. It is negative if it should hold less.
	Room int64
}

// Copy is one that a node holds.
type Copy struct {
	segment.Copy
	// Span covers the file's devices.
	Span keys.Span
}

// Transfer is a file to fetch, and the nodes that have it.
type Transfer struct {
	File    segment.File
	Sources []topology.NodeID
}

// Orders are for a node whose newest report is that of the census which made them.
type Orders struct {
	// Fetch has the files that are short of copies, and Move those that only lie elsewhere.
	Fetch, Move []Transfer
	// Unnamed copies are of files that nothing names or ever will. Surplus ones are of files that all of their bin's nodes have sound.
	Unnamed, Surplus []segment.ID
}

// Findings are those of one census.
type Findings struct {
	Orders map[topology.NodeID]*Orders
	// Short counts the files with fewer sound copies than their bin has nodes, and Unplaced the copies that their nodes have no room for.
	Short, Unplaced int
	// Passing is the size of the files that are retired, or not yet named, and Bytes that of all.
	Passing, Bytes int64
	// Lost lists the files that reads need, and of which no node that answered has a sound copy.
	Lost []segment.File
	Usage
	Backups
	// Named has the files that any range names, and Archived those that reads need of a bucket. Whole says that every range has answered.
	Named    map[segment.ID]bool
	Archived map[segment.Ref]bool
	Whole    bool

	room map[topology.NodeID]int64
}

type holding struct {
	file        segment.File
	span        keys.Span
	named, live bool
	all, sound  []topology.NodeID
}

// Judge works out what a census at a stamp calls for. A node that is missing among the reports is taken to hold nothing.
func Judge(stamp topology.Stamp, bins Bins, reports []Report, backups Backups) Findings {
	f := Findings{Orders: map[topology.NodeID]*Orders{}, Usage: Usage{Capacity: map[topology.NodeID]int64{}, Settled: true}, room: map[topology.NodeID]int64{}}
	f.Named, f.Archived = map[segment.ID]bool{}, map[segment.Ref]bool{}
	f.Backups = Backups{backups.Ended, backups.Began, map[segment.ID]topology.Stamp{}}
	files := map[segment.ID]*holding{}
	holdingOf := func(file segment.File) *holding {
		if files[file.ID] == nil {
			files[file.ID] = &holding{file: file, span: keyspace.Everything}
		}
		return files[file.ID]
	}
	var answered keyspace.Runs
	for _, report := range reports {
		f.Orders[report.Node], answered = new(Orders), append(answered, report.Spans...)
		f.room[report.Node], f.Capacity[report.Node] = report.Room, report.Room
		for i, file := range slices.Concat(report.Named, report.Retired) {
			if f.Named[file.ID] = true; !file.Bin.IsArchive() {
				h := holdingOf(file)
				h.named, h.live = true, h.live || i < len(report.Named)
			} else if i < len(report.Named) {
				f.Archived[file.Ref] = true
			}
		}
	}
	for _, report := range reports {
		for _, c := range report.Copies {
			h := holdingOf(c.File)
			f.Capacity[report.Node] += c.Bytes
			if h.all, h.span = append(h.all, report.Node), h.span.Intersect(c.Span); !c.Damaged && c.Bytes == h.file.Bytes {
				h.sound = append(h.sound, report.Node)
			}
		}
	}
	answered = answered.Union(nil)
	f.Whole = slices.ContainsFunc(answered, func(span keys.Span) bool { return span.Covers(keyspace.Everything) })
	// The files with the fewest copies come first, and then the newest.
	for _, h := range slices.SortedFunc(maps.Values(files), func(a, b *holding) int {
		return cmp.Or(len(a.sound)-len(b.sound), cmp.Compare(b.file.Deadline, a.file.Deadline), slices.Compare(a.file.ID[:], b.file.ID[:]))
	}) {
		if f.Bytes += h.file.Bytes; !h.live && (h.named || h.file.Deadline > stamp) {
			f.Passing += h.file.Bytes
		}
		switch heard := h.named || slices.ContainsFunc(answered, func(span keys.Span) bool { return span.Covers(h.span) }); {
		case h.named:
			// A newer one may have reached its nodes after they answered.
			if h.live && len(h.sound) == 0 && h.file.Deadline <= stamp {
				f.Lost = append(f.Lost, h.file)
			}
			f.keep(h, bins.of(h.file.Bin), h.live)
		case h.file.Deadline > stamp:
			// It is being sealed, and its leader sees to its copies.
		case heard:
			at := cmp.Or(backups.UnnamedAt[h.file.ID], backups.Ended)
			if f.UnnamedAt[h.file.ID] = at; backups.mayList(h.file.Deadline, at) {
				f.keep(h, bins.of(h.file.Bin), false)
				break
			}
			for _, node := range h.all {
				f.Orders[node].Unnamed = append(f.Orders[node].Unnamed, h.file.ID)
			}
		default:
			f.keep(h, bins.of(h.file.Bin), true)
		}
	}
	return f
}

// keep has a file's copies be those of its bin. Only one that may be live counts as short of copies.
func (f *Findings) keep(h *holding, wanted []topology.NodeID, live bool) {
	f.BinBytes = append(f.BinBytes, make([]int64, max(0, int(h.file.Bin)+1-len(f.BinBytes)))...)
	if len(h.all) == 0 {
		return
	}
	f.BinBytes[h.file.Bin] += h.file.Bytes
	lacking := slices.DeleteFunc(slices.Clone(wanted), func(node topology.NodeID) bool { return slices.Contains(h.sound, node) })
	// One that will soon be deleted is copied only so that a node outside its bin can give it up.
	if !live && !slices.ContainsFunc(h.all, func(node topology.NodeID) bool { return !slices.Contains(wanted, node) }) {
		return
	}
	short := live && len(h.sound) < max(len(wanted), 1)
	if short {
		f.Short++
	}
	for _, node := range lacking {
		switch orders := f.Orders[node]; {
		case orders == nil:
			continue
		case f.room[node] < h.file.Bytes:
			f.Unplaced++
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
	for _, node := range h.all {
		if len(lacking) == 0 && len(wanted) >= min(len(h.sound), wantedCopies) && len(wanted) > 0 && !slices.Contains(wanted, node) {
			f.Orders[node].Surplus = append(f.Orders[node].Surplus, h.file.ID)
		}
	}
}
