package sql

import (
	"cmp"
	"fmt"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/audit"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/define"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/settings"
	"shoal/internal/sql/system"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

func (p *planner) planRefresh(node *pg.RefreshMatViewStmt) error {
	if node.SkipData {
		return sqlstate.NotSupported("emptying a materialized view with REFRESH ... WITH NO DATA")
	}
	if missing := bind.FindPublic(p.catalog, p.path, node.Relation); missing != nil {
		return missing
	}
	name := pgcatalog.QuoteIdentifier(node.Relation.Relname)
	p.role, p.needs = catalog.AdminRole, bind.NeedsData
	p.run = func(x *execution) (string, error) {
		if view := x.catalog.Views[node.Relation.Relname]; view.IsRefreshed() {
			return "REFRESH MATERIALIZED VIEW", x.refreshNow(view)
		}
		_, err := system.FindRollup(x.catalog, name)
		if err == nil {
			x.Notice(system.NoRefresh)
		}
		return "REFRESH MATERIALIZED VIEW", err
	}
	return nil
}

// planCall plans a CALL of the one procedure, as a query whose row nobody sees.
func (p *planner) planCall(tree *pg.Node) error {
	call := tree.GetCallStmt().Funccall
	if names := parse.Names(call.Funcname); names[len(names)-1] != "refresh_continuous_aggregate" {
		return parse.RefuseStatement(tree)
	}
	_, err := p.planQuery(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
		Op: pg.SetOperation_SETOP_NONE, TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(&pg.Node{Node: &pg.Node_FuncCall{FuncCall: call}}, -1)},
	}}})
	query := p.run
	p.columns, p.run = nil, func(x *execution) (string, error) {
		return "CALL", x.divert(query, func([]types.Value) error { return nil })
	}
	return err
}

// Notice implements system.Session.
func (x *execution) Notice(message string) { x.notice("%s", message) }

// Define implements system.Session.
func (x *execution) Define(text string) error {
	tree, err := parse.One(text)
	if err == nil {
		err = cmp.Or(x.Audit(audit.Definition), x.checkWritable(define.Tag(tree)))
	}
	if err != nil {
		return err
	}
	return x.applyDefinition(&define.Statement{Tree: tree}, x.editPrivately)
}

// checkRollupsFollow refuses a DELETE that would leave in a roll-up some of the readings that it is meant for.
func (c *change) checkRollupsFollow(x *execution) error {
	cutoff := x.snapshot.Cutoff(c.Table.ID)
	for i := 0; cutoff != catalog.NoCutoff && i < len(c.Hidden); i++ {
		// A longer retention would show again the buckets that the roll-up's own only hides.
		shown := x.snapshot
		x.snapshot = unhide(shown, x.catalog.FrozenTable(c.Hidden[i].Rollup).ID)
		earliest, err := x.queryRow(c.Hidden[i].Query)
		if x.snapshot = shown; err != nil {
			return err
		}
		if earliest != nil && earliest[0].Int() < cutoff {
			err := sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "the DELETE reaches back to expired readings, which the roll-up %q has frozen; nothing was deleted", c.Hidden[i].Rollup)
			since := "'" + types.Format(types.Timestamptz, types.NewTimestamp(cutoff), x.env.Zone) + "'"
			if r := x.catalog.Retention(c.Table.ID); cutoff > r.Freed {
				since = "now() - interval '" + settings.FormatRetention(r.Period) + "'"
			}
			err.Hint = fmt.Sprintf("Add AND %s > %s. To take whole buckets out of the roll-up, delete from %s.",
				pgcatalog.QuoteIdentifier(c.Table.Columns[catalog.TimeColumn].Name), since, pgcatalog.QuoteIdentifier(catalog.FrozenPrefix+c.Hidden[i].Rollup))
			return err
		}
	}
	return nil
}
