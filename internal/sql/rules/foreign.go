package rules

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// link is a foreign key with its tables.
type link struct {
	*catalog.ForeignKey
	child, parent *catalog.Table
	// index is the parent's, and referring has the child's columns in its order.
	index     *catalog.Index
	referring []int
}

func (k *Keeper) linkOf(child *catalog.Table, key *catalog.ForeignKey) link {
	l := link{ForeignKey: key, child: child, parent: k.Catalog.Tables[key.Parent]}
	l.index = l.parent.UniqueOn(key.ParentColumns)
	l.referring = plan.Map(l.index.Columns, func(at int) int { return key.Columns[slices.Index(key.ParentColumns, at)] })
	return l
}

// ofChild and ofParent return the digest of the key that a row refers to, and that it has. They are empty for none, or no row.
func (l link) ofChild(row []types.Value) string  { return l.child.Digest(l.referring, row) }
func (l link) ofParent(row []types.Value) string { return l.parent.Digest(l.index.Columns, row) }

// givenUp returns those of a parent's changes that take a key away from their rows, by its digest.
func (l link) givenUp(changes []Change) map[string]Change {
	lost := map[string]Change{}
	for _, c := range changes {
		if digest := l.ofParent(c.Old); digest != "" && digest != l.ofParent(c.New) {
			lost[digest] = c
		}
	}
	return lost
}

// actedOn is givenUp for the changes that have an action. As in PostgreSQL, a key that is only written another way, as 1 and 1.0, has it too.
func (l link) actedOn(changes []Change) map[string]Change {
	changes = slices.DeleteFunc(slices.Clone(changes), func(c Change) bool { return l.actionOn(c) == catalog.NoAction })
	lost := l.givenUp(changes)
	for _, c := range changes {
		differs := func(at int) bool {
			of := l.parent.Columns[at].Type
			return c.Old[at] != c.New[at] && types.Format(of, c.Old[at], nil) != types.Format(of, c.New[at], nil)
		}
		if c.Old == nil || c.New == nil || !slices.ContainsFunc(l.ParentColumns, differs) {
			continue
		}
		if digest := l.ofParent(c.Old); digest != "" {
			lost[digest] = c
		}
	}
	return lost
}

// searched returns the child's columns in which equal values are stored alike.
func (l link) searched() []int { return storedAlike(l.child, l.Columns) }

// storedAlike leaves out a bpchar with no length, which may have any padding.
func storedAlike(table *catalog.Table, columns []int) []int {
	return slices.DeleteFunc(slices.Clone(columns), func(at int) bool {
		c := &table.Columns[at]
		return c.Type == types.Bpchar && len(c.Modifiers) == 0
	})
}

// asChild returns a row that has only a parent's key, as the child would store it.
func (l link) asChild(parent []types.Value) []types.Value {
	child := make([]types.Value, slices.Max(l.Columns)+1)
	for i, at := range l.Columns {
		child[at] = parent[l.ParentColumns[i]]
		if c := &l.child.Columns[at]; c.Type == types.Bpchar && len(c.Modifiers) > 0 {
			text := strings.TrimRight(child[at].Text(), " ")
			child[at] = types.NewText(text + strings.Repeat(" ", max(0, int(c.Modifiers[0])-utf8.RuneCountInString(text))))
		}
	}
	return child
}

// eachChild visits the rows that refer to the old keys of some of a parent's changes.
func (k *Keeper) eachChild(l link, lost map[string]Change, visit func(child []types.Value, parent Change) error) error {
	if l.index.Lost && len(lost) > 0 {
		if err := k.spareDuplicated(l, lost); err != nil {
			return err
		}
	}
	if len(lost) == 0 {
		return nil
	}
	q, err := k.planned(planKey{table: l.child, job: "children", rule: l.Name}, func() (plan.Node, error) { return bind.Among(l.child, l.searched(), 0), nil })
	if err != nil {
		return err
	}
	parents := make([][]types.Value, 0, len(lost))
	for _, c := range lost {
		parents = append(parents, l.asChild(c.Old))
	}
	return k.run(q, candidates(parents, l.searched()), nil, func(rows [][]types.Value) (err error) {
		for i := 0; i < len(rows) && err == nil; i++ {
			if parent, refers := lost[l.ofChild(rows[i])]; refers {
				err = visit(rows[i], parent)
			}
		}
		return err
	})
}

