package sql

import (
	"context"

	"shoal/internal/sql/bind"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// StoredKinds returns the kind of the values at each position of a table's rows outside some spans, as far
// as the widest goes. That may be further than the table's columns.
func (e *Engine) StoredKinds(ctx context.Context, table *catalog.Table, unreadable []keys.Span) (kinds []types.Kind, _ error) {
	s, err := e.sessionAround(unreadable)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	snapshot, err := e.config.Reader.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	err = s.queryUnhidden(ctx, snapshot, table.ID, bind.Shapes(table), func(row []types.Value) error {
		for position, kind := range []byte(row[0].Text()) {
			if position == len(kinds) {
				kinds = append(kinds, types.KindNull)
			}
			kinds[position] = max(kinds[position], types.Kind(kind))
		}
		return nil
	})
	return kinds, err
}
