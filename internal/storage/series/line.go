package series

import (
	"hash/maphash"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/prefetch"
	"shoal/internal/system/stall"
	"shoal/internal/values/topology"
)

// LineColumn is one sensor name in all the groups of a line. Any goroutine may read it.
type LineColumn struct {
	// Columns has one for each group, or nil.
	Columns   []*Column
	timelines [3]atomic.Pointer[timeline]
	// wanted is the start of the earliest window that has lacked a timeline since one was last built, or 0.
	wanted atomic.Int64
	// needs is all that such reads have needed.
	needs atomic.Uint32
	// longReads counts those that totals might serve.
	longReads recentCount
	// parts is nil until a line front has been due.
	parts atomic.Pointer[[]linePart]
}

// LineClasses sorts the slots of a line's groups into classes. It is immutable.
type LineClasses struct {
	groups []*selection
	count  int
	hash   uint64
	// lineage is the same for all that have been made from each other.
	lineage uint64
	// changed is the tick of Indexes in which they last did.
	changed int64
	// partial says that some groups are left out for one read, so no timeline serves it.
	partial bool
}

var noSlots = selection{classes: classMap{of: noClasses}}

// Without returns the classes for a read that leaves out some groups.
func (c *LineClasses) Without(groups []int) *LineClasses {
	rest := LineClasses{groups: slices.Clone(c.groups), count: c.count, lineage: c.lineage, partial: true}
	for _, group := range groups {
		rest.groups[group] = &noSlots
	}
	return &rest
}

// Of returns the classes of one group, whose devices have some slots.
func (c *LineClasses) Of(group int, ofDevices []Slot) scan.Classes {
	classes := scan.Classes{Count: c.count}
	for device, slot := range ofDevices {
		if class := c.groups[group].classes.of[slot]; class != unwanted {
			classes.Devices, classes.Of = append(classes.Devices, int32(device)), append(classes.Of, class)
		}
	}
	return classes
}

// With returns c, which may be nil, with one of so many groups replaced: wanted[i] has class classes.Of[i].
func (c *LineClasses) With(group, groups int, wanted []Slot, classes scan.Classes, all *Indexes) *LineClasses {
	var own selection
	own.setClasses(wanted, classes.Of, 0)
	if c == nil {
		c = &LineClasses{groups: make([]*selection, groups), lineage: rand.Uint64(), changed: never}
	}
	hash := func(s *selection) uint64 { return mix(maphash.Bytes(hashSeed, s.classes.of[:]), uint64(group)) }
	next := LineClasses{count: classes.Count, hash: c.hash ^ hash(&own), lineage: c.lineage, changed: c.changed}
	if old := c.groups[group]; old != nil {
		if next.hash ^= hash(old); old.classes == own.classes && c.count == classes.Count {
			return c
		}
		next.changed = int64(all.Tick())
	}
	next.groups = slices.Clone(c.groups)
	next.groups[group] = &own
	return &next
}

func (c *LineClasses) equal(other *LineClasses) bool {
	return c == other || c.hash == other.hash && c.count == other.count &&
		slices.EqualFunc(c.groups, other.groups, func(a, b *selection) bool { return a.classes == b.classes })
}

// LineOpener points a reader at the column of one of a line's groups.
type LineOpener interface {
	Open(group int) error
	// Yield lets other tasks run, as Open does.
	Yield()
}

// Extent is scan.Line.Extent.
func (l *LineColumn) Extent() scan.Window {
	extent := scan.Window{From: math.MaxInt64, To: never}
	for _, c := range l.Columns {
		if c != nil {
			own := c.Snapshot().Extent()
			extent = scan.Window{From: min(extent.From, own.From), To: max(extent.To, own.To)}
		}
	}
	return extent
}

// LineRead is one read of a LineColumn.
type LineRead struct {
	scan.ClassRead
	Column *LineColumn
	Stamp  topology.Stamp
	Caches *Caches
	LineOpener
	LineHistory
}

// SummarizeLine is scan.Line.Summarize.
func (r *Reader) SummarizeLine(read *LineRead, out []scan.Summary) error {
	classes, _ := read.Classes.(*LineClasses)
	f := &r.frame
	f.classes.count = classes.count
	f.start(&r.cells, len(out), read.Buckets, read.Need)
	clear(read.Present)
	done, err := r.addTimeline(f, read, classes)
	if !done && err == nil {
		done, err = r.addByTotals(f, read, classes)
	}
	if !done && err == nil {
		done, err = r.addByFronts(f, read, classes)
	}
	if !done && err == nil {
		err = r.addPartPlainly(f, partRead{read, classes, 0, len(read.Column.Columns)})
	}
	r.cells.Summaries(out)
	return err
}

