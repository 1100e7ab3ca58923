package txn

import (
	"context"

	"shoal/internal/router/deadline"
	"shoal/internal/router/gather"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// SetLogging tells the ranges of a span whether to log a table's readings, as backend.Writer describes.
func (co *Coordinator) SetLogging(ctx context.Context, table *catalog.Table, version uint64, span keys.Span) error {
	ctx = deadline.WithArrival(ctx, co.scheduler, false)
	reading, err := co.asker.ReadClock(ctx)
	if err != nil {
		return err
	}
	j := gather.Write{Commands: &broadcast{Change: command.Logging(table, version)}, Floor: reading.Stamp, Urgent: true}
	if err := co.asker.Write(ctx, &j, span); err != nil {
		return err
	}
	return co.asker.AwaitVisible(ctx, j.Highest)
}
