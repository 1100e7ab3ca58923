package scan

import "shoal/internal/values/catalog"

// Scope says whether a reader looks at a table, and the time below which it ignores the table's readings.
type Scope interface {
	Reads(table catalog.TableID) (cutoff int64, reads bool)
}

// Narrower is a View that fails if something which its stamp should show has been freed. Unless it is
// given a Scope, that goes for any readings at all, and for no rejected ones.
type Narrower interface {
	// Narrow holds until the view is closed. It must come before Batches.
	Narrow(Scope)
}

// Narrow tells some views what will be read of them.
func Narrow(views []View, scope Scope) {
	for _, view := range views {
		if narrower, ok := view.(Narrower); ok {
			narrower.Narrow(scope)
		}
	}
}

// TableScope is the Scope of a reader of one table. In the zero TableScope, nothing is read.
type TableScope struct {
	Table  catalog.TableID
	Cutoff int64
}

// Reads implements Scope.
func (s TableScope) Reads(table catalog.TableID) (int64, bool) { return s.Cutoff, table == s.Table }

// WindowedScope is a Scope that knows more of what it reads. Its methods are called seldom, and may be called during a visit.
type WindowedScope interface {
	// Earliest returns a time before which none of a table's readings is read.
	Earliest(table catalog.TableID) int64
	// SoleSensor returns the only sensor name of a table that is read, if it knows of one.
	SoleSensor(table catalog.TableID) (name string, isSole bool)
}
