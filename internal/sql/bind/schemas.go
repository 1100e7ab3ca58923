package bind

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/builtin"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/sql/plan"
	"shoal/internal/sql/system"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// schemaOf returns the schema that a relation's name has, or else the first among some that holds it, or else "".
func schemaOf(c *catalog.Catalog, among []string, node *pg.RangeVar) string {
	if node.Schemaname != "" {
		return node.Schemaname
	}
	name := node.Relname
	for _, schema := range among {
		switch {
		case schema == pgcatalog.PublicSchema && c != nil && (c.Tables[name] != nil || c.Views[name] != nil),
			system.LookupView(name) != nil && system.Holds(schema, name), pgcatalog.Lookup(schema, name) != nil:
			return schema
		}
	}
	return ""
}

// FindPublic returns nil if a name stands for one of c's tables or views, and else why it does not. Only listed
// schemas count, so a table that has the name of one in pg_catalog can still be renamed or dropped.
func FindPublic(c *catalog.Catalog, path pgcatalog.SearchPath, node *pg.RangeVar) *sqlstate.Error {
	schema, name := schemaOf(c, path.Listed(), node), node.Relname
	switch err := pgcatalog.CheckDatabase(node.Catalogname, node.Schemaname, name); {
	case err != nil:
		return err
	case schema != "" && !pgcatalog.IsSchema(schema):
		return pgcatalog.ErrNoSchema(schema)
	case schema != pgcatalog.PublicSchema || c.Tables[name] == nil && c.Views[name] == nil:
		return errUndefinedTable(c, node)
	}
	return nil
}

func errUndefinedTable(c *catalog.Catalog, node *pg.RangeVar) *sqlstate.Error {
	err := sqlstate.Errorf(pgerrcode.UndefinedTable, "relation %q does not exist", writtenName(node))
	if name := node.Relname; c != nil && node.Schemaname == "" && (c.Tables[name] != nil || c.Views[name] != nil) {
		err.Hint = "The schema public has one of that name, but search_path does not lead there."
	}
	return err
}

func writtenName(node *pg.RangeVar) string {
	if node.Schemaname == "" {
		return node.Relname
	}
	return node.Schemaname + "." + node.Relname
}

// searched returns the schemas for a name that has none. A stored text means the same in every session.
func (b *binder) searched() []string {
	if b.stored {
		return pgcatalog.SearchPath{}.Searched()
	}
	if b.source.Path != (pgcatalog.SearchPath{}) {
		// A table may hide a view of the cluster.
		b.require(catalog.AnyRole, WantsClock)
	}
	return b.source.Path.Searched()
}

// relationSchema returns the schema of a relation that the statement names, or "" if the path has none that holds it.
func (b *binder) relationSchema(node *pg.RangeVar) string {
	b.checkDatabase(node.Location, node.Catalogname, node.Schemaname, node.Relname)
	searched := b.searched()
	if node.Relname == b.source.Making {
		searched = slices.DeleteFunc(slices.Clone(searched), func(schema string) bool { return schema == pgcatalog.PublicSchema })
	}
	schema := schemaOf(b.catalog, searched, node)
	if schema != "" && schema != schemaOf(b.catalog, pgcatalog.SearchPath{}.Searched(), node) {
		b.checkNotKept(node.Location, schema, node.Relname)
	}
	return schema
}

// checkNotKept is for a name that the default path would not lead to, which a view's text therefore cannot have.
func (b *binder) checkNotKept(at int32, schema, name string) {
	if len(b.views) > 0 {
		b.failWithHint(at, pgerrcode.FeatureNotSupported, "Write "+schema+"."+pgcatalog.QuoteIdentifier(name)+".",
			"a view cannot rely on search_path to find %q", name)
	}
}

// storedRelation gives a regclass in a stored text the schema that the default path leads to, since the session reads it.
func (b *binder) storedRelation(name plan.Const) plan.Const {
	if parts, _ := pgcatalog.SplitIdentifier(name.Value.Text()); len(parts) == 1 && pgcatalog.Lookup("", parts[0]) == nil && b.source.Path != (pgcatalog.SearchPath{}) {
		name.Value = types.NewText(pgcatalog.PublicSchema + "." + name.Value.Text())
	}
	return name
}

// checkDatabase passes a stored or restored text, which may be from before the database in a name counted.
func (b *binder) checkDatabase(at int32, names ...string) {
	if err := pgcatalog.CheckDatabase(names...); err != nil && !b.stored && !b.source.Restored {
		b.check(at, err)
	}
}

// functionSchema returns the schema in a function's name, or "".
func (b *binder) functionSchema(at int32, names []string) string {
	if len(names) == 1 {
		return ""
	}
	b.checkDatabase(at, names...)
	schema := names[len(names)-2]
	if !pgcatalog.IsSchema(schema) {
		b.check(at, pgcatalog.ErrNoSchema(schema))
	}
	return schema
}

// findFunction returns a scalar or set-returning function. All but those of the schema shoal count as part of pg_catalog.
func (b *binder) findFunction(at int32, names []string, args []types.Type, argNames []string) (*builtin.Function, error) {
	schema, name := b.functionSchema(at, names), names[len(names)-1]
	switch {
	case schema == system.Schema && name == feedFunction:
		return nil, sqlstate.Errorf(pgerrcode.WrongObjectType, "shoal.changes returns a table; write SELECT * FROM shoal.changes(...)")
	case schema == system.Schema:
		b.require(system.FunctionRole(name), NeedsData)
		return system.ResolveFunction(name, args, argNames)
	case system.IsPolicy(name):
		b.require(catalog.AdminRole, NeedsData)
		return system.ResolvePolicy(name, args, argNames)
	}
	f, err := builtin.Resolve(name, args, argNames...)
	if err != nil && schema == "" && slices.Contains(b.searched(), system.Schema) {
		if own, err := system.ResolveFunction(name, args, argNames); err == nil {
			b.checkNotKept(at, system.Schema, name)
			b.require(system.FunctionRole(name), NeedsData)
			return own, nil
		}
	}
	return f, err
}
