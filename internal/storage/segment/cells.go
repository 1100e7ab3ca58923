package segment

import (
	"math"
	"sort"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/values/wire"
)

// cellFields is what a cell has.
const cellFields = scan.NeedCount | scan.NeedSum | scan.NeedExtremes | scan.NeedSpread

// Times beyond farthest have no cells, so that the ends of none overflow.
const farthest = 1 << 60

// grid is some cells in a row. Cell n holds the times from n*width on.
type grid struct {
	width, first int64
	count        int
}

// gridOver returns the cells that overlap a window, or none if they are over a limit.
func gridOver(w scan.Window, width, most int64) grid {
	first, last := floorDiv(w.From, width), floorDiv(w.To, width)
	if w.From < -farthest || w.To > farthest || last < first || last-first >= most {
		return grid{}
	}
	return grid{width, first, int(last - first + 1)}
}

// window returns the times of the cell at a position.
func (g grid) window(i int) scan.Window {
	from := (g.first + int64(i)) * g.width
	return scan.Window{From: from, To: from + g.width - 1}
}

// gridOfChunk returns the finest in which the cells take about a tenth as much as their readings, or less. The rule is part of the format.
func gridOfChunk(w scan.Window, readings int64) grid {
	for _, rule := range [...]struct{ width, leastReadings int64 }{{minute, 48}, {5 * minute, 24}, {15 * minute, 24}, {hour, 24}} {
		// The cells at its ends may be nearly empty.
		if g := gridOver(w, rule.width, readings/rule.leastReadings+1); g.count > 0 {
			return g
		}
	}
	return grid{}
}

// appendChunkCells appends nothing if the chunk lies in one cell, which its row stands for.
func (c *chunkCoder) appendChunkCells(dst []byte, times []int64, values []float64, scale uint8) []byte {
	g := gridOfChunk(scan.Window{From: times[0], To: times[len(times)-1]}, int64(len(times)))
	if g.count < 2 {
		return dst
	}
	c.cells = resize(c.cells, g.count)
	clear(c.cells)
	for i := range c.cells {
		last := g.window(i).To
		if n := sort.Search(len(times), func(k int) bool { return times[k] > last }); n > 0 {
			block.AddValues(&c.cells[i], values[:n], cellFields)
			times, values = times[n:], values[n:]
		}
	}
	return c.appendCells(dst, c.cells, scale)
}

// A cell of decimals is stored in whole numbers of their last place, which need few bits: its sum, and the sum of its squared
// distances from the whole number nearest to its mean. Rounding to those takes away only the errors of the arithmetic.

// notWhole is the scale of cells whose sums and spreads are stored as they are.
const notWhole = 0xff

// wholeScale returns the scale at which to store cells whose readings are all of some scale, or of a lower decimal one.
func wholeScale(cells []scan.Summary, scale uint8) uint8 {
	if scale > block.MaxDecimals {
		return notWhole
	}
	// Below this, adding up a cell errs by far less than a unit.
	const largest = 1 << 42
	factor := math.Pow10(int(scale))
	for i := range cells {
		if c := &cells[i]; c.Count > 0 && (max(c.Max, -c.Min)*factor*float64(c.Count) >= largest || math.Abs(c.Sum*factor-math.Round(c.Sum*factor)) > 0.1) {
			return notWhole
		}
	}
	return scale
}

// offCentre returns by how much the squared distances from that whole number exceed those from the mean.
func offCentre(sum float64, count int64) float64 {
	rest := sum - math.Round(sum/float64(count))*float64(count)
	return rest * rest / float64(count)
}

// appendCells stores cells by columns.
func (c *chunkCoder) appendCells(dst []byte, cells []scan.Summary, scale uint8) []byte {
	c.integers, scale = resize(c.integers, len(cells)), wholeScale(cells, scale)
	for i := range cells {
		c.integers[i] = cells[i].Count
	}
	dst = block.AppendDifferences(append(dst, scale), c.integers)
	sum, spread := func(s *scan.Summary) float64 { return s.Sum }, func(s *scan.Summary) float64 { return s.Spread }
	if scale != notWhole {
		// Going through an integer turns -0 into 0.
		factor := math.Pow10(int(scale))
		sum = func(s *scan.Summary) float64 { return float64(int64(math.Round(s.Sum * factor))) }
		spread = func(s *scan.Summary) float64 { return math.Round(s.Spread*factor*factor + offCentre(sum(s), s.Count)) }
	}
	for _, of := range [...]func(*scan.Summary) float64{sum, func(s *scan.Summary) float64 { return s.Min }, func(s *scan.Summary) float64 { return s.Max }, spread} {
		c.values = c.values[:0]
		for i := range cells {
			if cells[i].Count > 0 {
				c.values = append(c.values, of(&cells[i]))
			}
		}
		if len(c.values) > 0 {
			integers, own := c.encoder.Integers(c.values)
			dst = block.AppendDifferences(append(dst, own), integers)
		}
	}
	return dst
}

