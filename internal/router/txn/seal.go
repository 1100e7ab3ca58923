package txn

import (
	"context"
	"errors"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/router/deadline"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// A seal is a fence that its owner never lifts. It outlasts every request that was admitted before it, and a writer
// lifts it only after a catalog that is newer than one of that commit's seals has admitted the table again.

// Seal keeps the writes that are under way out of some doomed tables, as backend.Writer describes. There must be a table.
func (co *Coordinator) Seal(ctx context.Context, tables []backend.FencedTable) error {
	ctx = deadline.WithArrival(ctx, co.scheduler, false)
	snapshot, err := co.asker.Snapshot(ctx)
	if err != nil {
		return err
	}
	// A commit's lifetime may start at a stamp that is ahead of the clock.
	random, ends := co.scheduler.Random(), snapshot.Stamp+2*command.RequestLifetime
	floors := make([]topology.Stamp, len(tables))
	seal := func(ctx context.Context, i int) error {
		c, id := commit{coordinator: co, floor: snapshot.Stamp}, command.SealID(random, tables[i].ID)
		err := c.lay(ctx, tables[i], nil, func(within keys.Span) command.Request {
			return command.Request{ID: id, Anchor: within.Start, Deadline: ends}
		})
		floors[i] = c.floor
		return err
	}
	// The first goes alone, so that only one step has to wake the ranges and find their leaders.
	if err = seal(ctx, 0); err == nil {
		err = co.takeSteps(ctx, len(tables)-1, func(ctx context.Context, i int) error { return seal(ctx, i+1) })
	}
	if errors.Is(err, errOutlived) {
		return sqlstate.Errorf(sqlstate.Conflict, "could not commit, because a step that prepares for it took too long")
	}
	if err != nil {
		return err
	}
	return co.asker.AwaitVisible(ctx, slices.Max(floors))
}

// passSeals lifts seals whose commits have failed, and otherwise refuses the write that met them. A range
// names one seal at a time, so it also lifts those that the same commit may have on the write's other tables.
func (co *Coordinator) passSeals(ctx context.Context, seals []Blockage) error {
	snapshot, err := co.asker.Snapshot(ctx)
	if err != nil {
		return err
	}
	var lifts []*resolution
	byID, everything := map[command.RequestID]*resolution{}, keys.Span{Start: keys.Min, End: keys.Max}
	for _, met := range seals {
		tables := append(backend.TablesChangedBy(met.rows), met.request.ID.SealedTable())
		if err := backend.AdmitWrite(snapshot.Catalog, tables...); err != nil {
			return err
		}
		for _, table := range tables {
			request := met.request
			request.ID = request.ID.SealOf(table)
			lift := byID[request.ID]
			if lift == nil {
				lift = &resolution{Change: command.Change{Request: request, Decision: command.Decision{Outcome: command.Aborted}}}
				// The write must not come to need any other range.
				lift.finished.Add(everything)
				byID[request.ID], lifts = lift, append(lifts, lift)
			}
			lift.finished.Remove(met.span)
		}
	}
	return co.takeSteps(ctx, len(lifts), func(ctx context.Context, i int) error {
		_, err := lifts[i].do(ctx, co, everything, 0)
		return err
	})
}
