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
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

const refreshOption, zoneOption = "refresh", "timezone"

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
	options := slices.DeleteFunc(slices.Clone(into.Options), isViewOption)
	zone, i := e.Zone, slices.IndexFunc(options, func(item *pg.Node) bool { return item.GetDefElem().Defname == zoneOption })
	if e.Source.Restored {
		// A backup names any other zone.
		zone = nil
	}
	if i >= 0 {
		var err error
		if zone, err = types.ParseZoneSetting(parse.Word(options[i].GetDefElem().Arg)); err != nil {
			return err
		}
		options = slices.Delete(options, i, i+1)
	}
	return cmp.Or(e.setRefreshZone(view, zone), e.setRefreshOptions(view, options, false))
}

// setRefreshZone has a view's query run in a zone.
func (e *editor) setRefreshZone(view *catalog.View, zone *types.Zone) error {
	if offset, isFixed := zone.Fixed(); isFixed && offset == 0 {
		return nil
	}
	if e.catalog.ClusterVersion < version.V8 {
		err := sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "a refreshed view can run in the time zone %s only after shoal upgrade finalize", zone.Name())
		err.Hint = "Until then, SET timezone = 'UTC' first, and name the zone in the query, as in ts AT TIME ZONE 'Europe/Berlin'."
		return err
	}
	view.Refresh.Zone = zone.Name()
	return nil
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
