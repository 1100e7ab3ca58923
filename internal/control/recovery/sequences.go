package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// The counters of sequences lie under keys.Global, and the rows that they numbered in any range. So a revival can
// set a counter back behind rows that survive. Before it, the catalog stops the sequences, and after the last
// revival they are moved past those rows. An order that stops in between leaves that to the next.

// retryTimeout is how long a table is tried again, while revived ranges settle what was under way.
const retryTimeout = 30 * time.Second

// setsCountersBack reports whether a copy's revival may lose changes of the counters.
func (c Copy) setsCountersBack() bool {
	return !c.Current && slices.ContainsFunc(c.Spans(), func(span keys.Span) bool { return span.Contains(keys.Global) })
}

// doubtCounters returns once every survivor knows whether the counters are in doubt.
func (s service) doubtCounters(ctx context.Context, inDoubt bool) error {
	if err := s.awaitClock(ctx); err != nil {
		return err
	}
	err := s.meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		c.CountersInDoubt = inDoubt
		return nil
	})
	if err != nil {
		return err
	}
	return s.spreadView(ctx)
}

// raiseSequences ends any doubt about the counters.
func (s service) raiseSequences(ctx context.Context, done *Plan) error {
	known := s.meta.Catalog()
	if !known.CountersInDoubt {
		return nil
	}
	for table, column := range known.SequenceOwners() {
		if table.Kind == catalog.GlobalTable {
			continue // Its rows went back with its counters.
		}
		if err := s.raiseSequence(ctx, table.Name, column, done.Gone); err != nil {
			return fmt.Errorf("moving the sequence %q past the values in use: %w", column.Sequence.Name, err)
		}
	}
	done.RaiseSequences = true
	return s.doubtCounters(ctx, false)
}

func (s service) raiseSequence(ctx context.Context, table string, column *catalog.Column, gone []keys.Span) error {
	return untilSettled(ctx, func() error {
		err := s.rows.RaiseSequence(ctx, table, *column, gone)
		if owner := s.meta.Catalog().SequenceOwner(column.Sequence.Name); owner == nil || owner.Sequence.ID != column.Sequence.ID {
			return nil // It has been dropped or restarted.
		}
		return err
	})
}
