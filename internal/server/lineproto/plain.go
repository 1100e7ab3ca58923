package lineproto

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
	"unicode/utf8"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"shoal/internal/storage/block"
)

// tokens is the parts of one line, in order. The library's Decoder is one source of them.
type tokens interface {
	Measurement() ([]byte, error)
	NextTag() (key, value []byte, err error)
	NextField() (key []byte, value lineprotocol.Value, err error)
	TimeBytes() ([]byte, error)
}

// isPlain reports whether a body has no escapes and no strings, so that each of its lines
// stands alone and each token is a slice of it.
func isPlain(body []byte) bool {
	return bytes.IndexByte(body, '\\') < 0 && bytes.IndexByte(body, '"') < 0 && utf8.Valid(body)
}

// errUnusual means that a line is for the library to judge.
var errUnusual = errors.New("the line is not in the usual form")

// plainLine cuts up a line of a plain body several times faster than the library does. It
// accepts only lines that the library reads in the same way, and explains nothing.
type plainLine struct {
	// text[at:] is what remains.
	text []byte
	at   int
	// ends holds the positions after the measurement and each tag, and their separators.
	ends []int
	// ended is the byte after the last token, or 0 at the end of the line.
	ended byte
	// inFields is set once a field has been read.
	inFields bool
}

// start moves to a new line. It skips the measurement and the leading tags as far as they
// are those of the line before, and returns how many tokens that is.
func (l *plainLine) start(text []byte) (repeated int) {
	shared := sharedPrefix(l.text, text)
	for repeated < len(l.ends) && l.ends[repeated] <= shared {
		repeated++
	}
	l.text, l.at, l.ends, l.inFields = text, 0, l.ends[:repeated], false
	if repeated > 0 {
		l.at = l.ends[repeated-1]
		l.ended = text[l.at-1]
	}
	return repeated
}

// forget keeps the next line from repeating this one.
func (l *plainLine) forget() { l.text = nil }

func sharedPrefix(a, b []byte) (n int) {
	for ; n+8 <= min(len(a), len(b)); n += 8 {
		if differing := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differing != 0 {
			return n + bits.TrailingZeros64(differing)/8
		}
	}
	return n
}

// endsToken marks the separators and the control characters.
var endsToken = func() (ends [256]bool) {
	for c := range ends {
		ends[c] = c <= ' ' || c == ',' || c == '=' || c == 0x7f
	}
	return ends
}()

// next returns the text up to a byte that ends a token, or the end.
func (l *plainLine) next() []byte {
	rest := l.text[l.at:]
	for i, c := range rest {
		if endsToken[c] {
			l.at, l.ended = l.at+i+1, max(c, 1)
			return rest[:i]
		}
	}
	l.at, l.ended = len(l.text), 0
	return rest
}

func (l *plainLine) pair() (key, value []byte, err error) {
	key = l.next()
	if len(key) == 0 || l.ended != '=' {
		return nil, nil, errUnusual
	}
	value = l.next()
	if len(value) == 0 || l.ended != ',' && l.ended != ' ' && l.ended != 0 {
		return nil, nil, errUnusual
	}
	return key, value, nil
}

func (l *plainLine) Measurement() ([]byte, error) {
	if name := l.next(); len(name) > 0 && name[0] != '#' && l.ended == ',' {
		l.ends = append(l.ends, l.at)
		return name, nil
	}
	return nil, errUnusual
}

func (l *plainLine) NextTag() (key, value []byte, err error) {
	if l.ended == ' ' {
		return nil, nil, nil
	}
	key, value, err = l.pair()
	l.ends = append(l.ends, l.at)
	return key, value, err
}

func (l *plainLine) NextField() ([]byte, lineprotocol.Value, error) {
	if l.inFields && l.ended != ',' {
		return nil, lineprotocol.Value{}, nil
	}
	l.inFields = true
	key, text, err := l.pair()
	if err != nil {
		return nil, lineprotocol.Value{}, err
	}
	if number, ok := shortDecimal(text); ok {
		value, _ := lineprotocol.FloatValue(number) // It is finite.
		return key, value, nil
	}
	kind, last := lineprotocol.Float, len(text)-1
	switch first := text[0]; {
	case first != '-' && first != '.' && (first < '0' || first > '9'):
		kind = lineprotocol.Bool
	case text[last] == 'i':
		kind, text = lineprotocol.Int, text[:last]
	case text[last] == 'u':
		kind, text = lineprotocol.Uint, text[:last]
	}
	value, err := lineprotocol.NewValueFromBytes(kind, text)
	return key, value, err
}

func (l *plainLine) TimeBytes() ([]byte, error) {
	if l.ended == 0 {
		return nil, nil
	}
	if l.at == len(l.text) || l.text[l.at] == '+' {
		return nil, errUnusual
	}
	return l.text[l.at:], nil
}

// shortDecimal reads a number such as -12.345. Its digits and their power of ten are both
// exact as floats, so their quotient is rounded as strconv would round it.
func shortDecimal(text []byte) (value float64, ok bool) {
	const mostDigits = 15
	negative := text[0] == '-'
	if negative {
		text = text[1:]
	}
	var digits int64
	point := len(text) - 1
	for i, c := range text {
		switch {
		case c-'0' <= 9:
			digits = digits*10 + int64(c-'0')
		case c == '.' && i > 0 && i < point && point == len(text)-1:
			point = i
		default:
			return 0, false
		}
	}
	if len(text) == 0 || len(text) > mostDigits {
		return 0, false
	}
	value = block.Unscale(digits, uint8(len(text)-1-point))
	if negative {
		value = -value
	}
	return value, true
}
