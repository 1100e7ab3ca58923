// Package sqlstate defines the errors that clients see. Every layer uses it, so
// an error keeps its code from the replica that raised it to the client.
package sqlstate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"strings"

	"shoal/internal/values/wire"
)

// Code is a PostgreSQL SQLSTATE. Codes that mean what they mean in PostgreSQL
// come from github.com/jackc/pgerrcode.
type Code = string

// The codes to which Shoal gives a meaning of its own.
const (
	// Unavailable means that a range or the clock has no majority. For a write,
	// nothing was or will be written.
	Unavailable Code = "58000"
	// OutcomeUnknown means that a write may or may not take effect.
	OutcomeUnknown Code = "40003"
	// Conflict means that a transaction lost a conflict and wrote nothing.
	Conflict Code = "40001"
	// Overloaded means that the work was refused and can be tried again.
	Overloaded Code = "53000"
	// PastLimit means that the input is past a documented limit.
	PastLimit Code = "54000"
	// Unsupported means that Shoal does not have the named feature.
	Unsupported Code = "0A000"
	// SnapshotTooOld means that no replica keeps the snapshot's stamps any more.
	SnapshotTooOld Code = "72000"
	// Canceled means that the client or a timeout ended the statement.
	Canceled Code = "57014"
	// Internal is the code of an error that was given none.
	Internal Code = "XX000"
)

// Error is an error with a code.
type Error struct {
	Code    Code
	Message string
	Detail  string
	Hint    string
	// Position counts characters of the statement from 1. It is 0 if unknown.
	Position int
	// Routine is the function of PostgreSQL's by whose name drivers know this error, if they do.
	Routine string
	// Table, Constraint and Column are what a row has violated, if they are known. No error that the meta range stores has those.
	Table, Constraint string
	Column            string `cbor:"-"`
	// outage is the Unavailable that left the outcome unknown, if one did. It is not sent to other nodes.
	outage error
}

func (e *Error) Error() string { return e.Message }

// Append encodes the code and the texts, for another node.
func (e *Error) Append(dst []byte) []byte {
	for _, field := range []string{e.Code, e.Message, e.Detail, e.Hint} {
		dst = wire.AppendBytes(dst, field)
	}
	return dst
}

// Read decodes what Append wrote.
func Read(in *wire.Reader) *Error {
	return &Error{Code: in.Text(), Message: in.Text(), Detail: in.Text(), Hint: in.Text()}
}

// Errorf returns an error with the given code.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// NotSupported refuses a feature by name.
func NotSupported(format string, args ...any) *Error {
	return Errorf(Unsupported, format+" is not supported", args...)
}

// FromPanic returns the error for a recovered panic. The stack goes to the node's log, and never to a client.
func FromPanic(cause any) *Error {
	slog.Error("a statement crashed", "panic", cause, "stack", string(debug.Stack()))
	return &Error{Code: Internal, Message: fmt.Sprint("internal error: ", cause), Hint: "This is a bug in Shoal. The node's log has the details."}
}

// maxFieldBytes bounds the input that an error quotes, as a reply that waits for its client is outside the memory budget.
const maxFieldBytes = 16 << 10

// From returns the form in which a client sees err, which must not be nil. Long texts are cut.
func From(err error) *Error {
	coded, ok := errors.AsType[*Error](err)
	switch {
	case ok:
	case errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded):
		coded = Errorf(Canceled, "canceling statement: %v", err)
	default:
		coded = Errorf(Internal, "%v", err)
	}
	if max(len(coded.Message), len(coded.Detail), len(coded.Hint)) <= maxFieldBytes {
		return coded
	}
	short := *coded
	short.Message, short.Detail, short.Hint = cut(coded.Message), cut(coded.Detail), cut(coded.Hint)
	return &short
}

func cut(text string) string {
	const mark = "..."
	if len(text) <= maxFieldBytes {
		return text
	}
	return strings.ToValidUTF8(text[:maxFieldBytes-len(mark)], "") + mark
}

// Is reports whether err has the given code.
func Is(err error, code Code) bool { return err != nil && From(err).Code == code }

// RetryHint goes with a Conflict that ends a transaction.
const RetryHint = "Nothing was written. The transaction might succeed if retried."

// LostConflict returns the error of a transaction whose rows another has changed.
func LostConflict() error {
	return &Error{Code: Conflict, Message: "could not serialize access due to concurrent update", Hint: RetryHint}
}

// Partly returns the error of work that failed after some of it was saved, if any was.
func Partly(saved string, err error) error {
	if saved == "" {
		return err
	}
	return InDoubt(err, "%s, and then: %v", saved, From(err))
}

// InDoubt returns an OutcomeUnknown that cause has led to.
func InDoubt(cause error, format string, args ...any) *Error {
	err := Errorf(OutcomeUnknown, format, args...)
	err.outage = OutageBehind(cause)
	return err
}

// OutageBehind returns err if it is Unavailable, the cause of an InDoubt if that was, and otherwise nil.
func OutageBehind(err error) error {
	if err == nil || Is(err, Unavailable) {
		return err
	}
	return From(err).outage
}
