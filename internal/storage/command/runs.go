package command

import (
	"encoding/binary"
	"math"

	"shoal/internal/storage/block"
	"shoal/internal/values/catalog"
	"shoal/internal/values/wire"
)

// A batch ends with the run that takes it to batchRuns or batchReadings.
const batchRuns, batchReadings = 320, 4096

// Sensor is a sensor that an Append names. Name aliases the command.
type Sensor struct {
	Table catalog.TableID
	Name  []byte
}

// Run is some readings of one sensor of one device.
type Run struct {
	// Device is a position among the batch's devices, and Sensor one in Runs.Sensors.
	Device, Sensor int32
	from, to       int32
}

// Len returns the number of its readings.
func (r Run) Len() int { return int(r.to - r.from) }

// Runs reads an Append as runs. It decodes a batch of them at a time, so that its caller can
// look ahead. It reuses its memory from batch to batch and from command to command.
type Runs struct {
	// FirstDevice and LastDevice bound the command's devices.
	FirstDevice, LastDevice []byte
	// Sensors lists the sensors that the batches so far have named.
	Sensors []Sensor
	// Batch[Current] is the current run.
	Batch   []Run
	Current int

	// Device is the key of the current run's device.
	Device []byte
	// Sensor is a position in Sensors.
	Sensor int
	Times  []int64
	Values []float64

	// The key of the batch's device i is keys[keyBounds[i]:keyBounds[i+1]]. lastKey is the one before the batch.
	keys, lastKey []byte
	keyBounds     []int32
	times         []int64
	values        []float64

	// encoded[next:] is what remains. next is past the end once it is found malformed.
	encoded []byte
	next    int
	short   bool
	// ticks is the last time, in units.
	ticks, unit int64
}

// Reset starts on a command whose kind is Append.
func (r *Runs) Reset(command []byte) {
	r.encoded, r.next, r.ticks, r.Sensors, r.Batch = command, 2, 0, r.Sensors[:0], r.Batch[:0]
	r.FirstDevice, r.LastDevice, r.unit = r.bytes(), r.bytes(), int64(r.uint())
	r.lastKey, r.short = append(r.lastKey[:0], r.FirstDevice...), len(command) > 1 && command[1] == shortAppend
}

// Next moves to the next run, and reports whether there is one.
func (r *Runs) Next() bool {
	r.Current++
	if r.Current >= len(r.Batch) && !r.decodeBatch() {
		return false
	}
	run := &r.Batch[r.Current]
	r.Device, r.Sensor = r.DeviceAt(int(run.Device)), int(run.Sensor)
	r.Times, r.Values = r.times[run.from:run.to], r.values[run.from:run.to]
	return true
}

// Devices returns how many devices the batch has.
func (r *Runs) Devices() int { return len(r.keyBounds) - 1 }

// DeviceAt returns the key of one of the batch's devices.
func (r *Runs) DeviceAt(i int) []byte { return r.keys[r.keyBounds[i]:r.keyBounds[i+1]] }

func (r *Runs) decodeBatch() bool {
	r.Batch, r.Current, r.keys, r.keyBounds = r.Batch[:0], 0, r.keys[:0], append(r.keyBounds[:0], 0)
	r.times, r.values = r.times[:0], r.values[:0]
	for key := r.lastKey; r.next < len(r.encoded); {
		head, shared, count := r.uint(), uint64(len(key)), uint64(1)
		var suffix []byte
		if !r.short {
			shared, suffix, head = head, r.bytes(), r.uint()
			head = head>>1<<flagBits | head&hasCount
		} else if head&hasDevice != 0 {
			shared, suffix = r.uint(), r.bytes()
		}
		if head&hasCount != 0 {
			count = r.uint()
		}
		sensor := head >> flagBits
		if sensor == uint64(len(r.Sensors)) {
			r.Sensors = append(r.Sensors, Sensor{catalog.TableID(r.uint()), r.bytes()})
		}
		if shared > uint64(len(key)) || sensor >= uint64(len(r.Sensors)) {
			r.fail()
			break
		}
		if start := len(r.keys); len(suffix) > 0 || int(shared) < len(key) || len(r.Batch) == 0 {
			// Each statement that changes only a slice's length needs no write barrier.
			r.keys = append(r.keys, key[:shared]...)
			r.keys = append(r.keys, suffix...)
			r.keyBounds = append(r.keyBounds, int32(len(r.keys)))
			key = r.keys[start:]
		}
		from := len(r.times)
		r.decodeReadings(count, head&sameTime == 0)
		r.Batch = append(r.Batch, Run{int32(r.Devices() - 1), int32(sensor), int32(from), int32(len(r.times))})
		if len(r.Batch) == batchRuns || len(r.times) >= batchReadings {
			r.lastKey = append(r.lastKey[:0], key...)
			break
		}
	}
	if r.Err() != nil {
		r.Batch = r.Batch[:0]
	}
	return len(r.Batch) > 0
}

// The rest reads what package wire appends. Every reading passes through it on every replica,
// and moving an index costs under half of moving a wire.Reader.

func (r *Runs) decodeReadings(count uint64, timed bool) {
	encoded, next, ticks := r.encoded, r.next, r.ticks
	for ; count > 0 && next <= len(encoded); count-- {
		var elapsed, number uint64
		if timed {
			elapsed, next = uintAt(encoded, next)
		}
		number, next = uintAt(encoded, next)
		ticks += signed(elapsed)
		value := block.Unscale(signed(number)>>decimalsBits, uint8(signed(number)&rawValue))
		if signed(number) == rawValue {
			next += 8
			if next <= len(encoded) {
				value = math.Float64frombits(binary.LittleEndian.Uint64(encoded[next-8:]))
			}
		}
		r.times = append(r.times, ticks*r.unit)
		r.values = append(r.values, value)
	}
	r.next, r.ticks = next, ticks
}

func signed(zigzag uint64) int64 { return int64(zigzag>>1) ^ -int64(zigzag&1) }

// uintAt returns a number and the position after it, which is past the end if it is cut short.
func uintAt(encoded []byte, next int) (v uint64, _ int) {
	for shift := uint(0); next < len(encoded); next, shift = next+1, shift+7 {
		b := encoded[next]
		v |= uint64(b&0x7f) << (shift & 63)
		if b < 0x80 {
			return v, next + 1
		}
	}
	return 0, len(encoded) + 1
}

func (r *Runs) uint() (v uint64) {
	v, r.next = uintAt(r.encoded, r.next)
	return v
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
