package sql

import (
	"context"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// The changes that a transaction makes to a table before it drops or truncates it are never stored. But the client was told
// that they were made, and its other writes may rest on that. So the commit still fails if another has changed one of those rows.

const (
	// lookupBatch bounds the keys of one lookup of discarded rows.
	lookupBatch = 10_000
	// mostLinesLookedUp bounds the lookups, which take a round trip each. Beyond it the table is read whole.
	mostLinesLookedUp = 16
)

// discardWrites drops the changes to the tables that the transaction has removed, and keeps the first to each row that others can write.
func (v *saver) discardWrites() {
	removed := func(id catalog.TableID) bool {
		return v.catalog.TableByID(id) == nil && (id >= catalog.FirstPrivateID || v.base.TableByID(id) != nil)
	}
	v.discarded = map[catalog.TableID][]backend.Mutation{}
	for _, id := range v.writes.tables {
		if id >= catalog.FirstPrivateID || !removed(id) {
			continue
		}
		// Nobody else can take a hidden key.
		hidden, seen := v.base.TableByID(id).HasHiddenKey(), map[rowID]bool{}
		for _, m := range v.writes.log {
			if m.Table == id && (m.Old != nil || !hidden) && !seen[mutationID(&m)] {
				seen[mutationID(&m)], v.discarded[id] = true, append(v.discarded[id], m)
			}
		}
	}
	v.writes.discard(removed)
}

// expectDiscarded makes the deletion of a truncated table's rows, which are listed by now, expect what the discarded changes found.
func (v *saver) expectDiscarded(id catalog.TableID) error {
	for _, m := range v.discarded[id] {
		if row := mutationID(&m); m.Old != nil {
			v.writes.replaceStored(row, m.Seen)
		} else if i, written := v.writes.newest[row]; written && v.writes.log[i].Old != nil {
			return errConflict()
		}
	}
	delete(v.discarded, id)
	return nil
}

// checkDiscarded fails unless the sealed tables have what the discarded changes found. They admit no write, so only values can be compared.
func (v *saver) checkDiscarded(ctx context.Context) error {
	if len(v.discarded) == 0 {
		return nil
	}
	snapshot, err := v.config.Reader.Snapshot(ctx)
	if err != nil {
		return err
	}
	for id, changes := range v.discarded {
		if err := backend.CheckTables(snapshot.Catalog, id); err != nil {
			return err
		}
		if err := v.session.checkUnchanged(ctx, snapshot, snapshot.Catalog.TableByID(id), changes); err != nil {
			return err
		}
	}
	return nil
}

// checkUnchanged fails unless a snapshot has the old row of each change, and nothing under the key of one that has none.
func (s *Session) checkUnchanged(ctx context.Context, snapshot backend.Snapshot, table *catalog.Table, changes []backend.Mutation) error {
	expected, lines, missing := storedRows{}, rowsByLine{}, 0
	for _, m := range changes {
		row := m.New
		if m.Old != nil {
			row = m.Old
			missing++
		}
		expected[mutationID(&m)] = m.Old
		lines.add(table, row)
	}
	err := s.findRows(ctx, snapshot, table, lines, func(row []types.Value) error {
		id := identify(table, row)
		old, wanted := expected[id]
		if !wanted {
			return nil
		}
		// One may have columns that were added since.
		if width := min(len(old), len(row)); old == nil || !slices.Equal(old[:width], row[:width]) {
			return errConflict()
		}
		delete(expected, id)
		missing--
		return nil
	})
	if err == nil && missing > 0 {
		return errConflict()
	}
	return err
}

// findRows visits each stored row that has the key of one in lines, maybe twice, and maybe others.
func (s *Session) findRows(ctx context.Context, snapshot backend.Snapshot, table *catalog.Table, lines rowsByLine, visit func([]types.Value) error) error {
	if len(lines) > mostLinesLookedUp {
		return s.queryUnhidden(ctx, snapshot, table.ID, bind.Rows(table), visit)
	}
	for line, rows := range lines {
		for batch := range slices.Chunk(rows, lookupBatch) {
			for args := range (rowsByLine{line: batch}).lookups(table) {
				if err := s.queryUnhidden(ctx, snapshot, table.ID, bind.Lookup(table, fixedKeyParts(table)), visit, args...); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
