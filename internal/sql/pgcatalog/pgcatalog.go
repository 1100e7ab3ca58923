// Package pgcatalog presents Shoal's catalog as the tables of pg_catalog and
// information_schema, so that clients can explore it with ordinary queries.
//
// Nothing is stored. Rows and OIDs are worked out from a catalog each time, and an
// object keeps its OID for as long as it exists. Any goroutine may use a Table or
// an Objects.
package pgcatalog

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// The names of the cluster's one database, and of its schemas.
const (
	Database          = "shoal"
	PublicSchema      = "public"
	ClusterSchema     = "shoal"
	SystemSchema      = "pg_catalog"
	InformationSchema = "information_schema"
)

// Session is the connection whose view of the cluster the tables show.
type Session interface {
	// Catalog returns the catalog of the current statement.
	Catalog() *catalog.Catalog
	// User returns the name of the user who logged in.
	User() string
	// ClusterViews returns the columns of each view in the schema shoal.
	ClusterViews() map[string][]catalog.Column
	// SearchPath returns where names with no schema are looked up.
	SearchPath() SearchPath
	// Settings yields each setting's name and value, as SHOW ALL does.
	Settings() iter.Seq2[string, string]
}

// Table is a read-only table whose rows are computed.
type Table struct {
	Schema, Name string
	Columns      []catalog.Column
	// IsFixed is set if every cluster has the same rows.
	IsFixed bool

	// defaults holds each column's value in the rows that do not set it.
	defaults []types.Value
	// rows is nil for a table of things that Shoal does not have.
	rows rowSource
}

// row holds some of a row's columns by name, as plain Go values.
type row map[string]any

type rowSource func(o *Objects, session Session, add func(row))

// fixedTables have rows that come from the program alone. Drivers read some of them when they connect.
var fixedTables = []string{"pg_namespace", "pg_type", "pg_am", "pg_opclass", "pg_collation", "pg_database", "schemata"}

// systemTables is assigned in init, because pg_class lists it.
var systemTables func() []*Table

func init() {
	systemTables = sync.OnceValue(func() []*Table {
		all := slices.Concat(relationTables(), clusterTables(), emptyTables(), informationTables())
		for _, table := range all {
			table.IsFixed = table.rows == nil || slices.Contains(fixedTables, table.Name)
		}
		return all
	})
}

// Lookup returns the table with the given name, or nil. An empty schema means
// pg_catalog, which is searched before public.
func Lookup(schema, name string) *Table {
	for _, table := range systemTables() {
		if table.Name == name && table.Schema == cmp.Or(schema, SystemSchema) {
			return table
		}
	}
	return nil
}

// define declares a table whose columns are written like "oid oid, relkind char=r".
// A column with no default is NULL unless a row sets it.
func define(schema, name, columns string, rows rowSource) *Table {
	table := &Table{Schema: schema, Name: name, rows: rows}
	for declaration := range strings.SplitSeq(columns, ",") {
		declaration, text, hasDefault := strings.Cut(strings.TrimSpace(declaration), "=")
		columnName, typeName, _ := strings.Cut(declaration, " ")
		t, known := types.Named(typeName)
		value, err := types.ParseText(t, text, nil)
		if !known || hasDefault && err != nil {
			panic("BUG: a system table has the malformed column " + declaration)
		}
		if !hasDefault {
			value = types.Null()
		}
		table.Columns = append(table.Columns, catalog.Column{Name: columnName, Type: t})
		table.defaults = append(table.defaults, value)
	}
	return table
}

// Rows returns all of t's rows.
func (t *Table) Rows(session Session) (rows [][]types.Value) {
	if t.rows == nil {
		return nil
	}
	t.rows(NewObjects(session), session, func(r row) {
		values := slices.Clone(t.defaults)
		for i, column := range t.Columns {
			if field, ok := r[column.Name]; ok {
				values[i] = valueOf(field)
			}
		}
		rows = append(rows, values)
	})
	return rows
}

func valueOf(field any) types.Value {
	switch field := field.(type) {
	case types.Value:
		return field
	case string:
		return types.NewText(field)
	case bool:
		return types.NewBool(field)
	case int:
		return types.NewInt(int64(field))
	case int64:
		return types.NewInt(field)
	case types.Type:
		return types.NewInt(int64(field))
	}
	panic(fmt.Sprintf("BUG: a system table's row holds a %T", field))
}
