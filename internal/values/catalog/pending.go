package catalog

import (
	"cmp"
	"slices"

	"shoal/internal/values/topology"
)

// Changes is what some definitions do, in a form that can be stored. It never changes.
type Changes struct {
	// Relations and Users have the names that change. A zero value drops one.
	Relations map[string]Definition
	Users     map[string]*User `json:",omitempty"`
	Settings  *Settings        `json:",omitempty"`
	Events    []Event          `json:",omitempty"`
}

// Definition is a table with its retention, or a view.
type Definition struct {
	Table     *Table    `json:",omitempty"`
	Retention Retention `json:",omitzero"`
	View      *View     `json:",omitempty"`
	// Restoring has a new table start in Catalog.Restoring. It needs cluster version 6.
	Restoring bool `json:",omitzero"`
}

// Apply makes the changes in an editable catalog, whatever it has under their names.
func (ch Changes) Apply(c *Catalog, now int64) {
	ch.moveTagMaps(c)
	// A table that is renamed keeps its id, and so its retention.
	stored, kept := ch.storedIDs(c), map[TableID]bool{}
	for _, next := range ch.Relations {
		if next.Table == nil {
			continue
		}
		kept[next.Table.ID] = true
		if next.Restoring {
			c.Restoring = append(slices.Clip(c.Restoring), next.Table.ID)
		}
		// The freed cutoff of a table that exists may have risen meanwhile.
		switch r := c.Retention(next.Table.ID); {
		case !stored[next.Table.ID] && r.Freed == NoCutoff:
			c.SetRetention(next.Table.ID, next.Retention)
		case next.Retention.Period != r.Period:
			c.SetRetention(next.Table.ID, r.WithPeriod(next.Retention.Period, now))
		}
	}
	filled := map[TableID]bool{}
	for _, view := range c.RefreshedViews() {
		filled[view.Refresh.Rows.ID] = view.Refresh.Filled
	}
	for name, next := range ch.Relations {
		if old := c.Tables[name]; old != nil && !kept[old.ID] {
			delete(c.Retentions, old.ID)
		}
		setEntry(c.Tables, name, next.Table)
		if setEntry(c.Views, name, next.View); next.View.IsRefreshed() {
			// A refresh or a recovery may have changed that meanwhile.
			c.Views[name].Refresh.Filled = filled[next.View.Refresh.Rows.ID]
		}
	}
	for name, user := range ch.Users {
		c.putUser(name, user)
	}
	if ch.Settings != nil {
		c.Settings = *ch.Settings
		c.SetArchive(c.Settings.Archive)
	}
	c.Events = slices.Concat(c.Events, ch.Events)
}

// putUser stores or drops a user. A token of its name may be newer than the transaction, and neither escapes the other's limit.
func (c *Catalog) putUser(name string, user *User) {
	awaiting, wasLimited := c.limitAwaiting(user), c.PlantsOf(name, false) != nil
	setEntry(c.Users, name, user)
	switch token := c.Tokens[name]; {
	case user == nil || token == nil:
	case awaiting != nil && user.Role != AdminRole:
		c.Users[name].Plants = awaiting
	case !wasLimited && token.Plants == nil && token.Role != AdminRole:
		token.Plants = user.Plants
	}
}

// storedIDs returns the tables that c has under the names that change.
func (ch Changes) storedIDs(c *Catalog) map[TableID]bool {
	ids := map[TableID]bool{}
	for name := range ch.Relations {
		if old := c.Tables[name]; old != nil {
			ids[old.ID] = true
		}
	}
	return ids
}

func setEntry[T any](entries map[string]*T, name string, entry *T) {
	if entry == nil {
		delete(entries, name)
	} else {
		entries[name] = new(*entry)
	}
}

// Pending is a transaction that has locked tables, or is storing its rows and readings and will then store
// its definitions. Its new tables take writes, but no statement can name them yet. It never changes.
type Pending struct {
	Changes Changes
	// Subjects are what no other definition may touch meanwhile, so the changes cannot come to clash.
	Subjects []Subject
	// Locked are the tables that no other transaction may write.
	Locked []TableID `json:",omitempty"`
	// Until is when the transaction is taken to have died, in Unix microseconds.
	Until int64
	// Through, unless it is 0, is the last stamp at which the writes of its session take effect. It does not end before that. It needs cluster version 8.
	Through topology.Stamp `json:",omitzero"`
}

// SetPending records a transaction under a key, which is not 0.
func (c *Catalog) SetPending(key uint64, p *Pending) {
	for _, next := range c.newTables(p) {
		c.SetRetention(next.Table.ID, next.Retention)
	}
	if c.Pending == nil {
		c.Pending = map[uint64]*Pending{}
	}
	c.Pending[key] = p
}

func (c *Catalog) newTables(p *Pending) (tables []Definition) {
	stored := p.Changes.storedIDs(c)
	for _, next := range p.Changes.Relations {
		if next.Table != nil && !stored[next.Table.ID] {
			tables = append(tables, next)
		}
	}
	return tables
}

// EndPending stores a pending commit's definitions, or drops its new tables. It reports whether there was such a commit.
func (c *Catalog) EndPending(key uint64, commits bool, now int64) bool {
	p := c.Pending[key]
	if p == nil {
		return false
	}
	delete(c.Pending, key)
	if commits {
		p.Changes.Apply(c, now)
		return true
	}
	for _, next := range c.newTables(p) {
		delete(c.Retentions, next.Table.ID)
	}
	return true
}

func (c *Catalog) pendingTable(id TableID) *Table {
	for _, p := range c.Pending {
		for _, next := range p.Changes.Relations {
			if found := cmp.Or(next.Table.stored(id), next.View.tableByID(id)); found != nil {
				return found
			}
		}
	}
	return nil
}

// LockHolder returns the key of the pending transaction that has locked a table, or will drop, replace or rename it, or else 0.
// No other locks a transaction's own new table. A clash of their names shows at its commit.
func (c *Catalog) LockHolder(id TableID) uint64 {
	for key, p := range c.Pending {
		table := c.TableByID(id)
		if table == nil || id >= FirstPrivateID {
			break
		}
		if next, changes := p.Changes.Relations[table.Name]; slices.Contains(p.Locked, id) || changes && next.Table.stored(id) == nil {
			return key
		}
	}
	return 0
}

// Claimed returns one of the subjects that a pending transaction other than own has, or "".
func (c *Catalog) Claimed(own uint64, subjects []Subject) Subject {
	for key, p := range c.Pending {
		if i := slices.IndexFunc(subjects, func(s Subject) bool { return slices.Contains(p.Subjects, s) }); i >= 0 && key != own {
			return subjects[i]
		}
	}
	return ""
}

// Lapsed lists the pending commits that are taken to have died.
func (c *Catalog) Lapsed(now int64) (keys []uint64) {
	for key, p := range c.Pending {
		if p.Until < now {
			keys = append(keys, key)
		}
	}
	return keys
}
