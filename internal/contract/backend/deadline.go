package backend

import (
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Deadline is the last stamp at which a sender lets its write begin, or 0 if it has set none. A paused node reads what waits
// in its sockets whenever it goes on. Without this it would take that for new, and save it over any deletion since.
type Deadline topology.Stamp

// Check fails if a write that begins at a stamp is too late.
func (d Deadline) Check(begins topology.Stamp) error {
	if d == 0 || begins <= topology.Stamp(d) {
		return nil
	}
	return sqlstate.Errorf(sqlstate.Overloaded, "the write's deadline %d has passed, since the cluster clock is at %d", d, begins)
}
