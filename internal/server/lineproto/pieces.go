package lineproto

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"iter"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
)

const (
	// A piece is full at mostReadings, or at mostNameBytes of names. It ends sooner, at the end
	// of a device, once it has usualReadings.
	usualReadings, mostReadings = 20_000, backend.AtomicReadings
	mostNameBytes               = 8 << 20
	// wholeBytes is the longest body that is first tried as one piece.
	wholeBytes = 8 << 20
	// yieldLines is how many lines are decoded between yields.
	yieldLines = 256
)

// lineEntry is a line that has readings. They all have one device and one time.
type lineEntry struct {
	time int64
	// device numbers the devices in the order of their first lines.
	device         int32
	offset, number int32
}

// deviceTotals is what a body has of one device. nameBytes is at least what its names take in a piece.
type deviceTotals struct{ lines, readings, statuses, nameBytes int }

// needsParts reports whether the readings must be saved together, and do not fit one piece.
func (t deviceTotals) needsParts() bool {
	return t.readings <= mostReadings && t.nameBytes > mostNameBytes
}

// Pieces is Decode in bounded memory, as the task's work. Most bodies are one piece. Of a larger one,
// each device's readings come in the order of their times, and together if they are few enough. So saving
// the pieces in turn equals saving the whole. Each has all the malformed and deferred lines, and is valid until
// the next. The task is paused meanwhile. If its context ends, so do the pieces, with none being Last.
func (d *Decoder) Pieces(task *cpu.Task, body []byte, rules Rules) iter.Seq[*Batch] {
	return func(yield func(*Batch) bool) {
		defer task.Pause()
		body = trimByteOrderMark(body)
		d.begin(len(body), rules)
		fits := func(_, number int) bool { return !d.full() && (number%yieldLines != 0 || task.Yield() == nil) }
		if len(body) <= wholeBytes && d.decodeLines(body, fits) {
			d.finish(task, true)
			yield(&d.batch)
			return
		}
		d.begin(len(body), rules)
		entries, devices, whole := d.survey(task, body)
		totals := d.batch
		decode := func(entries []lineEntry) (rest []lineEntry) {
			d.begin(len(body), rules)
			rest = d.decodePiece(task, body, entries, devices)
			d.finish(task, len(rest) == 0)
			return rest
		}
		for whole && task.Yield() == nil {
			var piece Batch
			if len(entries) > 0 && devices[entries[0].device].needsParts() {
				device := devices[entries[0].device]
				piece = Batch{Parts: parts(task, entries[:device.lines], decode, &d.batch), InParts: device.readings, Statuses: device.statuses}
				entries = entries[device.lines:]
				task.Pause()
			} else {
				entries = decode(entries)
				piece = d.batch
			}
			piece.Malformed, piece.FirstMalformed, piece.Untimed, piece.Last = totals.Malformed, totals.FirstMalformed, totals.Untimed, len(entries) == 0
			piece.MalformedLines = totals.MalformedLines
			piece.Deferred, piece.FirstDeferred, piece.Forbidden, piece.MissingTables = totals.Deferred, totals.FirstDeferred, totals.Forbidden, totals.MissingTables
			if !yield(&piece) || piece.Last {
				return
			}
		}
	}
}

// parts returns the Parts of some lines. decode makes a batch of the first few, and returns the rest.
func parts(task *cpu.Task, entries []lineEntry, decode func([]lineEntry) []lineEntry, decoded *Batch) iter.Seq2[[]backend.Reading, error] {
	return func(yield func([]backend.Reading, error) bool) {
		for rest := entries; len(rest) > 0; {
			err := task.Yield()
			if rest = decode(rest); !yield(decoded.Readings, err) || err != nil {
				return
			}
		}
	}
}

func (d *Decoder) full() bool {
	return len(d.batch.Readings) > mostReadings || d.nameBytes > mostNameBytes
}

