package command

import (
	"slices"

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
	const usualBytes = 8
	dst = append(slices.Grow(dst, usualBytes*len(readings)), formatVersion, byte(Append))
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
