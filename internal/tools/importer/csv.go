package importer

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/client"
)

func newCSVReader(text io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(text)
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
	return reader
}

func (im *Importer) loadCSV(ctx context.Context, table client.Definition, sample []byte, text io.Reader) error {
	if !utf8.Valid(sample) {
		return errors.New("the file is not UTF-8; name its encoding, such as --encoding windows-1252")
	}
	var columns []pgconn.FieldDescription
	err := im.target.Retry(ctx, 0, func(connection *pgx.Conn) (err error) {
		columns, err = client.Columns(ctx, connection, table.Name)
		return err
	})
	if err != nil {
		return err
	}
	holdsReadings := table.Kind == client.SeriesTable || table.Kind == client.TextTable
	wanted, err := im.options.headingsOf(columns, holdsReadings)
	if err != nil {
		return err
	}
	var times headings
	if holdsReadings {
		times = wanted[timeColumn]
	}
	s, err := findSheet(sample, wanted, times, &im.options)
	switch {
	case err != nil:
		return err
	case len(columns) == 0:
		return fmt.Errorf("the table %s has no columns", table.Name)
	case s == nil:
		return fmt.Errorf("no row near the top names a column of %s; add a header, or name the file's columns with --column, as in --column %s=Heading",
			table.Name, columns[min(timeColumn, len(columns)-1)].Name)
	}
	s.learnQuoting(sample, columns)
	if holdsReadings {
		s.narrowTitles(wanted[:sensorColumn+1])
		loader, err := im.newReadingsLoader(s, table, columns, wanted)
		if err != nil {
			return err
		}
		defer im.noteFindings(loader.unused)
		return im.loadBlocks(ctx, text, format{cut: s.wholeRows, newDecoder: loader.newDecoder, guessed: true})
	}
	loader, err := im.newRowsLoader(s, columns, wanted)
	if err != nil {
		return err
	}
	defer im.noteFindings(nil)
	return loader.load(ctx, s, text)
}

// rowTaker is given a row's trimmed cells, and the row as it is written.
type rowTaker func(line int, cells []string, written *writtenRow) error

// readRows passes on the rows under the header, each as long as it is.
func (s *sheet) readRows(text []byte, linesBefore int, found *findings, take rowTaker) error {
	written := &writtenRow{sheet: s}
	reader := newCSVReader(bytes.NewReader(text), s.delimiter)
	for {
		reader.ReuseRecord = true
		start := reader.InputOffset()
		cells, err := reader.Read()
		if err != nil {
			bad, ok := errors.AsType[*csv.ParseError](err)
			if !ok {
				return nil // The text has ended.
			}
			if linesBefore+bad.StartLine > s.headerLine {
				found.add(linesBefore+bad.StartLine, bad.Err)
				s.noteMisquoted(linesBefore+bad.StartLine, s.splitUnquoted(text, bad.StartLine), found)
			}
			if bad.Line > bad.StartLine {
				// An unclosed quote swallowed later lines. Give them their own turn.
				for range bad.StartLine {
					_, text, _ = bytes.Cut(text, []byte("\n"))
				}
				reader, linesBefore = newCSVReader(bytes.NewReader(text), s.delimiter), linesBefore+bad.StartLine
			}
			continue
		}
		line, _ := reader.FieldPos(0)
		line, cells = linesBefore+line, tidy(cells)
		written.reset(text[start:reader.InputOffset()])
		switch {
		case line <= s.headerLine:
			continue
		case len(cells) == 0:
			if s.exported == nil || s.time >= 0 || !bytes.Contains(written.text, []byte(`"`)) {
				continue
			}
		case s.isUnits(cells):
			continue
		case s.isOwnHeader(cells):
			found.sawHeader, found.otherHeader, found.possible = true, 0, possibleHeader{}
			found.noteRepeatedHeaders(1)
			found.gap.startsSection = true
			continue
		case s.isOtherHeader(cells):
			found.sawHeader, found.otherHeader = true, line
			found.add(line, "the row looks like another header")
			// It may also be a title, such as "Time series,Pump 2".
			s.noteSection(line, cells, found)
			continue
		case s.mayBeHeader(cells):
			found.suspect(line, len(cells)+s.unheaded)
		case found.awaitsData() && s.isData(cells) && (found.otherHeader != 0 || !s.isDatedNote(cells)):
			found.noteData(line, len(cells))
		}
		s.noteSection(line, cells, found)
		if len(cells) > len(s.headings) {
			found.add(line, fmt.Sprintf("the row has %d cells, and the header has %d", len(cells), len(s.headings)))
		} else if len(cells) == 1 && len(s.headings) > 1 && plain(cells[0]) == "" {
			found.add(line, fmt.Sprintf("%q is not a row", cells[0]))
		} else if err := take(line, s.padded(cells), written); err != nil {
			return err
		}
	}
}

// noteMisquoted notes what a row that cannot be read may still be: a header or a title.
func (s *sheet) noteMisquoted(line int, cells []string, found *findings) {
	if s.isOwnHeader(cells) {
		found.gap.startsSection = true
		return
	}
	if s.mayBeHeader(cells) {
		found.suspect(line, len(cells)+s.unheaded)
	}
	s.noteSection(line, cells, found)
}