// prefetch starts to load what a read needs of partGroups columns from one on.
func (read partRead) prefetch(first int, need scan.Need) {
	var room [partGroups]*Column
	ahead, end := room[:0], min(first+partGroups, read.end)
	for i, c := range read.Column.Columns[first:end] {
		if c != nil {
			ahead = append(ahead, c)
			prefetch.Value(c)
			prefetch.Value(read.classes.groups[first+i])
		}
	}
	PrefetchForRead(ahead, read.Window.From, need)
	for _, s := range read.classes.groups[first:end] {
		prefetch.Slice(s.members)
	}
}

// eachColumn points the reader and the frame at each group that has wanted slots.
func (r *Reader) eachColumn(f *frame, read partRead, visit func() error) error {
	for i, classes := read.first, read.classes; i < read.end; i++ {
		c := read.Column.Columns[i]
		if i%partGroups == 0 {
			read.prefetch(i, f.need)
		}
		if c == nil || len(classes.groups[i].members) == 0 {
			continue
		}
		if err := read.Open(i); err != nil {
			return err
		}
		f.copy(classes.groups[i])
		f.classes.count = classes.count
		if err := visit(); err != nil {
			return err
		}
	}
	return nil
}

// addTimeline adds a read's readings if a timeline has them. Otherwise it builds one if that is in demand.
func (r *Reader) addTimeline(f *frame, read *LineRead, classes *LineClasses) (done bool, err error) {
	if classes.partial {
		return false, nil
	}
	l, all := read.Column, &read.Caches.Indexes
	// place is that of the classes' timeline, or else of the one that has been idle longest.
	place, oldest := &l.timelines[0], int64(math.MaxInt64)
	for i := range l.timelines {
		t := l.timelines[i].Load()
		if t == nil || !t.classes.equal(classes) {
			if used := t.lastUse(); used < oldest {
				place, oldest = &l.timelines[i], used
			}
			continue
		}
		if place, oldest = &l.timelines[i], never; read.Window.From >= t.tiers.from && f.need&^t.tiers.need == 0 && !t.spent.Load() {
			stall.Here()
			return t.read(r, f, read), nil
		}
		break
	}
	// Classes that have changed lately may soon do so again, and a timeline that is being read keeps its place.
	const settlingTicks, busyTicks = 8, 2
	tick, from := int64(all.Tick()), read.Window.From
	if max(classes.changed+settlingTicks, oldest+busyTicks) > tick || !l.inMemory(from) {
		return false, nil
	}
	need := keptFor(scan.Need(l.needs.Or(uint32(f.need))) | f.need)
	if wanted := l.wanted.Load(); wanted == 0 || from < wanted {
		l.wanted.Store(from)
	}
	if _, due := all.noteMiss(classes.hash^maphash.Comparable(hashSeed, l), demandTicks, all.timelinePrice(), true); !due {
		return false, nil
	}
	if wanted := l.wanted.Swap(0); wanted != 0 && wanted < from && l.inMemory(wanted) {
		from = wanted
	}
	t, err := r.buildTimeline(read, classes, from, need)
	if t != nil {
		all.AddLineBytes(t.bytes())
		stall.Here()
		place.Store(t)
	}
	return false, err
}

// inMemory guesses whether the readings from a time on have yet to be archived.
func (l *LineColumn) inMemory(from int64) bool {
	first := slices.IndexFunc(l.Columns, func(c *Column) bool { return c != nil })
	return from > -farthest && from < farthest && from > l.Columns[first].Snapshot().archivedOf(0)
}

func (x *Indexes) timelinePrice() uint32 {
	if x.LinesAreCrowded() {
		return dearPrice
	}
	return timelinePrice
}

// Sweep drops the timelines and fronts that are read too seldom, and returns the size of the others. It follows each Indexes.Sweep.
func (l *LineColumn) Sweep(all *Indexes) (bytes int) {
	bytes = l.sweepFronts(all)
	for i := range l.timelines {
		if t := l.timelines[i].Load(); t != nil && t.credit.Add(-int32(all.timelinePrice())) > 0 && !t.spent.Load() {
			bytes += t.bytes()
		} else {
			l.timelines[i].CompareAndSwap(t, nil)
		}
	}
	return bytes
}
