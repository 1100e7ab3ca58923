package ingest

import (
	"bytes"
	"errors"
	"unicode/utf8"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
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
	rest []byte
	// ended is the byte after the last token, or 0 at the end of the line.
	ended byte
	// inFields is set once a field has been read.
	inFields bool
}

// next returns the text up to a separator, a control character or the end.
func (l *plainLine) next() []byte {
	for i, c := range l.rest {
		if c <= '=' && (c <= ' ' || c == ',' || c == '=') || c == 0x7f {
			token := l.rest[:i]
			l.rest, l.ended = l.rest[i+1:], max(c, 1)
			return token
		}
	}
	token := l.rest
	l.rest, l.ended = nil, 0
	return token
}

func (l *plainLine) pair() (key, value []byte, err error) {
	if key = l.next(); len(key) == 0 || l.ended != '=' {
		return nil, nil, errUnusual
	}
	if value = l.next(); len(value) == 0 || l.ended != ',' && l.ended != ' ' && l.ended != 0 {
		return nil, nil, errUnusual
	}
	return key, value, nil
}

func (l *plainLine) Measurement() ([]byte, error) {
	if name := l.next(); len(name) > 0 && name[0] != '#' && l.ended == ',' {
		return name, nil
	}
	return nil, errUnusual
}

func (l *plainLine) NextTag() (key, value []byte, err error) {
	if l.ended == ' ' {
		return nil, nil, nil
	}
	return l.pair()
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
	if len(l.rest) == 0 || l.rest[0] == '+' {
		return nil, errUnusual
	}
	return l.rest, nil
}
