package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/client"
	"shoal/internal/values/types"
)

// Rows are saved in one statement up to either limit.
const rowsPerStatement, bytesPerStatement = 5000, 4 << 20

// rowsLoader reads a sheet into a table that is not a series table.
type rowsLoader struct {
	*Importer
	fields    []field
	statement string
	rowNumber int

	rows    []pendingRow
	bytes   int
	refused int
	// unsaved is the first line of the rows that were sent last.
	unsaved int
}

// field makes one column's values.
type field struct {
	name     string
	dataType types.Type
	// position is the column in the file, or -1.
	position     int
	text         func(cells []string) string
	times        *timeReader
	numbers      numberReader
	marks        decimalMarks
	repeatedHour RepeatedHour
}

type pendingRow struct {
	line    int
	encoded []byte
}

func (im *Importer) newRowsLoader(s *sheet, columns []pgconn.FieldDescription, wanted []headings) (*rowsLoader, error) {
	l := &rowsLoader{Importer: im}
	unused := slices.Clone(s.headings)
	var names []string
	for i, column := range columns {
		position, err := im.options.locate(s, column.Name, wanted[i])
		if err != nil {
			return nil, err
		}
		if _, named := im.options.Columns[column.Name]; position >= 0 && !named && s.headings[position] != column.Name &&
			slices.ContainsFunc(wanted, func(other headings) bool { return other[0] == s.headings[position] }) {
			// The heading is exactly another column's.
			position = -1
		}
		f := field{name: column.Name, position: -1, dataType: types.Type(column.DataTypeOID), repeatedHour: im.options.RepeatedHour}
		constant, given := im.options.Constants[column.Name]
		sample := []string{constant}
		switch {
		case column.Name == im.options.RowNumber:
			f.text = func([]string) string { return strconv.Itoa(l.rowNumber) }
		case position >= 0:
			f.position = position
			f.text, sample, unused[position] = func(cells []string) string { return cells[position] }, s.cells(position), ""
		case given:
			f.text = func([]string) string { return constant }
		default:
			continue
		}
		if err := f.learn(sample, s.delimiter, im.options); err != nil {
			return nil, fmt.Errorf("%s: %w", column.Name, err)
		}
		l.fields, names = append(l.fields, f), append(names, client.Quote(column.Name))
	}
	unused = slices.DeleteFunc(unused, func(heading string) bool { return heading == "" })
	if len(unused) > 0 {
		im.note("left out the columns %q", unused)
	}
	l.statement = fmt.Sprintf("COPY %s (%s) FROM STDIN (FORMAT binary)", client.Table(im.options.Table), strings.Join(names, ", "))
	return l, nil
}

func (f *field) learn(sample []string, delimiter rune, options Options) (err error) {
	switch {
	case f.dataType == types.Timestamp || f.dataType == types.Date:
		f.times, err = newWallClockReader(sample, f.dataType, &options)
	case f.dataType == types.Timestamptz:
		f.times, err = newTimeReader(sample, &options)
	case f.dataType.Category() == types.NumberCategory:
		f.numbers = newNumberReader(sample, delimiter, options.Decimal)
	}
	return err
}

// encode returns a cell in COPY's binary format, or nil for NULL.
func (f *field) encode(cells []string, written *writtenRow) (encoded []byte, err error) {
	text, isText := f.text(cells), f.dataType.Category() == types.StringCategory
	present := text != ""
	if isText && f.position >= 0 {
		text, present = written.textAt(f.position, text)
	}
	var value types.Value
	switch {
	case !present:
		return nil, nil
	case isMissing(text) && !isText:
		// COPY writes these two only for values: of a float or a numeric, and of JSON.
		if text != "NaN" && text != "null" || !written.isExported() {
			return nil, nil
		}
		if value, err = types.ParseText(f.dataType, text, nil); err != nil {
			return nil, nil //nolint:nilerr // The type has no such value, so the word means that there is none.
		}
	case f.times != nil:
		var at int64
		at, err = f.readTime(text)
		if f.dataType == types.Date {
			days, _ := types.FloorDivide(at, types.Day)
			value = types.NewDate(days)
		} else {
			value = types.NewTimestamp(at)
		}
	case f.dataType.Category() == types.NumberCategory:
		value, err = types.ParseText(f.dataType, f.numbers.markFor(text, &f.marks).normalize(text), nil)
	default:
		value, err = types.ParseText(f.dataType, text, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.name, err)
	}
	return types.AppendBinary([]byte{}, f.dataType, value), nil
}

