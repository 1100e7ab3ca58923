package command

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"shoal/internal/storage/block"
	"shoal/internal/values/catalog"
	"shoal/internal/values/wire"
)

// fixedRuns is what Runs has yet to read of an Append in the fixed form.
type fixedRuns struct {
	entryLayout
	// entries starts with left of them, and raw has their values that are not in them.
	entries, raw []byte
	left         int
	earliest     int64
	scales       []sensorScale
	// unscaled says that some sensor has no decimals.
	unscaled bool
	// The devices lie in the command from position device up to devicesEnd. The first stretched of them
	// replace width bytes of the last word of the one before, after skipped bytes.
	device, devicesEnd int
	stretched          uint64
	skipped, width     int
}

// sensorScale turns an entry's number into a value, or else leaves it as it is.
type sensorScale struct {
	base    int64
	divisor float64
	scale   uint8
}

// startFixed reads all that comes before the entries.
func (r *Runs) startFixed() {
	in := wire.NewReader(r.encoded[min(r.next, len(r.encoded)):])
	f := &r.fixed
	*f = fixedRuns{left: in.Count(), earliest: in.Int() * r.unit, scales: f.scales[:0]}
	f.timeBits, f.valueBits = in.Byte(), in.Byte()
	for range in.Count() {
		r.Sensors = append(r.Sensors, Sensor{catalog.TableID(in.Uint()), in.Bytes()})
		s := sensorScale{scale: in.Byte(), base: in.Int(), divisor: 1}
		if s.scale <= block.MaxDecimals {
			s.divisor = block.PowerOfTen(s.scale)
		} else if f.unscaled = true; s.scale > rawScale {
			in.Fail()
		}
		f.scales = append(f.scales, s)
	}
	devices := len(in.Bytes())
	f.devicesEnd, f.sensorBits = len(r.encoded)-in.Len(), sensorBits(len(r.Sensors))
	f.device, f.entries = f.devicesEnd-devices, in.Take(f.bytes()*(f.left-1)+wordBytes)
	if f.raw = in.Take(in.Len()); in.Err() != nil || f.left == 0 || f.bytes() > wordBytes || f.valueBits > mostValueBits {
		r.fail()
	}
}

// decodeEntries decodes a batch.
func (r *Runs) decodeEntries() {
	f := &r.fixed
	if r.Err() != nil || f.left == 0 {
		return
	}
	// A batch that starts on a new device has no other before it.
	continues := int32(1 - f.entries[0]&1)
	count := r.decodeHeads(continues - 1)
	if r.Err() != nil {
		return
	}
	r.decodeNumbers(count)
	if f.unscaled {
		r.decodeUnscaled()
	}
	if continues > 0 {
		r.repeatLastDevice()
	}
	r.decodeDevices(int(r.Batch[len(r.Batch)-1].Device) + 1)
	if f.left -= count; f.left > 0 {
		f.entries = f.entries[count*f.bytes():]
	} else if len(f.raw) > 0 || f.device != f.devicesEnd || f.stretched > 0 {
		r.fail()
	}
}

// decodeHeads lists the batch's runs, which follow the device at a position. It returns how many entries they have.
func (r *Runs) decodeHeads(device int32) (count int) {
	f := &r.fixed
	entries, size, mask, sensors := f.entries, f.bytes(), uint64(1)<<(f.timeShift()&63)-1, uint64(len(f.scales))
	batch, runs, same := slices.Grow(r.Batch, batchRuns)[:batchRuns], 0, uint64(math.MaxUint64)
	for left := f.left; count < left; count++ {
		head := binary.LittleEndian.Uint64(entries[count*size:]) & mask
		if head == same {
			batch[runs-1].to++
			continue
		}
		if runs == len(batch) || count >= batchReadings {
			break
		}
		if head>>1 >= sensors {
			r.fail()
			break
		}
		device += int32(head & 1)
		batch[runs], runs, same = Run{device, int32(head >> 1), int32(count), int32(count + 1)}, runs+1, head&^1
	}
	r.Batch = batch[:runs]
	return count
}

