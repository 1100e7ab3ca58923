// Package pgcatalog presents Shoal's catalog as the tables of pg_catalog and
// information_schema, so that clients can explore it with ordinary queries.
//
// Nothing is stored. Rows and OIDs are worked out from a catalog each time, and an
// object keeps its OID for as long as it exists. Any goroutine may use a Table.
package pgcatalog

import (
	"iter"

	"shoal/internal/catalog"
	"shoal/internal/types"
)

// Session is the connection whose view of the cluster the tables show.
type Session interface {
	// Catalog returns the catalog of the current statement.
	Catalog() *catalog.Catalog
	// User returns the name of the user who logged in.
	User() string
	// Settings yields each setting's name and value, as SHOW ALL does.
	Settings() iter.Seq2[string, string]
}

// Table is a read-only table whose rows are computed.
type Table struct {
	Schema, Name string
	Columns      []catalog.Column
}

// Lookup returns the table with the given name, or nil. An empty schema means
// pg_catalog, which is searched before public.
func Lookup(schema, name string) *Table { return nil }

// Rows returns all of t's rows.
func (t *Table) Rows(session Session) [][]types.Value { return nil }
