package command

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/block"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// In the fixed form of an Append all readings have entries of one width, so that finding one does not wait for
// the one before. From its lowest bit, an entry has a flag for a new device, its sensor's number, its time and its value.

// A sensor's scale is its values' decimal places, or one of these.
const (
	float32Scale = block.MaxDecimals + 1 + iota
	// The values of a sensor with rawScale follow the entries.
	rawScale
)

const (
	// wordBytes is how much is loaded at once, of entries and of the ends of devices' keys.
	wordBytes = 8
	// A value takes at most mostValueBits.
	mostValueBits = 32
	// Below mostInteger, a value that is exact at some decimal places is so at more.
	mostInteger = 1 << 48
)

// entryLayout gives the widths of an entry's parts.
type entryLayout struct{ sensorBits, timeBits, valueBits uint8 }

func sensorBits(sensors int) uint8 { return uint8(bits.Len(uint(max(sensors, 1) - 1))) }

func (l entryLayout) timeShift() uint  { return 1 + uint(l.sensorBits) }
func (l entryLayout) valueShift() uint { return l.timeShift() + uint(l.timeBits) }

// bytes is at least what the other forms take for a reading, since a log bounds the work of applying by its bytes.
func (l entryLayout) bytes() int { return max(int(l.valueShift()+uint(l.valueBits)+7)/8, 2) }

// fixedEncoder is the memory of one encoding.
type fixedEncoder struct {
	// heads holds each reading's sensor's number, above the flag for a new device.
	heads   []uint32
	numbers sensorNumbers
	sensors []sensorValues
	devices deviceEncoder
}

var fixedEncoders = sync.Pool{New: func() any { return new(fixedEncoder) }}

// sensorValues describes those of one sensor name in a command.
type sensorValues struct {
	// first is the position of its first reading.
	first     int
	low, high float64
	scale     uint8
	// inFloat32 says that a float32 holds them all.
	inFloat32 bool
	// An entry has a value times power, less base.
	power float64
	base  int64
}

func (s *sensorValues) add(value float64) {
	if value < s.low {
		s.low = value
	} else if value > s.high {
		s.high = value
	}
	s.inFloat32 = s.inFloat32 && math.Float64bits(float64(float32(value))) == math.Float64bits(value)
	for ; s.scale <= block.MaxDecimals; s.scale++ {
		if _, result := block.Scale(value, s.scale); result == block.Exact {
			break
		}
	}
}

// settle chooses the scale, and returns how many bits a value takes.
func (s *sensorValues) settle() uint8 {
	if s.scale <= block.MaxDecimals {
		low, lowFits := block.Scale(s.low, s.scale)
		high, highFits := block.Scale(s.high, s.scale)
		if width := bits.Len64(uint64(high - low)); lowFits == block.Exact && highFits == block.Exact && max(-low, high) < mostInteger && width <= mostValueBits {
			s.power, s.base = block.PowerOfTen(s.scale), low
			return uint8(width)
		}
	}
	if s.scale = rawScale; !s.inFloat32 {
		return 0
	}
	s.scale = float32Scale
	return 32
}

// encodeFixed is EncodeReadings in the fixed form, unless the readings' times lie too far apart for that.
func encodeFixed(dst []byte, readings []backend.Reading) []byte {
	e := fixedEncoders.Get().(*fixedEncoder)
	defer fixedEncoders.Put(e)
	earliest, latest := e.survey(readings)
	unit := timeUnit(readings)
	layout := entryLayout{sensorBits: sensorBits(len(e.sensors)), timeBits: uint8(bits.Len64(uint64(latest-earliest) / uint64(unit)))}
	for i := range e.sensors {
		layout.valueBits = max(layout.valueBits, e.sensors[i].settle())
	}
	if layout.bytes() > wordBytes {
		return EncodeReadings(dst, readings)
	}
	const usualSensorBytes = 32
	dst = slices.Grow(dst, 2*len(readings[0].Device)+usualSensorBytes*(1+len(e.sensors))+len(e.devices.encoded)+layout.bytes()*len(readings))
	dst = appendHeader(dst, fixedAppend, readings, unit)
	dst = append(wire.AppendInt(wire.AppendUint(dst, len(readings)), earliest/unit), layout.timeBits, layout.valueBits)
	dst = wire.AppendUint(dst, len(e.sensors))
	for i := range e.sensors {
		s, first := &e.sensors[i], &readings[e.sensors[i].first]
		dst = wire.AppendInt(append(wire.AppendBytes(wire.AppendUint(dst, first.Table), first.Sensor), s.scale), s.base)
	}
	return e.appendEntries(wire.AppendBytes(dst, e.devices.encoded), readings, layout, earliest, unit)
}

