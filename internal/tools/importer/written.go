package importer

import (
	"bytes"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/values/types"
)

// writtenRow is a well-formed row as its file has it. The reader of CSV tells neither which cells were
// quoted, nor what spaces and line breaks they had.
type writtenRow struct {
	sheet *sheet
	text  []byte
	// cells is filled when it is first needed.
	cells []writtenCell
}

type writtenCell struct {
	text   string
	quoted bool
}

func (r *writtenRow) reset(text []byte) { r.text, r.cells = text, r.cells[:0] }

func (r *writtenRow) cell(position int) writtenCell {
	if len(r.cells) == 0 {
		r.split()
	}
	if position >= len(r.cells) {
		return writtenCell{}
	}
	return r.cells[position]
}

func (r *writtenRow) split() {
	rest := strings.TrimSuffix(strings.TrimSuffix(strings.TrimLeft(string(r.text), "\r\n"), "\n"), "\r")
	rest = strings.TrimPrefix(rest, "\ufeff")
	for more := true; more; {
		var cell writtenCell
		start := rest
		if r.sheet.delimiter != '\t' {
			start = strings.TrimLeftFunc(rest, unicode.IsSpace)
		}
		if start, cell.quoted = strings.CutPrefix(start, `"`); !cell.quoted {
			cell.text, rest, more = strings.Cut(rest, string(r.sheet.delimiter))
		} else {
			end := closingQuote(start)
			cell.text = strings.ReplaceAll(start[:end], `""`, `"`)
			_, rest, more = strings.Cut(start[end:], string(r.sheet.delimiter))
		}
		r.cells = append(r.cells, cell)
	}
}

func closingQuote(text string) (end int) {
	for end < len(text) && (text[end] != '"' || strings.HasPrefix(text[end:], `""`)) {
		if text[end] == '"' {
			end++
		}
		end++
	}
	return end
}

// isExported reports whether the row is as COPY writes one, so that all its spaces are data. A file that
// sets its cells apart with spaces has them before each cell, and around its numbers and times.
func (r *writtenRow) isExported() bool {
	if r.sheet.exported == nil {
		return false
	}
	spaced := len(r.sheet.exported) > 1
	for i, isText := range r.sheet.exported {
		cell := r.cell(i)
		if !isText && !cell.quoted && cell.text != strings.TrimSpace(cell.text) {
			return false
		}
		spaced = spaced && (i == 0 || !cell.quoted && strings.HasPrefix(cell.text, " "))
	}
	return !spaced || len(r.sheet.exported) == 2
}

// textAt returns a cell as a text, given its trimmed form, and whether there is one.
func (r *writtenRow) textAt(position int, trimmed string) (text string, present bool) {
	if r.sheet.exported == nil && bytes.IndexByte(r.text, '"') < 0 {
		return trimmed, trimmed != ""
	}
	switch cell := r.cell(position); {
	case cell.quoted && (trimmed != "" || !r.sheet.quotesAll):
		return cell.text, true
	case cell.text != trimmed && r.isExported():
		return cell.text, cell.text != ""
	}
	return trimmed, trimmed != ""
}

// learnQuoting finds out from the header how the file was written.
func (s *sheet) learnQuoting(sample []byte, columns []pgconn.FieldDescription) {
	for range s.headerLine - 1 {
		_, sample, _ = bytes.Cut(sample, []byte("\n"))
	}
	line, _, _ := bytes.Cut(sample, []byte("\n"))
	header := writtenRow{sheet: s, text: line}
	s.quotesAll = true
	for i, heading := range s.headings {
		s.quotesAll = s.quotesAll && (heading == "" || header.cell(i).quoted)
	}
	if s.quotesAll || s.headerLine != 1 || len(s.headings) != len(columns) {
		return
	}
	var isText []bool
	for i, column := range columns {
		if header.cell(i).text != column.Name {
			return
		}
		isText = append(isText, types.Type(column.DataTypeOID).Category() == types.StringCategory)
	}
	s.exported = isText
}
