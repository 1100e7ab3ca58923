package catalog

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"shoal/internal/values/types"
)

// FirstPrivateID is where the ids start that a transaction gives out before it commits. No stored data has one.
const FirstPrivateID TableID = 1 << 31

// Draft is a transaction's definitions: the difference between the catalog that they began
// from and the one that they gave. Neither catalog changes.
type Draft struct{ Base, Edited *Catalog }

// relation is all that definitions can say of a name.
type relation struct {
	Table  *Table
	View   *View
	Period int64
}

func (c *Catalog) relation(name string) relation {
	r := relation{Table: c.Tables[name], View: c.Views[name]}
	if r.Table != nil {
		r.Period = int64(c.Retention(r.Table.ID).Period)
	}
	if r.View != nil && r.View.Refresh.Filled {
		// No definition says that.
		r.View = new(*r.View)
		r.View.Refresh.Filled = false
	}
	return r
}

func (r relation) columns() (columns []Column, exists bool) {
	switch {
	case r.Table != nil:
		return slices.DeleteFunc(slices.Clone(r.Table.Columns), func(c Column) bool { return c.Hidden }), true
	case r.View != nil:
		return r.View.Columns, true
	}
	return nil, false
}

func namesOf[T any](catalogs ...map[string]T) (names []string) {
	for _, entries := range catalogs {
		names = slices.AppendSeq(names, maps.Keys(entries))
	}
	return names
}

