package rows

import (
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
)

// Table is some columns of some devices' rows at one stamp. Once built, any goroutine may read it.
type Table struct {
	stamp   topology.Stamp
	columns scan.Columns
	// starts[d] is the position of the first row of device d or later.
	starts []int32

	scan.Rows
	// Intents lists the requests of those stamped at or below the table's stamp that it leaves out.
	Intents []command.Request

	// keys holds the rows' keys within their devices, and row i's is from keyEnds[i] up to keyEnds[i+1]. A table without them cannot be patched.
	keys    []byte
	keyEnds []uint32
	bytes   int
	// detours counts the devices that readers have had to patch for themselves.
	detours atomic.Int32
}

// Stamp returns the one at which the table shows its rows.
func (t *Table) Stamp() topology.Stamp { return t.stamp }

// Decoded returns the columns that the table has. A nil table has none.
func (t *Table) Decoded() scan.Columns {
	if t == nil {
		return 0
	}
	return t.columns
}

// IsKeyed reports whether the table can be patched.
func (t *Table) IsKeyed() bool { return t.keyEnds != nil }

// Count returns how many rows a device has.
func (t *Table) Count(device int) int { return int(t.starts[device+1] - t.starts[device]) }

// NoteDetours counts some devices that a reader cannot take from the table. It reports, once, that
// such detours have cost as much as a newer table would.
func (t *Table) NoteDetours(count int) bool {
	const detourBytes, leastDetours = 1 << 10, 4
	after, price := int(t.detours.Add(int32(count))), leastDetours+t.bytes/detourBytes
	return after/price != (after-count)/price
}

func (t *Table) key(row int) []byte { return t.keys[t.keyEnds[row]:t.keyEnds[row+1]] }

// Slice returns the rows of the devices from first up to end, numbered from origin. It
// reuses the lists in scratch.
func (t *Table) Slice(origin, first, end int, scratch *scan.Rows) scan.Rows {
	if first == 0 && end == len(t.starts)-1 {
		return t.Rows
	}
	part := t.Rows.Slice(int(t.starts[first]), int(t.starts[end]), scratch.Columns)
	if scratch.Columns = part.Columns; origin > 0 {
		scratch.Device = scratch.Device[:0]
		for _, device := range part.Device {
			scratch.Device = append(scratch.Device, device-int32(origin))
		}
		part.Device = scratch.Device
	}
	return part
}
