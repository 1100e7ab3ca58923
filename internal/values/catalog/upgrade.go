package catalog

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"
)

// upgradedID marks the ids of the tables that Decode adds. They come from their owners'
// ids, so that all versions of an old catalog agree on them.
const upgradedID TableID = 1 << 27

// Issued reports whether the catalog or an earlier version gave out an id.
func (c *Catalog) Issued(id TableID) bool { return id&^upgradedID < c.NextTableID }

// IDSpan is the table ids from From to below To.
type IDSpan struct{ From, To TableID }

// Dropped reports whether the data under an id may be deleted. That of a lost history may not, since an operator can still choose it.
func (c *Catalog) Dropped(id TableID) bool {
	return c.Issued(id) && c.TableByID(id) == nil && !slices.ContainsFunc(c.Skipped, func(s IDSpan) bool { return s.From <= id && id < s.To })
}

// upgrade mends a catalog of meta format 2, in which one retention held for all series tables, and none had a companion for text.
func (c *Catalog) upgrade(encoded []byte) error {
	var old struct {
		Settings struct {
			Retention time.Duration
			Expired   *int64
		}
	}
	if err := json.Unmarshal(encoded, &old); err != nil || old.Settings.Expired == nil {
		return err
	}
	period := old.Settings.Retention
	for _, table := range slices.SortedFunc(maps.Values(c.Tables), func(a, b *Table) int { return cmp.Compare(a.ID, b.ID) }) {
		if table.Kind != SeriesTable {
			continue
		}
		c.SetRetention(table.ID, Retention{Period: period, Freed: *old.Settings.Expired, Inherited: period != 0})
		if c.CanAddText(table) {
			c.AddText(table, table.ID|upgradedID, table.Rejected|upgradedID)
		}
	}
	return nil
}

// Adopt records what an inherited retention has deleted, if a table or one of its owners has one.
// Only ReadingsTable keeps the period, and passes it on to its companions. It must come before any
// other change to the retentions of that family, which it would undo.
func (c *Catalog) Adopt(table *Table, now int64) {
	if owner := c.Owner(table); owner != nil {
		c.Adopt(owner, now)
		return
	}
	r := c.Retention(table.ID)
	if !r.Inherited {
		return
	}
	r = r.FreedUpToCutoff(now)
	if table.Name != ReadingsTable {
		r.Period = 0
	}
	c.SetRetention(table.ID, r)
	for _, member := range c.Family(table) {
		c.SetRetention(member.ID, c.Retention(member.ID).WithPeriod(r.Period, now))
	}
}
