package copyformat

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"strings"

	"shoal/internal/system/memory"
	"shoal/internal/values/types"
)

// The characters that the text format writes as a backslash and a letter, and those letters.
const (
	controls       = "\b\f\n\r\t\v"
	controlLetters = "bfnrtv"
)

// Encoder writes rows, each with one call of its writer.
type Encoder struct {
	*Layout
	output        io.Writer
	zone          *types.Zone
	record, field []byte
	// held is charged for the longest record so far, and has nothing else.
	held *memory.Reservation
	// special marks the bytes for which a field is escaped or quoted.
	special [256]bool
}

// NewEncoder returns an Encoder whose output starts with the header, if there is one.
func NewEncoder(output io.Writer, layout *Layout, zone *types.Zone) (*Encoder, error) {
	e := &Encoder{Layout: layout, output: output, zone: zone, held: new(memory.Reservation)}
	special := []byte{'\r', '\n', e.quote}
	if e.Format == Text {
		special = []byte(controls + `\`)
	}
	for _, b := range append(special, e.delimiter) {
		e.special[b] = true
	}
	switch {
	case e.Format == Binary:
		// The flags and the length of the header's extension are both zero.
		e.record = append([]byte(binarySignature), make([]byte, 8)...)
	case e.header:
		for i, c := range e.Columns {
			e.separate(i)
			e.appendField([]byte(c.Name), false)
		}
		e.record = append(e.record, '\n')
		return e, e.flush()
	}
	return e, nil
}

// Write writes one row.
func (e *Encoder) Write(row []types.Value) error {
	if e.Format == Binary {
		return e.writeBinary(row)
	}
	for i, value := range row {
		e.separate(i)
		if value.IsNull() {
			e.record = append(e.record, e.null...)
			continue
		}
		e.field = types.AppendText(e.field[:0], e.Columns[i].Type, value, e.zone)
		if err := e.reserveField(); err != nil {
			return err
		}
		e.appendField(e.field, e.forceQuote[i])
	}
	e.record = append(e.record, '\n')
	return e.flush()
}

// Finish writes the trailer, if there is one.
func (e *Encoder) Finish() error {
	if e.Format != Binary {
		return nil
	}
	e.record = binary.BigEndian.AppendUint16(e.record, math.MaxUint16)
	return e.flush()
}

func (e *Encoder) flush() error {
	_, err := e.output.Write(e.record)
	e.record = e.record[:0]
	return err
}

func (e *Encoder) separate(column int) {
	if column > 0 {
		e.record = append(e.record, e.delimiter)
	}
}

// reserveField charges for the record with the field in it, and for the room that it takes to grow.
func (e *Encoder) reserveField() error {
	if bytes := 2 * int64(len(e.record)+len(e.field)); bytes > e.held.Bytes() {
		return e.held.Resize(bytes)
	}
	return nil
}

func (e *Encoder) writeBinary(row []types.Value) error {
	e.record = binary.BigEndian.AppendUint16(e.record, uint16(len(row)))
	for i, value := range row {
		if value.IsNull() {
			e.record = binary.BigEndian.AppendUint32(e.record, math.MaxUint32)
			continue
		}
		e.field = types.AppendBinary(e.field[:0], e.Columns[i].Type, value)
		if err := e.reserveField(); err != nil {
			return err
		}
		e.record = append(binary.BigEndian.AppendUint32(e.record, uint32(len(e.field))), e.field...)
	}
	return e.flush()
}

func (e *Encoder) appendField(field []byte, forceQuote bool) {
	if e.Format == Text {
		e.appendEscaped(field)
		return
	}
	if !forceQuote && e.isPlain(field) && string(field) != e.null && string(field) != endMarker {
		e.record = append(e.record, field...)
		return
	}
	e.record = append(e.record, e.quote)
	for _, b := range field {
		if b == e.quote || b == e.escape {
			e.record = append(e.record, e.escape)
		}
		e.record = append(e.record, b)
	}
	e.record = append(e.record, e.quote)
}

func (e *Encoder) isPlain(field []byte) bool {
	for _, b := range field {
		if e.special[b] {
			return false
		}
	}
	// Readers drop a mark that is not in quotes, as that of a file.
	return !bytes.HasPrefix(field, []byte(byteOrderMark))
}

func (e *Encoder) appendEscaped(field []byte) {
	if e.isPlain(field) {
		e.record = append(e.record, field...)
		return
	}
	for _, b := range field {
		switch {
		case '\b' <= b && b <= '\r':
			e.record = append(e.record, '\\', controlLetters[strings.IndexByte(controls, b)])
		case b == '\\' || b == e.delimiter:
			e.record = append(e.record, '\\', b)
		default:
			e.record = append(e.record, b)
		}
	}
}
