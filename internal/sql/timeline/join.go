package timeline

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
)

type joinable[S any] interface {
	Edges() Ends
	Encode() string
	// followedBy adds a later summary, and reports whether that is of the same kind.
	followedBy(S) (S, bool)
}

// Join returns the summary of all the points of one or more others, which may be in any order.
func Join[S joinable[S]](encoded []string, decode func(string) (S, error)) (_ string, err error) {
	parts := make([]S, len(encoded))
	for i := range parts {
		if parts[i], err = decode(encoded[i]); err != nil {
			return "", err
		}
	}
	slices.SortFunc(parts, func(a, b S) int { return cmp.Compare(a.Edges().First.Time, b.Edges().First.Time) })
	all := parts[0]
	for _, next := range parts[1:] {
		if next.Edges().First.Time <= all.Edges().Last.Time {
			refusal := sqlstate.Errorf(pgerrcode.CardinalityViolation, "rollup was given summaries whose times overlap")
			refusal.Hint = "Each group must be one signal. Group by device and sensor too."
			return "", refusal
		}
		var alike bool
		if all, alike = all.followedBy(next); !alike {
			return "", sqlstate.Errorf(pgerrcode.InvalidParameterValue, "rollup was given summaries of different methods, or of both texts and numbers")
		}
	}
	return all.Encode(), nil
}

func (a Area) followedBy(next Area) (Area, bool) {
	a.Sum, a.Last = a.Sum+a.between(a.Last, next.First)+next.Sum, next.Last
	return a, a.Linear == next.Linear
}

func (c Counter) followedBy(next Counter) (Counter, bool) {
	if c.add(next.First); next.Points > 1 {
		c.NextToLast, c.Last = next.NextToLast, next.Last
	}
	c.Lost, c.Points, c.Changes, c.Resets = c.Lost+next.Lost, c.Points+next.Points-1, c.Changes+next.Changes, c.Resets+next.Resets
	return c, true
}

func (s States) followedBy(next States) (States, bool) {
	for _, p := range next.Periods {
		s.Add(p.Start, p.State)
		s.Add(p.End, p.State)
	}
	return s, s.Numbers == next.Numbers
}
