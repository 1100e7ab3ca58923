package sql

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// A transaction holds no locks, so others go on writing a table that it has dropped or truncated, until it commits.
// If it has read that table, it may have copied it, and their writes would be in neither place. So it takes a digest
// of the table at that statement, and its commit fails unless the digest is still the same.

var digestSeed = maphash.MakeSeed()

// replacedTable is the digest of a table at a snapshot.
type replacedTable struct {
	snapshot backend.Snapshot
	digest   uint64
}

// noteReplaced takes the digests of the tables that the transaction has read, and that an edit has removed from before.
func (x *execution) noteReplaced(before *catalog.Catalog) (err error) {
	t := &x.session.transaction
	for _, id := range t.read {
		if id >= catalog.FirstPrivateID || before.TableByID(id) == nil || t.catalog.TableByID(id) != nil {
			continue
		}
		snapshot := t.snapshot
		if snapshot.Catalog == nil {
			if snapshot, err = x.config().Reader.Snapshot(x.ctx); err != nil {
				return err
			}
		}
		digest, err := x.session.digest(x.ctx, snapshot, id)
		if err != nil {
			return err
		}
		replaced := map[catalog.TableID]replacedTable{id: {snapshot, digest}}
		maps.Copy(replaced, t.replaced)
		t.replaced = replaced
	}
	return nil
}

// copied lists the tables that the transaction has read, and that the commit will destroy. One that keeps
// its id was checked as its rows were listed, and those are deleted one by one.
func (v *saver) copied() []catalog.TableID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v.replaced)), func(id catalog.TableID) bool { return v.draft.Edited.TableByID(id) != nil })
}

// sealDoomed ends the writes that were admitted to the tables of rows which the commit destroys, before it became pending. One that
// landed after its last digest, or its rows, would keep only its rows of other tables. The commit holds no row yet that they could wait for.
func (v *saver) sealDoomed(ctx context.Context) error {
	var tables []backend.FencedTable
	for _, table := range v.draft.Base.Tables {
		if table.Kind == catalog.SeriesTable || v.draft.Edited.TableByID(table.ID) != nil {
			continue
		}
		// Rejected readings are not atomic with rows, so they only matter to a copy, or to a change of them.
		if _, read := v.replaced[table.ID]; read || v.discarded[table.ID] != nil || v.draft.Base.Owner(table) == nil {
			tables = append(tables, fencedTable(table))
		}
	}
	if len(tables) == 0 {
		return nil
	}
	backend.TimesheetOf(ctx).ExpectManySteps()
	v.session.Pause()
	return unseen(v.config.Writer.Seal(ctx, tables))
}

// checkReplaced fails if another has changed a copied table. The last check closes them first.
func (v *saver) checkReplaced(ctx context.Context, last bool) error {
	copied := v.copied()
	if last && len(copied) > 0 {
		if err := v.close(ctx, copied); err != nil {
			return err
		}
	}
	for _, id := range copied {
		snapshot, err := v.config.Reader.Snapshot(ctx)
		if err != nil {
			return err
		}
		if err := v.checkDigest(ctx, snapshot, id); err != nil {
			return err
		}
	}
	return nil
}

// checkDigest fails if the transaction has read a table, and a snapshot shows that another has changed it since its digest was taken.
func (v *saver) checkDigest(ctx context.Context, snapshot backend.Snapshot, id catalog.TableID) error {
	seen, read := v.replaced[id]
	if !read {
		return nil
	}
	found, err := v.session.digest(ctx, snapshot, id)
	if err != nil {
		return err
	}
	if freed := snapshot.Catalog.Retention(id).Freed; freed != seen.snapshot.Catalog.Retention(id).Freed {
		// What has expired meanwhile counts on neither side.
		if seen.digest, err = v.session.digest(ctx, showingFrom(seen.snapshot, id, freed), id); err != nil {
			return err
		}
	}
	if found != seen.digest {
		err := sqlstate.Errorf(sqlstate.Conflict, "table %q was written by another after this transaction had read and then dropped or truncated it", snapshot.Catalog.TableByID(id).Name)
		err.Hint = "Stop the table's writers, and run the transaction again."
		return err
	}
	return nil
}

// digest sums up a table's rows, in any order. Between two corrections readings are only added, so their number stands for them.
func (s *Session) digest(ctx context.Context, snapshot backend.Snapshot, id catalog.TableID) (sum uint64, _ error) {
	if err := backend.CheckTables(snapshot.Catalog, id); err != nil {
		return 0, err
	}
	table, text := snapshot.Catalog.TableByID(id), "SELECT *"
	if table.Kind == catalog.SeriesTable {
		corrected, err := s.engine.config.Writer.LastCorrections(ctx, snapshot.Stamp)
		if err != nil {
			return 0, err
		}
		text, sum = "SELECT count(*)", uint64(corrected[id])
	}
	text += " FROM " + pgcatalog.PublicSchema + "." + pgcatalog.QuoteIdentifier(table.Name)
	tree, err := parse.One(text)
	if err != nil {
		return 0, err
	}
	bound, err := bind.Bind(nil, snapshot.Catalog, &parse.Statement{Text: text}, tree, nil)
	if err != nil {
		return 0, err
	}
	var encoded []byte
	err = s.queryUnhidden(ctx, snapshot, id, bound.Query, func(row []types.Value) error {
		encoded = encoded[:0]
		for i, value := range row {
			encoded = append(encoded, byte(i))
			if !value.IsNull() {
				encoded = append(types.AppendBinary(encoded, bound.Result[i].Type, value), 0xff)
			}
		}
		sum += maphash.Bytes(digestSeed, encoded)
		return nil
	})
	return sum, err
}

// queryUnhidden runs a query of one stored table, and includes what the table's retention hides.
func (s *Session) queryUnhidden(ctx context.Context, snapshot backend.Snapshot, id catalog.TableID, logical plan.Node, visit func([]types.Value) error, args ...types.Value) error {
	query, err := exec.Compile(nil, logical)
	if err != nil {
		return err
	}
	env := exec.Env{Functions: &builtin.Env{Zone: s.Zone()}, Reader: s.engine.config.Reader, Snapshot: unhidden(snapshot, id), Params: args, Memory: &s.entry.Memory}
	return query.Run(ctx, &env, func(rows [][]types.Value) error {
		for _, row := range rows {
			if err := visit(row); err != nil {
				return err
			}
		}
		return nil
	})
}

// unhidden returns a snapshot for reading one table, with what its retention hides.
func unhidden(snapshot backend.Snapshot, id catalog.TableID) backend.Snapshot {
	if retention := snapshot.Catalog.Retention(id); retention.Period != 0 {
		return showingFrom(snapshot, id, retention.Freed)
	}
	return snapshot
}

// showingFrom returns a snapshot for reading one table, in which only the times below cutoff are hidden.
func showingFrom(snapshot backend.Snapshot, id catalog.TableID, cutoff int64) backend.Snapshot {
	snapshot.Catalog = new(*snapshot.Catalog)
	snapshot.Catalog.Retentions = map[catalog.TableID]catalog.Retention{id: {Freed: cutoff}}
	return snapshot
}
