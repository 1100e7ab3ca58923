package define

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

func (e *editor) alterTable(node *pg.AlterTableStmt) error {
	if node.Objtype == pg.ObjectType_OBJECT_MATVIEW || node.Objtype == pg.ObjectType_OBJECT_TABLE && e.nounOf(node.Relation.Relname) == rollupNoun {
		return e.alterMaterialized(node)
	}
	if node.Objtype != pg.ObjectType_OBJECT_TABLE {
		return sqlstate.NotSupported("ALTER %s", words(node.Objtype, "OBJECT_"))
	}
	table, missing := e.table(node.Relation)
	if missing != nil {
		return e.skipIf(node.MissingOk, missing)
	}
	commands := plan.Map(node.Cmds, (*pg.Node).GetAlterTableCmd)
	slices.SortStableFunc(commands, func(a, b *pg.AlterTableCmd) int { return cmp.Compare(passOf(a), passOf(b)) })
	for _, command := range commands {
		var err error
		switch command.Subtype {
		case pg.AlterTableType_AT_AddColumn:
			err = e.addLateColumn(table, command)
		case pg.AlterTableType_AT_DropColumn:
			err = e.dropColumn(table, command)
		case pg.AlterTableType_AT_SetRelOptions, pg.AlterTableType_AT_ResetRelOptions:
			err = e.alterOptions(table, command)
		case pg.AlterTableType_AT_AddConstraint:
			err = e.addConstraint(table, command.Def.GetConstraint())
		case pg.AlterTableType_AT_DropConstraint:
			err = e.dropConstraint(table, command)
		case pg.AlterTableType_AT_AlterColumnType, pg.AlterTableType_AT_ColumnDefault, pg.AlterTableType_AT_SetNotNull, pg.AlterTableType_AT_DropNotNull, pg.AlterTableType_AT_DropIdentity:
			err = e.alterColumn(table, command)
		default:
			err = sqlstate.NotSupported("ALTER TABLE ... %s", words(command.Subtype, "AT_"))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// pass says when a part of an ALTER TABLE is carried out. As in PostgreSQL, only the parts of one pass go in the order of the text.
type pass int

const (
	dropPass pass = iota
	typePass
	columnPass
	notNullPass
	keyPass
	lastPass
)

func passOf(command *pg.AlterTableCmd) pass {
	switch kind := command.Def.GetConstraint().GetContype(); command.Subtype {
	case pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_DropConstraint, pg.AlterTableType_AT_DropNotNull, pg.AlterTableType_AT_DropIdentity:
		return dropPass
	case pg.AlterTableType_AT_ColumnDefault:
		if command.Def == nil {
			return dropPass
		}
	case pg.AlterTableType_AT_AlterColumnType:
		return typePass
	case pg.AlterTableType_AT_AddColumn:
		return columnPass
	case pg.AlterTableType_AT_SetNotNull:
		return notNullPass
	case pg.AlterTableType_AT_AddConstraint:
		if kind == pg.ConstrType_CONSTR_PRIMARY || kind == pg.ConstrType_CONSTR_UNIQUE {
			return keyPass
		}
	default:
	}
	return lastPass
}

func (e *editor) addLateColumn(table *catalog.Table, command *pg.AlterTableCmd) error {
	c, _, err := e.column(command.Def.GetColumnDef())
	switch {
	case err != nil:
		return err
	case e.holdsReadings(table):
		return sqlstate.NotSupported("adding a column to a table of readings")
	case c.Sequence != nil:
		return sqlstate.NotSupported("adding a serial or identity column")
	case position(table, c.Name) >= 0:
		return e.skipIf(command.MissingOk, sqlstate.Errorf(pgerrcode.DuplicateColumn, "column %q of relation %q already exists", c.Name, table.Name))
	case e.catalog.ColumnsInDoubt && table.ID < catalog.FirstPrivateID:
		return sqlstate.Errorf(sqlstate.Unavailable, "no column can be added until shoal recover has looked for the values of lost ones; unless it is running, run it with --apply")
	}
	missing, err := bind.Missing(c)
	if err != nil {
		return err
	}
	if c.Missing, err = e.Evaluate(missing); err != nil {
		return err
	}
	if c.NotNull && c.Missing.IsNull() {
		err = e.catalog.CheckV7("adding a NOT NULL column without a default")
	}
	e.changed = append(e.changed, len(table.Columns))
	rules, misplaced := columnRules(command.Def.GetColumnDef())
	if err = cmp.Or(err, misplaced, addColumn(table, c)); err != nil {
		return err
	}
	return e.addConstraints(table, rules)
}
