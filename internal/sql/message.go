package sql

import (
	"context"
	"time"

	"shoal/internal/contract/backend"
)

const (
	// heldUpFrom is the wait from which the cluster has held a statement up. Shorter ones are those of a
	// healthy cluster, and a script may have any number of them.
	heldUpFrom = 400 * time.Millisecond
	// refusalLimit is the age by which a message is to be refused. An older one has nothing left to keep.
	refusalLimit = 2 * time.Second
)

// message is the statements of one text, or those up to one Sync. A client waits for them as for
// one, so the time for which the cluster held up the earlier counts toward the deadline of the later.
type message struct {
	began  time.Time
	heldUp time.Duration
}

// Age implements backend.Arrival, for the commit that ends the message.
func (m message) Age() time.Duration { return m.heldUp + time.Since(m.began) }

func (m *message) owed(now time.Time) time.Duration {
	if m.heldUp == 0 || now.Sub(m.began) >= refusalLimit {
		return 0
	}
	return m.heldUp
}

// inMessage runs step, which prepares or executes x, as the next part of the session's message.
func (s *Session) inMessage(x *execution, step func() error) error {
	m, sheet := &s.message, backend.TimesheetOf(x.ctx)
	if m.began.IsZero() {
		m.began = x.started.Add(-x.inherited)
	}
	owed := m.owed(x.started)
	if owed > x.inherited {
		sheet.Waited.Add(int64(owed - x.inherited))
		x.inherited = owed
	}
	began := m.began
	err := step()
	switch waited := time.Duration(sheet.Waited.Load()); {
	case !m.began.Equal(began):
		// The statement ended its message, or was suspended past its end.
	case err != nil:
		*m = message{}
	case waited-owed >= heldUpFrom:
		m.heldUp = waited
	}
	return err
}

// endMessage returns the context for a commit that ends the message, and belongs to no statement.
func (s *Session) endMessage(ctx context.Context) context.Context {
	now := time.Now()
	owed := s.message.owed(now)
	s.message = message{}
	if owed == 0 || backend.TimesheetOf(ctx) != nil {
		return ctx
	}
	return backend.WithArrival(ctx, message{now, owed})
}
