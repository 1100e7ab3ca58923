package types

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
)

// A value of type jsonb is its text as PostgreSQL writes it. That keeps the scale of numbers, so equal values can differ, and are compared by their JSONKey.

// Document is a decoded jsonb: nil, a string, a Decimal, a bool, a []Document or a map[string]Document.
type Document = any

// jsonbVersion comes before the text in the binary format.
const jsonbVersion = "\x01"

// maxDocumentBytes bounds the text of a jsonb, which takes some tens of times that to decode.
const maxDocumentBytes = 4 << 20

func errDocumentSize() error {
	return sqlstate.Errorf(sqlstate.PastLimit, "a value of type jsonb cannot be larger than %d MiB", maxDocumentBytes>>20)
}

// ParseDocument reads any JSON.
func ParseDocument(text string) (document Document, _ error) {
	if len(text) > maxDocumentBytes {
		return nil, errDocumentSize()
	}
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	if decoder.Decode(&document) != nil || strings.Trim(text[decoder.InputOffset():], " \t\r\n") != "" {
		return nil, invalidSyntax(JSON, text)
	}
	room := maxDocumentBytes
	return withDecimals(document, &room)
}

// withDecimals also refuses what no text can hold. A short number can stand for many digits, so those take from room.
func withDecimals(document Document, room *int) (_ Document, err error) {
	switch d := document.(type) {
	case json.Number:
		number, err := ParseDecimal(string(d))
		if err == nil && strings.ContainsAny(string(d), "eE") {
			if *room -= len(number.String()); *room < 0 {
				return nil, errDocumentSize()
			}
		}
		return number, err
	case string:
		if strings.IndexByte(d, 0) >= 0 {
			return nil, sqlstate.Errorf(pgerrcode.UntranslatableCharacter, `unsupported Unicode escape sequence: \u0000 cannot be converted to text`)
		}
	case []Document:
		for i := 0; i < len(d) && err == nil; i++ {
			d[i], err = withDecimals(d[i], room)
		}
	case map[string]Document:
		for key, member := range d {
			if _, err = withDecimals(key, room); err == nil {
				d[key], err = withDecimals(member, room)
			}
			if err != nil {
				break
			}
		}
	}
	return document, err
}

// NewJSONB returns a document as a value.
func NewJSONB(document Document) (Value, error) {
	text := appendDocument(nil, document)
	if len(text) > maxDocumentBytes {
		return Value{}, errDocumentSize()
	}
	return NewText(string(text)), nil
}

// ObjectKeys returns those of an object, shortest first.
func ObjectKeys(object map[string]Document) []string {
	return slices.SortedFunc(maps.Keys(object), func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
}

func appendDocument(dst []byte, document Document) []byte {
	switch d := document.(type) {
	case string:
		return appendJSONString(dst, d)
	case Decimal:
		return d.appendText(dst)
	case bool:
		return fmt.Append(dst, d)
	case []Document:
		dst = append(dst, '[')
		for i, element := range d {
			dst = appendDocument(append(dst, ", "[:2*min(i, 1)]...), element)
		}
		return append(dst, ']')
	case map[string]Document:
		dst = append(dst, '{')
		for i, key := range ObjectKeys(d) {
			dst = appendDocument(append(appendJSONString(append(dst, ", "[:2*min(i, 1)]...), key), ": "...), d[key])
		}
		return append(dst, '}')
	}
	return append(dst, "null"...)
}

// appendJSONString escapes no more than it must, unlike the library.
func appendJSONString(dst []byte, s string) []byte {
	dst = append(dst, '"')
	for i := range len(s) {
		if short := strings.IndexByte("\"\\\b\f\n\r\t", s[i]); short >= 0 {
			dst = append(dst, '\\', `"\bfnrt`[short])
		} else if s[i] < ' ' {
			dst = fmt.Appendf(dst, `\u%04x`, s[i])
		} else {
			dst = append(dst, s[i])
		}
	}
	return append(dst, '"')
}

// The kinds of document, in their order.
const (
	keyEmptyArray = iota
	keyJSONNull
	keyString
	keyNumber
	keyBoolean
	keyArray
	keyObject
)

// JSONKey returns bytes that compare as a jsonb does in PostgreSQL.
func JSONKey(jsonb string) string {
	if jsonb == "[]" {
		return string(rune(keyEmptyArray))
	}
	document, _ := ParseDocument(jsonb) // It was written from one.
	return string(appendDocumentKey(nil, document))
}

func appendDocumentKey(dst []byte, document Document) []byte {
	switch d := document.(type) {
	case string:
		return appendTextKey(append(dst, keyString), d)
	case Decimal:
		return d.appendKey(append(dst, keyNumber))
	case bool:
		return AppendKey(append(dst, keyBoolean), NewBool(d))
	case []Document:
		dst = appendIntKey(append(dst, keyArray), int64(len(d)))
		for _, element := range d {
			dst = appendDocumentKey(dst, element)
		}
		return dst
	case map[string]Document:
		dst = appendIntKey(append(dst, keyObject), int64(len(d)))
		for _, key := range ObjectKeys(d) {
			dst = appendDocumentKey(appendTextKey(dst, key), d[key])
		}
		return dst
	}
	return append(dst, keyJSONNull)
}

// HoldsJSONB reports whether t is jsonb, or an array of that.
func (t Type) HoldsJSONB() bool { return t == JSONB || t == JSONBArray }

func compareJSONB(a, b Value) int {
	if a.Kind() == KindArray && b.Kind() == KindArray {
		return slices.CompareFunc(a.Elements(), b.Elements(), compareJSONB)
	}
	if a.IsNull() || b.IsNull() || a == b {
		return Compare(a, b)
	}
	return strings.Compare(JSONKey(a.text), JSONKey(b.text))
}
