package console

import (
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/router/admission"
	"shoal/internal/sql"
	"shoal/internal/sql/activity"
	"shoal/internal/sql/auth"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	// MaxStatementBytes bounds the text of the SQL box.
	MaxStatementBytes = 1 << 20
	// maxRows bounds the part of a result that the page is sent, and maxResultBytes that of all a text's
	// results. Each still gets leastResultBytes, so that a token's secret is never left out.
	maxRows                          = 10_000
	maxResultBytes, leastResultBytes = 8 << 20, 4 << 10
	maxNotes                         = 100
	// A result is in memory as values and as JSON, and outcomeBytes is about the least that a part of it takes.
	copiesOfResult, outcomeBytes = 4, 100
)

// Result is what became of the SQL box's text. Its Outcome is that of the last statement that ran.
type Result struct {
	Outcome
	Earlier []Outcome `json:"earlier"`
}

// Outcome is what one statement gave.
type Outcome struct {
	Columns []column `json:"columns"`
	// Rows holds each value as text, or nil for NULL.
	Rows      [][]*string `json:"rows"`
	Truncated bool        `json:"truncated"`
	Tag       string      `json:"tag"`
	Error     string      `json:"error"`
	// Position counts characters from 1 to the error's place in the text, or is 0.
	Position int `json:"position"`
	// Notes are its notices and warnings, and its error's detail and hint.
	Notes []string `json:"notes"`
	// RolledBack says that a later failure undid its changes.
	RolledBack bool `json:"rolledBack"`

	// changes says that what it did stands or falls with its transaction.
	changes bool
}

type column struct {
	Name string `json:"name"`
	// Category is PostgreSQL's letter for the type: N for numbers, D for times.
	Category string `json:"category"`
	// Grouped says that the query groups by it, so that it tells series apart.
	Grouped bool `json:"grouped"`
}

// Request is one call with statements.
type Request struct {
	Caller auth.Identity
	// Checked is the catalog that vouched for the caller, which IsCurrent or else the node's own copy.
	Checked   *catalog.Catalog
	IsCurrent bool
	Text      string
	// IsPoll says that the page has sent it unasked.
	IsPoll bool

	// snapshot, unless it is nil, was taken after the text had arrived. The request then waited in line.
	snapshot backend.SnapshotFunc
	waited   time.Duration
	// arrived is when its text had, and answered when the clock had.
	arrived, answered time.Time
}

// Query runs statements with the caller's own role, in a session that lasts one call. The result counts toward the node's memory until send returns.
// It waits in the line of the SQL port's statements, and so is refused as they are when the node is overloaded.
func (c *Console) Query(ctx context.Context, r Request, send func(*Result)) {
	if r.arrived = time.Now(); r.IsCurrent {
		// A job that had to wait for the clock would leave the line at once, and a crowd of them would then all run together.
		if snapshot, err := auth.PromptSnapshot(ctx, c.Reader); err == nil {
			r.snapshot = func(context.Context) (backend.Snapshot, error) { return snapshot, nil }
		}
	}
	r.answered = time.Now()
	sink := &resultSink{mayAbandon: !strings.Contains(strings.TrimRight(r.Text, "; \t\r\n"), ";")}
	defer sink.held.Release()
	job, done := &cpu.Job{User: r.Caller.Name}, make(chan *Result, 1)
	job.Run = func() {
		r.waited = job.Waited
		result := sink.finish(c.run(cpu.WithJob(ctx, job), &r, sink))
		markGrouped(result, r.Text)
		job.Done()
		done <- result
	}
	c.Line.Add([]*cpu.Job{job}, false)
	send(<-done)
}

func (c *Console) run(ctx context.Context, r *Request, sink *resultSink) (err error) {
	defer func() {
		// The line's goroutine has nobody to recover for it.
		if cause := recover(); cause != nil {
			err = sqlstate.FromPanic(cause)
		}
	}()
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case r.Caller.Token:
		sink.session, err = c.Engine.NewTokenSession(r.Checked, r.Caller.Name)
	case r.IsCurrent:
		// The pages' own queries rely on these, whatever the user's defaults are.
		sink.session, err = c.Engine.NewUserSession(r.Checked, r.Caller.Name, map[string]string{"timezone": "UTC", "search_path": `"$user", public`})
	default:
		sink.session, err = c.Engine.NewUnconfirmedSession(r.Checked, r.Caller.Name, nil)
	}
	if err != nil {
		return err
	}
	return sink.run(ctx, r)
}

