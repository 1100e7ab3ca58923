package block

import (
	"math/bits"
	"slices"

	"shoal/internal/system/simd"
	"shoal/internal/values/wire"
)

// A trend is a list of numbers, stored as their distances from what a predictor expects. It is smaller than
// a block's straight line, and is read in whole batches. All arithmetic wraps.
const (
	// predictLine expects base + i*step.
	predictLine = iota
	// predictLast expects the number before, plus step.
	predictLast
	// The others follow a level and a slope through noise. Each takes in half as much of an error as the one before.
	predictSmooth
	predictors = predictSmooth + 3
)

// fractionBits is the precision of a smoother.
const fractionBits = 12

type smoother struct{ level, slope int64 }

func newSmoother(step int64) smoother { return smoother{1 << (fractionBits - 1), step << fractionBits} }

// expected is the next number, less base.
func (s smoother) expected() int64 { return s.level >> fractionBits }

func (s smoother) after(miss int64, gain uint) smoother {
	s.slope += miss << ((fractionBits - 1 - 2*gain) & 63)
	return smoother{s.level + miss<<((fractionBits-gain)&63) + s.slope, s.slope}
}

func magnitude(miss int64) int { return bits.Len64(uint64(miss<<1 ^ miss>>63)) }

// choosePredictor returns the one that misses by the fewest bits. There must be some numbers.
func choosePredictor(numbers []int64) (predictor int, base, step int64) {
	first, gaps := numbers[0], int64(len(numbers)-1)
	if gaps == 0 {
		return predictLine, first, 0
	}
	whole := numbers[gaps] - first
	step = (whole + (whole>>63|1)*(gaps/2)) / gaps
	low, high := simd.Bounds(numbers, step)
	middle := low + int64(uint64(high-low)/2)
	// One outage spoils the mean step, and not the usual one.
	var some [5]int64
	for i := range some {
		at := int64(i) * (gaps - 1) / int64(len(some)-1)
		some[i] = numbers[at+1] - numbers[at]
	}
	slices.Sort(some[:])
	usual := some[len(some)/2]

	var cost [predictors + 1]int
	quick, medium, slow := newSmoother(step), newSmoother(step), newSmoother(step)
	line, last := middle, first-step
	for _, number := range numbers {
		a, b, c := number-first-quick.expected(), number-first-medium.expected(), number-first-slow.expected()
		quick, medium, slow = quick.after(a, 1), medium.after(b, 2), slow.after(c, 3)
		cost[predictLine] += magnitude(number - line)
		cost[predictLast] += magnitude(number - last - step)
		cost[predictSmooth] += magnitude(a)
		cost[predictSmooth+1] += magnitude(b)
		cost[predictSmooth+2] += magnitude(c)
		cost[predictors] += magnitude(number - last - usual)
		line, last = line+step, number
	}
	switch predictor = slices.Index(cost[:], slices.Min(cost[:])); predictor {
	case predictLine:
		return predictor, middle, step
	case predictors:
		return predictLast, first, usual
	}
	return predictor, first, step
}

// markedFlag is in the predictor's byte of a trend that can be read from any batch. Before each batch but the first, such a trend
// has a mark: the predictor's state, from which it goes on.
const markedFlag = 0x80

// slopeBits is the precision of a slope in a mark. A level has none.
const slopeBits = 4

func smootherAt(level, slope int64) smoother {
	return smoother{level<<fractionBits | 1<<(fractionBits-1), slope << (fractionBits - slopeBits)}
}

// AppendTrend appends some numbers that follow a trend. It leaves out their count, and overwrites them. Marks cost about 3 bytes for each batch.
func AppendTrend(dst []byte, numbers []int64, marked bool) []byte {
	predictor, base, step := choosePredictor(numbers)
	head := byte(predictor)
	if marked = marked && predictor != predictLine && len(numbers) > BatchNumbers; marked {
		head |= markedFlag
	}
	dst = wire.AppendInt(wire.AppendInt(append(dst, head), base), step)
	expected, s, gain, atMark := base, newSmoother(step), uint(predictor-predictSmooth+1), false
	for batch := range slices.Chunk(numbers, BatchNumbers) {
		switch predictor {
		case predictLine:
			for i := range batch {
				batch[i], expected = batch[i]-expected, expected+step
			}
		case predictLast:
			if atMark {
				dst = wire.AppendInt(dst, expected-base)
			}
			for i, number := range batch {
				batch[i], expected = number-expected, number+step
			}
		default:
			if atMark {
				level, slope := s.expected(), s.slope>>(fractionBits-slopeBits)
				dst, s = wire.AppendInt(wire.AppendInt(dst, level), slope), smootherAt(level, slope)
			}
			for i := range batch {
				batch[i] -= base + s.expected()
				s = s.after(batch[i], gain)
			}
		}
		dst, atMark = AppendNumbers(dst, batch), marked
	}
	return dst
}

// Trend reads what AppendTrend wrote, a batch at a time. Its errors are those of its input.
type Trend struct {
	predictor      byte
	marked, atMark bool
	base, step     int64
	// expected is the next number of predictLine or predictLast.
	expected int64
	smoother smoother
}

// OpenTrend reads the start of a trend.
func OpenTrend(in *wire.Reader) Trend {
	head, base, step := in.Byte(), in.Int(), in.Int()
	if head&^markedFlag >= predictors {
		in.Fail()
	}
	return Trend{predictor: head &^ markedFlag, marked: head&markedFlag != 0, base: base, step: step, expected: base, smoother: newSmoother(step)}
}

func (t *Trend) readMark(in *wire.Reader) {
	switch {
	case !t.atMark:
		t.atMark = t.marked
	case t.predictor == predictLast:
		t.expected = t.base + in.Int()
	default:
		t.smoother = smootherAt(in.Int(), in.Int())
	}
}

// Skip passes over some whole batches.
func (t *Trend) Skip(in *wire.Reader, batches int) {
	for range batches {
		if t.marked || t.predictor == predictLine {
			t.readMark(in)
			skipBatch(in)
			t.expected += BatchNumbers * t.step
		} else {
			var unwanted [BatchNumbers]int64
			t.Read(in, unwanted[:])
		}
	}
}

// Read fills numbers, which must be whole batches or else all that are left.
func (t *Trend) Read(in *wire.Reader, numbers []int64) {
	for len(numbers) > 0 {
		batch := numbers[:min(len(numbers), BatchNumbers)]
		numbers = numbers[len(batch):]
		switch t.readMark(in); t.predictor {
		case predictLine:
			readAlongLine(in, batch, t.expected, t.step)
			t.expected += BatchNumbers * t.step
		case predictLast:
			readAlongLine(in, batch, t.step, 0)
			last := t.expected - t.step
			for i, change := range batch {
				last += change
				batch[i] = last
			}
			t.expected = last + t.step
		default:
			ReadNumbers(in, batch)
			t.smoother = unsmooth(batch, t.base, t.smoother, uint(t.predictor-predictSmooth+1))
		}
	}
}

// ReadTrend fills numbers with all that AppendTrend wrote.
func ReadTrend(in *wire.Reader, numbers []int64) {
	t := OpenTrend(in)
	t.Read(in, numbers)
}

// unsmooth turns misses into numbers. A smoother is linear, and multiplying is quicker than shifting by a variable.
func unsmooth(misses []int64, base int64, s smoother, gain uint) smoother {
	each := smoother{}.after(1, gain)
	for i, miss := range misses {
		misses[i], s = base+s.expected()+miss, smoother{s.level + s.slope + miss*each.level, s.slope + miss*each.slope}
	}
	return s
}
