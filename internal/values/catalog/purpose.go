package catalog

import "iter"

// Purpose is what a stored table is for. Whatever happens to tables must provide for each.
type Purpose uint8

// The purposes.
const (
	// OfRows is a table of rows, or a small one.
	OfRows Purpose = iota
	// OfReadings is a series table that takes writes, of numbers or of text.
	OfReadings
	// OfRejected has the readings that a series table has turned away.
	OfRejected
	// OfFrozen has a roll-up's frozen parts.
	OfFrozen
	// OfEntries has an index's entries.
	OfEntries
	// OfViewRows and OfViewState are the two tables of a refreshed view.
	OfViewRows
	OfViewState
	// Purposes counts them.
	Purposes
)

// PurposeOf returns that of one of the catalog's stored tables.
func (c *Catalog) PurposeOf(table *Table) Purpose {
	switch view := c.Views[table.Name]; {
	case table.IsEntries:
		return OfEntries
	case table.Source != 0:
		return OfFrozen
	case table.Kind == SeriesTable:
		return OfReadings
	case view.IsRefreshed() && table.ID == view.Refresh.Rows.ID:
		return OfViewRows
	case view.IsRefreshed() && table.ID == view.Refresh.State.ID:
		return OfViewState
	case c.Owner(table) != nil:
		return OfRejected
	}
	return OfRows
}

// Stored yields every table that has an id, also those that no statement can name. It leaves out those of pending commits.
func (c *Catalog) Stored() iter.Seq[*Table] {
	return func(yield func(*Table) bool) {
		for _, table := range c.Tables {
			for _, stored := range table.WithEntries() {
				if !yield(stored) {
					return
				}
			}
		}
		for _, view := range c.RefreshedViews() {
			if !yield(&view.Refresh.Rows) || !yield(&view.Refresh.State) {
				return
			}
		}
	}
}
