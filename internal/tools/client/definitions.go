package client

import (
	"context"
	"errors"
	"regexp"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
)

// sequenceOwnerPattern keeps the table's name in SQL and the column's name, each as it is inside a literal.
var sequenceOwnerPattern = regexp.MustCompile(`^SELECT setval\(pg_get_serial_sequence\('(?:"public"\.)?((?:[^']|'')*)', '((?:[^']|'')*)'\)`)

// SequenceOwner returns the table, as SQL names it, and the column of a sequence. Both are empty for other definitions.
func (d Definition) SequenceOwner() (table, column string) {
	owner := sequenceOwnerPattern.FindStringSubmatch(d.Statement)
	if d.Kind != Sequence || owner == nil {
		return "", ""
	}
	return strings.ReplaceAll(owner[1], "''", "'"), strings.ReplaceAll(owner[2], "''", "'")
}

// IsRefusal reports whether the cluster turned a statement down for what it says, and not for its own state.
func IsRefusal(err error) bool {
	code := Code(err)
	return code != pgerrcode.InsufficientPrivilege && (pgerrcode.IsSyntaxErrororAccessRuleViolation(code) ||
		pgerrcode.IsDataException(code) || pgerrcode.IsFeatureNotSupported(code) || pgerrcode.IsProgramLimitExceeded(code))
}

// Rehearse returns the refusal that a statement would get, and keeps nothing of it.
func Rehearse(ctx context.Context, connection *pgx.Conn, statement string) (refusal, _ error) {
	_, tried := connection.Exec(ctx, "BEGIN; "+statement)
	if _, err := connection.Exec(ctx, "ROLLBACK"); err != nil || tried != nil && !IsRefusal(tried) {
		return nil, errors.Join(tried, err)
	}
	return tried, nil
}
