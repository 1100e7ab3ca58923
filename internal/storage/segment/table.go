package segment

import (
	"math"
	"slices"
	"strings"
	"sync"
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
	// Its cells, if it has any, are cellsSize bytes at an offset from the start of their page.
	cellsOffset, cellsSize int32
}

// place is where a chunk or its cells lie: at an offset from the start of their run, in the page of some number.
type place struct {
	extent
	page int32
}

func (r *row) window() scan.Window { return scan.Window{From: r.FirstTime, To: r.LastTime} }

func (r *row) chunk() place { return place{extent{r.offset, int64(r.size)}, r.page} }

// cells is given the pages of the row's table.
func (r *row) cells(pages []int64) place {
	page := r.page + int32(len(pages)/2)
	return place{extent{pages[page] + int64(r.cellsOffset), int64(r.cellsSize)}, page}
}

// table is a run's chunks or days. It is immutable.
type table struct {
	devices []keys.Key
	// rows[starts[d]:starts[d+1]] are device d's, oldest first.
	starts []int32
	rows   []row
	// pages holds the offset of each stretch of chunks that start in one hour, then that of each one's cells if there are any, and then the end.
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
	// scale is that of a chunk's values.
	scale uint8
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
	dst = appendDevices(wire.AppendUint(wire.AppendUint(dst, len(devices)), len(rows)), devices)
	dst = block.AppendDifferences(dst, c.column(rows, func(_ int, r *placedRow) int64 { return int64(r.device) }))
	dst = block.AppendTrend(dst, c.column(rows, func(_ int, r *placedRow) int64 { return int64(r.size) }), false)
	dst = block.AppendTrend(dst, c.column(rows, func(_ int, r *placedRow) int64 { return r.Count }), false)
	for _, of := range [...]func(int, *placedRow) int64{
		func(_ int, r *placedRow) int64 { return r.FirstTime },
		func(_ int, r *placedRow) int64 { return r.LastTime - r.FirstTime },
	} {
		dst = appendTimes(dst, c.column(rows, of))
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
	dst = block.AppendDifferences(append(dst, scale), integers)
	if slices.ContainsFunc(rows, func(r placedRow) bool { return r.cellsSize > 0 }) {
		dst = block.AppendDifferences(dst, c.column(rows, func(_ int, r *placedRow) int64 { return int64(r.cellsSize) }))
	}
	return dst
}

// appendTimes appends some times or lengths of time, and overwrites them.
func appendTimes(dst []byte, times []int64) []byte {
	return block.AppendDifferences(wire.AppendUint(dst, uint64(block.ToTicks(times))), times)
}

func readTimes(in *wire.Reader, times []int64) {
	unit := int64(in.Uint())
	block.ReadDifferences(in, times)
	for i := range times {
		times[i] *= unit
	}
}

func appendDevices(dst []byte, devices []keys.Key) []byte {
	var last keys.Key
	for _, device := range devices {
		dst, last = appendAfter(dst, last, device), device
	}
	return dst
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

// tableDecoder holds only scratch memory.
type tableDecoder struct {
	frames   []byte
	integers []int64
	values   []float64
	rows     []row
}

var tableDecoders = sync.Pool{New: func() any { return new(tableDecoder) }}

// loadTable reads the table that lies at an extent. Unless the calendar is zero, it merges the rows into days of that.
func loadTable(source Source, ref Ref, at extent, merged calendar) (*table, error) {
	const mostPooledBytes = 4 << 20
	d := tableDecoders.Get().(*tableDecoder)
	encoded, frames, err := read(source, ref, at, d.frames)
	if err != nil {
		return nil, err
	}
	t, err := d.decode(encoded)
	if err != nil {
		return nil, errMalformed(ref)
	}
	if d.frames = frames; t.bytes() <= mostPooledBytes {
		defer tableDecoders.Put(d)
	}
	if merged.length > 0 {
		return merged.daysOf(t), nil
	}
	t.rows = slices.Clone(t.rows)
	return t, nil
}

// decode takes all the columns first, so that the rows, which are many times as large, are written once and in order.
// They stay in the decoder's memory.
func (d *tableDecoder) decode(encoded []byte) (*table, error) {
	in := wire.NewReader(encoded)
	// A batch of 128 numbers takes at least a byte.
	deviceCount, rowCount := in.Uint(), in.Uint()
	if deviceCount > scan.MaxBatchDevices || rowCount == 0 || rowCount > 128*uint64(len(encoded)) {
		return nil, wire.ErrMalformed
	}
	n := int(rowCount)
	t := &table{devices: readDevices(&in, int(deviceCount)), starts: make([]int32, deviceCount+2)}
	d.integers, d.values = resize(d.integers, 11*n), resize(d.values, 6*n)
	integers := func(column int) []int64 { return d.integers[column*n:][:n] }
	values := func(column int) []float64 { return d.values[column*n:][:n] }
	spare, order, sizes, counts, times, lengths, offsets, ends := integers(0), integers(1), integers(2), integers(3), integers(4), integers(5), integers(6), d.integers[7*n:]

	if block.ReadDifferences(&in, spare); !t.sortByDevice(order, spare) {
		return nil, wire.ErrMalformed
	}
	block.ReadTrend(&in, sizes)
	block.ReadTrend(&in, counts)
	readTimes(&in, times)
	readTimes(&in, lengths)

	scale := in.Byte()
	block.ReadDifferences(&in, ends[:n])
	block.ReadNumbers(&in, ends[n:])
	for distances := range slices.Chunk(ends[n:], n) {
		for i, first := range ends[:len(distances)] {
			distances[i] += first
		}
	}
	block.Values(d.values, ends, scale)
	firsts, lasts, least, most, sums, spreads := values(0), values(1), values(2), values(3), values(4), values(5)
	sumScale := in.Byte()
	block.ReadNumbers(&in, spare)
	for i := 0; i < n && sumScale == scale; i++ {
		spare[i] += ends[i] * counts[i]
	}
	block.Values(sums, spare, sumScale)
	scale = in.Byte()
	block.ReadDifferences(&in, spare)
	block.Values(spreads, spare, scale)

	cellsSizes, pages := ends[:n], spare
	if clear(cellsSizes); in.Len() > 0 {
		block.ReadDifferences(&in, cellsSizes)
	}
	cellsOffsets := ends[n : 2*n]
	if !t.layOut(times, sizes, cellsSizes, offsets, cellsOffsets, pages) {
		return nil, wire.ErrMalformed
	}
	d.rows = resize(d.rows, n)
	t.rows = d.rows
	for place, i := range order {
		r := &t.rows[place]
		r.Count, r.Sum, r.Spread, r.Min, r.Max = counts[i], sums[i], spreads[i], least[i], most[i]
		r.FirstTime, r.LastTime, r.First, r.Last = times[i], times[i]+lengths[i], firsts[i], lasts[i]
		r.offset, r.size, r.page, r.cellsOffset, r.cellsSize = offsets[i], int32(sizes[i]), int32(pages[i]), int32(cellsOffsets[i]), int32(cellsSizes[i])
	}
	return t, in.End()
}

// layOut sets t.pages, and each stored row's offsets and page, from their first times and sizes. It reports whether those make sense.
func (t *table) layOut(times, sizes, cellsSizes, offsets, cellsOffsets, pages []int64) bool {
	var offset, cells, pageHour int64
	var cellsPages []int64
	for i, size := range sizes {
		if own := floorDiv(times[i], hour); i == 0 || own != pageHour {
			t.pages, cellsPages, pageHour = append(t.pages, offset), append(cellsPages, cells), own
		}
		offsets[i], cellsOffsets[i], pages[i] = offset, cells-cellsPages[len(cellsPages)-1], int64(len(t.pages)-1)
		if uint64(size|cellsSizes[i]|cellsOffsets[i]) > math.MaxInt32 {
			return false
		}
		offset, cells = offset+size, cells+cellsSizes[i]
	}
	for i := 0; cells > 0 && i < len(cellsPages); i++ {
		t.pages = append(t.pages, offset+cellsPages[i])
	}
	t.pages = append(t.pages, offset+cells)
	return true
}

// sortByDevice sets t.starts from each stored row's device, and order to those rows' positions. It reports whether all the devices exist.
func (t *table) sortByDevice(order, devices []int64) bool {
	for _, device := range devices {
		if uint64(device) >= uint64(len(t.devices)) {
			return false
		}
		t.starts[device+2]++
	}
	for i := 2; i < len(t.starts); i++ {
		t.starts[i] += t.starts[i-1]
	}
	for i, device := range devices {
		order[t.starts[device+1]] = int64(i)
		t.starts[device+1]++
	}
	return true
}
