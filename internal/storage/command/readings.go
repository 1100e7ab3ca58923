package command

import (
	"encoding/binary"
	"math"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/block"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// sensorName is a sensor of a series table.
type sensorName struct {
	table catalog.TableID
	name  string
}

// sensorNumbers numbers the sensors of a command in the order of their first use.
type sensorNumbers struct {
	first [16]sensorName
	count int
	rest  map[sensorName]int
}

func (s *sensorNumbers) number(sensor sensorName) (number int, isNew bool) {
	for i := range min(s.count, len(s.first)) {
		// Names that differ nearly always do so in their length or their last byte.
		if known := &s.first[i]; len(known.name) == len(sensor.name) && lastByte(known.name) == lastByte(sensor.name) && *known == sensor {
			return i, false
		}
	}
	if number, ok := s.rest[sensor]; ok {
		return number, false
	}
	if s.count < len(s.first) {
		s.first[s.count] = sensor
	} else {
		if s.rest == nil {
			s.rest = map[sensorName]int{}
		}
		s.rest[sensor] = s.count
	}
	s.count++
	return s.count - 1, true
}

func lastByte(name string) byte {
	if name == "" {
		return 0
	}
	return name[len(name)-1]
}

// EncodeReadings appends an Append command to dst. The readings must not be empty,
// and must be sorted by device. Each sensor's are applied in the order given, and
// cost least when they are side by side.
func EncodeReadings(dst []byte, readings []backend.Reading) []byte {
	dst = append(dst, formatVersion, byte(Append))
	dst = wire.AppendBytes(dst, readings[0].Device)
	dst = wire.AppendBytes(dst, readings[len(readings)-1].Device)
	unit := timeUnit(readings)
	dst = wire.AppendUint(dst, uint64(unit))
	var sensors sensorNumbers
	var decimals uint8
	device, time := readings[0].Device, int64(0)
	for len(readings) > 0 {
		head := &readings[0]
		count := 1
		for count < len(readings) && sameSensor(head, &readings[count]) {
			count++
		}
		shared := sharedPrefix(device, head.Device)
		device = head.Device
		dst = wire.AppendBytes(wire.AppendUint(dst, shared), device[shared:])
		number, isNew := sensors.number(sensorName{head.Table, head.Sensor})
		if count == 1 {
			dst = wire.AppendUint(dst, number<<1)
		} else {
			dst = wire.AppendUint(wire.AppendUint(dst, number<<1|1), count)
		}
		if isNew {
			dst = wire.AppendBytes(wire.AppendUint(dst, head.Table), head.Sensor)
		}
		for i := range readings[:count] {
			ticks := readings[i].Time
			if unit == millisecond {
				ticks /= millisecond
			}
			dst, decimals = appendValue(wire.AppendInt(dst, ticks-time), readings[i].Value, decimals)
			time = ticks
		}
		readings = readings[count:]
	}
	return dst
}

func sharedPrefix(a, b keys.Key) (n int) {
	const word = 8
	limit := min(len(a), len(b))
	for n+word <= limit && a[n:n+word] == b[n:n+word] {
		n += word
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

const millisecond = 1000

func timeUnit(readings []backend.Reading) int64 {
	for i := range readings {
		if readings[i].Time%millisecond != 0 {
			return 1
		}
	}
	return millisecond
}

// A value is a number whose low bits say how many decimal places the rest has, or that
// eight bytes follow.
const (
	decimalsBits = 4
	rawValue     = 1<<decimalsBits - 1
)

// appendValue tries from the given decimal places up, and returns those to try next.
func appendValue(dst []byte, value float64, decimals uint8) ([]byte, uint8) {
	const mostToKeep = 4
	integer, result := block.Scale(value, decimals)
	for result == block.Inexact && decimals+1 < rawValue {
		decimals++
		integer, result = block.Scale(value, decimals)
	}
	if result != block.Exact {
		return wire.AppendFloat(wire.AppendInt(dst, rawValue), value), 0
	}
	dst = wire.AppendInt(dst, integer<<decimalsBits|int64(decimals))
	// One long value must not make all that follow long.
	return dst, min(decimals, mostToKeep)
}

func sameSensor(a, b *backend.Reading) bool {
	return a.Device == b.Device && a.Sensor == b.Sensor && a.Table == b.Table
}

// Sensor is a sensor that an Append names. Name aliases the command.
type Sensor struct {
	Table catalog.TableID
	Name  []byte
}

// Runs reads an Append as runs, each of one sensor of one device. It reuses its
// memory from run to run and from command to command.
type Runs struct {
	// FirstDevice and LastDevice bound the command's devices.
	FirstDevice, LastDevice []byte
	// Sensors lists the sensors that the runs so far have named.
	Sensors []Sensor

	// Device is the key of the current run's device.
	Device []byte
	// Sensor is a position in Sensors.
	Sensor int
	Times  []int64
	Values []float64

	// encoded[next:] is what remains. next is past the end once it is found malformed.
	encoded []byte
	next    int
	// ticks is the last time, in units.
	ticks, unit int64
}

// Reset starts on a command whose kind is Append.
func (r *Runs) Reset(command []byte) {
	r.encoded, r.next, r.ticks, r.Sensors = command, 2, 0, r.Sensors[:0]
	r.FirstDevice, r.LastDevice, r.unit = r.bytes(), r.bytes(), int64(r.uint())
	r.Device = append(r.Device[:0], r.FirstDevice...)
}

// Next moves to the next run, and reports whether there is one.
func (r *Runs) Next() bool {
	if r.next >= len(r.encoded) {
		return false
	}
	shared, suffix, sensor, count := r.uint(), r.bytes(), r.uint(), uint64(1)
	if sensor&1 != 0 {
		count = r.uint()
	}
	sensor >>= 1
	if sensor == uint64(len(r.Sensors)) {
		r.Sensors = append(r.Sensors, Sensor{catalog.TableID(r.uint()), r.bytes()})
	}
	if shared > uint64(len(r.Device)) || sensor >= uint64(len(r.Sensors)) {
		r.fail()
		return false
	}
	// Each statement that changes only a slice's length needs no write barrier.
	r.Sensor = int(sensor)
	r.Device = r.Device[:shared]
	r.Device = append(r.Device, suffix...)
	r.Times = r.Times[:0]
	r.Values = r.Values[:0]
	for ; count > 0 && r.next <= len(r.encoded); count-- {
		r.ticks += r.int()
		value := r.value()
		r.Times = append(r.Times, r.ticks*r.unit)
		r.Values = append(r.Values, value)
	}
	return r.next <= len(r.encoded)
}

func (r *Runs) value() float64 {
	if number := r.int(); number != rawValue {
		return block.Unscale(number>>decimalsBits, uint8(number&rawValue))
	}
	r.next += 8
	if r.next > len(r.encoded) {
		return 0
	}
	return math.Float64frombits(binary.LittleEndian.Uint64(r.encoded[r.next-8:]))
}

func (r *Runs) int() int64 {
	zigzag := r.uint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// int, uint and bytes read what package wire appends. Every reading passes through them on
// every replica, and moving an index costs under half of moving a wire.Reader.
func (r *Runs) uint() (v uint64) {
	encoded := r.encoded
	for next, shift := r.next, uint(0); next < len(encoded); next, shift = next+1, shift+7 {
		b := encoded[next]
		v |= uint64(b&0x7f) << (shift & 63)
		if b < 0x80 {
			r.next = next + 1
			return v
		}
	}
	r.fail()
	return 0
}

func (r *Runs) bytes() []byte {
	length := r.uint()
	if r.next > len(r.encoded) || length > uint64(len(r.encoded)-r.next) {
		r.fail()
		return nil
	}
	r.next += int(length)
	return r.encoded[r.next-int(length) : r.next]
}

func (r *Runs) fail() { r.next = len(r.encoded) + 1 }

// Err reports whether the command was malformed.
func (r *Runs) Err() error {
	if r.next > len(r.encoded) {
		return wire.ErrMalformed
	}
	return nil
}
