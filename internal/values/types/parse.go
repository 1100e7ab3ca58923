package types

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
)

// maxNameLength is the most bytes that the type name keeps.
const maxNameLength = 63

// ParseText reads the text form of a value of type t. zone is the session's. A
// string result shares input's memory.
func ParseText(t Type, input string, zone *Zone) (Value, error) {
	switch kind := t.Kind(); kind {
	case KindBool:
		return parseBool(input)
	case KindInt:
		return parseInt(t, input)
	case KindFloat:
		return parseFloat(t, input)
	case KindNumeric:
		d, err := ParseDecimal(input)
		return NewNumeric(d), err
	case KindDate, KindTime, KindTimestamp:
		n, err := parseDateTime(t, input, zone)
		return NewInteger(kind, n), err
	case KindInterval:
		d, err := ParseInterval(input, Years, Seconds)
		return NewInterval(d), err
	case KindText:
		if t.holdsBytes() {
			return parseBytea(input)
		}
		if t == UUID {
			return parseUUID(input)
		}
		return parseString(t, input)
	case KindArray:
		if t.LowerBound() == 0 {
			input = "{" + strings.Join(strings.Fields(input), ",") + "}"
		}
		return parseArray(t.Elem(), input, zone)
	default:
		return Value{}, sqlstate.NotSupported("input of %s", t)
	}
}

func parseBool(input string) (Value, error) {
	word := strings.ToLower(trimSpace(input))
	switch {
	case word == "":
	case word == "1" || word == "on" || strings.HasPrefix("true", word) || strings.HasPrefix("yes", word):
		return NewBool(true), nil
	case word == "0" || word == "of" || word == "off" || strings.HasPrefix("false", word) || strings.HasPrefix("no", word):
		return NewBool(false), nil
	}
	return Value{}, invalidSyntax(Bool, input)
}

func parseInt(t Type, input string) (Value, error) {
	n, err := strconv.ParseInt(trimSpace(input), 10, 64)
	if errors.Is(err, strconv.ErrSyntax) {
		return Value{}, invalidSyntax(t, input)
	}
	if err == nil {
		_, err = CheckInt(t, n)
	}
	if err != nil {
		return Value{}, sqlstate.Errorf(pgerrcode.NumericValueOutOfRange, `value "%s" is out of range for type %s`, input, t)
	}
	return NewInt(n), nil
}

func parseFloat(t Type, input string) (Value, error) {
	text := trimSpace(input)
	f, err := strconv.ParseFloat(text, int(t.Size())*8)
	if errors.Is(err, strconv.ErrSyntax) || strings.Contains(text, "_") {
		return Value{}, invalidSyntax(t, input)
	}
	if f == 0 {
		if mantissa, _, _ := strings.Cut(strings.ToLower(text), "e"); strings.ContainsAny(mantissa, "123456789") {
			err = strconv.ErrRange
		}
	}
	if err != nil {
		return Value{}, sqlstate.Errorf(pgerrcode.NumericValueOutOfRange, `"%s" is out of range for type %s`, input, t)
	}
	return NewFloat(f), nil
}

