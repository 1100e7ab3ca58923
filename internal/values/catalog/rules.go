package catalog

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"reflect"
	"slices"
	"strings"

	"shoal/internal/values/types"
)

// Rules are what a table of rows has besides its columns and its key. They need cluster version 7, and their lists are replaced, not changed.
type Rules struct {
	// KeyName is empty if the primary key goes by the name of its table.
	KeyName     string       `json:",omitempty"`
	Checks      []Check      `json:",omitempty"`
	Indexes     []Index      `json:",omitempty"`
	ForeignKeys []ForeignKey `json:",omitempty"`
	// References repeats the foreign keys that refer to this table. So it changes with them, and is locked whenever one is added.
	References []Reference `json:",omitempty"`
}

// Reference is a foreign key as its parent sees it.
type Reference struct {
	Child string
	Key   ForeignKey
}

// Any reports whether a write has more to do than to store its rows.
func (r *Rules) Any() bool { return len(r.Checks)+len(r.Indexes)+len(r.ForeignKeys) > 0 }

// Check is a condition that is not false for any row.
type Check struct {
	Name string
	// Condition is SQL, in which the columns have their present names and no qualifier.
	Condition string
	Columns   []int `json:",omitempty"`
}

// Index finds rows by the values of some columns. Its entries are the rows of a table that no statement can name.
// A row has an entry unless one of those values is NULL.
type Index struct {
	// ID is that of the table of entries.
	ID TableID
	// Name is empty for the index of a primary key that foreign keys refer to. Only they use it.
	Name    string
	Columns []int
	// Options has what followed each column in the definition, such as DESC. It changes nothing.
	Options []string `json:",omitempty"`
	Unique  bool     `json:",omitzero"`
	// Constraint says that it was defined as UNIQUE (...).
	Constraint bool `json:",omitzero"`
	// Building says that writers keep it, but that older rows may lack their entries.
	Building bool `json:",omitzero"`
	// Lost says that it was whole until a recovery emptied it. It is then Building too.
	Lost bool `json:",omitzero"`
}

// IsUnfinished reports whether the statement that makes the index is still running, or has died.
func (i *Index) IsUnfinished() bool { return i.Building && !i.Lost }

// IsLike reports whether two indexes were defined alike.
func (i *Index) IsLike(other *Index) bool {
	return i.Name == other.Name && i.Unique == other.Unique && slices.Equal(i.Columns, other.Columns)
}

// Action is what becomes of the rows that refer to a key which goes. It is as in pg_constraint.
type Action string

// The actions of ON DELETE and ON UPDATE.
const (
	NoAction   Action = "a"
	Restrict   Action = "r"
	Cascade    Action = "c"
	SetNull    Action = "n"
	SetDefault Action = "d"
)

// Words returns the action as SQL has it.
func (a Action) Words() string {
	return map[Action]string{NoAction: "NO ACTION", Restrict: "RESTRICT", Cascade: "CASCADE", SetNull: "SET NULL", SetDefault: "SET DEFAULT"}[a]
}

// ForeignKey says that a row of the parent has the values of Columns in its ParentColumns, unless one is NULL.
type ForeignKey struct {
	Name               string
	Columns            []int
	Parent             string
	ParentColumns      []int
	OnDelete, OnUpdate Action
	Deferrable         bool `json:",omitzero"`
	Deferred           bool `json:",omitzero"`
	// Rewrites starts at random, and counts the times that the child's rows have been given other values by a definition.
	// So it changes whenever rows may have got parents without writing those parents' entries, also if the key is dropped and added again.
	Rewrites int `json:",omitzero"`
}

// SameColumns reports whether two lists have the same columns, in any order.
func SameColumns(a, b []int) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

// ColumnNames returns those of the columns at some positions.
func (t *Table) ColumnNames(positions []int) []string {
	names := make([]string, len(positions))
	for i, position := range positions {
		names[i] = t.Columns[position].Name
	}
	return names
}

// UniqueOn returns the first finished unique index on just some columns, or nil.
func (t *Table) UniqueOn(columns []int) *Index {
	for i := range t.Rules.Indexes {
		if index := &t.Rules.Indexes[i]; index.Unique && !index.IsUnfinished() && SameColumns(index.Columns, columns) {
			return index
		}
	}
	return nil
}

// IndexByID returns one of the table's indexes, or nil. The table may be nil.
func (t *Table) IndexByID(id TableID) *Index {
	for i := 0; t != nil && i < len(t.Rules.Indexes); i++ {
		if t.Rules.Indexes[i].ID == id {
			return &t.Rules.Indexes[i]
		}
	}
	return nil
}