func distinct(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

// Relations lists the tables and views that the draft adds, changes or drops.
func (d Draft) Relations() []string {
	names := slices.Concat(namesOf(d.Base.Tables), namesOf(d.Base.Views))
	names = slices.DeleteFunc(names, func(name string) bool { return reflect.DeepEqual(d.Base.relation(name), d.Edited.relation(name)) })
	for _, name := range slices.Concat(namesOf(d.Edited.Tables), namesOf(d.Edited.Views)) {
		if d.Base.Tables[name] == nil && d.Base.Views[name] == nil {
			names = append(names, name)
		}
	}
	return distinct(names)
}

// FormerName returns the name that one of the edited catalog's tables or views has in the base, if it was renamed, or else its own.
func (d Draft) FormerName(name string) string {
	id := d.Edited.relation(name).id()
	for _, former := range append(namesOf(d.Base.Tables), namesOf(d.Base.Views)...) {
		if d.Base.relation(former).id() == id {
			return former
		}
	}
	return name
}

func (d Draft) users() []string {
	return slices.DeleteFunc(distinct(namesOf(d.Base.Users, d.Edited.Users)), func(name string) bool {
		return reflect.DeepEqual(d.Base.Users[name], d.Edited.Users[name])
	})
}

func (d Draft) changesSettings() bool { return !reflect.DeepEqual(d.Base.Settings, d.Edited.Settings) }

// Subject is something that a definition changes or relies on, in the words of a message.
type Subject string

// All the users are one subject, since one of them must stay an admin.
const settingsSubject, usersSubject Subject = "the cluster's settings", "the users"

func relationSubject(name string) Subject { return Subject(fmt.Sprintf("relation %q", name)) }

// Removed lists the stored tables that the draft drops, replaces or renames, in whole or in one of their columns, by name.
// Those are the ones that it must lock, and so are those that it gives other rules, or a feed of rows.
func (d Draft) Removed() (tables []*Table) {
	for _, name := range slices.Sorted(maps.Keys(d.Base.Tables)) {
		if old, next := d.Base.Tables[name], d.Edited.Tables[name]; old.ID < FirstPrivateID && (next == nil || next.ID != old.ID || !next.KeepsColumnsOf(old) || !next.KeepsRulesOf(old) || old.Kind != SeriesTable && next.Feed.IsOn() && next.Feed.Since != old.Feed.Since) {
			tables = append(tables, old)
		}
	}
	return tables
}

// KeepsColumnsOf reports whether no column of an earlier version of the table has been renamed or dropped.
func (t *Table) KeepsColumnsOf(old *Table) bool {
	return slices.EqualFunc(old.Columns, t.Columns[:min(len(old.Columns), len(t.Columns))], func(a, b Column) bool { return a.Name == b.Name })
}

// Subjects lists what the draft changes, and what its views and sequences rely on. Two drafts that share
// none cannot clash. It is empty if the draft changes nothing.
func (d Draft) Subjects() (subjects []Subject) {
	names := d.Relations()
	for _, name := range slices.Clip(names) {
		if view := d.Edited.Views[name]; view != nil {
			names = append(names, d.Edited.RelationsUnder(view)...)
		}
		names = append(names, d.Edited.Tables[name].ownedNames()...)
	}
	for _, name := range distinct(names) {
		subjects = append(subjects, relationSubject(name))
	}
	if len(d.users()) > 0 {
		subjects = append(subjects, usersSubject)
	}
	if d.changesSettings() {
		subjects = append(subjects, settingsSubject)
	}
	return subjects
}

// ApplyTo makes the draft's changes in c, an editable catalog that descends from Base. If others'
// changes since then do not go with them, it returns what they clash over, and c must be discarded.
func (d Draft) ApplyTo(c *Catalog, now int64) (clash Subject) {
	changes, before := d.Changes(), c.Clone()
	relations := slices.Sorted(maps.Keys(changes.Relations))
	for _, name := range relations {
		if !reflect.DeepEqual(d.Base.relation(name), c.relation(name)) || c.ColumnsInDoubt && d.widens(name) {
			return relationSubject(name)
		}
	}
	for name, user := range changes.Users {
		if !reflect.DeepEqual(d.Base.Users[name], c.Users[name]) || c.limitAwaiting(user) != nil && user.Role == AdminRole {
			return usersSubject
		}
	}
	if changes.Settings != nil && !reflect.DeepEqual(d.Base.Settings, c.Settings) {
		return settingsSubject
	}
	changes.Apply(c, now)
	if before.HasAdmin() && !c.HasAdmin() {
		return usersSubject
	}
	if widened := c.WidenedGrants(before.Openings(), d.Edited.Openings()); widened != nil {
		return relationSubject(widened[0].Relation)
	}
	return d.brokenLink(before, c, relations)
}

// widens reports whether the draft adds columns to a table that keeps its rows.
func (d Draft) widens(name string) bool {
	next := d.Edited.Tables[name]
	old := d.stored(next)
	return old != nil && len(next.Columns) > len(old.Columns)
}

// stored returns an edited table as it is stored, under whatever name, or nil if it is new or nil.
func (d Draft) stored(edited *Table) *Table {
	if edited == nil {
		return nil
	}
	if old := d.Base.TableByID(edited.ID); old != nil && d.Base.Tables[old.Name] == old {
		return old
	}
	return nil
}

// Changes returns what the draft does.
func (d Draft) Changes() Changes {
	changes := Changes{Relations: map[string]Definition{}, Users: map[string]*User{}, Events: d.Edited.Events}
	for _, name := range d.Relations() {
		next := Definition{Table: d.Edited.Tables[name], View: d.Edited.Views[name]}
		if next.Table != nil {
			next.Retention = d.Edited.Retention(next.Table.ID)
			next.Restoring = d.stored(next.Table) == nil && slices.Contains(d.Edited.Restoring, next.Table.ID)
		}
		changes.Relations[name] = next
	}
	for _, name := range d.users() {
		changes.Users[name] = d.Edited.Users[name]
	}
	if d.changesSettings() {
		changes.Settings = new(d.Edited.Settings)
	}
	return changes
}

// brokenLink finds a view or a sequence of one side that the other side's changes have spoiled.
func (d Draft) brokenLink(before, merged *Catalog, changed []string) Subject {
	for name, view := range merged.Views {
		_, own := slices.BinarySearch(changed, name)
		if own && slices.Contains(merged.ViewsUnder(view), name) {
			return relationSubject(name)
		}
		home := before
		// A view may follow a renaming of columns unchanged.
		if own || reflect.DeepEqual(view, d.Edited.Views[name]) {
			home = d.Edited
		}
		for used, width := range view.Uses {
			if _, touched := slices.BinarySearch(changed, used); (own || touched) && !meansTheSame(home, merged, used, width) {
				return relationSubject(used)
			}
		}
	}
	owners := map[string]string{}
	for _, name := range changed {
		for _, sequence := range merged.Tables[name].ownedNames() {
			owners[sequence] = name
		}
	}
	for name, table := range merged.Tables {
		if table.Source != 0 && merged.TableByID(table.Source) == nil {
			return relationSubject(table.RollupName())
		}
		for _, sequence := range table.ownedNames() {
			if owner, taken := owners[sequence]; taken && owner != name {
				return relationSubject(sequence)
			}
		}
	}
	return ""
}

// meansTheSame reports whether a view that was made in home can use a name in merged. What has been renamed
// meanwhile would have taken the view along, so another relation of its old name will not do.
func meansTheSame(home, merged *Catalog, name string, width int) bool {
	meant, found := home.relation(name), merged.relation(name)
	if !sameColumns(meant, found, width) || (meant.Table == nil) != (found.Table == nil) {
		return false
	}
	return meant.id() == found.id() || !slices.ContainsFunc(append(namesOf(merged.Tables), namesOf(merged.Views)...), func(other string) bool {
		return merged.relation(other).id() == meant.id()
	})
}

// id is 0 if the name stands for nothing.
func (r relation) id() TableID {
	switch {
	case r.Table != nil:
		return r.Table.ID
	case r.View != nil:
		return r.View.ID
	}
	return 0
}

// sameColumns reports whether b exists, and starts with the columns that a view sees of a.
func sameColumns(a, b relation, width int) bool {
	seen, _ := a.columns()
	found, exists := b.columns()
	width = min(width, len(seen))
	return exists && len(found) >= width && slices.EqualFunc(seen[:width], found[:width], func(x, y Column) bool { return x.Name == y.Name && x.Type == y.Type })
}

// ownedNames returns those of a table's sequences and indexes. The table may be nil.
func (t *Table) ownedNames() []string {
	names := t.indexNames()
	for i := 0; t != nil && i < len(t.Columns); i++ {
		if s := t.Columns[i].Sequence; s != nil {
			names = append(names, s.Name)
		}
	}
	return names
}

// HasAdmin reports whether some user has the role admin.
func (c *Catalog) HasAdmin() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(c.Users)), func(u *User) bool { return u.Role == AdminRole })
}

