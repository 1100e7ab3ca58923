package system

import (
	"time"

	"shoal/internal/sql/settings"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// refreshedRow is a row of shoal.refreshed_views.
type refreshedRow struct {
	*catalog.View
	catalog.RefreshState
	now int64
	// isLimited says that the reader is limited to plants.
	isLimited bool
}

func (r refreshedRow) trouble() string {
	if r.Failure == "" && r.At != 0 && r.Refresh.IsStale(r.RefreshState, r.now) {
		return "its refreshes are far behind"
	}
	if r.Failure != "" && r.isLimited {
		// The failure may quote any plant's values.
		return "its refreshes are failing, and an admin can see why"
	}
	return r.Failure
}

// listRefreshed leaves out the views that the caller may not read.
func listRefreshed(s Session) (list []refreshedRow, _ error) {
	who, isLimited := s.LimitedGrantee()
	var outage error
	for _, view := range s.Catalog().RefreshedViews() {
		if isLimited && !view.Readers.Has(who) {
			continue
		}
		var state catalog.RefreshState
		if outage == nil {
			state, outage = s.RefreshState(view)
		}
		if sqlstate.Is(outage, sqlstate.Unavailable) {
			// shoal status reads this while majorities are down.
			state.Failure = "its state cannot be read: " + sqlstate.From(outage).Message
		} else if outage != nil {
			return nil, outage
		}
		list = append(list, refreshedRow{view, state, s.Clock(), isLimited})
	}
	return list, nil
}

func refreshedViews() *View {
	// ifRefreshed is a column that is NULL until the view has been.
	ifRefreshed := func(name string, t types.Type, get func(refreshedRow) types.Value) field[refreshedRow] {
		return field[refreshedRow]{name, t, func(r refreshedRow) types.Value {
			if r.At == 0 {
				return types.Null()
			}
			return get(r)
		}}
	}
	// Those who are limited to plants get no figure that other plants' rows go into.
	ofAllPlants := func(f field[refreshedRow]) field[refreshedRow] {
		return field[refreshedRow]{f.name, f.dataType, func(r refreshedRow) types.Value {
			if r.isLimited {
				return types.Null()
			}
			return f.value(r)
		}}
	}
	return newView(catalog.ReadRole, listRefreshed,
		text("name", func(r refreshedRow) string { return r.Name }),
		text("refresh", func(r refreshedRow) string { return settings.FormatRetention(r.Refresh.Every) }),
		text("changes", func(r refreshedRow) string { return settings.FormatRetention(r.Refresh.Rows.Feed.Period) }),
		ifRefreshed("refreshed_at", types.Timestamptz, func(r refreshedRow) types.Value { return types.NewTimestamp(r.At) }),
		ifRefreshed("lag_seconds", types.Float8, func(r refreshedRow) types.Value { return types.NewFloat(float64(max(r.now-r.At, 0)) / 1e6) }),
		ofAllPlants(ifRefreshed("duration_ms", types.Float8, func(r refreshedRow) types.Value { return types.NewFloat(float64(r.Took) / float64(time.Millisecond)) })),
		ofAllPlants(ifRefreshed("rows", types.Int8, func(r refreshedRow) types.Value { return types.NewInt(r.Rows) })),
		id("node_id", func(r refreshedRow) topology.NodeID { return r.Node }),
		optional("error", refreshedRow.trouble),
	)
}
