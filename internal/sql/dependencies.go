package sql

import (
	"reflect"
	"sync/atomic"

	"shoal/internal/values/catalog"
	"shoal/internal/values/version"
)

// dependencies is all that a plan took from its catalog. Any goroutine may use it.
type dependencies struct {
	relations map[string]relation
	cluster   version.Cluster
	// checked is a later version of the catalog that is known to agree.
	checked atomic.Uint64
}

// relation is what a name stands for.
type relation struct {
	table *catalog.Table
	view  *catalog.View
	// frozen has the tables of the table's roll-ups.
	frozen []*catalog.Table
}

func relationIn(c *catalog.Catalog, name string) relation {
	r := relation{table: c.Tables[name], view: c.Views[name]}
	if r.table != nil && r.table.Kind == catalog.SeriesTable && len(c.Views) > 0 {
		r.frozen = c.FrozenTables(r.table.ID)
	}
	return r
}

func newDependencies(c *catalog.Catalog, names []string) *dependencies {
	d := &dependencies{relations: map[string]relation{}, cluster: c.ClusterVersion}
	for _, name := range names {
		d.add(c, name)
	}
	return d
}

func (d *dependencies) add(c *catalog.Catalog, name string) {
	if _, known := d.relations[name]; known {
		return
	}
	r := relationIn(c, name)
	d.relations[name] = r
	if r.view != nil {
		for used := range r.view.Uses {
			d.add(c, used)
		}
	}
}

func (d *dependencies) has(name string) bool {
	_, found := d.relations[name]
	return found
}

// fits reports whether planning the statement against c would give the same plan.
func (s *statement) fits(c *catalog.Catalog) bool {
	if c.Version != privateVersion && c.Version == s.version {
		return true
	}
	return s.dependencies != nil && s.dependencies.cluster == c.ClusterVersion && s.dependencies.holdIn(c)
}

// holdIn reports whether every name stands for the same in c.
func (d *dependencies) holdIn(c *catalog.Catalog) bool {
	if checked := d.checked.Load(); checked == c.Version && checked != 0 {
		return true
	}
	for name, r := range d.relations {
		if !reflect.DeepEqual(r, relationIn(c, name)) {
			return false
		}
	}
	if c.Version != privateVersion {
		d.checked.Store(c.Version)
	}
	return true
}
