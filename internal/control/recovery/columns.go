package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// A row is a list of values, so one that survives may go on past the columns that do. The meta range's revival stops
// tables from gaining columns, and after the last revival each gets a hidden column for every such position.
// An order that stops in between leaves that to the next.

// coverLostColumns ends any doubt about the columns.
func (s service) coverLostColumns(ctx context.Context, gone []keys.Span) error {
	if !s.meta.Catalog().ColumnsInDoubt {
		return nil
	}
	if err := s.awaitPending(ctx, gone); err != nil {
		return err
	}
	known, stored := s.meta.Catalog(), map[catalog.TableID][]types.Kind{}
	for _, table := range known.Tables {
		if !known.GainsColumns(table) {
			continue
		}
		err := untilSettled(ctx, func() (err error) {
			if stored[table.ID], err = s.rows.StoredKinds(ctx, table, gone); s.meta.Catalog().TableByID(table.ID) == nil {
				return nil
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("looking for the values of lost columns in %q: %w", table.Name, err)
		}
	}
	err := s.meta.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		for _, table := range c.Tables {
			table.CoverLostColumns(stored[table.ID])
		}
		c.ColumnsInDoubt = false
		return nil
	})
	if err != nil {
		return err
	}
	return s.spreadView(ctx)
}

// awaitPending waits for the commits that are under way with definitions, since they may yet bring tables and columns.
// They never end without the range of the small tables.
func (s service) awaitPending(ctx context.Context, gone []keys.Span) error {
	if slices.ContainsFunc(gone, func(span keys.Span) bool { return span.Contains(keys.Global) }) {
		return nil
	}
	pending := s.meta.Catalog().Pending
	return untilSettled(ctx, func() error {
		for key := range pending {
			if s.meta.Catalog().Pending[key] != nil {
				return errors.New("a commit with definitions has yet to be ended, which can take a few minutes")
			}
		}
		return nil
	})
}

// untilSettled tries again while revived ranges settle what was under way.
func untilSettled(ctx context.Context, try func() error) error {
	for until := time.Now().Add(retryTimeout); ; {
		if err := try(); err == nil || time.Now().After(until) || !wait.Sleep(ctx, passPause) {
			return err
		}
	}
}
