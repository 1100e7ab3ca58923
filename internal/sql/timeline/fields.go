package timeline

import (
	"iter"

	"shoal/internal/values/types"
)

// A roll-up stores numbers, so it takes a summary apart into fields. That of states has its periods too.

// Field is one number of a summary. Stored data depends on its name.
type Field struct {
	Name string
	Kind types.Kind
}

// binding is a Field and its place in a summary, which is an *int64, a *float64 or a *bool.
type binding struct {
	Field
	place any
}

func timeField(name string, at *int64) binding { return binding{Field{name, types.KindTimestamp}, at} }

func floatField(name string, at *float64) binding { return binding{Field{name, types.KindFloat}, at} }

func intField(name string, at *int64) binding { return binding{Field{name, types.KindInt}, at} }

func boolField(name string, at *bool) binding { return binding{Field{name, types.KindBool}, at} }

// Parted is a summary that is taken apart or put together. It can be used for one after another.
type Parted struct {
	typ    types.Type
	fields []binding

	area    Area
	counter Counter
	states  States
	periods int64
}

// NewParted returns nil unless a type is that of time_weight, counter_agg or state_agg.
func NewParted(t types.Type) *Parted {
	p := &Parted{typ: t}
	times := func(e *Ends) []binding {
		return []binding{timeField("first_time", &e.First.Time), timeField("last_time", &e.Last.Time)}
	}
	ends := func(e *Ends) []binding {
		return append(times(e), floatField("first", &e.First.Value), floatField("last", &e.Last.Value))
	}
	switch c := &p.counter; t {
	case types.TimeWeightSummary:
		p.fields = append(ends(&p.area.Ends), floatField("area", &p.area.Sum), boolField("linear", &p.area.Linear))
	case types.CounterSummary:
		p.fields = append(ends(&c.Ends), floatField("lost", &c.Lost), intField("points", &c.Points), intField("changes", &c.Changes), intField("resets", &c.Resets),
			timeField("second_time", &c.Second.Time), floatField("second", &c.Second.Value),
			timeField("next_to_last_time", &c.NextToLast.Time), floatField("next_to_last", &c.NextToLast.Value))
	case types.StateAgg:
		p.fields = append(times(&p.states.Ends), boolField("numbers", &p.states.Numbers), intField("periods", &p.periods))
	default:
		return nil
	}
	return p
}

// Fields returns those of the type.
func (p *Parted) Fields() (fields []Field) {
	for _, f := range p.fields {
		fields = append(fields, f.Field)
	}
	return fields
}

// HasPeriods reports whether the summary is one of states.
func (p *Parted) HasPeriods() bool { return p.typ == types.StateAgg }

// Decode takes a summary apart.
func (p *Parted) Decode(encoded string) (err error) {
	switch p.typ {
	case types.TimeWeightSummary:
		p.area, err = DecodeArea(encoded)
	case types.CounterSummary:
		p.counter, err = DecodeCounter(encoded)
	default:
		p.states, err = DecodeStates(encoded, Unpaced{})
		p.periods = 0
		for range p.Periods() {
			p.periods++
		}
	}
	return err
}

// Get returns a field of what was decoded, by its position.
func (p *Parted) Get(field int) types.Value {
	switch at := p.fields[field].place.(type) {
	case *float64:
		return types.NewFloat(*at)
	case *bool:
		return types.NewBool(*at)
	default:
		return types.NewInteger(p.fields[field].Kind, *p.fields[field].place.(*int64)) //nolint:forcetypeassert // There is no other.
	}
}

// Set is the reverse of Get.
func (p *Parted) Set(field int, value types.Value) {
	switch at := p.fields[field].place.(type) {
	case *float64:
		*at = value.Float()
	case *bool:
		*at = value.Bool()
	case *int64:
		*at = value.Int()
	}
}

// Periods yields those of what was decoded.
func (p *Parted) Periods() iter.Seq[Period] { return p.states.Periods(Unpaced{}) }

// States returns the ends of a summary of states, and whether those are numbers, as its fields have been set.
func (p *Parted) States() (_ Ends, numbers bool) { return p.states.Ends, p.states.Numbers }

// Encode puts together the fields that have been set. For a summary of states it takes their periods, and reports whether those are all.
func (p *Parted) Encode(periods *StatesWriter) (encoded string, whole bool) {
	switch p.typ {
	case types.TimeWeightSummary:
		return p.area.Encode(), true
	case types.CounterSummary:
		return p.counter.Encode(), true
	}
	periods.time = p.states.Last.Time
	return periods.Encode(), int64(periods.count) == p.periods
}

// Unpaced is the Pace of work that is never cut short.
type Unpaced struct{}

// Step implements Pace.
func (Unpaced) Step() bool { return true }

// Pass implements Pace.
func (Unpaced) Pass(int) bool { return true }