// decodeNumbers sets the times and values of so many entries.
func (r *Runs) decodeNumbers(count int) {
	f := &r.fixed
	r.times, r.values = slices.Grow(r.times, count)[:count], slices.Grow(r.values, count)[:count]
	entries, size, scales, times, values := f.entries, f.bytes(), f.scales, r.times[:count], r.values[:count]
	sensorMask, timeMask, valueMask := uint64(1)<<f.sensorBits-1, uint64(1)<<f.timeBits-1, uint64(1)<<f.valueBits-1
	timeShift, valueShift, earliest, unit := f.timeShift()&63, f.valueShift()&63, f.earliest, r.unit
	for i := range times {
		entry := binary.LittleEndian.Uint64(entries[i*size:])
		s := &scales[entry>>1&sensorMask]
		times[i], values[i] = earliest+int64(entry>>timeShift&timeMask)*unit, float64(s.base+int64(entry>>valueShift&valueMask))/s.divisor
	}
}

// decodeUnscaled sets the values of the sensors that have no decimals.
func (r *Runs) decodeUnscaled() {
	f := &r.fixed
	for _, run := range r.Batch {
		scale := f.scales[run.Sensor].scale
		for i := run.from; i < run.to && scale > block.MaxDecimals; i++ {
			switch {
			case scale == float32Scale:
				r.values[i] = float64(math.Float32frombits(uint32(int64(r.values[i]))))
			case len(f.raw) < wordBytes:
				r.fail()
			default:
				r.values[i], f.raw = math.Float64frombits(binary.LittleEndian.Uint64(f.raw)), f.raw[wordBytes:]
			}
		}
	}
}

// decodeDevices adds devices until the batch has so many.
func (r *Runs) decodeDevices(total int) {
	f := &r.fixed
	for len(r.devices) < total && r.Err() == nil {
		if f.stretched == 0 {
			if f.stretched, f.device = uintAt(r.encoded, f.device); f.stretched == 0 {
				f.device = r.decodeDevice(f.device)
			} else {
				r.startStretch()
			}
		}
		if f.device > f.devicesEnd {
			r.fail()
		} else if f.stretched > 0 {
			r.decodeStretch(int(min(f.stretched, uint64(total-len(r.devices)))))
		}
	}
}

// startStretch moves past the devices' end if the stretch is malformed.
func (r *Runs) startStretch() {
	f := &r.fixed
	if f.device++; f.device > f.devicesEnd {
		return
	}
	f.skipped, f.width = int(r.encoded[f.device-1]>>4), int(r.encoded[f.device-1]&15)
	if f.width == 0 || f.skipped+f.width > wordBytes || len(r.latestKey()) < wordBytes || f.stretched > uint64((f.devicesEnd-f.device)/f.width) {
		f.device = f.devicesEnd + 1
	}
}

// decodeStretch adds so many of a stretch's devices.
func (r *Runs) decodeStretch(count int) {
	f, before := &r.fixed, r.latestKey()
	head, end := before[:len(before)-wordBytes], binary.LittleEndian.Uint64(before[len(before)-wordBytes:])
	at, first := len(r.keys), len(r.devices)
	r.keys, r.devices = slices.Grow(r.keys, count*len(before))[:at+count*len(before)], slices.Grow(r.devices, count)[:first+count]
	// The entries follow, so a word can be loaded at each device.
	shift, encoded, width, keys := uint(8*f.skipped)&63, r.encoded[f.device:], f.width, r.keys
	mask := uint64(math.MaxUint64) >> (64 - 8*width) << shift
	for i := range r.devices[first:] {
		change := (end ^ binary.LittleEndian.Uint64(encoded[i*width:])<<shift) & mask
		end ^= change
		key := keys[at : at+len(head)+wordBytes]
		binary.LittleEndian.PutUint64(key[copy(key, head):], end)
		r.devices[first+i], at = deviceKey{int32(at), int32(at + len(key)), int32(len(head) + bits.TrailingZeros64(change)/8)}, at+len(key)
	}
	f.device, f.stretched = f.device+count*width, f.stretched-uint64(count)
}
