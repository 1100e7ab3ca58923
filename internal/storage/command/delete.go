package command

import (
	"shoal/internal/contract/scan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Deletion is the body of a Delete.
type Deletion struct {
	Table catalog.TableID
	// Sensors are in the order of their devices.
	Sensors []SensorTombstones
	// Checked, unless it is 0, is when the tombstones were worked out. A device is left alone if one
	// of their readings may have been overwritten since, as its new value would outlive them, or if a write has relied on one.
	Checked topology.Stamp
	Guard   Guard
}

// SensorTombstones is what a Delete removes of one sensor.
type SensorTombstones struct {
	Device     keys.Key
	Sensor     string
	Tombstones []scan.Tombstone
}

// Encode appends a Delete command to dst.
func (d *Deletion) Encode(dst []byte) []byte {
	if d.Checked == 0 {
		dst = d.Guard.appendHead(dst, byte(Delete))
	} else {
		dst = wire.AppendUint(d.Guard.appendHead(dst, checkedDelete), d.Checked)
	}
	dst = wire.AppendUint(dst, d.Table)
	for i := range d.Sensors {
		dst = d.Sensors[i].Append(dst)
	}
	return dst
}

// DecodeDeletion reads what Deletion.Encode wrote. The result shares no memory with it.
func DecodeDeletion(command []byte) (*Deletion, error) {
	kind, guard, in := readHead(command)
	d := &Deletion{Guard: guard}
	if kind == checkedDelete {
		d.Checked = topology.Stamp(in.Uint())
	}
	d.Table = catalog.TableID(in.Uint())
	for in.Len() > 0 {
		d.Sensors = append(d.Sensors, ReadSensorTombstones(&in))
	}
	return d, in.Err()
}

// A tombstone's first number has more than its layer, which is all that it had up to release 0.3.0.
const barredBit, flattenedShift = 1 << 16, 17

// listsReadings comes before a tombstone's Readings, and those before its first number, which is never as high. It needs version.V7.
const listsReadings = uint64(1) << 63

// Append appends the encoding of s to dst.
func (s *SensorTombstones) Append(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendBytes(wire.AppendBytes(dst, s.Device), s.Sensor), len(s.Tombstones))
	var time int64
	for _, t := range s.Tombstones {
		if t.Readings != "" {
			dst = wire.AppendBytes(wire.AppendUint(dst, listsReadings), t.Readings)
		}
		if head := uint64(t.Flattened)<<flattenedShift | uint64(t.Layer); t.Barred == 0 {
			dst = wire.AppendUint(dst, head)
		} else {
			dst = wire.AppendInt(wire.AppendUint(dst, head|barredBit), t.Barred)
		}
		dst, time = wire.AppendInt(wire.AppendInt(dst, t.From-time), t.To-t.From), t.To
	}
	return dst
}

// ReadSensorTombstones reads what SensorTombstones.Append wrote.
func ReadSensorTombstones(in *wire.Reader) SensorTombstones {
	s := SensorTombstones{Device: keys.Key(in.Text()), Sensor: in.Text(), Tombstones: make([]scan.Tombstone, in.Count())}
	var time int64
	for i := range s.Tombstones {
		t := &s.Tombstones[i]
		head := in.Uint()
		if head == listsReadings {
			t.Readings, head = in.Text(), in.Uint()
		}
		if t.Layer, t.Flattened = int(uint16(head)), topology.Stamp(head>>flattenedShift); head&barredBit != 0 {
			t.Barred = in.Int()
		}
		t.From = time + in.Int()
		t.To = t.From + in.Int()
		time = t.To
	}
	return s
}
