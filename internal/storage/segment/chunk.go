package segment

import (
	"slices"
	"sort"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/values/wire"
)

const (
	second = int64(time.Second / time.Microsecond)
	minute = 60 * second
	hour   = 60 * minute
	day    = 24 * hour
	// A chunk ends on the hour once it has hourCount readings, at midnight once it has dayCount, and otherwise at
	// maxCount. Readers rely only on the last.
	hourCount, dayCount, maxCount = 128, 16, block.MaxCount
)

// floorDiv numbers the periods of some length from the one that starts at 0.
func floorDiv(time, length int64) int64 {
	if time%length < 0 {
		return time/length - 1
	}
	return time / length
}

// firstChunk returns how many of some times belong in one chunk. If that is all, more might.
func firstChunk(times []int64) int {
	times = times[:min(len(times), maxCount)]
	count := len(times)
	for _, rule := range [...]struct {
		least  int
		length int64
	}{{hourCount, hour}, {dayCount, day}} {
		if rule.least < count {
			period := floorDiv(times[rule.least-1], rule.length)
			same, _ := slices.BinarySearchFunc(times[:count], period+1, func(time, next int64) int { return int(min(floorDiv(time, rule.length)-next, 1)) })
			count = same
		}
	}
	return count
}

// chunkCoder holds only scratch memory.
type chunkCoder struct {
	encoder  block.Encoder
	integers []int64
	encoded  []byte
	values   []float64
	cells    []scan.Summary
}

func resize[T any](list []T, n int) []T { return slices.Grow(list[:0], n)[:n] }

// summarize is what a table says of some readings. A sum of decimals is exact, as a block's is.
func summarize(times []int64, values []float64, integers []int64, scale uint8) (s scan.Summary) {
	block.AddReadings(&s, times, values, ^scan.Need(0))
	if scale <= block.MaxDecimals {
		var total int64
		for _, integer := range integers {
			total += integer
		}
		s.Sum = block.Unscale(total, scale)
	}
	return s
}

// append appends a chunk. Its summary has the count and the first time, which the chunk leaves out.
func (c *chunkCoder) append(dst []byte, times []int64, values []float64, marked bool) (_ []byte, _ scan.Summary, scale uint8) {
	c.integers = resize(c.integers, len(times))
	for i, time := range times {
		c.integers[i] = time - times[0]
	}
	unit := block.ToTicks(c.integers)
	c.encoded = block.AppendTrend(c.encoded[:0], c.integers, marked)
	dst = wire.AppendBytes(wire.AppendUint(dst, uint64(unit)), c.encoded)
	integers, scale := c.encoder.Integers(values)
	s := summarize(times, values, integers, scale)
	return block.AppendTrend(append(dst, scale), integers, marked), s, scale
}

// read appends a chunk's readings in a window. It decodes only the batches that they lie in, if the chunk has marks.
// It returns how many come before them.
func (c *chunkCoder) read(dst *readings, chunk []byte, of *scan.Summary, window scan.Window) (before int, _ error) {
	if of.Count < 1 || of.Count > maxCount {
		return 0, wire.ErrMalformed
	}
	in, count := wire.NewReader(chunk), int(of.Count)
	unit, encodedTimes, scale := in.Uint(), in.Bytes(), in.Byte()
	if unit == 0 {
		return 0, wire.ErrMalformed
	}
	// The ticks from first up to end are in the window.
	var first uint64
	if window.From > of.FirstTime {
		first = (uint64(window.From-of.FirstTime)-1)/unit + 1
	}
	end := uint64(min(window.To, of.LastTime)-of.FirstTime)/unit + 1
	const margin = 2
	guess := int(float64(count)*float64(first)/float64(uint64(of.LastTime-of.FirstTime)/unit+1)) - margin
	skipped := min(max(guess, 0), count-1) / block.BatchNumbers
	err := c.readTicks(encodedTimes, count, skipped, end)
	if err == nil && skipped > 0 && uint64(c.integers[0]) > first {
		skipped = 0
		err = c.readTicks(encodedTimes, count, skipped, end)
	}
	if err != nil {
		return 0, err
	}
	ticks := c.integers
	j := sort.Search(len(ticks), func(k int) bool { return uint64(ticks[k]) >= end })
	i := sort.Search(j, func(k int) bool { return uint64(ticks[k]) >= first })
	start := len(dst.times)
	dst.times, dst.values = slices.Grow(dst.times, j-i)[:start+j-i], slices.Grow(dst.values, j-i)[:start+j-i]
	times := dst.times[start:]
	for k, tick := range ticks[i:j] {
		times[k] = of.FirstTime + tick*int64(unit)
	}
	if i == j {
		return skipped*block.BatchNumbers + i, in.Err()
	}
	early, trend := i/block.BatchNumbers, block.OpenTrend(&in)
	trend.Skip(&in, skipped+early)
	trend.Read(&in, ticks[early*block.BatchNumbers:min((j+block.BatchNumbers-1)/block.BatchNumbers*block.BatchNumbers, len(ticks))])
	block.Values(dst.values[start:], ticks[i:j], scale)
	return skipped*block.BatchNumbers + i, in.Err()
}

// readTicks sets the coder's integers to a chunk's times. It skips some batches, and stops with the one that reaches the tick before end.
func (c *chunkCoder) readTicks(encoded []byte, count, skipped int, end uint64) error {
	in, left := wire.NewReader(encoded), count-skipped*block.BatchNumbers
	trend := block.OpenTrend(&in)
	trend.Skip(&in, skipped)
	c.integers = resize(c.integers, left)
	n := 0
	for n == 0 || n < left && uint64(c.integers[n-1]) < end-1 {
		batch := c.integers[n:min(n+block.BatchNumbers, left)]
		trend.Read(&in, batch)
		n += len(batch)
	}
	c.integers = c.integers[:n]
	return in.Err()
}
