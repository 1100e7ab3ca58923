package timeline

import (
	"encoding/binary"
	"iter"
	"strconv"
	"unsafe"

	"shoal/internal/system/cpu"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// Period is a time in one state. A state that is a number is in its shortest decimal form.
type Period struct {
	State string
	Bucket
}

// States is a signal's periods, of which there is at least one. The last ends at the last point.
// They stay encoded, so reading them takes no memory.
type States struct {
	// Ends has only times.
	Ends
	Numbers bool
	// periods has each one's start and state, and final is the last of those states.
	periods, final string
}

// Periods yields the periods in order, for as long as pace allows. Their states are pieces of the summary.
func (s States) Periods(pace Pace) iter.Seq[Period] {
	return func(yield func(Period) bool) {
		in := readerOf(s.periods)
		for start := in.Int(); in.Len() > 0 && pace.Step(); {
			p := Period{readState(&in), Bucket{start, s.Last.Time}}
			if in.Len() > 0 {
				p.End = in.Int()
			}
			if start = p.End; !yield(p) {
				return
			}
		}
	}
}

func readState(in *wire.Reader) string {
	state := in.Bytes()
	return unsafe.String(unsafe.SliceData(state), len(state))
}

// DurationIn returns how much of a bucket was spent in a state.
func (s States) DurationIn(state string, b Bucket, pace Pace) (total int64) {
	for p := range s.Periods(pace) {
		if p.State == state && p.Start < b.End && p.End > b.Start {
			total += max(min(p.End, b.End)-max(p.Start, b.Start), 0)
		}
	}
	return total
}

// WidenedDurationIn is DurationIn if the last state holds until the bucket's end, and that of the previous timeline,
// which may be nil, from its start.
func (s States) WidenedDurationIn(state string, b Bucket, previous *States, pace Pace) (int64, error) {
	total := s.DurationIn(state, b, pace)
	if s.final == state {
		total += b.End - s.Last.Time
	}
	if previous == nil {
		return total, b.check(s.Ends, nil, nil)
	}
	if previous.final == state {
		total += s.First.Time - b.Start
	}
	return total, b.check(s.Ends, &previous.Ends, nil)
}

// HeldDurationIn is WidenedDurationIn for a later bucket that has no points.
func (s States) HeldDurationIn(state string, b Bucket) (total int64, err error) {
	if s.final == state {
		total = b.End - b.Start
	}
	return total, b.checkEmpty(&s.Ends, nil)
}

// At returns the state at a time, unless that is before the first point.
func (s States) At(time int64, pace Pace) (state string, known bool) {
	for p := range s.Periods(pace) {
		if p.Start > time {
			break
		}
		state, known = p.State, true
	}
	return state, known
}

// DecodeStates reads what a StatesWriter has written.
func DecodeStates(encoded string, pace Pace) (States, error) {
	return decode(encoded, func(in *wire.Reader) States {
		s, count := States{Numbers: in.Bool()}, in.Count()
		if s.periods = encoded[len(encoded)-in.Len():]; count == 0 {
			in.Fail()
		}
		for i := 0; i < count && pace.Step(); i++ {
			if start := readTime(in); i == 0 {
				s.First.Time = start
			}
			s.final = readState(in)
		}
		s.periods = s.periods[:len(s.periods)-in.Len()]
		s.Last.Time = readTime(in)
		return s
	})
}

// StatesWriter makes the summary of a signal's states.
type StatesWriter struct {
	Numbers bool
	// Hold is asked before the writer grows, and given the most bytes that it will then need.
	Hold func(bytes int) error

	periods []byte
	count   int
	state   string
	time    int64
}

// Add continues the timeline with a later point.
func (w *StatesWriter) Add(time int64, state string) error {
	if w.time = time; w.count > 0 && state == w.state {
		return nil
	}
	// Encode makes a copy.
	more := 2*binary.MaxVarintLen64 + len(state)
	if err := w.Hold(2 * (len(w.periods) + more)); err != nil {
		return err
	}
	w.periods = wire.AppendBytes(wire.AppendInt(cpu.Grown(w.periods, more), time), state)
	w.count, w.state = w.count+1, state
	return nil
}

// Len returns about the size of what Encode returns.
func (w *StatesWriter) Len() int { return len(w.periods) }

// Encode needs at least one point.
func (w *StatesWriter) Encode() string {
	return string(wire.AppendUint(wire.AppendBool(nil, w.Numbers), w.count)) + string(w.periods) + string(wire.AppendInt(nil, w.time))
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
