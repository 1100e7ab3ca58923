package block

import (
	"math"

	"shoal/internal/contract/scan"
	"shoal/internal/system/simd"
	"shoal/internal/values/wire"
)

// needEnds is either way of asking for the readings at the ends.
const needEnds = scan.NeedEnds | scan.NeedLast

// SumRange returns the sum of the values from position i up to j.
func (b Block) SumRange(i, j int) (sum float64) {
	count, width, packed := int(b.Count), b.valueWidth, b.valueBits()
	if !b.scaled() {
		for ; i < j; i++ {
			sum += b.unscaledValue(b.base + int64(unpack(packed, width, i)))
		}
		return sum
	}
	// Integers subtract exactly, so it is enough to add up the shorter side.
	if 2*(j-i) <= count {
		return b.value(b.lineSum(i, j) + int64(sumPacked(packed, width, i, j)))
	}
	outside := b.lineSum(0, count) - b.lineSum(i, j)
	if i > 0 {
		outside += int64(sumPacked(packed, width, 0, i))
	}
	if j < count {
		outside += int64(sumPacked(packed, width, j, count))
	}
	return b.value(b.total - outside)
}

func (h *Header) lineSum(i, j int) int64 {
	return int64(j-i)*h.base + int64(h.step)*int64((j-i)*(i+j-1)/2)
}

// spread takes the sum and the sum of squares of the distances from one of the
// integers. Those are exact and small, so little cancels.
func (h *Header) spread(count int, sum int64, squares float64) float64 {
	power := powersOfTen[h.scale&MaxDecimals]
	return max(0, squares-float64(sum)*float64(sum)/float64(count)) / (power * power)
}

// AddTo adds the readings from position i up to j to s, whose own are all older.
func (b Block) AddTo(s *scan.Summary, i, j int, need scan.Need) {
	if i >= j {
		return
	}
	part := scan.Summary{Count: int64(j - i)}
	detailed := need&(scan.NeedSpread|scan.NeedExtremes) != 0
	switch whole := j-i == int(b.Count); {
	case whole && detailed:
		spread, least, most := b.readTrailer()
		part.Sum, part.Spread, part.Min, part.Max = b.Sum(), spread, b.value(least), b.value(most)
	case whole:
		part.Sum = b.Sum()
	case detailed && b.scaled():
		b.summarizeScaled(&part, i, j, need)
	case detailed:
		part = b.summarizeUnscaled(i, j, need)
	case need&scan.NeedSum != 0:
		part.Sum = b.SumRange(i, j)
	}
	if need&needEnds != 0 {
		part.FirstTime, part.First, part.LastTime, part.Last = b.Time(i), b.Value(i), b.Time(j-1), b.Value(j-1)
	}
	Merge(s, &part, need)
}

func (b Block) summarizeScaled(s *scan.Summary, i, j int, need scan.Need) {
	width, packed, step := b.valueWidth, b.valueBits(), int64(b.step)
	firstResidual := int64(unpack(packed, width, i))
	first, count := b.base+int64(i)*step+firstResidual, j-i
	// These are of the distances from first.
	var sum, least, most int64
	var squares float64
	line := -firstResidual
	const steepest = 1 << 16
	if m, done := (simd.Packed{Bytes: packed, Width: uint(width), Base: b.base - first, Step: step}).Moments(i, count); done {
		sum, squares, least, most, i = m.Sum, float64(m.Squares), int64(m.Least), int64(m.Most), j
	} else if w := uint(width) & 63; w <= loadBits/4 && max(step, -step) < steepest {
		// One load holds four residuals, and the squares of a whole block fit in an integer.
		var whole int64
		for mask := uint64(1)<<w - 1; i+4 <= j; i, line = i+4, line+4*step {
			word := load(packed, uint(i)*w)
			d0, d1 := line+int64(word&mask), line+step+int64(word>>w&mask)
			word = word >> w >> w
			d2, d3 := line+2*step+int64(word&mask), line+3*step+int64(word>>w&mask)
			sum += d0 + d1 + d2 + d3
			if need&scan.NeedSpread != 0 {
				whole += d0*d0 + d1*d1 + d2*d2 + d3*d3
			}
			if need&scan.NeedExtremes != 0 {
				least, most = min(least, min(d0, d1), min(d2, d3)), max(most, max(d0, d1), max(d2, d3))
			}
		}
		squares = float64(whole)
	}
	for ; i < j; i, line = i+1, line+step {
		distance := line + int64(unpack(packed, width, i))
		sum += distance
		squares += float64(distance) * float64(distance)
		least, most = min(least, distance), max(most, distance)
	}
	s.Sum, s.Min, s.Max = b.value(sum+first*int64(count)), b.value(first+least), b.value(first+most)
	if need&scan.NeedSpread != 0 {
		s.Spread = b.spread(count, sum, squares)
	}
}

func (b Block) summarizeUnscaled(i, j int, need scan.Need) (s scan.Summary) {
	var values [128]float64
	for ; i < j; i += len(values) {
		piece := values[:min(j-i, len(values))]
		b.DecodeValues(i, piece)
		AddValues(&s, piece, need)
	}
	return s
}

