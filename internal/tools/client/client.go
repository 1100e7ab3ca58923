// Package client is how the operator's commands reach a cluster: as ordinary SQL
// clients, with no more rights than their user has.
package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/system/wait"
	"shoal/internal/tools/client/trust"
	"shoal/internal/values/sqlstate"
)

const (
	connectTimeout = 3 * time.Second
	// headStart is how long a node has to answer before the next is tried beside it.
	headStart  = 300 * time.Millisecond
	retryPause = 250 * time.Millisecond
	// retryFor counts from the first failure, and outlasts a failover or a spell of overload.
	retryFor = time.Minute
)

// Target is the SQL URLs of some of a cluster's nodes.
type Target []string

// Connect connects to the first node that answers, starting with the nth.
func (t Target) Connect(ctx context.Context, nth int) (*pgx.Conn, error) {
	type attempt struct {
		connection *pgx.Conn
		err        error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempts, decided := make(chan attempt), make(chan struct{})
	defer close(decided)
	try := func(url string) {
		once, cancel := wait.WithTimeout(ctx, connectTimeout)
		defer cancel()
		connection, err := connect(once, url)
		select {
		case attempts <- attempt{connection, err}:
		case <-decided:
			if err == nil {
				_ = connection.Close(once)
			}
		}
	}
	var err error
	for started, failed := 0, 0; failed < len(t); {
		var next <-chan time.Time
		if started < len(t) {
			go try(t[(nth+started)%len(t)])
			started, next = started+1, time.After(headStart)
		}
		select {
		case <-next:
		case ended := <-attempts:
			if ended.err == nil {
				return ended.connection, nil
			}
			// A node's own refusal says more than that another is down.
			if failed++; Code(err) == "" || isPassing(err) && Code(ended.err) != "" {
				err = ended.err
			}
		}
	}
	return nil, err
}

// Await gives nodes that all refuse connections some seconds to start.
func (t Target) Await(ctx context.Context) {
	const patience = 10 * time.Second
	for began := time.Now(); time.Since(began) < patience; {
		if err := t.With(ctx, 0, func(*pgx.Conn) error { return nil }); !errors.Is(err, syscall.ECONNREFUSED) || !wait.Sleep(ctx, retryPause) {
			return
		}
	}
}

// connect turns off the cluster's timeouts, which are not meant for a backup, an import or a drain.
// Their statements also need the usual search path, whatever the user's own is.
type warningsKey struct{}

// WithWarnings returns a context whose connections pass on the cluster's notices and warnings.
func WithWarnings(ctx context.Context, warn func(message string)) context.Context {
	return context.WithValue(ctx, warningsKey{}, warn)
}

func connect(ctx context.Context, url string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["statement_timeout"], config.RuntimeParams["idle_in_transaction_session_timeout"] = "0", "0"
	config.RuntimeParams["search_path"] = "public"
	if warn, isSet := ctx.Value(warningsKey{}).(func(string)); isSet {
		config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { warn(notice.Message) }
	}
	trust.Secure(&config.Config, url)
	if err := SettlePassword(ctx, &config.Config); err != nil {
		return nil, trust.ExplainTLS(err)
	}
	connection, err := pgx.ConnectConfig(ctx, config)
	return connection, trust.ExplainTLS(err)
}

func isPassing(err error) bool {
	switch Code(err) {
	case sqlstate.Unavailable, sqlstate.OutcomeUnknown, sqlstate.Overloaded, pgerrcode.AdminShutdown, pgerrcode.CannotConnectNow:
		return true
	}
	return errors.As(err, new(passingError))
}

type passingError struct{ error }

func (e passingError) Unwrap() error { return e.error }

// PassingIf returns an error that Retry also tries again after, if it has one of some codes.
func PassingIf(err error, codes ...sqlstate.Code) error {
	if slices.Contains(codes, Code(err)) {
		return passingError{err}
	}
	return err
}

// Code returns the SQLSTATE of a server's error, or "" for any other error.
func Code(err error) sqlstate.Code {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return failure.Code
	}
	return ""
}

// The kinds of Definition.
const (
	SeriesTable   = "series"
	TextTable     = "text"
	RowTable      = "rows"
	RejectedTable = "rejected"
	View          = "view"
	Rollup        = "rollup"
	FrozenTable   = "frozen"
	Resume        = "resume"
	Rule          = "rule"
	Sequence      = "sequence"
	Setting       = "setting"
	Retention     = "retention"
)

// Definition is a row of shoal.definitions.
type Definition struct {
	Kind      string `json:"kind"`
	Name      string `json:"name"`
	Statement string `json:"statement,omitempty"`
}

// Definitions lists the cluster's tables, views and settings, in an order in which they
// can be made again. Nodes know earlier releases' commands by their query, which this must not repeat.
func Definitions(ctx context.Context, connection *pgx.Conn) ([]Definition, error) {
	rows, _ := connection.Query(ctx, `SELECT kind, name, coalesce(statement, '') AS statement FROM shoal.definitions ORDER BY position`)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Definition])
}

// Columns describes a table's columns.
func Columns(ctx context.Context, connection *pgx.Conn, table string) ([]pgconn.FieldDescription, error) {
	statement, err := connection.PgConn().Prepare(ctx, "", fmt.Sprintf("SELECT * FROM %s", Table(table)), nil)
	if err != nil {
		return nil, err
	}
	return statement.Fields, nil
}

// Quote returns a name as an SQL identifier.
func Quote(name string) string { return pgx.Identifier{name}.Sanitize() }
