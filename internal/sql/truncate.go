package sql

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/define"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

// TRUNCATE gives a table a new id, under which nothing is stored. That is a definition, which others see after the transaction's rows.
// So if it changes rows of tables that stay, the commit gives the id back and deletes the old rows together with those.

// truncation is the plan of a TRUNCATE.
type truncation struct {
	// The tables of readings or rejected readings, those that restart, and the rest.
	readings, restarted, rows []string
	cascades                  bool
	// needsChildren is set unless it only stands for a LOCK TABLE.
	needsChildren bool
	// named has the tables as they were planned, which decided the rights that it needs.
	named map[string]catalog.Purpose
}

func (p *planner) planTruncate(node *pg.TruncateStmt) error {
	names, err := p.withChildren(node.Relations, node.Behavior == pg.DropBehavior_DROP_CASCADE)
	if err != nil {
		return err
	}
	u, err := p.newTruncation(names, node.RestartSeqs)
	if err != nil {
		return err
	}
	u.cascades, u.needsChildren = node.Behavior == pg.DropBehavior_DROP_CASCADE, true
	p.changedTables = backend.NameTables(slices.Sorted(maps.Keys(u.named))...)
	p.run = func(x *execution) (string, error) { return "TRUNCATE TABLE", u.run(x, "TRUNCATE") }
	return nil
}

// withChildren adds the tables whose foreign keys refer to the named ones, which takes CASCADE.
func (p *planner) withChildren(names []*pg.Node, cascades bool) ([]*pg.Node, error) {
	names = slices.Clone(names)
	for i := 0; i < len(names); i++ {
		table := p.catalog.Tables[names[i].GetRangeVar().Relname]
		for j := 0; table != nil && j < len(table.Rules.References); j++ {
			child := table.Rules.References[j].Child
			if slices.ContainsFunc(names, func(name *pg.Node) bool { return name.GetRangeVar().Relname == child }) {
				continue
			}
			if !cascades {
				err := sqlstate.Errorf(pgerrcode.FeatureNotSupported, "cannot truncate a table referenced in a foreign key constraint")
				err.Hint = fmt.Sprintf("Truncate table %q at the same time, or use TRUNCATE ... CASCADE.", child)
				return nil, err
			}
			names = append(names, pg.MakeFullRangeVarNode(pgcatalog.PublicSchema, child, "", -1))
		}
	}
	return names, nil
}

func (p *planner) newTruncation(names []*pg.Node, restarts bool) (*truncation, error) {
	u := truncation{cascades: true, named: map[string]catalog.Purpose{}}
	role := catalog.WriteRole | catalog.EveryPlant
	for _, item := range names {
		name := item.GetRangeVar()
		table := p.catalog.Tables[name.Relname]
		if missing := bind.FindPublic(p.catalog, p.path, name); missing != nil && missing.Code != pgerrcode.UndefinedTable {
			return nil, missing
		} else if missing != nil || table == nil {
			// The binder says what is wrong with the name.
			_, err := p.planQuery(&pg.Node{Node: &pg.Node_DeleteStmt{DeleteStmt: &pg.DeleteStmt{Relation: name}}})
			return nil, cmp.Or[error](err, sqlstate.NotSupported("truncating or locking %q", name.Relname))
		}
		holds := p.catalog.PurposeOf(table)
		switch u.named[table.Name] = holds; {
		case holds == catalog.OfReadings, holds == catalog.OfFrozen:
			role, u.readings = catalog.AdminRole, append(u.readings, table.Name)
		case holds == catalog.OfRejected:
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
	before := plan.Map(u.readings, func(name string) *catalog.Table { return x.catalog.Tables[name] })
	var locked []catalog.Table
	err := x.editCatalog(audit.None, "", func(c *catalog.Catalog) error {
		locked = u.storedSeries(c)
		clear(stored)
		maps.Copy(stored, t.Emptied)
		return u.edit(c, stored)
	})
	if err != nil {
		return err
	}
	if t.Catalog != nil {
		t.Emptied = stored
	}
	if err := x.noteEmptied(locked); err != nil {
		return err
	}
	if u.cascades || len(before) == 0 || t.snapshot.Catalog == nil {
		return nil
	}
	return x.checkFrozenSince(before)
}

// storedSeries returns those of its tables of readings that others may have written to.
func (u *truncation) storedSeries(c *catalog.Catalog) (tables []catalog.Table) {
	for _, name := range u.readings {
		if table := c.Tables[name]; table != nil && table.Kind == catalog.SeriesTable && table.ID < catalog.FirstPrivateID {
			tables = append(tables, *table)
		}
	}
	return tables
}

// noteEmptied records how far the readings of some locked tables went, so that no sender's further try brings them back.
// A TRUNCATE of readings must work while ranges are down, so without a quick answer they are taken to have gone as far as they could.
func (x *execution) noteEmptied(locked []catalog.Table) error {
	const patience = 500 * time.Millisecond
	if len(locked) == 0 || x.catalog.ClusterVersion < version.V8 {
		return nil
	}
	snapshot, err := x.config().Reader.Snapshot(x.ctx)
	if err != nil {
		return err
	}
	asking, stop := context.WithTimeout(backend.Afresh(x.ctx), patience)
	defer stop()
	newest := map[string]int64{}
	for _, table := range locked {
		if newest[table.Name], err = x.config().Writer.NewestTime(asking, snapshot, table.ID); err != nil {
			newest[table.Name] = snapshot.Now + snapshot.Catalog.Settings.MaxFuture.Microseconds()
		}
	}
	return x.editPrivately(func(c *catalog.Catalog) error {
		for name, through := range newest {
			if table := c.Tables[name]; through != catalog.NoCutoff {
				table.Emptied = table.Emptied.And(catalog.Emptying{Stamp: snapshot.Stamp, Through: through})
			}
		}
		return nil
	})
}

// checkFrozenSince refuses to empty, without CASCADE, the buckets that a roll-up has frozen since the transaction's snapshot.
// It follows the locking of the tables, which stops the freezing.
func (x *execution) checkFrozenSince(emptied []*catalog.Table) error {
	newest, err := x.config().Reader.Snapshot(x.ctx)
	for i := 0; i < len(emptied) && err == nil; i++ {
		if stored := newest.Catalog.TableByID(emptied[i].ID); stored != nil {
			err = define.Truncate(newest.Catalog.Clone(), stored.Name, false)
		}
	}
	return err
}

// edit empties the tables, and adds the plain ones to emptied.
func (u *truncation) edit(c *catalog.Catalog, emptied map[catalog.TableID]catalog.TableID) error {
	// Another table may have taken a name while the statement waited for its lock.
	for name, planned := range u.named {
		stays := func(r catalog.Reference) bool {
			_, named := u.named[r.Child]
			return !named
		}
		if table := c.Tables[name]; table != nil && (c.PurposeOf(table) != planned || u.needsChildren && slices.ContainsFunc(table.Rules.References, stays)) {
			return sqlstate.LostConflict()
		}
	}
	for _, name := range u.readings {
		if err := define.Truncate(c, name, u.cascades); err != nil {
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
