package sqltest

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"shoal/internal/sql"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// Session is a session of a test.
type Session struct {
	*sql.Session
	t testing.TB
}

// Session starts a session for Admin.
func (c *Cluster) Session(t testing.TB) *Session { return c.SessionOf(t, Admin) }

// SessionOf starts a session for a user.
func (c *Cluster) SessionOf(t testing.TB, user string) *Session {
	t.Helper()
	s, err := c.Engine.NewSession(user, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return &Session{s, t}
}

// Run runs a text through the simple protocol.
func (s *Session) Run(text string) (*Result, error) { return s.Copy(text, "") }

// Copy is Run with input for COPY FROM STDIN.
func (s *Session) Copy(text, input string) (*Result, error) {
	sink := &Sink{Input: strings.NewReader(input)}
	err := s.Session.Run(s.t.Context(), text, sink)
	sink.Result.Zone = s.Zone()
	return &sink.Result, err
}

// Must is Run for a text that must succeed.
func (s *Session) Must(text string) *Result {
	s.t.Helper()
	result, err := s.Run(text)
	if err != nil {
		s.t.Fatalf("%s\n%+v", text, *sqlstate.From(err))
	}
	return result
}

// Result is what some statements produced. Columns and Rows are the last result's.
type Result struct {
	Columns       []sql.Column
	Rows          [][]types.Value
	Tags, Notices []string
	// Copied is the output of COPY TO STDOUT.
	Copied bytes.Buffer
	Zone   *types.Zone
}

// String writes the rows on a line each, with a bar between values, and NULL as such.
func (r *Result) String() string {
	lines := make([]string, len(r.Rows))
	for i, row := range r.Rows {
		cells := slices.Repeat([]string{"NULL"}, len(row))
		for position, value := range row {
			if !value.IsNull() {
				cells[position] = types.Format(r.Columns[position].Type, value, r.Zone)
			}
		}
		lines[i] = strings.Join(cells, "|")
	}
	return strings.Join(lines, "\n")
}

// Sink is an sql.Sink that records a Result.
type Sink struct {
	Result Result
	Input  io.Reader
}

// Columns implements sql.Sink.
func (s *Sink) Columns(columns []sql.Column) error {
	s.Result.Columns, s.Result.Rows = columns, nil
	return nil
}

// Rows implements sql.Sink.
func (s *Sink) Rows(rows [][]types.Value) error {
	for _, row := range rows {
		s.Result.Rows = append(s.Result.Rows, slices.Clone(row))
	}
	return nil
}

// Complete implements sql.Sink.
func (s *Sink) Complete(tag string) error {
	s.Result.Tags = append(s.Result.Tags, tag)
	return nil
}

// Notice implements sql.Sink.
func (s *Sink) Notice(severity string, notice *sqlstate.Error) {
	s.Result.Notices = append(s.Result.Notices, severity+": "+notice.Message)
}

// CopyIn implements sql.Sink.
func (s *Sink) CopyIn(bool, int) (io.Reader, error) { return s.Input, nil }

// CopyOut implements sql.Sink.
func (s *Sink) CopyOut(bool, int) (sql.CopyOutput, error) { return unclosed{&s.Result.Copied}, nil }

type unclosed struct{ io.Writer }

func (unclosed) Close() error { return nil }

func (unclosed) Flush() error { return nil }
