// Package export is the form in which one snapshot of a table's readings leaves a cluster.
//
// History lies in segments, which never change. So a page has only what turns some segments into the snapshot: for
// each sensor, how far to read them and what is deleted, and the readings that are not yet sealed.
// docs/internals/formats/backup.md specifies the bytes.
package export

import (
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/command"
	"shoal/internal/storage/segment"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// SegmentReadBytes is how much of a segment a node gives at a time.
const SegmentReadBytes = 4 * segment.TransferBytes

// Cursor is a place in a snapshot of a table. It is of use on any node, for as long as the snapshot is held.
type Cursor struct {
	Table catalog.TableID
	Text  bool
	Stamp topology.Stamp
	// From is the time of the oldest reading that is wanted.
	From int64
	// Span is what remains, and its first device goes on with Sensor. If Continues is set, only that sensor's texts
	// with codes below Code remain of it.
	Span      keys.Span
	Sensor    string
	Continues bool
	Code      int64
	// Extended asks for the pages of backup format 5. Only those stop among a sensor's readings. They then set Midway,
	// and all its readings from Time on remain.
	Extended, Midway bool
	Time             int64
}

// extendedMark starts an Extended cursor. It is no number, so release 0.4.0 refuses the cursor rather than ignore a part.
const extendedMark = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"

// Done reports whether nothing remains.
func (c Cursor) Done() bool { return c.Span.Empty() }

// MoveTo goes on to the start of a sensor, unless the cursor is at that sensor.
func (c *Cursor) MoveTo(device keys.Key, sensor string) {
	if device != c.Span.Start || sensor != c.Sensor {
		c.Span.Start, c.Sensor, c.Continues, c.Midway = device, sensor, false, false
	}
}

// Append encodes the cursor.
func (c Cursor) Append(dst []byte) []byte {
	if c.Extended {
		dst = wire.AppendInt(wire.AppendBool(append(dst, extendedMark...), c.Midway), c.Time)
	}
	dst = keys.AppendSpan(wire.AppendInt(wire.AppendUint(wire.AppendBool(wire.AppendUint(dst, c.Table), c.Text), c.Stamp), c.From), c.Span)
	return wire.AppendInt(wire.AppendBool(wire.AppendBytes(dst, c.Sensor), c.Continues), c.Code)
}

// ReadCursor undoes Cursor.Append.
func ReadCursor(in *wire.Reader) (c Cursor) {
	if ahead := *in; string(ahead.Take(len(extendedMark))) == extendedMark {
		*in = ahead
		c.Extended, c.Midway, c.Time = true, in.Bool(), in.Int()
	}
	c.Table, c.Text, c.Stamp, c.From = catalog.TableID(in.Uint()), in.Bool(), topology.Stamp(in.Uint()), in.Int()
	c.Span, c.Sensor, c.Continues, c.Code = keys.ReadSpan(in), in.Text(), in.Bool(), in.Int()
	return c
}

// Page is some sensors in a row.
type Page struct {
	// From is the cursor's. Segments may have older readings, which are no part of the snapshot.
	From int64
	// Segments have layer 0, and Layered the further layers.
	Segments, Layered []segment.Part
	Sensors           []Sensor
	// Barred has the deleted stretches of the page's sensors, and of those among them that have no reading left.
	Barred []command.BarredSensor
}

// Sensor is all the readings of one. With no Layers it is only more of the one before it: later readings, or older texts.
type Sensor struct {
	Device keys.Key
	Name   string
	// Outline has only Count, the times and the values First, Last, Min and Max. Corrected rises with each deletion.
	// Two snapshots of one table in which both are the same have the same readings, unless the cluster has lost writes in between.
	Outline   scan.Summary
	Corrected topology.Stamp
	Layers    []Layer
	// Unsealed holds the readings that the layers leave out, as AppendReadings writes them.
	Unsealed []byte
	Texts    []Texts
}

// Layer selects the readings of a layer's segments up to a time, but for those in some windows.
type Layer struct {
	Through int64
	Deleted []scan.Window
}

// Texts are what some codes in a row stand for.
type Texts struct {
	First int64
	List  []string
	// LastUse is at or after the time of every reading with one of the codes.
	LastUse int64
}

// AppendHead encodes all of a page but its sensors, which may follow.
func (p *Page) AppendHead(dst []byte) []byte {
	dst = wire.AppendInt(dst, p.From)
	for _, parts := range [...][]segment.Part{p.Segments, p.Layered} {
		dst = wire.AppendUint(dst, len(parts))
		for _, part := range parts {
			dst = appendWindow(keys.AppendSpan(part.Append(dst), part.Span), part.Window)
		}
	}
	return dst
}

// Append encodes the page.
func (p *Page) Append(dst []byte) []byte {
	dst = p.AppendHead(dst)
	for i := range p.Sensors {
		dst = p.Sensors[i].Append(dst)
	}
	for _, s := range p.Barred {
		dst = AppendBarred(dst, s)
	}
	return dst
}

// A note stands among a page's sensors. It starts with an empty device, and one of these.
const (
	barredNote byte = iota + 1
	lastUsesNote
)

// AppendBarred appends one of a page's Barred.
func AppendBarred(dst []byte, s command.BarredSensor) []byte {
	return s.Append(append(wire.AppendBytes(dst, ""), barredNote))
}

func (p *Page) readNote(in *wire.Reader) {
	switch kind := in.Byte(); {
	case kind == barredNote:
		p.Barred = append(p.Barred, command.ReadBarredSensor(in))
	case kind == lastUsesNote && len(p.Sensors) > 0:
		texts := p.Sensors[len(p.Sensors)-1].Texts
		for i := range texts {
			texts[i].LastUse = in.Int()
		}
	default:
		in.Fail()
	}
}

// AppendOutline encodes what tells whether the sensor has changed.
func (s *Sensor) AppendOutline(dst []byte) []byte {
	o := &s.Outline
	dst = wire.AppendUint(wire.AppendInt(wire.AppendBytes(wire.AppendBytes(dst, s.Device), s.Name), o.Count), s.Corrected)
	dst = appendWindow(dst, scan.Window{From: o.FirstTime, To: o.LastTime})
	for _, value := range [...]float64{o.First, o.Last, o.Min, o.Max} {
		dst = wire.AppendFloat(dst, value)
	}
	return dst
}

// Append encodes the sensor.
func (s *Sensor) Append(dst []byte) []byte {
	dst = wire.AppendUint(s.AppendOutline(dst), len(s.Layers))
	for _, l := range s.Layers {
		dst = wire.AppendUint(wire.AppendInt(dst, l.Through), len(l.Deleted))
		for _, w := range l.Deleted {
			dst = appendWindow(dst, w)
		}
	}
	dst = wire.AppendUint(wire.AppendBytes(dst, s.Unsealed), len(s.Texts))
	for _, t := range s.Texts {
		dst = wire.AppendUint(wire.AppendInt(dst, t.First), len(t.List))
		for _, text := range t.List {
			dst = wire.AppendBytes(dst, text)
		}
	}
	if slices.ContainsFunc(s.Texts, func(t Texts) bool { return t.LastUse != math.MaxInt64 }) {
		dst = append(wire.AppendBytes(dst, ""), lastUsesNote)
		for _, t := range s.Texts {
			dst = wire.AppendInt(dst, t.LastUse)
		}
	}
	return dst
}

func appendWindow(dst []byte, w scan.Window) []byte {
	return wire.AppendInt(wire.AppendInt(dst, w.From), w.To-w.From)
}

func readWindow(in *wire.Reader) scan.Window {
	from := in.Int()
	return scan.Window{From: from, To: from + in.Int()}
}

func readList[T any](in *wire.Reader, read func(*wire.Reader) T) (list []T) {
	for range in.Count() {
		list = append(list, read(in))
	}
	return list
}

// ReadPage reads a head and its sensors. The result aliases the input.
func ReadPage(encoded []byte) (*Page, error) {
	in := new(wire.NewReader(encoded))
	readPart := func(in *wire.Reader) segment.Part {
		return segment.Part{Ref: segment.ReadRef(in), Span: keys.ReadSpan(in), Window: readWindow(in)}
	}
	p := &Page{From: in.Int(), Segments: readList(in, readPart), Layered: readList(in, readPart)}
	for in.Len() > 0 {
		s := Sensor{Device: keys.Key(in.Text())}
		if s.Device == "" {
			p.readNote(in)
			continue
		}
		s.Name, s.Outline.Count, s.Corrected = in.Text(), in.Int(), topology.Stamp(in.Uint())
		times, o := readWindow(in), &s.Outline
		o.FirstTime, o.LastTime, o.First, o.Last, o.Min, o.Max = times.From, times.To, in.Float(), in.Float(), in.Float(), in.Float()
		s.Layers = readList(in, func(in *wire.Reader) Layer { return Layer{in.Int(), readList(in, readWindow)} })
		s.Unsealed = slices.Clip(in.Bytes())
		s.Texts = readList(in, func(in *wire.Reader) Texts { return Texts{in.Int(), readList(in, (*wire.Reader).Text), math.MaxInt64} })
		p.Sensors = append(p.Sensors, s)
	}
	return p, in.Err()
}

// AppendReadings appends some readings, oldest first, as blocks.
func AppendReadings(dst []byte, encoder *block.Encoder, times []int64, values []float64) []byte {
	for len(times) > 0 {
		n := min(len(times), block.MaxCount)
		header, payload := encoder.Encode(nil, times[:n], values[:n])
		dst = header.In(payload).Append(wire.AppendInt(dst, header.Last))
		times, values = times[n:], values[n:]
	}
	return dst
}
