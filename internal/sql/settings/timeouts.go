package settings

import (
	"iter"
	"math"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// The timeouts are the session parameters that a cluster and a user can have defaults for.
const (
	statementTimeout = "statement_timeout"
	idleTimeout      = "idle_in_transaction_session_timeout"
	// inherited is the stored value of a timeout that the session has not set.
	inherited = "default"
)

// Timeouts returns the session's timeouts: its own, and else those that it inherits.
func (v *Values) Timeouts() catalog.Timeouts {
	timeouts := *v.inherited
	if own := v.OwnTimeouts.Statement; own != nil {
		timeouts.Statement = *own
	}
	if own := v.OwnTimeouts.IdleInTransaction; own != nil {
		timeouts.IdleInTransaction = *own
	}
	return timeouts
}

func setStatementTimeout(v *Values, value string) (string, error) {
	return setTimeout(&v.OwnTimeouts.Statement, value)
}

func setIdleTimeout(v *Values, value string) (string, error) {
	return setTimeout(&v.OwnTimeouts.IdleInTransaction, value)
}

func setTimeout(timeout **time.Duration, value string) (string, error) {
	*timeout = nil
	if value == inherited {
		return inherited, nil
	}
	parsed, err := parseDuration(value, "ms", 0, math.MaxInt32*time.Millisecond)
	*timeout = &parsed
	return formatDuration(parsed), err
}

// AlterTimeouts carries out the SET or RESET of ALTER USER or ALTER SYSTEM.
func AlterTimeouts(timeouts *catalog.TimeoutSettings, node *pg.VariableSetStmt) (err error) {
	name, value := strings.ToLower(node.Name), inherited
	if node.Kind == pg.VariableSetKind_VAR_SET_VALUE {
		value = Text(node)
	}
	switch _, known := parameters[name]; {
	case node.Kind == pg.VariableSetKind_VAR_RESET_ALL:
		*timeouts = catalog.TimeoutSettings{}
	case node.Kind == pg.VariableSetKind_VAR_SET_CURRENT:
		return sqlstate.NotSupported("SET FROM CURRENT")
	case name == statementTimeout:
		_, err = setTimeout(&timeouts.Statement, value)
	case name == idleTimeout:
		_, err = setTimeout(&timeouts.IdleInTransaction, value)
	case known:
		return sqlstate.NotSupported("a default for the session parameter %s", name)
	default:
		return ErrUnknown(name)
	}
	if err != nil {
		return explain(name, err)
	}
	return nil
}

// SetTimeouts yields the name and value of each timeout that is not inherited.
func SetTimeouts(timeouts catalog.TimeoutSettings) iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		_ = (timeouts.IdleInTransaction == nil || yield(idleTimeout, formatDuration(*timeouts.IdleInTransaction))) &&
			(timeouts.Statement == nil || yield(statementTimeout, formatDuration(*timeouts.Statement)))
	}
}
