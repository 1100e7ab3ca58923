package rows

import (
	"math"
	"slices"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/prefetch"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// Table is the rows of some devices at one stamp, in columns. Once built, any
// goroutine may read it.
type Table struct {
	// What Cache.Get looks at comes first, in one cache line.
	id      catalog.TableID
	devices int32
	// The same rows show at every stamp from from up to, and not including, until.
	from    topology.Stamp
	until   atomic.Uint64
	version uint64

	scan.Rows
	// Intents lists those stamped at or below the table's stamp that it leaves out.
	Intents []Intent

	// starts[d] is the position of the first row of device d or later.
	starts []int32
	bytes  int
	// valid holds from and until for each device. Once the table is in a Cache, that cache's lock guards it.
	valid   []Validity
	derived derivedSet
}

// Validity is the stamps at which a table shows one device rightly: from from up to, and not
// including, until.
type Validity struct{ from, until topology.Stamp }

// Holds reports whether stamp is one of them.
func (v Validity) Holds(stamp topology.Stamp) bool { return v.from <= stamp && stamp < v.until }

var versions atomic.Uint64

// Version returns a number that no other table has, or 0 if the table leaves out intents.
func (t *Table) Version() uint64 { return t.version }

// NewerThan reports whether the table has changes that a stamp does not show.
func (t *Table) NewerThan(stamp topology.Stamp) bool { return t.from > stamp }

// Intent is an undecided change to one of a device's rows.
type Intent struct {
	Device  int32
	Request command.Request
}

// Slice returns the rows of the devices from first up to end, numbered from origin. It
// reuses the lists in scratch.
func (t *Table) Slice(origin, first, end int, scratch *scan.Rows) scan.Rows {
	if first == 0 && end == len(t.starts)-1 {
		return t.Rows
	}
	prefetch.Slice(t.Columns)
	from, to := int(t.starts[first]), int(t.starts[end])
	scratch.Device, scratch.Columns, scratch.Width = scratch.Device[:0], scratch.Columns[:0], nil
	for _, device := range t.Device[from:to] {
		scratch.Device = append(scratch.Device, device-int32(origin))
	}
	for i := range t.Columns {
		scratch.Columns = append(scratch.Columns, t.Columns[i].Slice(from, to))
	}
	if t.Width != nil {
		scratch.Width = t.Width[from:to]
	}
	return *scratch
}

// Builder makes one Table from chains in key order. It belongs to one goroutine.
type Builder struct {
	table   *Table
	stamp   topology.Stamp
	known   map[command.RequestID]command.Decision
	chain   Chain
	row     []types.Value
	strings map[string]string
	// base is the table that Copy takes from.
	base *Table
}

// NewBuilder starts a table of that many devices at a stamp. Intents of the known requests
// count as decided. A table that is to be cached must have none known.
func NewBuilder(id catalog.TableID, devices int, stamp topology.Stamp, known map[command.RequestID]command.Decision) *Builder {
	t := &Table{id: id, valid: slices.Repeat([]Validity{{until: math.MaxUint64}}, devices)}
	return &Builder{table: t, stamp: stamp, known: known, strings: map[string]string{}}
}

// Bytes returns about how much memory the table holds so far.
func (b *Builder) Bytes() int { return b.table.bytes }

// Rebase lets Copy take rows from another table of the same devices. It comes first.
func (b *Builder) Rebase(base *Table) {
	const spareRows = 4
	t, count := b.table, len(base.Device)+spareRows
	b.base, t.Columns = base, make([]types.Vector, len(base.Columns))
	t.derived.expect(&base.derived)
	t.Device, t.Width = make([]int32, 0, count), make([]uint16, 0, count)
	for i := range t.Columns {
		t.Columns[i].Resize(base.Columns[i].Kind, count)
		t.Columns[i].Reset(base.Columns[i].Kind)
	}
}

// Copy adds the base's rows of the devices from first up to end. valid is what Cache.Base
// gave, and must hold at the builder's stamp for them all.
func (b *Builder) Copy(first, end int, valid []Validity) {
	t, base := b.table, b.base
	copy(t.valid[first:end], valid[first:end])
	from, to := int(base.starts[first]), int(base.starts[end])
	for i := range t.Columns {
		column := &t.Columns[i]
		if i < len(base.Columns) && len(base.Columns[i].Nulls)+len(column.Nulls) == 0 && column.Kind == base.Columns[i].Kind {
			part := base.Columns[i].Slice(from, to)
			column.Ints, column.Floats = append(column.Ints, part.Ints...), append(column.Floats, part.Floats...)
			column.Strings, column.Values = append(column.Strings, part.Strings...), append(column.Values, part.Values...)
			continue
		}
		for row := from; row < to; row++ {
			var value types.Value
			if i < len(base.Columns) {
				value = base.Columns[i].Get(row)
			}
			column.Append(value)
		}
	}
	t.Device = append(t.Device, base.Device[from:to]...)
	for row := from; row < to; row++ {
		if base.Width != nil {
			t.Width = append(t.Width, base.Width[row])
		} else {
			t.Width = append(t.Width, uint16(len(base.Columns)))
		}
	}
	t.bytes += base.bytes * (to - from) / max(1, len(base.Device))
}

// Add adds the row that a chain shows, if any. If it reports that the version at the builder's
// stamp was spilled, the caller must add the first spilled chain that ends after that stamp.
func (b *Builder) Add(device int32, chain []byte) (spilled bool, _ error) {
	c := &b.chain
	if err := c.Decode(chain); err != nil {
		return false, err
	}
	if c.Locked {
		b.noteChange(device, c.Intent.Stamp)
		if decision, ok := b.known[c.Request.ID]; ok {
			c.Resolve(decision)
		} else if c.Intent.Stamp <= b.stamp {
			b.table.Intents = append(b.table.Intents, Intent{device, c.Request})
		}
	}
	for _, v := range c.Versions {
		b.noteChange(device, v.Stamp)
	}
	encoded := c.At(b.stamp)
	if encoded == nil {
		return c.Spilled && c.Versions[0].Stamp > b.stamp, nil
	}
	in := wire.NewReader(encoded)
	b.row = types.ReadRow(&in, b.row[:0])
	b.addRow(device)
	return false, in.Err()
}

func (b *Builder) noteChange(device int32, stamp topology.Stamp) {
	if valid := &b.table.valid[device]; stamp <= b.stamp {
		valid.from = max(valid.from, stamp)
	} else {
		valid.until = min(valid.until, stamp)
	}
}

// endAt notes that the devices from first up to end are different from a stamp on.
func (t *Table) endAt(stamp topology.Stamp, first, end int) {
	t.until.Store(min(t.until.Load(), uint64(stamp)))
	for device := first; device < end; device++ {
		t.valid[device].until = min(t.valid[device].until, stamp)
	}
}

const cellBytes = 16

func (b *Builder) addRow(device int32) {
	t := b.table
	for len(t.Columns) < len(b.row) {
		var added types.Vector
		added.Resize(types.KindNull, len(t.Device))
		t.Columns = append(t.Columns, added)
	}
	for i := range t.Columns {
		var value types.Value
		if i < len(b.row) {
			value = b.intern(b.row[i], i)
		}
		column := &t.Columns[i]
		if !value.IsNull() && value.Kind() != column.Kind && len(column.Nulls) == len(t.Device) && !slices.Contains(column.Nulls, false) {
			// The base's kind may be that of a column which a recovery lost, and whose rows have been deleted.
			column.Resize(types.KindNull, len(t.Device))
		}
		column.Append(value)
	}
	t.Device, t.Width = append(t.Device, device), append(t.Width, uint16(len(b.row)))
	t.bytes += cellBytes * len(t.Columns)
}

// Rows counts those so far.
func (b *Builder) Rows() int { return len(b.table.Device) }

// RepeatReading adds the last row again for each of some times and values. It must be a reading with a number.
func (b *Builder) RepeatReading(times []int64, values []float64) {
	t, count := b.table, len(times)
	for i := range t.Columns {
		switch c := &t.Columns[i]; i {
		case catalog.TimeColumn:
			c.Ints = append(c.Ints, times...)
		case catalog.ValueColumn:
			c.Floats = append(c.Floats, values...)
		default:
			c.Ints, c.Strings, c.Nulls = repeatLast(c.Ints, count), repeatLast(c.Strings, count), repeatLast(c.Nulls, count)
			c.Floats, c.Values = repeatLast(c.Floats, count), repeatLast(c.Values, count)
		}
	}
	t.Device, t.Width, t.bytes = repeatLast(t.Device, count), repeatLast(t.Width, count), t.bytes+count*cellBytes*len(t.Columns)
}

func repeatLast[T any](list []T, count int) []T {
	n := len(list)
	if n == 0 {
		return list
	}
	list = slices.Grow(list, count)[:n+count]
	for i := range list[n:] {
		list[n+i] = list[n-1]
	}
	return list
}

// intern makes equal strings share memory, so that they also compare quickly.
func (b *Builder) intern(value types.Value, column int) types.Value {
	if value.Kind() == types.KindText {
		text, earlier := value.Text(), b.table.Columns[column].Strings
		if n := len(earlier); n > 0 && earlier[n-1] == text {
			return types.NewText(earlier[n-1])
		}
		if shared, ok := b.strings[text]; ok {
			return types.NewText(shared)
		}
		if b.base != nil && column < len(b.base.Columns) {
			if i := slices.Index(b.base.Columns[column].Strings, text); i >= 0 {
				value = types.NewText(b.base.Columns[column].Strings[i])
			}
		}
		b.strings[text] = value.Text()
	}
	if value.Kind() >= types.KindText {
		b.table.bytes += value.Footprint()
	}
	return value
}

// Finish returns the table.
func (b *Builder) Finish() *Table {
	t, devices := b.table, len(b.table.valid)
	until := topology.Stamp(math.MaxUint64)
	for _, valid := range t.valid {
		t.from, until = max(t.from, valid.from), min(until, valid.until)
	}
	t.until.Store(uint64(until))
	if t.devices = int32(devices); len(t.Intents) == 0 {
		t.version = versions.Add(1)
	}
	if !slices.ContainsFunc(t.Width, func(width uint16) bool { return int(width) != len(t.Columns) }) {
		t.Width = nil
	}
	// Growing left spare room, which a cached table would keep.
	for i := 0; b.base == nil && i < len(t.Columns); i++ {
		c := &t.Columns[i]
		c.Ints, c.Floats, c.Strings, c.Values = slices.Clone(c.Ints), slices.Clone(c.Floats), slices.Clone(c.Strings), slices.Clone(c.Values)
	}
	t.starts = make([]int32, devices+1)
	for _, device := range t.Device {
		t.starts[device+1]++
	}
	for device := range devices {
		t.starts[device+1] += t.starts[device]
	}
	return t
}
