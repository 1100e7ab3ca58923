package catalog

import "shoal/internal/values/quality"

// KeepStatuses lets the senders of the releases before version.V8 go on. Those took any status that no rule knows for good, and could list none.
func (c *Catalog) KeepStatuses() {
	var hasAny bool
	for _, table := range c.Tables {
		if table.Kind == SeriesTable && table.Source == 0 {
			table.GoodStatuses, hasAny = quality.AnyUnknown, true
		}
	}
	if hasAny {
		c.Note("upgrade", "the tables of readings have got good_statuses = '*', so they still take a status that no rule knows for good; "+
			"to have such readings set aside, list your senders' good statuses there, or RESET it")
	}
}
