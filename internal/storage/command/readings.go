package command

import (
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

	in   wire.Reader
	time int64
}

// Reset starts on a command whose kind is Append.
func (r *Runs) Reset(command []byte) {
	r.in, r.time, r.Sensors = wire.NewReader(command[2:]), 0, r.Sensors[:0]
	r.FirstDevice, r.LastDevice = r.in.Bytes(), r.in.Bytes()
	r.Device = append(r.Device[:0], r.FirstDevice...)
}

// Next moves to the next run, and reports whether there is one.
func (r *Runs) Next() bool {
	in := &r.in
	if in.Len() == 0 {
		return false
	}
	shared, suffix, sensor := in.Uint(), in.Bytes(), in.Uint()
	if sensor == uint64(len(r.Sensors)) {
		r.Sensors = append(r.Sensors, Sensor{catalog.TableID(in.Uint()), in.Bytes()})
	}
	if shared > uint64(len(r.Device)) || sensor >= uint64(len(r.Sensors)) {
		in.Fail()
		return false
	}
	r.Device, r.Sensor = append(r.Device[:shared], suffix...), int(sensor)
	r.Times, r.Values = r.Times[:0], r.Values[:0]
	for range in.Count() {
		r.time += in.Int()
		r.Times, r.Values = append(r.Times, r.time), append(r.Values, in.Float())
	}
	return in.Err() == nil
}

// Err reports whether the command was malformed.
func (r *Runs) Err() error { return r.in.Err() }
