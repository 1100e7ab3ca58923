package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/activity"
	"shoal/internal/values/sqlstate"
)

// Actor is a SQL session, as the log knows it.
type Actor struct {
	Log          *Log
	Name, Client string
	// Task is paused before each wait for the log.
	Task interface{ Pause() }
}

func (a Actor) entry(action Action, text string, err error) Entry {
	return Entry{Action: action, Name: a.Name, Client: a.Client, Text: text, Err: err}
}

func (a Actor) announce(ctx context.Context, e Entry) (Entry, error) {
	a.Task.Pause()
	return a.Log.Announce(ctx, e)
}

// fail gives entries the error that their changes ended with, if any.
func (a Actor) fail(ctx context.Context, err error, entries ...Entry) {
	if err != nil && len(entries) > 0 {
		a.Task.Pause()
		a.Log.Fail(ctx, err, entries...)
	}
}

// IsDenial reports whether a request has failed for lack of rights.
func IsDenial(err error) bool { return err != nil && sqlstate.Is(err, pgerrcode.InsufficientPrivilege) }

// Statement is what one run of a statement has in the log. It belongs to one goroutine.
type Statement struct {
	// entries are announced, and await the outcome. The statement itself adds at most one for each action.
	entries []Entry
	// routine is the action of a change that a program may make with every write, of which the log keeps only some.
	routine Action
	// rows is how many that changes. Its entry has the statement's shape, if that is set, and so none of its values.
	rows  int
	shape string
	// Tables are those whose rows the statement changes. They are set before it has any entry.
	Tables backend.TableNames
}

func (s *Statement) entry(by Actor, action Action, text string, err error) Entry {
	e := by.entry(action, text, err)
	e.Tables = s.Tables
	return e
}

func (s *Statement) has(action Action) bool {
	return action == None || slices.ContainsFunc(s.entries, func(e Entry) bool { return e.Action == action })
}

// Announce comes before a change. It stores an entry, unless the statement has one with that action.
func (s *Statement) Announce(ctx context.Context, by Actor, action Action, source Source) error {
	if s.has(action) {
		return nil
	}
	return s.AnnounceText(ctx, by, action, source.text())
}

// AnnounceText is Announce with a text of the caller's, which has no password.
func (s *Statement) AnnounceText(ctx context.Context, by Actor, action Action, text string) error {
	if s.has(action) {
		return nil
	}
	entry, err := by.announce(ctx, s.entry(by, action, text, nil))
	s.entries = append(s.entries, entry)
	return err
}

// Attach is AnnounceText for one change of the catalog, which stores the entry if it is given the returned context.
// If that change is not tried to its end, the caller goes back to a copy of the Statement from before.
func (s *Statement) Attach(ctx context.Context, by Actor, action Action, text string) context.Context {
	if s.has(action) {
		return ctx
	}
	ctx, entry := by.Log.Attach(ctx, by.entry(action, text, nil))
	s.entries = append(s.entries, entry)
	return ctx
}

// manyRows is how many a DELETE removes to be announced, which costs a write to the meta range. A program may delete a few with every request.
const manyRows = 100

// AnnounceDeletion comes before a DELETE of rows takes effect.
func (s *Statement) AnnounceDeletion(ctx context.Context, by Actor, rows int, source Source) error {
	if rows >= manyRows {
		s.routine = None
		return s.AnnounceText(ctx, by, Delete, fmt.Sprintf("/* %d rows */ %s", rows, source.text()))
	}
	if rows > 0 && !s.has(Delete) {
		s.routine, s.rows = Delete, rows
	}
	return nil
}

// NoteUpdate has End log a change of stored rows. That of a few has no values, which would otherwise outlast their deletion.
func (s *Statement) NoteUpdate(rows int, shape string) {
	if rows == 0 {
		return
	}
	if s.routine, s.rows, s.shape = Update, rows, shape; rows >= manyRows {
		s.shape = ""
	}
}

// NoteRoutine has End log a change among the attempts.
func (s *Statement) NoteRoutine(action Action, rows int) { s.routine, s.rows = action, rows }

// TakeOver moves the entries of a query that runs as a part of this statement, and shares its outcome.
func (s *Statement) TakeOver(inner *Statement) {
	s.entries, inner.entries = append(s.entries, inner.entries...), nil
}

// End logs the statement's outcome, and reports whether it has made a change that it announced.
func (s *Statement) End(ctx context.Context, by Actor, source Source, err error) (changed bool) {
	by.fail(ctx, err, s.entries...)
	// Anyone can be denied as often as they like, and a program may overwrite readings or delete a row with every write.
	if IsDenial(err) {
		// It may have been denied before it was parsed.
		by.Log.Attempt(by.entry(Denied, activity.WithoutSecrets(source.start()), err))
	} else if s.routine != None {
		by.Log.routine(s.entry(by, s.routine, "", err), s.rows, func() string { return activity.WithoutHashes(cmp.Or(s.shape, source.start())) })
	}
	changed, *s = len(s.entries) > 0 && err == nil, Statement{}
	return changed
}

// Transaction is what a transaction owes the log. It belongs to one goroutine.
type Transaction struct {
	// Uncommitted is set while a statement in the log has yet to be committed.
	Uncommitted bool
}

// Commit runs save, with an entry if the transaction's statements have any.
func (t *Transaction) Commit(ctx context.Context, by Actor, save func() error) error {
	if !t.Uncommitted {
		return save()
	}
	t.Uncommitted = false
	entry, err := by.announce(ctx, by.entry(Commit, "", nil))
	if err == nil {
		err = save()
	}
	by.fail(ctx, err, entry)
	return err
}

// Rollback notes that the logged statements have had no effect.
func (t *Transaction) Rollback(by Actor) {
	if t.Uncommitted {
		t.Uncommitted = false
		by.Log.Note(by.entry(Rollback, "", nil))
	}
}

// DeniedCommit logs a denial that no statement's End will see.
func (a Actor) DeniedCommit(err error) { a.Log.Attempt(a.entry(Denied, "COMMIT", err)) }
