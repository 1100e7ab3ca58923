package router

import (
	"slices"
	"sort"

	"shoal/internal/keys"
)

// spanSet is a set of keys. Its spans are in key order, are not empty, and
// neither overlap nor touch.
type spanSet []keys.Span

// after returns the position of the first span that ends above key.
func (s spanSet) after(key keys.Key) int {
	return sort.Search(len(s), func(i int) bool { return s[i].End > key })
}

func (s spanSet) contains(key keys.Key) bool {
	i := s.after(key)
	return i < len(s) && s[i].Contains(key)
}

func (s spanSet) covers(span keys.Span) bool {
	i := s.after(span.Start)
	return i < len(s) && s[i].Covers(span)
}

func (s *spanSet) add(span keys.Span) {
	if span.Empty() {
		return
	}
	set := *s
	first := sort.Search(len(set), func(i int) bool { return set[i].End >= span.Start })
	last := first
	for ; last < len(set) && set[last].Start <= span.End; last++ {
		span = keys.Span{Start: min(span.Start, set[last].Start), End: max(span.End, set[last].End)}
	}
	*s = slices.Replace(set, first, last, span)
}

func (s *spanSet) remove(span keys.Span) {
	if span.Empty() {
		return
	}
	set := *s
	first := set.after(span.Start)
	last := first
	kept := make([]keys.Span, 0, 2)
	for ; last < len(set) && set[last].Start < span.End; last++ {
		if set[last].Start < span.Start {
			kept = append(kept, keys.Span{Start: set[last].Start, End: span.Start})
		}
		if set[last].End > span.End {
			kept = append(kept, keys.Span{Start: span.End, End: set[last].End})
		}
	}
	*s = slices.Replace(set, first, last, kept...)
}

// tiling accepts partial results so that every asked key is counted exactly once.
type tiling struct {
	// missing holds the asked keys that no accepted result covers.
	missing spanSet
	// ordered means that results are accepted only in key order.
	ordered bool
}

func (t *tiling) complete() bool { return len(t.missing) == 0 }

// accept reports whether the result that covers spans, which are disjoint and in
// key order, may be counted. A partial aggregate cannot be cut, so a result that
// overlaps an accepted one is refused whole, and its other keys stay missing.
func (t *tiling) accept(spans []keys.Span) bool {
	if len(spans) == 0 || !t.fits(spans) {
		return false
	}
	for _, span := range spans {
		t.missing.remove(span)
	}
	return true
}

func (t *tiling) fits(spans []keys.Span) bool {
	if slices.ContainsFunc(spans, func(span keys.Span) bool { return !t.missing.covers(span) }) {
		return false
	}
	return !t.ordered || t.isPrefix(spans)
}

// isPrefix reports whether spans, which are all missing, skip no missing key.
func (t *tiling) isPrefix(spans []keys.Span) bool {
	position, next := 0, t.missing[0].Start
	for _, span := range spans {
		if next == t.missing[position].End {
			position++
			next = t.missing[position].Start
		}
		if span.Start != next {
			return false
		}
		next = span.End
	}
	return true
}
