package lineproto

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
)

// A body's lines differ in little but their device's name, their numbers and their time. So a line that has been
// decoded is kept as a form, with those left blank. A line that equals a form but for the blanks makes the same
// readings, and is not cut into tokens again.

// The forms are all forgotten once there are mostForms, or they have mostFormReadings.
const mostForms, mostFormReadings = 2048, 8192

// A form is worth keeping only if leastToLearn bytes follow its line.
const leastToLearn = 1 << 10

// form aliases the body.
type form struct {
	// head is the text before the device's name, and end that between the last number and the end of the fields.
	head, end []byte
	// line is its devices' keys up to their own name.
	line keys.Key
	// start is the text between the device's name and the next blank.
	start []byte
	// hash is formHash, and slot is where forms.slots has it.
	hash, slot uint32
	// numbers and readings are parts of those in forms. nameBytes is what the readings' sensor names took.
	numbers, readings part
	nameBytes         int32
}

type part struct{ from, to int32 }

// blankNumber is the value of one of a form's readings, and the text since the number before, if any.
type blankNumber struct {
	before  []byte
	reading int
}

// numberToken is where a line has the value of one of its readings.
type numberToken struct{ from, to, reading int }

// forms holds those of one body.
type forms struct {
	list     []form
	numbers  []blankNumber
	readings []backend.Reading
	// slots is a hash table of positions in list. One is empty unless that form names it.
	slots [2 * mostForms]uint16
	// guesses holds the positions that were last found for each guessFor. No starts have been seen to differ before agreed.
	guesses [256]uint16
	agreed  int
	// deviceKey is the key of the tag whose value is the device's name, or is empty if there is none such.
	// marker is the text that leads up to that value.
	deviceKey string
	marker    []byte
	// head is that of the last line, and headHash its hash.
	head     []byte
	headHash uint64
}

var (
	formSeed = maphash.MakeSeed()
	// A Decoder waits for its readings to be saved. Forms that are lent only while it works stay in the processor's cache.
	idleForms = sync.Pool{New: func() any { return new(forms) }}
)

func (d *Decoder) borrowForms() {
	d.forms = idleForms.Get().(*forms)
	d.forms.deviceKey = d.rules.deviceKey()
}

func (d *Decoder) returnForms() {
	d.forms.forget()
	idleForms.Put(d.forms)
	d.forms = nil
}

func (f *forms) forget() {
	clear(f.list)
	clear(f.numbers)
	clear(f.readings)
	f.list, f.numbers, f.readings, f.marker, f.head = f.list[:0], f.numbers[:0], f.readings[:0], nil, nil
}

func (f *forms) setHead(head []byte) { f.head, f.headHash = head, maphash.Bytes(formSeed, head) }

// formHash covers the head, and what follows the device's name up to the first field's value.
func (f *forms) formHash(rest []byte) uint32 {
	rest = rest[:min(len(rest), searchedBytes)]
	fields := bytes.IndexByte(rest, ' ') + 1
	return uint32(f.headHash ^ maphash.Bytes(formSeed, rest[:fields+bytes.IndexByte(rest[fields:], '=')+1]))
}

// guessFor is a hash that is far cheaper than formHash, and mostly tells a few forms apart.
func (f *forms) guessFor(rest []byte) uint8 {
	if len(rest) < f.agreed+8 {
		return 0
	}
	return uint8((binary.LittleEndian.Uint64(rest[f.agreed:]) ^ f.headHash) * 0x9E3779B97F4A7C15 >> 56)
}

// match returns the form that has the last line's head and that starts the text after its device's name, or nil.
func (f *forms) match(rest []byte) *form {
	guess := &f.guesses[f.guessFor(rest)]
	if int(*guess) < len(f.list) && f.fits(&f.list[*guess], rest) {
		return &f.list[*guess]
	}
	found, slot := f.find(f.formHash(rest))
	if found == nil || !f.fits(found, rest) {
		return nil
	}
	*guess = f.slots[slot]
	return found
}

func (f *forms) fits(one *form, rest []byte) bool {
	return bytes.HasPrefix(rest, one.start) && bytes.Equal(one.head, f.head)
}

// find returns the form that has a hash, or nil, and its slot.
func (f *forms) find(hash uint32) (*form, uint32) {
	for slot := hash; ; slot++ {
		slot %= uint32(len(f.slots))
		position := int(f.slots[slot])
		if position >= len(f.list) || f.list[position].slot != slot {
			return nil, slot
		}
		if f.list[position].hash == hash {
			return &f.list[position], slot
		}
	}
}

