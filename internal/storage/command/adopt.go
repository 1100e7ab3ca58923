package command

import (
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Adopt carries out an Adoption. It is Expired above that one's deadline or a file's, Held while the range has history that is not yet
// in segments, and Conflicted if something else has written to the table. None of those changes anything, and nor does a repeat.
const Adopt Kind = 40

// Adoption is a step of a restore, during which nothing else may write to Table. Entries show no reading until their sensors have
// followed, and must have no reading of any other sensor, nor a later one than its last.
type Adoption struct {
	Table    catalog.TableID
	Deadline topology.Stamp
	Entries  []sealed.Entry
	// Sensors are in order of device.
	Sensors []AdoptedSensor
}

// AdoptedSensor is one whose readings lie in Window, and end with the value Last. If that is empty, only its Dictionaries come now.
type AdoptedSensor struct {
	Device       keys.Key
	Name         string
	Window       scan.Window
	Last         float64
	Dictionaries []AdoptedTexts
}

// AdoptedTexts is a group.Dictionary.
type AdoptedTexts struct {
	First   int64
	Texts   []string
	LastUse int64
}

// Span covers all that the Adoption has.
func (a *Adoption) Span() keys.Span {
	span := keys.Span{Start: keys.Max}
	for _, e := range a.Entries {
		span = keys.Span{Start: min(span.Start, e.Span.Start), End: max(span.End, e.Span.End)}
	}
	if n := len(a.Sensors); n > 0 {
		span = keys.Span{Start: min(span.Start, a.Sensors[0].Device), End: max(span.End, a.Sensors[n-1].Device.Next())}
	}
	return span
}

// Within returns the part that a span holds.
func (a *Adoption) Within(span keys.Span) *Adoption {
	part := &Adoption{Table: a.Table, Deadline: a.Deadline, Entries: (&sealed.State{Entries: a.Entries}).Within(span).Entries}
	for _, s := range a.Sensors {
		if span.Contains(s.Device) {
			part.Sensors = append(part.Sensors, s)
		}
	}
	return part
}

// Apply returns the state in which a range with some span names the entries, if the status is Done.
func (a *Adoption) Apply(state *sealed.State, stamp topology.Stamp, span keys.Span) (*sealed.State, Status) {
	switch {
	case !span.Covers(a.Span()):
		return nil, OutOfSpan
	case stamp > a.Deadline || slices.ContainsFunc(a.Entries, func(e sealed.Entry) bool { return stamp > e.Deadline }):
		return nil, Expired
	case !state.Covers(a.Span()):
		return nil, Held
	case len(a.Entries) == 0:
		return state, Done
	}
	return state.Change(a.newEntries(state), stamp, func(*sealed.Entry) bool { return false }), Done
}

// newEntries leaves out what an earlier try has added, from the same upload or another.
func (a *Adoption) newEntries(state *sealed.State) (added []sealed.Entry) {
	for _, e := range a.Entries {
		left := keyspace.Runs{e.Span}
		for _, own := range state.Entries {
			if own.Table == a.Table && own.ID.Origin() == e.ID.Origin() {
				left = left.Intersect(keyspace.Runs{{End: own.Span.Start}, {Start: own.Span.End, End: keys.Max}})
			}
		}
		for _, span := range left {
			added = append(added, sealed.Entry{File: e.File, Table: a.Table, Span: span, Window: e.Window, Final: e.Final})
		}
	}
	return added
}

// Encode appends the command to dst.
func (a *Adoption) Encode(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendUint(append(dst, formatVersion, byte(Adopt)), a.Table), a.Deadline)
	dst = wire.AppendUint(sealed.AppendEntries(dst, a.Entries), len(a.Sensors))
	for _, s := range a.Sensors {
		dst = wire.AppendInt(wire.AppendInt(wire.AppendBytes(wire.AppendBytes(dst, s.Device), s.Name), s.Window.From), s.Window.To)
		dst = wire.AppendUint(wire.AppendFloat(dst, s.Last), len(s.Dictionaries))
		for _, d := range s.Dictionaries {
			dst = wire.AppendUint(wire.AppendInt(wire.AppendInt(dst, d.First), d.LastUse), len(d.Texts))
			for _, text := range d.Texts {
				dst = wire.AppendBytes(dst, text)
			}
		}
	}
	return dst
}

// DecodeAdoption reads what Adoption.Encode wrote. The result shares no memory with it.
func DecodeAdoption(command []byte) (*Adoption, error) {
	if kind, _ := KindOf(command); kind != Adopt {
		return nil, wire.ErrMalformed
	}
	in := wire.NewReader(command[2:])
	a := &Adoption{Table: catalog.TableID(in.Uint()), Deadline: topology.Stamp(in.Uint()), Entries: sealed.ReadEntries(&in)}
	for i := range in.Count() {
		s := AdoptedSensor{Device: keys.Key(in.Text()), Name: in.Text(), Window: scan.Window{From: in.Int(), To: in.Int()}, Last: in.Float()}
		for range in.Count() {
			d := AdoptedTexts{First: in.Int(), LastUse: in.Int()}
			for range in.Count() {
				d.Texts = append(d.Texts, in.Text())
			}
			s.Dictionaries = append(s.Dictionaries, d)
		}
		if a.Sensors = append(a.Sensors, s); i > 0 && s.Device < a.Sensors[i-1].Device {
			in.Fail()
		}
	}
	return a, in.End()
}
