package define

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/timeline"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

const rollupNoun = "materialized view"

// nounOf returns what statements call the relation with a name.
func (e *editor) nounOf(name string) string {
	switch {
	case e.catalog.FrozenTable(name) != nil, e.catalog.Views[name].IsRefreshed():
		return rollupNoun
	case e.catalog.Views[name] != nil:
		return "view"
	}
	return "table"
}

// timescaleOption returns the name of an option in TimescaleDB's namespace, or "".
func timescaleOption(option *pg.DefElem) string {
	if option.Defnamespace == "timescaledb" || option.Defnamespace == "tsdb" {
		return option.Defname
	}
	return ""
}

func isContinuous(item *pg.Node) bool {
	on, _ := parse.Flag(item.GetDefElem())
	return on && timescaleOption(item.GetDefElem()) == "continuous"
}

func (e *editor) createRollup(node *pg.CreateTableAsStmt) error {
	into := node.Into
	name := into.Rel.Relname
	switch err := e.checkNewRelation(into.Rel); {
	case err != nil:
		return err
	case !slices.ContainsFunc(into.Options, isContinuous) && !slices.ContainsFunc(into.Options, isRefresh):
		err := sqlstate.NotSupported("CREATE MATERIALIZED VIEW without WITH (timescaledb.continuous)")
		err.Hint = "Add that option for a roll-up of readings, or WITH (refresh = '1s') for any query that is to be run again and again."
		return err
	case e.exists(name):
		return e.skipIf(node.IfNotExists, errExists(name))
	case !slices.ContainsFunc(into.Options, isContinuous):
		return e.createRefreshed(node)
	}
	if err := cmp.Or(e.checkFrozenName(name), e.createViewOf(node)); err != nil {
		return err
	}
	rollup, err := bind.Rollup(e.catalog, e.catalog.Views[name])
	if err != nil {
		return err
	}
	if err := cmp.Or(e.checkBucket(rollup), e.checkSummaries(rollup)); err != nil {
		return err
	}
	e.catalog.Adopt(rollup.Source, e.Now())
	if freed := e.catalog.Retention(rollup.Source.ID).Freed; freed != catalog.NoCutoff {
		e.notices = append(e.notices, fmt.Sprintf("%s starts at %s, because %s has given up older readings; its first bucket may lack some",
			name, types.Format(types.Timestamptz, types.NewTimestamp(freed), nil), rollup.Source.Name))
	}
	frozen := e.catalog.AddFrozen(name, rollup.Source.ID)
	if view := e.catalog.Views[name]; !view.Revised && e.catalog.ClusterVersion >= version.V8 {
		spellOutOrigins(e.catalog, view)
	}
	return e.setFirstOptions(frozen, slices.DeleteFunc(slices.Clone(into.Options), func(item *pg.Node) bool { return isViewOption(item) || isContinuous(item) }))
}

// createViewOf makes the view of a materialized one.
func (e *editor) createViewOf(node *pg.CreateTableAsStmt) error {
	return e.createView(&pg.ViewStmt{
		View: node.Into.Rel, Aliases: node.Into.ColNames, Query: node.Query, WithCheckOption: pg.ViewCheckOption_NO_CHECK_OPTION,
		Options: slices.DeleteFunc(slices.Clone(node.Into.Options), func(item *pg.Node) bool { return !isViewOption(item) }),
	})
}

func isViewOption(item *pg.Node) bool {
	option := item.GetDefElem()
	return option.Defnamespace == catalog.SeenColumnsOption || option.Defname == catalog.FunctionsOption
}

func (e *editor) checkFrozenName(view string) error {
	switch name := catalog.FrozenPrefix + view; {
	case len(name) > catalog.MaxNameBytes:
		return sqlstate.Errorf(pgerrcode.NameTooLong, "the name of a roll-up can have at most %d bytes", catalog.MaxNameBytes-len(catalog.FrozenPrefix))
	case e.exists(name):
		return errExists(name)
	}
	return nil
}

// checkBucket raises now the error of a width or a zone that every query would.
func (e *editor) checkBucket(r *plan.Rollup) error {
	time := r.Columns[catalog.TimeColumn]
	bucket := plan.Substitute(r.Bucket, map[plan.ColumnID]plan.Expr{time.ID: plan.Const{Value: types.NewTimestamp(e.Now()), Type: time.Type}})
	start, err := e.Evaluate(&plan.Values{Columns: []plan.Column{time}, Rows: [][]plan.Expr{{bucket}}})
	if err == nil && start.IsNull() {
		return sqlstate.Errorf(pgerrcode.InvalidParameterValue, "an argument of a roll-up's time_bucket cannot be NULL")
	}
	return err
}

