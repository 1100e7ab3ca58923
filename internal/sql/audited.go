package sql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/activity"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/define"
	"shoal/internal/values/sqlstate"
)

// Audit implements system.Session.
func (x *execution) Audit(action audit.Action) error {
	if x.hasEntry(action) {
		return nil
	}
	return x.auditAs(action, x.auditText())
}

// auditOfDefinition returns the entry of a statement that has a define.Tag.
func (x *execution) auditOfDefinition(tree *pg.Node) (_ audit.Action, text string) {
	options := slices.Concat(tree.GetCreateRoleStmt().GetOptions(), tree.GetAlterRoleStmt().GetOptions())
	password := slices.IndexFunc(options, func(option *pg.Node) bool { return option.GetDefElem().GetDefname() == "password" })
	// No setting is a password, but other databases have SET PASSWORD.
	switch setting := cmp.Or(tree.GetAlterRoleSetStmt().GetSetstmt(), tree.GetAlterSystemStmt().GetSetstmt()); {
	case password >= 0:
		text = x.source.Text[:options[password].GetDefElem().Location] + activity.PasswordWord
	case strings.Contains(strings.ToUpper(setting.GetName()), activity.PasswordWord):
		text = activity.WithoutSecrets(x.ownText())
	default:
		text = x.auditText()
	}
	switch tag := define.Tag(tree); {
	case strings.HasSuffix(tag, " ROLE"), tree.GetGrantStmt() != nil:
		return audit.User, text
	case tag == "ALTER SYSTEM":
		return audit.Setting, text
	}
	return audit.Definition, text
}

// hasEntry reports whether the statement has the one entry that it gets for an action.
func (x *execution) hasEntry(action audit.Action) bool {
	return action == audit.None || slices.ContainsFunc(x.audited, func(e audit.Entry) bool { return e.Action == action })
}

func (x *execution) auditAs(action audit.Action, text string) error {
	if x.hasEntry(action) {
		return nil
	}
	entry, err := x.session.announce(x.ctx, action, text)
	x.audited = append(x.audited, entry)
	return err
}

// auditWithChange is auditAs for one change of the catalog, which stores the entry if it is given the returned context.
func (x *execution) auditWithChange(action audit.Action, text string) context.Context {
	if x.hasEntry(action) {
		return x.ctx
	}
	ctx, entry := x.config().Audit.Attach(x.ctx, x.session.auditEntry(action, text, nil))
	x.audited = append(x.audited, entry)
	return ctx
}

func (s *Session) auditEntry(action audit.Action, text string, err error) audit.Entry {
	return audit.Entry{Action: action, Name: s.user, Client: s.address, Text: text, Err: err}
}

func (s *Session) announce(ctx context.Context, action audit.Action, text string) (audit.Entry, error) {
	s.Pause()
	return s.engine.config.Audit.Announce(ctx, s.auditEntry(action, text, nil))
}

// auditFailure gives entries the error that their changes ended with, if any.
func (s *Session) auditFailure(ctx context.Context, err error, entries ...audit.Entry) {
	if err != nil && len(entries) > 0 {
		s.Pause()
		s.engine.config.Audit.Fail(ctx, err, entries...)
	}
}

// auditOutcome logs how a statement has ended.
func (x *execution) auditOutcome(err error) {
	if errors.Is(err, ErrAbandoned) {
		err = nil
	}
	s := x.session
	s.auditFailure(x.ctx, err, x.audited...)
	s.transaction.audited = s.transaction.audited || len(x.audited) > 0 && err == nil && s.transaction.HasWork()
	// Anyone can be denied as often as they like, and a program may overwrite readings or delete a row with every write.
	if isDenial(err) {
		// It may have been denied before it was parsed.
		x.config().Audit.Attempt(s.auditEntry(audit.Denied, activity.WithoutSecrets(x.ownText()), err))
	} else if x.routine != audit.None {
		x.config().Audit.Attempt(s.auditEntry(x.routine, activity.WithoutHashes(x.ownText()), err))
	}
	x.audited, x.routine = nil, audit.None
}

// manyRows is how many a DELETE removes to be announced, which costs a write to the meta range. A program may delete a few with every request.
const manyRows = 100

// auditDeletion comes before a DELETE of rows takes effect.
func (x *execution) auditDeletion(rows int) error {
	if rows >= manyRows {
		x.routine = audit.None
		return x.auditAs(audit.Delete, fmt.Sprintf("/* %d rows */ %s", rows, x.auditText()))
	}
	if rows > 0 && !x.hasEntry(audit.Delete) {
		x.routine = audit.Delete
	}
	return nil
}

func isDenial(err error) bool { return err != nil && sqlstate.Is(err, pgerrcode.InsufficientPrivilege) }

const mostAuditedBytes, mostAuditedParameters = 4 << 10, 20

func (x *execution) ownText() string {
	return strings.TrimSpace(x.source.Text[:min(len(x.source.Text), mostAuditedBytes)])
}

// auditText returns a statement that sets no password, with its parameters.
func (x *execution) auditText() string {
	text := x.ownText()
	for i, value := range x.parameters[:min(len(x.parameters), mostAuditedParameters)] {
		if value.Footprint() <= mostAuditedBytes {
			text += fmt.Sprintf(" -- $%d = %s", i+1, value)
		}
	}
	return activity.WithoutHashes(text)
}

// auditedCommit runs save, with an entry if the transaction's statements have any.
func (s *Session) auditedCommit(ctx context.Context, save func() error) (err error) {
	if t := &s.transaction; t.audited {
		t.audited = false
		var entry audit.Entry
		entry, err = s.announce(ctx, audit.Commit, "")
		defer func() { s.auditFailure(ctx, err, entry) }()
	}
	if err == nil {
		err = save()
	}
	if isDenial(err) && s.running == nil {
		s.engine.config.Audit.Attempt(s.auditEntry(audit.Denied, "COMMIT", err))
	}
	return err
}

func (s *Session) auditRollback() {
	if t := &s.transaction; t.audited {
		t.audited = false
		s.engine.config.Audit.Note(s.auditEntry(audit.Rollback, "", nil))
	}
}
