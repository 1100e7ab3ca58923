package catalog

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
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

// relations lists the tables and views that the draft adds, changes or drops.
func (d Draft) relations() []string {
	names := distinct(append(namesOf(d.Base.Tables, d.Edited.Tables), namesOf(d.Base.Views, d.Edited.Views)...))
	return slices.DeleteFunc(names, func(name string) bool { return reflect.DeepEqual(d.Base.relation(name), d.Edited.relation(name)) })
}

func (d Draft) users() []string {
	return slices.DeleteFunc(distinct(namesOf(d.Base.Users, d.Edited.Users)), func(name string) bool {
		return reflect.DeepEqual(d.Base.Users[name], d.Edited.Users[name])
	})
}

func (d Draft) changesSettings() bool { return !reflect.DeepEqual(d.Base.Settings, d.Edited.Settings) }

// Subject is something that a definition changes or relies on, in the words of a message.
type Subject string

const settingsSubject Subject = "the cluster's settings"

func relationSubject(name string) Subject { return Subject(fmt.Sprintf("relation %q", name)) }

func userSubject(name string) Subject { return Subject(fmt.Sprintf("role %q", name)) }

// Subjects lists what the draft changes, and what its views read. It is empty if the draft changes nothing.
func (d Draft) Subjects() (subjects []Subject) {
	names := d.relations()
	for _, name := range slices.Clip(names) {
		if view := d.Edited.Views[name]; view != nil {
			names = append(names, namesOf(view.Uses)...)
		}
	}
	for _, name := range distinct(names) {
		subjects = append(subjects, relationSubject(name))
	}
	for _, name := range d.users() {
		subjects = append(subjects, userSubject(name))
	}
	if d.changesSettings() {
		subjects = append(subjects, settingsSubject)
	}
	return subjects
}

// ApplyTo makes the draft's changes in c, an editable catalog that descends from Base. If others'
// changes since then do not go with them, it returns what they clash over, and c must be discarded.
func (d Draft) ApplyTo(c *Catalog, now int64) (clash Subject) {
	relations, before := d.relations(), c.Clone()
	for _, name := range relations {
		if !reflect.DeepEqual(d.Base.relation(name), c.relation(name)) {
			return relationSubject(name)
		}
		d.applyRelation(c, name, now)
	}
	for _, name := range d.users() {
		if !reflect.DeepEqual(d.Base.Users[name], c.Users[name]) {
			return userSubject(name)
		}
		setEntry(c.Users, name, d.Edited.Users[name])
	}
	if users := d.users(); len(users) > 0 && before.HasAdmin() && !c.HasAdmin() {
		return userSubject(users[0])
	}
	if d.changesSettings() {
		if !reflect.DeepEqual(d.Base.Settings, c.Settings) {
			return settingsSubject
		}
		c.Settings = d.Edited.Settings
	}
	c.Events = d.Edited.Events
	return d.brokenLink(before, c, relations)
}

func setEntry[T any](entries map[string]*T, name string, entry *T) {
	if entry == nil {
		delete(entries, name)
	} else {
		entries[name] = new(*entry)
	}
}

func (d Draft) applyRelation(c *Catalog, name string, now int64) {
	old, table := c.Tables[name], d.Edited.Tables[name]
	stays := old != nil && table != nil && old.ID == table.ID
	if old != nil && !stays {
		delete(c.Retentions, old.ID)
	}
	if table != nil {
		// The freed cutoff of a table that stays may have risen since the draft began.
		switch own, stored := d.Edited.Retention(table.ID), c.Retention(table.ID); {
		case !stays && stored.Freed == NoCutoff:
			c.SetRetention(table.ID, own)
		case own.Period != stored.Period:
			c.SetRetention(table.ID, stored.WithPeriod(own.Period, now))
		}
	}
	setEntry(c.Tables, name, table)
	setEntry(c.Views, name, d.Edited.Views[name])
}

// brokenLink finds a view or a sequence of one side that the other side's changes have spoiled.
func (d Draft) brokenLink(before, merged *Catalog, changed []string) Subject {
	for name, view := range merged.Views {
		_, own := slices.BinarySearch(changed, name)
		home := before
		if own {
			home = d.Edited
		}
		for used, width := range view.Uses {
			if _, touched := slices.BinarySearch(changed, used); (own || touched) && !sameColumns(home.relation(used), merged.relation(used), width) {
				return relationSubject(used)
			}
		}
	}
	owners := map[string]string{}
	for _, name := range changed {
		for _, sequence := range merged.Tables[name].sequences() {
			owners[sequence] = name
		}
	}
	for name, table := range merged.Tables {
		for _, sequence := range table.sequences() {
			if owner, taken := owners[sequence]; taken && owner != name {
				return relationSubject(sequence)
			}
		}
	}
	return ""
}

// sameColumns reports whether b exists, and starts with the columns that a view sees of a.
func sameColumns(a, b relation, width int) bool {
	seen, _ := a.columns()
	found, exists := b.columns()
	width = min(width, len(seen))
	return exists && len(found) >= width && slices.EqualFunc(seen[:width], found[:width], func(x, y Column) bool { return x.Name == y.Name && x.Type == y.Type })
}

// sequences returns the names of a table's sequences. The table may be nil.
func (t *Table) sequences() (names []string) {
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

// Renumbered returns the draft with some of its ids replaced.
func (d Draft) Renumbered(ids map[TableID]TableID) Draft {
	d.Edited = d.Edited.Clone()
	d.Edited.eachID(func(id *TableID) {
		if next, replaced := ids[*id]; replaced {
			*id = next
		}
	})
	for old, next := range ids {
		if r, exists := d.Edited.Retentions[old]; exists {
			delete(d.Edited.Retentions, old)
			d.Edited.Retentions[next] = r
		}
	}
	return d
}

func (c *Catalog) eachID(visit func(*TableID)) {
	for _, table := range c.Tables {
		visit(&table.ID)
		visit(&table.Rejected)
		visit(&table.Text)
	}
	for _, view := range c.Views {
		visit(&view.ID)
	}
	for _, user := range c.Users {
		visit(&user.ID)
	}
}

// Split parts off what a transaction's writes cannot be stored without: the new columns of the
// tables in widened and, if it has readings, whatever lets more of those in. That destroys
// nothing. Applying first and then rest is applying the draft.
func (d Draft) Split(widened []TableID, hasReadings bool, now int64) (first, rest Draft) {
	between := d.Base.Clone()
	between.Events = nil
	for _, name := range d.relations() {
		old, table := between.Tables[name], d.Edited.Tables[name]
		if old == nil || table == nil || old.ID != table.ID {
			continue
		}
		if slices.Contains(widened, table.ID) {
			old.Columns = table.Columns
		}
		if r, period := between.Retention(table.ID), d.Edited.Retention(table.ID).Period; hasReadings && Shorter(r.Period, period) {
			between.SetRetention(table.ID, r.WithPeriod(period, now))
		}
	}
	if hasReadings {
		between.Settings.MaxFuture = max(between.Settings.MaxFuture, d.Edited.Settings.MaxFuture)
	}
	return Draft{d.Base, between}, Draft{between, d.Edited}
}
