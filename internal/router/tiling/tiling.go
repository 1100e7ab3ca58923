// Package tiling keeps track of the keys that a read or a write still lacks, so that each
// is counted exactly once. Its values belong to one task.
package tiling

import (
	"slices"
	"sort"

	"shoal/internal/values/keys"
)

// SpanSet is a set of keys. Its spans are in key order, are not empty, and
// neither overlap nor touch.
type SpanSet []keys.Span

// after returns the position of the first span that ends above key.
func (s SpanSet) after(key keys.Key) int {
	return sort.Search(len(s), func(i int) bool { return s[i].End > key })
}

// Contains reports whether key is in the set.
func (s SpanSet) Contains(key keys.Key) bool {
	i := s.after(key)
	return i < len(s) && s[i].Contains(key)
}

// Skip returns the lowest key at or above key that is not in the set.
func (s SpanSet) Skip(key keys.Key) keys.Key {
	if i := s.after(key); i < len(s) && s[i].Contains(key) {
		return s[i].End
	}
	return key
}

func (s SpanSet) covers(span keys.Span) bool {
	i := s.after(span.Start)
	return i < len(s) && s[i].Covers(span)
}

// Add puts the keys of span in the set.
func (s *SpanSet) Add(span keys.Span) {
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

// Remove takes the keys of span out of the set.
func (s *SpanSet) Remove(span keys.Span) {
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

// Tiling accepts partial results so that every asked key is counted exactly once.
type Tiling struct {
	// Missing holds the asked keys that no accepted result covers.
	Missing SpanSet
	// Ordered means that results are accepted only in key order.
	Ordered bool
}

// Complete reports whether no key is missing.
func (t *Tiling) Complete() bool { return len(t.Missing) == 0 }

// Accept reports whether the result that covers spans, which are disjoint and in
// key order, may be counted. A partial aggregate cannot be cut, so a result that
// overlaps an accepted one is refused whole, and its other keys stay missing.
func (t *Tiling) Accept(spans []keys.Span) bool {
	if len(spans) == 0 || !t.fits(spans) {
		return false
	}
	for _, span := range spans {
		t.Missing.Remove(span)
	}
	return true
}

func (t *Tiling) fits(spans []keys.Span) bool {
	if slices.ContainsFunc(spans, func(span keys.Span) bool { return !t.Missing.covers(span) }) {
		return false
	}
	return !t.Ordered || t.isPrefix(spans)
}

// isPrefix reports whether spans, which are all missing, skip no missing key.
func (t *Tiling) isPrefix(spans []keys.Span) bool {
	position, next := 0, t.Missing[0].Start
	for _, span := range spans {
		if next == t.Missing[position].End {
			position++
			next = t.Missing[position].Start
		}
		if span.Start != next {
			return false
		}
		next = span.End
	}
	return true
}
