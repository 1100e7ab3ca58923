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

func (s *summaries) Footprint() int { return 24*len(s.states) + s.bytes }

func (s *summaries) Add(groups []int32, args []*types.Vector) error {
	// A summary takes several times its length once it is decoded.
	const decodedRatio = 8
	for row, group := range groups {
		summary := strings.Clone(args[0].Get(row).Text())
		s.states[group], s.bytes = cpu.Append(s.states[group], summary), s.bytes+decodedRatio*len(summary)
	}
	return nil
}

func (s *summaries) Result(out *types.Vector) error {
	pace := column.Pace{Yield: s.spec.Yield}
	return results(out, s.states, func(parts *[]string) (_ types.Value, err error) {
		var joined string
		switch pace.Step(); {
		case len(*parts) == 0:
			return types.Null(), nil
		case s.spec.Args[0] == types.TimeWeightSummary:
			joined, err = timeline.Join(*parts, timeline.DecodeArea)
		case s.spec.Args[0] == types.CounterSummary:
			joined, err = timeline.Join(*parts, timeline.DecodeCounter)
		default:
			joined, err = timeline.Join(*parts, timeline.DecodeStates)
		}
		return types.NewText(joined), cmp.Or(err, pace.Err)
	})
}