// CheckString returns an error unless s is valid UTF-8 with no NUL.
func CheckString(s string) error {
	if !utf8.ValidString(s) || strings.IndexByte(s, 0) >= 0 {
		return sqlstate.Errorf(pgerrcode.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8"`)
	}
	return nil
}

func parseString(t Type, input string) (Value, error) {
	if err := CheckString(input); err != nil {
		return Value{}, err
	}
	switch {
	case t == JSONB:
		document, err := ParseDocument(input)
		if err != nil {
			return Value{}, err
		}
		return NewJSONB(document)
	case t == JSON && !json.Valid([]byte(input)):
		return Value{}, invalidSyntax(t, input)
	case t == Name && len(input) > maxNameLength:
		input = strings.ToValidUTF8(input[:maxNameLength], "")
	case t == Char && len(input) == len(`\000`) && input[0] == '\\':
		return Value{}, sqlstate.NotSupported(`an octal escape in a "char"`)
	case t == Char && input != "" && input[0] >= utf8.RuneSelf:
		return Value{}, sqlstate.NotSupported(`a character outside ASCII in a "char"`)
	case t == Char && len(input) > 1:
		input = input[:1]
	}
	return NewText(input), nil
}

// parseBytea reads \x and hexadecimal digits, or else bytes with octal escapes.
func parseBytea(input string) (Value, error) {
	if digits, ok := strings.CutPrefix(input, `\x`); ok {
		data, err := hex.DecodeString(strings.Join(strings.Fields(digits), ""))
		if err != nil {
			return Value{}, sqlstate.Errorf(pgerrcode.InvalidParameterValue, "invalid hexadecimal data")
		}
		return NewText(string(data)), nil
	}
	var data []byte
	for s := (scanner{rest: input}); ; {
		data = append(data, s.while(func(c byte) bool { return c != '\\' })...)
		if !s.skip('\\') {
			return NewText(string(data)), nil
		}
		if s.skip('\\') {
			data = append(data, '\\')
			continue
		}
		octal, err := strconv.ParseUint(s.rest[:min(3, len(s.rest))], 8, 8)
		if err != nil || len(s.rest) < 3 {
			return Value{}, invalidSyntax(Bytea, input)
		}
		data, s.rest = append(data, byte(octal)), s.rest[3:]
	}
}

// maxArrayLength is the most elements that an array from a client can have.
const maxArrayLength = 1 << 20

func errLongArray() error {
	return sqlstate.Errorf(sqlstate.PastLimit, "an array cannot have more than %d elements", maxArrayLength)
}

func multidimensional() error { return sqlstate.NotSupported("an array of more than one dimension") }

func parseArray(elemType Type, input string, zone *Zone) (Value, error) {
	malformed := func() error {
		return sqlstate.Errorf(pgerrcode.InvalidTextRepresentation, `malformed array literal: "%s"`, input)
	}
	s := scanner{rest: trimSpace(input)}
	if s.peek() == '[' && strings.Contains(input, "]=") {
		return Value{}, sqlstate.NotSupported("an array with bounds")
	}
	if !s.skip('{') {
		return Value{}, malformed()
	}
	var elems []Value
	room := len(input) + MaxExpansion
	for s.while(isSpace); s.rest != "}"; s.while(isSpace) {
		if len(elems) > 0 && !s.skip(',') {
			return Value{}, malformed()
		}
		s.while(isSpace)
		if s.peek() == '{' {
			return Value{}, multidimensional()
		}
		text, literal, ok := s.arrayElement()
		if !ok {
			return Value{}, malformed()
		}
		var elem Value
		if literal || !strings.EqualFold(text, "NULL") {
			var err error
			if elem, err = ParseText(elemType, text, zone); err != nil {
				return Value{}, err
			}
		}
		elems = append(elems, elem)
		if len(elems) > maxArrayLength {
			return Value{}, errLongArray()
		}
		if room -= len(elem.text); room < 0 {
			return Value{}, ErrExpansion()
		}
	}
	return NewArray(elems), nil
}

// MaxExpansion bounds how many more bytes some values may take than their input. 1e100000 takes 41 KB.
const MaxExpansion = 1 << 20

// ErrExpansion is the refusal of input past MaxExpansion.
func ErrExpansion() error {
	return sqlstate.Errorf(sqlstate.PastLimit, "numbers with large exponents take over %d MiB more than their text", MaxExpansion>>20)
}

// arrayElement takes one element. literal says that it had quotes or escapes.
func (s *scanner) arrayElement() (text string, literal, ok bool) {
	quoted := s.skip('"')
	var element []byte
	// kept is the length without trailing spaces that were neither quoted nor escaped.
	for kept := 0; s.rest != ""; s.rest = s.rest[1:] {
		c := s.peek()
		escaped := c == '\\' && len(s.rest) > 1
		switch {
		case escaped:
			s.rest, literal = s.rest[1:], true
		case quoted && s.skip('"'):
			return string(element), true, true
		case !quoted && strings.IndexByte(`,}{"`, c) >= 0:
			return string(element[:kept]), literal, kept > 0
		}
		element = append(element, s.peek())
		if escaped || !isSpace(c) {
			kept = len(element)
		}
	}
	return "", false, false
}
