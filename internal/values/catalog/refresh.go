package catalog

import (
	"cmp"
	"slices"
	"time"

	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// Refresh says that a view's rows are stored, and worked out again and again. The zero Refresh is that of any other view.
// Its two tables have no names of their own, so only the view leads to them. It needs cluster version 7.
type Refresh struct {
	Every time.Duration
	// Rows has the view's columns, and then a hidden one that ends its key. It always has a Feed.
	Rows Table
	// State has the one row of a RefreshState.
	State Table
	// Filled is set once a refresh has been saved.
	Filled bool `json:",omitzero"`
	// Zone names the one in which the query runs, unless that is UTC. It needs cluster version 8.
	Zone string `json:",omitzero"`
}

// DefaultViewChanges is the period of a refreshed view's feed, unless it is given another.
const DefaultViewChanges = time.Hour

// IsRefreshed reports whether the view has a Refresh.
func (v *View) IsRefreshed() bool { return v != nil && v.Refresh.Rows.ID != 0 }

// DeviceKey returns the positions of the view's texts plant, line and device, or nil unless it has all three.
func (v *View) DeviceKey() (key []int) {
	for _, name := range [...]string{"plant", "line", "device"} {
		at := slices.IndexFunc(v.Columns, func(c Column) bool { return c.Name == name && (c.Type == types.Text || c.Type == types.Varchar) })
		if at < 0 {
			return nil
		}
		key = append(key, at)
	}
	return key
}

// AddRefresh gives a view its tables.
func (c *Catalog) AddRefresh(view *View, now int64) {
	rows := Table{ID: c.NewID(), Name: view.Name, Kind: GlobalTable, Feed: Feed{Period: DefaultViewChanges, Since: now}}
	if rows.PrimaryKey = view.DeviceKey(); rows.PrimaryKey != nil {
		rows.Kind = RowTable
	}
	rows.Columns = append(slices.Clone(view.Columns), Column{Name: "row_id", Type: types.Bytea, Hidden: true})
	rows.PrimaryKey = append(rows.PrimaryKey, len(view.Columns))
	for _, at := range rows.PrimaryKey {
		rows.Columns[at].NotNull = true
	}
	state := Table{ID: c.NewID(), Name: view.Name, Kind: GlobalTable, PrimaryKey: []int{0}}
	for _, name := range [...]string{"key", "stamp", "at", "took", "rows", "node"} {
		state.Columns = append(state.Columns, Column{Name: name, Type: types.Int8})
	}
	state.Columns = append(state.Columns, Column{Name: "failure", Type: types.Text})
	view.Refresh = Refresh{Rows: rows, State: state}
}

// RefreshedViews lists them, oldest first.
func (c *Catalog) RefreshedViews() (views []*View) {
	for _, view := range c.Views {
		if view.IsRefreshed() {
			views = append(views, view)
		}
	}
	slices.SortFunc(views, func(a, b *View) int { return cmp.Compare(a.ID, b.ID) })
	return views
}

// tableByID returns one of the view's own tables, or nil.
func (v *View) tableByID(id TableID) *Table {
	switch {
	case !v.IsRefreshed():
	case id == v.Refresh.Rows.ID:
		return &v.Refresh.Rows
	case id == v.Refresh.State.ID:
		return &v.Refresh.State
	}
	return nil
}

// RefreshState is what is saved with each refresh of a view.
type RefreshState struct {
	// Stamp and At are those of the snapshot that the view shows, or 0.
	Stamp topology.Stamp
	At    int64
	Took  time.Duration
	Rows  int64
	// Node has made the last attempt, and Failure is empty unless that failed.
	Node    topology.NodeID
	Failure string
}

// A view is stale once its next refresh is overdue by failingGrace, if the last has failed. Otherwise it gets behindGrace
// or its own period, and a few times what a refresh takes. Both outlast a change of the node that refreshes.
const failingGrace, behindGrace = 5 * time.Second, 15 * time.Second

func (r *Refresh) overdue(at, now int64) time.Duration {
	return time.UnixMicro(now).Sub(time.UnixMicro(at)) - r.Every
}

// MayBeStale reports whether a view that has been refreshed at some time can be stale by now.
func (r *Refresh) MayBeStale(at, now int64) bool { return r.overdue(at, now) > failingGrace }

// IsStale reports whether a view is failing or far behind.
func (r *Refresh) IsStale(s RefreshState, now int64) bool {
	const refreshes = 4
	return r.MayBeStale(s.At, now) && (s.Failure != "" || r.overdue(s.At, now) > max(behindGrace, r.Every)+refreshes*s.Took)
}

// Row returns the state as it is stored.
func (s RefreshState) Row() []types.Value {
	n := types.NewInt
	return []types.Value{n(0), n(int64(s.Stamp)), n(s.At), n(int64(s.Took)), n(s.Rows), n(int64(s.Node)), types.NewText(s.Failure)}
}

// RefreshStateOf undoes Row.
func RefreshStateOf(row []types.Value) RefreshState {
	return RefreshState{topology.Stamp(row[1].Int()), row[2].Int(), time.Duration(row[3].Int()), row[4].Int(), topology.NodeID(row[5].Int()), row[6].Text()}
}
