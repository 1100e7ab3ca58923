package types

import (
	"encoding/hex"
	"math"
	"strconv"
	"strings"
)

// AppendText appends the text form of v, a value of type t that is not NULL. zone
// is the session's.
func AppendText(dst []byte, t Type, v Value, zone *Zone) []byte {
	switch v.Kind() {
	case KindBool:
		return append(dst, "ft"[v.word&1])
	case KindInt:
		return strconv.AppendInt(dst, v.word, 10)
	case KindFloat:
		return appendFloat(dst, t, v.Float())
	case KindNumeric:
		return v.Numeric().appendText(dst)
	case KindDate, KindTimestamp:
		return appendDateTime(dst, t, v, zone)
	case KindTime:
		return appendClock(dst, uint64(v.word))
	case KindInterval:
		return v.Interval().appendText(dst)
	case KindArray:
		if t.LowerBound() == 0 {
			return appendVector(dst, v)
		}
		return appendArray(dst, t.Elem(), v, zone)
	default:
		if t.holdsBytes() {
			return hex.AppendEncode(append(dst, `\x`...), []byte(v.text))
		}
		return append(dst, v.text...)
	}
}

// Format returns what AppendText appends.
func Format(t Type, v Value, zone *Zone) string {
	if v.Kind() == KindText && !t.holdsBytes() {
		return v.text
	}
	var buffer [40]byte
	return string(AppendText(buffer[:0], t, v, zone))
}

// String writes v for a message, when its type is not at hand.
func (v Value) String() string {
	if v.IsNull() {
		return "null"
	}
	return Format(Timestamptz, v, nil)
}

// appendFloat writes the fewest digits that read back as f.
func appendFloat(dst []byte, t Type, f float64) []byte {
	// Most readings have few decimals. No shorter text reads back as the same float, since this has at most 15 digits.
	if size := math.Abs(f); t != Float4 && size >= 1e-3 && size < 1e9 {
		if millionths := int64(size*1e6 + 0.5); float64(millionths)/1e6 == size {
			if f < 0 {
				dst = append(dst, '-')
			}
			return appendMillionths(strconv.AppendInt(dst, millionths/1e6, 10), millionths%1e6)
		}
	}
	if math.IsInf(f, 0) {
		return DecimalFromFloat(f, t).appendText(dst)
	}
	size, smallest := 64, 1e-4
	if t == Float4 {
		size, smallest = 32, float64(float32(1e-4))
	}
	notation := byte('f')
	if magnitude := math.Abs(f); f != 0 && (magnitude < smallest || magnitude >= float64(powersOfTen[sureDigits(t)])) {
		notation = 'e'
	}
	return strconv.AppendFloat(dst, f, notation, -1, size)
}

func appendDateTime(dst []byte, t Type, v Value, zone *Zone) []byte {
	switch v.word {
	case Infinity:
		return append(dst, "infinity"...)
	case MinusInfinity:
		return append(dst, "-infinity"...)
	}
	days, timeOfDay, offset := v.word, int64(0), int64(0)
	if v.Kind() == KindTimestamp {
		if t == Timestamptz {
			offset = zone.Offset(v.word)
		}
		days, timeOfDay = FloorDivide(v.word+offset, Day)
	}
	c := CivilOf(days)
	dst = appendPadded(dst, int64(max(c.Year, 1-c.Year)), 4)
	dst = appendPadded(append(dst, '-'), int64(c.Month), 2)
	dst = appendPadded(append(dst, '-'), int64(c.Day), 2)
	if v.Kind() == KindTimestamp {
		dst = appendClock(append(dst, ' '), uint64(timeOfDay))
		if t == Timestamptz {
			dst = AppendOffset(dst, offset)
		}
	}
	if c.Year <= 0 {
		dst = append(dst, " BC"...)
	}
	return dst
}

// appendClock writes hours, minutes, seconds, and a fraction if there is one.
func appendClock(dst []byte, micros uint64) []byte {
	rest := int64(micros % uint64(Hour))
	dst = appendPadded(dst, int64(micros/uint64(Hour)), 2)
	dst = appendPadded(append(dst, ':'), rest/Minute, 2)
	dst = appendPadded(append(dst, ':'), rest%Minute/Second, 2)
	return appendMillionths(dst, rest%Second)
}

// appendMillionths writes a fraction, unless it is 0.
func appendMillionths(dst []byte, n int64) []byte {
	if n == 0 {
		return dst
	}
	dst = appendPair(appendPair(appendPair(append(dst, '.'), n/10000), n/100%100), n%100)
	for dst[len(dst)-1] == '0' {
		dst = dst[:len(dst)-1]
	}
	return dst
}

var arrayEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

func appendVector(dst []byte, v Value) []byte {
	for i, elem := range v.Elements() {
		if i > 0 {
			dst = append(dst, ' ')
		}
		dst = strconv.AppendInt(dst, elem.Int(), 10)
	}
	return dst
}

func appendArray(dst []byte, elemType Type, v Value, zone *Zone) []byte {
	dst = append(dst, '{')
	for i, elem := range v.Elements() {
		if i > 0 {
			dst = append(dst, ',')
		}
		if elem.IsNull() {
			dst = append(dst, "NULL"...)
			continue
		}
		text := string(AppendText(nil, elemType, elem, zone))
		if text == "" || strings.EqualFold(text, "NULL") || strings.ContainsAny(text, "{},\"\\ \t\n\v\f\r") {
			text = `"` + arrayEscaper.Replace(text) + `"`
		}
		dst = append(dst, text...)
	}
	return append(dst, '}')
}