// IssueIDs takes from c an id for each private one of the draft, in their order.
func (d Draft) IssueIDs(c *Catalog) map[TableID]TableID {
	ids := map[TableID]TableID{}
	d.Edited.eachID(func(id *TableID) {
		if *id >= FirstPrivateID {
			ids[*id] = 0
		}
	})
	for _, private := range slices.Sorted(maps.Keys(ids)) {
		ids[private] = c.NewID()
	}
	return ids
}

// Closed returns the issued ids, by name, of the draft's new tables that start in Catalog.Restoring.
func (d Draft) Closed(issued map[TableID]TableID) map[string]TableID {
	closed := map[string]TableID{}
	for _, id := range d.Edited.Restoring {
		if table := d.Edited.TableByID(id); table != nil && issued[id] != 0 {
			closed[table.Name] = issued[id]
		}
	}
	return closed
}

// Renumbered returns the draft with some of its ids replaced.
func (d Draft) Renumbered(ids map[TableID]TableID) Draft {
	d.Edited = d.Edited.Clone()
	d.Edited.eachID(func(id *TableID) {
		if next, replaced := ids[*id]; replaced {
			*id = next
		}
	})
	for _, table := range d.Edited.Tables {
		// One that gets its own id back is as it was.
		if table.FirstID == table.ID {
			table.FirstID = 0
		}
	}
	for old, next := range ids {
		if r, exists := d.Edited.Retentions[old]; exists {
			delete(d.Edited.Retentions, old)
			d.Edited.Retentions[next] = r
		}
	}
	return d
}

