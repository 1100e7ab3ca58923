package timeline

import (
	"slices"
	"strconv"

	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// Period is a time in one state. A state that is a number is in its shortest decimal form.
type Period struct {
	State string
	Bucket
}

// States is a signal's periods, of which there is at least one. The last ends at the last point.
type States struct {
	Numbers bool
	Periods []Period
}

// Add continues the timeline with a later point.
func (s *States) Add(time int64, state string) {
	last := len(s.Periods) - 1
	if last >= 0 {
		s.Periods[last].End = time
	}
	if last < 0 || s.Periods[last].State != state {
		s.Periods = append(s.Periods, Period{state, Bucket{time, time}})
	}
}

// Edges returns the first and the last time.
func (s States) Edges() Ends {
	return Ends{Point{Time: s.Periods[0].Start}, Point{Time: s.Periods[len(s.Periods)-1].End}}
}

// DurationIn returns how much of a bucket was spent in a state.
func (s States) DurationIn(state string, b Bucket) (total int64) {
	for _, p := range s.Periods {
		if p.State == state {
			total += max(min(p.End, b.End)-max(p.Start, b.Start), 0)
		}
	}
	return total
}

// At returns the state at a time, unless that is before the first point.
func (s States) At(time int64) (state string, known bool) {
	for _, p := range s.Periods {
		if p.Start <= time {
			state, known = p.State, true
		}
	}
	return state, known
}

// Widen holds the last state until the bucket's end, and that of the previous timeline, which may be nil, from its start.
func (s States) Widen(b Bucket, previous *States) (States, error) {
	wide, periods := States{Numbers: s.Numbers}, s.Periods
	var before *Ends
	if previous != nil {
		before = new(previous.Edges())
		if b.Start < periods[0].Start {
			periods = slices.Insert(slices.Clip(periods), 0, Period{previous.Periods[len(previous.Periods)-1].State, b})
		}
	}
	for _, p := range periods {
		wide.Add(p.Start, p.State)
	}
	wide.Periods[len(wide.Periods)-1].End = b.End
	return wide, b.check(s.Edges(), before, nil)
}

// Encode returns what DecodeStates reads.
func (s States) Encode() string {
	dst := wire.AppendUint(wire.AppendBool(nil, s.Numbers), len(s.Periods))
	for _, p := range s.Periods {
		dst = wire.AppendBytes(wire.AppendInt(dst, p.Start), p.State)
	}
	return string(wire.AppendInt(dst, s.Edges().Last.Time))
}

// DecodeStates reads States.
func DecodeStates(encoded string) (States, error) {
	return decode(encoded, func(in *wire.Reader) States {
		s := States{Numbers: in.Bool()}
		for range in.Count() {
			s.Add(readTime(in), in.Text())
		}
		if len(s.Periods) == 0 {
			in.Fail()
		} else {
			s.Periods[len(s.Periods)-1].End = readTime(in)
		}
		return s
	})
}

// StateName returns a text as it is, and a bigint or a float as a Period has it.
func StateName(state types.Value) string {
	switch state.Kind() {
	case types.KindInt:
		return strconv.FormatInt(state.Int(), 10)
	case types.KindFloat:
		return strconv.FormatFloat(state.Float()+0, 'f', -1, 64) // The sum makes -0 into 0.
	default:
		return state.Text()
	}
}
