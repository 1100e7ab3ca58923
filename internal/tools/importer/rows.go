package importer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/client"
	"shoal/internal/tools/parquetcsv"
	"shoal/internal/values/types"
)

// distantDate matches how COPY writes a date before Christ or after 9999.
var distantDate = regexp.MustCompile(`^(\d{5,}-\d\d-\d\d|\d{4}-\d\d-\d\d.* BC$)`)

// field makes the values of one column of a table that holds no readings.
type field struct {
	name, constant string
	dataType       types.Type
	// column is the one in the file, or -1 for constant.
	column  int
	times   *timeReader
	numbers numberReader
	// local is set if the file has instants, and the type has no zone.
	local *types.Zone
}

func (im *Importer) loadRows(ctx context.Context, s *sheet, text io.Reader) error {
	if s.TimeColumns != nil || s.SensorColumns != nil || s.TagPattern != nil {
		return fmt.Errorf("--time-columns, --sensor-columns and --tag-pattern are only for readings; each column of %s needs one of its own in the file", s.Table)
	}
	var fields []*field
	var names []string
	unused := slices.Clone(s.headings)
	s.witness, s.takesNulls = im.witness(), true
	if err := s.checkPartitionsOfRows(); err != nil {
		return err
	}
	for _, column := range s.columns {
		f, err := newField(s, column)
		if err != nil {
			return fmt.Errorf("%s: %w", column.Name, err)
		} else if f.column >= 0 {
			unused[f.column], s.takesNulls = "", s.takesNulls && !slices.Contains(im.required, f.name)
		} else if _, given := s.Constants[f.name]; !given && f.name != s.RowNumber {
			continue
		}
		fields, names = append(fields, f), append(names, client.Quote(f.name))
	}
	if unused = slices.DeleteFunc(unused, func(heading string) bool { return heading == "" }); len(unused) > 0 {
		im.note("left out the columns %q", unused)
	}
	key := fmt.Sprint(rowsKind, im.files)
	statement := fmt.Sprintf("COPY %s (%s) FROM STDIN (FORMAT binary)", client.Table(s.Table), strings.Join(names, ", "))
	im.rowFiles = append(im.rowFiles, &rowFile{name: im.file, key: key, table: s.Table, statement: statement, fields: fields})
	encoded := make([][]byte, len(fields))
	err := im.loadBlocks(ctx, text, s.wholeRows, 1, func(b *block) {
		s.readRows(b, func(r *row) (err error) {
			im.rows++
			for i, f := range fields {
				if encoded[i], err = f.encode(s, r, im.rows); err != nil {
					b.report(r.line, fmt.Errorf("%s: %w", f.name, err))
					return nil
				}
			}
			keyEnd := len(b.data) + len(key)
			b.data = client.AppendCopyRow(append(b.data, key...), encoded)
			b.records = append(b.records, blockRecord{moment: moment{at: int64(r.line)}, keyEnd: keyEnd, end: len(b.data)})
			return nil
		})
	})
	err = cmp.Or(err, s.checkTitles(func(r *row) bool { return s.isRowOfTable(r, fields, im.required) }))
	if err == nil && s.HeaderLine == 0 && len(s.preamble) > 0 {
		im.note("took the rows above the header at line %d for titles", s.header.line)
	}
	return err
}

func newField(s *sheet, column pgconn.FieldDescription) (f *field, err error) {
	// A heading that is exactly one column's name is no other's.
	free := slices.Clone(s.headings)
	for i, heading := range free {
		if column.Name == s.RowNumber || heading != column.Name && slices.ContainsFunc(s.columns, func(c pgconn.FieldDescription) bool { return c.Name == heading }) {
			free[i] = ""
		}
	}
	for _, name := range s.Ignore {
		for _, i := range matches(s.headings, name) {
			// The name may be meant for another of the files.
			if strings.EqualFold(s.headings[i], name) {
				free[i] = ""
			}
		}
	}
	f = &field{name: column.Name, dataType: types.Type(column.DataTypeOID), constant: s.Constants[column.Name]}
	if f.column, err = s.locate(f.name, free); err != nil {
		return nil, err
	}
	if s.isOfKind(f.column, parquetcsv.Instant) && (f.dataType == types.Timestamp || f.dataType == types.Date || f.dataType == types.Time) {
		if f.local, err = s.zoneOfInstants(f.column); err != nil {
			return nil, err
		}
	}
	sample := append(s.cells(f.column), f.constant)
	if f.dataType == types.Timestamp || f.dataType == types.Date || f.dataType == types.Timestamptz {
		f.times = &timeReader{Options: s.Options, witness: s.witness, headed: s.headedZones(f.column), asWritten: f.dataType != types.Timestamptz}
		return f, f.times.learn(sample)
	}
	if f.numbers = typedNumbers; f.dataType.Category() == types.NumberCategory && !s.isOfKind(f.column, parquetcsv.Number) {
		f.numbers, err = newNumberReader(s, sample)
	}
	return f, err
}

// encode returns a cell in COPY's binary format, or nil for NULL.
func (f *field) encode(s *sheet, r *row, rowNumber int) (_ []byte, err error) {
	if f.name == s.RowNumber {
		f.constant = strconv.Itoa(rowNumber)
	}
	text, isText := cmp.Or(r.cell(f.column), f.constant), f.dataType.Category() == types.StringCategory
	present := text != ""
	if f.column >= 0 && (isText || f.dataType == types.JSON && present && s.isExported(r)) {
		text, present = s.text(r, f.column)
	} else if present && f.local != nil {
		if text, err = onClocksOf(f.local, text); err != nil {
			return nil, err
		}
	}
	var value types.Value
	switch {
	case !present:
		return nil, nil
	case isMissing(text) && !isText && !s.isOfKind(f.column, parquetcsv.Number):
		// COPY writes these two only for values: of a float or a numeric, and of JSON.
		if value, err = types.ParseText(f.dataType, text, nil); err != nil || text != "NaN" && text != "null" || !s.isExported(r) {
			return nil, nil //nolint:nilerr // The word means that there is no value.
		}
	case f.times != nil && strings.TrimPrefix(text, "-") != "infinity" && (!distantDate.MatchString(text) || !s.isExported(r)):
		value, err = f.readTime(text)
	case f.dataType == types.Int2 || f.dataType == types.Int4 || f.dataType == types.Int8:
		if text, err = f.numbers.digitsOfWhole(text, s.isOfKind(f.column, parquetcsv.Number)); err == nil {
			value, err = types.ParseText(f.dataType, text, nil)
		}
	case f.dataType.Category() == types.NumberCategory:
		value, err = types.ParseText(f.dataType, f.numbers.normalize(text), nil)
		err = cmp.Or(f.numbers.check(text), err)
	default:
		value, err = types.ParseText(f.dataType, text, s.Zone)
	}
	if err != nil {
		return nil, err
	}
	return types.AppendBinary([]byte{}, f.dataType, value), nil
}

func (f *field) readTime(text string) (types.Value, error) {
	read, err := f.times.read(text)
	hour := repeatedHour{repeat: read.repeat, readings: []record{{at: read.at}}}
	if days, _ := types.FloorDivide(read.at, types.Day); f.dataType == types.Date {
		return types.NewDate(days), err
	} else if read.repeat != 0 {
		err = hour.settle(f.times.RepeatedHour)
	}
	return types.NewTimestamp(hour.readings[0].at), err
}