func errLost(table *catalog.Table) error {
	err := sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "the keys of table %q cannot be checked, because a recovery has emptied its indexes", table.Name)
	err.Hint = "REINDEX DATABASE builds them again."
	return err
}

func (k *Keeper) errReferred(l link, parent []types.Value) error {
	err := violation(pgerrcode.ForeignKeyViolation, l.child, l.Name, "update or delete on table %q violates foreign key constraint %q on table %q", l.parent.Name, l.Name, l.child.Name)
	err.Detail = describeKey(l.parent, l.ParentColumns, parent, k.Env.Functions.Zone) + ` is still referenced from table "` + l.child.Name + `".`
	return err
}

func (k *Keeper) errOrphan(l link, child []types.Value) error {
	err := violation(pgerrcode.ForeignKeyViolation, l.child, l.Name, "insert or update on table %q violates foreign key constraint %q", l.child.Name, l.Name)
	err.Detail = describeKey(l.child, l.Columns, child, k.Env.Functions.Zone) + ` is not present in table "` + l.parent.Name + `".`
	return err
}

func (l link) actionOn(c Change) catalog.Action {
	if c.New == nil {
		return l.OnDelete
	}
	return l.OnUpdate
}

// act carries out ON DELETE and ON UPDATE, and returns the changes that it has added to the writes.
func (k *Keeper) act(b batch, reference *catalog.Reference, former formerParents) (batch, error) {
	l := k.linkOf(k.Catalog.Tables[reference.Child], &reference.Key)
	lost := l.actedOn(b.changes)
	k.Acted = k.Acted || len(lost) > 0
	entailed := batch{table: l.child}
	var defaulted [][]types.Value
	var cascaded []bool
	var excesses []int
	err := k.eachActedChild(l, lost, former.of(l), func(child []types.Value, parent Change) error {
		action := l.actionOn(parent)
		if action == catalog.Restrict {
			return k.errReferred(l, parent.Old)
		}
		if k.Env.Plants != nil && (!l.child.IsByPlant() || !k.Env.Plants.Allows(child[l.child.PrimaryKey[0]].Text())) {
			return sqlstate.Errorf(pgerrcode.InsufficientPrivilege, "permission denied: foreign key %q would change rows of %q that these credentials may not", l.Name, l.child.Name)
		}
		c := Change{Old: slices.Clone(child)}
		if action != catalog.Cascade || parent.New != nil {
			c.New = slices.Clone(child)
		}
		for i := 0; i < len(l.Columns) && c.New != nil; i++ {
			if c.New[l.Columns[i]] = types.Null(); action == catalog.Cascade {
				c.New[l.Columns[i]] = parent.New[l.ParentColumns[i]]
			}
		}
		if action == catalog.SetDefault {
			defaulted = append(defaulted, c.New)
		}
		entailed.changes, cascaded = append(entailed.changes, c), append(cascaded, action == catalog.Cascade && c.New != nil)
		excess, err := k.Charge(slices.Concat(c.Old, c.New))
		excesses = append(excesses, excess)
		return err
	})
	if err == nil {
		err = k.fit(l, entailed.newRows())
	}
	if err == nil {
		err = k.setDefaults(l, defaulted)
	}
	if err == nil {
		err = k.write(entailed, excesses)
	}
	if err == nil {
		k.follow(former, l, entailed.changes, cascaded)
	}
	return entailed, err
}

