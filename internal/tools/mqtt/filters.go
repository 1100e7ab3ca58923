package mqtt

import (
	"slices"
	"strings"
)

// wildLevels returns the levels of a topic that stand under a filter's wildcards, if it fits the filter.
func wildLevels(filter, topic []string) (open []string, fits bool) {
	for i, level := range filter {
		switch {
		case level == "#":
			return append(open, topic[i:]...), true
		case i == len(topic) || level != "+" && level != topic[i]:
			return nil, false
		case level == "+":
			open = append(open, topic[i])
		}
	}
	return open, len(filter) == len(topic)
}

func fitsAny(filters []string, topic string) bool {
	return slices.ContainsFunc(filters, func(filter string) bool { return overlap(filter, topic) })
}

// overlap reports whether some topic fits both of two filters.
func overlap(one, other string) bool {
	a, b := strings.Split(one, "/"), strings.Split(other, "/")
	// No wildcard stands for a first level that starts with a dollar sign.
	if a[0] != b[0] && (strings.HasPrefix(one, "$") || strings.HasPrefix(other, "$")) {
		return false
	}
	if len(a) > len(b) {
		a, b = b, a
	}
	for i := range a {
		if a[i] == "#" || b[i] == "#" {
			return true
		} else if a[i] != b[i] && a[i] != "+" && b[i] != "+" {
			return false
		}
	}
	return len(a) == len(b) || b[len(a)] == "#"
}

// widened returns the narrowest filter that covers two which overlap.
func widened(one, other string) string {
	a, b := strings.Split(one, "/"), strings.Split(other, "/")
	for i := range max(len(a), len(b)) {
		if i == min(len(a), len(b)) || a[i] == "#" || b[i] == "#" {
			return strings.Join(append(a[:i], "#"), "/")
		} else if a[i] != b[i] {
			a[i] = "+"
		}
	}
	return strings.Join(a, "/")
}

// isCovered reports whether one of some filters takes all the topics of another.
func isCovered(filter string, by []string) bool {
	return slices.ContainsFunc(by, func(wide string) bool { return overlap(wide, filter) && widened(wide, filter) == wide })
}

// disjoint returns filters that cover the given ones, and of which no topic fits two. A broker may send a message once for each that it fits.
func disjoint(filters []string) (apart []string) {
	for _, filter := range filters {
		overlaps := func(other string) bool { return overlap(filter, other) }
		for at := slices.IndexFunc(apart, overlaps); at >= 0; at = slices.IndexFunc(apart, overlaps) {
			filter = widened(filter, apart[at])
			apart = slices.Delete(apart, at, at+1)
		}
		apart = append(apart, filter)
	}
	return apart
}
