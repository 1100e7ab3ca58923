package catalog

import (
	"testing"
	"time"
)

// Whatever is done to a retention in the seconds before an upgraded cluster adopts the inherited
// ones must end as it would have just after.
func TestAChangeBeforeAdoptionHasTheEffectOfOneAfterIt(t *testing.T) {
	const day, now = 24 * time.Hour, int64(1e15)
	upgraded := func() *Catalog {
		c := New()
		for _, name := range []string{ReadingsTable, "power"} {
			table := &Table{ID: c.NewID(), Name: name, Kind: SeriesTable, Columns: make([]Column, ValueColumn+1)}
			c.Tables[name] = table
			c.AddRejected(table, c.NewID())
			c.AddText(table, c.NewID(), c.NewID())
			c.SetRetention(table.ID, Retention{Period: 30 * day, Freed: NoCutoff, Inherited: true})
		}
		return c
	}
	adoptAll := func(c *Catalog) {
		for _, table := range c.Tables {
			if c.Retention(table.ID).Inherited {
				c.Adopt(table, now)
			}
		}
	}
	for name, change := range map[string]func(*Catalog, *Table){
		"reset":    func(c *Catalog, table *Table) { c.SetPeriod(table, 0, now) },
		"set":      func(c *Catalog, table *Table) { c.SetPeriod(table, 90*day, now) },
		"truncate": func(c *Catalog, table *Table) { c.Empty(table) },
	} {
		for changed := range upgraded().Tables {
			early, late := upgraded(), upgraded()
			change(early, early.Tables[changed])
			adoptAll(early)
			adoptAll(late)
			change(late, late.Tables[changed])
			for _, table := range late.Tables {
				if got, want := early.Retention(table.ID), late.Retention(table.ID); got.Period != want.Period || name != "truncate" && got.Freed != want.Freed {
					t.Errorf("%s %s: %s has %+v, and should have %+v", name, changed, table.Name, got, want)
				}
			}
		}
	}
}
