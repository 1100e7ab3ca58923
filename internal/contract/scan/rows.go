package scan

import (
	"math/bits"

	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// RowRead says what a reader needs of a batch's rows. It may be shown other rows too.
type RowRead struct {
	Table   catalog.TableID
	Columns Columns
	// Devices is in order, or nil for all.
	Devices []int32
}

// AllRows reads the whole of a table.
func AllRows(table catalog.TableID) RowRead { return RowRead{Table: table, Columns: AllColumns} }

// Columns is a set of positions in a row. Its last bit stands for all from there on.
type Columns uint64

// AllColumns has every position.
const AllColumns = ^Columns(0)

// Column returns the set of one position.
func Column(position int) Columns { return 1 << min(position, 63) }

// Has reports whether c has a position.
func (c Columns) Has(position int) bool { return c&Column(position) != 0 }

// Covers reports whether c has all that other has.
func (c Columns) Covers(other Columns) bool { return other&^c == 0 }

// End returns a position from which on c has none, for rows of some width.
func (c Columns) End(width int) int {
	if end := bits.Len64(uint64(c)); end < 64 {
		return min(end, width)
	}
	return width
}

// DeviceSet is some of a batch's devices.
type DeviceSet [MaxBatchDevices / 64]uint64

// Add adds a device.
func (s *DeviceSet) Add(device int) { s[device/64] |= 1 << (device % 64) }

// Has reports whether s has a device.
func (s DeviceSet) Has(device int) bool { return s[device/64]&(1<<(device%64)) != 0 }

// IsEmpty reports whether s has none.
func (s DeviceSet) IsEmpty() bool { return s == DeviceSet{} }

// Next returns the first of s from a device on, or MaxBatchDevices.
func (s DeviceSet) Next(device int) int {
	for ; device < MaxBatchDevices; device = device&^63 + 64 {
		if rest := s[device/64] >> (device % 64); rest != 0 {
			return device + bits.TrailingZeros64(rest)
		}
	}
	return MaxBatchDevices
}

// Rows is a batch's rows of one table, in columns.
type Rows struct {
	// Device holds each row's device number.
	Device []int32
	// Columns follows the table's columns. Those that were not asked for may be empty. Rows stored before a column was
	// added lack it: Width says how many columns each row has, and is nil when all have len(Columns).
	Columns []types.Vector
	Width   []uint16
}

// Slice returns the rows from one up to another. It reuses the memory of columns.
func (r *Rows) Slice(from, to int, columns []types.Vector) Rows {
	part := Rows{Device: r.Device[from:to], Columns: columns[:0]}
	for i := range r.Columns {
		if column := &r.Columns[i]; column.Len() > 0 {
			part.Columns = append(part.Columns, column.Slice(from, to))
		} else {
			part.Columns = append(part.Columns, types.Vector{})
		}
	}
	if r.Width != nil {
		part.Width = r.Width[from:to]
	}
	return part
}

// KeyRange is the row keys, as catalog.Table.Key encodes them, from From up to End.
type KeyRange struct {
	From, End string
}

// AfterKeys is above every row key.
const AfterKeys = "\xff"
