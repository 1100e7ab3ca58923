package copyformat

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/builtin"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	// MaxRecordBytes bounds one row of input.
	MaxRecordBytes = 16 << 20

	chunkBytes    = 64 << 10
	endMarker     = `\.`
	byteOrderMark = "\uFEFF"
)

// LineError is what is wrong with one row. The rows after it can still be read.
type LineError struct {
	Line int
	// Column is empty if the row as a whole is wrong.
	Column string
	Cause  *sqlstate.Error
}

func (e *LineError) Error() string {
	if e.Column == "" {
		return fmt.Sprintf("line %d: %s", e.Line, e.Cause.Message)
	}
	return fmt.Sprintf("line %d, column %s: %s", e.Line, e.Column, e.Cause.Message)
}

// Unwrap returns the error as the client sees it.
func (e *LineError) Unwrap() error {
	located := *e.Cause
	located.Message = "COPY " + e.Error()
	return &located
}

// Decoder reads rows.
type Decoder struct {
	*Layout
	// Now gives the time that fields such as "now" and "yesterday" go by. If it is nil, they are malformed.
	Now func() (int64, error)

	input io.Reader
	zone  *types.Zone

	// rest is the input that has been read and not decoded. It is a string, so that
	// values can share its memory.
	rest  string
	ended bool
	// restIsLarge says that a long line has grown that string, which a short value must not keep in memory.
	restIsLarge bool
	// line is where the last record began, and nextLine where the next will.
	line, nextLine int
	// moreLines is how many lines the last record has after its first.
	moreLines int
	// lineEnd is the last byte of the first line's line break, or 0 before that.
	lineEnd byte
	fields  []field
	scratch []byte
	// parsed holds each column's last value. Names and times mostly repeat from row to row.
	parsed []parsedField
	// inputs has a function for each column whose modifiers say how its text is read.
	inputs []*builtin.Function
	// The last row came from packedAt in packs. rowIsWhole says that the caller's row has the record's other fields.
	packs      []pack
	packedAt   int
	rowIsWhole bool
}

type field struct {
	text string
	null bool
}

type parsedField struct {
	text  string
	value types.Value
}

// NewDecoder returns a Decoder that has read the header, if there is one.
func NewDecoder(input io.Reader, layout *Layout, zone *types.Zone) (*Decoder, error) {
	d := &Decoder{Layout: layout, input: input, zone: zone, nextLine: 1, parsed: make([]parsedField, len(layout.Columns))}
	for _, c := range layout.Columns {
		d.inputs = append(d.inputs, builtin.FieldsInput(c.Type, c.Modifiers))
	}
	if err := d.fill(); err != nil {
		return nil, err
	}
	if d.Format == Binary {
		return d, d.readBinaryHeader()
	}
	d.rest = strings.TrimPrefix(d.rest, byteOrderMark)
	if !d.header {
		return d, nil
	}
	err := d.readFields()
	if errors.Is(err, io.EOF) {
		return d, nil
	}
	if err == nil && d.matchHeader && !slices.EqualFunc(d.fields, d.Columns, func(f field, c catalog.Column) bool { return f.text == c.Name }) {
		err = malformed("the header line does not match the columns")
	}
	return d, err
}

// Line returns the line on which the last row began. In the binary format, it counts rows.
func (d *Decoder) Line() int { return d.line }

// MoreLines returns how many lines after that one belong to the last row.
func (d *Decoder) MoreLines() int { return d.moreLines }

// Text returns a field of the last row as it was written, or "" in the binary format.
func (d *Decoder) Text(column int) string {
	if d.Format == Binary {
		return ""
	}
	return d.fields[column].text
}

// Next reads a value for each column into row. It returns io.EOF once the input has
// ended, and a *LineError for a row that is malformed. With PACKED, row must be as the last call left it.
func (d *Decoder) Next(row []types.Value) error {
	if d.inPack() {
		return d.nextInPack(row)
	}
	if err := d.readFields(); err != nil {
		return err
	}
	if len(d.fields) > len(d.Columns) {
		return &LineError{Line: d.line, Cause: malformed("extra data after last expected column")}
	}
	if len(d.fields) < len(d.Columns) {
		return &LineError{Line: d.line, Cause: malformed("missing data for column %q", d.Columns[len(d.fields)].Name)}
	}
	if d.packed {
		if err := d.findPacks(); err != nil {
			return err
		}
	}
	return d.parseFields(row)
}

