// Package catalog describes a cluster's tables, views, users and settings.
//
// A published Catalog is immutable, and any goroutine may read it. A change
// edits a copy, which the meta range stores as JSON under the next version.
package catalog

import (
	"time"

	"shoal/internal/types"
)

// Catalog is one version of everything that statements are planned against.
type Catalog struct {
	Version     uint64
	NextTableID TableID
	Tables      map[string]*Table
	Views       map[string]*View
	Users       map[string]*User
	Tokens      map[string]*Token
	Settings    Settings
}

// TableID names a table's data. It is never reused.
type TableID uint32

// TableKind says how a table is stored.
type TableKind uint8

const (
	// RowTable has a primary key that starts with plant, line and device.
	RowTable TableKind = iota
	// SeriesTable has exactly the columns plant, line, device, a sensor, a
	// timestamp and a value, and only appends.
	SeriesTable
	// GlobalTable has no device key. Its rows lie under keys.Global.
	GlobalTable
)

// Table is a table's definition.
type Table struct {
	ID      TableID
	Name    string
	Kind    TableKind
	Columns []Column
	// PrimaryKey holds positions in Columns.
	PrimaryKey []int
	// Rejected is the row table that keeps the readings which a series table
	// turns away. Its columns are plant, line, device, sensor, timestamp, value,
	// reason and received_at, and the first six are its primary key.
	Rejected TableID
}

// Column is a column's definition.
type Column struct {
	Name    string
	Type    types.Type
	NotNull bool
	// Default is the text of an SQL expression, or empty.
	Default string
	// Missing is the value in rows that were stored before the column was added.
	Missing types.Value
}

// View is a named query.
type View struct {
	Name    string
	Query   string
	Columns []string
}

// Role is what a user or token may do. Each role includes those before it.
type Role uint8

// The roles, weakest first.
const (
	ReadRole Role = iota + 1
	WriteRole
	AdminRole
)

// User can log in over SQL, and over HTTP with Basic.
type User struct {
	Name string
	Role Role
	// Verifier is a SCRAM-SHA-256 verifier in PostgreSQL's text form.
	Verifier string
}

// Token authorises HTTP requests.
type Token struct {
	Name string
	Role Role
	// Hash is the SHA-256 of the secret, in hexadecimal.
	Hash string
}

// Settings are the cluster's settings.
type Settings struct {
	Balancing bool
	Lead      time.Duration
	// Retention is 0 while nothing expires.
	Retention time.Duration
	MaxFuture time.Duration
}

// DefaultSettings returns the settings of a new cluster.
func DefaultSettings() Settings {
	return Settings{Balancing: true, Lead: 75 * time.Millisecond, MaxFuture: 5 * time.Minute}
}
