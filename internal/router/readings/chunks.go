package readings

import (
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
)

const (
	// A chunk is the readings of one device that one command holds. It ends at backend.AtomicReadings,
	// or once applying it takes chunkBytes. Each reading counts as readingBytes, beside names and texts.
	chunkBytes   = 4 << 20
	readingBytes = 24
	// commandBytes is the size from which a command takes no more devices. It keeps
	// applying one to about a millisecond.
	commandBytes = 96 << 10
)

// scale weighs sorted readings by what applying them takes. A command holds each name and
// text once, so that can be thousands of times its length.
type scale uint8

const (
	// asSaved counts a text once for each run of a sensor's readings, as a dictionary keeps it.
	asSaved scale = iota
	// asRejected counts it for each reading, whose row's key holds it.
	asRejected
)

// weigh returns what one of a device's readings adds to those before it.
func (s scale) weigh(sorted []backend.Reading, i int) int {
	r := &sorted[i]
	text, isText := r.Text()
	if i == 0 || r.Sensor != sorted[i-1].Sensor {
		if isText || s == asRejected {
			// The sensor gets a row, with the device in its key.
			return readingBytes + len(r.Device) + len(r.Sensor) + len(text)
		}
		return readingBytes + len(r.Sensor)
	}
	if isText && s == asSaved {
		if before, _ := sorted[i-1].Text(); before == text {
			return readingBytes
		}
	}
	return readingBytes + len(text)
}

// measure returns the length and size of the first chunk of the first device.
func (s scale) measure(sorted []backend.Reading) (length, size int) {
	size = len(sorted[0].Device)
	for length < min(len(sorted), backend.AtomicReadings) && size < chunkBytes && sorted[length].Device == sorted[0].Device {
		size += s.weigh(sorted, length)
		length++
	}
	return length, size
}

// fitsOneChunk reports whether the readings would make one chunk on either scale, even if they were of one device.
func fitsOneChunk(readings []backend.Reading) bool {
	return len(readings) <= backend.AtomicReadings && weighsUnder(readings, chunkBytes)
}

// weighsUnder reports whether the readings weigh less than a limit on either scale, in any order.
func weighsUnder(readings []backend.Reading, limit int) bool {
	size := 0
	for i := 0; i < len(readings) && size < limit; i++ {
		text, _ := readings[i].Text()
		size += readingBytes + 2*len(readings[i].Device) + len(readings[i].Sensor) + len(text)
	}
	return size < limit
}

// deviceLength returns how many of some sorted readings are of the first one's device.
func deviceLength(sorted []backend.Reading) (length int) {
	for length < len(sorted) && sorted[length].Device == sorted[0].Device {
		length++
	}
	return length
}

// firstChunks returns the first chunk of each device, and the rest. A device has
// one chunk in flight at a time, so that no retry can reorder its readings.
func (s scale) firstChunks(sorted []backend.Reading) (first, rest []backend.Reading) {
	if fitsOneChunk(sorted) {
		return sorted, nil
	}
	var pacer cpu.Pacer
	for start := 0; start < len(sorted); {
		length, size := s.measure(sorted[start:])
		pacer.Add(size)
		cut, end := start+length, start+deviceLength(sorted[start:])
		if start == 0 && end == len(sorted) {
			return sorted[:cut:cut], sorted[cut:]
		}
		if rest != nil {
			first = append(first, sorted[start:cut]...)
		} else if cut < end {
			first = slices.Clone(sorted[:cut])
		}
		rest = append(rest, sorted[cut:end]...)
		start = end
	}
	if rest == nil {
		return sorted, nil
	}
	return first, rest
}
