package define

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// This file renames relations and columns, and drops columns. None of that touches stored rows, which go by ids and positions.

func (e *editor) rename(node *pg.RenameStmt) error {
	kind := node.RenameType
	if kind != pg.ObjectType_OBJECT_TABLE && kind != pg.ObjectType_OBJECT_VIEW && kind != pg.ObjectType_OBJECT_COLUMN && kind != pg.ObjectType_OBJECT_MATVIEW {
		return sqlstate.NotSupported("renaming a %s", words(kind, "OBJECT_"))
	}
	name, table := node.Relation.Relname, e.table(node.Relation)
	switch {
	case !e.exists(name) || cmp.Or(node.Relation.Schemaname, pgcatalog.PublicSchema) != pgcatalog.PublicSchema:
		return e.skipIf(node.MissingOk, errNoRelation(name))
	case e.nounOf(name) == rollupNoun:
		return e.renameRollup(e.catalog.FrozenTable(name), node)
	case kind == pg.ObjectType_OBJECT_MATVIEW || node.RelationType == pg.ObjectType_OBJECT_MATVIEW:
		return sqlstate.Errorf(pgerrcode.WrongObjectType, "%q is not a %s", name, rollupNoun)
	case table != nil && table.Source != 0:
		return errFrozenTable(table)
	case table == nil && kind == pg.ObjectType_OBJECT_COLUMN:
		return sqlstate.NotSupported("renaming a column of a view")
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

// checkUnseen refuses a change to a relation if a view sees more than its first few columns. Views are kept as text, which would then mean something else.
// That of a roll-up follows a renaming.
func (e *editor) checkUnseen(action, relation string, spared int) error {
	for _, name := range slices.Sorted(maps.Keys(e.catalog.Views)) {
		if width, uses := e.catalog.Views[name].Uses[relation]; uses && width > spared && (e.nounOf(name) != rollupNoun || !strings.HasPrefix(action, "renaming")) {
			err := sqlstate.NotSupported("%s %s, which the view %s uses,", action, relation, name)
			if e.nounOf(name) != rollupNoun {
				err.Hint = "Drop the view and make it again, in the same transaction."
			}
			return err
		}
	}
	return nil
}

func (e *editor) checkRenamable(old, name string) error {
	if e.exists(name) {
		return errExists(name)
	}
	return e.checkUnseen("renaming", old, -1)
}

func (e *editor) renameView(view *catalog.View, name string) error {
	if err := e.checkRenamable(view.Name, name); err != nil {
		return err
	}
	delete(e.catalog.Views, view.Name)
	view.Name, e.catalog.Views[name] = name, view
	return nil
}

// renameTable renames the table's companions too, whose names end with its own.
func (e *editor) renameTable(table *catalog.Table, name string) error {
	e.catalog.Adopt(table, e.Now())
	ownLength := len(table.Name)
	for _, member := range e.catalog.Family(table) {
		next := member.Name[:len(member.Name)-ownLength] + name
		if len(next) > catalog.MaxNameBytes {
			return sqlstate.Errorf(pgerrcode.NameTooLong, "the name of its companion %s would have over %d bytes", next, catalog.MaxNameBytes)
		}
		if err := cmp.Or(e.checkRenamable(member.Name, next), e.aliasInRollups(member, next)); err != nil {
			return err
		}
		delete(e.catalog.Tables, member.Name)
		member.Name, e.catalog.Tables[next] = next, member
	}
	return e.checkRollups()
}

func errNoColumn(table *catalog.Table, name string) *sqlstate.Error {
	return sqlstate.Errorf(pgerrcode.UndefinedColumn, "column %q of relation %q does not exist", name, table.Name)
}

// editColumn returns a column that no view sees, and that the table shares with no other version of the catalog.
func (e *editor) editColumn(action string, table *catalog.Table, at int) (*catalog.Column, error) {
	table.Columns = slices.Clone(table.Columns)
	before := slices.DeleteFunc(slices.Clone(table.Columns[:at]), func(c catalog.Column) bool { return c.Hidden })
	return &table.Columns[at], e.checkUnseen(action+" a column of", table.Name, len(before))
}

func (e *editor) renameColumn(table *catalog.Table, old, name string) error {
	at := position(table, old)
	if at < 0 {
		return errNoColumn(table, old)
	}
	for _, member := range e.catalog.Family(table) {
		if position(member, name) >= 0 {
			return sqlstate.Errorf(pgerrcode.DuplicateColumn, "column %q of relation %q already exists", name, member.Name)
		}
		column, err := e.editColumn("renaming", member, at)
		if err := cmp.Or(err, e.aliasInRollups(member, member.Name)); err != nil {
			return err
		}
		column.Name, member.Comments = name, member.Comments.With(name, member.Comments[old]).With(old, "")
	}
	renamed := &draft{Table: table}
	for _, part := range table.PrimaryKey {
		renamed.key = append(renamed.key, table.Columns[part].Name)
	}
	if renamed.hasDeviceKey() == (table.Kind == catalog.GlobalTable) {
		return sqlstate.NotSupported("changing whether a primary key starts with plant, line, device, which decides where its rows are stored,")
	}
	return e.checkRollups()
}

// dropColumn hides a column. Its values stay in the stored rows.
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
	column, err := e.editColumn("dropping", table, at)
	*column = catalog.Column{Name: "(dropped)", Type: column.Type, Missing: column.Missing, Hidden: true}
	table.Comments = table.Comments.With(command.Name, "")
	return err
}
