package importer

import (
	"bytes"
	"errors"
	"iter"
	"strings"
)

// row is one record of CSV. encoding/csv cannot give it: that tells neither which cells were quoted nor what spaces they
// had, and fails at a cell such as 5" pipe.
type row struct {
	// line is the first of the row, and end is its end in the text.
	line, end int
	// written holds the cells as the file has them. cells holds them unquoted and trimmed, without the empty ones at the end.
	written, cells []string
	// endsInCR is set if a carriage return stands before the line feed, as COPY never writes one.
	endsInCR bool
	// err is set for a line whose quotes make no sense.
	err error
}

const byteOrderMark = "\ufeff"

var errOpenQuote = errors.New("a quote is not closed")

// splitRows yields the rows of some text. Each is valid until the next.
func splitRows(text string, delimiter byte, linesBefore int) iter.Seq[*row] {
	return func(yield func(*row) bool) {
		for r, start := (row{line: linesBefore + 1}), 0; start < len(text); r.line, start = r.line+strings.Count(text[start:r.end], "\n"), r.end {
			if r.split(text, delimiter); !yield(&r) {
				return
			}
		}
	}
}

// split reads the row at r.end. A quote opens a cell only at its start.
func (r *row) split(text string, delimiter byte) {
	r.written, r.cells, r.err = r.written[:0], r.cells[:0], nil
	// Files that were joined keep their byte-order marks.
	at := len(text) - len(strings.TrimPrefix(text[r.end:], byteOrderMark))
	for more := true; more; at++ {
		start, closed := at, -1
		for at < len(text) && text[at] == ' ' {
			at++
		}
		if r.err == nil && at < len(text) && text[at] == '"' {
			for closed = at + 1; closed < len(text) && (text[closed] != '"' || strings.HasPrefix(text[closed:], `""`)); closed++ {
				if text[closed] == '"' {
					closed++
				}
			}
			if closed == len(text) {
				r.err, closed = errOpenQuote, -1
			} else if after := strings.TrimLeft(text[closed+1:], " \r"); after != "" && after[0] != delimiter && after[0] != '\n' {
				r.err, closed = errors.New("a quoted cell goes on after its closing quote"), -1
			}
		}
		for at = max(at, closed); at < len(text) && text[at] != delimiter && text[at] != '\n'; {
			at++
		}
		var written string
		written, r.endsInCR = strings.CutSuffix(text[start:at], "\r")
		cell, _ := unquote(written)
		r.written, r.cells, more = append(r.written, written), append(r.cells, strings.TrimSpace(cell)), at < len(text) && text[at] == delimiter
	}
	for r.end = min(at, len(text)); len(r.cells) > 0 && r.cells[len(r.cells)-1] == ""; {
		r.cells = r.cells[:len(r.cells)-1]
	}
}

func unquote(written string) (text string, quoted bool) {
	if inner := strings.TrimSpace(written); len(inner) >= 2 && inner[0] == '"' && inner[len(inner)-1] == '"' {
		return strings.ReplaceAll(inner[1:len(inner)-1], `""`, `"`), true
	}
	return written, false
}

// cell returns the cell in a column, which may be past the row's end, or -1.
func (r *row) cell(column int) string {
	if column < 0 || column >= len(r.cells) {
		return ""
	}
	return r.cells[column]
}

// wholeRows returns the length of the whole rows at the start of text. Only a quoted cell can hold a line break.
func (s *sheet) wholeRows(text []byte) int {
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	// Lines before the first with an odd number of quotes cannot end inside a cell.
	start := 0
	for line := range bytes.Lines(text) {
		if bytes.Count(line, []byte(`"`))%2 == 1 {
			break
		}
		start += len(line)
	}
	end := start
	for r := range splitRows(string(text[start:]), s.delimiter, 0) {
		if errors.Is(r.err, errOpenQuote) && end > 0 {
			break
		}
		end = start + r.end
	}
	return end
}
