package series

import (
	"bytes"
	"hash/maphash"
	"math"
	"slices"
	"sync/atomic"
	"unsafe"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/prefetch"
	"shoal/internal/storage/tally"
	"shoal/internal/system/stall"
	"shoal/internal/values/topology"
)

// A timeline takes long to build, so it cannot serve a very long line, or classes that keep changing. Windows that slide with the clock
// then take line fronts. Each merges the front pages of a part of the line by class, for the moment in which windows start in a quarter of
// their edge. It costs about one read to make, so a fold or a change of class is paid for by one part, once.

const (
	// A part of a line has partGroups, and partFronts of its fronts are kept.
	partGroups, partFronts = 16, 4
	// A line front is made at the miss numbered lineFrontPrice, or at the first if the one before it has had worthyReads.
	lineFrontPrice, worthyReads = 8, 2
	// Its edge is that of a front page, shifted right by lineEdgeShift.
	lineEdgeShift = 2
)

// linePart is the fronts of one part.
type linePart [partFronts]atomic.Pointer[lineFront]

// lineFront is immutable, except for what tells of its use.
type lineFront struct {
	// It serves windows that start in edge and end no earlier than latest, at stamp or later, for classes of some lineage.
	edge    scan.Window
	latest  int64
	stamp   topology.Stamp
	lineage uint64
	// It was last read in the tick of Indexes used, at about usedAt. reads counts up to worthyReads.
	used, reads atomic.Uint32
	usedAt      atomic.Int64

	groups []frontGroup
	// cells has each class's readings after the edge, and present counts the slots that have some. absent lists the others.
	cells   tally.Table
	present []int64
	absent  []groupSlot
	frontEdge
}

// frontEdge has the readings of a line front's edge, by group.
type frontEdge struct {
	edgeClasses []uint8
	edgePoints  log
}

// frontGroup says what a line front has of a column: a tile, and so many entries of its log.
type frontGroup struct {
	classes *selection
	// tile is 0 if the group has nothing to read.
	tile tileID
	// Its readings in the edge end at edgeEnd.
	logged, edgeEnd int32
}

type groupSlot struct {
	group uint8
	tally.Move
}

func (p *lineFront) bytes() int {
	return int(unsafe.Sizeof(*p)) + len(p.groups)*int(unsafe.Sizeof(frontGroup{})) + p.cells.Bytes() + 8*len(p.present) + 3*cap(p.absent) + 18*len(p.edgeClasses)
}

// sweepFronts drops those that windows have left behind, and returns the size of the others.
func (l *LineColumn) sweepFronts(all *Indexes) (bytes int) {
	const idleTicks = 2
	parts := l.parts.Load()
	for i := 0; parts != nil && i < len(*parts); i++ {
		for k := range (*parts)[i] {
			place := &(*parts)[i][k]
			if p := place.Load(); p != nil && all.Tick()-p.used.Load() <= idleTicks {
				bytes += p.bytes()
			} else {
				place.CompareAndSwap(p, nil)
			}
		}
	}
	return bytes
}

// partRead is the read of one part.
type partRead struct {
	*LineRead
	classes *LineClasses
	// The part's groups are those from first up to end.
	first, end int
}

// addByFronts adds a read's readings, unless it has buckets or is not of the recent past.
func (r *Reader) addByFronts(f *frame, read *LineRead, classes *LineClasses) (done bool, _ error) {
	l, all, window := read.Column, &read.Caches.Indexes, read.Window
	if f.buckets.Width > 0 || f.need&^needEnds == 0 || len(l.Columns) == 1 || window.From < -farthest || window.From > min(window.To, farthest) {
		return false, nil
	}
	first := l.Columns[slices.IndexFunc(l.Columns, func(c *Column) bool { return c != nil })]
	own := first.index.Load()
	if own == nil {
		return false, nil
	}
	pages := own.pages.Load()
	if pages == nil || first.Snapshot().newest > window.To {
		return false, nil
	}
	length := max(int64(1)<<pages.shift>>edgeShift>>lineEdgeShift, 1)
	edge := scan.Window{From: window.From & -length, To: window.From | (length - 1)}
	_, due := all.noteMiss(mix(classes.lineage, uint64(edge.From))^maphash.Comparable(hashSeed, l), 2, lineFrontPrice, all.LineRoom() > 0)
	if l.parts.Load() == nil {
		if !due {
			return false, nil
		}
		l.parts.CompareAndSwap(nil, new(make([]linePart, (len(l.Columns)+partGroups-1)/partGroups)))
	}
	parts := *l.parts.Load()
	defer clear(r.snapshots[:])
	for i := range parts {
		part := partRead{read, classes, i * partGroups, min((i+1)*partGroups, len(l.Columns))}
		l.prefetchPart(parts, i)
		if err := r.addPartByFront(f, part, &parts[i], edge, due); err != nil {
			return true, err
		}
	}
	return true, nil
}