// readCells returns those of a grid's cells that have readings, with their times. They are valid until the next call.
func (c *chunkCoder) readCells(encoded []byte, g grid, need scan.Need) ([]scan.Summary, error) {
	in := wire.NewReader(encoded)
	scale := in.Byte()
	c.integers, c.cells = resize(c.integers, g.count), resize(c.cells, g.count)
	block.ReadDifferences(&in, c.integers)
	n := 0
	for i, count := range c.integers {
		if w := g.window(i); count > 0 {
			cell := &c.cells[n]
			cell.Count, cell.FirstTime, cell.LastTime, cell.Min, cell.Max, cell.Spread, n = count, w.From, w.To, 0, 0, 0, n+1
		}
	}
	if n == 0 {
		return nil, in.Err()
	}
	cells := c.cells[:n]
	for i, sum := range c.readColumn(&in, n) {
		cells[i].Sum = sum
	}
	if need&(scan.NeedExtremes|scan.NeedSpread) != 0 {
		for i, least := range c.readColumn(&in, n) {
			cells[i].Min = least
		}
		for i, most := range c.readColumn(&in, n) {
			cells[i].Max = most
		}
	}
	if need&scan.NeedSpread != 0 {
		for i, spread := range c.readColumn(&in, n) {
			cells[i].Spread = spread
		}
	}
	if scale != notWhole {
		factor := math.Pow10(int(scale))
		for i := range cells {
			cell := &cells[i]
			if need&scan.NeedSpread != 0 {
				cell.Spread = max(0, cell.Spread-offCentre(cell.Sum, cell.Count)) / (factor * factor)
			}
			cell.Sum /= factor
		}
	}
	return cells, in.Err()
}

func (c *chunkCoder) readColumn(in *wire.Reader, n int) []float64 {
	scale := in.Byte()
	c.values = resize(c.values, n)
	block.ReadDifferences(in, c.integers[:n])
	block.Values(c.values, c.integers[:n], scale)
	return c.values
}

// suitsCells reports whether an item is a chunk whose cells would spare the query some decoding.
func (r *Reader) suitsCells(x *item) bool {
	if x.level != chunkLevel || x.row.cellsSize == 0 || r.query.Only == 0 {
		return false
	}
	g, wanted := gridOfChunk(x.Window, x.row.Count), intersect(x.Window, r.query.Window)
	return g.count > 0 && r.query.takesCells(g.width) && (wanted == x.Window || wanted.To-wanted.From >= 2*g.width) && len(r.deletedIn(x)) == 0
}

// openChunk makes a chunk's slices pending: a summary of its whole cells in each bucket, and its readings on either side of those.
func (r *Reader) openChunk(x item) error {
	q, p := &r.query, &r.parts[x.part]
	r.remote.r, r.remote.current = r, nil
	encoded, err := r.pages.bytesAt(&r.remote, p, x.row.cells(p.pages))
	if err != nil {
		return err
	}
	cells, err := r.coder.readCells(encoded, gridOfChunk(x.Window, x.row.Count), q.Only)
	if err != nil {
		return errMalformed(p.Ref)
	}
	before, after := noTimes, noTimes
	r.cells, r.cluster = r.cells[:0], r.cluster[:0]
	for i := range cells {
		cell := &cells[i]
		own, n := intersect(scan.Window{From: cell.FirstTime, To: cell.LastTime}, x.Window), len(r.cells)
		switch {
		case !overlap(own, q.Window):
		case own.From < q.Window.From:
			before = own
		case own.To > q.Window.To:
			after = own
		case n > 0 && (q.Width == 0 || q.Width > own.To-r.cells[n-1].FirstTime && q.inOneBucket(scan.Window{From: r.cells[n-1].FirstTime, To: own.To})):
			block.Merge(&r.cells[n-1].Summary, cell, q.Only)
			r.cells[n-1].LastTime = own.To
		default:
			cell.FirstTime, cell.LastTime = own.From, own.To
			r.cells = append(r.cells, row{Summary: *cell})
		}
	}
	if before != noTimes {
		r.cluster = append(r.cluster, item{before, x.row, x.part, sliceLevel})
	}
	for i := range r.cells {
		r.cluster = append(r.cluster, item{r.cells[i].window(), &r.cells[i], x.part, sliceLevel})
	}
	if after != noTimes {
		r.cluster = append(r.cluster, item{after, x.row, x.part, sliceLevel})
	}
	r.push(r.cluster)
	return nil
}
