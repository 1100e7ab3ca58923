package define

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/parse"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// This file alters columns and primary keys.

// Rewrite says that a table has been given a new id, and that its rows must be stored again under that.
type Rewrite struct {
	Table string
	// Using has the expressions that give some columns' values, by their positions.
	Using map[int]*pg.Node
}

func (e *editor) rewrite(table *catalog.Table) *Rewrite {
	if e.Rewrite == nil {
		e.Rewrite = &Rewrite{Table: table.Name, Using: map[int]*pg.Node{}}
		e.catalog.NoteFormer(table)
		e.catalog.Empty(table)
		table.Rules.ForeignKeys = slices.Clone(table.Rules.ForeignKeys)
		for i := range table.Rules.ForeignKeys {
			table.Rules.ForeignKeys[i].Rewrites++
		}
	}
	return e.Rewrite
}

func (e *editor) alterColumn(table *catalog.Table, command *pg.AlterTableCmd) (err error) {
	at := position(table, command.Name)
	if at < 0 {
		return errNoColumn(table, command.Name)
	}
	if err := e.mayHaveRule(table, 0); err != nil {
		return err
	}
	table.Columns = slices.Clone(table.Columns)
	c := &table.Columns[at]
	isIdentity := c.Sequence != nil && c.Sequence.Identity != catalog.Serial
	switch command.Subtype {
	case pg.AlterTableType_AT_SetNotNull:
		c.NotNull = true
	case pg.AlterTableType_AT_DropNotNull:
		if slices.Contains(table.PrimaryKey, at) {
			return sqlstate.Errorf(pgerrcode.InvalidTableDefinition, "column %q is in a primary key", c.Name)
		} else if isIdentity && !slices.Contains(e.catalog.Restoring, table.ID) {
			return errIdentity(table, c)
		}
		c.NotNull = false
	case pg.AlterTableType_AT_ColumnDefault:
		if isIdentity {
			return errIdentity(table, c)
		}
		if c.Default, c.Sequence = "", nil; command.Def != nil {
			c.Default, err = bind.Default(e.catalog, e.Source, *c, command.Def, e.Evaluate)
		}
	case pg.AlterTableType_AT_DropIdentity:
		if !isIdentity {
			return e.skipIf(command.MissingOk, sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "column %q of relation %q is not an identity column", c.Name, table.Name))
		}
		c.Sequence = nil
	default:
		return e.changeType(table, at, command.Def.GetColumnDef())
	}
	return err
}

func errIdentity(table *catalog.Table, c *catalog.Column) error {
	return sqlstate.Errorf(pgerrcode.SyntaxError, "column %q of relation %q is an identity column", c.Name, table.Name)
}

func (e *editor) changeType(table *catalog.Table, at int, node *pg.ColumnDef) error {
	next, _, err := e.column(&pg.ColumnDef{Colname: table.Columns[at].Name, TypeName: node.TypeName, CollClause: node.CollClause})
	switch {
	case err != nil:
		return err
	case next.Sequence != nil:
		return sqlstate.NotSupported("changing a column's type to a serial")
	case slices.Contains(e.changed, at):
		return sqlstate.NotSupported("changing the type of a column that the same statement has added or changed")
	}
	if err := e.checkUnviewed(table, at); err != nil {
		return err
	}
	e.changed = append(e.changed, at)
	c := &table.Columns[at]
	if using := node.RawDefault; !isWidening(c, &next) || using != nil && !e.isOwnValue(using, &next) {
		c.Missing, e.rewrite(table).Using[at] = types.Null(), using
	}
	old := *table
	old.Columns = slices.Clone(table.Columns)
	if c.Default, err = bind.RetypedDefault(*c, next.Type); err != nil {
		return err
	}
	c.Type, c.Modifiers = next.Type, next.Modifiers
	if err := checkSequence(catalog.Column{Type: c.Type, Sequence: c.Sequence}); err != nil {
		return err
	}
	if _, err := bind.DefaultOf(*c); err != nil {
		return sqlstate.Errorf(pgerrcode.DatatypeMismatch, "default for column %q cannot be cast automatically to type %s", c.Name, c.Type)
	}
	table.Rules.Checks = slices.Clone(table.Rules.Checks)
	for i := 0; i < len(table.Rules.Checks) && err == nil; i++ {
		if check := &table.Rules.Checks[i]; slices.Contains(check.Columns, at) {
			check.Condition, err = bind.RetypedCheck(e.catalog, *check, &old, table)
		}
	}
	return err
}

