package sql

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/define"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/catalog"
)

// planTruncate empties tables of readings, and of rejected readings, by a change to the catalog.
// Any other table gets a DELETE, which commits atomically with the transaction's other rows.
func (p *planner) planTruncate(node *pg.TruncateStmt) error {
	var deletes []func(*execution) (string, error)
	var emptied []string
	role := catalog.WriteRole
	for _, item := range node.Relations {
		name := item.GetRangeVar()
		table := p.catalog.Tables[name.Relname]
		if table != nil && cmp.Or(name.Schemaname, pgcatalog.PublicSchema) == pgcatalog.PublicSchema &&
			(table.Kind == catalog.SeriesTable || p.catalog.Owner(table) != nil) {
			emptied = append(emptied, table.Name)
			if table.Kind == catalog.SeriesTable {
				role = catalog.AdminRole
			}
			continue
		}
		if _, err := p.planQuery(&pg.Node{Node: &pg.Node_DeleteStmt{DeleteStmt: &pg.DeleteStmt{Relation: name}}}); err != nil {
			return err
		}
		if node.RestartSeqs && define.HasSequence(table) {
			p.run = func(x *execution) (string, error) { return "", x.emptyBy(define.Restart(table.Name)) }
		}
		deletes = append(deletes, p.run)
	}
	if len(emptied) > 0 {
		deletes = append(deletes, func(x *execution) (string, error) { return "", x.truncate(emptied) })
	}
	p.role, p.needs = role, bind.NeedsData
	p.run = func(x *execution) (string, error) {
		last := x.last
		defer func() { x.last = last }()
		// Several tables are emptied together, when the transaction commits.
		x.last = last && len(deletes) == 1
		for _, run := range deletes {
			if _, err := run(x); err != nil {
				return "", err
			}
		}
		return "TRUNCATE TABLE", nil
	}
	return nil
}

func (x *execution) truncate(names []string) error {
	return x.emptyBy(func(c *catalog.Catalog) error {
		for _, name := range names {
			if err := define.Truncate(c, name); err != nil {
				return err
			}
		}
		return nil
	})
}

func (x *execution) emptyBy(edit func(*catalog.Catalog) error) error {
	if err := x.checkWritable("TRUNCATE"); err != nil {
		return err
	}
	if x.alone() {
		return x.ChangeCatalog(edit)
	}
	return x.editPrivately(edit)
}