// checkSummaries does the same for the method of a time_weight. The nodes of older releases cannot freeze summaries.
func (e *editor) checkSummaries(r *plan.Rollup) error {
	for _, state := range r.States {
		if err := e.catalog.CheckV7(state.Func.String() + " in a roll-up"); err != nil && state.Func.SumsUpSignal() {
			return err
		}
		if state.Func != plan.TimeWeight {
			continue
		}
		method, err := e.Evaluate(&plan.Values{Columns: []plan.Column{{ID: state.Result.ID, Type: types.Text}}, Rows: [][]plan.Expr{state.Args[:1]}})
		if err == nil {
			_, err = timeline.IsLinear(method.Text())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *editor) alterMaterialized(node *pg.AlterTableStmt) (err error) {
	name := node.Relation.Relname
	switch missing := e.missing(node.Relation); {
	case missing != nil:
		return e.skipIf(node.MissingOk, missing)
	case e.nounOf(name) != rollupNoun:
		return sqlstate.Errorf(pgerrcode.WrongObjectType, "%q is not a %s", name, rollupNoun)
	}
	for i := 0; err == nil && i < len(node.Cmds); i++ {
		command := node.Cmds[i].GetAlterTableCmd()
		switch resets := command.Subtype == pg.AlterTableType_AT_ResetRelOptions; {
		case command.Subtype != pg.AlterTableType_AT_SetRelOptions && !resets:
			err = sqlstate.NotSupported("ALTER MATERIALIZED VIEW other than RENAME, SET (...) and RESET (...) (%s)", words(command.Subtype, "AT_"))
		case e.catalog.Views[name].IsRefreshed():
			err = e.setRefreshOptions(e.catalog.Views[name], command.Def.GetList().GetItems(), resets)
		default:
			err = e.alterOptions(e.catalog.FrozenTable(name), command)
		}
	}
	return err
}

// needlessOptions are those of TimescaleDB that trade speed against freshness or space.
var needlessOptions = []string{"materialized_only", "create_group_indexes", "finalized", "chunk_interval", "chunk_time_interval", "enable_columnstore", "segmentby", "orderby"}

func (e *editor) skipRollupOption(option *pg.DefElem) error {
	name := timescaleOption(option)
	if !slices.Contains(needlessOptions, name) && !strings.HasPrefix(name, "compress") {
		return sqlstate.NotSupported("setting %s on a roll-up", option.Defname)
	}
	e.notices = append(e.notices, name+" has no effect, because a roll-up is always up to date and compressed")
	return nil
}

// renameRollup renames the frozen table too.
func (e *editor) renameRollup(frozen *catalog.Table, node *pg.RenameStmt) error {
	view := e.catalog.Views[frozen.RollupName()]
	if node.RenameType == pg.ObjectType_OBJECT_COLUMN {
		return e.renameViewColumn(view, node.Subname, node.Newname)
	}
	if e.exists(node.Newname) {
		return errExists(node.Newname)
	}
	if err := e.checkFrozenName(node.Newname); err != nil {
		return err
	}
	if users := e.viewsOf(frozen.Name); len(users) > 0 {
		return sqlstate.NotSupported("renaming %s, which the view %s uses,", frozen.Name, users[0].Name)
	}
	return e.followedBy(view.Name, node.Newname, asWritten, func() {
		e.moveTable(frozen, catalog.FrozenPrefix+node.Newname)
		e.moveView(view, node.Newname)
	})
}

// emptyRollups follows the emptying of their table, whose id was old. It takes cascade to lose more than that table had.
func emptyRollups(c *catalog.Catalog, table *catalog.Table, old catalog.TableID, cascade bool) error {
	for _, frozen := range c.FrozenTables(old) {
		if _, outlasts := c.Freezes[frozen.ID]; outlasts && !cascade {
			err := sqlstate.Errorf(pgerrcode.DependentObjectsStillExist, "cannot truncate %s because the roll-up %s may keep buckets whose readings have expired", table.Name, frozen.RollupName())
			err.Hint = "Use TRUNCATE ... CASCADE to empty the roll-up too."
			return err
		}
		c.Empty(frozen)
		frozen.Source = table.ID
	}
	return nil
}

func errFrozenTable(frozen *catalog.Table) error {
	return sqlstate.Errorf(pgerrcode.WrongObjectType, "%q belongs to the roll-up %q, and changes only with that", frozen.Name, frozen.RollupName())
}