// KeepsRulesOf reports whether the table asks the same of a row as an earlier version did, and keeps the same indexes.
func (t *Table) KeepsRulesOf(old *Table) bool {
	alike := func(a, b Column) bool {
		return a.NotNull == b.NotNull && a.Type == b.Type && slices.Equal(a.Modifiers, b.Modifiers)
	}
	shared := min(len(old.Columns), len(t.Columns))
	return slices.EqualFunc(old.Columns[:shared], t.Columns[:shared], alike) && reflect.DeepEqual(old.Rules, t.Rules) &&
		!slices.ContainsFunc(t.Columns[shared:], func(c Column) bool { return c.NotNull && c.Missing.IsNull() })
}

// The entries of a table with a device key lie on 256 devices of their own, by their digests, and so can be cut into ranges.
const (
	IndexPlant  = "(indexes)"
	digestBytes = 16
)

// Digest stands for the values that a row has in some columns of a table. It is empty if one is NULL, or the row is nil.
// Equal values have the same, also if their types differ in width.
func (t *Table) Digest(columns []int, row []types.Value) string {
	encoded := make([]byte, 0, 64)
	for _, position := range columns {
		if row == nil || row[position].IsNull() {
			return ""
		}
		value := row[position]
		if t.Columns[position].Type == types.Bpchar {
			value = types.NewText(strings.TrimRight(value.Text(), " "))
		}
		encoded = types.AppendKey(encoded, value)
	}
	sum := sha256.Sum256(encoded)
	return string(sum[:digestBytes])
}

// Entries returns the table of an index's entries. Each has a device unless the table is a small one, a digest, and the primary key of its row.
func (t *Table) Entries(index *Index) *Table {
	entries := &Table{ID: index.ID, Name: t.Name, Kind: t.Kind, IsEntries: true}
	for range t.DigestColumn() {
		entries.Columns = append(entries.Columns, Column{Type: types.Text, NotNull: true})
	}
	entries.Columns = append(entries.Columns, Column{Type: types.Bytea, NotNull: true})
	keyLength := len(entries.Columns)
	for _, position := range t.PrimaryKey {
		entries.Columns = append(entries.Columns, Column{Type: t.Columns[position].Type, NotNull: true})
	}
	if !index.Unique {
		keyLength = len(entries.Columns)
	}
	for position := range keyLength {
		entries.PrimaryKey = append(entries.PrimaryKey, position)
	}
	return entries
}

// DigestColumn is the position of the digest in the entries of the table's indexes.
func (t *Table) DigestColumn() int {
	if t.Kind == GlobalTable {
		return 0
	}
	return DeviceKeyLength
}

// EntryStart returns an entry up to its digest.
func (t *Table) EntryStart(digest string) []types.Value {
	entry := make([]types.Value, 0, t.DigestColumn()+1+len(t.PrimaryKey))
	if t.Kind != GlobalTable {
		entry = append(entry, types.NewText(IndexPlant), types.NewText(""), types.NewText(hex.EncodeToString([]byte(digest[:1]))))
	}
	return append(entry, types.NewText(digest))
}

// Entry returns that of a row, which may be nil, or nil if it has none.
func (t *Table) Entry(index *Index, row []types.Value) []types.Value {
	digest := t.Digest(index.Columns, row)
	if digest == "" {
		return nil
	}
	entry := t.EntryStart(digest)
	for _, position := range t.PrimaryKey {
		entry = append(entry, row[position])
	}
	return entry
}

// KeyOfEntry returns a row that has just the primary key which an entry names.
func (t *Table) KeyOfEntry(entry []types.Value) []types.Value {
	row := make([]types.Value, len(t.Columns))
	for i, position := range t.PrimaryKey {
		row[position] = entry[t.DigestColumn()+1+i]
	}
	return row
}

// ConstraintNames lists those of the table's constraints.
func (t *Table) ConstraintNames() (names []string) {
	if !t.HasHiddenKey() {
		names = append(names, t.KeyName())
	}
	for _, check := range t.Rules.Checks {
		names = append(names, check.Name)
	}
	for _, index := range t.Rules.Indexes {
		if index.Constraint && !index.IsUnfinished() {
			names = append(names, index.Name)
		}
	}
	for _, key := range t.Rules.ForeignKeys {
		names = append(names, key.Name)
	}
	return names
}

