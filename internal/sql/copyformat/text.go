package copyformat

import (
	"io"
	"strconv"
	"strings"
)

// readRecord returns the next record of the text or CSV format, without its line
// break. A plain record has no quotes or escapes.
func (d *Decoder) readRecord() (record string, plain bool, err error) {
	found := d.findEnd()
	// A carriage return at the end of what is at hand may be half a line break.
	for !d.ended && (found.next == found.end || found.next == len(d.rest) && d.rest[found.next-1] == '\r') {
		if err := d.fill(); err != nil {
			return "", false, err
		}
		found = d.findEnd()
	}
	if d.rest == "" {
		return "", false, io.EOF
	}
	if d.lineEnd == 0 && found.next > found.end {
		d.lineEnd = d.rest[found.next-1]
	}
	record, d.rest = d.rest[:found.end], d.rest[found.next:]
	d.nextLine++
	if !found.plain && d.lineEnd != 0 {
		d.nextLine += strings.Count(record, string(rune(d.lineEnd)))
	}
	if !found.plain {
		// An open quote takes in the last line's break too, and may hide which kind the input has.
		lines := strings.TrimRight(record, "\r\n")
		d.moreLines = max(strings.Count(lines, "\n"), strings.Count(lines, "\r"))
	}
	switch {
	case found.inQuotes:
		return "", false, &LineError{Line: d.line, Cause: malformed("unterminated CSV quoted field")}
	case found.stray:
		cause := malformed("the line holds a line break of another kind than the first line's; quote it, or escape it as \\r or \\n")
		return "", false, &LineError{Line: d.line, Cause: cause}
	}
	return record, found.plain, nil
}

// recordEnd says where the next record ends, and where the one after it starts. Those are the same if
// no line break is at hand.
type recordEnd struct {
	end, next       int
	plain, inQuotes bool
	// stray says that the record holds another kind of line break, which is neither quoted nor escaped.
	stray bool
}

// findEnd finds the first line break that is not quoted or escaped. Lines end with a line feed,
// which may follow a carriage return, unless the first ends with a carriage return alone.
func (d *Decoder) findEnd() (found recordEnd) {
	special := byte('\\')
	if d.Format == CSV {
		special = d.quote
	}
	if d.lineEnd == '\n' {
		if end := strings.IndexByte(d.rest, '\n'); end >= 0 && strings.IndexByte(d.rest[:end], special) < 0 {
			line := strings.TrimSuffix(d.rest[:end], "\r")
			return recordEnd{end: len(line), next: end + 1, plain: true, stray: strings.IndexByte(line, '\r') >= 0}
		}
	}
	found.plain = true
	for i := 0; i < len(d.rest); i++ {
		b := d.rest[i]
		found.plain = found.plain && b != special
		switch {
		case d.Format == Text && b == '\\', found.inQuotes && d.escapesNext(d.rest, i):
			i++
		case d.Format == CSV && b == d.quote:
			found.inQuotes = !found.inQuotes
		case found.inQuotes || b != '\n' && b != '\r':
		case strings.HasPrefix(d.rest[i:], "\r\n") && d.lineEnd != '\r':
			found.end, found.next = i, i+2
			return found
		case b == d.lineEnd || d.lineEnd == 0 || b == '\r' && i == len(d.rest)-1:
			found.end, found.next = i, i+1
			return found
		default:
			found.stray = true
		}
	}
	found.end, found.next = len(d.rest), len(d.rest)
	return found
}

// escapesNext reports whether, within quotes, the byte after i is to be taken as it is.
func (d *Decoder) escapesNext(text string, i int) bool {
	return text[i] == d.escape && i+1 < len(text) && (text[i+1] == d.quote || text[i+1] == d.escape)
}

// addField adds a field that looks, or does not look, like NULL.
func (d *Decoder) addField(text string, null bool) {
	// One field too many is enough to refuse the row.
	if column := len(d.fields); column < len(d.Columns) {
		null = null && !d.forceNotNull[column] || !null && d.forceNull[column] && text == d.null
	} else if column > len(d.Columns) {
		return
	}
	d.fields = append(d.fields, field{text, null})
}

func (d *Decoder) splitPlain(record string) {
	start := 0
	for i := range len(record) {
		if record[i] == d.delimiter {
			d.addField(record[start:i], record[start:i] == d.null)
			start = i + 1
		}
	}
	d.addField(record[start:], record[start:] == d.null)
}

func (d *Decoder) splitQuoted(record string) {
	for i := 0; i <= len(record); i++ {
		start, inQuotes := i, false
		for d.scratch = d.scratch[:0]; i < len(record) && (inQuotes || record[i] != d.delimiter); i++ {
			if inQuotes && d.escapesNext(record, i) {
				i++
			} else if record[i] == d.quote {
				inQuotes = !inQuotes
				continue
			}
			d.scratch = append(d.scratch, record[i])
		}
		d.addField(string(d.scratch), record[start:i] == d.null)
	}
}

func (d *Decoder) splitEscaped(record string) {
	for i := 0; i <= len(record); i++ {
		start := i
		for d.scratch = d.scratch[:0]; i < len(record) && record[i] != d.delimiter; {
			b, length := record[i], 1
			if b == '\\' && i+1 < len(record) {
				b, length = unescape(record[i:])
			}
			d.scratch, i = append(d.scratch, b), i+length
		}
		d.addField(string(d.scratch), record[start:i] == d.null)
	}
}

// hasEndMarker reports whether a record of the text format has a dot that is escaped.
func hasEndMarker(record string) bool {
	return strings.Contains(record, endMarker) && strings.Contains(strings.ReplaceAll(record, `\\`, ""), endMarker)
}

// unescape reads the backslash sequence at the start of text.
func unescape(text string) (b byte, length int) {
	if i := strings.IndexByte(controlLetters, text[1]); i >= 0 {
		return controls[i], 2
	}
	start, base := 1, 8
	if text[1] == 'x' {
		start, base = 2, 16
	}
	for end := min(len(text), 4); end > start; end-- {
		if number, err := strconv.ParseUint(text[start:end], base, 16); err == nil {
			return byte(number), end
		}
	}
	return text[1], 2
}
