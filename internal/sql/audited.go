package sql

import (
	"context"
	"errors"

	"shoal/internal/sql/audit"
)

func (s *Session) actor() audit.Actor {
	return audit.Actor{Log: s.engine.config.Audit, Name: s.user, Client: s.address, Task: s}
}

func (x *execution) asSent() audit.Source {
	return audit.Source{Statement: x.source, Parameters: x.parameters}
}

// Audit implements system.Session.
func (x *execution) Audit(action audit.Action) error {
	return x.audited.Announce(x.ctx, x.session.actor(), action, x.asSent())
}

func (x *execution) announceDeletion(rows int) error {
	return x.audited.AnnounceDeletion(x.ctx, x.session.actor(), rows, x.asSent())
}

// auditOutcome logs how a statement has ended.
func (x *execution) auditOutcome(err error) {
	if errors.Is(err, ErrAbandoned) {
		err = nil
	}
	if t := &x.session.transaction; x.audited.End(x.ctx, x.session.actor(), x.asSent(), err) && t.HasWork() {
		t.audited.Uncommitted = true
	}
}

func (s *Session) auditedCommit(ctx context.Context, save func() error) error {
	err := s.transaction.audited.Commit(ctx, s.actor(), save)
	if audit.IsDenial(err) && s.running == nil {
		s.actor().DeniedCommit(err)
	}
	return err
}
