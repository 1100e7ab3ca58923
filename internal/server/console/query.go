package console

import (
	"context"
	"errors"
	"io"
	"strings"

	"shoal/internal/sql"
	"shoal/internal/sql/activity"
	"shoal/internal/sql/auth"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	// MaxStatementBytes bounds the text of the SQL box.
	MaxStatementBytes = 1 << 20
	// maxRows and maxResultBytes bound the part of a result that the page is sent.
	maxRows        = 10_000
	maxResultBytes = 8 << 20
)

// Result is the outcome of the SQL box's last statement.
type Result struct {
	Columns []column `json:"columns"`
	// Rows holds each value as text, or nil for NULL.
	Rows      [][]*string `json:"rows"`
	Truncated bool        `json:"truncated"`
	Tag       string      `json:"tag"`
	Error     string      `json:"error"`
}

type column struct {
	Name string `json:"name"`
	// Category is PostgreSQL's letter for the type: N for numbers, D for times.
	Category string `json:"category"`
}

// Query runs statements with the caller's own role, in a session that lasts one call.
// checked is the catalog that vouched for the caller.
func (c *Console) Query(ctx context.Context, checked *catalog.Catalog, caller auth.Identity, text string) *Result {
	sink := &resultSink{mayAbandon: !strings.Contains(strings.TrimRight(text, "; \t\r\n"), ";")}
	var err error
	if caller.Token {
		sink.session, err = c.Engine.NewTokenSession(checked, caller.Name)
	} else {
		sink.session, err = c.Engine.NewUserSession(checked, caller.Name, nil)
	}
	if err == nil {
		defer sink.session.Close()
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		sink.session.Attach(pageClient(cancel), "")
		err = sink.session.Run(ctx, text, sink)
	}
	if errors.Is(err, sql.ErrAbandoned) {
		err = nil // The statement's changes stand.
	}
	if err == nil && sink.session.Status() != sql.Idle {
		err = sqlstate.NotSupported("a transaction that outlasts one run, which has now been rolled back,")
	}
	if err != nil {
		coded := sqlstate.From(err)
		return &Result{Error: coded.Message + " (" + coded.Code + ")"}
	}
	return &sink.result
}

// pageClient is the activity.Client of a session that lasts one call, which ends with its request.
type pageClient context.CancelCauseFunc

func (c pageClient) Cancel(cause error)             { c(cause) }
func (c pageClient) Terminate(cause error)          { c(cause) }
func (pageClient) Waiting() (activity.Wait, uint64) { return activity.NotWaiting, 0 }
func (pageClient) Gone() bool                       { return false }

type resultSink struct {
	session *sql.Session
	columns []sql.Column
	result  Result
	bytes   int
	// open is set from a result's columns to its end.
	open bool
	// mayAbandon says that no later statement would be lost by ending this one early.
	mayAbandon bool
}

func (s *resultSink) Columns(columns []sql.Column) error {
	s.columns, s.result, s.bytes, s.open = columns, Result{}, 0, true
	for _, each := range columns {
		s.result.Columns = append(s.result.Columns, column{each.Name, string(each.Type.Category())})
	}
	return nil
}

func (s *resultSink) Rows(rows [][]types.Value) error {
	for _, row := range rows {
		if len(s.result.Rows) == maxRows || s.bytes > maxResultBytes {
			s.result.Truncated = true
			if s.mayAbandon {
				return sql.ErrAbandoned
			}
			return nil
		}
		texts := make([]*string, len(s.columns))
		for i, each := range s.columns {
			if !row[i].IsNull() {
				texts[i] = new(types.Format(each.Type, row[i], s.session.Zone()))
				s.bytes += len(*texts[i])
			}
		}
		s.result.Rows = append(s.result.Rows, texts)
	}
	return nil
}

func (s *resultSink) Complete(tag string) error {
	if !s.open {
		s.result = Result{}
	}
	s.result.Tag, s.open = tag, false
	return nil
}

func (*resultSink) Notice(string, *sqlstate.Error) {}

func (*resultSink) CopyIn(bool, int) (io.Reader, error) {
	return nil, sqlstate.NotSupported("COPY in the console")
}

func (*resultSink) CopyOut(bool, int) (io.WriteCloser, error) {
	return nil, sqlstate.NotSupported("COPY in the console")
}
