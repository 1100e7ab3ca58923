package define

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/settings"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

const refreshOption = "refresh"

func isRefresh(item *pg.Node) bool {
	return item.GetDefElem().Defname == refreshOption && item.GetDefElem().Defnamespace == ""
}

// createRefreshed carries out CREATE MATERIALIZED VIEW ... WITH (refresh = ...).
func (e *editor) createRefreshed(node *pg.CreateTableAsStmt) error {
	into := node.Into
	if into.SkipData {
		return sqlstate.NotSupported("a refreshed view WITH NO DATA")
	}
	if err := cmp.Or(e.catalog.CheckV7("a refreshed view"), e.createViewOf(node)); err != nil {
		return err
	}
	view := e.catalog.Views[into.Rel.Relname]
	for _, c := range view.Columns {
		if err := bind.CheckStorable(c.Type); err != nil {
			return err
		}
	}
	if _, err := bind.Refresh(e.catalog, view); err != nil {
		return err
	}
	e.catalog.AddRefresh(view, e.Now())
	return e.setRefreshOptions(view, slices.DeleteFunc(slices.Clone(into.Options), isViewOption), false)
}

func (e *editor) setRefreshOptions(view *catalog.View, options []*pg.Node, reset bool) (err error) {
	r := &view.Refresh
	for _, item := range options {
		switch option := item.GetDefElem(); {
		case option.Defname == changesOption && option.Defnamespace == "":
			period := catalog.DefaultViewChanges
			if !reset {
				period, err = settings.ParseRetention(changesOption, parse.Word(option.Arg))
			}
			if r.Rows.Feed.Period = period; err == nil && period == 0 {
				err = sqlstate.Errorf(pgerrcode.InvalidParameterValue, "a refreshed view always has a feed, so %s cannot be 0", changesOption)
			}
		case !isRefresh(item):
			err = sqlstate.NotSupported("setting %s on a refreshed view", option.Defname)
		case reset:
			err = sqlstate.Errorf(pgerrcode.InvalidParameterValue, "%s has no default", refreshOption)
		default:
			r.Every, err = settings.ParseRefresh(refreshOption, parse.Word(option.Arg))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// renameRefreshed renames such a view, or one of its columns.
func (e *editor) renameRefreshed(view *catalog.View, node *pg.RenameStmt) error {
	if node.RenameType != pg.ObjectType_OBJECT_COLUMN {
		view.Refresh.Rows.Name, view.Refresh.State.Name = node.Newname, node.Newname
		return e.renameView(view, node.Newname)
	}
	key := view.DeviceKey()
	if err := e.renameViewColumn(view, node.Subname, node.Newname); err != nil || slices.Equal(key, view.DeviceKey()) {
		return err
	}
	return sqlstate.NotSupported("changing whether a refreshed view has plant, line and device, which decides where its rows are stored,")
}
