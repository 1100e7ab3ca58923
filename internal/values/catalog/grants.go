package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// Only a key that starts with the plant keeps plants apart. Someone who is limited to plants reads a table that is not kept so
// only by a grant: on the table, or on a view through which they read it.

// IsByPlant reports whether each row belongs to the plant with which its key starts.
func (t *Table) IsByPlant() bool { return t.Kind != GlobalTable || t.ByPlant && !t.IsEntries }

// HasPlantKey reports whether the first column of the primary key is a text named plant.
func (t *Table) HasPlantKey() bool {
	first := &t.Columns[t.PrimaryKey[0]]
	return first.Name == "plant" && (first.Type == types.Text || first.Type == types.Varchar)
}

// Grantee is a user, a token or, as the zero value, everyone. It does not stand for a later account of the same name.
type Grantee struct {
	Name string  `json:",omitzero"`
	User TableID `json:",omitzero"`
	// Token is the start of a token's hash.
	Token string `json:",omitzero"`
}

// Readers are those who have been granted SELECT. A list needs cluster version 7, and is replaced, not changed.
// It may still have accounts that have been dropped.
type Readers []Grantee

// Has reports whether a grant covers someone.
func (r Readers) Has(who Grantee) bool {
	return slices.Contains(r, who) || slices.Contains(r, Grantee{})
}

// Grantee returns the user or the token with a name.
func (c *Catalog) Grantee(name string, isToken bool) (_ Grantee, exists bool) {
	const hashDigits = 16
	if token := c.Tokens[name]; isToken && token != nil {
		return Grantee{Name: token.Name, Token: token.Hash[:min(len(token.Hash), hashDigits)]}, true
	} else if user := c.Users[name]; !isToken && user != nil {
		return Grantee{Name: user.Name, User: user.ID}, true
	}
	return Grantee{}, false
}

// Grantees returns the user and the token with a name, as far as they exist.
func (c *Catalog) Grantees(name string) (all []Grantee) {
	for _, isToken := range [...]bool{false, true} {
		if who, exists := c.Grantee(name, isToken); exists {
			all = append(all, who)
		}
	}
	return all
}

// RightsOf returns the role and the limits of an account that exists.
func (c *Catalog) RightsOf(who Grantee) (Role, Plants) {
	if who.Token == "" {
		return c.Users[who.Name].Role, c.Users[who.Name].Plants
	}
	return c.Tokens[who.Name].Role, c.Tokens[who.Name].Plants
}

// Living returns a new list, without the accounts that have been dropped. It is nil if that leaves none.
func (c *Catalog) Living(readers Readers) (living Readers) {
	for _, who := range readers {
		if now, _ := c.Grantee(who.Name, who.Token != ""); now == who {
			living = append(living, who)
		}
	}
	return living
}

// ReaderNames returns the names of those who have a grant, in order. The empty one stands for everyone.
func (c *Catalog) ReaderNames(readers Readers) (names []string) {
	for _, who := range c.Living(readers) {
		names = append(names, who.Name)
	}
	return distinct(names)
}

// ReadersOf returns where the grants on a table or view are kept, or nil if there is none of that name.
func (c *Catalog) ReadersOf(name string) *Readers {
	if table := c.Tables[name]; table != nil {
		return &table.Readers
	} else if view := c.Views[name]; view != nil {
		return &view.Readers
	}
	return nil
}

// SmallRead is a plan's use of a small table, through some views. They are as they were planned.
type SmallRead struct {
	Table   *Table
	Through []*View
}

// refreshedView returns the view whose stored rows are read, or nil.
func (r SmallRead) refreshedView() *View {
	if n := len(r.Through); n > 0 && r.Through[n-1].Refresh.Rows.ID == r.Table.ID {
		return r.Through[n-1]
	}
	return nil
}

// NeedsGrant reports whether the table is closed to those who are limited to plants.
func (r SmallRead) NeedsGrant() bool { return !r.Table.IsByPlant() || r.refreshedView() != nil }

// WithoutViews returns the read as it would be if a query had named the table, or the refreshed view, itself.
func (r SmallRead) WithoutViews() SmallRead {
	if view := r.refreshedView(); view != nil {
		return SmallRead{r.Table, []*View{view}}
	}
	return SmallRead{Table: r.Table}
}

