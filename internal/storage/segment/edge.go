package segment

import (
	"math"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/values/wire"
)

// This file sums up a chunk that one end of a window cuts. It decodes the times only where that end lies.

// suitsCut reports whether an item is such a chunk, with much of it on the wanted side.
func (r *Reader) suitsCut(x *item) bool {
	q := &r.query
	if x.level != chunkLevel || !q.Summaries || q.Only == 0 || q.Only&^cellFields != 0 || x.row.Count <= block.BatchNumbers {
		return false
	}
	inner, whole := intersect(x.Window, q.summarized), x.row.window()
	return inner.From <= inner.To && (inner.From == whole.From) != (inner.To == whole.To) &&
		uint64(inner.To-inner.From) >= uint64(whole.To-whole.From)/8 && q.inOneBucket(inner) && len(r.deletedIn(x)) == 0
}

// sumCut returns its summary. If the query wants some readings beside those that it may summarize, the piece has them too.
func (r *Reader) sumCut(x item) (Piece, error) {
	q, p, beside := &r.query, &r.parts[x.part], &r.merged
	r.remote.r, r.remote.current = r, nil
	chunk, err := r.pages.bytesAt(&r.remote, p, x.row, false)
	if err != nil {
		return Piece{}, err
	}
	wanted, inner := intersect(x.Window, q.Window), intersect(x.Window, q.summarized)
	isStartCut, edge := inner.From > x.row.FirstTime, scan.Window{From: inner.To + 1, To: max(wanted.To, inner.To+1)}
	if isStartCut {
		edge = scan.Window{From: min(wanted.From, inner.From-1), To: inner.From - 1}
	}
	beside.times, beside.values = beside.times[:0], beside.values[:0]
	before, err := r.coder.read(beside, chunk, &x.row.Summary, edge)
	first, end := 0, before
	if isStartCut {
		first, end = before+len(beside.times), int(x.row.Count)
	}
	if r.sum = (scan.Summary{}); err == nil {
		err = r.coder.sumValues(&r.sum, chunk, &x.row.Summary, first, end, q.Only)
	}
	if err != nil {
		return Piece{}, errMalformed(p.Ref)
	}
	r.sum.FirstTime, r.sum.LastTime = inner.From, inner.To
	i, j := positionsOf(beside.times, wanted)
	return Piece{Summary: &r.sum, Times: beside.times[i:j], Values: beside.values[i:j]}, nil
}

// sumValues sets s, which must be empty, to the summary of a chunk's values from one position up to another. One of those is an end of the chunk.
func (c *chunkCoder) sumValues(s *scan.Summary, chunk []byte, of *scan.Summary, first, end int, need scan.Need) error {
	count := int(of.Count)
	if first >= end || end > count {
		return wire.ErrMalformed
	}
	in := wire.NewReader(chunk)
	_, _, scale := in.Uint(), in.Bytes(), in.Byte()
	// Below this, the row's sum tells that of the integers exactly. Those subtract exactly, so it is enough to add up the shorter side.
	const largest = 1 << 50
	factor := math.Pow10(int(scale))
	byIntegers := need&^(scan.NeedCount|scan.NeedSum) == 0 && scale <= block.MaxDecimals && max(of.Max, -of.Min)*factor*float64(count) < largest
	from, to := first, end
	switch {
	case !byIntegers || 2*(end-first) <= count:
	case first == 0:
		from, to = end, count
	default:
		from, to = 0, first
	}
	skipped, trend := from/block.BatchNumbers, block.OpenTrend(&in)
	c.integers = resize(c.integers, min((to+block.BatchNumbers-1)/block.BatchNumbers*block.BatchNumbers, count))
	trend.Skip(&in, skipped)
	trend.Read(&in, c.integers[skipped*block.BatchNumbers:])
	if !byIntegers {
		c.values = resize(c.values, to-from)
		block.Values(c.values, c.integers[from:to], scale)
		block.AddValues(s, c.values, need)
		return in.Err()
	}
	var total int64
	for _, integer := range c.integers[from:to] {
		total += integer
	}
	if from != first || to != end {
		total = int64(math.Round(of.Sum*factor)) - total
	}
	s.Count, s.Sum = int64(end-first), block.Unscale(total, scale)
	return in.Err()
}
