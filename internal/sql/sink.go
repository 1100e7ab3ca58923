package sql

import (
	"errors"
	"io"

	"shoal/internal/sql/exec"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// Column describes one column of a result.
type Column struct {
	Name string
	Type types.Type
	// modifier counts from pgcatalog.NoModifier.
	modifier int64
}

// Modifier returns the type's length or precision, in the form of pg_attribute.atttypmod.
func (c Column) Modifier() int64 { return c.modifier + pgcatalog.NoModifier }

func resultColumn(c catalog.Column) Column {
	return Column{c.Name, c.Type, pgcatalog.ModifierOf(c) - pgcatalog.NoModifier}
}

// ErrAbandoned is what Sink.Rows returns when the client wants no more rows. The
// statement ends with that error, but its changes and its transaction stand.
var ErrAbandoned = errors.New("the client abandoned the result")

// Sink receives what statements produce, on the goroutine that runs them. An
// error from a Sink ends the statement and is returned to its caller.
type Sink interface {
	// Columns starts a result. Session.Run calls it for each statement that has
	// one. Session.Execute does not, as its caller has Prepared.Columns.
	Columns(columns []Column) error
	// Rows adds rows to the result. They are valid only during the call. It may
	// suspend a portal: other statements may run in the session before it returns.
	Rows(rows [][]types.Value) error
	// Complete ends a statement that succeeded. The tag is empty if the text held
	// no statement.
	Complete(tag string) error
	// Notice passes on a message. The severity is NOTICE or WARNING.
	Notice(severity string, notice *sqlstate.Error)
	// CopyIn starts COPY FROM STDIN. The reader returns io.EOF when the client is
	// done. After a failure the rest of the input is left unread.
	CopyIn(binary bool, columns int) (io.Reader, error)
	// CopyOut starts COPY TO STDOUT.
	CopyOut(binary bool, columns int) (CopyOutput, error)
}

// CopyOutput takes the output of a COPY. Each write is one whole row, or a header or trailer. Close is called only after success.
type CopyOutput interface {
	io.WriteCloser
	// Flush sends what has been written, and fails if the client has gone.
	Flush() error
}

// LimitedSink is a Sink whose client may fetch a query's rows some at a time.
type LimitedSink interface {
	// HasLimit reports whether the current fetch is of a query, and asks for only so many rows.
	HasLimit() bool
	// AwaitRoom suspends the portal, as Rows would at the next row, if the current fetch has all its rows.
	AwaitRoom() error
}

// VectorSink is a Sink that may take a query's rows as they lie in their columns, which spares a copy of each.
type VectorSink interface {
	exec.VectorSink
	// TakesVectors reports whether it does so for the current result.
	TakesVectors() bool
}

// PipelinedInput is the input of a COPY whose client shows only afterwards whether the transaction ends with it.
type PipelinedInput interface {
	// SyncIsNext is called once the input has ended.
	SyncIsNext() bool
}

// TransactionStatus is the status byte of PostgreSQL's ReadyForQuery.
type TransactionStatus byte

// The states that a session can be in between statements.
const (
	Idle              TransactionStatus = 'I'
	InTransaction     TransactionStatus = 'T'
	FailedTransaction TransactionStatus = 'E'
)
