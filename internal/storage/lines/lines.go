// Package lines keeps what readers have worked out about all the groups of a line together: its sensors, their texts, and its
// devices' classes. The writer knows nothing of it. Any goroutine may use it.
package lines

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/group"
	"shoal/internal/storage/series"
	"shoal/internal/system/stall"
	"shoal/internal/values/catalog"
)

const (
	// A line outlives its last use by idleTicks of series.Indexes.
	idleTicks = 32
	// mostColumns bounds a table's sensor names times the line's groups.
	mostColumns = 4096
)

// Cache holds the lines that have been read lately. The zero Cache is empty.
type Cache struct {
	mu sync.RWMutex
	// lines is keyed by each one's first group.
	lines map[*group.Group]*Line
	texts dictionaries
}

// Line is some neighbouring groups, each with one layout.
type Line struct {
	Groups  []*group.Group
	Layouts []*group.Layout
	// Sizes holds how many devices each has, and Devices their sum.
	Sizes   []uint8
	Devices int

	used    atomic.Int64
	tables  [4]atomic.Pointer[Table]
	derived [8]atomic.Pointer[derived]
}

// Table is a series table's sensors in a line. Columns follows Sensors, unless they are too many.
type Table struct {
	id      catalog.TableID
	TooMany bool
	Sensors []string
	Columns []series.LineColumn
}

type derived struct {
	key   scan.DerivedKey
	value scan.DerivedValue
	bytes int
	// used is 0 until its key has come again.
	used atomic.Int64
}

// Get returns the line of some groups as they are now, or nil if there is no room for it.
func (c *Cache) Get(groups group.Index, all *series.Indexes) *Line {
	c.mu.RLock()
	l := c.lines[groups[0].Group]
	c.mu.RUnlock()
	if !l.is(groups) {
		if all.LineRoom() <= 0 {
			return nil
		}
		l = newLine(groups)
		all.AddLineBytes(l.sweep(all))
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.lines == nil {
			c.lines = map[*group.Group]*Line{}
		}
		c.lines[groups[0].Group] = l
	}
	touch(&l.used, int64(all.Tick()))
	return l
}

func touch(used *atomic.Int64, tick int64) {
	if used.Load() != tick {
		used.Store(tick)
	}
}

func newLine(groups group.Index) *Line {
	l := &Line{Groups: make([]*group.Group, len(groups)), Layouts: make([]*group.Layout, len(groups)), Sizes: make([]uint8, len(groups))}
	for i, e := range groups {
		l.Groups[i], l.Layouts[i] = e.Group, e.Layout.Load()
		l.Sizes[i] = uint8(len(l.Layouts[i].Names))
		l.Devices += int(l.Sizes[i])
	}
	return l
}

func (l *Line) is(groups group.Index) bool {
	return l != nil && slices.EqualFunc(l.Layouts, groups, func(layout *group.Layout, e group.Entry) bool { return layout == e.Layout.Load() })
}

// Table returns a series table's sensors.
func (l *Line) Table(id catalog.TableID) *Table {
	place := &l.tables[int(id)%len(l.tables)]
	for i := range l.tables {
		if t := l.tables[i].Load(); t == nil {
			place = &l.tables[i]
		} else if t.id == id {
			return t
		}
	}
	t := l.newTable(id)
	place.Store(t)
	return t
}

func (l *Line) newTable(id catalog.TableID) *Table {
	t := &Table{id: id}
	for _, layout := range l.Layouts {
		if own := layout.Table(id); own != nil && !slices.Equal(own.Sensors, t.Sensors) {
			t.Sensors = append(t.Sensors, own.Sensors[:min(len(own.Sensors), mostColumns+1)]...)
			slices.Sort(t.Sensors)
			if t.Sensors = slices.Compact(t.Sensors); len(t.Sensors)*len(l.Layouts) > mostColumns {
				return &Table{id: id, TooMany: true}
			}
		}
	}
	t.Columns = make([]series.LineColumn, len(t.Sensors))
	all := make([]*series.Column, len(t.Sensors)*len(l.Layouts))
	for i := range t.Columns {
		t.Columns[i].Columns = all[i*len(l.Layouts):][:len(l.Layouts)]
	}
	for position, layout := range l.Layouts {
		own, sensor := layout.Table(id), 0
		for i := 0; own != nil && i < len(own.Columns); i++ {
			for t.Sensors[sensor] != own.Sensors[i] {
				sensor++
			}
			t.Columns[sensor].Columns[position] = own.Columns[i]
		}
	}
	return t
}

// Derived is scan.Line.Derived.
func (l *Line) Derived(key scan.DerivedKey) scan.DerivedValue {
	for i := range l.derived {
		if d := l.derived[i].Load(); d != nil && d.key == key {
			touch(&d.used, l.used.Load()+1)
			stall.Here()
			return d.value
		}
	}
	return nil
}

// KeepDerived is scan.Line.KeepDerived.
func (l *Line) KeepDerived(key scan.DerivedKey, value scan.DerivedValue, bytes int) {
	fresh, place, oldest := &derived{key: key, value: value, bytes: bytes}, 0, int64(math.MaxInt64)
	for i := range l.derived {
		d := l.derived[i].Load()
		if d == nil || d.key == key {
			if place = i; d != nil {
				fresh.used.Store(d.used.Load())
			}
			break
		}
		if used := d.used.Load(); used < oldest {
			place, oldest = i, used
		}
	}
	l.derived[place].Store(fresh)
}

// sweep drops the timelines that have cooled, and returns the size of what is left.
func (l *Line) sweep(all *series.Indexes) (bytes int) {
	const overhead, groupBytes, sensorBytes = 512, 24, 80
	bytes = overhead + groupBytes*len(l.Groups)
	for i := range l.tables {
		for t, k := l.tables[i].Load(), 0; t != nil && k < len(t.Columns); k++ {
			bytes += sensorBytes + 8*len(l.Groups) + t.Columns[k].Sweep(all)
		}
	}
	for i := range l.derived {
		if d := l.derived[i].Load(); d != nil {
			bytes += d.bytes
		}
	}
	return bytes
}

// Sweep drops what has cooled, or everything if that takes too much. It follows each series.Indexes.Sweep.
func (c *Cache) Sweep(all *series.Indexes) {
	oldest := int64(all.Tick()) - idleTicks
	if all.LineRoom() < 0 {
		oldest = math.MaxInt64
	}
	c.mu.Lock()
	maps.DeleteFunc(c.lines, func(_ *group.Group, l *Line) bool { return l.used.Load() < oldest })
	kept := slices.Collect(maps.Values(c.lines))
	c.mu.Unlock()
	bytes := c.texts.sweep(oldest)
	for _, l := range kept {
		bytes += l.sweep(all)
	}
	all.SetLineBytes(bytes)
}
