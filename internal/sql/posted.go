package sql

import (
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
)

// Up to heldReadings readings, with about heldTextBytes of text, are looked up together.
const heldReadings, heldTextBytes = 8192, 1 << 20

// heldBack is readings that wait, in their order, until it is known whether some of them were posted.
// Line protocol cuts a time down where SQL rounds it, so a reading whose time was rounded up may be
// stored a microsecond earlier. It is then given that time, and is a repeat like any other.
// An import cuts some times down as well, and those may be stored a microsecond later.
type heldBack struct {
	readings []heldReading
	bytes    int
}

type heldReading struct {
	backend.Reading
	textBytes int
	// shift leads to the other time at which it may be stored, or is 0.
	shift int64
}

func (l *loader) shiftOf(reading *backend.Reading) int64 {
	if l.rounded.seen == nil || l.table.ID >= catalog.FirstPrivateID {
		return 0
	}
	switch rest := l.rounded.remainderOf(reading); {
	case rest.roundedUp:
		return -1
	case l.verbatim && rest.digits != "":
		return 1
	}
	return 0
}

// add takes the reading that was made last.
func (l *loader) add(reading backend.Reading) error {
	textBytes := l.textBytes
	l.textBytes = 0
	shift := l.shiftOf(&reading)
	if shift == 0 && len(l.held.readings) == 0 {
		return l.keep(reading, textBytes)
	}
	l.held.readings = append(l.held.readings, heldReading{reading, textBytes, shift})
	l.held.bytes += textBytes + len(reading.Device) + len(reading.Sensor)
	if len(l.held.readings) < heldReadings && l.held.bytes < heldTextBytes {
		return nil
	}
	return l.release(nil)
}

// release passes on the readings that were held back, unless the statement has failed.
func (l *loader) release(failure error) error {
	held := l.held.readings
	l.held = heldBack{readings: held[:0]}
	if failure != nil || len(held) == 0 {
		return failure
	}
	var shifted []backend.Reading
	for _, r := range held {
		if r.shift != 0 {
			r.Time += r.shift
			shifted = append(shifted, r.Reading)
		}
	}
	l.x.session.Pause()
	// The input may have taken any time to come.
	posted, err := l.x.config().Writer.FindRepeats(backend.WithArrival(l.x.ctx, arrival(time.Now())), shifted)
	for i := 0; i < len(held) && err == nil; i++ {
		r := &held[i]
		if r.shift != 0 {
			if posted[0] {
				r.Time += r.shift
			}
			posted = posted[1:]
		}
		err = l.keep(r.Reading, r.textBytes)
	}
	return err
}
