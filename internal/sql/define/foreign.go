package define

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/parse"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

func (e *editor) addForeignKey(table *catalog.Table, node *pg.Constraint) (err error) {
	parent, missing := e.table(node.Pktable)
	if missing != nil {
		return missing
	}
	if node.FkMatchtype != "s" || len(node.FkDelSetCols) > 0 {
		return sqlstate.NotSupported("MATCH FULL, or a list of columns after SET NULL or SET DEFAULT,")
	}
	for _, side := range [...]*catalog.Table{table, parent} {
		if err := e.mayHaveRule(side, len(table.Rules.ForeignKeys)); err != nil {
			return err
		}
	}
	names := parse.Names(node.FkAttrs)
	key := catalog.ForeignKey{
		Name: constraintName(table, node.Conname, names, "fkey"), Parent: parent.Name,
		OnDelete: catalog.Action(node.FkDelAction), OnUpdate: catalog.Action(node.FkUpdAction), Deferrable: node.Deferrable, Deferred: node.Initdeferred,
		Rewrites: rand.IntN(1 << 52),
	}
	if key.Columns, err = positionsOf(table, names); err != nil {
		return err
	}
	referenced := parse.Names(node.PkAttrs)
	if len(referenced) == 0 && parent.HasHiddenKey() {
		return sqlstate.Errorf(pgerrcode.UndefinedObject, "there is no primary key for referenced table %q", parent.Name)
	} else if len(referenced) == 0 {
		referenced = parent.ColumnNames(parent.PrimaryKey)
	}
	if key.ParentColumns, err = positionsOf(parent, referenced); err != nil {
		return err
	}
	switch {
	case len(key.Columns) != len(key.ParentColumns):
		return sqlstate.Errorf(pgerrcode.InvalidForeignKey, "number of referencing and referenced columns for foreign key disagree")
	case !isKeyOf(parent, key.ParentColumns):
		return sqlstate.Errorf(pgerrcode.InvalidForeignKey, "there is no unique constraint matching given keys for referenced table %q", parent.Name)
	}
	table.Rules.ForeignKeys = append(slices.Clip(table.Rules.ForeignKeys), key)
	return nil
}

// isKeyOf reports whether a table, which may be nil, has some columns as its primary key or in a unique index.
func isKeyOf(table *catalog.Table, columns []int) bool {
	return table != nil && (catalog.SameColumns(columns, table.PrimaryKey) || slices.ContainsFunc(table.Rules.Indexes, func(i catalog.Index) bool {
		return i.Name != "" && i.Unique && !i.IsUnfinished() && catalog.SameColumns(columns, i.Columns)
	}))
}

// linked lists the tables that have foreign keys, or that had some refer to them, by name.
func (e *editor) linked() (tables []*catalog.Table) {
	names := map[string]bool{}
	for name, table := range e.catalog.Tables {
		for _, key := range table.Rules.ForeignKeys {
			names[name], names[key.Parent] = true, true
		}
		if table.Rules.References != nil {
			names[name] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if table := e.catalog.Tables[name]; table != nil {
			tables = append(tables, table)
		}
	}
	return tables
}

// dropOrphans follows a drop. The foreign keys that referred to what is gone go too, with CASCADE.
func (e *editor) dropOrphans(behavior pg.DropBehavior) error {
	isOrphan := func(key catalog.ForeignKey) bool { return !isKeyOf(e.catalog.Tables[key.Parent], key.ParentColumns) }
	for _, table := range e.linked() {
		for _, key := range table.Rules.ForeignKeys {
			if !isOrphan(key) {
				continue
			}
			if behavior != pg.DropBehavior_DROP_CASCADE {
				err := sqlstate.Errorf(pgerrcode.DependentObjectsStillExist, "cannot drop %s or its key because constraint %s on table %s depends on it", key.Parent, key.Name, table.Name)
				err.Hint = cascadeHint
				return err
			}
			e.notices = append(e.notices, "drop cascades to constraint "+key.Name+" on table "+table.Name)
		}
		table.Rules.ForeignKeys = without(table.Rules.ForeignKeys, isOrphan)
	}
	return nil
}

// renameParent follows the renaming of a table.
func (e *editor) renameParent(old, name string) {
	for _, table := range e.linked() {
		keys := slices.Clone(table.Rules.ForeignKeys)
		for i := range keys {
			if keys[i].Parent == old {
				keys[i].Parent = name
			}
		}
		table.Rules.ForeignKeys = keys
	}
}

// link ends every statement. Each parent learns of its children, and keeps an index of its primary key for as long as one refers to that.
func (e *editor) link() error {
	tables, children, needsIndex := e.linked(), map[string][]catalog.Reference{}, map[string]bool{}
	for _, table := range tables {
		for _, key := range table.Rules.ForeignKeys {
			parent := e.catalog.Tables[key.Parent]
			for i, at := range key.Columns {
				if own, other := table.Columns[at], parent.Columns[key.ParentColumns[i]]; !bind.Comparable(own.Type, other.Type) {
					return sqlstate.Errorf(pgerrcode.DatatypeMismatch, "foreign key constraint %q cannot be implemented: %q is of type %s, and %q of type %s", key.Name, own.Name, own.Type, other.Name, other.Type)
				}
			}
			children[parent.Name] = append(children[parent.Name], catalog.Reference{Child: table.Name, Key: key})
			needsIndex[parent.Name] = needsIndex[parent.Name] || catalog.SameColumns(key.ParentColumns, parent.PrimaryKey)
		}
	}
	for _, table := range tables {
		r := &table.Rules
		r.References = children[table.Name]
		r.Indexes = without(r.Indexes, func(i catalog.Index) bool {
			return i.Name == "" && !i.IsUnfinished() && (!needsIndex[table.Name] || !slices.Equal(i.Columns, table.PrimaryKey))
		})
		if needsIndex[table.Name] && table.UniqueOn(table.PrimaryKey) == nil {
			e.putIndex(table, catalog.Index{Columns: table.PrimaryKey, Unique: true})
		}
	}
	return nil
}
