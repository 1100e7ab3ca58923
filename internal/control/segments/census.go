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
	// Named holds all the files that the ranges of Spans name. Each of those ranges had by then applied a command above
	// the census's stamp, so it can never first name a file whose deadline is at or below that.
	Spans keyspace.Runs
	Named []segment.File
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
	Fetch []Transfer
	// Unnamed copies are of files that nothing names or ever will. Surplus ones are of files that all of their bin's nodes have sound.
	Unnamed, Surplus []segment.ID
}

// Findings are those of one census.
type Findings struct {
	Orders map[topology.NodeID]*Orders
	// Files counts those that are named. Short counts those with fewer sound copies than their bin has nodes, and Lost lists
	// those of which no node that answered has any.
	Files, Short int
	Lost         []segment.File
	// Bins is how many the files need.
	Bins int
}

type holding struct {
	file       segment.File
	span       keys.Span
	named      bool
	all, sound []topology.NodeID
}

// Judge works out what a census at a stamp calls for. A node that is missing among the reports is taken to hold nothing.
func Judge(stamp topology.Stamp, bins Bins, reports []Report) Findings {
	f, files := Findings{Orders: map[topology.NodeID]*Orders{}}, map[segment.ID]*holding{}
	holdingOf := func(file segment.File) *holding {
		if files[file.ID] == nil {
			files[file.ID] = &holding{file: file, span: keyspace.Everything}
		}
		return files[file.ID]
	}
	var answered keyspace.Runs
	for _, report := range reports {
		f.Orders[report.Node], answered = new(Orders), append(answered, report.Spans...)
		for _, file := range report.Named {
			holdingOf(file).named = true
		}
	}
	for _, report := range reports {
		for _, c := range report.Copies {
			h := holdingOf(c.File)
			if h.all, h.span = append(h.all, report.Node), h.span.Intersect(c.Span); !c.Damaged && c.Bytes == h.file.Bytes {
				h.sound = append(h.sound, report.Node)
			}
		}
	}
	answered = answered.Union(nil)
	// The files with the fewest copies come first, and then the newest.
	for _, h := range slices.SortedFunc(maps.Values(files), func(a, b *holding) int {
		return cmp.Or(len(a.sound)-len(b.sound), cmp.Compare(b.file.Deadline, a.file.Deadline), slices.Compare(a.file.ID[:], b.file.ID[:]))
	}) {
		switch heard := slices.ContainsFunc(answered, func(span keys.Span) bool { return span.Covers(h.span) }); {
		case h.named:
			f.Files++
			f.keep(h, bins.of(h.file.Bin))
		case h.file.Deadline > stamp:
			// It is being sealed, and its leader sees to its copies.
		case heard:
			for _, node := range h.all {
				f.Orders[node].Unnamed = append(f.Orders[node].Unnamed, h.file.ID)
			}
		default:
			f.keep(h, bins.of(h.file.Bin))
		}
	}
	return f
}

// keep has a file's copies be those of its bin.
func (f *Findings) keep(h *holding, wanted []topology.NodeID) {
	f.Bins = max(f.Bins, int(h.file.Bin)+1)
	if len(h.all) == 0 {
		f.Lost = append(f.Lost, h.file)
		return
	}
	lacking := slices.DeleteFunc(slices.Clone(wanted), func(node topology.NodeID) bool { return slices.Contains(h.sound, node) })
	if len(h.sound) < max(len(wanted), 1) {
		f.Short++
	}
	for _, node := range lacking {
		if orders := f.Orders[node]; orders != nil {
			orders.Fetch = append(orders.Fetch, Transfer{h.file, h.all})
		}
	}
	for _, node := range h.all {
		if len(lacking) == 0 && len(wanted) >= min(len(h.sound), wantedCopies) && len(wanted) > 0 && !slices.Contains(wanted, node) {
			f.Orders[node].Surplus = append(f.Orders[node].Surplus, h.file.ID)
		}
	}
}
