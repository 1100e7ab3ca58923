package tally

import "math"

// moments sums the distances from origin, and their squares. The origin lies among the values, so large and nearly
// equal ones lose no digits. Whenever the count has doubled, an origin that has proved an outlier moves to the mean,
// so that costs none either, and merging seldom needs a division.
type moments struct{ count, origin, distances, squares float64 }

// fewValues lose no more than their last digits to any origin among them.
const fewValues = 32

// hasDoubled reports whether a count above fewValues has passed a power of two.
func hasDoubled(before, after float64) bool {
	return after >= fewValues && (math.Float64bits(before)^math.Float64bits(after))>>mantissaBits != 0
}

const mantissaBits = 52

func isPowerOfTwo(count float64) bool { return math.Float64bits(count)<<(64-mantissaBits) == 0 }

func (m *moments) add(value float64) {
	if m.count == 0 {
		m.origin = value
	}
	distance := value - m.origin
	m.count, m.distances, m.squares = m.count+1, m.distances+distance, m.squares+distance*distance
}

func (m *moments) merge(other *moments) {
	switch {
	case m.count == 0:
		*m = *other
	case !hasDoubled(m.count, m.count+other.count):
		m.absorb(other)
	case other.count > m.count:
		lighter := *m
		*m = *other
		m.absorb(&lighter)
		m.recenter()
	default:
		m.absorb(other)
		m.recenter()
	}
}

// absorb adds other's values, and keeps the origin.
func (m *moments) absorb(other *moments) {
	if other.count == 0 {
		return
	}
	gap := other.origin - m.origin
	shifted := other.distances + other.count*gap
	m.squares += other.squares + gap*(other.distances+shifted)
	m.count, m.distances = m.count+other.count, m.distances+shifted
}

// recenter moves the origin to the mean, if it is over four deviations from that. An overflow or a NaN stays as it is.
func (m *moments) recenter() {
	const farSquared = 4 * 4
	if isFar := m.squares > (1+farSquared)*m.spread(); !isFar || !isFinite(m.squares) {
		return
	}
	mean := m.origin + m.distances/m.count
	shift := mean - m.origin
	rest := math.FMA(-shift, m.count, m.distances)
	m.origin, m.distances, m.squares = mean, rest, max(0, m.squares-shift*(m.distances+rest))
}

// spread returns the sum of the squared distances from the mean.
func (m *moments) spread() float64 {
	return max(0, m.squares-m.distances*(m.distances/max(m.count, 1)))
}

// betterSum returns the values' sum. It has more digits than the plain one only if they lie nearer to the origin than to 0.
func (m *moments) betterSum(plain float64) float64 {
	sum := math.FMA(m.origin, m.count, m.distances)
	if isNearOrigin := 4*m.squares <= m.count*m.origin*m.origin; isNearOrigin && isFinite(sum) {
		return sum
	}
	return plain
}

func isFinite(value float64) bool { return value-value == 0 }
