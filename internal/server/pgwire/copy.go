package pgwire

import (
	"io"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/sql"
	"shoal/internal/sql/activity"
	"shoal/internal/values/sqlstate"
)

func copyFormats(binary bool, columns int) (overall byte, each []uint16) {
	if binary {
		overall = pgproto3.BinaryFormat
	}
	return overall, slices.Repeat([]uint16{uint16(overall)}, columns)
}

func (s *resultSink) CopyIn(binary bool, columns int) (io.Reader, error) {
	overall, each := copyFormats(binary, columns)
	s.connection.send(&pgproto3.CopyInResponse{OverallFormat: overall, ColumnFormatCodes: each})
	return &copyReader{connection: s.connection, simple: s == &s.connection.simple}, s.connection.flush()
}

// copyReader is the bytes of a client's CopyData messages.
type copyReader struct {
	connection *connection
	unread     []byte
	end        error
	// simple is set for the simple protocol, which has no Sync.
	simple bool
}

// SyncIsNext implements sql.PipelinedInput.
func (r *copyReader) SyncIsNext() bool { return r.simple || r.connection.syncIsNext() }

func (r *copyReader) Read(into []byte) (int, error) {
	for len(r.unread) == 0 {
		if r.end != nil {
			return 0, r.end
		}
		r.connection.reading = activity.ForCopyData
		message, err := r.connection.receive()
		r.connection.reading = activity.ForCommand
		switch message := message.(type) {
		case nil:
			r.end = err
		case *pgproto3.CopyData:
			r.unread = message.Data
		case *pgproto3.CopyDone:
			r.end = io.EOF
		case *pgproto3.CopyFail:
			r.end = sqlstate.Errorf(pgerrcode.QueryCanceled, "COPY from stdin failed: %s", message.Message)
		case *pgproto3.Flush, *pgproto3.Sync:
			// Drivers send these after every Execute, before they know that it is a COPY.
		default:
			r.end = sqlstate.Errorf(pgerrcode.ProtocolViolation, "unexpected message %T during COPY from stdin", message)
			r.connection.broken = r.end
		}
	}
	n := copy(into, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (s *resultSink) CopyOut(binary bool, columns int) (sql.CopyOutput, error) {
	overall, each := copyFormats(binary, columns)
	s.connection.send(&pgproto3.CopyOutResponse{OverallFormat: overall, ColumnFormatCodes: each})
	return copyWriter{s.connection}, nil
}

// copyWriter sends each write as one CopyData message.
type copyWriter struct{ connection *connection }

func (w copyWriter) Write(row []byte) (int, error) {
	w.connection.send(&pgproto3.CopyData{Data: row})
	if len(w.connection.out) >= flushBytes {
		return len(row), w.connection.flush()
	}
	return len(row), w.connection.broken
}

func (w copyWriter) Flush() error { return w.connection.flush() }

func (w copyWriter) Close() error {
	w.connection.send(&pgproto3.CopyDone{})
	return w.connection.broken
}
