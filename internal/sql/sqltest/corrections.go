package sqltest

import (
	"context"
	"errors"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/router/readings"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// LastCorrections implements backend.Corrector. There have been none.
func (*Cluster) LastCorrections(context.Context, topology.Stamp) (map[catalog.TableID]topology.Stamp, error) {
	return map[catalog.TableID]topology.Stamp{}, nil
}

// NewestTime implements backend.Corrector. No write of this cluster heeds it.
func (*Cluster) NewestTime(context.Context, backend.Snapshot, catalog.TableID) (int64, error) {
	return catalog.NoCutoff, nil
}

// RemoveRejected implements backend.Corrector.
func (c *Cluster) RemoveRejected(ctx context.Context, _ topology.Stamp, readings []backend.Reading, by backend.Author) error {
	removals := make([]backend.Mutation, len(readings))
	for i, r := range readings {
		removals[i] = backend.Mutation{Table: r.Table, Device: r.Device, RowKey: string(command.AppendRejectedKey(nil, r.Sensor, r.Time, r.Datum()))}
	}
	// The first try learns the rows.
	_, err := c.Save(ctx, removals, by)
	if found, ok := errors.AsType[*backend.ConflictError](err); ok {
		for _, conflict := range found.Conflicts {
			removals[conflict.Mutation].Old = conflict.Newest
		}
		_, err = c.Save(ctx, removals, by)
	}
	return err
}

// ForeseeReadings implements backend.Corrector.
func (c *Cluster) ForeseeReadings(_ context.Context, snapshot backend.Snapshot, sent []backend.Reading) (foreseen backend.Foreseen, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	err = c.store.Read(snapshot.Stamp, []keys.Span{keys.Prefix()}, func(views []scan.View) (err error) {
		foreseen, err = readings.Foresee(snapshot, sent, views)
		return err
	})
	return foreseen, err
}
