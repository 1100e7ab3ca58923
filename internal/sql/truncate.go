package sql

import (
	"cmp"
	"context"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/define"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// TRUNCATE gives a table a new id, under which nothing is stored. That is a definition, which others see after the transaction's rows.
// So if it changes rows of tables that stay, the commit gives the id back and deletes the old rows together with those.

// truncation is the plan of a TRUNCATE.
type truncation struct {
	// The tables of readings or rejected readings, those that restart, and the rest.
	readings, restarted, rows []string
}

func (p *planner) planTruncate(node *pg.TruncateStmt) error {
	u, err := p.newTruncation(node.Relations, node.RestartSeqs)
	p.run = func(x *execution) (string, error) { return "TRUNCATE TABLE", u.run(x, "TRUNCATE") }
	return err
}

func (p *planner) newTruncation(names []*pg.Node, restarts bool) (*truncation, error) {
	var u truncation
	role := catalog.WriteRole | catalog.EveryPlant
	for _, item := range names {
		name := item.GetRangeVar()
		table := p.catalog.Tables[name.Relname]
		if table == nil || cmp.Or(name.Schemaname, pgcatalog.PublicSchema) != pgcatalog.PublicSchema {
			// The binder says what is wrong with the name.
			_, err := p.planQuery(&pg.Node{Node: &pg.Node_DeleteStmt{DeleteStmt: &pg.DeleteStmt{Relation: name}}})
			return nil, cmp.Or[error](err, sqlstate.NotSupported("truncating or locking %q", name.Relname))
		}
		switch {
		case table.Kind == catalog.SeriesTable:
			role, u.readings = catalog.AdminRole, append(u.readings, table.Name)
		case p.catalog.Owner(table) != nil:
			u.readings = append(u.readings, table.Name)
		case restarts && define.HasSequence(table):
			u.restarted = append(u.restarted, table.Name)
		default:
			u.rows = append(u.rows, table.Name)
		}
	}
	p.role, p.needs = role, bind.NeedsData
	return &u, nil
}

func (u *truncation) run(x *execution, command string) error {
	if err := x.checkWritable(command); err != nil {
		return err
	}
	t, stored := &x.session.transaction, map[catalog.TableID]catalog.TableID{}
	err := x.editCatalog(func(c *catalog.Catalog) error {
		clear(stored)
		maps.Copy(stored, t.emptied)
		return u.edit(c, stored)
	})
	if err == nil && t.catalog != nil {
		t.emptied = stored
	}
	return err
}

// edit empties the tables, and adds the plain ones to emptied.
func (u *truncation) edit(c *catalog.Catalog, emptied map[catalog.TableID]catalog.TableID) error {
	for _, name := range u.readings {
		if err := define.Truncate(c, name); err != nil {
			return err
		}
	}
	for _, name := range u.restarted {
		if err := define.Restart(name)(c); err != nil {
			return err
		}
	}
	for _, name := range u.rows {
		table := c.Tables[name]
		if table == nil {
			return sqlstate.LostConflict()
		}
		stored := cmp.Or(emptied[table.ID], table.ID)
		if c.Empty(table); stored < catalog.FirstPrivateID {
			emptied[table.ID] = stored
		}
	}
	return nil
}

// deleteEmptied gives the truncated tables their ids back, and adds the deletion of their rows to the writes. Their locks keep those rows as they are.
func (v *saver) deleteEmptied(ctx context.Context) error {
	ids := maps.Clone(v.emptied)
	maps.DeleteFunc(ids, func(private, _ catalog.TableID) bool { return v.catalog.TableByID(private) == nil })
	stays := func(m backend.Mutation) bool {
		return m.Table < catalog.FirstPrivateID && v.catalog.TableByID(m.Table) != nil
	}
	if len(ids) == 0 || !slices.ContainsFunc(v.writes.log, stays) {
		return nil
	}
	backend.TimesheetOf(ctx).ExpectManySteps()
	snapshot, err := v.config.Reader.Snapshot(ctx)
	if err != nil {
		return err
	}
	v.draft, v.truncated = v.draft.Renumbered(ids), slices.Sorted(maps.Values(ids))
	added := slices.DeleteFunc(slices.Clone(v.writes.mutations()), func(m backend.Mutation) bool { return ids[m.Table] == 0 })
	v.writes.discard(func(id catalog.TableID) bool { return ids[id] != 0 })
	for _, id := range v.truncated {
		stored := v.base.TableByID(id)
		err := v.session.queryUnhidden(ctx, snapshot, id, bind.Rows(stored), func(row []types.Value) error {
			key, excess := identify(stored, row), excessOf(row)
			v.writes.setRow(key, backend.Mutation{Old: []types.Value{}, Seen: snapshot.Stamp, StoredExcess: excess})
			return v.session.charge(rowBytes + len(key.key) + excess)
		})
		if sqlstate.Is(err, sqlstate.PastLimit) {
			tooLarge := sqlstate.Errorf(sqlstate.PastLimit, "table %q is too large to truncate in a transaction that changes rows of other tables", stored.Name)
			tooLarge.Hint = "Change those in a transaction of their own."
			return tooLarge
		} else if err != nil {
			return err
		}
	}
	for _, m := range added {
		m.Table = ids[m.Table]
		v.writes.setRow(mutationID(&m), m)
	}
	return nil
}
