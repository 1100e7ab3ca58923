package sql

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"shoal/internal/sql/activity"
	"shoal/internal/system/monitor"
	"shoal/internal/system/waits"
	"shoal/internal/values/sqlstate"
)

// NoteInput says when the client's latest input reached the machine, when the node read it, and when the clock had answered
// for it. The next statement counts its time from then.
func (s *Session) NoteInput(arrived, read, answered time.Time) {
	if s.running == nil {
		s.input, s.resumed = input{arrived: arrived, read: read, answered: answered}, time.Time{}
		s.trace.Take()
	}
}

type input struct {
	arrived, read, answered time.Time
	// late is how long it waited in line, until it has been admitted.
	late time.Duration
}

// hasBegun reports whether a refusal would undo earlier statements.
func (t *transaction) hasBegun() bool {
	return t.HasWork() || t.Pending != nil || t.snapshot.Catalog != nil || t.explicit && t.queried
}

// BeginClientWait comes before a wait for the client, and EndClientWait after it.
func (s *Session) BeginClientWait() {
	if s.Pause(); s.running != nil {
		s.clientWait = time.Now()
	}
}

// EndClientWait follows BeginClientWait.
func (s *Session) EndClientWait() {
	if !s.clientWait.IsZero() {
		s.trace.Add(waits.Socket, time.Since(s.clientWait))
		s.clientWait = time.Time{}
	}
}

// MarkConsole says that the session is the console's, and whether the page has sent its text unasked.
func (s *Session) MarkConsole(polls bool) { s.console, s.polls = true, polls }

func (x *execution) observe(p *Prepared, err error) {
	s, observe := x.session, x.config().Observe
	in, resumed := s.input, s.resumed
	s.input, s.resumed = input{}, time.Time{}
	if s.lastFailed = err != nil; observe == nil {
		return
	}
	o := monitor.Statement{Source: monitor.Source{User: s.user, Owner: s.owner}, Duration: time.Since(x.started), Record: s.trace.Take(), Rows: x.rows, Writes: x.writes}
	o.Elapsed, o.Console, o.Poll = o.Duration, s.console, s.polls
	if !in.read.IsZero() {
		o.Elapsed += max(x.started.Sub(in.arrived), 0)
		o.Times[waits.Socket] += in.read.Sub(in.arrived)
		o.Times[waits.Clock] += in.answered.Sub(in.read)
		o.Times[waits.Queue] += max(cmp.Or(resumed, x.started).Sub(in.answered), 0)
	}
	if p.statement != nil {
		o.Shape = p.statement.shape
	} else {
		o.Shape = observedShape(p.source)
	}
	if err != nil && !errors.Is(err, ErrAbandoned) {
		o.Err = err
		if strings.HasSuffix(o.Shape, activity.PasswordWord) {
			o.Err = sqlstate.Errorf(sqlstate.From(err).Code, "the message is withheld, as it may quote a password")
		}
	}
	observe(o)
}

// ResetStatistics implements builtin.Statistics.
func (x *execution) ResetStatistics() error {
	if err := cmp.Or(x.ConfirmAdmin(), x.CheckWanted()); err != nil {
		return err
	}
	if silent := x.Sessions().ResetTotals(x.ctx); len(silent) > 0 {
		x.Warn(fmt.Sprintf("nodes %v did not answer, and may keep their totals", silent))
	}
	return nil
}
