package pgwire

import (
	"cmp"
	"encoding/binary"
	"math"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/sql"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// formats is a Bind message's format codes: none for all text, one for all
// columns, or one for each.
type formats []int16

func (f formats) of(column int) int16 {
	if len(f) == 0 {
		return pgproto3.TextFormat
	}
	return f[min(column, len(f)-1)]
}

func (f formats) fit(columns int) bool {
	for _, code := range f {
		if code != pgproto3.TextFormat && code != pgproto3.BinaryFormat {
			return false
		}
	}
	return len(f) <= 1 || len(f) == columns
}

// resultSink writes a statement's results to its connection.
type resultSink struct {
	connection *connection
	columns    []sql.Column
	formats    formats
	// Once sent reaches a limit above zero, atLimit is called with the rows at hand. It
	// returns nil when the portal goes on.
	limit, sent int
	atLimit     func(rows [][]types.Value) error
	batchIsNew  bool
	// ofQuery says that the statement only returns rows.
	ofQuery bool
	// sawIdle says that a statement has ended outside a transaction block.
	sawIdle   bool
	abandoned bool
	// tag is the last that it has sent.
	tag string
}

func (s *resultSink) Columns(columns []sql.Column) error {
	s.columns = columns
	s.connection.sendDescription(columns, nil)
	return nil
}

func (s *resultSink) Rows(rows [][]types.Value) error {
	c := s.connection
	s.batchIsNew = true
	for _, row := range rows {
		if err := s.awaitRoom(rows); err != nil {
			return err
		}
		out, zone := s.beginRow(), c.session.Zone()
		for i := range s.columns {
			out = s.appendCell(out, i, row[i], zone)
		}
		if err := s.endRow(out); err != nil {
			return err
		}
	}
	return c.broken
}

// TakesVectors implements sql.VectorSink.
func (s *resultSink) TakesVectors() bool { return s.limit == 0 }

// Vectors implements sql.VectorSink.
func (s *resultSink) Vectors(columns []*types.Vector, picked []int32, n int) error {
	zone := s.connection.session.Zone()
	for row := range n {
		if picked != nil {
			row = int(picked[row])
		}
		out := s.beginRow()
		for i, v := range columns[:len(s.columns)] {
			out = s.appendCell(out, i, v.Get(row), zone)
		}
		if err := s.endRow(out); err != nil {
			return err
		}
	}
	return s.connection.broken
}

// HasLimit implements sql.LimitedSink.
func (s *resultSink) HasLimit() bool { return s.ofQuery && s.limit > 0 }

// AwaitRoom implements sql.LimitedSink.
func (s *resultSink) AwaitRoom() error {
	if s.abandoned || s.connection.broken != nil {
		return s.connection.broken
	}
	return s.awaitRoom(nil)
}

func (s *resultSink) awaitRoom(rows [][]types.Value) error {
	if s.limit == 0 || s.sent < s.limit {
		return nil
	}
	err := s.atLimit(rows)
	s.abandoned = err != nil
	return err
}

// beginRow returns the output with the start of a DataRow. That is written in place, to spare a buffer for each cell.
func (s *resultSink) beginRow() []byte {
	return binary.BigEndian.AppendUint16(append(s.connection.out, 'D', 0, 0, 0, 0), uint16(len(s.columns)))
}

func (s *resultSink) appendCell(out []byte, column int, value types.Value, zone *types.Zone) []byte {
	cell := len(out)
	out = binary.BigEndian.AppendUint32(out, math.MaxUint32) // The length of NULL.
	switch {
	case value.IsNull():
		return out
	case s.formats.of(column) == pgproto3.BinaryFormat:
		out = types.AppendBinary(out, s.columns[column].Type, value)
	default:
		out = types.AppendText(out, s.columns[column].Type, value, zone)
	}
	binary.BigEndian.PutUint32(out[cell:], uint32(len(out)-cell-4))
	return out
}

// endRow takes the output with all the row's cells.
func (s *resultSink) endRow(out []byte) error {
	c := s.connection
	message := len(c.out) + 1
	binary.BigEndian.PutUint32(out[message:], uint32(len(out)-message))
	c.out = out
	if s.sent++; len(out) < flushBytes {
		return nil
	}
	return cmp.Or(c.flush(), c.session.Yield())
}

// tagForNoRows returns that of a further run of its finished statement.
func (s *resultSink) tagForNoRows() string {
	if counted := strings.TrimRight(s.tag, "0123456789"); counted != s.tag {
		return counted + "0"
	}
	return s.tag
}

func (s *resultSink) Complete(tag string) error {
	s.tag = tag
	s.sawIdle = s.sawIdle || s.connection.session.Status() == sql.Idle
	s.connection.mayEnd = s.connection.mayEnd || tag == "COMMIT" || tag == "ROLLBACK"
	if tag == "RELEASE" || tag == "ROLLBACK" {
		s.connection.followSavepoints(tag == "ROLLBACK")
	}
	switch {
	case s.abandoned:
	case tag == "":
		s.connection.send(&pgproto3.EmptyQueryResponse{})
	default:
		s.connection.out, _ = (&pgproto3.CommandComplete{CommandTag: []byte(tag)}).Encode(s.connection.out)
	}
	return s.connection.flushIfFull()
}

func (s *resultSink) Notice(severity string, notice *sqlstate.Error) {
	s.connection.send((*pgproto3.NoticeResponse)(errorResponse(severity, notice)))
	_ = s.connection.flushIfFull() // A failure is kept in broken.
}

// flushIfFull keeps the replies to one message from piling up.
func (c *connection) flushIfFull() error {
	if len(c.out) >= flushBytes {
		return c.flush()
	}
	return c.broken
}

func (c *connection) sendDescription(columns []sql.Column, f formats) {
	if columns == nil {
		c.send(&pgproto3.NoData{})
		return
	}
	// It is written in place, as a row is.
	message := len(c.out) + 1
	out := binary.BigEndian.AppendUint16(append(c.out, 'T', 0, 0, 0, 0), uint16(len(columns)))
	for i, column := range columns {
		// It comes from no table's column.
		out = binary.BigEndian.AppendUint32(append(append(out, column.Name...), 0, 0, 0, 0, 0, 0, 0), uint32(column.Type))
		out = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(out, uint16(column.Type.Size())), uint32(column.Modifier()))
		out = binary.BigEndian.AppendUint16(out, uint16(f.of(i)))
	}
	binary.BigEndian.PutUint32(out[message:], uint32(len(out)-message))
	c.out = out
}

// errorField keeps a NUL in the input that an error quotes from ending the field early, and other bytes from failing the client's decoder.
func errorField(text string) string {
	return strings.ToValidUTF8(strings.ReplaceAll(text, "\x00", `\0`), "\uFFFD")
}