// checkUnviewed refuses to change the type of a column that a view reads.
func (e *editor) checkUnviewed(table *catalog.Table, at int) error {
	for _, view := range e.viewsOf(table.Name) {
		uses, err := bind.UsesOf(e.catalog, view, table.Name)
		if err != nil {
			return err
		}
		if seen := visibleAt(table.Columns, at); slices.ContainsFunc(uses, func(use bind.Use) bool { return seen < len(use.Reads) && use.Reads[seen] }) {
			return sqlstate.Errorf(pgerrcode.FeatureNotSupported, "cannot alter type of a column used by the %s %s", e.nounOf(view.Name), view.Name)
		}
	}
	return nil
}

// isWidening reports whether every value of a column is stored just so under the next type.
func isWidening(old, next *catalog.Column) bool {
	switch {
	case old.Type == next.Type && slices.Equal(old.Modifiers, next.Modifiers):
		return true
	case isText(*old) && isText(*next):
		return next.Modifiers == nil || old.Modifiers != nil && old.Modifiers[0] <= next.Modifiers[0]
	case old.Type == types.Numeric && next.Type == types.Numeric:
		return next.Modifiers == nil || old.Modifiers != nil && old.Modifiers[0] <= next.Modifiers[0] && slices.Equal(old.Modifiers[1:], next.Modifiers[1:])
	}
	return old.Type == types.Int2 && next.Type == types.Int4 || (old.Type == types.Int2 || old.Type == types.Int4) && next.Type == types.Int8
}

// isOwnValue reports whether a USING is just the column, perhaps with a cast to its next type.
func (e *editor) isOwnValue(using *pg.Node, next *catalog.Column) bool {
	if cast := using.GetTypeCast(); cast != nil {
		as, _, err := e.column(&pg.ColumnDef{TypeName: cast.TypeName})
		if err != nil || as.Type != next.Type || !slices.Equal(as.Modifiers, next.Modifiers) {
			return false
		}
		using = cast.Arg
	}
	return slices.Equal(parse.Names(using.GetColumnRef().GetFields()), []string{next.Name})
}

// changeKey gives a table a primary key on some columns, or with none a hidden one.
func (e *editor) changeKey(table *catalog.Table, names []string) error {
	if err := e.mayHaveRule(table, 0); err != nil {
		return err
	}
	e.rewrite(table)
	table.Columns = slices.Clone(table.Columns)
	if table.HasHiddenKey() {
		table.Columns[table.PrimaryKey[0]].NotNull = false
	}
	d := &draft{Table: table, key: names}
	table.PrimaryKey, table.Kind = nil, catalog.GlobalTable
	if err := d.finishKey(); err != nil {
		return err
	}
	if d.hasDeviceKey() {
		table.Kind, table.ByPlant = catalog.RowTable, false
	}
	dropUnnamedUnfinished(table)
	return nil
}

// alterSequence takes only the AS that follows a change of its column's type, since a sequence always has that.
func (e *editor) alterSequence(node *pg.AlterSeqStmt) error {
	owner := e.catalog.SequenceOwner(node.Sequence.Relname)
	if owner == nil {
		return e.skipIf(node.MissingOk, errNoRelation(node.Sequence.Relname))
	}
	for _, item := range node.Options {
		if option := item.GetDefElem(); option.Defname == "as" {
			if t, err := bind.TypeName(e.Source, option.Arg.GetTypeName()); err == nil && t == owner.Type {
				continue
			}
		}
		return sqlstate.NotSupported("ALTER SEQUENCE other than AS the type of its column")
	}
	return nil
}
