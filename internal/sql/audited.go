package sql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/activity"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/bind"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// auditOfDefinition returns the action of a statement with a tag from define.Tag.
func auditOfDefinition(tag string) audit.Action {
	switch {
	case strings.HasSuffix(tag, " ROLE"):
		return audit.User
	case tag == "ALTER SYSTEM":
		return audit.Setting
	}
	return audit.Definition
}

// auditOfQuery returns the action of a query or a change, or "" if it is an everyday one.
func auditOfQuery(bound *bind.Statement) audit.Action {
	switch name := bound.AdminCall; {
	case name == "backfill", name == "free_expired", name == "resume_rollups", bound.Change != nil && bound.Change.Kind == bind.Delete && bound.Change.Table.Kind == catalog.SeriesTable:
		return audit.Correction
	case strings.HasSuffix(name, "_token"), strings.HasSuffix(name, "_accounts"), name == "limit_to_plants", name == "map_tags":
		return audit.User
	case name == "export", name == "outline", name == "read_segment", name == "keep_segments", name == "write_segment", name == "adopt":
	case strings.HasSuffix(name, "_policy"):
		return audit.Definition
	case name != "":
		return audit.Cluster
	}
	return ""
}

// audit logs a statement that has ended, once, if it changes the cluster or was denied.
func (x *execution) audit(err error) {
	if errors.Is(err, ErrAbandoned) {
		err = nil
	}
	denied := err != nil && sqlstate.Is(err, pgerrcode.InsufficientPrivilege)
	if x.audited == "" && !denied && !x.overwrites {
		return
	}
	s := x.session
	s.Pause()
	entry := audit.Entry{Action: cmp.Or(x.audited, audit.Correction), Name: s.user, Client: s.address, Text: verifiers.ReplaceAllString(x.auditText(), "..."), Err: err}
	if denied {
		entry.Action = audit.Denied
	}
	// Anyone can be denied, or change their own password, as often as they like. So can a writer overwrite readings.
	unbounded := denied || !x.role.Writes() || x.audited == ""
	if x.audited, x.overwrites = "", false; unbounded {
		x.config().Audit.Attempt(entry)
		return
	}
	s.transaction.audited = s.transaction.audited || err == nil && s.transaction.HasWork()
	x.config().Audit.Change(x.ctx, entry)
}

// verifiers matches those of SCRAM, which a restore of users has.
var verifiers = regexp.MustCompile(`SCRAM-SHA-256\$[0-9A-Za-z+/=:$]*`)

// auditText returns the statement with its parameters, up to any password.
func (x *execution) auditText() string {
	const mostBytes, mostParameters = 4 << 10, 20
	text := strings.TrimSpace(x.source.Text[:min(len(x.source.Text), mostBytes)])
	if len(x.parameters) == 0 && x.audited == audit.User || x.audited == "" {
		return activity.WithoutPassword(text)
	}
	for i, value := range x.parameters[:min(len(x.parameters), mostParameters)] {
		if value.Footprint() <= mostBytes {
			text += fmt.Sprintf(" -- $%d = %s", i+1, value)
		}
	}
	return text
}

// auditEnd logs what becomes of a transaction whose statements are in the log.
func (s *Session) auditEnd(ctx context.Context, action audit.Action, err error) {
	if t := &s.transaction; t.audited {
		t.audited = false
		s.Pause()
		s.engine.config.Audit.Change(ctx, audit.Entry{Action: action, Name: s.user, Client: s.address, Err: err})
	}
}
