package sql

import "time"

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
		}
	}
	return rejected, nil
}
