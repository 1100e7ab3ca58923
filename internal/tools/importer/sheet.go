package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/client"
	"shoal/internal/tools/parquetcsv"
	"shoal/internal/values/types"
)

// sheet is a CSV file whose header has been found.
type sheet struct {
	*Options
	witness
	delimiter byte
	header    *row
	columns   []pgconn.FieldDescription
	// headings has one for each column, which may be empty. preamble holds the titles above the header and the units below it.
	headings []string
	preamble []*row
	// titlesEnd is the line of the last blank row above the header, or 0.
	titlesEnd int
	// sample holds the first rows below the line headEnd. time is the column of the times in a sheet of readings, and otherwise -1.
	sample        []*row
	headEnd, time int
	// quotesAll is set if even the headings are all quoted, as such files quote their missing cells too.
	quotesAll bool
	// width is the most cells that a row may have, empty ones included. It is the header's, unless all rows of the sample end with more delimiters.
	width int
	// exportTypes is set if COPY could have written the header. It has the type that each column is saved as, or 0.
	exportTypes []types.Type
	// takesNulls is set if the table could hold a row in which all the file's columns are null.
	takesNulls bool
	// kinds is set only for Parquet.
	kinds []parquetcsv.Column
	// identityOf is set in a sheet of readings, and returns the names that a row gives.
	identityOf func(*row) client.Sensor
}

// tableColumns asks only once, as a login takes longer than a small file.
func (im *Importer) tableColumns(ctx context.Context) (_ []pgconn.FieldDescription, err error) {
	if im.columns == nil {
		err = im.target.Retry(ctx, 0, func(connection *pgx.Conn) (err error) {
			if im.columns, err = client.Columns(ctx, connection, im.Options.Table); err == nil && !im.holdsReadings() {
				rows, _ := connection.Query(ctx, "SELECT attname::text FROM pg_catalog.pg_attribute WHERE attnotnull AND attrelid = $1::text::regclass", client.Table(im.Options.Table))
				im.required, err = pgx.CollectRows(rows, pgx.RowTo[string])
			}
			return err
		})
	}
	return im.columns, err
}

// loadSheet loads CSV. If that was made of a Parquet file, it comes with the kinds of its columns.
func (im *Importer) loadSheet(ctx context.Context, sample string, text io.Reader, kinds []parquetcsv.Column) error {
	o := &im.Options
	columns, err := im.tableColumns(ctx)
	if err != nil {
		return err
	}
	var names []string
	for _, column := range columns {
		names = append(names, column.Name)
	}
	choose, load := func(rows []*row) *candidate { return o.headerOfRows(rows, names) }, im.loadRows
	if im.holdsReadings() {
		timeHeading := o.timeHeading(names)
		choose, load, names = func(rows []*row) *candidate { return o.headerOfReadings(rows, timeHeading) }, im.loadReadings, append(names, statusName)
	}
	for _, name := range slices.Concat(slices.Collect(maps.Keys(o.Columns)), slices.Collect(maps.Keys(o.Constants)), []string{o.RowNumber}) {
		if name != "" && !slices.Contains(names, name) {
			return fmt.Errorf("a flag names the column %q, which the table %s does not have", name, o.Table)
		}
	}
	var header *candidate
	if kinds == nil {
		header = findHeader(sample, o, choose)
	} else {
		header = o.headerOfParquet(sample, kinds, names, im.holdsReadings())
	}
	if header == nil && jsonStart.MatchString(sample) {
		return errors.New("the file is JSON; convert it to CSV, Parquet or line protocol")
	} else if header == nil && hasTimesForHeadings(sample) {
		return errors.New("the headings are times; turn the table so that each time has a row")
	} else if header == nil {
		return fmt.Errorf("no row near the top, or at --header-line, has headings for %s; add a header, or name the file's columns with --column, as in --column ts=Heading", o.Table)
	} else if header.err != nil {
		return header.err
	}
	s := newSheet(sample, header, o, columns)
	if err := s.checkLineEnds(); err != nil {
		return err
	}
	return cmp.Or(load(ctx, s, text), s.checkTablesAbove(sample))
}

