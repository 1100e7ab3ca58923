package lineproto

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"strings"
	"unicode/utf8"
)

// maxTokenBytes is more than any name may have. A longer one may be cut here, and is then still too long.
const maxTokenBytes = 4 << 10

// scanner cuts an entry into tokens. An entry is a line, and the lines that its strings run on into.
//
// It reads what InfluxDB's server does. The line-protocol library, against which it is fuzzed, refuses
// a whole line for one byte that is not UTF-8, and takes \n, \r and \t in a string for escapes.
type scanner struct {
	cursor
	// ends holds the positions after the measurement and each tag, and their separators.
	ends []int
	// inFields is set once a field has been read, and unclosed if a string has run to the end of the text.
	inFields, unclosed bool
	// breaks counts the line breaks in the entry's strings.
	breaks int
	// valueAt is where the last field's value starts.
	valueAt int
}

// cursor is a position in an entry.
type cursor struct {
	// text runs from the entry's start to the body's end, and text[at:] is what remains.
	text []byte
	at   int
	// ended is the byte after the last token. The end of the text counts as a line break.
	ended byte
}

// start moves to a new entry. It skips the measurement and the leading tags as far as they
// are those of the entry before, and returns how many tokens that is.
func (s *scanner) start(text []byte) (repeated int) {
	shared := sharedPrefix(s.text[:s.at], text)
	for repeated < len(s.ends) && s.ends[repeated] <= shared {
		repeated++
	}
	s.text, s.at, s.ends, s.inFields, s.unclosed, s.breaks = text, 0, s.ends[:repeated], false, false, 0
	if repeated > 0 {
		s.at = s.ends[repeated-1]
		s.ended = text[s.at-1]
	}
	return repeated
}

// forget keeps the next entry from repeating this one.
func (s *scanner) forget() { s.text, s.at = nil, 0 }

func sharedPrefix(a, b []byte) (n int) {
	for ; n+8 <= min(len(a), len(b)); n += 8 {
		if differing := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differing != 0 {
			return n + bits.TrailingZeros64(differing)/8
		}
	}
	return n
}

func (s *cursor) errorf(format string, args ...any) error {
	column := s.at - bytes.LastIndexByte(s.text[:max(s.at-1, 0)], '\n') - 1
	return fmt.Errorf("column %d: %s", column, fmt.Sprintf(format, args...))
}

// take returns the next few bytes, and moves past the one after them.
func (s *cursor) take(length int) []byte {
	token := s.text[s.at : s.at+length]
	s.at, s.ended = s.at+length, '\n'
	if s.at < len(s.text) {
		s.at, s.ended = s.at+1, s.text[s.at]
	}
	return token
}

// blanks counts the spaces and control characters that start a line.
func blanks(text []byte) (count int) {
	for count < len(text) && text[count] <= ' ' && text[count] != '\n' {
		count++
	}
	return count
}

// stopsName marks the separators, and the bytes that may have to be rewritten.
var stopsName = func() (stops [256]bool) {
	for c := range stops {
		stops[c] = c >= utf8.RuneSelf || strings.ContainsRune(", =\n\\\x00", rune(c))
	}
	return stops
}()

const measurementSeparators, tagSeparators = ", ", ", ="

// Each byte of a word is tested at once. A borrow can set only bits above the first that is rightly set.
const ones, highBits = 0x0101010101010101, 0x8080808080808080

func below(word uint64, c byte) uint64 { return (word - ones*uint64(c)) &^ word & highBits }
func equal(word uint64, c byte) uint64 { return below(word^ones*uint64(c), 1) }

// name returns the text up to a line break, or to one of the separators that no backslash escapes.
func (s *cursor) name(separators string) []byte {
	rest, length, plain := s.text[s.at:], 0, true
	for ; length+8 <= len(rest); length += 8 {
		word := binary.LittleEndian.Uint64(rest[length:])
		if stops := below(word, ','+1) | equal(word, '=') | equal(word, '\\') | word&highBits; stops != 0 {
			length += bits.TrailingZeros64(stops) / 8
			if c := rest[length]; c == ',' || c == ' ' || c == '=' && len(separators) == len(tagSeparators) {
				s.at, s.ended = s.at+length+1, c
				return rest[:length]
			}
			break
		}
	}
	for ; length < len(rest); length++ {
		c := rest[length]
		if !stopsName[c] {
			continue
		}
		if c == ',' || c == ' ' || c == '\n' || c == '=' && len(separators) == len(tagSeparators) {
			break
		}
		plain = false
		if c == '\\' && length+1 < len(rest) && strings.IndexByte(separators, rest[length+1]) >= 0 {
			length++
		}
	}
	token := s.take(length)
	if !plain {
		token, _ = unescape(token, separators, maxTokenBytes)
	}
	return token
}