func (s *resultSink) run(ctx context.Context, r *Request) error {
	defer s.session.Close()
	s.held = s.session.Reserve(memory.Results)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.session.Attach(pageClient(cancel), r.Caller.Client)
	s.session.MarkConsole(r.IsPoll)
	s.session.Received(r.snapshot)
	s.session.NoteInput(r.arrived, r.arrived, r.answered)
	if r.waited >= admission.LateFrom {
		s.session.MarkLate(r.waited)
	}
	err := s.session.Run(ctx, r.Text, s)
	if errors.Is(err, sql.ErrAbandoned) {
		err = s.Complete("") // The statement's changes stand.
	}
	if err == nil && s.session.Status() != sql.Idle {
		return sqlstate.NotSupported("a transaction that outlasts one run, which has now been rolled back,")
	}
	return err
}

// finish returns the result of a text that ended with err, which may be nil.
func (s *resultSink) finish(err error) *Result {
	if err == nil {
		last := len(s.done) - 1
		return &Result{s.done[last], s.done[:last]}
	}
	coded := sqlstate.From(err)
	// These errors say themselves what was saved.
	if coded.Code != sqlstate.OutcomeUnknown && coded.Code != pgerrcode.IntegrityConstraintViolation && coded.Code != pgerrcode.OutOfMemory {
		for i := s.settled; i < len(s.done); i++ {
			s.done[i].RolledBack = s.done[i].changes
		}
	}
	return &Result{Outcome{Error: coded.Message + " (" + coded.Code + ")", Position: coded.Position, Notes: append(s.current.Notes, explain(coded)...)}, s.done}
}

func explain(err *sqlstate.Error) (notes []string) {
	if err.Detail != "" {
		notes = append(notes, "DETAIL: "+err.Detail)
	}
	if err.Hint != "" {
		notes = append(notes, "HINT: "+err.Hint)
	}
	return notes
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
	current Outcome
	// done holds the statements that have succeeded. The transactions of the first few, settled, have ended.
	done    []Outcome
	settled int
	// bytes is the size of all the outcomes, and rowBytes that of the current one's rows.
	bytes, rowBytes int
	held            memory.Reservation
	// mayAbandon says that no later statement would be lost by ending this one early.
	mayAbandon bool
}

func (s *resultSink) Columns(columns []sql.Column) error {
	s.columns = columns
	for _, each := range columns {
		s.current.Columns = append(s.current.Columns, column{Name: each.Name, Category: string(each.Type.Category())})
		s.bytes += len(each.Name) + outcomeBytes
	}
	return s.charge()
}

func (s *resultSink) charge() error { return s.held.Resize(copiesOfResult * int64(s.bytes)) }

func (s *resultSink) Rows(rows [][]types.Value) error {
	for _, row := range rows {
		if s.current.Truncated = s.current.Truncated || len(s.current.Rows) == maxRows || !s.addRow(row); s.current.Truncated {
			if s.mayAbandon {
				return sql.ErrAbandoned
			}
			break
		}
	}
	return s.charge()
}

// addRow reports whether the row fits.
func (s *resultSink) addRow(row []types.Value) bool {
	const pointerBytes = 8
	room := max(maxResultBytes-(s.bytes-s.rowBytes), leastResultBytes) - s.rowBytes
	texts, bytes := make([]*string, len(s.columns)), 0
	for i, each := range s.columns {
		if !row[i].IsNull() {
			texts[i] = new(types.Format(each.Type, row[i], s.session.Zone()))
			bytes += len(*texts[i])
		}
		if bytes += pointerBytes; bytes > room {
			return false
		}
	}
	s.current.Rows, s.bytes, s.rowBytes = append(s.current.Rows, texts), s.bytes+bytes, s.rowBytes+bytes
	return true
}

func (s *resultSink) Complete(tag string) error {
	s.current.Tag, s.current.changes = tag, s.session.StatementChanges()
	s.done, s.current, s.bytes, s.rowBytes = append(s.done, s.current), Outcome{}, s.bytes+outcomeBytes, 0
	// ROLLBACK TO has the same tag, and leaves its block open.
	if (tag == "COMMIT" || tag == "ROLLBACK") && s.session.Status() == sql.Idle {
		s.settled = len(s.done)
	}
	// The statement may have committed, so it is the next result that is refused.
	_ = s.charge()
	return nil
}

func (s *resultSink) Notice(severity string, notice *sqlstate.Error) {
	if len(s.current.Notes) < maxNotes {
		notice = sqlstate.From(notice)
		s.current.Notes = append(append(s.current.Notes, severity+": "+notice.Message), explain(notice)...)
		s.bytes += len(notice.Message) + len(notice.Detail)
	}
}

func (*resultSink) CopyIn(bool, int) (io.Reader, error) {
	return nil, sqlstate.NotSupported("COPY in the console")
}

func (*resultSink) CopyOut(bool, int) (sql.CopyOutput, error) {
	return nil, sqlstate.NotSupported("COPY in the console")
}