func newSheet(sample string, header *candidate, o *Options, columns []pgconn.FieldDescription) *sheet {
	s := &sheet{Options: o, columns: columns, delimiter: header.delimiter, kinds: header.kinds, header: header.row, headings: header.cells, headEnd: header.line, time: header.time}
	if header.data != nil && len(header.data.cells) > len(header.cells) {
		s.headings, s.time = append([]string{""}, s.headings...), s.time+1
	}
	s.headings = append(slices.Clone(s.headings), make([]string, len(header.written)-len(header.cells))...)
	for _, r := range sampleRows(sample, s.delimiter, 0, len(sample)) {
		isUnits := header.data != nil && len(s.sample) == 0 && r.line < header.data.line && !slices.ContainsFunc(r.cells, isAnyNumber) && !startsWithDigit(r.cell(s.time))
		switch {
		case r.line < header.line || r.line > header.line && isUnits:
			s.preamble, s.headEnd = append(s.preamble, r), max(s.headEnd, r.line)
		case r.line > header.line && len(r.cells) <= len(s.headings) && !s.repeatsHeader(r) && (s.time < 0 || slices.ContainsFunc(r.cells, startsWithDigit) || looksLikeTime(r.cell(s.time))):
			s.sample = append(s.sample, r)
			if width := len(r.written); width >= len(s.headings) && (s.width == 0 || width < s.width) && (s.time < 0 || startsWithDigit(r.cell(s.time)) || looksLikeTime(r.cell(s.time))) {
				s.width = width
			}
		}
	}
	s.width = max(s.width, len(s.headings))
	s.quotesAll = !s.isParquet() && count(header.written, func(cell string) bool { _, quoted := unquote(cell); return quoted }) >= len(header.cells)
	s.findExport()
	s.findTitlesEnd(sample)
	return s
}

// find returns the column that has the first of some names, or -1. It fails if a name fits two columns that differ.
func (s *sheet) find(headings []string, names ...string) (int, error) {
	for _, name := range names {
		columns := matches(headings, name)
		for _, other := range columns {
			if slices.ContainsFunc(s.sample, func(r *row) bool { return r.cell(other) != r.cell(columns[0]) }) {
				return 0, fmt.Errorf("%q could mean column %d, %q, or column %d, %q; give the heading exactly, with --column if need be, or rename one of them",
					name, columns[0]+1, headings[columns[0]], other+1, headings[other])
			}
		}
		if columns != nil {
			return columns[0], nil
		}
	}
	return -1, nil
}

// findAll returns the columns whose headings a flag lists.
func (s *sheet) findAll(listed ...string) (columns []int, err error) {
	for _, name := range listed {
		found := matches(s.headings, name)
		if columns = append(columns, found...); found == nil {
			return nil, fmt.Errorf("no column is headed %q; the header is %q", name, s.headings)
		} else if _, several := s.find(s.headings, name); s.headings[found[0]] != s.headings[found[len(found)-1]] {
			err = cmp.Or(err, several)
		}
	}
	return columns, err
}

// locate returns where a column of the table is, or -1. Unless a flag gives its heading, that is among free, and is the
// column's name or one of its usual ones.
func (s *sheet) locate(name string, free []string, usual ...string) (column int, err error) {
	if heading, given := s.Columns[name]; !given {
		column, err = s.find(free, append([]string{name}, usual...)...)
	} else if _, err = s.findAll(heading); err == nil {
		column, err = s.find(s.headings, heading)
	}
	if _, constant := s.Constants[name]; err == nil && constant && column >= 0 {
		err = fmt.Errorf("the file has its own %s, in the column %q; leave out the flag that sets it, or give --ignore %[2]q or --sensor-columns", name, s.headings[column])
	}
	return column, err
}

// cells returns the sample's cells in some columns, without those that are missing.
func (s *sheet) cells(columns ...int) (cells []string) {
	for _, r := range s.sample {
		for _, column := range columns {
			if cell := r.cell(column); !isMissing(cell) {
				cells = append(cells, cell)
			}
		}
	}
	return cells
}

// mostly reports whether over half of a column's first cells pass a test.
func (s *sheet) mostly(column int, test func(cell string) bool) bool {
	cells := s.cells(column)
	cells = cells[:min(len(cells), maxTitleRows)]
	return 2*count(cells, test) > len(cells)
}