func (c *Catalog) eachID(visit func(*TableID)) {
	visitReaders := func(readers *Readers) {
		*readers = slices.Clone(*readers)
		for i := range *readers {
			visit(&(*readers)[i].User)
		}
	}
	for _, table := range c.Tables {
		visit(&table.ID)
		visit(&table.Rejected)
		visit(&table.Text)
		visit(&table.Source)
		visitReaders(&table.Readers)
		table.Rules.Indexes = slices.Clone(table.Rules.Indexes)
		for i := range table.Rules.Indexes {
			visit(&table.Rules.Indexes[i].ID)
		}
	}
	c.Restoring = slices.Clone(c.Restoring)
	for i := range c.Restoring {
		visit(&c.Restoring[i])
	}
	for _, view := range c.Views {
		visit(&view.ID)
		visit(&view.Refresh.Rows.ID)
		visit(&view.Refresh.State.ID)
		visitReaders(&view.Readers)
	}
	for _, user := range c.Users {
		visit(&user.ID)
	}
}

// Needed returns the part of the draft that a transaction's writes cannot be stored without: the new
// columns of the tables in widened, the late_readings of those in chosen and, if it has readings, the limits that let more of those in.
// That destroys nothing. The new columns are hidden, except in the tables of shown.
func (d Draft) Needed(widened, shown, chosen []TableID, hasReadings bool) (needed Changes) {
	needed.Relations = map[string]Definition{}
	for _, next := range d.Changes().Relations {
		old := d.stored(next.Table)
		if old == nil {
			continue
		}
		// All else stays as it is stored: the commit may still fail, and the ids of its other tables then name nothing.
		part := Definition{Table: new(*old), Retention: d.Base.Retention(old.ID)}
		widens, lengthens := slices.Contains(widened, old.ID), hasReadings && Shorter(part.Retention.Period, next.Retention.Period)
		if widens {
			part.Table.Columns = withAdded(old.Columns, next.Table.Columns[len(old.Columns):], slices.Contains(shown, old.ID))
		}
		if lengthens {
			part.Retention = next.Retention
		}
		if slices.Contains(chosen, old.ID) {
			part.Table.StoresLate = next.Table.StoresLate
		}
		if widens || lengthens || part.Table.StoresLate != old.StoresLate {
			needed.Relations[old.Name] = part
		}
	}
	if furthest := d.Edited.Settings.MaxFuture; hasReadings && furthest > d.Base.Settings.MaxFuture {
		needed.Settings = new(d.Base.Settings)
		needed.Settings.MaxFuture = furthest
	}
	return needed
}

// withAdded returns a table's stored columns and some more, which are hidden until the commit has ended unless it shows them.
// Others' rows get there what the older rows have, meanwhile and if the commit fails.
func withAdded(stored, added []Column, shows bool) []Column {
	all := slices.Clone(stored)
	for _, c := range added {
		if c.Hidden, c.Default = c.Hidden || !shows, ""; !c.Hidden {
			c.Name = freeColumnName(all, c.Name)
		}
		if c.Missing.IsNull() {
			c.NotNull = false
		} else {
			c.Default = "'" + strings.ReplaceAll(types.Format(c.Type, c.Missing, nil), "'", "''") + "'"
		}
		all = append(all, c)
	}
	return all
}

// freeColumnName numbers a name that another column has yet to give up.
func freeColumnName(columns []Column, wanted string) string {
	// longestStem leaves room for the number in an identifier.
	const longestStem = 58
	name := wanted
	for n := 1; slices.ContainsFunc(columns, func(c Column) bool { return c.Name == name }); n++ {
		name = fmt.Sprint(strings.ToValidUTF8(wanted[:min(len(wanted), longestStem)], ""), "_", n)
	}
	return name
}