// fit makes the values that some children have taken from their parents fit their columns.
func (k *Keeper) fit(l link, rows [][]types.Value) error {
	if rows == nil {
		return nil
	}
	q, err := k.planned(planKey{table: l.child, other: l.parent, job: "fit", rule: l.Name}, func() (plan.Node, error) {
		from := *l.child
		from.Columns = slices.Clone(from.Columns)
		for i, at := range l.Columns {
			from.Columns[at].Type = l.parent.Columns[l.ParentColumns[i]].Type
		}
		return bind.Converted(k.Catalog, &parse.Statement{}, &from, l.child, nil, false)
	})
	if err != nil {
		return err
	}
	return k.editEach(q, rows, func(row, fitted []types.Value) { copy(row, fitted) })
}

// setDefaults gives some children the defaults of the key's columns, which may differ from row to row.
func (k *Keeper) setDefaults(l link, rows [][]types.Value) error {
	if rows == nil {
		return nil
	}
	q, err := k.planned(planKey{table: l.child, job: "defaults", rule: l.Name}, func() (plan.Node, error) { return bind.Defaults(l.child, l.Columns) })
	if err != nil {
		return err
	}
	return k.editEach(q, rows, func(row, defaults []types.Value) {
		for i, at := range l.Columns {
			row[at] = defaults[i]
		}
	})
}

// editEach runs a query that gives one row for each of some, and in their order.
func (k *Keeper) editEach(q *query, rows [][]types.Value, edit func(row, result []types.Value)) error {
	next := 0
	return k.run(q, nil, rows, func(results [][]types.Value) error {
		for _, result := range results {
			edit(rows[next], result)
			next++
		}
		return nil
	})
}

// write adds changes of rows that the transaction sees to its writes. They have been charged for, which gave the excesses.
func (k *Keeper) write(b batch, excesses []int) error {
	var moved [][]types.Value
	for i, c := range b.changes {
		id, next, moves := commit.Identify(b.table, c.Old), c.New, false
		if c.New != nil {
			if err := b.table.CheckRow(c.New, k.Env.Plants); err != nil {
				return err
			}
			if moves = commit.Identify(b.table, c.New) != id; moves {
				moved, next = append(moved, c.New), nil
			}
		}
		k.Writes.SetRow(id, backend.Mutation{Old: c.Old, New: next, Moves: moves, Seen: k.Env.Snapshot.Stamp, StoredExcess: excesses[i]})
	}
	taken, err := k.find(b.table, b.table, moved)
	for i := 0; i < len(moved) && err == nil; i++ {
		id := commit.Identify(b.table, moved[i])
		if taken[id] != nil {
			return ErrDuplicate(b.table, nil, moved[i], k.Env.Functions.Zone)
		}
		taken[id], err = moved[i], k.replace(id, nil, moved[i])
	}
	return err
}

// Verify checks some foreign keys against all that the transaction has written.
func (k *Keeper) Verify(chosen func(*catalog.ForeignKey) bool) error {
	return k.verify(k.written(), chosen, false)
}

// Close comes before a commit. It checks every foreign key, and adds the writes which make the commit fail if a parent has gone since.
func (k *Keeper) Close() error {
	return k.verify(k.written(), func(*catalog.ForeignKey) bool { return true }, true)
}

// IsLinked reports whether a table, which may be nil, is on either side of a foreign key.
func IsLinked(table *catalog.Table) bool {
	return table != nil && len(table.Rules.ForeignKeys)+len(table.Rules.References) > 0
}

// written returns the net changes of the tables that have a part in foreign keys.
func (k *Keeper) written() (all []batch) {
	positions := map[catalog.TableID]int{}
	for _, id := range k.Writes.Tables {
		if table := k.Catalog.TableByID(id); IsLinked(table) {
			positions[id], all = len(all), append(all, batch{table: table})
		}
	}
	if all == nil {
		return nil
	}
	for _, m := range k.Writes.Mutations() {
		if i, linked := positions[m.Table]; linked {
			all[i].changes = append(all[i].changes, Change{widened(all[i].table, m.Old), widened(all[i].table, m.New)})
		}
	}
	return all
}

