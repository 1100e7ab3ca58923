package define

import (
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

const maxIndexColumns = 32

// isTaken reports whether a name is that of a table, a view, a sequence or an index.
func (e *editor) isTaken(name string) bool {
	return e.exists(name) || e.catalog.SequenceOwner(name) != nil || e.catalog.IndexOwner(name) != nil
}

// isTakenBesideKeyOf is isTaken, as if a table's primary key had no name.
func (e *editor) isTakenBesideKeyOf(table *catalog.Table, name string) bool {
	for _, other := range e.catalog.Tables {
		isKey := other != table && !other.HasHiddenKey() && other.KeyName() == name
		if isKey || slices.ContainsFunc(other.Rules.Indexes, func(i catalog.Index) bool { return i.Name == name }) {
			return true
		}
	}
	return e.catalog.Tables[name] != nil || e.catalog.Views[name] != nil || e.catalog.SequenceOwner(name) != nil
}

func (e *editor) createIndex(node *pg.IndexStmt) error {
	if e.missing(node.Relation) == nil && e.catalog.Views[node.Relation.Relname] != nil {
		return sqlstate.NotSupported("an index on a view")
	}
	table, missing := e.table(node.Relation)
	switch {
	case missing != nil:
		return missing
	case node.AccessMethod != "btree" && node.AccessMethod != "hash":
		return sqlstate.NotSupported("the index method %s", node.AccessMethod)
	case node.WhereClause != nil:
		return sqlstate.NotSupported("a partial index")
	case node.NullsNotDistinct || len(node.IndexIncludingParams) > 0 || len(node.Options) > 0 || node.TableSpace != "":
		return sqlstate.NotSupported("NULLS NOT DISTINCT, INCLUDE, WITH or TABLESPACE in an index")
	case node.Idxname != "" && e.isTakenForIndex(table, node.Idxname):
		return e.skipIf(node.IfNotExists, errExists(node.Idxname))
	}
	index := catalog.Index{Name: node.Idxname, Unique: node.Unique}
	var names []string
	for _, item := range node.IndexParams {
		part := item.GetIndexElem()
		options, err := indexOptions(part)
		if err != nil {
			return err
		}
		names, index.Options = append(names, part.Name), append(index.Options, options)
	}
	if strings.Join(index.Options, "") == "" {
		index.Options = nil
	}
	return e.addIndex(table, index, names)
}

// indexOptions returns the words after a column, none of which changes what is equal.
func indexOptions(part *pg.IndexElem) (string, error) {
	class := strings.Join(parse.Names(part.Opclass), ".")
	if part.Name == "" || len(part.Collation) > 0 {
		return "", sqlstate.NotSupported("an expression or a collation in an index")
	}
	if class != "" && !slices.Contains([]string{"text_pattern_ops", "varchar_pattern_ops", "bpchar_pattern_ops"}, class) {
		return "", sqlstate.NotSupported("the operator class %s", class)
	}
	descends, words := part.Ordering == pg.SortByDir_SORTBY_DESC, []string{class}
	if descends {
		words = append(words, "DESC")
	}
	if descends && part.NullsOrdering == pg.SortByNulls_SORTBY_NULLS_LAST {
		words = append(words, "NULLS LAST")
	} else if !descends && part.NullsOrdering == pg.SortByNulls_SORTBY_NULLS_FIRST {
		words = append(words, "NULLS FIRST")
	}
	return strings.TrimSpace(strings.Join(words, " ")), nil
}

// isTakenForIndex is isTaken, except that a new index replaces one of its table whose building has not ended.
func (e *editor) isTakenForIndex(table *catalog.Table, name string) bool {
	return e.isTaken(name) && !slices.ContainsFunc(table.Rules.Indexes, func(i catalog.Index) bool { return i.Name == name && i.IsUnfinished() })
}

func positionsOf(table *catalog.Table, names []string) (positions []int, _ error) {
	if len(names) > maxIndexColumns {
		return nil, sqlstate.Errorf(pgerrcode.TooManyColumns, "cannot use more than %d columns in an index or a key", maxIndexColumns)
	}
	for _, name := range names {
		at := position(table, name)
		if at < 0 {
			return nil, errNoColumn(table, name)
		}
		if slices.Contains(positions, at) {
			return nil, sqlstate.Errorf(pgerrcode.DuplicateColumn, "column %q appears twice in an index or a key", name)
		}
		positions = append(positions, at)
	}
	return positions, checkIndexable(table, positions)
}

func checkIndexable(table *catalog.Table, positions []int) error {
	for _, at := range positions {
		if t := table.Columns[at].Type; !bind.Indexable(t) {
			return sqlstate.NotSupported("an index or a key on a column of type %s", t)
		}
	}
	return nil
}

// addIndex adds one on the named columns, and makes up its name if it has none.
func (e *editor) addIndex(table *catalog.Table, index catalog.Index, names []string) (err error) {
	if err := e.mayHaveRule(table, len(table.Rules.Indexes)); err != nil {
		return err
	}
	if index.Columns, err = positionsOf(table, names); err != nil {
		return err
	}
	isTaken := func(name string) bool { return e.isTakenForIndex(table, name) }
	switch {
	case index.Name == "" && index.Constraint:
		index.Name = freeName(table, names, "key", isTaken)
	case index.Name == "":
		index.Name = freeName(table, names, "idx", isTaken)
	case isTaken(index.Name):
		return errExists(index.Name)
	}
	e.putIndex(table, index)
	return nil
}

// putIndex takes over the entries that have been built for the statement, if there are any.
func (e *editor) putIndex(table *catalog.Table, index catalog.Index) {
	index.ID = 0
	replaces := func(old catalog.Index) bool { return old.Building && old.Name == index.Name }
	for _, old := range table.Rules.Indexes {
		if replaces(old) && slices.Contains(e.Built, old.ID) && old.IsLike(&index) {
			index.ID = old.ID
		}
	}
	if index.ID == 0 {
		index.ID = e.catalog.NewID()
	}
	table.Rules.Indexes = append(without(table.Rules.Indexes, replaces), index)
}

// reindex makes indexes again. Those of the whole database are just the ones that are not whole.
func (e *editor) reindex(node *pg.ReindexStmt) error {
	tables, chosen := slices.Collect(maps.Values(e.catalog.Tables)), func(index catalog.Index) bool { return index.Lost }
	var table *catalog.Table
	var missing *sqlstate.Error
	switch r := node.Relation; node.Kind {
	case pg.ReindexObjectType_REINDEX_OBJECT_TABLE:
		table, missing = e.table(r)
		tables, chosen = []*catalog.Table{table}, func(index catalog.Index) bool { return !index.IsUnfinished() }
	case pg.ReindexObjectType_REINDEX_OBJECT_INDEX:
		table, missing = e.namedIndexOwner(r)
		tables, chosen = []*catalog.Table{table}, func(index catalog.Index) bool { return index.Name == r.Relname }
	case pg.ReindexObjectType_REINDEX_OBJECT_DATABASE:
	default:
		return sqlstate.NotSupported("REINDEX %s", words(node.Kind, "REINDEX_OBJECT_"))
	}
	if missing != nil {
		return missing
	}
	if node.Kind == pg.ReindexObjectType_REINDEX_OBJECT_TABLE {
		dropUnnamedUnfinished(table)
	}
	for _, table := range tables {
		for _, index := range table.Rules.Indexes {
			if !chosen(index) {
				continue
			}
			if !index.Building {
				table.Rules.Indexes = without(table.Rules.Indexes, func(old catalog.Index) bool { return old.ID == index.ID })
			}
			index.Building, index.Lost = false, false
			e.putIndex(table, index)
		}
	}
	return nil
}

func (e *editor) namedIndexOwner(r *pg.RangeVar) (*catalog.Table, *sqlstate.Error) {
	table, missing := e.indexOwner(without([]string{r.Catalogname, r.Schemaname, r.Relname}, func(name string) bool { return name == "" }))
	if missing != nil {
		return nil, errNoRelation(r.Relname)
	}
	return table, nil
}

// indexOwner returns the table of the index that a qualified name stands for.
func (e *editor) indexOwner(names []string) (*catalog.Table, *sqlstate.Error) {
	name := names[len(names)-1]
	if err := pgcatalog.CheckDatabase(names...); err != nil {
		return nil, err
	}
	schemas := e.Source.Path.Searched()
	if len(names) > 1 {
		schemas = names[len(names)-2 : len(names)-1]
	}
	if table := e.catalog.IndexOwner(name); table != nil && slices.Contains(schemas, pgcatalog.PublicSchema) {
		return table, nil
	}
	return nil, sqlstate.Errorf(pgerrcode.UndefinedObject, "index %q does not exist", name)
}

func (e *editor) dropIndexes(node *pg.DropStmt) error {
	for _, object := range node.Objects {
		names := parse.Names(object.GetList().Items)
		name := names[len(names)-1]
		table, missing := e.indexOwner(names)
		if missing != nil {
			if err := e.skipIf(node.MissingOk, missing); err != nil {
				return err
			}
			continue
		}
		kept := without(table.Rules.Indexes, func(i catalog.Index) bool { return i.Name == name && (!i.Constraint || i.IsUnfinished()) })
		if len(kept) == len(table.Rules.Indexes) {
			return sqlstate.Errorf(pgerrcode.DependentObjectsStillExist, "cannot drop index %s because constraint %[1]s on table %s requires it", name, table.Name)
		}
		table.Rules.Indexes = kept
	}
	return e.dropOrphans(node.Behavior)
}

func (e *editor) renameNamedIndex(node *pg.RenameStmt) error {
	table, missing := e.namedIndexOwner(node.Relation)
	if missing != nil {
		return e.skipIf(node.MissingOk, missing)
	}
	return e.renameIndex(table, node.Relation.Relname, node.Newname)
}

func (e *editor) renameIndex(table *catalog.Table, old, name string) error {
	if err := e.mayHaveRule(table, 0); err != nil {
		return err
	}
	if e.isTaken(name) && !e.isKeyNameToCome(name) {
		return errExists(name)
	}
	r := &table.Rules
	if i := slices.IndexFunc(r.Indexes, func(i catalog.Index) bool { return i.Name == old }); i >= 0 {
		r.Indexes = slices.Clone(r.Indexes)
		r.Indexes[i].Name = name
	} else {
		table.SetKeyName(name)
	}
	return nil
}

// isKeyNameToCome reports whether a name is only the usual one of a key whose restore has yet to give it its own, as after two tables swapped names.
func (e *editor) isKeyNameToCome(name string) bool {
	owner := e.catalog.IndexOwner(name)
	return e.Source.Restored && owner != nil && !e.exists(name) && slices.Contains(e.catalog.Restoring, owner.ID)
}

// dropUnnamedUnfinished drops what ADD FOREIGN KEY has begun on a parent, which no statement can name. If that is still running, it fails.
func dropUnnamedUnfinished(table *catalog.Table) {
	table.Rules.Indexes = without(table.Rules.Indexes, func(i catalog.Index) bool { return i.Name == "" && i.IsUnfinished() })
}
