// Package parquetcsv reads a Parquet file as CSV, so that the importer has one set of rules for the headings of both.
//
// The header has the columns' names, and line n+1 has row n unless a text has a line break. The text is UTF-8, its delimiter
// is a comma, strings and nothing else are quoted, and a null is an empty cell. No value loses a digit.
package parquetcsv

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go"
)

// Magic is how a Parquet file starts.
const Magic = "PAR1"

// Kind is what a column's type says, and the text of its cells does not.
type Kind uint8

// The kinds.
const (
	Other Kind = iota
	// Number is written with a decimal point, or as NaN, Infinity or -Infinity.
	Number
	// UTCClock is a time of day that is marked as one in UTC.
	UTCClock
	// Instant is a time that is written in UTC.
	Instant
	// Duration is written as hours, minutes and seconds.
	Duration
)

// Column describes a column of the CSV.
type Column struct {
	Kind Kind
	// Zone is the one that the file names for its instants, if any.
	Zone string
}

// File is a Parquet file whose columns can all be written.
type File struct {
	Columns []Column
	// index, unless it is nil, is the first of them.
	index     *rangeIndex
	file      *parquet.File
	header    []string
	appenders []appender
}

// recoverDamage is deferred around the library, which trusts the sizes in a file.
func recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = errUnreadable(cause)
	}
}

// errUnreadable does not wrap its cause, as an EOF in it is no clean end.
func errUnreadable(cause any) error {
	return fmt.Errorf("the Parquet file is damaged, cut short or in a form that cannot be read; if other programs read it, write it again with their defaults: %v", cause)
}

// Open reads a file's schema. The columns that ignored names stay empty, and so may be of any type.
// Plain bytes are text, as older writers mean them, unless isBinary says otherwise of their column.
func Open(input io.ReaderAt, size int64, ignored []string, isBinary func(name string) bool) (_ *File, err error) {
	defer recoverDamage(&err)
	file, err := parquet.OpenFile(input, size, parquet.SkipBloomFilters(true), parquet.SkipPageIndex(true), parquet.ReadBufferSize(256<<10))
	if err != nil {
		return nil, errUnreadable(err)
	}
	arrow, err := arrowTypes(file)
	if err != nil {
		return nil, errUnreadable(err)
	}
	f, pandas := &File{file: file, index: namedRange(file)}, pandasTypes(file)
	if f.index != nil {
		f.add(f.index.name, Column{Kind: Number})
	}
	for _, path := range file.Schema().Columns() {
		leaf, _ := file.Schema().Lookup(path...)
		name := strings.Join(path, ".")
		write, column := describe(leaf.Node.Type(), arrow[leaf.ColumnIndex], pandas[name])
		switch {
		case leaf.MaxRepetitionLevel > 0 && slices.Contains(ignored, path[0]):
			name, write = path[0], nil
		case slices.Contains(ignored, name):
			write = nil
		case leaf.MaxRepetitionLevel > 0:
			return nil, fmt.Errorf("the column %[1]q holds lists or maps; give --ignore %[1]q", path[0])
		case leaf.Node.Type().LogicalType() == nil && leaf.Node.Type().Kind() >= parquet.ByteArray && isBinary(name):
			write = func(dst []byte, v parquet.Value) []byte { return fmt.Appendf(dst, `\x%x`, v.ByteArray()) }
		case strings.HasPrefix(pandas[name], "period"):
			return nil, fmt.Errorf("the column %[1]q holds periods; make times of them, as with to_timestamp() in pandas, or give --ignore %[1]q", name)
		case write == nil:
			return nil, fmt.Errorf("the column %[1]q has the type %[2]v, which cannot be imported; give --ignore %[1]q", name, leaf.Node.Type())
		case name == "__index_level_0__" && (column.Kind == Instant || strings.HasPrefix(leaf.Node.Type().String(), "TIMESTAMP")):
			name = "timestamp" // That is how pandas saves an index with no name.
		}
		f.add(name, column)
		f.appenders = append(f.appenders, write)
	}
	if f.appenders == nil {
		return nil, errors.New("the Parquet file has no columns")
	}
	return f, nil
}

func (f *File) add(name string, column Column) {
	if strings.ContainsAny(name, ",\"\r\n") {
		name = string(appendQuoted(nil, []byte(name)))
	}
	f.header, f.Columns = append(f.header, name), append(f.Columns, column)
}

// WriteCSV writes the header and every row.
func (f *File) WriteCSV(output io.Writer) (err error) {
	defer recoverDamage(&err)
	out, rows := bufio.NewWriterSize(output, 1<<20), int64(0)
	_, _ = out.WriteString(strings.Join(f.header, ",") + "\n") // A failure sticks.
	for i, group := range f.file.RowGroups() {
		if group.NumRows() == 0 {
			continue
		} else if err := checkPages(f.file, i); err != nil {
			return err
		} else if err := f.writeGroup(out, group, rows); err != nil {
			return err
		}
		rows += group.NumRows()
	}
	if rows < f.file.NumRows() {
		return errUnreadable(fmt.Sprintf("it has %d of its %d rows", rows, f.file.NumRows()))
	}
	return out.Flush()
}

// writeGroup writes the rows of a group, the first of which has a number in the file.
func (f *File) writeGroup(out *bufio.Writer, group parquet.RowGroup, number int64) error {
	// The rows that are read together keep their pages in memory.
	reader, rows := group.Rows(), make([]parquet.Row, 128)
	defer reader.Close()
	var line []byte
	for left := group.NumRows(); left > 0; {
		count, err := reader.ReadRows(rows)
		if left -= int64(count); err != nil && (!errors.Is(err, io.EOF) || left > 0) {
			return errUnreadable(err)
		}
		for _, row := range rows[:count] {
			if line = line[:0]; f.index != nil {
				line = append(strconv.AppendInt(line, f.index.start+number*f.index.step, 10), ',')
			}
			number++
			cells := 0
			for _, value := range row {
				if write := f.appenders[value.Column()]; write != nil && !value.IsNull() {
					line = write(line, value)
				}
				if value.RepetitionLevel() == 0 {
					line, cells = append(line, ','), cells+1
				}
			}
			if cells != len(f.appenders) {
				return errUnreadable(fmt.Sprintf("row %d has %d of its %d columns", number, cells, len(f.appenders)))
			}
			line[len(line)-1] = '\n'
			if _, err := out.Write(line); err != nil {
				return err
			}
		}
	}
	return nil
}
