package backup

import (
	"encoding/binary"
	"errors"
	"fmt"

	"shoal/internal/sql/copyformat"
)

const (
	// rowsPerRecord is also how many rows a restore writes in one transaction.
	rowsPerRecord = 5000
	// bytesPerRecord ends a record of large rows sooner.
	bytesPerRecord = 4 << 20
)

// rowWriter cuts rows, in the binary format of COPY, into a part's records.
type rowWriter struct {
	*partWriter
	record []byte
	rows   int
}

func (w *rowWriter) addRow(row []byte) error {
	if len(row) > copyformat.MaxRecordBytes {
		return fmt.Errorf("with the defaults of its added columns, a row of the table %q takes over %d bytes, which no restore could load; give them smaller values with UPDATE",
			w.Table, copyformat.MaxRecordBytes)
	}
	w.record = append(w.record, row...)
	if w.rows++; w.rows < rowsPerRecord && len(w.record) < bytesPerRecord {
		return nil
	}
	return w.flush()
}

func (w *rowWriter) flush() error {
	if w.rows == 0 {
		return nil
	}
	err := w.add(w.record, w.rows)
	w.record, w.rows = w.record[:0], 0
	return err
}

var errRowCut = errors.New("a row is cut short")

// eachRow visits those of a record, each with its last field, which is empty for NULL.
func eachRow(record []byte, visit func(row, last []byte) error) error {
	for len(record) >= 2 {
		start, end := 2, 2
		for range binary.BigEndian.Uint16(record) {
			if start = end + 4; start > len(record) {
				return errRowCut
			}
			if end = start + max(int(int32(binary.BigEndian.Uint32(record[end:]))), 0); end > len(record) {
				return errRowCut
			}
		}
		if err := visit(record[:end], record[start:end]); err != nil {
			return err
		}
		record = record[end:]
	}
	return nil
}
