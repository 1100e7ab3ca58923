package types

import (
	"math"
	"strconv"
)

// scanner takes tokens off the front of a string.
type scanner struct{ rest string }

func isDigit(c byte) bool  { return '0' <= c && c <= '9' }
func isLetter(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' }
func isSpace(c byte) bool  { return c == ' ' || '\t' <= c && c <= '\r' }

func trimSpace(s string) string {
	for s != "" && isSpace(s[0]) {
		s = s[1:]
	}
	for s != "" && isSpace(s[len(s)-1]) {
		s = s[:len(s)-1]
	}
	return s
}

// peek returns the next byte, or 0 at the end.
func (s *scanner) peek() byte {
	if s.rest == "" {
		return 0
	}
	return s.rest[0]
}

// skip takes c, which must not be 0, if it is next.
func (s *scanner) skip(c byte) bool {
	if s.peek() != c {
		return false
	}
	s.rest = s.rest[1:]
	return true
}

func (s *scanner) while(accept func(byte) bool) (token string) {
	n := 0
	for n < len(s.rest) && accept(s.rest[n]) {
		n++
	}
	token, s.rest = s.rest[:n], s.rest[n:]
	return token
}

func (s *scanner) digits() string  { return s.while(isDigit) }
func (s *scanner) letters() string { return s.while(isLetter) }

// sign takes an optional sign, and returns 1 or -1.
func (s *scanner) sign() int64 {
	if s.skip('-') {
		return -1
	}
	s.skip('+')
	return 1
}

// fraction takes an optional point and its digits.
func (s *scanner) fraction() float64 {
	start := s.rest
	if !s.skip('.') {
		return 0
	}
	digits := s.digits()
	if len(digits) <= sureDigits(Float8) {
		return float64(numberOf(digits)) / float64(powersOfTen[len(digits)])
	}
	f, _ := strconv.ParseFloat(start[:1+len(digits)], 64)
	return f
}

// clock is the fields of a time such as 10:30:00.5, not yet checked.
type clock struct{ hours, minutes, seconds, micros int64 }

// clock takes the rest of a time whose first field and colon have been read.
// With two fields and a fraction, they are minutes and seconds.
func (s *scanner) clock(first string) (c clock, ok bool) {
	second := s.digits()
	c.hours, c.minutes = numberOf(first), numberOf(second)
	if s.skip(':') {
		c.seconds = numberOf(s.digits())
	} else if s.peek() == '.' {
		c = clock{minutes: c.hours, seconds: c.minutes}
	}
	c.micros = int64(math.RoundToEven(s.fraction() * float64(Second)))
	return c, second != ""
}

// valid reports whether c's minutes and seconds are in range. It allows a leap second.
func (c clock) valid() bool {
	return c.minutes < 60 && c.seconds <= 60 && c.hours <= math.MaxInt64/Hour && c.total() >= 0
}

func (c clock) total() int64 { return c.hours*Hour + c.minutes*Minute + c.seconds*Second + c.micros }

// numberOf converts digits, giving math.MaxInt64 for anything that large or larger.
func numberOf(digits string) (n int64) {
	for i := range len(digits) {
		digit := int64(digits[i] - '0')
		if n >= math.MaxInt64/10 && (n > math.MaxInt64/10 || digit > math.MaxInt64%10) {
			return math.MaxInt64
		}
		n = n*10 + digit
	}
	return n
}

// appendPadded appends a non-negative n with zeros in front, up to the given width.
func appendPadded(dst []byte, n int64, width int) []byte {
	if width == 2 && n < 100 {
		return appendPair(dst, n)
	} else if width == 4 && n < 10000 {
		return appendPair(appendPair(dst, n/100), n%100)
	}
	for ; width > 1 && n < powersOfTen[width-1]; width-- {
		dst = append(dst, '0')
	}
	return strconv.AppendInt(dst, n, 10)
}

// appendPair writes the two digits of a number under 100.
func appendPair(dst []byte, n int64) []byte { return append(dst, '0'+byte(n)/10, '0'+byte(n)%10) }
