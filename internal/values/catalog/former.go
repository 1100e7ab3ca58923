package catalog

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"shoal/internal/values/version"
)

// maxFormers is far more rewrites of one table than a replica misses before it is replaced.
const maxFormers = 32

// Former is how a table's rows were stored before an ALTER TABLE stored them again under a new id.
// A replica that has missed that has them only so.
type Former struct {
	ID         TableID
	Kind       TableKind
	Columns    []Column
	PrimaryKey []int
}

// NoteFormer comes before a table's rows are stored again.
func (c *Catalog) NoteFormer(table *Table) {
	if table.ID >= FirstPrivateID {
		return
	}
	former := Former{ID: table.ID, Kind: table.Kind, PrimaryKey: slices.Clone(table.PrimaryKey)}
	for i, column := range table.Columns {
		column.NotNull, column.Default, column.Sequence = slices.Contains(table.PrimaryKey, i), "", nil
		former.Columns = append(former.Columns, column)
	}
	if c.ClusterVersion >= version.V8 {
		table.addFormer(former)
		return
	}
	encoded, _ := json.Marshal(rewrite{Table: table.Name, Former: former})
	c.Note(EventRewrite, "%s%s", rewritePrefix, encoded)
}

func (t *Table) addFormer(former Former) {
	all := append(slices.Clone(t.Formers), former)
	t.Formers = all[max(0, len(all)-maxFormers):]
}

// EventRewrite is the kind of event that keeps a Former below cluster version 8, whose catalog has no place for one.
// Its reason is rewritePrefix, and a rewrite as JSON.
const EventRewrite, rewritePrefix = "rewrite", "a table's rows are stored again; a recovery may need their earlier form: "

type rewrite struct {
	Table  string
	Former Former `json:",omitzero"`
	// RenamedTo, unless it is empty, takes the place of the Former.
	RenamedTo string `json:",omitempty"`
}

const renamingPrefix = "a table is renamed; a recovery may need to follow it: "

// NoteRenaming lets the events of a table's rewrites follow it to another name.
func (c *Catalog) NoteRenaming(table *Table, name string) {
	if c.ClusterVersion < version.V8 && table.Kind != SeriesTable && c.Owner(table) == nil {
		encoded, _ := json.Marshal(rewrite{Table: table.Name, RenamedTo: name})
		c.Note(EventRewrite, "%s%s", renamingPrefix, encoded)
	}
}

// WithRewrites returns an editable copy of a catalog that also has the Formers of some such reasons. It must not be stored.
func (c *Catalog) WithRewrites(reasons []string) *Catalog {
	// A table that was dropped may have left its Formers to a namesake, which costs at most a needless table.
	formers := map[string][]Former{}
	for _, reason := range reasons {
		var noted rewrite
		if _, encoded, _ := strings.Cut(reason, ": "); json.Unmarshal([]byte(encoded), &noted) != nil {
			continue
		}
		if own := formers[noted.Table]; noted.RenamedTo == "" {
			formers[noted.Table] = append(own, noted.Former)
		} else {
			delete(formers, noted.Table)
			formers[noted.RenamedTo] = own
		}
	}
	recalled := c.Clone()
	for name, table := range recalled.Tables {
		for _, former := range formers[name] {
			if table.ID > former.ID {
				table.addFormer(former)
			}
		}
	}
	return recalled
}

// HasMoved reports whether a rewrite has taken a table's rows from the small tables' range to those of devices, or the other way.
func (t *Table) HasMoved() bool {
	return slices.ContainsFunc(t.Formers, func(former Former) bool { return former.Kind != t.Kind })
}

// FormerIDs lists the ids of all tables' Formers, and of the tables that have moved.
func (c *Catalog) FormerIDs() (ids []TableID) {
	for _, table := range c.Tables {
		if table.HasMoved() {
			ids = append(ids, table.ID)
		}
		for _, former := range table.Formers {
			ids = append(ids, former.ID)
		}
	}
	return ids
}

// KeepFormer makes what is stored under the id of a Former a table of its own, unless it is one already.
// It returns the names of the table that was rewritten and of that one, which are empty if there is no such Former.
func (c *Catalog) KeepFormer(id TableID) (rewritten, kept string) {
	for _, table := range c.Tables {
		i := slices.IndexFunc(table.Formers, func(former Former) bool { return former.ID == id })
		if i < 0 {
			continue
		}
		if existing := c.TableByID(id); existing != nil {
			return table.Name, existing.Name
		}
		former, name := table.Formers[i], c.nameForFormer(table.Name)
		c.Tables[name] = &Table{ID: id, FirstID: table.lastingIDBeside(id), Name: name, Kind: former.Kind, Columns: former.Columns, PrimaryKey: former.PrimaryKey}
		return table.Name, name
	}
	return "", ""
}

// lastingIDBeside returns the FirstID of the table that keeps one of its Formers, whose id it may still go by.
func (t *Table) lastingIDBeside(former TableID) TableID {
	if t.FirstID == former {
		return t.ID
	}
	return 0
}

func (c *Catalog) nameForFormer(table string) string {
	// longestStem leaves room for the ending in an identifier.
	const longestStem = 42
	stem := strings.ToValidUTF8(table[:min(len(table), longestStem)], "") + "_before_recovery"
	name := stem
	for n := 2; c.Tables[name] != nil || c.Views[name] != nil || c.SequenceOwner(name) != nil || c.IndexOwner(name) != nil; n++ {
		name = fmt.Sprint(stem, n)
	}
	return name
}
