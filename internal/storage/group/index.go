package group

import (
	"slices"
	"sort"

	"shoal/internal/storage/series"
	"shoal/internal/values/keys"
)

// Index is a range's groups in key order. It is immutable once published.
type Index []Entry

// Entry gives a group the devices of its line from start up to the next entry's.
type Entry struct {
	Start keys.Key
	*Group
}

// Locate returns the position of the last entry that starts at or below key, or -1.
func Locate[Key keys.Key | []byte](groups Index, key Key) int {
	return sort.Search(len(groups), func(i int) bool { return string(groups[i].Start) > string(key) }) - 1
}

// Overlapping returns the groups that may have devices in a span.
func (x Index) Overlapping(span keys.Span) Index {
	first := max(0, Locate(x, span.Start))
	end := first
	for end < len(x) && x[end].Start < span.End {
		end++
	}
	return x[first:end]
}

// Cut divides the groups at a key. They must have nothing unpublished.
func (x Index) Cut(at keys.Key, w *series.Writer) (left, right Index) {
	i := Locate(x, at)
	if i < 0 {
		return nil, x
	}
	e := x[i]
	left, right = slices.Clone(x[:i+1]), slices.Clone(x[i:])
	right[0].Start = at
	names := e.Current().Names
	switch below := e.Current().Below(e.Line, at); below {
	case len(names):
		right = right[1:]
	case 0:
		left = left[:i]
	default:
		left[i].Group, right[0].Group = e.Part(names[:below], Expiry{}, w), e.Part(names[below:], Expiry{}, w)
	}
	return left, right
}

// Holding returns the group that has a device, or nil. It is for the applier.
func (x Index) Holding(device keys.Key) *Group {
	if i := Locate(x, device); i >= 0 {
		if name, ok := NameIn(x[i].Line, device); ok {
			if _, found := slices.BinarySearch(x[i].Current().Names, string(name)); found {
				return x[i].Group
			}
		}
	}
	return nil
}

// SpanOf returns the keys of a range's span that belong to the group at a position.
func (x Index) SpanOf(position int, whole keys.Span) keys.Span {
	if position > 0 {
		whole.Start = x[position].Start
	}
	if position+1 < len(x) {
		whole.End = x[position+1].Start
	}
	return whole
}
