package copyformat

import (
	"io"
	"strconv"
	"strings"
)

// readRecord returns the next record of the text or CSV format, without its line
// break. A plain record has no quotes or escapes.
func (d *Decoder) readRecord() (record string, plain bool, err error) {
	special := byte('\\')
	if d.Format == CSV {
		special = d.quote
	}
	for {
		end := strings.IndexByte(d.rest, '\n')
		if end < 0 {
			end = len(d.rest)
		}
		inQuotes := false
		plain = strings.IndexByte(d.rest[:end], special) < 0
		if !plain {
			end, inQuotes = d.findEnd()
		}
		switch {
		case end == len(d.rest) && !d.ended:
			if err := d.fill(); err != nil {
				return "", false, err
			}
			continue
		case d.rest == "":
			return "", false, io.EOF
		}
		record, d.rest = d.rest[:end], d.rest[min(end+1, len(d.rest)):]
		d.nextLine++
		if !plain {
			d.nextLine += strings.Count(record, "\n")
		}
		if inQuotes {
			return "", false, &LineError{Line: d.line, Cause: malformed("unterminated CSV quoted field")}
		}
		return strings.TrimSuffix(record, "\r"), plain, nil
	}
}

// findEnd returns the position of the first line break that is not quoted or escaped.
func (d *Decoder) findEnd() (end int, inQuotes bool) {
	for i := 0; i < len(d.rest); i++ {
		switch b := d.rest[i]; {
		case d.Format == Text && b == '\\', inQuotes && d.escapesNext(d.rest, i):
			i++
		case d.Format == CSV && b == d.quote:
			inQuotes = !inQuotes
		case b == '\n' && !inQuotes:
			return i, false
		}
	}
	return len(d.rest), inQuotes
}

// escapesNext reports whether, within quotes, the byte after i is to be taken as it is.
func (d *Decoder) escapesNext(text string, i int) bool {
	return text[i] == d.escape && i+1 < len(text) && (text[i+1] == d.quote || text[i+1] == d.escape)
}

// addField adds a field that looks, or does not look, like NULL.
func (d *Decoder) addField(text string, null bool) {
	// One field too many is enough to refuse the row.
	if column := len(d.fields); column < len(d.Columns) {
		null = null && !d.forceNotNull[column] || d.forceNull[column] && text == d.null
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
