package lineproto

import (
	"bytes"
	"errors"
	"iter"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/values/catalog"
	"shoal/internal/values/quality"
)

// EntryLength measures the first entry of a text. One that breaks the syntax is only its first line, so that an
// unclosed quote does not swallow others. whole is false if more text could continue the entry.
func EntryLength(text []byte) (length int, whole bool) {
	start, isEntry := entryStart(text)
	s := scanner{cursor: cursor{text: text, at: start}}
	if isEntry && s.skip() == nil {
		return s.at, text[s.at-1] == '\n'
	}
	if end := bytes.IndexByte(text, '\n'); end >= 0 {
		return end + 1, !s.unclosed
	}
	return len(text), false
}

// entryStart skips a line's leading blanks, and reports whether it is neither empty nor a comment.
func entryStart(text []byte) (start int, isEntry bool) {
	start = blanks(text)
	return start, start < len(text) && text[start] != '\n' && text[start] != '#'
}

// FieldKeys yields those of an entry, until its syntax breaks. With each it says whether the entry has the tag "sensor".
func FieldKeys(entry []byte) iter.Seq2[[]byte, bool] {
	return func(yield func([]byte, bool) bool) {
		s, hasSensor := scanner{cursor: cursor{text: entry}}, false
		key, err := s.measurement()
		for key != nil {
			key, _, err = s.tag()
			hasSensor = hasSensor || string(key) == roleKeys[sensorTag]
		}
		for err == nil {
			if key, _, err = s.field(); key == nil || !yield(key, hasSensor) {
				return
			}
		}
	}
}

// SensorHashes yields the key of each of an entry's fields, and a hash of its sensor that no spelling changes. A sensor's statuses have its hash.
func SensorHashes(entry []byte) iter.Seq2[[]byte, uint64] {
	return func(yield func([]byte, uint64) bool) {
		s := scanner{cursor: cursor{text: entry}}
		key, err := s.measurement()
		owner := xxhash.Sum64(bytes.TrimPrefix(key, []byte(catalog.TextPrefix)))
		var room [128]byte
		sensor := room[:0]
		for key != nil {
			var value []byte
			if key, value, err = s.tag(); roleOf(key) == sensorTag {
				sensor = append(sensor[:0], value...)
			} else if key != nil && !saysHowItArrived(key) {
				// A sum is the same in any order.
				owner += xxhash.Sum64(key) * (xxhash.Sum64(value) | 1)
			}
		}
		for err == nil {
			if key, _, err = s.field(); key == nil {
				return
			}
			name := key
			if len(sensor) > 0 && string(key) == "value" {
				name = sensor
			} else if len(sensor) > 0 {
				name = append(append(sensor, '.'), key...)
			}
			if !yield(key, owner^xxhash.Sum64(bytes.TrimSuffix(name, []byte(quality.Suffix)))) {
				return
			}
		}
	}
}

// saysHowItArrived reports whether a tag is no part of a sensor's name for that reason.
func saysHowItArrived(key []byte) bool { return string(key) == "host" || isQuality(key) }

// KeyLength returns that of an entry's measurement and tags. The entry starts with no blank.
func KeyLength(entry []byte) (length int) {
	for length < len(entry) && (entry[length] != ' ' || entry[length-1] == '\\') {
		length++
	}
	return length
}

// LongestValue returns the most bytes that one of an entry's fields is written with.
func LongestValue(entry []byte) (longest int) {
	s := scanner{cursor: cursor{text: entry}}
	key, err := s.measurement()
	for key != nil {
		key, _, err = s.tag()
	}
	for key = entry; key != nil && err == nil; {
		var value []byte
		key, value, err = s.field()
		longest = max(longest, len(value))
	}
	return longest
}

// DeviceOf returns an entry's tags plant, line and device, as far as it has them.
func DeviceOf(entry []byte) (names [sensorTag]string) {
	s := scanner{cursor: cursor{text: entry}}
	for key, _ := s.measurement(); key != nil; {
		var value []byte
		if key, value, _ = s.tag(); roleOf(key) < sensorTag {
			names[roleOf(key)] = string(value)
		}
	}
	return names
}

var errOpenQuote = errors.New("a string is not closed")

// skip moves past an entry. A string that a later line's quote has closed leaves the rest of that line
// behind it, with a quote outside any string, or a field where the timestamp belongs.
func (s *scanner) skip() error {
	_, err := s.measurement()
	for _, next := range [...]func() ([]byte, []byte, error){s.tag, s.field} {
		for key := s.text; key != nil && err == nil; {
			var value []byte
			if key, value, err = next(); s.breaks > 0 && bytes.IndexByte(value, '"') > 0 {
				return errOpenQuote
			}
		}
	}
	if err != nil {
		return err
	}
	digits, err := s.timestamp()
	if s.breaks > 0 && bytes.ContainsAny(digits, `"=`) {
		return errOpenQuote
	}
	return err
}

// WholeEntries returns the length of the entries at the start of a text that more text cannot continue.
// A first line whose string is still open counts as one, so the length is 0 only if the text has no line break.
func WholeEntries(text []byte) int {
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	if bytes.IndexByte(text, '"') < 0 {
		return len(text)
	}
	for start := 0; start < len(text); {
		length, whole := EntryLength(text[start:])
		if !whole && start > 0 {
			return start
		}
		start += length
	}
	return len(text)
}
