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

// deviceKey is a part of Runs.keys.
type deviceKey struct{ from, to, shared int32 }

// Runs reads an Append as runs. It decodes a batch of them at a time, so that its caller can
// look ahead. It reuses its memory from batch to batch and from command to command.
type Runs struct {
	// FirstDevice and LastDevice bound the command's devices.
	FirstDevice, LastDevice []byte
	// Sensors lists at least the sensors that the batches so far have named.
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

	// keys holds those of the batch's devices, and lastKey is the one before the batch.
	keys, lastKey []byte
	devices       []deviceKey
	times         []int64
	values        []float64

	// encoded[next:] is what remains. next is past the end once it is found malformed.
	encoded []byte
	next    int
	kind    byte
	// ticks is the last time, in units.
	ticks, unit int64
	fixed       fixedRuns
}

// Reset starts on a command whose kind is Append.
func (r *Runs) Reset(command []byte) {
	r.encoded, r.next, r.ticks, r.Sensors, r.Batch = command, 2, 0, r.Sensors[:0], r.Batch[:0]
	r.FirstDevice, r.LastDevice, r.unit = r.bytes(), r.bytes(), int64(r.uint())
	if r.lastKey, r.kind = append(r.lastKey[:0], r.FirstDevice...), 0; len(command) > 1 {
		r.kind = command[1]
	}
	if r.kind == fixedAppend {
		r.startFixed()
	}
}

// Next moves to the next run, and reports whether there is one.
func (r *Runs) Next() bool {
	r.Current++
	if r.Current >= len(r.Batch) && !r.decodeBatch() {
		return false
	}
	run := &r.Batch[r.Current]
	r.Device, r.Sensor = r.DeviceAt(int(run.Device)), int(run.Sensor)
	r.Times, r.Values = r.Readings(*run)
	return true
}

// Readings returns those of one of the batch's runs.
func (r *Runs) Readings(run Run) (times []int64, values []float64) {
	return r.times[run.from:run.to], r.values[run.from:run.to]
}

// First returns the first reading of one of the batch's runs.
func (r *Runs) First(run *Run) (time int64, value float64) {
	return r.times[run.from], r.values[run.from]
}

// Devices returns how many devices the batch has.
func (r *Runs) Devices() int { return len(r.devices) }

// DeviceAt returns the key of one of the batch's devices.
func (r *Runs) DeviceAt(i int) []byte { return r.keys[r.devices[i].from:r.devices[i].to] }

// SharedAt returns a length up to which a device's key is that of the one before.
func (r *Runs) SharedAt(i int) int { return int(r.devices[i].shared) }

// The rest reads what package wire appends. Every reading passes through it on every replica,
// and moving an index costs under half of moving a wire.Reader.

func (r *Runs) decodeBatch() bool {
	r.Batch, r.Current, r.keys, r.devices = r.Batch[:0], 0, r.keys[:0], r.devices[:0]
	r.times, r.values = r.times[:0], r.values[:0]
	if r.kind == fixedAppend {
		r.decodeEntries()
	} else {
		r.decodeRuns()
	}
	if r.Err() != nil {
		r.Batch = r.Batch[:0]
	} else if len(r.devices) > 0 {
		r.lastKey = append(r.lastKey[:0], r.DeviceAt(len(r.devices)-1)...)
	}
	return len(r.Batch) > 0
}

func (r *Runs) decodeRuns() {
	for r.next < len(r.encoded) && len(r.Batch) < batchRuns && len(r.times) < batchReadings {
		head, count := r.decodeHead()
		from := len(r.times)
		r.decodeReadings(count, head&sameTime == 0)
		r.Batch = append(r.Batch, Run{int32(len(r.devices) - 1), int32(head >> flagBits), int32(from), int32(len(r.times))})
	}
}

// decodeHead reads all that any run has before its readings.
func (r *Runs) decodeHead() (head, count uint64) {
	if r.kind != shortAppend {
		r.next = r.decodeDevice(r.next)
		head = r.uint()
		head = head>>1<<flagBits | head&hasCount
	} else if head = r.uint(); head&hasDevice != 0 {
		r.next = r.decodeDevice(r.next)
	}
	if len(r.devices) == 0 {
		r.repeatLastDevice()
	}
	if count = 1; head&hasCount != 0 {
		count = r.uint()
	}
	if sensor := head >> flagBits; sensor == uint64(len(r.Sensors)) {
		r.Sensors = append(r.Sensors, Sensor{catalog.TableID(r.uint()), r.bytes()})
	} else if sensor > uint64(len(r.Sensors)) {
		r.fail()
	}
	return head, count
}

// repeatLastDevice starts a batch's devices with the one before it.
func (r *Runs) repeatLastDevice() {
	r.keys, r.devices = append(r.keys, r.lastKey...), append(r.devices, deviceKey{to: int32(len(r.lastKey))})
}

// latestKey returns that of the last device that was decoded.
func (r *Runs) latestKey() []byte {
	if n := len(r.devices); n > 0 {
		return r.DeviceAt(n - 1)
	}
	return r.lastKey
}

// decodeDevice adds a device to the batch, unless it is the last one again. It returns the position after it.
func (r *Runs) decodeDevice(next int) int {
	key := r.latestKey()
	shared, next := uintAt(r.encoded, next)
	length, next := uintAt(r.encoded, next)
	if next > len(r.encoded) || length > uint64(len(r.encoded)-next) || shared > uint64(len(key)) {
		return len(r.encoded) + 1
	}
	if from := len(r.keys); length > 0 || int(shared) < len(key) {
		r.keys = append(r.keys, key[:shared]...)
		r.keys = append(r.keys, r.encoded[next:next+int(length)]...)
		r.devices = append(r.devices, deviceKey{int32(from), int32(len(r.keys)), int32(shared)})
	}
	return next + int(length)
}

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
		// Each statement that changes only a slice's length needs no write barrier.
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
