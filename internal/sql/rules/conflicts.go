package rules

import (
	"cmp"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/commit"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// This file reads the conflicts of a commit that has entries. newest is the rows that those have shown.

// indexOf returns the index whose entries have an id, and its table, or nil.
func indexOf(c *catalog.Catalog, id catalog.TableID) (*catalog.Table, *catalog.Index) {
	entries := c.TableByID(id)
	if entries == nil || !entries.IsEntries {
		return nil, nil
	}
	table := c.Tables[entries.Name]
	return table, table.IndexByID(id)
}

// WithoutFollowers returns newest without the entries that only follow their rows, and so are worked out again with them.
// What is done to any other entry rests on a read.
func WithoutFollowers(c *catalog.Catalog, newest commit.StoredRows) commit.StoredRows {
	rest := maps.Clone(newest)
	maps.DeleteFunc(rest, func(id commit.RowID, _ []types.Value) bool {
		_, index := indexOf(c, id.Table)
		return index != nil && !index.Unique && !index.Building
	})
	return rest
}

// Agree reports whether the mutations of entries expect what is known to be there. A conflict need not show the row that explains an entry's.
func Agree(c *catalog.Catalog, mutations []backend.Mutation, newest commit.StoredRows) bool {
	return !slices.ContainsFunc(mutations, func(m backend.Mutation) bool {
		found, known := newest[commit.MutationID(&m)]
		if !known || slices.Equal(found, m.Old) && (found == nil) == (m.Old == nil) {
			return false
		}
		_, index := indexOf(c, m.Table)
		return index != nil
	})
}

// Blame returns the violation that an entry among newest proves, or else a conflict if there is any entry.
func Blame(c *catalog.Catalog, mutations []backend.Mutation, newest commit.StoredRows, zone *types.Zone) (err error) {
	for i := range mutations {
		m := &mutations[i]
		found, conflicts := newest[commit.MutationID(m)]
		if !conflicts {
			continue
		}
		switch table, index := indexOf(c, m.Table); {
		case index == nil:
			continue
		case !index.Unique || m.New == nil:
		case m.Old == nil && found != nil && (!slices.Equal(found, m.New) || isInserted(table, m.New, mutations)):
			return ErrDuplicate(table, index, rowOf(table, m.New, mutations), zone)
		case m.Old != nil && m.Seen == 0 && found == nil:
			return violation(pgerrcode.ForeignKeyViolation, table, "", "insert or update violates a foreign key constraint: another transaction has deleted its row of table %q", table.Name)
		}
		err = cmp.Or[error](err, sqlstate.LostConflict())
	}
	return err
}

// mutationOf returns that of the row which an entry is for. It is zero if there is none.
func mutationOf(table *catalog.Table, entry []types.Value, mutations []backend.Mutation) backend.Mutation {
	id := commit.Identify(table, table.KeyOfEntry(entry))
	if i := slices.IndexFunc(mutations, func(m backend.Mutation) bool { return commit.MutationID(&m) == id }); i >= 0 {
		return mutations[i]
	}
	return backend.Mutation{}
}

func isInserted(table *catalog.Table, entry []types.Value, mutations []backend.Mutation) bool {
	return mutationOf(table, entry, mutations).Old == nil
}

func rowOf(table *catalog.Table, entry []types.Value, mutations []backend.Mutation) []types.Value {
	return widened(table, mutationOf(table, entry, mutations).New)
}

// widened is Table.Widen for a row that may be nil.
func widened(table *catalog.Table, row []types.Value) []types.Value {
	if row == nil {
		return nil
	}
	return table.Widen(row)
}