func (f *field) readTime(text string) (int64, error) {
	read, err := f.times.read(text)
	if err != nil {
		return 0, err
	}
	return f.repeatedHour.settle(read)
}

// load reads the file twice, since rows cannot be saved again: first to see that none is in doubt.
func (l *rowsLoader) load(ctx context.Context, s *sheet, text io.Reader) error {
	copied, err := newSpool()
	if err != nil {
		return err
	}
	defer copied.discard()
	var found findings
	err = s.readAll(io.TeeReader(text, copied), &found, func(line int, cells []string, written *writtenRow) error {
		l.encode(line, cells, written, &found)
		return cmp.Or(found.doubt, ctx.Err())
	})
	again, spoolErr := copied.replay()
	err = cmp.Or(spoolErr, err, found.doubt)
	for i := range l.fields {
		if doubt := l.fields[i].marks.check(); doubt != nil {
			err = cmp.Or(err, fmt.Errorf("%s: %w", l.fields[i].name, doubt))
		}
	}
	if err != nil {
		return err
	}
	l.rowNumber = 0
	err = s.readAll(again, &l.found, func(line int, cells []string, written *writtenRow) error {
		if encoded := l.encode(line, cells, written, &l.found); encoded != nil {
			l.rows, l.bytes = append(l.rows, pendingRow{line, encoded}), l.bytes+len(encoded)
		}
		if len(l.rows) < rowsPerStatement && l.bytes < bytesPerStatement {
			return nil
		}
		return l.finish(ctx)
	})
	return errors.Join(err, l.finish(ctx))
}

// readAll is readRows for a whole file.
func (s *sheet) readAll(text io.Reader, found *findings, take rowTaker) error {
	reader, buffer := blockReader{source: text, cut: s.wholeRows}, make([]byte, blockBytes)
	for {
		linesBefore := reader.lines
		rows, readErr := reader.next(buffer)
		if err := s.readRows(rows, linesBefore, found, take); err != nil || errors.Is(readErr, io.EOF) {
			return err
		}
		if readErr != nil {
			return readErr
		}
	}
}

// encode returns a row in COPY's binary format, or nil if it reports why it cannot.
func (l *rowsLoader) encode(line int, cells []string, written *writtenRow, found *findings) []byte {
	l.rowNumber++
	encoded := make([][]byte, len(l.fields))
	for i := range l.fields {
		var err error
		if encoded[i], err = l.fields[i].encode(cells, written); err != nil {
			found.report(line, err)
			return nil
		}
	}
	return client.AppendCopyRow(nil, encoded)
}

func (l *rowsLoader) finish(ctx context.Context) error {
	rows := l.rows
	l.rows, l.bytes = nil, 0
	if len(rows) == 0 {
		return nil
	}
	l.unsaved = rows[0].line
	if err := l.target.With(ctx, 0, func(connection *pgx.Conn) error { return l.save(ctx, connection, rows) }); err != nil {
		return fmt.Errorf("stopped at line %d: %w", l.unsaved, err)
	}
	return nil
}

// isRowsFault reports whether a statement failed for what one of its rows holds.
func isRowsFault(err error) bool {
	code := client.Code(err)
	return pgerrcode.IsIntegrityConstraintViolation(code) || pgerrcode.IsDataException(code) || code == pgerrcode.ProgramLimitExceeded
}

// save writes rows. If the table refuses them, it halves them until it has found the
// ones at fault, and gives up on a file that has many.
func (l *rowsLoader) save(ctx context.Context, connection *pgx.Conn, rows []pendingRow) error {
	const mostRefusedRows = 20
	l.unsaved = rows[0].line
	body := bytes.NewBufferString(client.CopyHeader)
	for _, row := range rows {
		body.Write(row.encoded)
	}
	body.WriteString(client.CopyTrailer)
	_, err := connection.PgConn().CopyFrom(ctx, body, l.statement)
	switch {
	case err == nil:
		l.report.Saved += int64(len(rows))
		return nil
	case !isRowsFault(err) || l.refused == mostRefusedRows:
		return err
	case len(rows) == 1:
		l.refused++
		l.found.add(rows[0].line, err)
		return nil
	}
	if err := l.save(ctx, connection, rows[:len(rows)/2]); err != nil {
		return err
	}
	return l.save(ctx, connection, rows[len(rows)/2:])
}