// splitUnquoted returns the cells of a line whose quotes make no sense, as if it had none.
func (s *sheet) splitUnquoted(text []byte, line int) []string {
	for range line - 1 {
		_, text, _ = bytes.Cut(text, []byte("\n"))
	}
	text, _, _ = bytes.Cut(text, []byte("\n"))
	return tidy(strings.Split(strings.ReplaceAll(string(text), `"`, ""), string(s.delimiter)))
}

// wholeRows returns the length of the whole rows at the start of text. Only a quoted cell
// can hold a line break, and only a parser can tell which quotes start one.
func (s *sheet) wholeRows(text []byte) int {
	text = text[:wholeLines(text)]
	if !bytes.Contains(text, []byte(`"`)) {
		return len(text)
	}
	// A line that ends inside a cell has an odd number of quotes, or follows one that has.
	start := 0
	for line := range bytes.Lines(text) {
		if bytes.Count(line, []byte(`"`))%2 == 1 {
			break
		}
		start += len(line)
	}
	reader := newCSVReader(bytes.NewReader(text[start:]), s.delimiter)
	reader.ReuseRecord = true
	for {
		end := start + int(reader.InputOffset())
		_, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return len(text)
		}
		if end > 0 && errors.Is(err, csv.ErrQuote) && start+int(reader.InputOffset()) == len(text) {
			return end
		}
	}
}

// tidy trims each cell, and drops the empty ones at the end. Files that were joined keep their byte-order marks.
func tidy(cells []string) []string {
	if len(cells) > 0 {
		cells[0] = strings.TrimPrefix(cells[0], "\ufeff")
	}
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
	}
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

// headings is the names that a file may give to one column, best first.
type headings []string

// matches returns the positions in a header of the first name that it has. Case counts if that leaves
// some, and so do spaces and punctuation.
func (h headings) matches(header []string) (positions []int) {
	for _, name := range h {
		for _, alike := range []func(cell string) bool{
			func(cell string) bool { return cell == name },
			func(cell string) bool { return strings.EqualFold(cell, name) },
			func(cell string) bool { return plain(cell) == plain(name) && plain(name) != "" },
		} {
			for i, cell := range header {
				if alike(cell) {
					positions = append(positions, i)
				}
			}
			if positions != nil {
				return positions
			}
		}
	}
	return nil
}

// find returns the position of the column in a header, or -1.
func (h headings) find(header []string) int {
	if positions := h.matches(header); positions != nil {
		return positions[0]
	}
	return -1
}

// findAll returns the positions of the headings that a flag lists. It fails unless each means one heading.
func (s *sheet) findAll(listed []string) (all []int, _ error) {
	for _, name := range listed {
		positions := headings{name}.matches(s.headings)
		if positions == nil {
			return nil, fmt.Errorf("no column is headed %q; the header is %q", name, s.headings)
		}
		for _, position := range positions {
			if s.headings[position] != s.headings[positions[0]] {
				return nil, s.errSeveral(name, positions[0], position)
			}
		}
		all = append(all, positions...)
	}
	return all, nil
}

func (s *sheet) errSeveral(name string, one, other int) error {
	return fmt.Errorf("%q could mean column %d, %q, or column %d, %q; give the heading exactly, with --column if need be, or rename one of them",
		name, one+1, s.headings[one], other+1, s.headings[other])
}

// holds reports whether a heading is one of h.
func (h headings) holds(heading string) bool { return h.find([]string{heading}) >= 0 }

// plain drops a heading's case, spaces and punctuation.
func plain(heading string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, heading)
}

// headingsOf returns the headings to look for, for each of a table's columns.
func (o *Options) headingsOf(columns []pgconn.FieldDescription, series bool) ([]headings, error) {
	named := slices.Concat(slices.Collect(maps.Keys(o.Columns)), slices.Collect(maps.Keys(o.Constants)))
	if o.RowNumber != "" {
		named = append(named, o.RowNumber)
	}
	for _, name := range named {
		if !slices.ContainsFunc(columns, func(column pgconn.FieldDescription) bool { return column.Name == name }) {
			return nil, fmt.Errorf("a flag names the column %q, which the table %s does not have", name, o.Table)
		}
	}
	wanted := make([]headings, len(columns))
	for i, column := range columns {
		if heading, given := o.Columns[column.Name]; given {
			wanted[i] = headings{heading}
		} else if wanted[i] = (headings{column.Name}); series {
			wanted[i] = append(wanted[i], usualHeadings(i)...)
		}
	}
	return wanted, nil
}

// locate returns where a table's column is in the sheet, or -1. It is an error for the
// user to name a heading that is not there, or to give a value for a column that is, and
// for two columns that differ to match equally well.
func (o *Options) locate(s *sheet, column string, wanted headings) (int, error) {
	position := wanted.find(s.headings)
	_, constant := o.Constants[column]
	if heading, given := o.Columns[column]; given && position < 0 {
		return 0, fmt.Errorf("no column is headed %q; the header is %q", heading, s.headings)
	}
	if constant && position >= 0 {
		return 0, fmt.Errorf("the file has its own %s, in the column %q; leave out the flag that sets it", column, s.headings[position])
	}
	for _, other := range wanted.matches(s.headings) {
		if slices.ContainsFunc(s.sample, func(row []string) bool { return row[other] != row[position] }) {
			return 0, s.errSeveral(column, position, other)
		}
	}
	return position, nil
}
