package sql

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/sequence"
	"shoal/internal/sql/settings"
	"shoal/internal/sql/system"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// KeepsOldFunctions implements system.BackupSource.
func (x *execution) KeepsOldFunctions(view *catalog.View) bool {
	return bind.KeepsOldFunctions(x.catalog, view)
}

// IsFirstReleaseBackup implements system.BackupSource. That program does not name itself, and skips
// the kinds of table that it does not know. Later ones send the same query, and turn off the idle timeout.
func (x *execution) IsFirstReleaseBackup() bool {
	const query = "SELECT kind, name, coalesce(statement, '') FROM shoal.definitions ORDER BY position"
	s := x.session.settings.current
	return x.source.Text == query && s.ReadOnly && s.Isolation == settings.RepeatableRead && s.OwnTimeouts.IdleInTransaction == nil
}

// NextValues implements system.BackupSource. A snapshot can show a row and not yet the change of the
// counter that numbered it. So this learns the newest versions from deletions that must fail, since
// no counter is negative. It writes nothing, and full disks do not refuse it.
func (x *execution) NextValues(sequences []*catalog.Sequence) ([]system.Counter, error) {
	// So many fit one command, and their rows one conflict.
	const countersPerSave = 1000
	values := make([]system.Counter, 0, len(sequences))
	for batch := range slices.Chunk(sequences, countersPerSave) {
		_, err := x.config().Writer.Save(x.ctx, plan.Map(batch, func(s *catalog.Sequence) backend.Mutation {
			m := sequence.Row(s)
			m.Old = []types.Value{types.NewInt(-1)}
			return m
		}), backend.Author{})
		conflict, answered := errors.AsType[*backend.ConflictError](err)
		if !answered {
			return nil, err
		}
		backend.TimesheetOf(x.ctx).EndContest()
		if conflict.GiveUp != nil {
			conflict.GiveUp()
		}
		if len(conflict.Conflicts) != len(batch) {
			return nil, fmt.Errorf("only %d of %d sequences could be read", len(conflict.Conflicts), len(batch))
		}
		for _, found := range conflict.Conflicts {
			values = append(values, sequence.StateIn(found.Newest, batch[found.Mutation]))
		}
	}
	return values, nil
}

// Exporter implements system.BackupSource.
func (x *execution) Exporter() backend.Exporter { return x.config().Exporter }

// ExportedSnapshot implements system.BackupSource.
func (x *execution) ExportedSnapshot() (backend.Snapshot, error) {
	if x.session.settings.current.Isolation != settings.RepeatableRead || x.snapshot.Stamp == 0 {
		return backend.Snapshot{}, sqlstate.Errorf(pgerrcode.NoActiveSQLTransaction, "an export needs a REPEATABLE READ transaction, which keeps its snapshot")
	}
	return x.snapshot, nil
}

// ClusterID implements system.BackupSource.
func (x *execution) ClusterID() string { return x.config().Cluster }
