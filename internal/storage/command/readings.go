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
	count int
	// hinted holds sensors near their hints, and rest those that found no room there.
	hinted [64]struct {
		first  *backend.Reading
		number int
	}
	rest map[sensorName]int
}

func (s *sensorNumbers) number(r *backend.Reading) (number int, isNew bool) {
	const tries = 3
	for try, hint := 0, hintOf(r.Sensor); try < tries; try++ {
		known := &s.hinted[(hint+uint(try))%uint(len(s.hinted))]
		if known.first == nil {
			known.first, known.number = r, s.count
			s.count++
			return known.number, true
		}
		if known.first.Table == r.Table && known.first.Sensor == r.Sensor {
			return known.number, false
		}
	}
	sensor := sensorName{r.Table, r.Sensor}
	if number, ok := s.rest[sensor]; ok {
		return number, false
	}
	if s.rest == nil {
		s.rest = map[sensorName]int{}
	}
	s.rest[sensor] = s.count
	s.count++
	return s.count - 1, true
}

// forget keeps the map, unless it has grown so large that clearing it again would be slow.
func (s *sensorNumbers) forget() {
	const mostKept = 4096
	rest := s.rest
	if len(rest) > mostKept {
		rest = nil
	}
	clear(rest)
	*s = sensorNumbers{rest: rest}
}

// hintOf tells most of a device's sensors apart.
func hintOf(name string) uint {
	if name == "" {
		return 0
	}
	return uint(len(name))*29 + uint(name[0])*11 + uint(name[len(name)/2])*23 + uint(name[max(len(name)-2, 0)])*30 + uint(name[len(name)-1])*3
}

// EncodeReadings appends an Append command to dst. The readings must not be empty,
// and must be sorted by device. Each sensor's are applied in the order given, and
// cost least when they are side by side.
func EncodeReadings(dst []byte, readings []backend.Reading) []byte {
	const usualBytes = 12
	unit := timeUnit(readings)
	dst = appendHeader(slices.Grow(dst, usualBytes*len(readings)), shortAppend, readings, unit)
	var sensors sensorNumbers
	var decimals uint8
	device, time, newDevice := readings[0].Device, int64(0), false
	for len(readings) > 0 {
		head, count, flags := &readings[0], 1, 0
		if newDevice {
			flags |= hasDevice
		}
		for newDevice = false; count < len(readings); count++ {
			next := &readings[count]
			if newDevice = next.Device != head.Device; newDevice || next.Table != head.Table || next.Sensor != head.Sensor {
				break
			}
			flags |= hasCount
		}
		if count == 1 && head.Time == time*unit {
			flags |= sameTime
		}
		number, isNew := sensors.number(head)
		dst = wire.AppendUint(dst, number<<flagBits|flags)
		if flags&hasDevice != 0 {
			shared := sharedPrefix(device, head.Device)
			device = head.Device
			dst = wire.AppendBytes(wire.AppendUint(dst, shared), device[shared:])
		}
		if flags&hasCount != 0 {
			dst = wire.AppendUint(dst, count)
		}
		if isNew {
			dst = wire.AppendBytes(wire.AppendUint(dst, head.Table), head.Sensor)
		}
		for i := range readings[:count] {
			ticks := readings[i].Time
			if unit == millisecond {
				ticks /= millisecond
			}
			if flags&sameTime == 0 {
				dst, time = wire.AppendVarying(dst, ticks-time), ticks
			}
			dst, decimals = appendValue(dst, readings[i].Value, decimals)
		}
		readings = readings[count:]
	}
	return dst
}

// appendHeader appends what every form of Append starts with.
func appendHeader(dst []byte, kind byte, readings []backend.Reading, unit int64) []byte {
	dst = wire.AppendBytes(append(dst, formatVersion, kind), readings[0].Device)
	return wire.AppendUint(wire.AppendBytes(dst, readings[len(readings)-1].Device), uint64(unit))
}

// A run starts with its sensor's number, above these flags.
const (
	hasCount = 1 << iota
	hasDevice
	// sameTime says that its one reading has the time of the one before.
	sameTime
	flagBits = iota
)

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
	dst = wire.AppendVarying(dst, integer<<decimalsBits|int64(decimals))
	// One long value must not make all that follow long.
	return dst, min(decimals, mostToKeep)
}