// prefetchPart starts to load what the parts after one need, each link of the chain in its turn.
func (l *LineColumn) prefetchPart(parts []linePart, position int) {
	columnsOf := func(part int) []*Column {
		return l.Columns[min(part*partGroups, len(l.Columns)):min((part+1)*partGroups, len(l.Columns))]
	}
	for ahead := min(position, 1) * 2; ahead <= 2; ahead++ {
		for _, c := range columnsOf(position + ahead) {
			prefetch.Value(c)
		}
	}
	for ahead := min(position, 1); ahead <= 1 && position+ahead < len(parts); ahead++ {
		for _, c := range columnsOf(position + ahead) {
			if c != nil {
				v := c.shared.Load()
				prefetch.Value(&v.starts)
				prefetch.Value(&v.length)
			}
		}
		for i := range parts[position+ahead] {
			prefetch.Value(parts[position+ahead][i].Load())
		}
	}
}

func (r *Reader) addPartByFront(f *frame, part partRead, fronts *linePart, edge scan.Window, due bool) (err error) {
	all := &part.Caches.Indexes
	// place is that of the front that this one would follow, or else of the one that has been idle longest.
	place, oldest, need := &fronts[0], int64(math.MaxInt64), keptFor(f.need)
	for i := range fronts {
		p, used := fronts[i].Load(), int64(never)
		switch {
		case p == nil:
		case p.lineage != part.classes.lineage || p.edge != edge && p.edge.To+1 != edge.From:
			used = p.usedAt.Load()
		case p.edge == edge && (p.stamp > part.Stamp || p.latest > part.Window.To):
			return r.addPartPlainly(f, part)
		case p.edge == edge && p.serves(r, f, part):
			p.add(r, f, part)
			return nil
		case p.edge == edge:
			place, oldest, need = &fronts[i], never, need|p.cells.Keeps()
			fallthrough
		default:
			// Windows may still start in the edge before.
			used, due = p.usedAt.Load(), due || p.reads.Load() >= worthyReads && all.LineRoom() > 0
		}
		if used < oldest {
			place, oldest = &fronts[i], used
		}
	}
	var p *lineFront
	if due {
		p, err = r.buildLineFront(part, edge, need)
	}
	if p == nil {
		if err == nil {
			err = r.addPartPlainly(f, part)
		}
		return err
	}
	stall.Here()
	place.Store(p)
	if !p.serves(r, f, part) {
		return r.addPartPlainly(f, part)
	}
	p.add(r, f, part)
	return nil
}

func (r *Reader) addPartPlainly(f *frame, part partRead) error {
	return r.eachColumn(f, part, func() error { return r.addColumn(f, part.Window, part.Present) })
}

// serves takes the snapshots of the part's columns, and reports whether the front is of those and of the read's classes.
func (p *lineFront) serves(r *Reader, f *frame, part partRead) bool {
	if f.need&^p.cells.Keeps() != 0 || p.latest > part.Window.To || p.cells.Len() > part.classes.count {
		return false
	}
	prefetch.Slice(p.groups)
	prefetch.Slice(p.edgeClasses)
	prefetch.Slice(p.edgePoints.words)
	p.cells.Prefetch(0, p.cells.Len(), f.need)
	for i := range p.groups {
		g := &p.groups[i]
		if g.classes != part.classes.groups[part.first+i] {
			return false
		}
		if g.tile == 0 {
			continue
		}
		s := part.Column.Columns[part.first+i].Snapshot()
		if s.id != g.tile || s.filled < int(g.logged) {
			return false
		}
		if r.snapshots[i] = s; s.filled > int(g.logged) {
			prefetch.Value(&s.log.stamps[s.filled*s.log.width()-1])
			s.log.prefetch(int(g.logged), s.filled)
			prefetch.Value(&g.classes.classes.of)
			prefetch.Value(&g.classes.classes.of[slots-1])
		}
	}
	return true
}

// add follows serves.
func (p *lineFront) add(r *Reader, f *frame, part partRead) {
	if tick := part.Caches.Indexes.Tick(); p.used.Load() != tick {
		p.used.Store(tick)
	}
	if int64(part.Stamp) > p.usedAt.Load() {
		p.usedAt.Store(int64(part.Stamp))
	}
	if p.reads.Load() < worthyReads {
		p.reads.Add(1)
	}
	window, most := part.Window, len(p.edgeClasses)
	// ends holds where each group's visible log ends.
	var ends [partGroups]int
	for i, g := range p.groups {
		if s := &r.snapshots[i]; g.tile != 0 {
			end := s.filled
			for end > int(g.logged) && s.log.stamp(end-1) > part.Stamp {
				end--
			}
			ends[i], most = end, most+end-int(g.logged)
		}
	}
	cells, times, values := r.scratch(most)
	n, length := 0, uint64(window.To-window.From)
	for i, class := range p.edgeClasses {
		cells[n], times[n], values[n] = int32(class), p.edgePoints.time(i), p.edgePoints.value(i)
		if uint64(times[n]-window.From) > length {
			class = unwanted
		}
		n += int(1 - class>>7)
	}
	for i, g := range p.groups {
		if later := ends[i] - int(g.logged); later > 0 {
			n += r.snapshots[i].log.choose(int(g.logged), &g.classes.classes.of, window, cells[n:n+later], times[n:], values[n:])
		}
	}
	f.cells.AddRun(0, &p.cells, 0, p.cells.Len())
	f.cells.AddReadings(cells[:n], times, values)
	if part.Present != nil {
		p.countPresent(part.Present, &r.snapshots, &ends, window)
	}
}

