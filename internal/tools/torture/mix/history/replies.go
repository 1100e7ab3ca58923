package history

import (
	"context"
	"errors"
	"net/http"

	"github.com/jackc/pgx/v5/pgconn"
)

// MissingTable is in the reply to a post whose table does not exist.
const MissingTable = "no table is named"

// CheckDeferred wants the status that makes a gateway keep its lines for a missing table.
func (h *History) CheckDeferred(where string, status int) {
	if status != http.StatusServiceUnavailable {
		h.Violate("undocumented", "%s got %d for a missing table", where, status)
	}
}

// Code names an error: its SQLSTATE if the server gave one.
func Code(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	} else if errors.Is(err, context.DeadlineExceeded) {
		return "timeout"
	} else if err != nil {
		return "other"
	}
	return ""
}

// CheckCode wants a reply to have one SQLSTATE, or none.
func (h *History) CheckCode(kind, what string, err error, want string) bool {
	if Code(err) != want {
		h.Violate(kind, "%s should get %q, and got %v", what, want, err)
	}
	return Code(err) == want
}

// Replies that any request may get, and those that only one kind may.
var (
	Refusals = []string{"58000", "53000", "40003", "503"}
	Ordinary = []string{"", "40001", "57P01", "57P03", "timeout", "other", "400"}
	Expected = map[string][]string{"claim": {"23505"}, "free code": {"23505"}, "ruled write": {"23503", "23505"}, "ruled transaction": {"23503", "23505"},
		"ddl": {"42P01"}, "catalog read": {"42P01", "0A000"},
		"access post": {"401"}, Script + "message": {"22012"}, Long + "hold": {"72000"}, "changes": {"72000", "55000"},
		Long + "roll-up step": {"55000", "42P01"}, "rename": {"42P01", "42P07"}, "old name": {"42P01"}, "renamed insert": {"23000", "42P01"},
		"copy read": {"42P01"}, "hasty write": {"57014"}, "unheld": {"0A000"}, "advisory": {"55P03"}, "purse": {"23514"}}
)

// LargeWrite names the requests that are exempt from the time limits.
const LargeWrite = "large write"

// How the names of some requests begin. A long one is old by its own doing, and must only be answered
// at all. The other two are held to the 2 s under names of their own, as the promises exempt them.
const (
	Long    = "long "
	Backlog = "backlog "
	Script  = "script "
)