// survey lists the readings' heads, sensors and devices.
func (e *fixedEncoder) survey(readings []backend.Reading) (earliest, latest int64) {
	defer e.numbers.forget()
	e.heads, e.sensors = slices.Grow(e.heads[:0], len(readings))[:len(readings)], e.sensors[:0]
	e.devices.start(readings[0].Device)
	earliest, latest = readings[0].Time, readings[0].Time
	for i := range readings {
		r := &readings[i]
		number, isNew := e.numbers.number(r)
		if isNew {
			e.sensors = append(e.sensors, sensorValues{first: i, low: r.Value, high: r.Value, inFloat32: true})
		}
		e.sensors[number].add(r.Value)
		e.heads[i] = uint32(number)<<1 | e.devices.add(r.Device)
		earliest, latest = min(earliest, r.Time), max(latest, r.Time)
	}
	e.devices.finish()
	return earliest, latest
}

func (e *fixedEncoder) appendEntries(dst []byte, readings []backend.Reading, layout entryLayout, earliest, unit int64) []byte {
	start, size, timeShift, valueShift := len(dst), layout.bytes(), layout.timeShift()&63, layout.valueShift()&63
	dst = append(dst, make([]byte, size*(len(readings)-1)+wordBytes)...)
	for i, head := range e.heads {
		r, s := &readings[i], &e.sensors[head>>1]
		ticks, number := uint64(r.Time-earliest), uint64(0)
		if unit == millisecond {
			ticks /= millisecond
		}
		switch s.scale {
		case rawScale:
			dst = wire.AppendFloat(dst, r.Value)
		case float32Scale:
			number = uint64(math.Float32bits(float32(r.Value)))
		default:
			number = uint64(block.Round(r.Value*s.power) - s.base)
		}
		binary.LittleEndian.PutUint64(dst[start+i*size:], uint64(head)|ticks<<timeShift|number<<valueShift)
	}
	return dst
}

// deviceEncoder lists the devices after a command's first. Most differ from the one before only in a few of their keys'
// last bytes, and a stretch of those has just these bytes.
type deviceEncoder struct {
	encoded []byte
	// last is the last device, and end the last word of its key, if it has one.
	last keys.Key
	end  uint64
	// ends holds those of a stretch, which differ in the bits of varying.
	ends    []uint64
	varying uint64
}

func endOf(key keys.Key) uint64 {
	if len(key) < wordBytes {
		return 0
	}
	return binary.LittleEndian.Uint64([]byte(key[len(key)-wordBytes:]))
}

func (e *deviceEncoder) start(first keys.Key) {
	e.encoded, e.last, e.end = e.encoded[:0], first, endOf(first)
}

// add returns 1 for a device that is not the last, and otherwise 0.
func (e *deviceEncoder) add(key keys.Key) uint32 {
	end, head := endOf(key), len(key)-wordBytes
	switch {
	case head >= 0 && len(key) == len(e.last) && key[:head] == e.last[:head]:
		if end == e.end {
			return 0
		}
		e.ends, e.varying = append(e.ends, end), e.varying|(end^e.end)
	case key == e.last:
		return 0
	default:
		e.endStretch()
		shared := sharedPrefix(e.last, key)
		e.encoded = wire.AppendBytes(wire.AppendUint(append(e.encoded, 0), shared), key[shared:])
	}
	e.last, e.end = key, end
	return 1
}

func (e *deviceEncoder) endStretch() {
	if len(e.ends) == 0 {
		return
	}
	skipped := bits.TrailingZeros64(e.varying) / 8
	width := (bits.Len64(e.varying)+7)/8 - skipped
	encoded := append(wire.AppendUint(e.encoded, len(e.ends)), byte(skipped<<4|width))
	for _, end := range e.ends {
		encoded = binary.LittleEndian.AppendUint64(encoded, end>>(8*skipped&63))[:len(encoded)+width]
	}
	e.encoded, e.ends, e.varying = encoded, e.ends[:0], 0
}

func (e *deviceEncoder) finish() {
	e.endStretch()
	e.last = ""
}
