package catalog

import (
	"maps"
	"slices"
)

// A grant stands for the tables that it opened when it was given. A definition after which it would open another ends it.
// So a stored grant always opens just what GRANT would, and a backup needs no more than that statement.

// opening is a table or a view with grants, and the tables that those open.
type opening struct {
	name    string
	id      TableID
	readers Readers
	tables  []*Table
}

// Openings is what the grants of a catalog open. Later edits of that catalog do not change it.
type Openings struct {
	byName map[string]opening
	byID   map[TableID]opening
}

// Openings returns what the grants open.
func (c *Catalog) Openings() Openings {
	all := Openings{byName: map[string]opening{}, byID: map[TableID]opening{}}
	for _, name := range append(namesOf(c.Tables), namesOf(c.Views)...) {
		if readers := *c.ReadersOf(name); readers != nil {
			o := opening{name, c.relation(name).id(), readers, c.closedTablesOf(name)}
			all.byName[name], all.byID[o.id] = o, o
		}
	}
	return all
}

// closedTablesOf returns copies of the tables that someone who is limited to plants needs a grant for, to read a table or a view.
func (c *Catalog) closedTablesOf(name string) (tables []*Table) {
	seen := map[string]bool{}
	for queue := []string{name}; len(queue) > 0; queue = queue[1:] {
		if seen[queue[0]] {
			continue
		}
		seen[queue[0]] = true
		switch table, view := c.Tables[queue[0]], c.Views[queue[0]]; {
		case table != nil && !table.IsByPlant():
			tables = append(tables, new(*table))
		case view.IsRefreshed():
			tables = append(tables, new(view.Refresh.Rows))
		case view != nil:
			queue = append(queue, slices.Sorted(maps.Keys(view.Uses))...)
		}
	}
	return tables
}

// opens reports whether someone's grant on a later version of a relation already opened a table.
// A table or view keeps its id when it is renamed, and its name when it is emptied or stored again.
func (all Openings) opens(later opening, who Grantee, table *Table) bool {
	o, found := all.byID[later.id]
	if !found {
		o = all.byName[later.name]
	}
	return slices.Contains(o.readers, who) && slices.ContainsFunc(o.tables, func(t *Table) bool { return t.ID == table.ID || t.Name == table.Name })
}

// WidenedGrant is the grants on a table or view that would open a table which they did not.
type WidenedGrant struct {
	Relation, Opens string
	Readers         Readers
}

// WidenedGrants lists, by name, the grants that open a table which they did in none of some earlier states.
func (c *Catalog) WidenedGrants(earlier ...Openings) (widened []WidenedGrant) {
	now := c.Openings().byName
	for _, name := range slices.Sorted(maps.Keys(now)) {
		o, w := now[name], WidenedGrant{Relation: name}
		for _, who := range c.Living(o.readers) {
			isNew := func(table *Table) bool {
				return !slices.ContainsFunc(earlier, func(all Openings) bool { return all.opens(o, who, table) })
			}
			if i := slices.IndexFunc(o.tables, isNew); i >= 0 {
				w.Opens, w.Readers = o.tables[i].Name, append(w.Readers, who)
			}
		}
		if w.Readers != nil {
			widened = append(widened, w)
		}
	}
	return widened
}
