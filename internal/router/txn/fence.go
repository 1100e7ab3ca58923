package txn

import (
	"context"

	"shoal/internal/contract/backend"
	"shoal/internal/router/ask"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// fencing is the commands that fence one table in every range of a span.
type fencing struct {
	broadcast
	requestIn func(keys.Span) command.Request
	blocked   []Blockage
	expired   bool
}

// First skips the ranges in which nobody can write.
func (*fencing) First(from keys.Key) keys.Key { return from.LowestDevice() }

// Encode names the range's own part, so that a writer can end the attempt without another range.
func (f *fencing) Encode(dst []byte, within keys.Span) ([]byte, keys.Span, int) {
	f.Request = f.requestIn(within)
	return f.broadcast.Encode(dst, within)
}

func (f *fencing) Applied(covered keys.Span, result *command.Result, _ topology.Stamp) error {
	if result.Status == command.Blocked {
		f.blocked = append(f.blocked, BlockedBy(result.Blocker, covered))
	}
	f.expired = f.expired || result.Status == command.Expired
	return nil
}

// checkFenced fences the prelude's tables, and runs its check once all that others have written to them is visible.
// Nobody passes a fence without aborting the attempt, so what the check finds still holds if that commits.
func (c *commit) checkFenced(ctx context.Context) error {
	for _, table := range c.fence.Tables {
		if err := c.lay(ctx, table, &c.request, c.requestIn); err != nil {
			return err
		}
	}
	if err := c.coordinator.asker.AwaitVisible(ctx, c.floor); err != nil {
		return err
	}
	if err := c.fence.Check(); err != nil {
		return err
	}
	return c.checkTables(ctx)
}

// lay fences a table, and settles the intents that others have on it. own is as for Blockers.Wait.
func (c *commit) lay(ctx context.Context, table backend.FencedTable, own *command.Request, requestIn func(keys.Span) command.Request) error {
	for {
		work := fencing{broadcast: broadcast{Change: command.Change{Kind: command.Fence, Table: table.ID}}, requestIn: requestIn}
		j := ask.Write{Commands: &work, Floor: c.floor, Urgent: true, Large: c.patient, Bulk: c.patient}
		err := j.Do(ctx, c.coordinator.asker, table.Span)
		c.floor = max(c.floor, j.Highest)
		if err != nil {
			return err
		}
		if work.expired {
			return errOutlived
		}
		if len(work.blocked) == 0 {
			return nil
		}
		if err := c.blockers.Wait(ctx, c.coordinator, own, work.blocked); err != nil {
			return err
		}
	}
}

// extent returns the span in which an attempt may have left intents or fences.
func (c *commit) extent() keys.Span {
	span := mutationSpan(c.rows)
	for _, table := range c.fence.Tables {
		span = keys.Span{Start: min(span.Start, table.Span.Start), End: max(span.End, table.Span.End)}
	}
	return span
}
