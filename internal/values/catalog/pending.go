package catalog

import (
	"fmt"
	"slices"
	"strings"
)

// Pending is a commit that is storing its rows and readings, and will then store its
// definitions. It never changes.
type Pending struct {
	// Subjects are what no other definition may touch meanwhile.
	Subjects []Subject
	// Tables are the new ones. They take writes, but no statement can name them yet.
	Tables []*Table `json:",omitempty"`
	// Precious lists those of them that may come to hold the only copy of rows which the commit deletes or changes.
	Precious []TableID `json:",omitempty"`
	// Until is when the commit is taken to have died, in Unix microseconds.
	Until int64
}

// AddPending records a commit under a key, with the tables of its draft that have the given ids.
func (c *Catalog) AddPending(key uint64, p Pending, d Draft, ids []TableID) {
	for _, name := range d.relations() {
		if table := d.Edited.Tables[name]; table != nil && slices.Contains(ids, table.ID) {
			p.Tables = append(p.Tables, table)
			c.SetRetention(table.ID, d.Edited.Retention(table.ID))
		}
	}
	if c.Pending == nil {
		c.Pending = map[uint64]*Pending{}
	}
	c.Pending[key] = &p
}

func (c *Catalog) pendingTable(id TableID) *Table {
	for _, p := range c.Pending {
		if i := slices.IndexFunc(p.Tables, func(table *Table) bool { return table.ID == id }); i >= 0 {
			return p.Tables[i]
		}
	}
	return nil
}

// Claimed returns one of the subjects that a pending commit has, or "".
func (c *Catalog) Claimed(subjects []Subject) Subject {
	for _, p := range c.Pending {
		if i := slices.IndexFunc(subjects, func(s Subject) bool { return slices.Contains(p.Subjects, s) }); i >= 0 {
			return subjects[i]
		}
	}
	return ""
}

// Abandon ends a pending commit without its definitions. Its new tables are dropped, except that the
// precious ones get names of their own if its rows may have been saved. It returns those names.
func (c *Catalog) Abandon(key uint64, rowsMayBeSaved bool) (kept []string) {
	p := c.Pending[key]
	if p == nil {
		return nil
	}
	delete(c.Pending, key)
	for _, table := range p.Tables {
		delete(c.Retentions, table.ID)
		if rowsMayBeSaved && slices.Contains(p.Precious, table.ID) {
			kept = append(kept, c.keepUnfinished(*table))
		}
	}
	return kept
}

// keepUnfinished adds a table under a free name, with no tie to any other.
func (c *Catalog) keepUnfinished(table Table) string {
	meant, taken := table.Name, func(name string) bool { _, exists := c.relation(name).columns(); return exists }
	for number := table.ID; table.Name == meant || taken(table.Name) || taken(RejectedPrefix+table.Name); number++ {
		name := fmt.Sprintf("unfinished_%d_%s", number, meant)
		table.Name = strings.ToValidUTF8(name[:min(len(name), MaxNameBytes-len(RejectedPrefix))], "")
	}
	table.Columns, table.Rejected, table.Text = slices.Clone(table.Columns), 0, 0
	for i := range table.Columns {
		if column := &table.Columns[i]; column.Sequence != nil {
			column.Sequence, column.Default = nil, ""
		}
	}
	c.Tables[table.Name] = &table
	if table.Kind == SeriesTable {
		c.AddRejected(&table, c.NewID())
	}
	c.Note("unfinished", "a commit did not store its definitions, and what it wrote to %s is in %s", meant, table.Name)
	return table.Name
}

// Lapsed lists the pending commits that are taken to have died.
func (c *Catalog) Lapsed(now int64) (keys []uint64) {
	for key, p := range c.Pending {
		if p.Until < now {
			keys = append(keys, key)
		}
	}
	return keys
}
