package sql

import (
	"encoding/binary"
	"errors"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/settings"
	"shoal/internal/sql/system"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// IsFirstReleaseBackup implements system.BackupSource. That program does not name itself, and skips
// the kinds of table that it does not know. Later ones send the same query, and turn off the idle timeout.
func (x *execution) IsFirstReleaseBackup() bool {
	const query = "SELECT kind, name, coalesce(statement, '') FROM shoal.definitions ORDER BY position"
	s := x.session.settings.current
	return x.source.Text == query && s.ReadOnly && s.Isolation == settings.RepeatableRead && s.OwnTimeouts.IdleInTransaction == nil
}

// NextValues implements system.BackupSource. A snapshot can show a row and not yet the change of the
// counter that numbered it. So this learns the newest version from a deletion that must fail, since
// no counter is negative. It writes nothing, and full disks do not refuse it.
func (x *execution) NextValues(sequences []*catalog.Sequence) ([]system.Counter, error) {
	values := make([]system.Counter, len(sequences))
	for i, s := range sequences {
		_, err := x.config().Writer.Save(x.ctx, []backend.Mutation{{
			Table: catalog.SequenceTable, Device: keys.Global, RowKey: string(binary.BigEndian.AppendUint64(nil, s.ID)),
			Old: []types.Value{types.NewInt(-1)},
		}})
		conflict, answered := errors.AsType[*backend.ConflictError](err)
		if !answered {
			return nil, err
		}
		values[i] = counterIn(conflict.Conflicts[0].Newest, s)
	}
	return values, nil
}
