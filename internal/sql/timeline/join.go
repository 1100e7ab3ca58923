package timeline

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
)

type summary interface{ Edges() Ends }

type joinable[S any] interface {
	summary
	Encode() string
	// followedBy adds a later summary, and reports whether that is of the same kind.
	followedBy(S) (S, bool)
}

// inOrder visits summaries in the order of their times, for as long as pace allows.
func inOrder[S summary](encoded []string, decode func(string) (S, error), pace Pace, visit func(first bool, part S) error) (err error) {
	parts := make([]S, len(encoded))
	for i := 0; i < len(parts) && pace.Step(); i++ {
		if parts[i], err = decode(encoded[i]); err != nil {
			return err
		}
	}
	slices.SortFunc(parts, func(a, b S) int {
		if !pace.Step() {
			return 0
		}
		return cmp.Compare(a.Edges().First.Time, b.Edges().First.Time)
	})
	for i := 0; i < len(parts) && err == nil && pace.Step(); i++ {
		if i > 0 && parts[i].Edges().First.Time <= parts[i-1].Edges().Last.Time {
			refusal := sqlstate.Errorf(pgerrcode.CardinalityViolation, "rollup was given summaries whose times overlap")
			refusal.Hint = "Each group must be one signal. Group by device and sensor too."
			return refusal
		}
		err = visit(i == 0, parts[i])
	}
	return err
}

func errUnlike() error {
	return sqlstate.Errorf(pgerrcode.InvalidParameterValue, "rollup was given summaries of different methods, or of both texts and numbers")
}

// Join returns the summary of all the points of one or more others, which may be in any order.
func Join[S joinable[S]](encoded []string, decode func(string) (S, error), pace Pace) (string, error) {
	var all S
	err := inOrder(encoded, decode, pace, func(first bool, part S) error {
		var alike bool
		if first {
			all = part
		} else if all, alike = all.followedBy(part); !alike {
			return errUnlike()
		}
		return nil
	})
	return all.Encode(), err
}

// JoinStates is Join for states. hold is that of a StatesWriter.
func JoinStates(encoded []string, hold func(bytes int) error, pace Pace) (string, error) {
	all := StatesWriter{Hold: hold}
	decode := func(part string) (States, error) { return DecodeStates(part, pace) }
	err := inOrder(encoded, decode, pace, func(first bool, part States) error {
		if !first && part.Numbers != all.Numbers {
			return errUnlike()
		}
		all.Numbers = part.Numbers
		for p := range part.Periods(pace) {
			if err := all.Add(p.Start, p.State); err != nil {
				return err
			}
		}
		return all.Add(part.Last.Time, part.final)
	})
	return all.Encode(), err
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
