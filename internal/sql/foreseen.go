package sql

import (
	"context"
	"slices"
	"time"

	"shoal/internal/values/sqlstate"
)

// foreseeRejected returns the positions, among the readings that a statement has added to its transaction from first on, of those
// that a commit would reject now. Drivers show their users a statement's count, and not the warning of the commit.
func (x *execution) foreseeRejected(first int) (_ map[int]bool, err error) {
	writes := &x.session.transaction.Writes
	if len(writes.Readings) <= first {
		return nil, nil
	}
	x.session.Pause()
	own := x.snapshot
	// The commit goes by what is newest, and an old snapshot may be gone.
	if x.session.keepsSnapshot() || time.Since(x.started) > maxSharedAge {
		if own, err = x.config().Reader.Snapshot(x.ctx); err != nil {
			return nil, err
		}
	}
	own.Catalog = x.catalog
	foreseen, err := x.config().Writer.ForeseeReadings(x.ctx, own, writes.WithRivals(first))
	if err != nil {
		return nil, err
	}
	rejected := map[int]bool{}
	for _, line := range foreseen.Rejected {
		if position := int(line) - 1 - first; position >= 0 {
			rejected[position] = true
			writes.Uncount(line)
		}
	}
	return rejected, nil
}

// checkCounted fails a commit, before it saves anything, if others have since made it reject a reading that a statement has counted.
// One that has expired since is no loss, as no query would show it.
func (s *Session) checkCounted(ctx context.Context) error {
	t := &s.transaction
	if readings := len(t.Writes.Readings); readings == 0 || readings == 1 && len(t.Writes.Log) == 0 || t.Catalog != nil {
		// A lone reading fails the commit by itself, and definitions have rules of their own for readings.
		return nil
	}
	s.Pause()
	snapshot, err := s.engine.config.Reader.Snapshot(ctx)
	if err != nil {
		return err
	}
	foreseen, err := s.engine.config.Writer.ForeseeReadings(ctx, snapshot, t.Writes.ReadingsKeptAt(snapshot))
	if err != nil || !slices.ContainsFunc(foreseen.Rejected, t.Writes.IsCounted) {
		return err
	}
	conflict := sqlstate.Errorf(sqlstate.Conflict, "could not commit, because a reading that the transaction has counted would now be rejected, as after another's write to its sensor")
	conflict.Hint = sqlstate.RetryHint
	return conflict
}
