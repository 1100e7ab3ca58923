package define

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// This file renames relations and columns, and drops columns. None of that touches stored rows, which go by ids and positions.

func (e *editor) rename(node *pg.RenameStmt) error {
	kind := node.RenameType
	if kind == pg.ObjectType_OBJECT_INDEX {
		return e.renameNamedIndex(node)
	}
	if kind == pg.ObjectType_OBJECT_TABCONSTRAINT {
		table, missing := e.table(node.Relation)
		if missing != nil {
			return e.skipIf(node.MissingOk, missing)
		}
		return e.renameConstraint(table, node.Subname, node.Newname)
	}
	if kind != pg.ObjectType_OBJECT_TABLE && kind != pg.ObjectType_OBJECT_VIEW && kind != pg.ObjectType_OBJECT_COLUMN && kind != pg.ObjectType_OBJECT_MATVIEW {
		return sqlstate.NotSupported("renaming a %s", words(kind, "OBJECT_"))
	}
	name, table := node.Relation.Relname, e.catalog.Tables[node.Relation.Relname]
	switch missing := e.missing(node.Relation); {
	case missing != nil:
		return e.skipIf(node.MissingOk, missing)
	case e.catalog.Views[name].IsRefreshed():
		return e.renameRefreshed(e.catalog.Views[name], node)
	case e.nounOf(name) == rollupNoun:
		return e.renameRollup(e.catalog.FrozenTable(name), node)
	case kind == pg.ObjectType_OBJECT_MATVIEW || node.RelationType == pg.ObjectType_OBJECT_MATVIEW:
		return sqlstate.Errorf(pgerrcode.WrongObjectType, "%q is not a %s", name, rollupNoun)
	case table != nil && table.Source != 0:
		return errFrozenTable(table)
	case table == nil && kind == pg.ObjectType_OBJECT_COLUMN:
		return e.renameViewColumn(e.catalog.Views[name], node.Subname, node.Newname)
	case table == nil:
		return e.renameView(e.catalog.Views[name], node.Newname)
	case kind == pg.ObjectType_OBJECT_VIEW:
		return sqlstate.Errorf(pgerrcode.WrongObjectType, "%q is not a view", name)
	case e.catalog.Owner(table) != nil:
		return sqlstate.Errorf(pgerrcode.WrongObjectType, "%q takes its names from %q; rename that", name, e.catalog.Owner(table).Name)
	case kind == pg.ObjectType_OBJECT_COLUMN:
		return e.renameColumn(table, node.Subname, node.Newname)
	}
	return e.renameTable(table, node.Newname)
}

func (e *editor) renameView(view *catalog.View, name string) error {
	if e.exists(name) {
		return errExists(name)
	}
	return e.followedBy(view.Name, name, asWritten, func() { e.moveView(view, name) })
}

func (e *editor) moveView(view *catalog.View, name string) {
	delete(e.catalog.Views, view.Name)
	view.Name, e.catalog.Views[name] = name, view
}

func (e *editor) moveTable(table *catalog.Table, name string) {
	e.renameParent(table.Name, name)
	delete(e.catalog.Tables, table.Name)
	table.Name, e.catalog.Tables[name] = name, table
}

func (e *editor) renameViewColumn(view *catalog.View, old, name string) error {
	columns := &catalog.Table{Name: view.Name, Columns: view.Columns}
	at := position(columns, old)
	switch {
	case at < 0:
		return errNoColumn(columns, old)
	case position(columns, name) >= 0:
		return errColumnExists(columns, name)
	}
	return e.followedBy(view.Name, view.Name, keepingName(view.Columns, at), func() {
		view.Columns = slices.Clone(view.Columns)
		view.Columns[at].Name, view.Comments = name, view.Comments.With(name, view.Comments[old]).With(old, "")
	})
}

// renameTable renames the table's companions too, whose names end with its own.
func (e *editor) renameTable(table *catalog.Table, name string) error {
	e.catalog.Adopt(table, e.Now())
	e.catalog.NoteRenaming(table, name)
	ownLength, keyName := len(table.Name), table.KeyName()
	// An earlier release may have given another index the same name.
	isOwn := len(keyName) <= catalog.MaxNameBytes && !e.isTakenBesideKeyOf(table, keyName)
	keepsKeyName := e.storesKeyName(table) && !table.HasHiddenKey() && isOwn
	for _, member := range e.catalog.Family(table) {
		next := member.Name[:len(member.Name)-ownLength] + name
		if len(next) > catalog.MaxNameBytes {
			return sqlstate.Errorf(pgerrcode.NameTooLong, "the name of its companion %s would have over %d bytes", next, catalog.MaxNameBytes)
		}
		if e.exists(next) {
			return errExists(next)
		}
		for _, token := range e.catalog.Tokens {
			if token.Tags != nil && token.Tags.Table == member.Name {
				token.Tags = token.Tags.Renamed(next)
			}
		}
		if err := e.followedBy(member.Name, next, asWritten, func() { e.moveTable(member, next) }); err != nil {
			return err
		}
	}
	if keepsKeyName {
		table.SetKeyName(keyName)
	}
	return nil
}

func errNoColumn(table *catalog.Table, name string) *sqlstate.Error {
	return sqlstate.Errorf(pgerrcode.UndefinedColumn, "column %q of relation %q does not exist", name, table.Name)
}

func errColumnExists(table *catalog.Table, name string) *sqlstate.Error {
	return sqlstate.Errorf(pgerrcode.DuplicateColumn, "column %q of relation %q already exists", name, table.Name)
}

func (e *editor) renameColumn(table *catalog.Table, old, name string) error {
	at := position(table, old)
	if at < 0 {
		return errNoColumn(table, old)
	}
	for _, member := range e.catalog.Family(table) {
		if position(member, name) >= 0 {
			return errColumnExists(member, name)
		}
		err := e.followedBy(member.Name, member.Name, keepingName(member.Columns, at), func() {
			member.Columns = slices.Clone(member.Columns)
			member.Columns[at].Name, member.Comments = name, member.Comments.With(name, member.Comments[old]).With(old, "")
		})
		if err != nil {
			return err
		}
	}
	return renameInChecks(table, old, name)
}

// dropColumn hides a column. Package erase takes its values out of the stored rows.
func (e *editor) dropColumn(table *catalog.Table, command *pg.AlterTableCmd) error {
	at := position(table, command.Name)
	switch {
	case at < 0:
		return e.skipIf(command.MissingOk, errNoColumn(table, command.Name))
	case e.holdsReadings(table):
		return sqlstate.NotSupported("dropping a column of a table of readings")
	case slices.Contains(table.PrimaryKey, at):
		return sqlstate.NotSupported("dropping a column of a primary key")
	}
	if command.Behavior == pg.DropBehavior_DROP_CASCADE {
		if err := e.dropReaders(table, at); err != nil {
			return err
		}
	}
	if err := e.dropRulesOf(table, at, command.Behavior); err != nil {
		return err
	}
	return e.followedBy(table.Name, table.Name, e.withoutColumn(table, at), func() {
		for _, view := range e.viewsOf(table.Name) {
			if view.Uses[table.Name] > visibleAt(table.Columns, at) {
				view.Uses[table.Name]--
			}
		}
		table.Columns = slices.Clone(table.Columns)
		table.Columns[at] = catalog.Column{Name: catalog.DroppedName, Type: table.Columns[at].Type, Missing: table.Columns[at].Missing, Hidden: true}
		table.Comments = table.Comments.With(command.Name, "")
	})
}