func (d *Decoder) finish(task *cpu.Task, last bool) {
	d.batch.Last = last
	task.Pause()
}

// survey judges all the lines, and returns the good ones by device and time. It keeps no reading.
func (d *Decoder) survey(task *cpu.Task, body []byte) (entries []lineEntry, totals []deviceTotals, whole bool) {
	devices, seed, namesBefore := map[uint64]int32{}, maphash.MakeSeed(), 0
	whole = d.decodeLines(body, func(offset, number int) bool {
		if len(d.batch.Readings) > 0 {
			// Two devices with one hash would be sorted as one, which keeps each in order.
			hash := maphash.String(seed, string(d.device))
			device, known := devices[hash]
			if !known {
				device = int32(len(devices))
				devices[hash], totals = device, cpu.Append(totals, deviceTotals{})
			}
			t := &totals[device]
			t.lines, t.readings, t.nameBytes = t.lines+1, t.readings+len(d.batch.Readings), t.nameBytes+len(d.device)+d.nameBytes-namesBefore
			t.statuses += d.batch.Statuses
			entries = cpu.Append(entries, lineEntry{d.batch.Readings[0].Time, device, int32(offset), int32(number)})
		}
		d.dropReadings()
		namesBefore = d.nameBytes
		return task.Yield() == nil
	})
	comparisons := 0
	slices.SortFunc(entries, func(a, b lineEntry) int {
		comparisons++
		if comparisons%(16*yieldLines) == 0 {
			_ = task.Yield() // The caller's next yield fails too.
		}
		return cmp.Or(cmp.Compare(a.device, b.device), cmp.Compare(a.time, b.time), cmp.Compare(a.number, b.number))
	})
	return entries, totals, whole
}

func (d *Decoder) dropReadings() {
	d.batch.Readings, d.batch.Statuses, d.texts = d.batch.Readings[:0], 0, nil
}

// Preview reports whether saving a body may give a line the present time, as it may a stray, and whether a line's plant is forbidden.
// It is the task's work, and ends early if the task's context does.
func (d *Decoder) Preview(task *cpu.Task, body []byte, rules Rules) (mayBeUntimed, isForbidden bool) {
	defer task.Pause()
	d.begin(len(body), rules)
	d.decodeLines(trimByteOrderMark(body), func(int, int) bool {
		d.dropReadings()
		return task.Yield() == nil
	})
	return d.batch.Untimed > 0 || len(d.batch.MissingTables) > 0, d.batch.Forbidden
}

// decodePiece decodes the first few entries again, and returns the rest.
func (d *Decoder) decodePiece(task *cpu.Task, body []byte, entries []lineEntry, devices []deviceTotals) []lineEntry {
	d.borrowForms()
	defer d.returnForms()
	deviceStart := 0
	for i, entry := range entries {
		count := len(d.batch.Readings)
		if i > 0 && entry.device != entries[i-1].device {
			deviceStart = count
			if count >= usualReadings || d.nameBytes+devices[entry.device].nameBytes > mostNameBytes {
				return entries[i:]
			}
		}
		if count-deviceStart >= mostReadings || d.nameBytes > mostNameBytes {
			return entries[i:]
		}
		d.decodeFirstEntry(body[entry.offset:], int(entry.number))
		_ = task.Yield() // The caller's next yield fails too.
	}
	return nil
}

// FirstBytes is how much of a body FirstLines looks at.
const FirstBytes = 4 << 10

// FirstLines returns the readings of the first lines of a body that may be cut short, and the newest
// of their times, or the present if there are none. They are valid until the Decoder is next used.
func (d *Decoder) FirstLines(head []byte, rules Rules) (readings []backend.Reading, newest int64) {
	head = head[:min(len(head), FirstBytes)]
	readings = d.Decode(head[:bytes.LastIndexByte(head, '\n')+1], rules).Readings
	if len(readings) == 0 {
		return nil, rules.Now
	}
	return readings, backend.NewestTime(readings[0].Time, readings)
}