func (k *Keeper) verify(made []batch, chosen func(*catalog.ForeignKey) bool, holds bool) (err error) {
	for _, b := range made {
		r := &b.table.Rules
		for i := 0; i < len(r.ForeignKeys) && err == nil; i++ {
			if key := &r.ForeignKeys[i]; chosen(key) {
				l := k.linkOf(b.table, key)
				err = k.findParents(l, k.newlyReferring(l, b.changes), holds)
			}
		}
	}
	for _, b := range made {
		for i := 0; i < len(b.table.Rules.References) && err == nil; i++ {
			if reference := &b.table.Rules.References[i]; chosen(&reference.Key) {
				err = k.checkChildless(k.linkOf(k.Catalog.Tables[reference.Child], &reference.Key), b.changes, holds)
			}
		}
	}
	return err
}

// checkDefaulted fails if SET DEFAULT has left a row with the very key that was given up. That is part of the action, which is never deferred.
func (k *Keeper) checkDefaulted(b batch) (err error) {
	for i := 0; i < len(b.table.Rules.References) && err == nil; i++ {
		reference := &b.table.Rules.References[i]
		if key := &reference.Key; k.Deferred(key) && (key.OnDelete == catalog.SetDefault || key.OnUpdate == catalog.SetDefault) {
			l := k.linkOf(k.Catalog.Tables[reference.Child], key)
			err = k.checkChildless(l, slices.DeleteFunc(slices.Clone(b.changes), func(c Change) bool { return l.actionOn(c) != catalog.SetDefault }), false)
		}
	}
	return err
}

// newlyReferring returns the rows that some changes have given a parent, and that are still so.
func (k *Keeper) newlyReferring(l link, changes []Change) (rows [][]types.Value) {
	for _, c := range changes {
		digest := l.ofChild(c.New)
		if digest == "" || digest == l.ofChild(c.Old) {
			continue
		}
		if present, _ := k.Writes.Row(commit.Identify(l.child, c.New)); present != nil && l.ofChild(l.child.Widen(present)) == digest {
			rows = append(rows, c.New)
		}
	}
	return rows
}

// findParents fails unless some rows have theirs, among the transaction's plants. With holds, the commit will need each parent's entry.
func (k *Keeper) findParents(l link, children [][]types.Value, holds bool) error {
	var wanted, referring [][]types.Value
	seen := map[string]bool{"": true}
	for _, child := range children {
		if digest := l.ofChild(child); !seen[digest] {
			seen[digest], wanted, referring = true, append(wanted, l.parent.EntryStart(digest)), append(referring, child)
		}
	}
	if l.index.Lost && wanted != nil {
		return errLost(l.parent)
	}
	entries := l.parent.Entries(l.index)
	found, err := k.find(l.parent, entries, wanted)
	for i := 0; i < len(wanted) && err == nil; i++ {
		id := commit.Identify(entries, wanted[i])
		entry := found[id]
		if entry == nil || !k.sees(l.parent, entry) {
			return k.errOrphan(l, referring[i])
		}
		if _, written := k.Writes.Row(id); holds && !written {
			k.Writes.SetRow(id, backend.Mutation{Old: entry, New: entry})
			_, err = k.Charge(entry)
		}
	}
	return err
}

// checkChildless fails if a row refers to a key that some of a parent's changes have given up, and that no other row has taken.
func (k *Keeper) checkChildless(l link, changes []Change, commits bool) error {
	lost, entries := l.givenUp(changes), l.parent.Entries(l.index)
	for digest := range lost {
		if entry, _ := k.Writes.Row(commit.Identify(entries, l.parent.EntryStart(digest))); entry != nil {
			delete(lost, digest)
		}
	}
	return k.eachChild(l, lost, func(_ []types.Value, parent Change) error {
		if action := l.actionOn(parent); commits && (action == catalog.Cascade || action == catalog.SetNull) {
			// The child came after the action, which another try will take it along with.
			return sqlstate.LostConflict()
		}
		return k.errReferred(l, parent.Old)
	})
}