// Grants reports whether c lets someone who is limited to plants make a read that was planned under any version.
func (c *Catalog) Grants(read SmallRead, who Grantee) bool {
	if c.ClusterVersion < version.V7 {
		return read.Table.wasOpenToAll()
	}
	if now := cmp.Or(c.TableByID(read.Table.ID), c.Tables[read.Table.Name]); now != nil && now.IsByPlant() && !read.Table.IsByPlant() {
		// The plan reads every plant's rows, which no grant on that table opens any more.
		return false
	}
	if now := c.TableByID(read.Table.ID); now != nil {
		if now.Readers.Has(who) || now.ByPlant && read.Table.ByPlant {
			return true
		}
	} else if now := c.Tables[read.Table.Name]; now != nil && (now.Readers.Has(who) && read.Table.Readers.Has(who) || now.ByPlant && read.Table.ByPlant) {
		// TRUNCATE has given it a new id.
		return true
	}
	return slices.ContainsFunc(read.Through, func(planned *View) bool {
		now := c.viewNow(planned)
		// A view that has been replaced may show less, and have been granted only for that.
		return now != nil && now.Readers.Has(who) && (planned.Readers.Has(who) || now.Query == planned.Query)
	})
}

// viewNow returns c's version of a view, under whatever name, or nil.
func (c *Catalog) viewNow(old *View) *View {
	if view := c.Views[old.Name]; view != nil && view.ID == old.ID {
		return view
	}
	for _, view := range c.Views {
		if view.ID == old.ID {
			return view
		}
	}
	return nil
}

// NeedsGrant reports whether a table or view is closed to someone who is limited to plants.
func (c *Catalog) NeedsGrant(name string, who Grantee) bool {
	seen := map[string]bool{}
	for queue := []string{name}; len(queue) > 0; queue = queue[1:] {
		if seen[queue[0]] {
			continue
		}
		seen[queue[0]] = true
		if table := c.Tables[queue[0]]; table != nil && table.Kind == GlobalTable && !c.Grants(SmallRead{Table: table}, who) {
			return true
		} else if view := c.Views[queue[0]]; view != nil && !view.Readers.Has(who) {
			if view.IsRefreshed() {
				return true
			}
			queue = slices.AppendSeq(queue, maps.Keys(view.Uses))
		}
	}
	return false
}

// wasOpenToAll is the rule for small tables below cluster version 7.
func (t *Table) wasOpenToAll() bool {
	return !slices.ContainsFunc(t.Columns, func(c Column) bool { return strings.EqualFold(c.Name, "plant") })
}

// GrantOpenTables gives those of some accounts that are limited to plants the small tables that they could read below cluster version 7.
func (c *Catalog) GrantOpenTables(accounts []Grantee) {
	limited := slices.DeleteFunc(slices.Clone(accounts), func(who Grantee) bool {
		role, plants := c.RightsOf(who)
		return plants == nil || !role.Has(ReadRole)
	})
	open := slices.DeleteFunc(slices.Collect(maps.Values(c.Tables)), func(t *Table) bool { return t.Kind != GlobalTable || !t.wasOpenToAll() })
	if len(limited) == 0 || len(open) == 0 {
		return
	}
	// More grants than this could outgrow the catalog, and stop the upgrade. PUBLIC would also cover whoever is limited later.
	const mostGrants = 20_000
	tables := listed(open, func(t *Table) string { return t.Name })
	readers := listed(limited, func(who Grantee) string { return who.Name })
	if len(limited)*len(open) > mostGrants {
		c.Note("upgrade", "the small tables %s are now closed to %s, who are limited to plants; grant those that they need", tables, readers)
		return
	}
	for _, table := range open {
		table.Readers = table.Readers.With(limited)
	}
	c.Note("upgrade", "SELECT on the small tables %s was granted to %s, who are limited to plants and could read them so far; revoke what they must not see", tables, readers)
}

// listed names the first few of some things.
func listed[T any](things []T, nameOf func(T) string) string {
	const most = 50
	var names []string
	for _, thing := range things {
		names = append(names, nameOf(thing))
	}
	if names = distinct(names); len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}

// Accounts returns all users and tokens, by name.
func (c *Catalog) Accounts() (all []Grantee) {
	for _, name := range distinct(append(namesOf(c.Users), namesOf(c.Tokens)...)) {
		all = append(all, c.Grantees(name)...)
	}
	return all
}

// With returns the list with some more.
func (r Readers) With(more []Grantee) Readers {
	r = slices.Clip(r)
	for _, who := range more {
		if !slices.Contains(r, who) {
			r = append(r, who)
		}
	}
	return r
}
