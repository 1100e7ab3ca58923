package catalog

import (
	"cmp"
	"slices"

	"shoal/internal/values/topology"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// MaxNameBytes bounds a table's name.
const MaxNameBytes = 63

// The name of a companion is a prefix and that of its owner.
const (
	RejectedPrefix = "rejected_"
	TextPrefix     = "text_"
)

// The positions of the columns that a table of rejected readings adds to those of its owner.
const (
	ReasonColumn = iota + ValueColumn + 1
	ReceivedColumn
)

// HoldsText reports whether a series table's values are text.
func (t *Table) HoldsText() bool {
	return t.Kind == SeriesTable && len(t.Columns) > ValueColumn && t.Columns[ValueColumn].Type == types.Text
}

// Family returns a table, and then its companions and theirs.
func (c *Catalog) Family(table *Table) []*Table {
	family := []*Table{table}
	for _, id := range [...]TableID{table.Rejected, table.Text} {
		if id != 0 {
			family = append(family, c.Family(c.TableByID(id))...)
		}
	}
	return family
}

// Owner returns the series table that a table is a companion of, or nil.
func (c *Catalog) Owner(table *Table) *Table {
	for _, prefix := range [...]string{RejectedPrefix, TextPrefix} {
		owner := c.Tables[table.Name[min(len(prefix), len(table.Name)):]]
		if owner != nil && table.ID != 0 && (owner.Rejected == table.ID || owner.Text == table.ID) {
			return owner
		}
	}
	return nil
}

// AddRejected creates the table for the readings that a series table turns away.
func (c *Catalog) AddRejected(series *Table, id TableID) {
	rejected := &Table{ID: id, Name: RejectedPrefix + series.Name, PrimaryKey: []int{0, 1, 2, 3, 4, 5}}
	for _, column := range series.Columns {
		rejected.Columns = append(rejected.Columns, Column{Name: column.Name, Type: column.Type, NotNull: column.NotNull})
	}
	rejected.Columns = append(rejected.Columns, Column{Name: "reason", Type: types.Text}, Column{Name: "received_at", Type: types.Timestamptz})
	series.Rejected, c.Tables[rejected.Name] = id, rejected
}

// CanAddText reports whether the names that AddText needs are free, and short enough.
func (c *Catalog) CanAddText(series *Table) bool {
	names := []string{TextPrefix + series.Name, RejectedPrefix + TextPrefix + series.Name}
	return !slices.ContainsFunc(names, func(name string) bool {
		return len(name) > MaxNameBytes || c.Tables[name] != nil || c.Views[name] != nil
	})
}

// AddText creates the series table for the strings that are sent to one of numbers.
func (c *Catalog) AddText(series *Table, id, rejectedID TableID) {
	text := &Table{ID: id, Name: TextPrefix + series.Name, Kind: SeriesTable, Columns: slices.Clone(series.Columns), PrimaryKey: series.PrimaryKey}
	text.Columns[ValueColumn] = Column{Name: series.Columns[ValueColumn].Name, Type: types.Text, NotNull: true}
	series.Text, c.Tables[text.Name] = id, text
	c.AddRejected(text, rejectedID)
}

// Empty gives a table a new id, under which nothing is stored. Nodes delete the old id's
// data as they do a dropped table's.
func (c *Catalog) Empty(table *Table) {
	old, id := table.ID, c.NewID()
	if c.ClusterVersion >= version.V8 && old < FirstPrivateID {
		table.FirstID = table.LastingID()
	}
	switch owner := c.Owner(table); {
	case owner == nil:
	case owner.Text == old:
		owner.Text = id
	default:
		owner.Rejected = id
	}
	retention := c.Retention(old)
	if retention.Period != 0 && retention.Freed != NoCutoff && retention.UndoUntil <= retention.Freed+retention.Period.Microseconds() && !retention.Inherited {
		retention = NewRetention(retention.Period, retention.Freed+retention.Period.Microseconds())
	}
	retention.Freed, retention.PausedAt = NoCutoff, 0
	delete(c.Retentions, old)
	c.SetRetention(id, retention)
	// Even empty, it must take no rows without its rules.
	if table.ID = id; len(table.Owed) > 0 && slices.Contains(c.Restoring, old) {
		c.Restoring = append(slices.Clip(c.Restoring), id)
	}
	c.EmptyIndexes(table)
}

// LastingID names the table across its truncations and rewrites.
func (t *Table) LastingID() TableID { return cmp.Or(t.FirstID, t.ID) }

// Emptying is what the TRUNCATEs of a series table have taken: readings that were saved by Stamp, with times up to Through in Unix microseconds.
type Emptying struct {
	Stamp   topology.Stamp
	Through int64
}

// And returns the Emptying that covers a later one too.
func (e Emptying) And(later Emptying) Emptying {
	if e.Stamp == 0 {
		return later
	}
	return Emptying{max(e.Stamp, later.Stamp), max(e.Through, later.Through)}
}

// LateReadings returns the table's option of that name.
func (t *Table) LateReadings() string {
	if t.StoresLate {
		return "store"
	}
	return "reject"
}
