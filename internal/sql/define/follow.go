package define

import (
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// Views are kept as text. When a relation or a column gets another name, they go on knowing it by the old one, as an alias.

// useEdit rewrites a use of a relation, which starts out as it is written.
type useEdit func(view *catalog.View, reads []bool, use *parse.Use) error

// followedBy makes a change after which a relation is called name, and has the views that use it follow.
func (e *editor) followedBy(relation, name string, edit useEdit, change func()) error {
	if name != relation {
		e.renameInLiterals(relation, name)
	}
	counts := map[string]int{}
	for _, view := range e.viewsOf(relation) {
		found, err := bind.UsesOf(e.catalog, view, relation)
		if err != nil {
			return err
		}
		var edited []parse.Use
		for _, use := range found {
			written := parse.Names(use.Alias.GetColnames())
			next := parse.Use{RangeVar: use.RangeVar, Name: pgcatalog.QuoteIdentifier(name), Columns: slices.Clone(written)}
			if err := edit(view, use.Reads, &next); err != nil {
				return err
			}
			if name != relation || !slices.Equal(next.Columns, written) {
				next.Columns = plan.Map(next.Columns, pgcatalog.QuoteIdentifier)
				edited = append(edited, next)
			}
		}
		query, err := parse.Aliased(view.Query, edited)
		if err != nil {
			return err
		}
		// The views that use this one must still be read by the old names.
		rest := change
		counts[view.Name], change = len(found), func() {
			width := view.Uses[relation]
			view.Query, view.Uses = query, maps.Clone(view.Uses)
			delete(view.Uses, relation)
			view.Uses[name] = width
			rest()
		}
	}
	change()
	for _, view := range e.viewsOf(name) {
		if found, err := bind.UsesOf(e.catalog, view, name); err != nil || len(found) != counts[view.Name] {
			refusal := sqlstate.Errorf(pgerrcode.DependentObjectsStillExist, "%s %s cannot follow this change of %s", e.nounOf(view.Name), view.Name, relation)
			refusal.Hint = "It names a column with its schema, or has a WITH query of the new name. Drop it and make it again, in the same transaction."
			return refusal
		}
	}
	return nil
}

// renameInLiterals gives a relation its new name where a view has it as a regclass. Such a view need not use it.
func (e *editor) renameInLiterals(relation, name string) {
	written := pgcatalog.QuoteIdentifier(name)
	if pgcatalog.Lookup("", name) != nil {
		written = pgcatalog.PublicSchema + "." + written
	}
	rename := func(text string) string {
		parts, _ := pgcatalog.SplitIdentifier(text)
		bare := slices.Equal(parts, []string{relation}) && pgcatalog.Lookup("", relation) == nil
		if bare || slices.Equal(parts[max(0, len(parts)-2):], []string{pgcatalog.PublicSchema, relation}) {
			return written
		}
		return text
	}
	for _, view := range e.catalog.Views {
		// A view that cannot be read does not hold up the renaming of what it does not use.
		if query, err := bind.RenamedLiterals(e.catalog, view, rename); err == nil && query != view.Query {
			view.Query = query
		}
	}
}

func (e *editor) viewsOf(relation string) (views []*catalog.View) {
	for _, name := range slices.Sorted(maps.Keys(e.catalog.Views)) {
		if _, uses := e.catalog.Views[name].Uses[relation]; uses {
			views = append(views, e.catalog.Views[name])
		}
	}
	return views
}

func asWritten(*catalog.View, []bool, *parse.Use) error { return nil }

// visibleAt returns a column's position among those that are not hidden.
func visibleAt(columns []catalog.Column, at int) int { return len(visibleNames(columns[:at])) }

func visibleNames(columns []catalog.Column) (names []string) {
	for _, c := range columns {
		if !c.Hidden {
			names = append(names, c.Name)
		}
	}
	return names
}

// keepingName has an alias list the names up to that of a column, if the view sees it.
func keepingName(columns []catalog.Column, at int) useEdit {
	names := visibleNames(columns[:at+1])
	return func(_ *catalog.View, reads []bool, use *parse.Use) error {
		if len(names) <= len(reads) && len(names) > len(use.Columns) {
			use.Columns = append(use.Columns, names[len(use.Columns):]...)
		}
		return nil
	}
}

// withoutColumn takes a column out of an alias's list, unless the view needs it.
func (e *editor) withoutColumn(table *catalog.Table, at int) useEdit {
	seen := visibleAt(table.Columns, at)
	return func(view *catalog.View, reads []bool, use *parse.Use) error {
		if seen < len(reads) && reads[seen] {
			err := sqlstate.Errorf(pgerrcode.DependentObjectsStillExist, "cannot drop column %s of table %s because %s %s depends on it", table.Columns[at].Name, table.Name, e.nounOf(view.Name), view.Name)
			err.Hint = cascadeHint
			return err
		}
		if seen < len(use.Columns) {
			use.Columns = slices.Delete(use.Columns, seen, seen+1)
		}
		return nil
	}
}

// dropReaders drops the views that need a column.
func (e *editor) dropReaders(table *catalog.Table, at int) error {
	var dropped []string
	for _, view := range e.viewsOf(table.Name) {
		found, err := bind.UsesOf(e.catalog, view, table.Name)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(found, func(use bind.Use) bool { return e.withoutColumn(table, at)(view, use.Reads, &parse.Use{}) != nil }) {
			dropped, e.notices = append(dropped, view.Name), append(e.notices, "drop cascades to "+e.nounOf(view.Name)+" "+view.Name)
		}
	}
	return e.dropWithDependents(dropped, true)
}
