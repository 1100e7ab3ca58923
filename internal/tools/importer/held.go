package importer

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/klauspost/compress/snappy"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/spool"
	"shoal/internal/tools/client"
)

// A series' key is its kind, and then its table and its sensor's names, each ended by a separator, which none of them holds.
// Statuses are text readings too, but are not counted. A series of rows has lines for times.
const readingsKind, statusesKind, rowsKind, separator = "r", "s", "t", "\x00"

// reading is one that a file has.
type reading struct {
	table  string
	sensor client.Sensor
	when   moment
	number float64
	backend.Detail
	// mayBeGap says that it counts only if its sensor turns out to have words.
	mayBeGap  bool
	hasStatus bool
}

// record is a reading's time and value, which is the reason to reject it, a separator, and the text or the number.
type record struct {
	at        int64
	value     string
	hasStatus bool
}

// blockRecord is one whose key and value end at those places in a block's data.
type blockRecord struct {
	moment
	keyEnd, end int
	hasStatus   bool
}

func (b *block) addReading(r *reading) {
	kind, reason := readingsKind, string(r.Reject)
	if r.Status {
		kind = statusesKind
	}
	if r.mayBeGap {
		b.data = append(b.data, gapMark...)
	}
	b.data = append(append(append(b.data, kind...), r.table...), separator...)
	for _, name := range r.sensor {
		b.data = append(append(b.data, name...), separator...)
	}
	keyEnd := len(b.data)
	if b.data = append(append(b.data, reason...), separator...); r.IsText {
		b.data = append(b.data, r.Text...)
	} else {
		b.data = binary.LittleEndian.AppendUint64(b.data, math.Float64bits(r.number))
	}
	b.records = append(b.records, blockRecord{r.when, keyEnd, len(b.data), r.hasStatus})
}

// series holds one sensor's records in the order of the files: those at the offsets in spooled, and then those in data.
type series struct {
	key     string
	spooled [][2]int64
	data    []byte
	// hasSound says that some reading had no reason to be rejected, and hasBare that some had no status. gapWords counts the texts of a series under gapMark.
	hasSound, hasBare bool
	gapWords          map[string]int
	// hours holds the readings whose times only their order can settle.
	hours []*repeatedHour
	// file is the number of the last that had a reading. Its times are in seen, and its hours start at firstHour.
	file, firstHour int
	seen            stretch
	// last is the time of the last reading. isUnordered says that some reading was older than the one before it.
	last        int64
	isUnordered bool
	// all bounds its times in all files, with both meanings of those that repeat. misfits has those whose stored statuses do not fit them.
	all     stretch
	misfits []int64
	// next is the series that came after it in the file, as it tends to again. That is cheaper to try than the map.
	next *series
}

// hold takes a block's records. Past heldBytes, it moves all that it has to the spool.
func (im *Importer) hold(b *block) (err error) {
	start, s := 0, &series{}
	for _, r := range b.records {
		if key := b.data[start:r.keyEnd]; s.next == nil || s.next.key != string(key) {
			if s.next = im.series[string(key)]; s.next == nil {
				s.next = &series{key: string(key)}
				if im.series[s.next.key] = s.next; key[0] == gapMark[0] {
					s.next.gapWords = map[string]int{}
				}
			}
		}
		s = s.next
		s.add(im.files, r.moment, b.data[r.keyEnd:r.end], r.hasStatus)
		im.bytes, start = im.bytes+9+r.end-r.keyEnd, r.end
	}
	if im.bytes < im.heldBytes {
		return nil
	} else if im.bytes = 0; im.spool == nil {
		im.spool, err = im.createTemporary()
	}
	for _, s := range im.series {
		if len(s.data) > 0 && err == nil {
			var size int
			size, err = im.spool.Write(snappy.Encode(nil, s.data))
			s.spooled, s.data, im.spooled = append(s.spooled, [2]int64{im.spooled, im.spooled + int64(size)}), nil, im.spooled+int64(size)
		}
	}
	if err != nil {
		return errNoRoom(err)
	}
	return nil
}

// createTemporary makes a file with no name, in a folder that no other user can read.
func (im *Importer) createTemporary() (*spool.File, error) {
	folder, err := os.MkdirTemp("", "shoal-import-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.Remove(folder) }() // It is empty by then.
	return spool.Disk{FS: im.disk, Dir: folder}.Create()
}

func errNoRoom(cause error) error {
	return fmt.Errorf("the input is checked before it is saved, which takes room in the temporary folder; set TMPDIR to one that has it: %w", cause)
}

// unspool returns the records between two offsets of the spool.
func (im *Importer) unspool(place [2]int64) ([]byte, error) {
	packed := make([]byte, place[1]-place[0])
	im.spoolMu.Lock()
	_, err := im.spool.ReadAt(packed, place[0])
	im.spoolMu.Unlock()
	if err != nil {
		return nil, fmt.Errorf("the temporary file cannot be read back; set TMPDIR to a folder on another disk: %w", err)
	}
	return snappy.Decode(nil, packed)
}

func (s *series) add(file int, when moment, value []byte, hasStatus bool) {
	if s.file != file {
		s.file, s.seen, s.firstHour = file, stretch{}, len(s.hours)
	}
	var own *repeatedHour
	for _, hour := range s.hours[s.firstHour:] {
		if when.repeat != 0 && hour.has(when.at) {
			own = hour
		} else {
			hour.after.add(when.at)
		}
	}
	switch {
	case own != nil:
		own.readings, own.isScattered = append(own.readings, record{when.at, string(value), hasStatus}), own.after.count > 0
	case when.repeat != 0:
		s.hours = append(s.hours, &repeatedHour{file: file, repeat: when.repeat, before: s.seen, readings: []record{{when.at, string(value), hasStatus}}})
	default:
		head := uint64(len(value)) << 1
		if hasStatus {
			head++
		}
		s.data = append(binary.AppendUvarint(binary.LittleEndian.AppendUint64(s.data, uint64(when.at)), head), value...)
	}
	s.hasBare = s.hasBare || !hasStatus
	s.seen.add(when.at)
	if s.all.add(when.at); when.repeat != 0 {
		s.all.add(when.at - when.repeat)
	}
	if s.hasSound = s.hasSound || value[0] == separator[0]; s.gapWords != nil {
		s.gapWords[string(value[len(separator):])]++
	}
	s.last, s.isUnordered = when.at, s.isUnordered || when.at < s.last || when.repeat != 0
}

func appendRecords(records []record, data []byte) []record {
	for text, at := string(data), 0; at < len(data); {
		head, width := binary.Uvarint(data[at+8:])
		start, size := at+8+width, int(head>>1)
		records, at = append(records, record{int64(binary.LittleEndian.Uint64(data[at:])), text[start : start+size], head&1 != 0}), start+size
	}
	return records
}

// visit passes on a series' records in parts, oldest first. Of two with one time, the first in the files comes first.
func (im *Importer) visit(s *series, take func([]record) error) error {
	var records []record
	for _, place := range s.spooled {
		data, err := im.unspool(place)
		if records = appendRecords(records, data); err == nil && !s.isUnordered {
			records, err = records[:0], take(records)
		}
		if err != nil {
			return err
		}
	}
	records = appendRecords(records, s.data)
	for _, hour := range s.hours {
		records = append(records, hour.readings...)
	}
	if s.isUnordered {
		slices.SortStableFunc(records, func(a, b record) int { return cmp.Compare(a.at, b.at) })
	}
	return take(records)
}
