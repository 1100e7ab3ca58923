package segment

import (
	"slices"
	"strings"
	"unsafe"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// row is the summary of one device's chunk, or of its chunks that start on one day.
type row struct {
	scan.Summary
	// A chunk is size bytes at an offset from the start of its run, in the page of that number.
	offset     int64
	size, page int32
}

// table is a run's chunks or days. It is immutable.
type table struct {
	devices []keys.Key
	// rows[starts[d]:starts[d+1]] are device d's, oldest first.
	starts []int32
	rows   []row
	// pages holds the offset of each stretch of chunks that start in one hour, and then the end of the last.
	pages []int64
}

func (t *table) bytes() int64 {
	const deviceBytes = 48
	return int64(len(t.rows))*int64(unsafe.Sizeof(row{})) + int64(len(t.devices))*deviceBytes + int64(len(t.pages))*8
}

// placedRow is a row as it is stored: in the order of the chunks, with its device's number.
type placedRow struct {
	row
	device int32
}

// column fills the coder's integers from some rows.
func (c *chunkCoder) column(rows []placedRow, of func(i int, r *placedRow) int64) []int64 {
	c.integers = resize(c.integers, len(rows))
	for i := range rows {
		c.integers[i] = of(i, &rows[i])
	}
	return c.integers
}

// appendTable stores a table by columns.
func (c *chunkCoder) appendTable(dst []byte, devices []keys.Key, rows []placedRow) []byte {
	dst = wire.AppendUint(wire.AppendUint(dst, len(devices)), len(rows))
	var last keys.Key
	for _, device := range devices {
		dst, last = appendAfter(dst, last, device), device
	}
	dst = block.AppendDifferences(dst, c.column(rows, func(_ int, r *placedRow) int64 { return int64(r.device) }))
	dst = block.AppendTrend(dst, c.column(rows, func(_ int, r *placedRow) int64 { return int64(r.size) }))
	dst = block.AppendTrend(dst, c.column(rows, func(_ int, r *placedRow) int64 { return r.Count }))
	for _, of := range [...]func(int, *placedRow) int64{
		func(_ int, r *placedRow) int64 { return r.FirstTime },
		func(_ int, r *placedRow) int64 { return r.LastTime - r.FirstTime },
	} {
		times := c.column(rows, of)
		dst = block.AppendDifferences(wire.AppendUint(dst, uint64(block.ToTicks(times))), times)
	}

	// The other values of a row are stored as their distances from its first.
	n, values := len(rows), make([]float64, 4*len(rows))
	for i, r := range rows {
		values[i], values[n+i], values[2*n+i], values[3*n+i] = r.First, r.Last, r.Min, r.Max
	}
	integers, scale := c.encoder.Integers(values)
	firsts := slices.Clone(integers[:n])
	for i := range integers[n:] {
		integers[n+i] -= firsts[i%n]
	}
	dst = block.AppendNumbers(block.AppendDifferences(append(dst, scale), integers[:n]), integers[n:])

	for i, r := range rows {
		values[i], values[n+i] = r.Sum, r.Spread
	}
	integers, sumScale := c.encoder.Integers(values[:n])
	for i := 0; i < n && sumScale == scale; i++ {
		integers[i] -= firsts[i] * rows[i].Count
	}
	dst = block.AppendNumbers(append(dst, sumScale), integers)
	integers, scale = c.encoder.Integers(values[n : 2*n])
	return block.AppendDifferences(append(dst, scale), integers)
}

// appendAfter appends a key as how much it shares with the one before, and the rest.
func appendAfter[S ~string](dst []byte, last, next S) []byte {
	shared := 0
	for shared < min(len(last), len(next)) && last[shared] == next[shared] {
		shared++
	}
	return wire.AppendBytes(wire.AppendUint(dst, shared), next[shared:])
}

func readAfter[S ~string](in *wire.Reader, last S) S {
	shared, rest := in.Uint(), in.Bytes()
	if shared > uint64(len(last)) {
		in.Fail()
		return ""
	}
	if len(rest) == 0 {
		return last[:shared]
	}
	return last[:shared] + S(rest)
}

// readDevices puts the keys in one string.
func readDevices(in *wire.Reader, count int) []keys.Key {
	var all strings.Builder
	devices, last := make([]keys.Key, count), ""
	for i := range devices {
		shared, rest := in.Uint(), in.Bytes()
		if shared > uint64(len(last)) {
			in.Fail()
			return nil
		}
		if i == 0 {
			all.Grow(count * len(rest))
		}
		start := all.Len()
		all.WriteString(last[:shared])
		all.Write(rest)
		last = all.String()[start:]
		devices[i] = keys.Key(last)
	}
	return devices
}

func readTable(encoded []byte) (*table, error) {
	in := wire.NewReader(encoded)
	// A batch of 128 numbers takes at least a byte.
	deviceCount, rowCount := in.Uint(), in.Uint()
	if deviceCount > scan.MaxBatchDevices || rowCount == 0 || rowCount > 128*uint64(len(encoded)) {
		return nil, wire.ErrMalformed
	}
	n := int(rowCount)
	t := &table{devices: readDevices(&in, int(deviceCount)), starts: make([]int32, deviceCount+2), rows: make([]row, n)}
	scratch, values := make([]int64, 6*n), make([]float64, 4*n)
	places, column, ends := scratch[:n], scratch[n:2*n], scratch[2*n:]

	block.ReadDifferences(&in, places)
	for _, device := range places {
		if uint64(device) >= deviceCount {
			return nil, wire.ErrMalformed
		}
		t.starts[device+2]++
	}
	for i := 2; i < len(t.starts); i++ {
		t.starts[i] += t.starts[i-1]
	}
	for i, device := range places {
		places[i] = int64(t.starts[device+1])
		t.starts[device+1]++
	}

	var offset int64
	block.ReadTrend(&in, column)
	for i, size := range column {
		r := &t.rows[places[i]]
		r.offset, r.size, offset = offset, int32(size), offset+size
		if size < 0 || int64(r.size) != size {
			return nil, wire.ErrMalformed
		}
	}
	block.ReadTrend(&in, column)
	unit := int64(in.Uint())
	block.ReadDifferences(&in, ends[:n])
	lengthUnit := int64(in.Uint())
	block.ReadDifferences(&in, ends[n:2*n])
	var pageHour int64
	for i, count := range column {
		r := &t.rows[places[i]]
		r.Count, r.FirstTime = count, ends[i]*unit
		r.LastTime = r.FirstTime + ends[n+i]*lengthUnit
		if own := floorDiv(r.FirstTime, hour); i == 0 || own != pageHour {
			t.pages, pageHour = append(t.pages, r.offset), own
		}
		r.page = int32(len(t.pages) - 1)
	}
	t.pages = append(t.pages, offset)

	scale := in.Byte()
	block.ReadDifferences(&in, ends[:n])
	block.ReadNumbers(&in, ends[n:])
	for part := n; part < len(ends); part += n {
		for i, first := range ends[:n] {
			ends[part+i] += first
		}
	}
	block.Values(values, ends, scale)
	for i, place := range places {
		r := &t.rows[place]
		r.First, r.Last, r.Min, r.Max = values[i], values[n+i], values[2*n+i], values[3*n+i]
	}
	sumScale := in.Byte()
	block.ReadNumbers(&in, column)
	for i := 0; i < n && sumScale == scale; i++ {
		column[i] += ends[i] * t.rows[places[i]].Count
	}
	block.Values(values, column, sumScale)
	scale = in.Byte()
	block.ReadDifferences(&in, column)
	block.Values(values[n:], column, scale)
	for i, place := range places {
		t.rows[place].Sum, t.rows[place].Spread = values[i], values[n+i]
	}
	if in.Len() > 0 {
		in.Fail()
	}
	return t, in.Err()
}
