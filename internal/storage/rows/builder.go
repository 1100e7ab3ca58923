package rows

import (
	"slices"
	"sort"
	"sync"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// Builder makes tables from chains in key order. It belongs to one goroutine.
type Builder struct {
	// table keeps its memory from one use of the builder to the next.
	table Table
	known map[command.RequestID]command.Decision
	// keyed says that the table keeps its rows' keys.
	keyed   bool
	chain   Chain
	strings map[string]string
	// The chains that were added have no change above floor and up to the table's stamp. unsettled lists their later
	// changes and their intents, up to one more than a Ledger takes. Only a lasting table needs them.
	lasting   bool
	floor     topology.Stamp
	unsettled []change
}

var builders = sync.Pool{New: func() any { return &Builder{strings: map[string]string{}} }}

// NewBuilder starts some columns of the rows at a stamp, for one reader. Intents of the known requests count as decided.
func NewBuilder(columns scan.Columns, stamp topology.Stamp, known map[command.RequestID]command.Decision) *Builder {
	b := builders.Get().(*Builder)
	b.table.columns, b.table.stamp, b.known, b.keyed, b.lasting, b.floor = columns, stamp, known, false, false, 0
	return b
}

// NewLastingBuilder starts a table for a Cache. It can be patched unless its rows may lie in packs.
func NewLastingBuilder(columns scan.Columns, stamp topology.Stamp, packed bool) *Builder {
	b := NewBuilder(columns, stamp, nil)
	b.keyed, b.lasting, b.table.keyEnds = !packed, true, append(b.table.keyEnds, 0)
	return b
}

// Reset forgets the rows so far.
func (b *Builder) Reset() {
	t := &b.table
	for i := range t.Columns {
		clear(t.Columns[i].Strings)
		clear(t.Columns[i].Values)
	}
	t.Device, t.Columns, t.Width, t.Intents = t.Device[:0], t.Columns[:0], t.Width[:0], nil
	t.keys, t.keyEnds, t.bytes = t.keys[:0], t.keyEnds[:0], 0
	clear(b.strings)
}

// Release ends the use of the builder, and of what Piece has returned.
func (b *Builder) Release() {
	const mostKeptBytes = 1 << 20
	if b.table.bytes <= mostKeptBytes {
		b.Reset()
		clear(b.chain.Versions[:cap(b.chain.Versions)])
		b.known, b.unsettled, b.chain = nil, nil, Chain{Versions: b.chain.Versions[:0]}
		builders.Put(b)
	}
}

// Bytes returns about how much memory the table holds so far.
func (b *Builder) Bytes() int { return b.table.bytes }

// Rows counts those so far.
func (b *Builder) Rows() int { return len(b.table.Device) }

// Add adds the row that a chain shows, if any. key is the row's within its device. If it reports that the version
// at the builder's stamp was spilled, the caller must give AddSpilled the first spilled chain that ends after that stamp.
func (b *Builder) Add(device int32, key, chain []byte) (spilled bool, _ error) {
	c := &b.chain
	if err := c.Decode(chain); err != nil {
		return false, err
	}
	if b.lasting {
		b.noteChanges(device, key, chain)
	}
	return c.SpilledAbove() > b.table.stamp, b.addChain(device, key)
}

// AddSpilled ends what Add began.
func (b *Builder) AddSpilled(device int32, key, chain []byte) error {
	if err := b.chain.Decode(chain); err != nil {
		return err
	}
	return b.addChain(device, key)
}

// noteChanges notes when the row of the decoded chain has changed.
func (b *Builder) noteChanges(device int32, key, encoded []byte) {
	c, stamp, first := &b.chain, b.table.stamp, forever
	for i := range c.Versions {
		if at := c.Versions[i].Stamp; at <= stamp {
			b.floor = max(b.floor, at)
		} else {
			first = min(first, at)
		}
	}
	if c.SpilledAbove() > stamp {
		b.floor, first = stamp, stamp+1
	}
	if !b.keyed {
		encoded = nil
	}
	if first != forever && len(b.unsettled) <= mostChanges {
		b.unsettled = append(b.unsettled, change{from: first, to: c.Stamp(), columns: scan.AllColumns}.of(device, string(key), c, encoded))
	}
	if c.Locked && len(b.unsettled) <= mostChanges {
		b.unsettled = append(b.unsettled, change{from: c.Intent.Stamp, to: forever, columns: scan.AllColumns}.of(device, string(key), c, encoded))
	}
}

func (b *Builder) addChain(device int32, key []byte) error {
	c, t := &b.chain, &b.table
	if c.Locked {
		if decision, ok := b.known[c.Request.ID]; ok {
			c.Resolve(decision)
		} else if c.Intent.Stamp <= t.stamp {
			t.Intents = append(t.Intents, c.Request)
		}
	}
	encoded := c.At(t.stamp)
	if encoded == nil {
		return nil
	}
	if b.keyed {
		t.keys = append(t.keys, key...)
		t.keyEnds, t.bytes = append(t.keyEnds, uint32(len(t.keys))), t.bytes+len(key)
	}
	return b.addRow(device, encoded)
}

// A row takes rowBytes, and cellBytes for each decoded column.
const rowBytes, cellBytes = 8, 16

// widen gives the table at least so many columns.
func (b *Builder) widen(width int) {
	t := &b.table
	for i := len(t.Columns); i < width; i++ {
		t.Columns = slices.Grow(t.Columns, 1)[:i+1]
		if t.Columns[i].Reset(types.KindNull); t.columns.Has(i) {
			t.Columns[i].Resize(types.KindNull, len(t.Device))
		}
	}
}

func (b *Builder) addRow(device int32, encoded []byte) error {
	t := &b.table
	width, rest, err := cutWidth(encoded)
	if width > len(t.Columns) {
		b.widen(width)
	}
	for i, end := 0, t.columns.End(len(t.Columns)); i < end && err == nil; i++ {
		switch wanted := t.columns.Has(i); {
		case wanted && i < width:
			rest, err = b.addValue(&t.Columns[i], rest)
			t.bytes += cellBytes
		case wanted:
			t.Columns[i].Append(types.Null())
			t.bytes += cellBytes
		case i < width:
			rest, err = types.SkipValue(rest)
		}
	}
	t.Device, t.Width, t.bytes = append(t.Device, device), append(t.Width, uint16(width)), t.bytes+rowBytes
	return err
}

// addValue adds the value that some bytes start with, and returns the others.
func (b *Builder) addValue(column *types.Vector, encoded []byte) (rest []byte, _ error) {
	if text, rest, isText := types.CutText(encoded); isText {
		column.Append(b.intern(text, column))
		return rest, nil
	}
	value, rest, err := types.CutValue(encoded)
	if value.Kind() > types.KindText {
		b.table.bytes += value.Footprint()
	}
	column.Append(value)
	return rest, err
}

// intern makes equal texts share memory, so that they also compare quickly.
func (b *Builder) intern(text []byte, column *types.Vector) types.Value {
	if n := len(column.Strings); n > 0 && column.Strings[n-1] == string(text) {
		return types.NewText(column.Strings[n-1])
	}
	shared, found := b.strings[string(text)]
	if !found {
		shared = string(text)
		b.strings[shared] = shared
		b.table.bytes += types.NewText(shared).Footprint()
	}
	return types.NewText(shared)
}

// RepeatReading adds the last row again for each of some times and values. It must be a reading with a number.
func (b *Builder) RepeatReading(times []int64, values []float64) {
	t, count := &b.table, len(times)
	for i := range t.Columns {
		switch c := &t.Columns[i]; {
		case !t.columns.Has(i):
			continue
		case i == catalog.TimeColumn:
			c.Ints = append(c.Ints, times...)
		case i == catalog.ValueColumn:
			c.Floats = append(c.Floats, values...)
		default:
			c.Ints, c.Strings, c.Nulls = repeatLast(c.Ints, count), repeatLast(c.Strings, count), repeatLast(c.Nulls, count)
			c.Floats, c.Values = repeatLast(c.Floats, count), repeatLast(c.Values, count)
		}
		t.bytes += count * cellBytes
	}
	t.Device, t.Width, t.bytes = repeatLast(t.Device, count), repeatLast(t.Width, count), t.bytes+count*rowBytes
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

// Copy adds the rows of base's devices from first up to end. Base has the builder's columns, and shows those devices rightly at its stamp.
func (b *Builder) Copy(base *Table, first, end int) {
	b.copyRows(base, int(base.starts[first]), int(base.starts[end]), 0)
}

// copyRows adds some of base's rows, with their devices numbered from origin.
func (b *Builder) copyRows(base *Table, from, to int, origin int32) {
	if from == to {
		return
	}
	t := &b.table
	b.widen(len(base.Columns))
	for i := range t.Columns {
		if t.columns.Has(i) {
			b.copyColumn(base, i, from, to)
		}
	}
	for row := from; row < to; row++ {
		width := uint16(len(base.Columns))
		if base.Width != nil {
			width = base.Width[row]
		}
		t.Device, t.Width = append(t.Device, base.Device[row]-origin), append(t.Width, width)
	}
	if b.keyed {
		shift := uint32(len(t.keys)) - base.keyEnds[from]
		t.keys = append(t.keys, base.keys[base.keyEnds[from]:base.keyEnds[to]]...)
		for _, end := range base.keyEnds[from+1 : to+1] {
			t.keyEnds = append(t.keyEnds, end+shift)
		}
	}
	t.bytes += (base.bytes*(to-from) + len(base.Device)/2) / len(base.Device)
}

func (b *Builder) copyColumn(base *Table, position, from, to int) {
	column := &b.table.Columns[position]
	var part types.Vector
	if position < len(base.Columns) {
		part = base.Columns[position].Slice(from, to)
	}
	if column.Len() == 0 && len(part.Nulls) == 0 {
		column.Reset(part.Kind)
	}
	if part.Kind != types.KindNull && part.Kind == column.Kind && len(part.Nulls)+len(column.Nulls) == 0 {
		column.Ints, column.Floats = append(column.Ints, part.Ints...), append(column.Floats, part.Floats...)
		column.Strings, column.Values = append(column.Strings, part.Strings...), append(column.Values, part.Values...)
		return
	}
	for row := range to - from {
		var value types.Value
		if part.Kind != types.KindNull {
			value = part.Get(row)
		}
		column.Append(value)
	}
}

// Patch adds one device's rows from a ledger's table and changes, and numbers it from origin. It adds none and reports false if only the disk has them.
func (b *Builder) Patch(l *Ledger, device, origin int) (done bool, _ error) {
	var room [16]*change
	base := l.Table
	changes, complete := l.chainsOf(device, b.table.stamp, room[:0])
	if !complete || !base.IsKeyed() {
		return false, nil
	}
	row, end := int(base.starts[device]), int(base.starts[device+1])
	for _, c := range changes {
		next := row + sort.Search(end-row, func(i int) bool { return string(base.key(row+i)) >= string(c.key()) })
		b.copyRows(base, row, next, int32(origin))
		if row = next; row < end && string(base.key(row)) == string(c.key()) {
			row++
		}
		if _, err := b.Add(int32(device-origin), c.key(), c.chain()); err != nil {
			return false, err
		}
	}
	b.copyRows(base, row, end, int32(origin))
	return true, nil
}

// Piece returns the rows so far, and the requests of the intents that they leave out. Both are valid until the builder's next use.
func (b *Builder) Piece() (scan.Rows, []command.Request) {
	piece := b.table.Rows
	if !slices.ContainsFunc(piece.Width, func(width uint16) bool { return int(width) != len(piece.Columns) }) {
		piece.Width = nil
	}
	return piece, b.table.Intents
}

// finish returns a copy of the table, with no spare room, for a group of so many devices.
func (b *Builder) finish(devices int) *Table {
	piece, intents := b.Piece()
	t := &Table{stamp: b.table.stamp, columns: b.table.columns, bytes: b.table.bytes, Intents: intents, starts: make([]int32, devices+1)}
	t.Device, t.Width, t.Columns = owned(piece.Device), owned(piece.Width), make([]types.Vector, len(piece.Columns))
	for i := range t.Columns {
		c := &piece.Columns[i]
		t.Columns[i] = types.Vector{Kind: c.Kind, Ints: owned(c.Ints), Floats: owned(c.Floats), Strings: owned(c.Strings), Values: owned(c.Values), Nulls: owned(c.Nulls)}
	}
	if b.keyed {
		t.keys, t.keyEnds = owned(b.table.keys), owned(b.table.keyEnds)
	}
	for _, device := range t.Device {
		t.starts[device+1]++
	}
	for device := range devices {
		t.starts[device+1] += t.starts[device]
	}
	return t
}

// owned is slices.Clone, except that an empty result keeps no memory alive.
func owned[T any](list []T) []T { return append([]T(nil), list...) }
