package txn

import (
	"context"
	"errors"

	"shoal/internal/contract/backend"
	"shoal/internal/router/deadline"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

// A seal is a fence that its owner never lifts. It outlasts every request that was admitted before it, and a writer
// lifts it only after a catalog that is newer than the seal has admitted the table again.

// Seal keeps the writes that are under way out of some doomed or dropped tables, as backend.Writer describes.
func (co *Coordinator) Seal(ctx context.Context, tables []backend.FencedTable) error {
	ctx = deadline.WithArrival(ctx, co.scheduler, false)
	snapshot, err := co.asker.Snapshot(ctx)
	if err != nil {
		return err
	}
	// A commit's lifetime may start at a stamp that is ahead of the clock.
	c, ends := commit{coordinator: co, floor: snapshot.Stamp}, snapshot.Stamp+2*command.RequestLifetime
	for _, table := range tables {
		id := command.SealID(co.scheduler.Random(), table.ID)
		err := c.lay(ctx, table, nil, func(within keys.Span) command.Request {
			return command.Request{ID: id, Anchor: within.Start, Deadline: ends}
		})
		if errors.Is(err, errOutlived) {
			return sqlstate.Errorf(sqlstate.Conflict, "could not commit, because a step that prepares for it took too long")
		}
		if err != nil {
			return err
		}
	}
	return co.asker.AwaitVisible(ctx, c.floor)
}

// passSeal lifts a seal whose commit has failed, and otherwise refuses the write that met it.
func (co *Coordinator) passSeal(ctx context.Context, met Blockage) error {
	snapshot, err := co.asker.Snapshot(ctx)
	if err != nil {
		return err
	}
	if err := backend.AdmitWrite(snapshot.Catalog, met.request.ID.SealedTable()); err != nil {
		return err
	}
	_, err = co.resolve(ctx, BlockedBy(met.request, met.span), command.Decision{Outcome: command.Aborted})
	return err
}
