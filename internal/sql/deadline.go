package sql

import (
	"context"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// Stamp implements system.Session.
func (x *execution) Stamp() (topology.Stamp, error) {
	now, err := x.config().Reader.Snapshot(x.ctx)
	return now.Stamp, err
}

// SetDeadline implements system.Session.
func (x *execution) SetDeadline(deadline backend.Deadline) { x.session.deadline = deadline }

// checkDeadline fails if it is too late for the session to begin a write. The statement's snapshot is no later than this check.
func (s *Session) checkDeadline(ctx context.Context) error {
	return s.author(nil).CheckWantedNow(ctx, s.engine.config.Reader.Snapshot)
}