// unescape drops the backslash before each of the escaped bytes, and spells as \xB0 each byte that SQL's text
// cannot hold. It reports whether there was none such. It may stop once it has more than limit bytes.
func unescape(written []byte, escaped string, limit int) (_ []byte, exact bool) {
	if bytes.IndexByte(written, '\\') < 0 && bytes.IndexByte(written, 0) < 0 && utf8.Valid(written) {
		return written, true
	}
	text, exact := make([]byte, 0, min(len(written), limit)), true
	for len(written) > 0 && len(text) <= limit {
		if len(written) > 1 && written[0] == '\\' && strings.IndexByte(escaped, written[1]) >= 0 {
			written = written[1:]
		}
		r, size := utf8.DecodeRune(written)
		if r == 0 || r == utf8.RuneError && size == 1 {
			text, exact = fmt.Appendf(text, `\x%02X`, written[0]), false
		} else {
			text = append(text, written[:size]...)
		}
		written = written[size:]
	}
	return text, exact
}

// Storable returns the start of some bytes as text of at most limit bytes that SQL can hold.
func Storable(raw []byte, limit int) string {
	text, _ := unescape(raw, "", limit)
	return strings.ToValidUTF8(string(text[:min(len(text), limit)]), "")
}

func (s *scanner) measurement() ([]byte, error) {
	name := s.name(measurementSeparators)
	if len(name) == 0 || s.ended == '\n' {
		return nil, s.errorf("a line needs a measurement, tags, a space and fields")
	}
	s.ends = append(s.ends, s.at)
	return name, nil
}

func (s *scanner) key(of string) ([]byte, error) {
	key := s.name(tagSeparators)
	switch {
	case len(key) == 0:
		return nil, s.errorf("a %s's key is missing", of)
	case s.ended != '=':
		return nil, s.errorf("expected '=' after the %s %.80q", of, key)
	}
	return key, nil
}

// tag returns a nil key after the last one.
func (s *scanner) tag() (key, value []byte, err error) {
	if s.ended == ' ' {
		return nil, nil, nil
	}
	if key, err = s.key("tag"); err != nil {
		return nil, nil, err
	}
	switch value = s.name(tagSeparators); {
	case len(value) == 0:
		return nil, nil, s.errorf("the tag %.80q has no value", key)
	case s.ended == '=' && bytes.ContainsAny(value, " ,"):
		return nil, nil, s.errorf("the tag %.80q has a second '=' (a trailing backslash escapes the comma or space after a tag)", key)
	case s.ended == '=':
		return nil, nil, s.errorf("the tag %.80q has a second '=', which needs a backslash", key)
	case s.ended == '\n':
		return nil, nil, s.errorf("the line has no fields")
	}
	if len(s.ends) <= maxTags {
		s.ends = append(s.ends, s.at)
	}
	return key, value, nil
}

// field returns a nil key after the last one. The value is as it is written, with the quotes of a string.
func (s *scanner) field() (key, value []byte, err error) {
	if !s.inFields {
		s.at, s.inFields = s.at+blanks(s.text[s.at:]), true
	} else if s.ended != ',' {
		return nil, nil, nil
	}
	if key, err = s.key("field"); err != nil {
		return nil, nil, err
	}
	rest := s.text[s.at:]
	if s.valueAt = s.at; len(rest) == 0 || rest[0] != '"' {
		if value = s.word(); len(value) == 0 {
			return nil, nil, s.errorf("the field %.80q has no value", key)
		}
		return key, value, nil
	}
	length := 1
	for ; length < len(rest) && rest[length] != '"'; length++ {
		if rest[length] == '\\' {
			length++
		}
	}
	if s.unclosed = length >= len(rest); s.unclosed || length+1 < len(rest) && rest[length+1] > ' ' && rest[length+1] != ',' {
		return nil, nil, s.errorf("the string of the field %.80q has no closing quote, or other text follows it", key)
	}
	value = s.take(length + 1)
	s.breaks += bytes.Count(value, []byte("\n"))
	return key, value, nil
}

// word returns the text up to a comma, a blank or a line break.
func (s *cursor) word() []byte {
	rest, length := s.text[s.at:], 0
	for ; length+8 <= len(rest); length += 8 {
		word := binary.LittleEndian.Uint64(rest[length:])
		if stops := below(word, ' '+1) | equal(word, ','); stops != 0 {
			return s.take(length + bits.TrailingZeros64(stops)/8)
		}
	}
	for length < len(rest) && rest[length] > ' ' && rest[length] != ',' {
		length++
	}
	return s.take(length)
}

// timestamp returns one that is empty if the entry has none, and moves past the entry's end.
func (s *cursor) timestamp() (digits []byte, err error) {
	if s.ended == ' ' {
		s.at += blanks(s.text[s.at:])
		digits = s.word()
	}
	if s.ended != '\n' && s.ended != ',' {
		s.take(blanks(s.text[s.at:]))
	}
	if s.ended != '\n' {
		return nil, s.errorf("unexpected text after timestamp or last field")
	}
	return digits, nil
}