func (d *Decoder) parseFields(row []types.Value) error {
	d.rowIsWhole = false
	for i, f := range d.fields {
		if f.null {
			row[i] = types.Null()
			continue
		}
		if last := &d.parsed[i]; f.text != last.text || f.text == "" {
			if d.restIsLarge {
				f.text = strings.Clone(f.text)
			}
			value, err := d.parseField(i, f.text)
			if err != nil {
				return &LineError{Line: d.line, Column: d.Columns[i].Name, Cause: sqlstate.From(err)}
			}
			*last = parsedField{f.text, value}
		}
		row[i] = d.parsed[i].value
	}
	d.rowIsWhole = true
	return nil
}

func (d *Decoder) parseField(column int, text string) (types.Value, error) {
	if input := d.inputs[column]; input != nil && d.Format != Binary {
		return input.Call(nil, []types.Value{types.NewText(text)})
	}
	return d.parse(d.Columns[column].Type, text)
}

func (d *Decoder) parse(t types.Type, text string) (types.Value, error) {
	if d.Format != Binary || t == types.Text {
		return builtin.ParseInput(t, text, d.zone, d.Now)
	}
	d.scratch = append(d.scratch[:0], text...)
	return types.ParseBinary(t, d.scratch)
}

func malformed(format string, args ...any) *sqlstate.Error {
	return sqlstate.Errorf(pgerrcode.BadCopyFileFormat, format, args...)
}

func (d *Decoder) readFields() error {
	d.fields, d.line, d.moreLines = d.fields[:0], d.nextLine, 0
	if d.Format == Binary {
		return d.readBinaryFields()
	}
	record, plain, err := d.readRecord()
	switch {
	case err != nil:
		return err
	case record == endMarker:
		return d.expectEnd("\r\n")
	case plain:
		d.splitPlain(record)
	case d.Format == CSV:
		d.splitQuoted(record)
	case hasEndMarker(record):
		return &LineError{Line: d.line, Cause: malformed(`the end-of-data marker \. must be alone on its line; write a backslash as \\`)}
	default:
		d.splitEscaped(record)
	}
	return nil
}

// expectEnd returns io.EOF if nothing but the given padding follows the end marker.
func (d *Decoder) expectEnd(padding string) error {
	for {
		if d.rest = strings.TrimLeft(d.rest, padding); d.rest != "" {
			err := malformed("COPY has data after the end-of-data marker on line %d", d.line)
			err.Hint = `Load each file with a COPY of its own. In CSV, put a value of \. in quotes.`
			return err
		}
		if d.ended {
			return io.EOF
		}
		if err := d.fill(); err != nil {
			return err
		}
	}
}

// spareChunks lets a small COPY allocate no more than its input.
var spareChunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// fill reads more input, at least doubling what is at hand unless the input ends.
func (d *Decoder) fill() error {
	if len(d.rest) > MaxRecordBytes {
		return sqlstate.Errorf(sqlstate.PastLimit, "COPY line %d is longer than %d bytes", d.line, MaxRecordBytes)
	}
	size := max(chunkBytes, len(d.rest))
	spare := spareChunks.Get().(*[chunkBytes]byte)
	defer spareChunks.Put(spare)
	chunk := slices.Grow(spare[:0], size)
	for len(chunk) < size && !d.ended {
		n, err := d.input.Read(chunk[len(chunk):size])
		chunk, d.ended = chunk[:len(chunk)+n], errors.Is(err, io.EOF)
		if err != nil && !d.ended {
			return err
		}
	}
	d.rest += string(chunk)
	d.restIsLarge = len(d.rest) > chunkBytes+chunkBytes/16
	return nil
}
