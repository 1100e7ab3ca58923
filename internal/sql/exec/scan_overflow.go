package exec

import (
	"math"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/aggregate"
)

// Storage adds without a check. A sum or spread that is not finite has overflowed, unless one of its
// readings is not finite either, which the extremes tell.

const needMoments = scan.NeedSum | scan.NeedSpread

func isFinite(x float64) bool { return x-x == 0 }

func mayHaveOverflowed(s *scan.Summary, need scan.Need) bool {
	return need&needMoments != 0 && !isFinite(s.Sum) || need&scan.NeedSpread != 0 && !isFinite(s.Spread)
}

// needsExtremes reports whether summaries must be read again, with the extremes that it adds to the scan's need.
func (s *summaryScan) needsExtremes(summaries []scan.Summary) bool {
	if s.need&needMoments == 0 || s.need&scan.NeedExtremes != 0 {
		return false
	}
	for i := range summaries {
		if summaries[i].Count != 0 && mayHaveOverflowed(&summaries[i], s.need) {
			s.need |= scan.NeedExtremes
			return true
		}
	}
	return false
}

// markOverflows marks what has overflowed, as the query may yet leave it out, and reports whether a sum has.
// A summary that may have overflowed must have its extremes.
func markOverflows(summaries []scan.Summary, need scan.Need) (inSum bool) {
	for i := 0; i < len(summaries) && need&needMoments != 0; i++ {
		switch s := &summaries[i]; {
		case s.Count == 0 || !mayHaveOverflowed(s, need):
		case isFinite(s.Min) && isFinite(s.Max):
			if s.Spread = aggregate.Overflowed(); !isFinite(s.Sum) {
				s.Sum, inSum = aggregate.Overflowed(), true
			}
		default:
			// The other readings cannot cancel an infinite one, however large their sum.
			s.Sum, s.Spread = s.Min+s.Max, math.NaN()
		}
	}
	return inSum
}
