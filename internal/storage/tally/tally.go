// Package tally summarizes readings into many cells at once, such as one for each device or
// for each bucket of time.
//
// Readings and other cells may be added in any order, and nothing is ever subtracted. Each
// kind of figure lies in a list of its own, so a query touches only what it needs.
//
// A Table belongs to one goroutine while it changes. After that any number may read it.
package tally

import (
	"math"
	"slices"
	"unsafe"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/prefetch"
)

const needEnds = scan.NeedEnds | scan.NeedLast

// Table is a list of cells, each of which summarizes some readings.
type Table struct {
	// A list that is not needed is empty. totals is always kept.
	totals   []total
	extremes []extremes
	moments  []moments
	ends     []ends
}

type total struct {
	count int64
	sum   float64
}

// extremes holds ranks, which compare without a branch.
type extremes struct{ least, most int64 }

type ends struct {
	firstTime, lastTime int64
	first, last         float64
}

// rank numbers floats in PostgreSQL's order, which has NaN last.
func rank(value float64) int64 {
	if value != value {
		return math.MaxInt64
	}
	return flip(int64(math.Float64bits(value)))
}

func unrank(rank int64) float64 { return math.Float64frombits(uint64(flip(rank))) }

// flip reverses the order of the negative numbers.
func flip(bits int64) int64 { return bits ^ int64(uint64(bits>>63)>>1) }

// Reset makes the table n empty cells that keep what is needed.
func (t *Table) Reset(n int, need scan.Need) {
	t.totals, t.extremes, t.moments, t.ends = t.totals[:0], t.extremes[:0], t.moments[:0], t.ends[:0]
	t.Extend(n, need)
}

// Extend adds empty cells until there are n. It is given the need that Reset was.
func (t *Table) Extend(n int, need scan.Need) {
	t.totals = extended(t.totals, n, true, total{})
	t.extremes = extended(t.extremes, n, need&scan.NeedExtremes != 0, extremes{math.MaxInt64, math.MinInt64})
	t.moments = extended(t.moments, n, need&scan.NeedSpread != 0, moments{})
	t.ends = extended(t.ends, n, need&needEnds != 0, ends{firstTime: math.MaxInt64, lastTime: math.MinInt64})
}

func extended[T any](list []T, n int, needed bool, empty T) []T {
	if !needed {
		return list
	}
	old := len(list)
	list = slices.Grow(list, n-old)[:n]
	for i := old; i < n; i++ {
		list[i] = empty
	}
	return list
}

// Keeps returns all that the table can tell.
func (t *Table) Keeps() scan.Need {
	need := scan.NeedCount | scan.NeedSum
	if len(t.extremes) > 0 {
		need |= scan.NeedExtremes
	}
	if len(t.moments) > 0 {
		need |= scan.NeedSpread
	}
	if len(t.ends) > 0 {
		need |= needEnds
	}
	return need
}

// Len returns the number of cells.
func (t *Table) Len() int { return len(t.totals) }

// Count returns how many readings a cell has.
func (t *Table) Count(cell int) int64 { return t.totals[cell].count }

// Bytes returns the size of the cells.
func (t *Table) Bytes() int {
	return size(t.totals) + size(t.extremes) + size(t.moments) + size(t.ends)
}

func size[T any](list []T) int { return cap(list) * int(unsafe.Sizeof(list[0])) }

// AddReadings adds reading i to cells[i]. A table that keeps no ends needs no times.
func (t *Table) AddReadings(cells []int32, times []int64, values []float64) {
	values = values[:len(cells)]
	// A run of readings for one cell is best added up in registers. Where there are none, looking for them only costs.
	if len(cells) > 3 && (cells[0] == cells[1] || cells[2] == cells[3]) {
		t.addRuns(cells, values)
	} else {
		t.addScattered(cells, values)
	}
	if all := t.moments; len(all) > 0 {
		for i, cell := range cells {
			m := &all[cell]
			if m.add(values[i]); isPowerOfTwo(m.count) && m.count >= fewValues {
				m.recenter()
			}
		}
	}
	if len(t.ends) > 0 {
		for i, cell := range cells {
			t.ends[cell].merge(&ends{times[i], times[i], values[i], values[i]})
		}
	}
}

func (t *Table) addScattered(cells []int32, values []float64) {
	totals, all, values := t.totals, t.extremes, values[:len(cells)]
	if len(all) == 0 {
		for i, cell := range cells {
			totals[cell].add(total{1, values[i]})
		}
		return
	}
	for i, cell := range cells {
		r := rank(values[i])
		totals[cell].add(total{1, values[i]})
		all[cell].merge(extremes{r, r})
	}
}

func (t *Table) addRuns(cells []int32, values []float64) {
	values = values[:len(cells)]
	for i := 0; i < len(cells) && len(t.extremes) == 0; {
		cell, first, sum := cells[i], i, values[i]
		for i++; i < len(cells) && cells[i] == cell; i++ {
			sum += values[i]
		}
		t.totals[cell].add(total{int64(i - first), sum})
	}
	for i := 0; i < len(cells) && len(t.extremes) > 0; {
		cell, first, sum, least := cells[i], i, values[i], rank(values[i])
		most := least
		for i++; i < len(cells) && cells[i] == cell; i++ {
			r := rank(values[i])
			sum, least, most = sum+values[i], min(least, r), max(most, r)
		}
		t.totals[cell].add(total{int64(i - first), sum})
		t.extremes[cell].merge(extremes{least, most})
	}
}