// countPresent is given each group's snapshot, and where its visible log ends.
func (p *lineFront) countPresent(present []int64, snapshots *[partGroups]Snapshot, ends *[partGroups]int, window scan.Window) {
	for class, count := range p.present {
		present[class] += count
	}
	for _, m := range p.absent {
		first, end := int32(0), p.groups[m.group].edgeEnd
		if m.group > 0 {
			first = p.groups[m.group-1].edgeEnd
		}
		logged := int(p.groups[m.group].logged)
		if p.edgePoints.has(int(first), int(end), m.From, window) || ends[m.group] > logged && snapshots[m.group].log.has(logged, ends[m.group], m.From, window) {
			present[m.To]++
		}
	}
}

// buildLineFront returns nil if some column can have no front page that holds the edge.
func (r *Reader) buildLineFront(part partRead, edge scan.Window, need scan.Need) (*lineFront, error) {
	p := &lineFront{edge: edge, latest: edge.To, stamp: part.Stamp, lineage: part.classes.lineage, groups: make([]frontGroup, part.end-part.first), present: make([]int64, part.classes.count)}
	p.used.Store(part.Caches.Indexes.Tick())
	f, b, after := &r.merging, &r.frontEdge, scan.Window{From: edge.To + 1, To: math.MaxInt64}
	f.start(&p.cells, part.classes.count, scan.Buckets{}, need)
	defer func() { f.cells = nil }()
	b.edgeClasses, b.edgePoints.slots, b.edgePoints.words = b.edgeClasses[:0], b.edgePoints.slots[:0], b.edgePoints.words[:0]
	part.prefetch(part.first, need)
	for i := range p.groups {
		g := &p.groups[i]
		if g.classes = part.classes.groups[part.first+i]; part.Column.Columns[part.first+i] != nil && len(g.classes.members) > 0 {
			if err := part.Open(part.first + i); err != nil {
				return nil, err
			}
			page := r.needFront(scan.Window{From: edge.From, To: part.Window.To}, need)
			if page == nil || page.window.To < edge.To {
				return nil, nil
			}
			logged := page.logged
			for p.latest = max(p.latest, page.latest); logged < len(r.log.slots) && r.log.time(logged) <= part.Window.To; logged++ {
				p.latest = max(p.latest, r.log.time(logged))
			}
			f.copy(g.classes)
			f.classes.count, g.tile, g.logged = part.classes.count, page.tile, int32(logged)
			first := page.edgeBefore(edge.From)
			f.cells.AddCells(0, &page.cells, f.members)
			r.addPoints(f, &page.edge, first, len(page.edge.slots), after)
			r.addEntries(f, page.logged, logged, after)
			b.takeEdge(&page.edge, first, len(page.edge.slots), g.classes, edge)
			b.takeEdge(&r.log, page.logged, logged, g.classes, edge)
			for _, m := range f.members {
				if page.hasCell(m.From) || page.edge.has(first, len(page.edge.slots), m.From, after) || r.log.has(page.logged, logged, m.From, after) {
					p.present[m.To]++
				} else {
					p.absent = append(p.absent, groupSlot{uint8(i), m})
				}
			}
		}
		g.edgeEnd = int32(len(b.edgeClasses))
	}
	p.edgeClasses, p.edgePoints = bytes.Clone(b.edgeClasses), log{slots: bytes.Clone(b.edgePoints.slots), words: slices.Clone(b.edgePoints.words)}
	return p, nil
}

// takeEdge looks at a log's entries from position first up to end.
func (e *frontEdge) takeEdge(source *log, first, end int, classes *selection, edge scan.Window) {
	for i := first; i < end; i++ {
		if slot := source.slots[i]; uint64(source.time(i)-edge.From) <= uint64(edge.To-edge.From) && classes.classes.of[slot%slots] != unwanted {
			e.edgeClasses = append(e.edgeClasses, classes.classes.of[slot%slots])
			e.edgePoints.addPoint(slot, source.point(i))
		}
	}
}
