package catalog

import "slices"

// Privilege is something that a statement does to a table, under its name in PostgreSQL.
type Privilege string

// The privileges that others than an admin can have.
const (
	Select   Privilege = "SELECT"
	Insert   Privilege = "INSERT"
	Update   Privilege = "UPDATE"
	Delete   Privilege = "DELETE"
	Truncate Privilege = "TRUNCATE"
)

// RoleFor returns the rights that a privilege on a table takes. Reading may take a grant too.
func (c *Catalog) RoleFor(p Privilege, table *Table) Role {
	isSeries := table.Kind == SeriesTable
	switch {
	case p == Select:
		return ReadRole
	case !slices.Contains([]Privilege{Insert, Update, Delete, Truncate}, p), isSeries && (p == Delete || p == Truncate):
		return AdminRole
	case !table.IsByPlant() || p == Truncate:
		return WriteRole | EveryPlant
	case p == Insert && (isSeries || c.Owner(table) != nil):
		return IngestRole
	}
	return WriteRole
}
