package command

import (
	"encoding/binary"
	"math"

	"shoal/internal/catalog"
	"shoal/internal/cluster"
	"shoal/internal/wire"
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
		if s.first[i] == sensor {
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

// EncodeReadings appends an Append command to dst. The readings must not be empty,
// and must be sorted by device. Each sensor's are applied in the order given, and
// cost least when they are side by side.
func EncodeReadings(dst []byte, readings []cluster.Reading) []byte {
	dst = append(dst, formatVersion, byte(Append))
	dst = wire.AppendBytes(dst, readings[0].Device)
	dst = wire.AppendBytes(dst, readings[len(readings)-1].Device)
	var sensors sensorNumbers
	device, time := readings[0].Device, int64(0)
	for len(readings) > 0 {
		head := &readings[0]
		count := 1
		for count < len(readings) && sameSensor(head, &readings[count]) {
			count++
		}
		shared := 0
		for shared < min(len(device), len(head.Device)) && device[shared] == head.Device[shared] {
			shared++
		}
		device = head.Device
		dst = wire.AppendBytes(wire.AppendUint(dst, shared), device[shared:])
		number, isNew := sensors.number(sensorName{head.Table, head.Sensor})
		dst = wire.AppendUint(dst, number)
		if isNew {
			dst = wire.AppendBytes(wire.AppendUint(dst, head.Table), head.Sensor)
		}
		dst = wire.AppendUint(dst, count)
		for i := range readings[:count] {
			dst = wire.AppendFloat(wire.AppendInt(dst, readings[i].Time-time), readings[i].Value)
			time = readings[i].Time
		}
		readings = readings[count:]
	}
	return dst
}

func sameSensor(a, b *cluster.Reading) bool {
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
	time    int64
}

// Reset starts on a command whose kind is Append.
func (r *Runs) Reset(command []byte) {
	r.encoded, r.next, r.time, r.Sensors = command, 2, 0, r.Sensors[:0]
	r.FirstDevice, r.LastDevice = r.bytes(), r.bytes()
	r.Device = append(r.Device[:0], r.FirstDevice...)
}

// Next moves to the next run, and reports whether there is one.
func (r *Runs) Next() bool {
	if r.next >= len(r.encoded) {
		return false
	}
	shared, suffix, sensor := r.uint(), r.bytes(), r.uint()
	if sensor == uint64(len(r.Sensors)) {
		r.Sensors = append(r.Sensors, Sensor{catalog.TableID(r.uint()), r.bytes()})
	}
	if shared > uint64(len(r.Device)) || sensor >= uint64(len(r.Sensors)) {
		r.fail()
		return false
	}
	r.Device, r.Sensor = r.Device[:shared], int(sensor)
	r.Device = append(r.Device, suffix...)
	r.Times, r.Values = r.Times[:0], r.Values[:0]
	for range r.uint() {
		zigzag := r.uint()
		if r.next += 8; r.next > len(r.encoded) {
			return false
		}
		r.time += int64(zigzag>>1) ^ -int64(zigzag&1)
		r.Times = append(r.Times, r.time)
		r.Values = append(r.Values, math.Float64frombits(binary.LittleEndian.Uint64(r.encoded[r.next-8:])))
	}
	return r.next <= len(r.encoded)
}

// uint and bytes read what package wire appends. Every reading passes through them on
// every replica, and moving an index costs under half of moving a wire.Reader.
func (r *Runs) uint() (v uint64) {
	for shift := uint(0); r.next < len(r.encoded); shift += 7 {
		b := r.encoded[r.next]
		r.next++
		if v |= uint64(b&0x7f) << (shift & 63); b < 0x80 {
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