// text returns a cell as a text, and whether there is one. Quotes keep its spaces.
func (s *sheet) text(r *row, column int) (_ string, present bool) {
	if column >= len(r.written) {
		return "", false
	}
	text, quoted := unquote(r.written[column])
	if !quoted && text != r.cell(column) && !s.isExported(r) {
		text = r.cell(column)
	}
	return text, text != "" || quoted && !s.quotesAll
}

func (s *sheet) repeatsHeader(r *row) bool {
	return !s.isParquet() && (slices.Equal(r.cells, s.header.cells) || len(r.cells) > 1 && slices.EqualFunc(r.cells, s.header.cells, strings.EqualFold))
}

// isOtherHeader reports whether a row names columns, and is not the sheet's header. A row of readings is asked only if it is no data.
func (s *sheet) isOtherHeader(r *row) bool {
	if s.isParquet() {
		return false
	}
	shared := sharedHeadings(r.cells, s.headings)
	if s.time < 0 {
		return !s.SingleHeader && shared >= 2 && 2*shared > len(r.cells) && !slices.ContainsFunc(r.cells, startsWithDigit)
	}
	return len(r.cells) > 1 && !slices.ContainsFunc(r.cells, isSurelyTime) && (shared >= 2 || timeHeadings(r.cells) != nil && !slices.ContainsFunc(r.cells[1:], isMissing))
}

// readRows passes a block's rows to take, which says why if one is no data. A file is one table, so such a row refuses it,
// unless it is in a footer or a flag lets it be left out.
func (s *sheet) readRows(b *block, take func(*row) error) {
	for r := range splitRows(string(b.text), s.delimiter, b.linesBefore) {
		err := r.err
		var cut error
		if r.end == len(b.text) {
			cut = s.checkEnd(r, b)
		}
		switch {
		case b.refusal != nil:
			return
		case r.line <= s.header.line || r.line <= s.headEnd && err == nil || len(r.cells) == 0 && s.time >= 0:
			continue
		case err != nil:
		case cut != nil:
			b.report(r.line, cut)
			continue
		case len(r.cells) == 0 && !s.keepsBlank(b, r):
			continue
		case len(r.cells) > len(s.headings) || len(r.written) > s.width:
			err = fmt.Errorf("the row has %d cells, and the header has %d", len(r.written), len(s.headings))
		case len(r.written) == 1 && len(s.header.cells) > 1 && s.time < 0 || s.time < 0 && (s.repeatsHeader(r) || s.isOtherHeader(r)):
			err = fmt.Errorf("%q is not a row of the table", r.cell(0))
		default:
			err = take(r)
		}
		if err != nil {
			s.leaveOut(b, r, err)
		} else {
			b.refusal, b.hasData = cmp.Or(b.refusal, b.footer), true
		}
	}
}

func (s *sheet) leaveOut(b *block, r *row, cause error) {
	const skipAdvice = "if another table starts here, cut the file, and otherwise mend the row or give --skip-bad-rows"
	switch isOwn := s.repeatsHeader(r); {
	case s.SingleHeader && (isOwn || slices.ContainsFunc(s.preamble, func(earlier *row) bool { return slices.Equal(earlier.cells, r.cells) })):
		b.leftOut["rows that repeat the header, its titles or its units"]++
		return
	case isOwn:
		cause = ambiguous("the header comes again, so the rows below it may be of another device; cut the file there, and import each part, or give --single-header if all of it is one table")
	case s.isOtherHeader(r):
		cause = ambiguous("another header starts here; cut the file there, and import each part, or give --header-line %d to leave out all above it", r.line)
	case isAmbiguous(cause) || s.SkipBadRows || s.SingleHeader:
	case s.isParquet():
		cause = ambiguous("%w; mend the row or give --skip-bad-rows", cause)
	case startsWithDigit(r.cell(max(s.time, 0))):
		cause = ambiguous("%w; "+skipAdvice, cause)
	default:
		b.footer = cmp.Or(b.footer, fmt.Errorf("line %d: %w; "+skipAdvice, r.line, cause))
	}
	b.report(r.line, cause)
}
