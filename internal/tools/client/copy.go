package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// These frame the rows of COPY's binary format.
const (
	CopyHeader  = "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	CopyTrailer = "\xff\xff"
)

// PostgresEpoch is 2000-01-01 in Unix microseconds.
const PostgresEpoch = 946_684_800_000_000

// Sensor is the plant, line, device and sensor of some readings.
type Sensor [4]string

// Point is one reading of a known sensor. Its time is in Unix microseconds.
type Point struct {
	Time  int64
	Value float64
}

// Series is readings of one sensor, oldest first.
type Series struct {
	Sensor Sensor
	Points []Point
	// Texts is nil for numbers. In a table of text, a point's Value is a position in it.
	Texts []string
}

// AddText appends a text reading. A text that repeats one of the last few is held once.
func (s *Series) AddText(time int64, text string) {
	const recentTexts = 16
	first := max(len(s.Texts)-recentTexts, 0)
	position := slices.Index(s.Texts[first:], text)
	if position < 0 {
		position, s.Texts = len(s.Texts)-first, append(s.Texts, strings.Clone(text))
	}
	s.Points = append(s.Points, Point{time, float64(first + position)})
}

// CopyMode says how readings are saved.
type CopyMode struct {
	// Backfills saves them wherever their times are vacant. OnlyStatuses keeps each from standing beside a stored value that has none.
	Backfills, OnlyStatuses bool
	// Setting is what Fence.Write gives.
	Setting string
}

// CopySeries saves readings with one COPY, and returns how many of them the table turned
// away into its rejected readings. If any reading is kept nowhere, it returns an error.
// As line protocol does, it ignores the length or precision of the table's columns.
func CopySeries(ctx context.Context, connection *pgx.Conn, table string, series []Series, mode CopyMode) (rejected int, err error) {
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(writeSeries(writer, series)) }()
	options := fmt.Sprint("FORMAT binary, PACKED, VERBATIM, BACKFILL ", mode.Backfills)
	if mode.OnlyStatuses {
		options += ", STATUSES"
	}
	_, err = connection.PgConn().CopyFrom(ctx, reader, mode.Setting+fmt.Sprintf("COPY %s FROM STDIN (%s)", Table(table), options))
	failure, _ := errors.AsType[*pgconn.PgError](err)
	switch Code(err) {
	case pgerrcode.IntegrityConstraintViolation:
		var saved int
		if _, other := fmt.Sscanf(failure.Message, "%d readings were saved, %d rejected and 0 malformed", &saved, &rejected); other == nil {
			return rejected, nil
		}
	case pgerrcode.SyntaxError:
		// A node of release 0.5.0 does not know the option.
		if mode.OnlyStatuses {
			return CopySeries(ctx, connection, table, series, CopyMode{Backfills: mode.Backfills, Setting: mode.Setting})
		}
	case pgerrcode.OutOfMemory:
		err = fmt.Errorf("a node is out of memory, and some readings were kept nowhere: %w", err)
	}
	return 0, err
}

// Table returns the name of a user's table in SQL. Without its schema, it could mean a system table.
func Table(name string) string { return pgx.Identifier{"public", name}.Sanitize() }

func writeSeries(to io.Writer, series []Series) error {
	const fields, numberBytes, packedPoints = 6, 8, 1024
	out := bufio.NewWriterSize(to, 64<<10)
	// A failure sticks until Flush.
	_, _ = out.WriteString(CopyHeader)
	var row []byte
	for _, s := range series {
		row = binary.BigEndian.AppendUint16(row[:0], fields)
		for _, name := range s.Sensor {
			row = append(binary.BigEndian.AppendUint32(row, uint32(len(name))), name...)
		}
		names := len(row)
		perRecord := packedPoints
		if s.Texts != nil {
			perRecord = 1
		}
		for points := range slices.Chunk(s.Points, perRecord) {
			row = binary.BigEndian.AppendUint32(row[:names], uint32(numberBytes*len(points)))
			for _, point := range points {
				row = binary.BigEndian.AppendUint64(row, uint64(point.Time-PostgresEpoch))
			}
			if s.Texts == nil {
				row = binary.BigEndian.AppendUint32(row, uint32(numberBytes*len(points)))
				for _, point := range points {
					row = binary.BigEndian.AppendUint64(row, math.Float64bits(point.Value))
				}
			} else {
				text := s.Texts[int(points[0].Value)]
				row = append(binary.BigEndian.AppendUint32(row, uint32(len(text))), text...)
			}
			_, _ = out.Write(row)
		}
	}
	_, _ = out.WriteString(CopyTrailer)
	return out.Flush()
}

// CopyOut runs a query as a binary COPY, and visits each row's fields, which are nil for
// NULL. The fields are valid only during the visit.
func CopyOut(ctx context.Context, connection *pgx.Conn, query string, visit func(fields [][]byte) error) error {
	_, err := connection.PgConn().CopyTo(ctx, &rowSplitter{visit: visit}, fmt.Sprintf("COPY (%s) TO STDOUT (FORMAT binary)", query))
	return err
}

// visitError closes the connection as a lost node does, but is no reason to try again.
type visitError struct{ error }

func (e visitError) Unwrap() error { return e.error }

// rowSplitter takes COPY's messages, each of which holds whole rows.
type rowSplitter struct {
	visit   func([][]byte) error
	started bool
	fields  [][]byte
}

func (s *rowSplitter) Write(message []byte) (int, error) {
	rest := message
	if !s.started {
		rest, s.started = bytes.TrimPrefix(rest, []byte(CopyHeader)), true
	}
	for len(rest) >= 2 && string(rest) != CopyTrailer {
		count := binary.BigEndian.Uint16(rest)
		rest, s.fields = rest[2:], s.fields[:0]
		for range count {
			if len(rest) < 4 || int(int32(binary.BigEndian.Uint32(rest))) > len(rest)-4 {
				return 0, errors.New("the server cut a COPY row short")
			}
			length := int32(binary.BigEndian.Uint32(rest))
			rest = rest[4:]
			if length < 0 {
				s.fields = append(s.fields, nil)
			} else {
				s.fields, rest = append(s.fields, rest[:length]), rest[length:]
			}
		}
		if err := s.visit(s.fields); err != nil {
			return 0, visitError{err}
		}
	}
	return len(message), nil
}

// AppendCopyRow appends fields as a row of COPY's binary format.
func AppendCopyRow(dst []byte, fields [][]byte) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(fields)))
	for _, field := range fields {
		if field == nil {
			dst = binary.BigEndian.AppendUint32(dst, math.MaxUint32)
		} else {
			dst = append(binary.BigEndian.AppendUint32(dst, uint32(len(field))), field...)
		}
	}
	return dst
}
