package catalog

import (
	"encoding/json"
	"maps"
	"reflect"
)

// A patch is the JSON of a Catalog that lists only the tables, views, users and tokens that
// have changed. Those that were dropped are null.

// PatchFrom returns the patch that makes c of an older catalog.
func (c *Catalog) PatchFrom(old *Catalog) ([]byte, error) {
	patch := *c
	patch.Tables, patch.Views = changed(old.Tables, c.Tables), changed(old.Views, c.Views)
	patch.Users, patch.Tokens = changed(old.Users, c.Users), changed(old.Tokens, c.Tokens)
	return json.Marshal(&patch)
}

func changed[T any](old, next map[string]*T) map[string]*T {
	changes := map[string]*T{}
	for name, entry := range next {
		if !reflect.DeepEqual(old[name], entry) {
			changes[name] = entry
		}
	}
	for name := range old {
		if next[name] == nil {
			changes[name] = nil
		}
	}
	return changes
}

// Patched returns c after some patches, ready to be published. It shares what they leave alone.
func (c *Catalog) Patched(patches ...[]byte) (*Catalog, error) {
	tables, views, users, tokens := maps.Clone(c.Tables), maps.Clone(c.Views), maps.Clone(c.Users), maps.Clone(c.Tokens)
	next := *c
	for _, encoded := range patches {
		if _, err := next.decode(encoded); err != nil {
			return nil, err
		}
		tables, views, users, tokens = merge(tables, next.Tables), merge(views, next.Views), merge(users, next.Users), merge(tokens, next.Tokens)
	}
	next.Tables, next.Views, next.Users, next.Tokens = tables, views, users, tokens
	next.byID = make(map[TableID]*Table, len(tables))
	for table := range next.Stored() {
		next.byID[table.ID] = table
	}
	return &next, nil
}

func merge[T any](entries, changes map[string]*T) map[string]*T {
	if entries == nil {
		entries = map[string]*T{}
	}
	for name, entry := range changes {
		if entry == nil {
			delete(entries, name)
		} else {
			entries[name] = entry
		}
	}
	return entries
}
