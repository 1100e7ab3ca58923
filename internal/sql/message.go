package sql

import (
	"context"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/sequence"
	"shoal/internal/values/types"
)

const (
	// shortMessage is the most statements of a message that is held to one deadline, as one statement is.
	shortMessage = 10
)

// message is the statements of one text, or those up to one Sync. A client waits for them as for
// one, so each takes over the age of the earlier ones, and in a short message their waits too.
// Age alone ends no statement: the cluster must also have held it up.
type message struct {
	began time.Time
	// age and waited are those of its steps so far, without the long ones and the client's own time.
	// heldUp <= waited leaves out the short waits as well.
	age, waited, heldUp time.Duration
	worked              time.Duration
	// statements counts those that have begun to run. short is set once it is known to have few in all.
	statements int
	short      bool
	drawn      sequence.Ahead
}

// owed returns the age and the wait with which a step starts.
func (m *message) owed(now time.Time) (age, waited time.Duration) {
	switch {
	case now.Sub(m.began) >= backend.RefusalLimit:
		return 0, 0
	case m.short && m.worked < backend.LongWork:
		return m.age, m.waited
	case m.heldUp > backend.Young:
		return m.heldUp, m.heldUp
	}
	// Age and an earlier wait together would end a script that has long since recovered.
	return m.age, 0
}

// Expect says that the message ends after at most that many more statements.
func (s *Session) Expect(statements int) {
	s.message.short = s.message.statements+statements <= shortMessage
}

// executeInMessage runs x as the next statement of the session's message.
func (s *Session) executeInMessage(x *execution, p *Prepared, args []types.Value) error {
	s.message.statements++
	err := s.inMessage(x, func() error { return x.execute(p, args) })
	x.recycle(p)
	return err
}

// inMessage runs step, which prepares or executes x, as the next part of the session's message.
func (s *Session) inMessage(x *execution, step func() error) error {
	m, sheet := &s.message, backend.TimesheetOf(x.ctx)
	before := time.Duration(sheet.Waited.Load())
	if m.began.IsZero() {
		if arrived := s.input.arrived; !arrived.IsZero() {
			x.inherited = max(x.inherited, x.started.Sub(arrived))
		}
		m.began, m.age, m.waited = x.started.Add(-x.inherited), x.inherited, before
	}
	age, owed := m.owed(x.started)
	before = max(before, owed)
	sheet.Waited.Store(int64(before))
	x.inherited = max(x.inherited, owed, age)
	began := m.began
	err := step()
	switch waited, worked := time.Duration(sheet.Waited.Load()), time.Duration(sheet.Worked.Load()); {
	case !m.began.Equal(began):
		// The statement ended its message, or was suspended past its end.
	case err != nil:
		*m = message{}
	case worked >= backend.LongWork:
		// What it waited for was its own scans.
		m.worked += worked
	default:
		m.age, m.waited, m.worked = m.age+time.Since(x.started), m.waited+waited-before, m.worked+worked
		if held := waited - max(before, time.Duration(sheet.Excused.Load())); held >= backend.HeldUpFrom {
			m.heldUp += held
		}
	}
	return err
}

// endMessage returns the context for a commit that ends the message, and belongs to no statement.
func (s *Session) endMessage(ctx context.Context) context.Context {
	ended := s.message
	if s.message = (message{}); ended.began.IsZero() || backend.TimesheetOf(ctx) != nil {
		return ctx
	}
	now := time.Now()
	age, waited := ended.owed(now)
	if age == 0 && waited == 0 {
		return ctx
	}
	sheet := backend.WithArrival(ctx, backend.ArrivedAt(now.Add(-max(age, waited))))
	sheet.Waited.Store(int64(waited))
	return sheet
}
