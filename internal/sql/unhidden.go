package sql

import (
	"context"
	"maps"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// queryUnhidden runs a query of one stored table, and includes what the table's retention hides.
func (s *Session) queryUnhidden(ctx context.Context, snapshot backend.Snapshot, id catalog.TableID, logical plan.Node, visit func([]types.Value) error) error {
	query, err := exec.Compile(nil, snapshot.Catalog.ClusterVersion, logical)
	if err != nil {
		return err
	}
	snapshot = unhide(snapshot, id)
	env := exec.Env{Functions: &builtin.Env{Zone: s.Zone()}, Reader: s.engine.config.Reader, Snapshot: snapshot, Memory: &s.entry.Memory}
	return query.Run(ctx, &env, func(rows [][]types.Value) error {
		for _, row := range rows {
			if err := visit(row); err != nil {
				return err
			}
		}
		return nil
	})
}

// unhide returns a snapshot that shows all of a table that has not been freed.
func unhide(snapshot backend.Snapshot, id catalog.TableID) backend.Snapshot {
	if retention := snapshot.Catalog.Retention(id); retention.Period != 0 {
		snapshot.Catalog = new(*snapshot.Catalog)
		snapshot.Catalog.Retentions = maps.Clone(snapshot.Catalog.Retentions)
		snapshot.Catalog.Retentions[id] = catalog.Retention{Freed: retention.Freed}
	}
	return snapshot
}
