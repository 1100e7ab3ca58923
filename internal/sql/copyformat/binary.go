package copyformat

import (
	"io"
	"strings"
)

// take returns the next n bytes.
func (d *Decoder) take(n int) (string, error) {
	for len(d.rest) < n {
		if d.ended {
			return "", malformed("unexpected EOF in COPY data")
		}
		if err := d.fill(); err != nil {
			return "", err
		}
	}
	taken := d.rest[:n]
	d.rest = d.rest[n:]
	return taken, nil
}

// takeInt returns a signed big-endian number of the given size.
func (d *Decoder) takeInt(size int) (int, error) {
	taken, err := d.take(size)
	if err != nil {
		return 0, err
	}
	number := int(int8(taken[0]))
	for i := 1; i < size; i++ {
		number = number<<8 | int(taken[i])
	}
	return number, nil
}

func (d *Decoder) readBinaryHeader() error {
	var found bool
	d.rest, found = strings.CutPrefix(d.rest, binarySignature)
	if !found {
		return malformed("COPY file signature not recognized")
	}
	if flags, err := d.takeInt(4); err != nil || flags>>16 != 0 {
		return malformed("unrecognized critical flags in COPY file header")
	}
	extension, err := d.takeInt(4)
	if err != nil || extension < 0 {
		return malformed("invalid COPY file header (wrong length)")
	}
	_, err = d.take(extension)
	return err
}

func (d *Decoder) readBinaryFields() error {
	if d.rest == "" {
		if err := d.fill(); err != nil {
			return err
		}
		if d.rest == "" {
			return io.EOF
		}
	}
	count, err := d.takeInt(2)
	switch {
	case err != nil:
		return err
	case count == -1:
		return d.expectEnd("")
	case count != len(d.Columns):
		return malformed("COPY row %d has %d fields, not %d", d.line, count, len(d.Columns))
	}
	d.nextLine++
	size := 0
	for rest := d.rest; len(d.fields) < count; rest = d.rest {
		// Nearly every field lies whole in what has been read.
		for len(rest) >= 4 && len(d.fields) < count {
			length := int(uint32(rest[0])<<24 | uint32(rest[1])<<16 | uint32(rest[2])<<8 | uint32(rest[3]))
			if length > len(rest)-4 || size+length > MaxRecordBytes {
				break
			}
			d.fields = append(d.fields, field{text: rest[4 : 4+length]})
			rest, size = rest[4+length:], size+length
		}
		d.rest = rest
		if len(d.fields) == count {
			break
		}
		length, err := d.takeInt(4)
		size += length
		if err == nil && (length < -1 || size > MaxRecordBytes) {
			err = malformed("COPY row %d has an invalid field size", d.line)
		}
		if err != nil {
			return err
		}
		text, err := d.take(max(length, 0))
		if err != nil {
			return err
		}
		d.fields = append(d.fields, field{text, length < 0})
	}
	return nil
}
