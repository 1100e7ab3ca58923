package txn

import (
	"context"

	"shoal/internal/router/deadline"
	"shoal/internal/router/gather"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// barring is the commands that raise the barrier of every range in a span.
type barring struct {
	broadcast
	blocked []Blockage
}

func (b *barring) Applied(covered keys.Span, result *command.Result, _ topology.Stamp) error {
	if result.Status == command.Blocked {
		b.blocked = append(b.blocked, BlockedBy(result.Blocker, covered))
	}
	return nil
}

// Barrier ends the commits that were admitted to some tables before those were locked, as backend.Writer describes. One
// that has intents on their rows is awaited. Any other is refused by the ranges, and then finds the lock. There must be a table.
func (co *Coordinator) Barrier(ctx context.Context, tables []*catalog.Table) error {
	ctx = deadline.WithArrival(ctx, co.scheduler, false)
	snapshot, err := co.asker.Snapshot(ctx)
	if err != nil {
		return err
	}
	change, span := command.Change{Kind: command.Barrier, Catalog: snapshot.Catalog.Version}, spanOf(tables[0])
	for _, table := range tables {
		change.Tables = append(change.Tables, table.ID)
		span = keys.Span{Start: min(span.Start, spanOf(table).Start), End: max(span.End, spanOf(table).End)}
	}
	for blockers := (&Blockers{barred: true}); ; {
		work := barring{broadcast: broadcast{Change: change}}
		j := gather.Write{Commands: &work, Floor: snapshot.Stamp, Urgent: true}
		if err := co.asker.Write(ctx, &j, span); err != nil {
			return err
		}
		if len(work.blocked) == 0 {
			return co.asker.AwaitVisible(ctx, j.Highest)
		}
		if err := blockers.Wait(ctx, co, nil, work.blocked); err != nil {
			return err
		}
	}
}

// spanOf returns all the keys that a table's rows can have.
func spanOf(table *catalog.Table) keys.Span {
	if table.Kind == catalog.GlobalTable {
		return keys.Point(keys.Global)
	}
	return keys.Prefix()
}
