package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"shoal/internal/values/types"
)

// FrozenPrefix and a roll-up's name are the name of the series table that keeps its frozen parts.
const FrozenPrefix = "frozen_"

// Freeze says how far a roll-up is frozen. Before <= Next <= the Freed of Source, and neither falls.
type Freeze struct {
	Source TableID
	// The roll-up is its frozen parts below Before, and Source's readings from there on.
	Before int64
	// Next ends the step that is under way. Every attempt at it must cut a bucket at the same time.
	Next int64
}

// AddFrozen creates the table for the frozen parts of a roll-up of source.
func (c *Catalog) AddFrozen(view string, source TableID) *Table {
	frozen := &Table{ID: c.NewID(), Name: FrozenPrefix + view, Kind: SeriesTable, PrimaryKey: []int{0, 1, 2, 3, 4}, Source: source}
	for _, name := range [...]string{"plant", "line", "device", "sensor"} {
		frozen.Columns = append(frozen.Columns, Column{Name: name, Type: types.Text, NotNull: true})
	}
	frozen.Columns = append(frozen.Columns, Column{Name: "ts", Type: types.Timestamptz, NotNull: true}, Column{Name: "value", Type: types.Float8, NotNull: true})
	c.Tables[frozen.Name] = frozen
	return frozen
}

// FrozenTable returns that of the roll-up with a name, or nil if there is no such roll-up.
func (c *Catalog) FrozenTable(view string) *Table {
	if frozen := c.Tables[FrozenPrefix+view]; frozen != nil && frozen.Source != 0 {
		return frozen
	}
	return nil
}

// RollupName returns the name of the roll-up whose frozen parts t keeps.
func (t *Table) RollupName() string { return strings.TrimPrefix(t.Name, FrozenPrefix) }

// FrozenTables returns those of the roll-ups of a table, or of all for the id 0, oldest first.
func (c *Catalog) FrozenTables(source TableID) (tables []*Table) {
	for _, table := range c.Tables {
		if table.Source != 0 && (source == 0 || table.Source == source) {
			tables = append(tables, table)
		}
	}
	slices.SortFunc(tables, func(a, b *Table) int { return cmp.Compare(a.ID, b.ID) })
	return tables
}

// Freeze returns the state of a roll-up. A new one starts with all that its source has not given up.
func (c *Catalog) Freeze(frozen, source TableID) Freeze {
	if f, ok := c.Freezes[frozen]; ok {
		return f
	}
	freed := c.Retention(source).Freed
	return Freeze{source, freed, freed}
}

// SetFreeze replaces the state of a roll-up, and forgets those of dropped ones.
func (c *Catalog) SetFreeze(frozen TableID, f Freeze) {
	if c.Freezes == nil {
		c.Freezes = map[TableID]Freeze{}
	}
	maps.DeleteFunc(c.Freezes, func(id TableID, _ Freeze) bool { return c.TableByID(id) == nil })
	if _, started := c.Freezes[frozen]; !started {
		c.setCuts(frozen, Cuts{Start: f.Before, Times: []int64{f.Before}})
	}
	c.Freezes[frozen] = f
}

// Cuts says where a roll-up's parts end within their buckets, which a part does not tell by itself.
type Cuts struct {
	// Start is the time from which this cluster has frozen the roll-up, or NoCutoff if that is not known.
	Start int64
	// Times is in order. A step began at the first, and the rest are all the later ends of steps within buckets. It is replaced, not changed.
	Times []int64
}

// rememberedCuts bounds Cuts.Times. Freeing by the clock makes at most four in a retention period.
const rememberedCuts = 32

// NoteStep records that of a roll-up's state f.
func (c *Catalog) NoteStep(frozen TableID, f Freeze, cutsBucket bool) {
	cuts, known := c.Cuts[frozen]
	if !known {
		cuts = Cuts{Start: NoCutoff, Times: []int64{f.Before}}
	}
	if cutsBucket {
		cuts.Times = append(slices.Clip(cuts.Times[max(0, len(cuts.Times)+1-rememberedCuts):]), f.Next)
	}
	c.setCuts(frozen, cuts)
}

func (c *Catalog) setCuts(frozen TableID, cuts Cuts) {
	if c.Cuts == nil {
		c.Cuts = map[TableID]Cuts{}
	}
	maps.DeleteFunc(c.Cuts, func(id TableID, _ Cuts) bool { return c.TableByID(id) == nil })
	c.Cuts[frozen] = cuts
}

// pinRollups records where a table's roll-ups start, before its Freed rises.
func (c *Catalog) pinRollups(source TableID) {
	for _, frozen := range c.FrozenTables(source) {
		c.SetFreeze(frozen.ID, c.Freeze(frozen.ID, source))
	}
}

// Deletable returns the time below which nodes may delete a table's readings: no query shows them, and no roll-up needs them.
func (c *Catalog) Deletable(table TableID) int64 {
	before := c.Retention(table).Freed
	for frozen, f := range c.Freezes {
		if f.Source == table && c.TableByID(frozen) != nil {
			before = min(before, f.Before)
		}
	}
	return before
}

// FrozenAt returns the frozen table of a roll-up that may no longer follow a change of a table's readings at a time, or nil.
func (c *Catalog) FrozenAt(table TableID, time int64) *Table {
	for id, f := range c.Freezes {
		if frozen := c.TableByID(id); frozen != nil && f.Source == table && time < f.Next {
			return frozen
		}
	}
	return nil
}