// AddTotal adds some readings to a cell of a table that keeps only counts and sums.
func (t *Table) AddTotal(cell, count int, sum float64) { t.totals[cell].add(total{int64(count), sum}) }

// AddSummary adds the readings of a summary to a cell.
func (t *Table) AddSummary(cell int, s *scan.Summary) {
	if s.Count == 0 {
		return
	}
	t.totals[cell].add(total{s.Count, s.Sum})
	if len(t.extremes) > 0 {
		t.extremes[cell].merge(extremes{rank(s.Min), rank(s.Max)})
	}
	if len(t.moments) > 0 {
		count := float64(s.Count)
		mean := s.Sum / count
		rounding := math.FMA(-mean, count, s.Sum)
		t.moments[cell].merge(&moments{count, mean, rounding, s.Spread + rounding*rounding/count})
	}
	if len(t.ends) > 0 {
		t.ends[cell].merge(&ends{s.FirstTime, s.LastTime, s.First, s.Last})
	}
}

func (t *total) add(other total) { t.count, t.sum = t.count+other.count, t.sum+other.sum }

func (e *extremes) merge(other extremes) {
	e.least, e.most = min(e.least, other.least), max(e.most, other.most)
}

func (e *ends) merge(other *ends) {
	if other.firstTime < e.firstTime {
		e.firstTime, e.first = other.firstTime, other.first
	}
	if other.lastTime > e.lastTime {
		e.lastTime, e.last = other.lastTime, other.last
	}
}

// Move names a cell of one table, and the cell of another to which it is added.
type Move struct{ From, To uint8 }

// AddCells adds cells of a table that keeps at least as much, with each move's To counted from
// base. It ignores moves from past that table's end.
func (t *Table) AddCells(base int, from *Table, moves []Move) {
	totals, theirs := t.totals[base:], from.totals
	for _, m := range moves {
		if uint(m.From) < uint(len(theirs)) {
			totals[m.To].add(theirs[m.From])
		}
	}
	if len(t.extremes) > 0 {
		own, theirs := t.extremes[base:], from.extremes
		for _, m := range moves {
			if uint(m.From) < uint(len(theirs)) {
				own[m.To].merge(theirs[m.From])
			}
		}
	}
	if len(t.moments) > 0 {
		own, theirs := t.moments[base:], from.moments
		for _, m := range moves {
			if uint(m.From) < uint(len(theirs)) {
				own[m.To].merge(&theirs[m.From])
			}
		}
	}
	if len(t.ends) > 0 {
		own, theirs := t.ends[base:], from.ends
		for _, m := range moves {
			if uint(m.From) < uint(len(theirs)) {
				own[m.To].merge(&theirs[m.From])
			}
		}
	}
}

// AddRun adds the cells from first up to end of a table that keeps at least as much, in order, to
// those from base on.
func (t *Table) AddRun(base int, from *Table, first, end int) {
	for i, theirs := range from.totals[first:end] {
		t.totals[base+i].add(theirs)
	}
	for i := 0; i < end-first && len(t.extremes) > 0; i++ {
		t.extremes[base+i].merge(from.extremes[first+i])
	}
	for i := 0; i < end-first && len(t.moments) > 0; i++ {
		t.moments[base+i].merge(&from.moments[first+i])
	}
	for i := 0; i < end-first && len(t.ends) > 0; i++ {
		t.ends[base+i].merge(&from.ends[first+i])
	}
}

// Prefetch starts to load what a table with the given need takes of the cells from first up to end.
func (t *Table) Prefetch(first, end int, need scan.Need) {
	end, need = min(end, len(t.totals)), need&t.Keeps()
	if first >= end {
		return
	}
	prefetch.Slice(t.totals[first:end])
	if need&scan.NeedExtremes != 0 {
		prefetch.Slice(t.extremes[first:end])
	}
	if need&scan.NeedSpread != 0 {
		prefetch.Slice(t.moments[first:end])
	}
}

// Summaries sets out[i] to cell i.
func (t *Table) Summaries(out []scan.Summary) {
	out = out[:len(t.totals)]
	for i, sum := range t.totals {
		out[i] = scan.Summary{Count: sum.count, Sum: sum.sum}
	}
	for i, e := range t.extremes {
		out[i].Min, out[i].Max = unrank(e.least), unrank(e.most)
	}
	for i, m := range t.moments {
		// Whoever merges spreads takes the means from the sums, so those need all the digits that can be had.
		out[i].Spread, out[i].Sum = m.spread(), m.betterSum(out[i].Sum)
	}
	for i, e := range t.ends {
		out[i].FirstTime, out[i].LastTime, out[i].First, out[i].Last = e.firstTime, e.lastTime, e.first, e.last
	}
}
