package lineproto

import (
	"bytes"
	"unicode/utf8"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
)

// NextField gives a string as InfluxDB's server reads it, where only \" and \\ are escapes. The
// library also takes \n, \r and \t for control characters, so strings are read again from the text.
func (c *copiedTokens) NextField() ([]byte, lineprotocol.Value, error) {
	key, value, err := c.Decoder.NextField()
	if key == nil || value.Kind() != lineprotocol.String {
		return key, value, err
	}
	if !c.pastTags {
		// Tags may hold quotes.
		c.rest = bytes.TrimLeft(c.rest, " ")
		c.rest, c.pastTags = c.rest[indexUnescaped(c.rest, " "):], true
	}
	c.rest = c.rest[indexUnescaped(c.rest, `="`)+len(`="`):]
	written := c.rest[:stringLength(c.rest)]
	c.rest = c.rest[len(written):]
	if len(written) == len(value.BytesV()) {
		return key, value, nil
	}
	text := make([]byte, 0, len(written))
	for i := 0; i < len(written); i++ {
		if written[i] == '\\' && (written[i+1] == '\\' || written[i+1] == '"') {
			i++
		}
		text = append(text, written[i])
	}
	value, err = lineprotocol.NewValueFromBytes(lineprotocol.String, text)
	return key, value, err
}

// indexUnescaped returns the position of the first mark that follows no backslash, or the text's length.
func indexUnescaped(text []byte, mark string) int {
	for from := 0; ; from++ {
		found := bytes.Index(text[from:], []byte(mark))
		if found < 0 {
			return len(text)
		}
		if from += found; from == 0 || text[from-1] != '\\' {
			return from
		}
	}
}

// stringLength returns the position of the quote that closes a string, or the text's length.
func stringLength(text []byte) int {
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '\\':
			i++
		case '"':
			return i
		}
	}
	return len(text)
}

// TokenBytes returns the memory that a body's longest token may take while it is decoded, if that is
// much. An error quotes its token whole, at up to four bytes for one, and is copied on its way.
func TokenBytes(body []byte) int64 {
	const bytesPerByte, smallToken = 16, 1 << 20
	longest := 0
	for line := range bytes.Lines(body) {
		for len(line) > smallToken {
			length := indexUnescaped(line, ",")
			longest, line = max(longest, length), line[min(length+1, len(line)):]
		}
	}
	// A string may hold commas and line breaks, but is quoted only if it is not UTF-8.
	for rest, more := body, len(body) > smallToken && !utf8.Valid(body); more; {
		_, rest, more = bytes.Cut(rest, []byte(`="`))
		length := stringLength(rest)
		if !utf8.Valid(rest[:length]) {
			longest = max(longest, length)
		}
		// What looked like a string may have begun in a tag, and end where one does begin.
		rest = rest[max(length-1, 0):]
	}
	if longest < smallToken {
		return 0
	}
	return bytesPerByte * int64(longest)
}
