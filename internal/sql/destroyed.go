package sql

import (
	"context"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
)

const (
	// sealWait is how long a definition tries to seal what it has destroyed. It outlasts the wait for a dead commit's intents.
	sealWait = 700 * time.Millisecond
	// sealUntil is the age at which a request stops that, so that the rest of its message can still be refused in time.
	sealUntil = time.Second
)

// destroyedTables lists the tables of rows that only before has, other than those of rejected readings.
func destroyedTables(before, after *catalog.Catalog) (tables []backend.FencedTable) {
	for name, table := range before.Tables {
		if next := after.Tables[name]; next != nil && next.ID == table.ID {
			continue
		}
		if table.Kind != catalog.SeriesTable && after.TableByID(table.ID) == nil && before.Owner(table) == nil {
			tables = append(tables, fencedTable(table))
		}
	}
	return tables
}

// sealDestroyed ends the commits that were admitted to some tables before a definition destroyed them, so that their other rows
// do not appear after it has answered. The definition is stored, and a lost range must not fail it, so this only tries.
func (s *Session) sealDestroyed(ctx context.Context, tables []backend.FencedTable) {
	if len(tables) == 0 {
		return
	}
	wait := sealWait
	if request := backend.TimesheetOf(ctx); request != nil && request.Age() < refusalLimit {
		wait = min(wait, sealUntil-request.Age())
	}
	ctx, stop := context.WithTimeout(ctx, wait)
	defer stop()
	own := backend.WithArrival(ctx, arrival(time.Now()))
	own.ExpectManySteps()
	s.Pause()
	_ = s.engine.config.Writer.Seal(own, tables)
}
