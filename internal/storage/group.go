package storage

import (
	"hash/crc32"
	"hash/maphash"
	"math"
	"slices"
	"sort"
	"strings"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/storage/series"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// line is what the keys of a group's devices share. keys.Global is a line of its own,
// with one device whose name is empty.
type line struct {
	prefix      string
	plant, name string
}

// isDevice reports whether a key is keys.Global, or has three names with no NUL in them.
func isDevice(key keys.Key) bool {
	return key == keys.Global || strings.HasPrefix(string(key), string(keys.FirstDevice)) && keyspace.DeviceLength(string(key)) == len(key)
}

// lineOf splits a device's key. It returns nil if the key is not a device's.
func lineOf(device keys.Key) (*line, string) {
	if !isDevice(device) {
		return nil, ""
	}
	if device == keys.Global {
		return &line{prefix: string(device)}, ""
	}
	plant, name, own := device.Names()
	return &line{string(device[:len(device)-len(own)-1]), plant, name}, own
}

func (l *line) global() bool { return l.prefix == string(keys.Global) }

func (l *line) appendDevice(dst []byte, name string) []byte {
	dst = append(dst, l.prefix...)
	if l.global() {
		return dst
	}
	return append(append(dst, name...), 0)
}

func (l *line) device(name string) keys.Key { return keys.Key(l.appendDevice(nil, name)) }

// nameIn returns the own name in a device's key, if the device is in line l.
func nameIn[Key keys.Key | []byte](l *line, device Key) (name Key, ok bool) {
	n := len(l.prefix)
	if len(device) < n || string(device[:n]) != l.prefix {
		return name, false
	}
	return ownName(l, device), true
}

// ownName is nameIn for a device that is known to be in the line.
func ownName[Key keys.Key | []byte](l *line, device Key) Key {
	return device[len(l.prefix):max(len(l.prefix), len(device)-1)]
}

// phase staggers the line's sensor against others, in the same way on every replica.
func (l *line) phase(sensor string) uint8 {
	return uint8(crc32.ChecksumIEEE([]byte(l.prefix + sensor)))
}

// group is up to scan.MaxBatchDevices neighbouring devices of one line. Devices are
// only ever added. A group that is split or loses something is replaced, and stays as it
// was for the readers that hold it.
type group struct {
	line   *line
	shelf  keyspace.Shelf
	layout atomic.Pointer[layout]
	rows   rows.Cache
	// sensors counts the pairs of device and column that have readings, and bytes
	// measures the columns.
	sensors, bytes atomic.Int64
	// corrections is what readers have decoded of them, and correctedAt the number of the
	// last change to them.
	corrections corrections.Cache
	correctedAt atomic.Uint64

	// The rest belongs to the applier.

	// draft is the next layout, while a command changes it.
	draft *layout
	// addedAt holds the positions of some of the layout's added columns, from the first on.
	addedAt map[sensorKey]int
	// occupied says that every device is known to hold something.
	occupied bool
	// dictionaries holds the newest of each text sensor that has been written.
	dictionaries map[sensorSlot]*dictionary
}

// layout lists a group's devices and columns. It is immutable once published.
type layout struct {
	// names are in order, and slots gives each device's slot in the columns.
	names []string
	slots []series.Slot
	// hashes holds hashName of each name. A draft has none.
	hashes []uint16
	columnSet
}

func newGroup(l *line, s keyspace.Shelf) *group { return &group{line: l, shelf: s, draft: &layout{}} }

// current returns the layout as the applier sees it.
func (g *group) current() *layout {
	if g.draft != nil {
		return g.draft
	}
	return g.layout.Load()
}

// edit returns a layout that the applier may change until publish.
func (g *group) edit() *layout {
	if g.draft == nil {
		old := g.layout.Load()
		g.draft = &layout{names: slices.Clone(old.names), slots: slices.Clone(old.slots)}
		g.draft.sorted, g.draft.added = old.sorted, old.added
	}
	return g.draft
}

func (g *group) publish() {
	if g.draft == nil {
		return
	}
	if g.draft.worthSorting() {
		g.setTables(g.draft.tables())
	}
	packStrings(g.draft.names)
	g.draft.hashes = make([]uint16, len(g.draft.names))
	for i, name := range g.draft.names {
		g.draft.hashes[i] = hashName([]byte(name))
	}
	g.layout.Store(g.draft)
	g.draft = nil
}

// packStrings puts one string behind all of some, which keeps them in a few cache lines.
func packStrings(all []string) {
	packed := strings.Join(all, "")
	for i, s := range all {
		all[i], packed = packed[:len(s)], packed[len(s):]
	}
}

var nameSeed = maphash.MakeSeed()

func hashName(name []byte) uint16 { return uint16(maphash.Bytes(nameSeed, name)) }

func (g *group) addDevice(position int, name string) {
	l := g.edit()
	l.slots = slices.Insert(l.slots, position, series.Slot(len(l.names)))
	l.names = slices.Insert(l.names, position, name)
}

func (g *group) dropTable(table catalog.TableID) {
	g.occupied, g.dictionaries = false, nil
	t := g.current().table(table)
	if t == nil {
		return
	}
	for _, column := range t.columns {
		g.sensors.Add(-int64(column.Sensors()))
		g.bytes.Add(-int64(column.Bytes()))
	}
	g.setTables(slices.DeleteFunc(slices.Clone(g.current().tables()), func(t seriesTable) bool { return t.id == table }))
	g.publish()
}

// sparse reports whether too few of the group's devices share sensors. Both memory and
// scans cost devices times columns, so such a group is better split.
func (g *group) sparse() bool {
	const cellsPerSensor, slack = 8, 4096
	l := g.current()
	return len(l.names) > 1 && int64(l.columnCount()*len(l.names)) > cellsPerSensor*g.sensors.Load()+slack
}

func (g *group) full() bool { return len(g.current().names) == scan.MaxBatchDevices }

func (g *group) anyColumn(test func(catalog.TableID, *series.Column) bool) bool {
	return slices.ContainsFunc(g.current().tables(), func(t seriesTable) bool {
		return slices.ContainsFunc(t.columns, func(c *series.Column) bool { return test(t.id, c) })
	})
}

// part returns a new group with some of g's devices, or nil for none. It leaves out the
// sensors that expire. g must have nothing unpublished.
func (g *group) part(names []string, x expiry, w *series.Writer) *group {
	if len(names) == 0 {
		return nil
	}
	l, part, selection := g.current(), newGroup(g.line, g.shelf), make([]series.Selected, len(names))
	positions := make([]int, len(names))
	for i, name := range names {
		position, _ := slices.BinarySearch(l.names, name)
		positions[i] = position
		part.addDevice(i, name)
	}
	for _, t := range l.tables() {
		for i, column := range t.columns {
			for k, position := range positions {
				selection[k] = series.Selected{Slot: l.slots[position], Since: x.of(t.id, position)}
				if x.gone[sensorSlot{column, l.slots[position]}] {
					selection[k].Since = math.MaxInt64
				}
			}
			if selected := w.Select(column, selection); selected != nil {
				part.addColumn(t.id, t.sensors[i], selected)
			}
		}
	}
	part.publish()
	return part
}

func (l *layout) nameOf(slot series.Slot) string { return l.names[slices.Index(l.slots, slot)] }

// below returns how many of the devices have keys below a bound.
func (l *layout) below(in *line, bound keys.Key) int {
	rest, inLine := strings.CutPrefix(string(bound), in.prefix)
	if !inLine {
		if string(bound) < in.prefix {
			return 0
		}
		return len(l.names)
	}
	name, tail, _ := strings.Cut(rest, "\x00")
	position, found := slices.BinarySearch(l.names, name)
	if found && (tail != "" || in.global() && rest != "") {
		position++
	}
	return position
}

// search returns where a name is or would be in a sorted list, without copying it.
func search(names []string, name []byte) (position int, found bool) {
	position = sort.Search(len(names), func(i int) bool { return names[i] >= string(name) })
	return position, position < len(names) && names[position] == string(name)
}

// index is a range's groups in key order. It is immutable once published.
type index []indexEntry

// indexEntry gives a group the devices of its line from start up to the next entry's.
type indexEntry struct {
	start keys.Key
	*group
}

// locate returns the position of the last entry that starts at or below key, or -1.
func locate[Key keys.Key | []byte](groups index, key Key) int {
	return sort.Search(len(groups), func(i int) bool { return string(groups[i].start) > string(key) }) - 1
}

// overlapping returns the groups that may have devices in a span.
func (x index) overlapping(span keys.Span) index {
	first := max(0, locate(x, span.Start))
	end := first
	for end < len(x) && x[end].start < span.End {
		end++
	}
	return x[first:end]
}

// cut divides the groups at a key. They must have nothing unpublished.
func (x index) cut(at keys.Key, w *series.Writer) (left, right index) {
	i := locate(x, at)
	if i < 0 {
		return nil, x
	}
	e := x[i]
	left, right = slices.Clone(x[:i+1]), slices.Clone(x[i:])
	right[0].start = at
	names := e.current().names
	switch below := e.current().below(e.line, at); below {
	case len(names):
		right = right[1:]
	case 0:
		left = left[:i]
	default:
		left[i].group, right[0].group = e.part(names[:below], expiry{}, w), e.part(names[below:], expiry{}, w)
	}
	return left, right
}

// holding returns the group that has a device, or nil. It is for the applier.
func (x index) holding(device keys.Key) *group {
	if i := locate(x, device); i >= 0 {
		if name, ok := nameIn(x[i].line, device); ok {
			if _, found := slices.BinarySearch(x[i].current().names, string(name)); found {
				return x[i].group
			}
		}
	}
	return nil
}
