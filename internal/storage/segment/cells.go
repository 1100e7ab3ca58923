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

// gridOfRow returns the finest in which a row's cells take about a tenth as much as their readings, or less. The rule is part of the format.
func gridOfRow(r *row) grid {
	for _, rule := range [...]struct{ width, leastReadings int64 }{{minute, 48}, {5 * minute, 24}, {15 * minute, 24}, {hour, 24}} {
		// The cells at its ends may be nearly empty.
		if g := gridOver(r.window(), rule.width, min(r.Count/rule.leastReadings+1, mostCells)); g.count > 0 {
			return g
		}
	}
	return grid{}
}

// cellsBuilder makes those of one row.
type cellsBuilder struct {
	grid  grid
	cells []scan.Summary
	// scale is the highest of the chunks'.
	scale uint8
}

// start reports whether a row has cells. It has none if it lies in one, which it stands for.
func (b *cellsBuilder) start(r *row) bool {
	g := gridOfRow(r)
	if g.count < 2 {
		g.count = 0
	}
	b.startGrid(g)
	return g.count > 0
}

func (b *cellsBuilder) startGrid(g grid) {
	b.grid, b.scale, b.cells = g, 0, resize(b.cells, g.count)
	clear(b.cells)
}

// positionOf returns that of a time's cell, or of the last if it has none.
func (b *cellsBuilder) positionOf(time int64) int {
	return int(min(uint64(time-b.grid.window(0).From)/uint64(b.grid.width), uint64(len(b.cells)-1)))
}

// add takes the readings of one of the row's chunks, and the scale of their values.
func (b *cellsBuilder) add(times []int64, values []float64, scale uint8) {
	for b.scale = max(b.scale, scale); len(times) > 0 && len(b.cells) > 0; {
		i := b.positionOf(times[0])
		last := b.grid.window(i).To
		n := max(sort.Search(len(times), func(k int) bool { return times[k] > last }), 1)
		block.AddValues(&b.cells[i], values[:n], cellFields)
		times, values = times[n:], values[n:]
	}
}

func (b *cellsBuilder) append(dst []byte, c *chunkCoder) []byte {
	if len(b.cells) == 0 {
		return dst
	}
	return c.appendCells(dst, b.cells, b.scale)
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

// suitsCells reports whether an item is a row whose cells would spare the query some work.
func (r *Reader) suitsCells(x *item) bool {
	q := &r.query
	if q.Only == 0 || !x.isWhole() || x.row.cells.size == 0 {
		return false
	}
	g, wanted := gridOfRow(x.row), intersect(x.Window, q.summarized)
	least := 2 * g.width
	if x.level == dayLevel {
		// A day's cells take as long to read as an hour's readings. Its hours are quicker than either, once their leaves are loaded.
		least = max(least, (x.To-x.From)/(day/hour))
		if byHours := q.Width%hour == 0 && (q.Width == 0 || q.Origin%hour == 0); byHours && r.pages.wide {
			return false
		} else if byHours {
			least *= 2
		}
	}
	return g.count > 0 && q.takesCells(g.width) && (wanted == x.Window || wanted.To-wanted.From >= least) && len(r.deletedIn(x)) == 0
}

// openCells makes a row's slices pending: its cells that lie in the window, and its readings on either side of those.
func (r *Reader) openCells(x item) error {
	q, p := &r.query, &r.parts[x.part]
	r.remote.r, r.remote.current = r, nil
	encoded, err := r.pages.bytesAt(&r.remote, p, x.row, true)
	if err != nil {
		return err
	}
	cells, err := r.coder.readCells(encoded, gridOfRow(x.row), q.Only)
	if err != nil || len(cells) < 2 {
		return errMalformed(p.Ref)
	}
	cells[0].FirstTime, cells[len(cells)-1].LastTime = x.From, x.To
	r.cells, r.cluster = cellPage(cells).within(q.summarized), r.cluster[:0]
	// With no such cell, the slices part after the first, so that neither is all of the row.
	inner := scan.Window{From: cells[0].LastTime + 1, To: cells[0].LastTime}
	if len(r.cells) > 0 {
		inner = scan.Window{From: r.cells[0].FirstTime, To: r.cells[len(r.cells)-1].LastTime}
	}
	for _, slice := range [...]item{
		{scan.Window{From: x.From, To: inner.From - 1}, x.row, x.part, x.level},
		{Window: inner, level: cellsLevel},
		{scan.Window{From: inner.To + 1, To: x.To}, x.row, x.part, x.level},
	} {
		if slice.From <= slice.To && overlap(slice.Window, q.Window) {
			r.cluster = append(r.cluster, slice)
		}
	}
	r.push(r.cluster)
	return nil
}