// AddReadings adds readings to s, whose own are all older. There must be some.
func AddReadings(s *scan.Summary, times []int64, values []float64, need scan.Need) {
	if s.Count == 0 {
		s.FirstTime, s.First = times[0], values[0]
	}
	s.LastTime, s.Last = times[len(times)-1], values[len(values)-1]
	AddValues(s, values, need&^needEnds)
}

// AddValues is AddReadings for a summary whose ends do not matter.
func AddValues(s *scan.Summary, values []float64, need scan.Need) {
	var total float64
	for _, value := range values {
		total += value
	}
	part := scan.Summary{Count: int64(len(values)), Sum: total, Min: values[0], Max: values[0]}
	if need&scan.NeedExtremes != 0 {
		part.Min, part.Max = extremesOf(values)
	}
	if need&scan.NeedSpread != 0 {
		var sum, squares float64
		for _, value := range values {
			distance := value - values[0]
			sum += distance
			squares += distance * distance
		}
		part.Spread = max(0, squares-sum*(sum/float64(len(values))))
	}
	Merge(s, &part, need)
}

func extremesOf(values []float64) (least, most float64) {
	least, most, ordinary := simd.Extremes(values)
	if ordinary && least != 0 && most != 0 {
		return least, most
	}
	least, most = values[0], values[0]
	for _, value := range values[1:] {
		least, most = lesser(least, value), greater(most, value)
	}
	return least, most
}

// Merge adds later readings to s.
func Merge(s, later *scan.Summary, need scan.Need) {
	if s.Count == 0 {
		s.Count, s.Sum, s.Spread, s.Min, s.Max = later.Count, later.Sum, later.Spread, later.Min, later.Max
		if need&needEnds != 0 {
			s.FirstTime, s.First, s.LastTime, s.Last = later.FirstTime, later.First, later.LastTime, later.Last
		}
		return
	}
	if need&scan.NeedSpread != 0 {
		s.Spread += later.Spread + spreadBetween(s, later)
	}
	if need&scan.NeedExtremes != 0 {
		s.Min, s.Max = lesser(s.Min, later.Min), greater(s.Max, later.Max)
	}
	if need&needEnds != 0 {
		s.LastTime, s.Last = later.LastTime, later.Last
	}
	s.Count += later.Count
	s.Sum += later.Sum
}

// spreadBetween returns the spread that comes from the gap between two means.
func spreadBetween(a, b *scan.Summary) float64 {
	countA, countB := float64(a.Count), float64(b.Count)
	// A mean that is rounded would lose digits that the sums still have.
	near := a.Sum / countA
	gap := math.FMA(-near, countB, b.Sum)/countB - math.FMA(-near, countA, a.Sum)/countA
	return gap * gap * (countA * countB / (countA + countB))
}

// lesser and greater order NaN above every number, as PostgreSQL does.
func lesser(a, b float64) float64 {
	if b < a || a != a {
		return b
	}
	return a
}

func greater(a, b float64) float64 {
	if b > a || b != b {
		return b
	}
	return a
}

// AppendSummary appends the stored form of s, which leaves out LastTime.
func AppendSummary(dst []byte, s *scan.Summary) []byte {
	dst = wire.AppendInt(dst, s.Count)
	if s.Count == 0 {
		return dst
	}
	for _, value := range [...]float64{s.Sum, s.Spread, s.Min, s.Max, s.First, s.Last} {
		dst = wire.AppendFloat(dst, value)
	}
	return wire.AppendInt(dst, s.LastTime-s.FirstTime)
}

// ReadSummary reads what AppendSummary wrote.
func ReadSummary(in *wire.Reader, lastTime int64) scan.Summary {
	count := in.Int()
	if count == 0 {
		return scan.Summary{}
	}
	return scan.Summary{
		Count: count, Sum: in.Float(), Spread: in.Float(), Min: in.Float(), Max: in.Float(), First: in.Float(), Last: in.Float(),
		FirstTime: lastTime - in.Int(), LastTime: lastTime,
	}
}

// AppendRollup appends the stored form of a summary that is kept under a time at or after its last.
func AppendRollup(dst []byte, s *scan.Summary, keptAt int64) []byte {
	dst = AppendSummary(dst, s)
	if keptAt == s.LastTime {
		return dst
	}
	return wire.AppendInt(dst, keptAt-s.LastTime)
}

// ReadRollup reads what AppendRollup wrote, which must be all of the input.
func ReadRollup(in *wire.Reader, keptAt int64) scan.Summary {
	s := ReadSummary(in, keptAt)
	if in.Len() > 0 {
		earlier := in.Int()
		s.FirstTime, s.LastTime = s.FirstTime-earlier, s.LastTime-earlier
	}
	return s
}

// MergeInterleaved adds other to s. Their readings may be interleaved.
func MergeInterleaved(s, other *scan.Summary, need scan.Need) {
	if other.Count == 0 {
		return
	}
	before := *s
	Merge(s, other, need)
	if before.Count == 0 {
		return
	}
	if other.FirstTime < before.FirstTime {
		s.FirstTime, s.First = other.FirstTime, other.First
	}
	if other.LastTime < before.LastTime {
		s.LastTime, s.Last = before.LastTime, before.Last
	}
}
