package rules

import (
	"shoal/internal/sql/commit"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// Two foreign keys can share a column. A cascade along the one then changes what a row seems to refer to by the other,
// which may be the old key of quite another parent. So for the rest of the statement, the other cascades from the parent that the row had.

// keyName names a foreign key among those of all tables.
type keyName struct {
	child catalog.TableID
	name  string
}

// formerParents has, for each foreign key, the digests of the parents of the rows that other keys have so changed.
type formerParents map[keyName]map[commit.RowID]string

func (f formerParents) of(l link) map[commit.RowID]string { return f[keyName{l.child.ID, l.Name}] }

// follow takes the changes that an action along a link has made to its children.
func (k *Keeper) follow(former formerParents, acted link, changes []Change, cascaded []bool) {
	keys := acted.child.Rules.ForeignKeys
	for i := 0; i < len(keys) && len(keys) > 1; i++ {
		if keys[i].OnUpdate != catalog.Cascade {
			continue
		}
		l := k.linkOf(acted.child, &keys[i])
		known, next := former.of(l), map[commit.RowID]string{}
		for j, c := range changes {
			id := commit.Identify(l.child, c.Old)
			digest, wasChanged := known[id]
			delete(known, id)
			if !wasChanged {
				digest = l.ofChild(c.Old)
			}
			if cascaded[j] && l.Name != acted.Name && digest != "" && digest != l.ofChild(c.New) {
				next[commit.Identify(l.child, c.New)] = digest
			}
		}
		for id, digest := range known {
			next[id] = digest
		}
		former[keyName{l.child.ID, l.Name}] = next
	}
}

// eachActedChild is eachChild for an action, which goes by the parents that rows had before the statement's other cascades.
func (k *Keeper) eachActedChild(l link, lost map[string]Change, former map[commit.RowID]string, visit func([]types.Value, Change) error) error {
	err := k.eachChild(l, lost, func(child []types.Value, parent Change) error {
		if len(former) > 0 && parent.New != nil && former[commit.Identify(l.child, child)] != "" {
			return nil
		}
		return visit(child, parent)
	})
	for id, digest := range former {
		if parent := lost[digest]; parent.New != nil && err == nil {
			child, _ := k.Writes.Row(id)
			err = visit(l.child.Widen(child), parent)
		}
	}
	return err
}
