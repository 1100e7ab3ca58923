package aggregate

import (
	"cmp"
	"strings"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/timeline"
	"shoal/internal/system/cpu"
	"shoal/internal/values/types"
)

// summaries is rollup. It keeps each group's summaries, which may come in any order.
type summaries struct {
	states[[]string]
	spec  Spec
	bytes int
}

func (s *summaries) Resize(n int) {
	if s.states.Resize(n); n == 0 {
		s.bytes = 0
	}
}

func (s *summaries) Footprint() int { return 24 * len(s.states) }

func (s *summaries) Add(groups []int32, args []*types.Vector) error {
	// Rows can share a long summary, which takes memory only once it is copied.
	const decodedBytes = 128
	for row := range groups {
		s.bytes += decodedBytes + len(args[0].Get(row).Text())
	}
	if err := s.spec.Hold(s.bytes); err != nil {
		return err
	}
	for row, group := range groups {
		s.states[group] = cpu.Append(s.states[group], strings.Clone(args[0].Get(row).Text()))
	}
	return nil
}

func (s *summaries) Result(out *types.Vector) error {
	pace, made := &column.Pace{Yield: s.spec.Yield}, 0
	hold := func(bytes int) error { return s.spec.Hold(s.bytes + made + bytes) }
	return results(out, s.states, func(parts *[]string) (_ types.Value, err error) {
		var joined string
		switch {
		case len(*parts) == 0:
			return types.Null(), nil
		case s.spec.Args[0] == types.TimeWeightSummary:
			joined, err = timeline.Join(*parts, timeline.DecodeArea, pace)
		case s.spec.Args[0] == types.CounterSummary:
			joined, err = timeline.Join(*parts, timeline.DecodeCounter, pace)
		default:
			joined, err = timeline.JoinStates(*parts, hold, pace)
		}
		made += len(joined)
		return types.NewText(joined), cmp.Or(pace.Err, err, hold(0))
	})
}