// HasConstraint reports whether the table has a constraint of some name.
func (t *Table) HasConstraint(name string) bool { return slices.Contains(t.ConstraintNames(), name) }

// FindConstraint reports whether any table has a constraint of some name, and whether one of those can be deferred.
func (c *Catalog) FindConstraint(name string) (exists, deferrable bool) {
	for _, t := range c.Tables {
		exists = exists || t.HasConstraint(name)
		deferrable = deferrable || slices.ContainsFunc(t.Rules.ForeignKeys, func(f ForeignKey) bool { return f.Name == name && f.Deferrable })
	}
	return exists, deferrable
}

// WithEntries returns the table, and those of its indexes' entries.
func (t *Table) WithEntries() []*Table {
	all := []*Table{t}
	for i := range t.Rules.Indexes {
		all = append(all, t.Entries(&t.Rules.Indexes[i]))
	}
	return all
}

// stored returns the table if it has an id, or else that of its entries which has, or nil. The table may be nil.
func (t *Table) stored(id TableID) *Table {
	if t == nil || t.ID == id {
		return t
	}
	if index := t.IndexByID(id); index != nil {
		return t.Entries(index)
	}
	return nil
}

// EmptyIndexes gives a table's indexes new ids, under which nothing is stored.
func (c *Catalog) EmptyIndexes(table *Table) {
	table.Rules.Indexes = slices.Clone(table.Rules.Indexes)
	for i := range table.Rules.Indexes {
		table.Rules.Indexes[i].ID = c.NewID()
	}
}

// LoseIndexes empties every index, since a recovery may have taken rows and not their entries, or entries and not their rows.
// It reports whether there are any.
func (c *Catalog) LoseIndexes() (found bool) {
	lose := func(table *Table) *Table {
		c.EmptyIndexes(table)
		for i := range table.Rules.Indexes {
			index := &table.Rules.Indexes[i]
			index.Building, index.Lost, found = true, !index.IsUnfinished(), true
		}
		return table
	}
	for _, table := range c.Tables {
		lose(table)
	}
	for key, p := range c.Pending {
		pending := *p
		pending.Changes.Relations = maps.Clone(p.Changes.Relations)
		for name, next := range p.Changes.Relations {
			if next.Table != nil {
				next.Table = lose(new(*next.Table))
				pending.Changes.Relations[name] = next
			}
		}
		c.Pending[key] = &pending
	}
	return found
}

// IsChanging reports whether a commit is under way that may store rows of a table ahead of a new definition.
func (c *Catalog) IsChanging(table *Table) bool {
	for _, p := range c.Pending {
		if _, changes := p.Changes.Relations[table.Name]; changes {
			return true
		}
	}
	return false
}

// KeyName returns the name of the primary key's constraint.
func (t *Table) KeyName() string { return cmp.Or(t.Rules.KeyName, t.UsualKeyName()) }

// UsualKeyName returns the name that the primary key has unless it is given another.
func (t *Table) UsualKeyName() string { return t.Name + "_pkey" }

// SetKeyName names the primary key.
func (t *Table) SetKeyName(name string) {
	if t.Rules.KeyName = name; name == t.UsualKeyName() {
		t.Rules.KeyName = ""
	}
}

// IndexOwner returns the table that has an index of some name, which may be that of its primary key, or nil.
func (c *Catalog) IndexOwner(name string) *Table {
	for _, table := range c.Tables {
		if table.KeyName() == name && !table.HasHiddenKey() || slices.ContainsFunc(table.Rules.Indexes, func(i Index) bool { return i.Name == name }) {
			return table
		}
	}
	return nil
}

// NamesIndex reports whether a name has been given to an index.
func (c *Catalog) NamesIndex(name string) bool {
	for _, table := range c.Tables {
		if slices.Contains(table.indexNames(), name) {
			return true
		}
	}
	return false
}

// indexNames lists the names that were given to a table's indexes. The table may be nil.
func (t *Table) indexNames() (names []string) {
	if t == nil || t.Rules.KeyName == "" && t.Rules.Indexes == nil {
		return nil
	}
	for _, index := range t.Rules.Indexes {
		names = append(names, index.Name)
	}
	return slices.DeleteFunc(append(names, t.Rules.KeyName), func(name string) bool { return name == "" })
}

// HasLostIndexes reports whether an index waits for REINDEX.
func (c *Catalog) HasLostIndexes() bool {
	for _, table := range c.Tables {
		if slices.ContainsFunc(table.Rules.Indexes, func(index Index) bool { return index.Lost }) {
			return true
		}
	}
	return false
}
