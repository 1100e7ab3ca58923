package importer

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/snappy"

	"shoal/internal/contract/backend"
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
}

// record is a reading's time and value, which is the reason to reject it, a separator, and the text or the number.
type record struct {
	at    int64
	value string
}

// blockRecord is one whose key and value end at those places in a block's data.
type blockRecord struct {
	moment
	keyEnd, end int
}

func (b *block) addReading(r *reading) {
	kind := readingsKind
	if r.Status {
		kind = statusesKind
	}
	b.data = append(append(append(b.data, kind...), r.table...), separator...)
	for _, name := range r.sensor {
		b.data = append(append(b.data, name...), separator...)
	}
	keyEnd := len(b.data)
	if b.data = append(append(b.data, r.Reject...), separator...); r.IsText {
		b.data = append(b.data, r.Text...)
	} else {
		b.data = binary.LittleEndian.AppendUint64(b.data, math.Float64bits(r.number))
	}
	b.records = append(b.records, blockRecord{r.when, keyEnd, len(b.data)})
}

// series holds one sensor's records in the order of the files: those at the offsets in spooled, and then those in data.
type series struct {
	key     string
	spooled [][2]int64
	data    []byte
	// hours holds the readings whose times only their order can settle.
	hours []*repeatedHour
	// last is the time of the last reading. isUnordered says that some reading was older than the one before it.
	last        moment
	isUnordered bool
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
				im.series[s.next.key] = s.next
			}
		}
		s = s.next
		s.add(r.moment, b.data[r.keyEnd:r.end])
		im.bytes, start = im.bytes+9+r.end-r.keyEnd, r.end
	}
	if im.bytes < im.heldBytes {
		return nil
	} else if im.bytes = 0; im.spool == nil {
		if im.spool, err = os.CreateTemp("", "shoal-import-"); err == nil {
			err = os.Remove(im.spool.Name())
		}
	}
	for _, s := range im.series {
		if len(s.data) > 0 && err == nil {
			var size int
			size, err = im.spool.Write(snappy.Encode(nil, s.data))
			s.spooled, s.data, im.spooled = append(s.spooled, [2]int64{im.spooled, im.spooled + int64(size)}), nil, im.spooled+int64(size)
		}
	}
	if err != nil {
		return fmt.Errorf("the input is checked before it is saved, which takes room in the temporary folder; set TMPDIR to one that has it: %w", err)
	}
	return nil
}

func (s *series) add(when moment, value []byte) {
	inSameHour := s.last.repeat != 0 && max(when.at-s.last.at, s.last.at-when.at) < when.repeat
	if s.last.repeat != 0 && !inSameHour {
		s.hours[len(s.hours)-1].after = when.at
	}
	if when.repeat != 0 && !inSameHour {
		s.hours = append(s.hours, &repeatedHour{repeat: when.repeat, before: s.last.at, readings: []record{{when.at, string(value)}}})
	} else if when.repeat != 0 {
		s.hours[len(s.hours)-1].readings = append(s.hours[len(s.hours)-1].readings, record{when.at, string(value)})
	} else {
		s.data = append(binary.AppendUvarint(binary.LittleEndian.AppendUint64(s.data, uint64(when.at)), uint64(len(value))), value...)
	}
	s.last, s.isUnordered = when, s.isUnordered || when.at < s.last.at || when.repeat != 0
}

func appendRecords(records []record, data []byte) []record {
	for text, at := string(data), 0; at < len(data); {
		size, width := binary.Uvarint(data[at+8:])
		start := at + 8 + width
		records, at = append(records, record{int64(binary.LittleEndian.Uint64(data[at:])), text[start : start+int(size)]}), start+int(size)
	}
	return records
}

// visit passes on a series' records in parts, oldest first. Of two with one time, the first in the files comes first.
func (s *series) visit(spool *os.File, take func([]record) error) error {
	var records []record
	for _, place := range s.spooled {
		packed := make([]byte, place[1]-place[0])
		_, readErr := spool.ReadAt(packed, place[0])
		data, err := snappy.Decode(nil, packed)
		if records, err = appendRecords(records, data), cmp.Or(readErr, err); err == nil && !s.isUnordered {
			records, err = records[:0], take(records)
		}
		if err != nil {
			return err
		}
	}
	records, s.data = appendRecords(records, s.data), nil
	for _, hour := range s.hours {
		records = append(records, hour.readings...)
	}
	if s.isUnordered {
		slices.SortStableFunc(records, func(a, b record) int { return cmp.Compare(a.at, b.at) })
	}
	return take(records)
}

// repeatedHour holds a sensor's consecutive readings, in the file's order, from an hour that the clocks showed twice. Their times are the later meanings.
type repeatedHour struct {
	repeat   int64
	readings []record
	// before and after are the times of the readings on each side in the file, or 0.
	before, after int64
}

// settle gives each reading its time. The first hour ends at the one place where the clock turns back by half an hour or more,
// or between the two readings of an hourly sensor. Where the order does not say, fallback must: first, second or both.
func (h *repeatedHour) settle(fallback string) error {
	hour, older, newer := h.readings, h.before, h.after
	if older > hour[0].at || newer != 0 && newer < hour[0].at {
		slices.Reverse(hour)
		older, newer = newer, older
	}
	var turns []int
	for i := 1; i < len(hour); i++ {
		if hour[i-1].at-hour[i].at >= h.repeat/2 {
			turns = append(turns, i)
		}
	}
	// A logger's clock and its schedule may be a little apart.
	jitter, last := h.repeat/20, hour[len(hour)-1].at
	isAlone := older == 0 && newer == 0
	isSparse := (older == 0 || hour[0].at-older >= 2*h.repeat-jitter) && (newer == 0 || newer-last >= h.repeat-jitter)
	if len(hour) == 2 && (last-hour[0].at <= jitter && (isSparse && !isAlone || fallback == "both" && (isAlone || last <= hour[0].at)) || fallback == "both" && isSparse && !isAlone) {
		turns = []int{1}
	} else if isAlone && slices.IsSortedFunc(hour, func(a, b record) int { return int(b.at - a.at) }) {
		// The rows may as well be of one hour, newest first.
		turns = nil
	}
	for i := range hour {
		if len(turns) == 1 && i < turns[0] || len(turns) != 1 && fallback == "first" {
			hour[i].at -= h.repeat
		} else if len(turns) != 1 && fallback != "second" {
			return fmt.Errorf("a time in the hour that the clocks repeat could be %v or %v; say which with --repeated-hour first or --repeated-hour second, "+
				"or give --repeated-hour both if each hour has one reading, at the same time", time.UnixMicro(hour[i].at-h.repeat).UTC(), time.UnixMicro(hour[i].at).UTC())
		}
	}
	return nil
}
