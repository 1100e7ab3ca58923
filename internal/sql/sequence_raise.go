package sql

import (
	"context"
	"fmt"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// checkCounters refuses while a recovery may have set the counters back.
func (e *Engine) checkCounters() error {
	if !e.config.Schema.Catalog().CountersInDoubt {
		return nil
	}
	return sqlstate.Errorf(sqlstate.Unavailable, "sequences give no values until shoal recover has moved them past those in use; if it has stopped, run it again")
}

// RaiseSequence moves the sequence of a table's column past the highest value that the column has outside some spans.
// It never lowers one.
func (e *Engine) RaiseSequence(ctx context.Context, table string, column catalog.Column, unreadable []keys.Span) error {
	s, err := e.sessionAround(unreadable)
	if err != nil {
		return err
	}
	defer s.Close()
	var highest numberSink
	query := fmt.Sprintf("SET statement_timeout = 0; SELECT max(%s) FROM public.%s", pgcatalog.QuoteIdentifier(column.Name), pgcatalog.QuoteIdentifier(table))
	if err := s.Run(ctx, query, &highest); err != nil || highest.value < 1 {
		return err
	}
	return e.counters.Raise(ctx, e.config.Writer, column.Sequence, highest.value)
}

// sessionAround returns an admin's session that reads as if some spans were empty.
func (e *Engine) sessionAround(unreadable []keys.Span) (*Session, error) {
	config := e.config
	reading := NewEngine(Config{Reader: backend.ReadAround(config.Reader, unreadable...), Writer: config.Writer, Schema: config.Schema, CPU: config.CPU, Memory: config.Memory})
	s, err := reading.newSession(config.Schema.Catalog(), "", func(*catalog.Catalog) catalog.Role { return catalog.AdminRole })
	if err == nil {
		s.enlist()
	}
	return s, err
}

// numberSink takes a result of one integer, and NULL as 0. Its statements copy nothing.
type numberSink struct {
	Sink
	value int64
}

func (*numberSink) Columns([]Column) error         { return nil }
func (*numberSink) Complete(string) error          { return nil }
func (*numberSink) Notice(string, *sqlstate.Error) {}

func (n *numberSink) Rows(rows [][]types.Value) error {
	for _, row := range rows {
		if !row[0].IsNull() {
			n.value = row[0].Int()
		}
	}
	return nil
}
