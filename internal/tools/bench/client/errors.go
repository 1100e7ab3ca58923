package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
)

// ErrNotSent marks an error that came before a statement was sent.
var ErrNotSent = errors.New("no connection")

// StatusError is an HTTP reply other than 204.
type StatusError struct {
	Status     int
	RetryAfter string
	Body       string
}

func (e *StatusError) Error() string { return fmt.Sprintf("HTTP %d: %s", e.Status, e.Body) }

// Code returns the SQLSTATE of an error that the store sent, or "".
func Code(err error) string {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return refusal.Code
	}
	return ""
}

// Class names the kind of an error, for counting.
func Class(err error) string {
	if status, ok := errors.AsType[*StatusError](err); ok {
		return fmt.Sprint("HTTP ", status.Status)
	}
	switch {
	case Code(err) != "":
		return "SQLSTATE " + Code(err)
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, os.ErrDeadlineExceeded):
		return "timeout"
	}
	return "connection"
}

// Temporary reports whether a request that failed with err may succeed if it is
// sent again.
func Temporary(err error) bool {
	if status, ok := errors.AsType[*StatusError](err); ok {
		return status.Status == http.StatusServiceUnavailable
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return false
	}
	switch Code(err) {
	case "", pgerrcode.SystemError, pgerrcode.StatementCompletionUnknown, pgerrcode.SerializationFailure,
		pgerrcode.InsufficientResources, pgerrcode.AdminShutdown, pgerrcode.CannotConnectNow:
		return true
	}
	return false
}
