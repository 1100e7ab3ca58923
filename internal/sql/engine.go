// Package sql runs statements for sessions.
package sql

import (
	"context"
	"time"

	"shoal/internal/catalog"
	"shoal/internal/cluster"
	"shoal/internal/sqlstate"
	"shoal/internal/types"
)

// Config is what an Engine runs on.
type Config struct {
	Reader  cluster.Reader
	Writer  cluster.Writer
	Schema  cluster.Schema
	Admin   cluster.Admin
	Observe func(Observation)
}

// Observation describes a finished statement.
type Observation struct {
	Shape    string
	User     string
	Duration time.Duration
	Rows     int64
	Err      error
}

// Engine is what a node's sessions share.
type Engine struct{}

// Session is one client's connection.
type Session struct{}

// Prepared is a prepared statement.
type Prepared struct {
	Parameters []types.Type
	Columns    []Column
}

var errPending = sqlstate.NotSupported("SQL")

func NewEngine(Config) *Engine                                         { return &Engine{} }
func NewCatalog() (*catalog.Catalog, error)                            { return catalog.New(), nil }
func (*Engine) NewSession(string, map[string]string) (*Session, error) { return &Session{}, nil }
func (*Engine) NewTokenSession(string) (*Session, error)               { return &Session{}, nil }
func (*Session) Run(context.Context, string, Sink) error               { return errPending }
func (*Session) Prepare(context.Context, string, string, []types.Type) (*Prepared, error) {
	return nil, errPending
}
func (*Session) Statement(string) (*Prepared, error)                           { return nil, errPending }
func (*Session) CloseStatement(string)                                         {}
func (*Session) Execute(context.Context, *Prepared, []types.Value, Sink) error { return errPending }
func (*Session) Sync(context.Context) error                                    { return nil }
func (*Session) Fail()                                                         {}
func (*Session) Status() TransactionStatus                                     { return Idle }
func (*Session) SetProcessID(uint32)                                           {}
func (*Session) ReportParameters(func(name, value string))                     {}
func (*Session) Received()                                                     {}
