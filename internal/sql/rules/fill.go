package rules

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/commit"
	"shoal/internal/system/cpu"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	// A commit has up to fillRows rows or fillBytes, so that writers wait little for it. fillers of them are under way, since each waits to become visible.
	fillRows, fillBytes, fillers = 1000, 256 << 10, 8
)

// Fill gives some indexes that are Building the entries of the rows at the snapshot, which every later writer keeps. It takes no lock.
// Each entry is committed with its row as that is then, so none outlives a change.
func (k *Keeper) Fill(committer *commit.Committer, by backend.Author, table *catalog.Table, indexes []*catalog.Index) error {
	// The commits must not share the statement's turn on a core.
	detached, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(k.Context, cancel)()
	group, ctx := errgroup.WithContext(detached)
	group.SetLimit(fillers)
	err := k.eachBatch(table, 1, func(_ int, rows [][]types.Value) error {
		cpu.From(k.Context).Pause()
		for len(rows) > 0 && ctx.Err() == nil {
			n, bytes := 0, 0
			for ; n < min(len(rows), fillRows) && bytes < fillBytes; n++ {
				bytes += types.RowFootprint(rows[n])
			}
			f := &filling{Keeper: k, table: table, indexes: indexes, rows: slices.Clone(rows[:n])}
			group.Go(func() error { return f.save(ctx, committer, by) })
			rows = rows[n:]
		}
		return ctx.Err()
	})
	if cpu.From(k.Context).Pause(); err != nil && ctx.Err() == nil {
		cancel()
		_ = group.Wait() // They end with the cancel.
		return err
	}
	return cmp.Or(group.Wait(), err)
}

// filling is one commit of Fill.
type filling struct {
	*Keeper
	table   *catalog.Table
	indexes []*catalog.Index
	rows    [][]types.Value
	// duplicate is a row's that found another's entry. It stands once the commit has shown that the row is still so.
	duplicate error
}

func (f *filling) save(ctx context.Context, committer *commit.Committer, by backend.Author) error {
	return commit.Persist(ctx, func(ctx context.Context) error {
		if err := f.checkKept(committer.Schema.Catalog()); err != nil {
			return commit.LastingError{Cause: err}
		}
		return cmp.Or(committer.SaveRows(ctx, by, f.mutations), f.duplicate)
	})
}

// checkKept fails if another statement has dropped or replaced one of the indexes, or their table.
func (f *filling) checkKept(c *catalog.Catalog) error {
	for _, index := range f.indexes {
		if c.Issued(index.ID) && c.TableByID(index.ID) == nil {
			err := sqlstate.Errorf(sqlstate.Conflict, "another statement has dropped or replaced an index of table %q while it was being built", f.table.Name)
			err.Hint = sqlstate.RetryHint
			return err
		}
	}
	return nil
}

func (f *filling) mutations(newest commit.StoredRows, _ bool) (mutations []backend.Mutation, _ error) {
	add := func(id commit.RowID, m backend.Mutation) {
		m.Table, m.Device, m.RowKey = id.Table, id.Device, id.Key
		mutations = append(mutations, m)
	}
	f.duplicate = nil
	all, own := f.table.WithEntries(), commit.StoredRows{}
	for _, row := range f.rows {
		id := commit.Identify(f.table, row)
		if changed, found := newest[id]; found && changed == nil {
			continue
		} else if found {
			row = f.table.Widen(changed)
		}
		add(id, backend.Mutation{Old: row, Seen: f.Env.Snapshot.Stamp, New: row})
		for _, index := range f.indexes {
			entry := f.table.Entry(index, row)
			if entry == nil {
				continue
			}
			id := commit.Identify(all[slices.IndexFunc(all, func(t *catalog.Table) bool { return t.ID == index.ID })], entry)
			switch held := newest[id]; {
			case held != nil && slices.EqualFunc(held, entry, types.Equal):
			case held != nil || own[id] != nil:
				f.duplicate = ErrDuplicate(f.table, index, row, f.Env.Functions.Zone)
			default:
				own[id] = entry
				add(id, backend.Mutation{New: entry})
			}
		}
	}
	return mutations, nil
}
