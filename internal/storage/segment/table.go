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

// row is the summary of one device's chunk, or of its chunks that start on one day. A day's chunk has no size.
type row struct {
	scan.Summary
	chunk, cells place
}

// place is where a chunk or some cells lie. They start the last ahead bytes of their page, the rest of which is of the next devices.
type place struct {
	offset      int64
	size, ahead int32
}

func (p place) extent() extent { return extent{p.offset, int64(p.size)} }

func (r *row) window() scan.Window { return scan.Window{From: r.FirstTime, To: r.LastTime} }

// table is a run's days, or its chunks, or those of one leaf. It is immutable.
type table struct {
	devices []keys.Key
	// rows[starts[d]:starts[d+1]] are device d's, oldest first.
	starts []int32
	rows   []row
	// readings counts those of the rows. borrows says that the devices belong to another table.
	readings int64
	borrows  bool
}

func (t *table) of(device int) []row { return t.rows[t.starts[device]:t.starts[device+1]] }

func (t *table) bytes() int64 {
	deviceBytes := int64(48)
	if t.borrows {
		deviceBytes = 4
	}
	return int64(len(t.rows))*int64(unsafe.Sizeof(row{})) + int64(len(t.devices))*deviceBytes
}

// layout is what a table leaves unsaid.
type layout struct {
	// start is the offset of its first chunk or, if it has days, of their cells.
	start  int64
	isDays bool
	// devices are those of a leaf.
	devices []keys.Key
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
	dst = block.AppendTrend(dst, c.column(rows, func(_ int, r *placedRow) int64 { return int64(r.chunk.size) }), false)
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
	if slices.ContainsFunc(rows, func(r placedRow) bool { return r.cells.size > 0 }) {
		dst = block.AppendDifferences(dst, c.column(rows, func(_ int, r *placedRow) int64 { return int64(r.cells.size) }))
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
	places   []place
	// merged is the last table that merger was given.
	merged table
	merger dayMerger
}

var tableDecoders = sync.Pool{New: func() any { return new(tableDecoder) }}

// decodeTables reads an extent, and lends a decoder for the tables in it.
func decodeTables(source Source, ref Ref, at extent, decode func(d *tableDecoder, encoded []byte) error) error {
	const mostPooledNumbers, rowNumbers = 1 << 19, int(unsafe.Sizeof(placedRow{}) / 8)
	d := tableDecoders.Get().(*tableDecoder)
	encoded, frames, err := read(source, ref, at, d.frames)
	if err != nil {
		return err
	}
	if decode(d, encoded) != nil {
		return errMalformed(ref)
	}
	if d.frames = frames; cap(d.integers)+cap(d.frames)/8+rowNumbers*cap(d.merger.rows) <= mostPooledNumbers {
		tableDecoders.Put(d)
	}
	return nil
}

func loadTable(source Source, ref Ref, at extent, l layout) (t *table, _ error) {
	err := decodeTables(source, ref, at, func(d *tableDecoder, encoded []byte) (err error) {
		t, err = d.decode(encoded, l)
		return err
	})
	return t, err
}

func (d *tableDecoder) decode(encoded []byte, l layout) (*table, error) {
	t := new(table)
	return t, d.decodeInto(t, encoded, l)
}

// merge gives a table to the decoder's merger.
func (d *tableDecoder) merge(encoded []byte, l layout) error {
	err := d.decodeInto(&d.merged, encoded, l)
	if err == nil {
		d.merger.add(&d.merged)
	}
	return err
}

// decodeInto reuses the memory of t. It takes all the columns first, so that the rows, which are many times as large, are written once and in order.
func (d *tableDecoder) decodeInto(t *table, encoded []byte, l layout) error {
	in := wire.NewReader(encoded)
	// A batch of 128 numbers takes at least a byte.
	deviceCount, rowCount := in.Uint(), in.Uint()
	if deviceCount > scan.MaxBatchDevices || rowCount == 0 || rowCount > 128*uint64(len(encoded)) {
		return wire.ErrMalformed
	}
	n := int(rowCount)
	*t = table{devices: l.devices, borrows: l.devices != nil, starts: t.starts[:0], rows: t.rows}
	if !t.borrows {
		t.devices = readDevices(&in, int(deviceCount))
	}
	t.starts = append(t.starts, make([]int32, len(t.devices)+2)...)
	d.integers, d.values = resize(d.integers, 10*n), resize(d.values, 6*n)
	integers := func(column int) []int64 { return d.integers[column*n:][:n] }
	values := func(column int) []float64 { return d.values[column*n:][:n] }
	spare, order, sizes, counts, times, lengths, ends := integers(0), integers(1), integers(2), integers(3), integers(4), integers(5), d.integers[6*n:]

	if block.ReadDifferences(&in, spare); !t.sortByDevice(order, spare) {
		return wire.ErrMalformed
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

	cellsSizes := spare
	if clear(cellsSizes); in.Len() > 0 {
		block.ReadDifferences(&in, cellsSizes)
	}
	d.places = resize(d.places, 2*n)
	chunks, cells := d.places[:n], d.places[n:]
	if !l.locate(chunks, cells, times, sizes, cellsSizes) {
		return wire.ErrMalformed
	}
	t.rows = resize(t.rows, n)
	for position, i := range order {
		r := &t.rows[position]
		r.Count, r.Sum, r.Spread, r.Min, r.Max = counts[i], sums[i], spreads[i], least[i], most[i]
		r.FirstTime, r.LastTime, r.First, r.Last = times[i], times[i]+lengths[i], firsts[i], lasts[i]
		r.chunk, r.cells, t.readings = chunks[i], cells[i], t.readings+counts[i]
	}
	return in.End()
}

// locate sets the places of the stored rows, from their first times and sizes, and reports whether those make sense.
// A page is the chunks that start in one hour, or their cells, or the cells of all the days.
func (l layout) locate(chunks, cells []place, times, sizes, cellsSizes []int64) bool {
	if l.isDays {
		clear(sizes)
	}
	var total, cellsTotal int64
	for i, size := range sizes {
		if uint64(size|cellsSizes[i]) > math.MaxInt32 {
			return false
		}
		total, cellsTotal = total+size, cellsTotal+cellsSizes[i]
	}
	offset, cellsOffset := l.start+total, l.start+total+cellsTotal
	end, cellsEnd, pageStart := offset, cellsOffset, int64(math.MaxInt64)
	for i := len(sizes) - 1; i >= 0; i-- {
		if times[i] < pageStart && !l.isDays {
			end, cellsEnd, pageStart = offset, cellsOffset, floorDiv(times[i], hour)*hour
		}
		offset, cellsOffset = offset-sizes[i], cellsOffset-cellsSizes[i]
		chunks[i] = place{offset, int32(sizes[i]), int32(min(end-offset, math.MaxInt32))}
		cells[i] = place{cellsOffset, int32(cellsSizes[i]), int32(min(cellsEnd-cellsOffset, math.MaxInt32))}
	}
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
