package command

import (
	"iter"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// Bar carries out a Barring. A repeat changes nothing. It needs cluster version 6.
const Bar Kind = 55

// Barring keeps late readings out of stretches that were deleted in another cluster, or by an earlier release.
type Barring struct {
	Table catalog.TableID
	// Sensors are in order of device. They need not have any reading.
	Sensors []BarredSensor
}

// BarredSensor is some of a sensor's deleted stretches.
type BarredSensor struct {
	Device    keys.Key
	Name      string
	Stretches []scan.Window
}

// Barrings yields some sensors' stretches in pieces that hold up a range for a few milliseconds.
func Barrings(table catalog.TableID, sensors []BarredSensor) iter.Seq[*Barring] {
	const commandBytes, sensorBytes, stretchBytes = 512 << 10, 256, 16
	return func(yield func(*Barring) bool) {
		next, size := &Barring{Table: table}, 0
		for _, s := range sensors {
			for stretches := range slices.Chunk(s.Stretches, commandBytes/stretchBytes) {
				next.Sensors = append(next.Sensors, BarredSensor{s.Device, s.Name, stretches})
				if size += sensorBytes + len(s.Device) + len(s.Name) + len(stretches)*stretchBytes; size < commandBytes {
					continue
				} else if !yield(next) {
					return
				}
				next, size = &Barring{Table: table}, 0
			}
		}
		_ = size == 0 || yield(next)
	}
}

// Span covers the sensors.
func (b *Barring) Span() keys.Span {
	if len(b.Sensors) == 0 {
		return keys.Span{Start: keys.Max}
	}
	return keys.Span{Start: b.Sensors[0].Device, End: b.Sensors[len(b.Sensors)-1].Device.Next()}
}

// Within returns the part that a span holds.
func (b *Barring) Within(span keys.Span) *Barring {
	return &Barring{b.Table, slices.DeleteFunc(slices.Clone(b.Sensors), func(s BarredSensor) bool { return !span.Contains(s.Device) })}
}

// Encode appends the command to dst.
func (b *Barring) Encode(dst []byte) []byte {
	dst = wire.AppendUint(append(dst, formatVersion, byte(Bar)), b.Table)
	for _, s := range b.Sensors {
		dst = s.Append(dst)
	}
	return dst
}

// DecodeBarring reads what Barring.Encode wrote. The result shares no memory with it.
func DecodeBarring(command []byte) (*Barring, error) {
	if kind, _ := KindOf(command); kind != Bar {
		return nil, wire.ErrMalformed
	}
	in := wire.NewReader(command[2:])
	b := &Barring{Table: catalog.TableID(in.Uint())}
	for i := 0; in.Len() > 0; i++ {
		if b.Sensors = append(b.Sensors, ReadBarredSensor(&in)); i > 0 && b.Sensors[i].Device < b.Sensors[i-1].Device {
			in.Fail()
		}
	}
	return b, in.Err()
}

// Append appends the encoding of s to dst.
func (s BarredSensor) Append(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendBytes(wire.AppendBytes(dst, s.Device), s.Name), len(s.Stretches))
	var time int64
	for _, w := range s.Stretches {
		dst, time = wire.AppendInt(wire.AppendInt(dst, w.From-time), w.To-w.From), w.To
	}
	return dst
}

// ReadBarredSensor reads what BarredSensor.Append wrote.
func ReadBarredSensor(in *wire.Reader) BarredSensor {
	s := BarredSensor{Device: keys.Key(in.Text()), Name: in.Text(), Stretches: make([]scan.Window, in.Count())}
	var time int64
	for i := range s.Stretches {
		from := time + in.Int()
		if time = from + in.Int(); time < from {
			in.Fail()
		}
		s.Stretches[i] = scan.Window{From: from, To: time}
	}
	return s
}