// learnForm keeps the entry that has just made some readings, whose sensors' names took nameBytes.
func (d *Decoder) learnForm(readings []backend.Reading, nameBytes int) {
	f, s := d.forms, &d.entry
	i := slices.IndexFunc(d.tags, func(t tag) bool { return string(t.key) == f.deviceKey })
	if i < 0 || d.numbersMatter || s.breaks > 0 || len(s.text)-s.at < leastToLearn || len(readings) > mostFormReadings {
		return
	}
	tagStart, nameStart, at := s.ends[i], s.ends[i]+len(f.deviceKey)+1, s.ends[i+1]-1
	if nameStart > at || string(s.text[tagStart:nameStart-1]) != f.deviceKey {
		return
	}
	if len(f.list) == mostForms || len(f.readings)+len(readings) > mostFormReadings {
		f.forget()
	}
	if head := s.text[:nameStart]; !bytes.Equal(head, f.head) {
		f.marker = head[tagStart-1:]
		f.setHead(head)
	}
	hash := f.formHash(s.text[at:])
	learned, slot := f.find(hash)
	if learned == nil {
		f.slots[slot], f.list = uint16(len(f.list)), append(f.list, form{hash: hash, slot: slot})
		learned = &f.list[len(f.list)-1]
	}
	if learned.start = s.text[at:d.fieldsEnd]; len(d.numbers) > 0 {
		learned.start = s.text[at:d.numbers[0].from]
	}
	if at += len(learned.start); len(f.list) == 1 {
		f.agreed = max(len(learned.start)-8, 0)
	}
	f.agreed = min(f.agreed, sharedPrefix(f.list[0].start, learned.start))
	learned.numbers = part{int32(len(f.numbers)), int32(len(f.numbers) + len(d.numbers))}
	for _, n := range d.numbers {
		f.numbers, at = append(f.numbers, blankNumber{s.text[at:n.from], n.reading}), n.to
	}
	learned.readings = part{int32(len(f.readings)), int32(len(f.readings) + len(readings))}
	f.readings = append(f.readings, readings...)
	learned.head, learned.end, learned.nameBytes = f.head, s.text[at:d.fieldsEnd], int32(nameBytes)
	learned.line = d.device[:len(d.device)-len(d.tags[i].value)-1]
}

// searchedBytes bounds a search that may run past its line, so that a body of bad lines takes no more than linear time.
const searchedBytes = 512

// fillForm decodes the entry that starts a text, and returns its length. It returns 0, and has added
// no reading, if the entry fits no form or has any fault.
func (d *Decoder) fillForm(text []byte, line int) int {
	f := d.forms
	if f.head == nil {
		return 0
	}
	if !bytes.HasPrefix(text, f.head) {
		at := bytes.Index(text[:min(len(text), searchedBytes)], f.marker)
		if at < 0 {
			return 0
		}
		f.setHead(text[:at+len(f.marker)])
	}
	s := cursor{text: text, at: len(f.head)}
	name := s.name(tagSeparators)
	at := s.at - 1
	filled := f.match(text[at:])
	if filled == nil || s.ended == '\n' || len(name) == 0 || len(name) > keys.MaxNameBytes {
		return 0
	}
	at += len(filled.start)
	made, first := f.readings[filled.readings.from:filled.readings.to], len(d.batch.Readings)
	if cap(d.batch.Readings)-first < len(made) {
		d.batch.Readings = slices.Grow(d.batch.Readings, len(made))
	}
	readings := d.batch.Readings[first : first+len(made)]
	for i := range made { //nolint:staticcheck // There is mostly one, and copy would be a call.
		readings[i] = made[i]
	}
	for i := filled.numbers.from; i < filled.numbers.to; i++ {
		blank := &f.numbers[i]
		if len(blank.before) > 0 && !bytes.HasPrefix(text[at:], blank.before) {
			return 0
		}
		s.at = at + len(blank.before)
		token := s.word()
		if at += len(blank.before) + len(token); len(token) == 0 {
			return 0
		}
		value, rejected, err := parseNumber(token)
		if rejected != nil || err != nil {
			return 0
		}
		readings[blank.reading].Value = value
	}
	if len(filled.end) > 0 {
		if !bytes.HasPrefix(text[at:], filled.end) {
			return 0
		}
		s.at = at
		s.take(len(filled.end))
	}
	if s.ended > ' ' {
		return 0
	}
	time, timed, err := d.readTime(&s)
	if err != nil {
		return 0
	}
	d.moveToDevice(filled.line, name)
	d.batch.Readings = d.batch.Readings[:first+len(made)]
	d.nameBytes += int(filled.nameBytes)
	d.finishEntry(first, line, time, timed)
	return s.at
}

// moveToDevice makes a device of a line the current one.
func (d *Decoder) moveToDevice(line keys.Key, name []byte) {
	if old := d.device; len(old) == len(line)+len(name)+1 && old[len(old)-2] == name[len(name)-1] && string(old[len(line):len(old)-1]) == string(name) && old[:len(line)] == line {
		return
	}
	room, kept := d.reserve(len(line) + len(name) + 1)
	copy(room[copy(room, line):], name)
	d.device = keys.Key(kept)
}
