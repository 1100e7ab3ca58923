package segment

import (
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/tally"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// totalsWidths are those of the levels of a run's totals. Each divides the next, and most buckets that charts ask for are multiples of one.
var totalsWidths = [...]int64{5 * second, minute, 5 * minute, 15 * minute, hour}

const (
	// A level is stored in pages of pageCells, and has at most mostCells.
	pageCells, mostCells = 720, 1 << 17
	// A run has a level if that takes at most a part in levelShare of what its chunks do. That is not tried for cells of under leastCellReadings.
	levelShare, leastCellReadings = 16, 32
	// The devices' own cells serve as well for a run of under leastTotalsDevices.
	leastTotalsDevices = 8
)

// roster says whose readings a run's totals are of, and where those lie. It is immutable.
type roster struct {
	devices []keys.Key
	// times has those of each device's first and last reading.
	times  []scan.Window
	levels [len(totalsWidths)]totalsLevel
}

// totalsLevel has no cells if the run lacks it.
type totalsLevel struct {
	grid
	// pages holds the offset of each, and then the end of the last.
	pages []int64
}

func (t *roster) bytes() int64 {
	const deviceBytes, levelBytes = 64, 256
	return int64(len(t.devices)*deviceBytes + len(t.levels)*levelBytes)
}

// totalsBuilder makes a run's totals. It must foresee all the chunks before it is given their readings.
type totalsBuilder struct {
	roster
	window               scan.Window
	readings, chunkBytes int64
	// finest is the grid of cells, once chosen is set. scale is the highest of the chunks'.
	finest    grid
	chosen    bool
	scale     uint8
	cells     tally.Table
	positions []int32
}

func (b *totalsBuilder) start(devices []keys.Key) {
	*b = totalsBuilder{roster: roster{devices: devices, times: slices.Repeat([]scan.Window{noTimes}, len(devices))}, window: noTimes, cells: b.cells, positions: b.positions}
}

func (b *totalsBuilder) foresee(device int, r *row) {
	widen(&b.times[device], r.FirstTime, r.LastTime)
	widen(&b.window, r.FirstTime, r.LastTime)
	b.readings, b.chunkBytes = b.readings+r.Count, b.chunkBytes+int64(r.chunk.size)
}

// width returns that of the finest level that is worth trying, or 0.
func (b *totalsBuilder) width() int64 {
	if !b.chosen && len(b.devices) >= leastTotalsDevices {
		for i := 0; i < len(totalsWidths) && b.finest.count == 0; i++ {
			b.finest = gridOver(b.window, totalsWidths[i], min(b.readings/leastCellReadings, mostCells))
		}
		b.cells.Reset(b.finest.count, cellFields)
	}
	b.chosen = true
	return b.finest.width
}

// add takes a chunk's readings, and the scale of their values.
func (b *totalsBuilder) add(times []int64, values []float64, scale uint8) {
	width := b.width()
	if width == 0 {
		return
	}
	b.positions, b.scale = resize(b.positions, len(times)), max(b.scale, scale)
	// A float divides far sooner than an integer, and these are small enough for it to be exact.
	start := b.finest.first * width
	for i, time := range times {
		b.positions[i] = int32(float64(time-start) / float64(width))
	}
	b.cells.AddReadings(b.positions, nil, values)
}

// writtenTotals is empty if a run has none.
type writtenTotals struct {
	// roster lacks the offsets of the levels.
	roster []byte
	levels [len(totalsWidths)][]byte
}

func (b *totalsBuilder) finish(c *chunkCoder) (t writtenTotals) {
	if b.width() == 0 {
		return t
	}
	t.roster = appendDevices(wire.AppendUint(nil, len(b.devices)), b.devices)
	for _, of := range [...]func(scan.Window) int64{func(w scan.Window) int64 { return w.From }, func(w scan.Window) int64 { return w.To }} {
		c.integers = c.integers[:0]
		for _, times := range b.times {
			c.integers = append(c.integers, of(times))
		}
		t.roster = appendTimes(t.roster, c.integers)
	}
	g, cells, kept := b.finest, make([]scan.Summary, b.finest.count), false
	b.cells.Summaries(cells)
	for level, width := range totalsWidths {
		var sizes []byte
		if width > g.width {
			g, cells = coarsen(g, cells, gridOver(b.window, width, mostCells))
		}
		for first := 0; width == g.width && first < len(cells); first += pageCells {
			start := len(t.levels[level])
			t.levels[level] = c.appendCells(t.levels[level], cells[first:min(first+pageCells, len(cells))], b.scale)
			sizes = wire.AppendUint(sizes, len(t.levels[level])-start)
		}
		if size := int64(len(t.levels[level])); size == 0 || size > b.chunkBytes/levelShare {
			t.levels[level], t.roster = nil, wire.AppendUint(t.roster, 0)
		} else {
			t.roster, kept = append(wire.AppendInt(wire.AppendUint(t.roster, g.count), g.first), sizes...), true
		}
	}
	if !kept {
		return writtenTotals{}
	}
	return t
}

// coarsen merges cells into those of a wider grid over the same times.
func coarsen(fine grid, cells []scan.Summary, coarse grid) (grid, []scan.Summary) {
	merged := make([]scan.Summary, coarse.count)
	for i := range cells {
		if cells[i].Count > 0 {
			block.Merge(&merged[floorDiv(fine.window(i).From, coarse.width)-coarse.first], &cells[i], cellFields)
		}
	}
	return coarse, merged
}

// placed returns the whole roster, given where the levels lie.
func (t *writtenTotals) placed(offsets [len(totalsWidths)]int64) []byte {
	whole := slices.Clip(t.roster)
	for level, offset := range offsets {
		if len(t.levels[level]) > 0 {
			whole = wire.AppendInt(whole, offset)
		}
	}
	return whole
}

func readRoster(encoded []byte) (*roster, error) {
	in := wire.NewReader(encoded)
	count := in.Uint()
	if count > scan.MaxBatchDevices {
		return nil, wire.ErrMalformed
	}
	t := &roster{devices: readDevices(&in, int(count)), times: make([]scan.Window, count)}
	var firsts, lasts [scan.MaxBatchDevices]int64
	readTimes(&in, firsts[:count])
	readTimes(&in, lasts[:count])
	for i := range t.times {
		t.times[i] = scan.Window{From: firsts[i], To: lasts[i]}
	}
	for level, width := range totalsWidths {
		cells := in.Uint()
		if cells == 0 {
			continue
		}
		first := in.Int()
		if cells > mostCells || first < -farthest/width-1 || first > farthest/width {
			return nil, wire.ErrMalformed
		}
		pages := make([]int64, 1+(cells+pageCells-1)/pageCells)
		for i := range pages[1:] {
			pages[i+1] = pages[i] + int64(uint32(in.Uint()))
		}
		t.levels[level] = totalsLevel{grid{width, first, int(cells)}, pages}
	}
	for _, level := range t.levels {
		if level.count > 0 {
			offset := in.Int()
			for i := range level.pages {
				level.pages[i] += offset
			}
		}
	}
	return t, in.End()
}

// roster returns that of a run which has totals. Those of a line lie together, and are read at once.
func (f Files) roster(ref Ref, at extent) (*roster, error) {
	return cached(f, cacheKey{id: ref.ID, offset: at.offset, size: rosterSize}, func() (*roster, error) {
		encoded, _, err := read(Buffered{f, f.Cache, tablePieceBytes}, ref, at, nil)
		if err != nil {
			return nil, err
		}
		t, err := readRoster(encoded)
		if err != nil {
			return nil, errMalformed(ref)
		}
		return t, nil
	})
}
